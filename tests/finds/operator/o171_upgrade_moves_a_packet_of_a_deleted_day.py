"""O171: in a day that had once been deleted, the upgrade from 0.4.0 loses a packet, or counts it twice.

0.4.0 takes a file at 110 and 200 packets, into a first day that had been deleted before. The second day's
captures expire. With --twice, the second day had been deleted, and the lengths are 110, 121 and 150.
"""

import sys

import misdated
from lib import main

TWICE = "--twice" in sys.argv
LENGTHS = (110, 121, 150) if TWICE else (110, 200)


def case(root):
    site = misdated.begin(root, deleted=misdated.DAYS[TWICE])
    for length in LENGTHS:
        site.must("send", misdated.write(root, length))
    before = misdated.published(site)
    if not TWICE:
        site.must("delete", misdated.DAYS[1], "--captures")
    misdated.upgrade(site)
    after = misdated.published(site)
    return after != before, f"the two days had {before.total()} packets, and now have {after.total()}"


main(case)
