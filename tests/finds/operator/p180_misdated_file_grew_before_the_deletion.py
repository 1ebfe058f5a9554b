"""A packet that 0.5.0 dated before midnight counts twice, or is lost, if its file grew after the upgrade.

$HYPERSUM_OLD is 0.5.0 here, and misdated.py has the file. 0.5.0 takes 200 packets, and this release 250. The
second day is deleted, or with --first the first, and the 250 are sent again, or with --longer 300.
With --same the file doesn't grow before the deletion, and is rightly refused.
"""

import sys

from lib import main, say
from misdated import DAYS, begin, published, upgrade, write

LENGTH = 300 if "--longer" in sys.argv else 250


def case(root):
    site = begin(root)
    site.must("send", write(root, 200))
    upgrade(site)
    if "--same" not in sys.argv:
        site.must("send", write(root, 250))
    say("before the deletion:", published(site).total())
    site.must("delete", DAYS["--first" not in sys.argv])
    again = site.run("send", write(root, LENGTH))
    if again.returncode:
        return False, f"it is refused: {again.stderr.strip()}"
    total = published(site).total()
    for day in DAYS:
        site.must("rebuild", day)
    rebuilt = published(site).total()
    return {total, rebuilt} != {LENGTH}, f"{total} packets of {LENGTH}, and {rebuilt} after a rebuild"


main(case)
