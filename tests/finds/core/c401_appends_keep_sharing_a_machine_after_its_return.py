"""C401: once a machine has been away, a live tap's appends keep two copies on one machine for good.

Three machines have two nodes each, and a watcher follows a growing file. One machine is restarted. A while
after `health` has called the cluster whole again, the other two lose their disks.
--control   no machine is restarted.
"""

import os
import shutil
import subprocess
import threading
import time

from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, capture, last_line, need, run, say, until

DAY = "2026-03-01"
MACHINES = {"m0": (0, 3), "m1": (1, 4), "m2": (2, 5)}
WAIT_S = float(os.environ.get("WAIT_S", "5"))  # After the restart. A longer wait changes nothing.


def write_slowly(path, data, stop):
    with path.open("wb", buffering=0) as file:
        for at in range(0, len(data), 5000):
            file.write(data[at : at + 5000])
            if stop.wait(0.2):
                return


def start_tap(cluster, folder):
    keys = capture(folder / "whole.pcap", DAY, 400_000, seed=1, cells=50)
    (spool := folder / "east").mkdir()
    CLEANUP.callback((stop := threading.Event()).set)
    data = (folder / "whole.pcap").read_bytes()
    threading.Thread(target=write_slowly, args=(spool / "live.pcap", data, stop)).start()
    watcher = subprocess.Popen(
        [HYPERSUM, "send", "--watch", spool, "--store", cluster.dir / "client.toml"],
        env=os.environ | {"XDG_STATE_HOME": str(folder / "state"), "XDG_CACHE_HOME": str(folder / "cache")},
    )
    CLEANUP.callback(watcher.kill)
    return keys, watcher


def next_append(cluster):
    """Wait for a new append, and return the machine of each of its copies."""
    pattern = "captures/*.piece-*"
    before = cluster.copies(pattern)

    def stored():
        return [nodes for blob, nodes in cluster.copies(pattern).items() if blob not in before and nodes]

    need(until(lambda: any(len(nodes) >= 3 for nodes in stored()), 60, 0.1), "no append was stored")
    nodes = max(stored(), key=len)
    return sorted(name for name, own in MACHINES.items() for node in own if node in nodes)


def case(folder):
    cluster = Cluster(folder, 6, zones="", start=False)
    for name, nodes in MACHINES.items():
        cluster.launcher_of |= dict.fromkeys(nodes, ("sh", "-c", f'exec "$@" --machine {name}', "sh"))
    cluster.start_all()
    keys, watcher = start_tap(cluster, folder)
    for _ in range(3):
        say("at first an append goes to", next_append(cluster))
    spared = next(nodes for nodes in MACHINES.values() if cluster.coordinator() not in nodes)
    if not CONTROL:
        cluster.kill(*spared)
        cluster.wait_down(spared)
        say("with a machine away, one goes to", next_append(cluster))
        for node in spared:
            cluster.start(node)
        cluster.wait_up()
    time.sleep(WAIT_S)
    need(until(lambda: cluster.health()[0] == 0, 90), f"it isn't well: {cluster.health()}")
    for _ in range(2):
        say("with every machine up, one goes to", next_append(cluster))
    before = cluster.day(DAY)["packets"]
    acknowledged = need(
        until(lambda: (now := cluster.day(DAY)["packets"]) > before and now, 30, 0), "no append came"
    )
    watcher.kill()
    cluster.kill(*(lost := [node for node in range(6) if node not in spared]))
    for node in lost:
        shutil.rmtree(cluster.disk(node))
        cluster.start(node)
    cluster.wait_up()
    done = cluster("publish", DAY, "--timeout", 25)
    wrong = last_line(done) if done.returncode else cluster.wrong(DAY, [keys[:acknowledged]])
    say("health:", cluster.health())
    return wrong, f"{acknowledged:,} acknowledged packets to outlast two machines", wrong or "that"


run(case)
