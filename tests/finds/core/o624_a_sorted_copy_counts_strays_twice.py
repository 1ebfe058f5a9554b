"""O624: a copy that is sorted by time is acknowledged, and its strays count twice.

In the control, the file is sent again as it is.
"""

from lib import CONTROL, Cluster, capture, run

OLD, DAY = "2026-03-01", "2026-03-05"
HEADER, RECORD = 24, 50


def case(folder):
    cluster = Cluster(folder, 3)
    keys = capture(file := folder / "east" / "1.pcap", OLD, 3, seed=1)
    head, strays = file.read_bytes()[:HEADER], file.read_bytes()[HEADER:]
    capture(file, DAY, 3000, seed=2)
    main, middle = file.read_bytes()[HEADER:], 1500 * RECORD
    file.write_bytes(head + main[:middle] + strays + main[middle:])
    cluster.ok("send", file)
    if not CONTROL:
        file.write_bytes(head + strays + main)
    cluster("send", file)  # A refusal is right too.
    cluster.ok("publish", OLD)
    wrong = cluster.wrong(OLD, [keys])
    return wrong, "3 packets", wrong or "3 packets"


run(case)
