"""O621: a `PUT` that is counted but for its strays gets 422, which says that nothing of it was counted.

In the control, the strays' day has not expired.
"""

from lib import CONTROL, Cluster, capture, need, put, run

OLD, DAY = "2026-03-01", "2026-03-05"


def case(folder):
    cluster = Cluster(folder, 3, keep_days=1, audit_every_s=1)
    capture(old := folder / "east" / "old.pcap", OLD, 300, seed=1)
    cluster.ok("send", old, "--done", OLD)
    cluster.ok("publish", OLD)
    if not CONTROL:
        cluster.ok("top", OLD, "--by", "src-bytes")
        cluster.ok("delete", OLD, "--captures")
        need("expired from" in cluster.ok("archive", "all", "--to", folder / "archive").stdout, "it stayed")
    keys = capture(file := folder / "east" / "new.pcap", DAY, 3000, seed=2)
    capture(stray := folder / "stray.pcap", OLD, 1, seed=3)
    file.write_bytes(file.read_bytes() + stray.read_bytes()[24:])
    status, _ = put(cluster, 0, "east", file)
    cluster.ok("publish", DAY)
    need(not cluster.wrong(DAY, [keys]), "its main day has not counted it")
    expected = 200 if CONTROL else 424
    return status != expected, f"status {expected}", f"status {status}, with 3,000 packets counted"


run(case)
