"""O122: a day that only the old catalog has published is unpublished after the restore.

Needs etcd. With --control the lost history has published that day too.
"""

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")
    site.must("send", captures.make(DAY))
    two.true_history(site)
    site.must("send", captures.make(DAY, start_s=9000))
    if CONTROL:
        site.must("publish", DAY)
    two.side_history(site)
    say(site.must("publish", DAY).stdout.strip())
    two.restore(site)
    is_right = until(lambda: site.cells(DAY)[0] == captures.truth[DAY], 30 if CONTROL else 12)
    say(site.health())
    return not is_right, f"expected the published day: {site.cells(DAY)[1] or 'it is there'}"


main(case)
