"""O87: a restore forgets that an old catalog let a day's captures go, and takes them for lost.

Needs etcd. With --control the old catalog keeps the captures.
"""

import two_histories as two
from lib import CONTROL, Captures, main, until

DAY = "2026-03-02"


def case(root):
    # Slow moves keep the captures off the two new workers.
    site, captures = two.begin(root, "repair_bytes_per_s=1000"), Captures(root / "in")
    site.must("send", *captures.many(DAY, 12, packets=2000, pad=200))
    site.must("publish", DAY)
    two.true_history(site)
    site.must("send", captures.make("2026-03-04"))
    two.side_history(site)
    site.must("send", captures.make("2026-03-04"))
    if not CONTROL:
        site.must("delete", DAY, "--captures")
        until(lambda: sum(len(site.blobs(n, "/captures/")) for n in site.controls) < 12, 120, "their removal")
    two.restore(site).check_returncode()
    lost = until(lambda: (health := site.health())[0] == 2 and health[1], 15)
    return lost, f"expected no loss: {lost}"


main(case)
