"""C35: one of five nodes is started with a mistyped `disk_bytes`. No capture may be deleted for that.

All the files together fill the five disks to 72%. That node's copies are moved to the other four.
--foreign   instead, another program keeps that node's disk full. Needs root, to mount a tmpfs.
--control   the node is started with the same file as before.
"""

import contextlib
import signal
import sys
import threading
import time

from lib import CLEANUP, CONTROL, MB, Cluster, capture, last_line, own_disk, run, say, until

DAYS, QUOTA, FOREIGN = [f"2026-03-{day:02}" for day in range(1, 5)], 50 * MB, "--foreign" in sys.argv


def keep_full(path):
    done = threading.Event()

    def write():
        with path.open("wb", buffering=0) as file:
            while not done.wait(0.1):
                with contextlib.suppress(OSError):
                    while file.write(bytes(2**16)):
                        pass

    threading.Thread(target=write).start()
    CLEANUP.callback(done.set)


def case(folder):
    cluster = Cluster(folder, 5, zones="", start=False, disk_bytes=QUOTA, audit_every_s=3)
    if FOREIGN:
        own_disk(cluster, 4, QUOTA // MB, tmpfs_options="mode=700")
    cluster.start_all()

    def settle():
        time.sleep(4)
        until(lambda: (status := cluster.status()) and not status["upkeep"]["moving_bytes"], 30)

    def send(day, files):
        for number in files:  # Each from its own tap, so that they spread.
            path = folder / day / f"{number}.pcap"
            capture(path, day, 1000, seed=100 * DAYS.index(day) + number, cells=10, snap=984)
            if (sent := cluster("send", path, "--tap", f"{day}-{number}", "--timeout", 40)).returncode:
                return say(last_line(sent))
        return None

    for day in DAYS[:3]:
        send(day, range(16))
        cluster.ok("publish", day)
    settle()
    say("MB on each disk:", [size // MB for size in cluster.used()], cluster.health())
    if FOREIGN and not CONTROL:
        keep_full(cluster.disk(4) / "other-program")
    else:
        text = (cluster.dir / "cluster.toml").read_text()
        (own := cluster.dir / "own.toml").write_text(text if CONTROL else text.replace(str(QUOTA), "50000"))
        cluster.kill(4, how=signal.SIGTERM)
        cluster.config_of[4] = own
        cluster.start(4)
        cluster.wait_up()
    for _ in range(4):
        settle()
        say("MB on each disk:", [size // MB for size in cluster.used()], cluster.health())
    send(DAYS[3], range(12))
    until(lambda: "go early" in cluster.logs(), 20)
    say("MB on each disk:", [size // MB for size in cluster.used()], cluster.health())
    gone = {day: cluster.expired(day) for day in DAYS[:3]}
    return any(gone.values()), "all 48 captures kept for a week", f"{sum(gone.values())} expired {gone}"


run(case)
