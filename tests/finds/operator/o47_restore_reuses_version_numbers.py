"""O47: after a restore, a version's number stands for two matrices, and numbers go down. Needs etcd.

Two of five machines come back from images, and serve with a third that was off. They publish two days without
the files that the lost history has. The other two machines return, and the cluster is restored. With
--control the old catalog also takes a new file for each day, which makes the restore publish again.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAYS = SAME, HIGHER = "2026-03-01", "2026-03-02"


def case(root):
    site, captures = Site(root, 5).up(), Captures(root / "in")
    site.must("send", *map(captures.make, DAYS))
    site.stop()
    site.image([0, 1], "image")
    site.up()
    site.stop([2])
    until(lambda: site.id(2) in site.status().get("roster", {}).get("down", ()), 30, "its absence")
    time.sleep(2)
    site.must("send", *map(captures.make, DAYS))
    for day in DAYS:
        site.must("publish", day)
    site.stop()
    site.roll_back([0, 1], "image")
    site.start(site.controls)
    until(site.serving, 60, "the old catalog to serve")
    if CONTROL:
        site.must("send", *map(captures.make, DAYS))
    for day in DAYS:
        site.must("publish", day)
    site.must("rebuild", HIGHER)

    def published():
        return [(site.days()[day]["version"], sum(site.cells(day)[0].values())) for day in DAYS]

    say("the old catalog's versions and packets:", before := published())
    site.start([3, 4])
    until(site.halted, 60, "the halt")
    site.wait()
    say("restore:", site.must("cluster", "restore").stderr.strip())
    time.sleep(1)

    def is_right():
        return all(new[0] > old[0] for old, new in zip(before, published(), strict=True))

    return not until(is_right, 12), f"expected versions above those of {before}, and got {published()}"


main(case)
