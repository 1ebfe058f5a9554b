"""C200: copies that can't be read are never deleted, so a full cluster gives up captures in vain.

Three nodes are nearly full with seven published days. The captures on one disk can't be opened, as with bad
sectors or a wrong owner. Then files are sent until room has to be made. Needs root and setpriv.
--control   the same copies have a bit flipped instead.
"""

import time

from lib import CONTROL, MB, Cluster, last_line, run, say, sized_capture

DAYS, QUOTA = [f"2026-03-0{day}" for day in range(1, 8)], 33 * MB
SIZE = 3.9 * MB  # One piece, and too large for the half of the reserve that a repair may use.
UNPRIVILEGED = "setpriv", "--bounding-set", "-dac_override,-dac_read_search"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2, disk_bytes=QUOTA, scrub_bytes_per_s=50 * MB)
    cluster.launcher_of[2] = UNPRIVILEGED
    cluster.start_all()

    def show(when):
        say(when, [used * 100 // QUOTA for used in cluster.used()], cluster.health())

    for seed, day in enumerate(DAYS, 1):
        path = sized_capture(folder / "one.pcap", day, SIZE, seed)
        cluster.ok("send", path, "--tap", "east")
    cluster.ok("publish", f"{DAYS[0]}..{DAYS[-1]}")
    cluster.wait_audited()
    show("filled")
    for path in cluster.disk(2).glob("blobs/captures/*.piece-*"):
        if CONTROL:
            path.write_bytes(b"x" + path.read_bytes()[1:])
        else:
            path.chmod(0)
    time.sleep(25)
    show("damaged")
    for seed in range(200, 300):
        path = sized_capture(folder / "one.pcap", "2026-03-09", MB, seed)
        sent = cluster("send", path, "--tap", "east", "--timeout", 120, seconds=240)
        if sent.returncode or "go early" in cluster.logs():
            break
    show("at the end")
    gone = cluster.logs().count("go early")
    came = f"{gone} days without them, and {last_line(sent) if sent.returncode else 'the file taken'}"
    return gone > 1 or sent.returncode, "one day without captures, and the file taken", came


run(case)
