"""O202: what a rival remembers keeps a sound majority from starting after a power cut.

Three of five control nodes restart three times without the rest. One then goes back to an image, and goes on
with the two that had lagged. After a power cut those three return, with one node of the lost history.
With --control, that node starts only once the three serve.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, LAGGING, IMAGED, RIVAL, GONE = "2026-03-02", [0, 4], [3], [1], [2]


def case(root):
    site, captures = Site(root, 5, controls=5).up(), Captures(root / "in")
    site.stop(kill=True)
    site.image(IMAGED, "image")
    for _ in range(3):  # The rival must count as many partial starts as the others, who may count two.
        site.stop(kill=True)
        site.start(IMAGED + RIVAL + GONE)
        until(site.serving, 90, "the first majority to serve")
    for path in captures.many(DAY, 40):
        site.must("send", path)
    site.stop(kill=True)
    site.roll_back(IMAGED, "image")
    site.start(LAGGING + IMAGED)
    until(site.serving, 90, "the old catalog to serve")
    time.sleep(4)
    site.stop(kill=True)
    site.start(LAGGING + IMAGED + RIVAL * (not CONTROL))
    if CONTROL:
        until(site.serving, 90, "the old catalog to serve again")
        site.start(RIVAL)
    halted = until(site.halted, 90)
    say(*[line for line in site.log(LAGGING[0]).splitlines() if "isn't started" in line][-1:])
    return not halted, f"with four of five up for 90 s, there is a halt to restore: {bool(halted)}"


main(case)
