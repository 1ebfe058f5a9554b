"""A catalog that has gone back acknowledges `tap add east --silence 0`. The newer disks then return.

The restore brings the silence of 24 hours back, so a day that lacks 23 hours reads as whole.
With --control, the silence is ended after the restore.
"""

from lib import CONTROL, DAY, Captures, Site, Trouble, main, show, until


def case(root):
    site = Site(root / "a", 5, controls=1, settings=["audit_every_s=1"]).up()
    site.must("tap", "add", "east", "--silence", "24h")
    file = Captures(root / "captures").make(DAY, start_s=0, span_s=3600, packets=3000)
    site.must("send", file, "--tap", "east", "--done", DAY)
    site.must("publish", DAY)
    site.stop()
    site.image(site.controls, "old")
    site.start([0, 3, 4])
    site.wait()
    site.must("token", "create", "ana", "--role", "read")  # Any change that the old disk lacks.
    site.stop()
    site.roll_back(site.controls, "old")
    site.start([0, 1, 2])
    site.wait()
    if not CONTROL:
        site.must("tap", "add", "east", "--silence", "0")
        if "has no file" not in site.cells(DAY)[1]:
            raise Trouble("the old catalog tells of no gap")
    site.start([3, 4])
    until(site.halted, 60, "the halt")
    site.must("cluster", "restore")
    if CONTROL:
        site.must("tap", "add", "east", "--silence", "0")
    show(site, "tap", "list")
    cells, said = site.cells(DAY)
    if not cells:
        raise Trouble(said)
    return "has no file" not in said, f"expected a caveat about the gap, got {said!r}"


main(case)
