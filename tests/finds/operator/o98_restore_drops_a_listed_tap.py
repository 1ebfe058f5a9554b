"""O98: a restore drops an old catalog's `tap add`, and a day is then published without that tap.

Needs etcd. With --control the lost history has never heard from that tap.
"""

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")
    site.must("tap", "add", "east")
    if not CONTROL:
        site.must("send", captures.make("2026-03-01", tap="west"), "--tap", "west")
    two.true_history(site)
    two.side_history(site)
    site.must("tap", "add", "west")
    two.restore(site)
    say(site.must("tap", "list").stdout)
    site.must("send", captures.make(DAY), "--tap", "east", "--done", DAY)
    published = until(lambda: site.days()[DAY]["version"], 10)
    return published, f"expected the day to wait for west; version {published}, note {site.cells(DAY)[1]!r}"


main(case)
