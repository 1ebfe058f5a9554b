"""A packet that 0.5.0 dated before midnight counts twice, or is lost. $HYPERSUM_OLD is 0.5.0 here.

See misdated.py for the file. 0.5.0 takes all its 200 packets. After the upgrade the second day is deleted, or
with --first the first, and the file is sent again. With --grown, 0.5.0 takes 121 packets, this release takes
all, and nothing is deleted.
"""

import sys

from lib import main, say
from misdated import DAYS, begin, published, upgrade, write

GROWN = "--grown" in sys.argv


def case(root):
    site = begin(root)
    site.must("send", write(root, 121 if GROWN else 200))
    upgrade(site)
    if not GROWN:
        say("after the upgrade:", published(site).total())
        site.must("delete", DAYS["--first" not in sys.argv])
    again = site.run("send", write(root, 200))
    if again.returncode:
        return False, f"it is refused: {again.stderr.strip()}"
    total = published(site).total()
    for day in DAYS:
        site.must("rebuild", day)
    rebuilt = published(site).total()
    return (total, rebuilt) != (200, 200), f"{total} packets of 200, and {rebuilt} after a rebuild"


main(case)
