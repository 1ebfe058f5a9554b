"""C26: one of three zones is away, and a tap sends a file of 10 MB that has been acknowledged before.

A tap does that whenever an acknowledgement was lost. It must be acknowledged again, as a new file is.
--control   the file is a new one.
"""

from lib import CONTROL, Cluster, capture, last_line, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 9)
    paths = [folder / "east" / f"{number}.pcap" for number in range(3)]
    for number, path in enumerate(paths):
        capture(path, DAY, 20_000, seed=number, snap=500)
    cluster.ok("send", paths[0])
    cluster.kill(2, 5, 8)
    cluster.wait_down([2, 5, 8])
    cluster.ok("send", paths[1])
    say("a new file is acknowledged with the zone away")
    sent = cluster("send", paths[2 if CONTROL else 0], "--timeout", 20, seconds=30)
    return sent.returncode, "an acknowledgement", f"status {sent.returncode}: {last_line(sent)}"


run(case)
