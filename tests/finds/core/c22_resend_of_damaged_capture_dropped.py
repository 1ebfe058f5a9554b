"""C22: a capture is sent again. Its stored copies are damaged, and no read has met them yet.

That upload is acknowledged, so the cluster must have the capture. The scrub is slowed, as on a large disk.
--control   the copies are removed, and not damaged.
"""

from lib import CONTROL, Cluster, capture, last_line, need, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, scrub_bytes_per_s=1000)
    keys = [capture(path := folder / "east" / "a.pcap", DAY, 5000, seed=1)]
    cluster.ok("send", path)
    cluster.wait_included(DAY)
    copies = [p for p in cluster.dir.glob("nodes/*/blobs/captures/*") if "leaves" not in p.name]
    need(len(copies) == 3, f"the copies are {copies}")
    for copy in copies:
        data = bytearray(copy.read_bytes())
        data[len(data) // 2] ^= 1
        copy.unlink() if CONTROL else copy.write_bytes(data)
    say("sent again:", cluster.ok("send", path, "--json").stdout.strip()[-220:])
    rebuilt = cluster("rebuild", DAY, "--timeout", 12)
    wrong = last_line(rebuilt) if rebuilt.returncode else cluster.wrong(DAY, keys)
    return wrong, "a rebuild from the file that was just acknowledged", wrong or "the day"


run(case)
