"""O176: a restore counts a node that only the old catalog knew among the lost history's bad disks.

Two control nodes go back to images, and the old catalog serves. A worker is added to it. Then the nodes with
the lost history return, and every node is up. With --control, no worker is added.
"""

import two_histories
from lib import CONTROL, Captures, main

DAY, NEW = "2026-03-02", [5]


def case(root):
    site, captures = two_histories.begin(root), Captures(root / "in")
    two_histories.true_history(site)
    site.must("send", captures.make(DAY))
    two_histories.side_history(site)
    if not CONTROL:
        site.start(NEW)
        site.wait(NEW)
    site.must("send", captures.make(DAY, start_s=9000))
    done = two_histories.restore(site)
    return done.returncode, f"with every node up, the restore exits {done.returncode}"


main(case)
