"""O86: a restore drops an old catalog's deletion of a day whose first captures had expired.

Needs etcd. With --control the day's first capture is still kept when the histories part.
"""

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")

    def publish():
        site.must("send", captures.make(DAY))
        site.must("publish", DAY)

    publish()
    deleted = captures.truth[DAY].copy()
    if not CONTROL:
        site.must("delete", DAY, "--captures")
    two.true_history(site)
    publish()
    two.side_history(site)
    site.must("delete", DAY)
    captures.truth[DAY] -= deleted
    two.wait_for_removal(site, DAY)
    publish()
    two.restore(site).check_returncode()
    until(lambda: not site.days()[DAY]["requested"], 15)
    cells, said = site.cells(DAY)
    say(site.health())
    line = f"expected {captures.total(DAY)} packets, got {cells and cells.total()}. {said}"
    return cells != captures.truth[DAY], line


main(case)
