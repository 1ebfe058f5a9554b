"""O85: a restore gives up a file though only the old catalog has let captures expire since they parted.

Needs etcd. With --control the day's first capture is still kept when the histories part.
"""

import two_histories as two
from lib import CONTROL, Captures, main, until

DAY = "2026-03-02"


def case(root):
    site, captures = two.begin(root), Captures(root / "in")

    def publish():
        site.must("send", captures.make(DAY))
        site.must("publish", DAY)

    publish()
    if not CONTROL:
        site.must("delete", DAY, "--captures")
    two.true_history(site)
    publish()
    two.side_history(site)
    publish()
    site.must("delete", DAY, "--captures")
    two.wait_for_removal(site, "captures")
    if (done := two.restore(site)).returncode:
        site.must("cluster", "restore", "--without", 1)
    until(lambda: not site.days()[DAY]["requested"], 60, "the new version")
    cells, said = site.cells(DAY)
    line = f"expected {captures.total(DAY)} packets, got {cells and cells.total()}. {said}"
    return done.returncode or cells != captures.truth[DAY], line


main(case)
