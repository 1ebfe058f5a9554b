"""O623: a partly counted file that had an early copy can't add its strays once their day is back.

In the control, it has no early copy.
"""

from lib import CONTROL, Cluster, capture, last_line, need, run

OLD, DAY = "2026-03-01", "2026-03-05"
HEADER, RECORD = 24, 50


def drop_captures(cluster, day):
    cluster.ok("publish", day)
    cluster.ok("top", day, "--by", "src-bytes")
    cluster.ok("delete", day, "--captures")


def case(folder):
    cluster, archive = Cluster(folder, 3, keep_days=1, audit_every_s=1), folder / "archive"
    capture(file := folder / "east" / "1.pcap", OLD, 300, seed=1)
    cluster.ok("send", file, "--done", OLD)
    drop_captures(cluster, OLD)
    need("expired from" in cluster.ok("archive", "all", "--to", archive).stdout, "it stayed")
    capture(file, OLD, 2, seed=2, hours=24)
    stray = file.read_bytes()[-RECORD:]
    capture(file, DAY, 6000, seed=3)
    head, main = file.read_bytes()[:HEADER], file.read_bytes()[HEADER:]
    for first, end in [(0, 3300)] if CONTROL else [(0, 3300), (2700, 4000)]:
        file.write_bytes(head + main[first * RECORD : end * RECORD])
        cluster.ok("send", file)
    file.write_bytes(head + main[2700 * RECORD :] + stray)
    need("but for its stray times" in cluster("send", file).stderr, "it was not counted in part")
    drop_captures(cluster, DAY)
    cluster.ok("archive", OLD, "--from", archive)
    done = cluster("send", file)
    return done.returncode, "an acknowledgement", last_line(done)


run(case)
