"""O48: a restore drops a sign-off because of a withdrawal that came before it. Needs etcd.

A tap's sign-off is withdrawn, and later given again. Two of five machines then come back from images made in
between, and take one file of another day. The other machines return, and the cluster is restored. With
--control there was no withdrawal.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, OTHER = "2026-03-01", "2026-03-02"


def case(root):
    site, captures = Site(root, 5).up(), Captures(root / "in")
    site.must("tap", "add", "east", "west")
    site.must("send", captures.make(DAY))
    if not CONTROL:
        site.must("send", "--tap", "east", "--done", DAY)
        site.must("tap", "withdraw", "east", DAY)
    site.stop()
    site.image([0, 1], "image")
    site.up()
    site.stop([2])
    until(lambda: site.id(2) in site.status().get("roster", {}).get("down", ()), 30, "its absence")
    time.sleep(2)
    site.must("send", "--tap", "east", "--done", DAY)
    site.stop()
    site.roll_back([0, 1], "image")
    site.start(site.controls)
    until(site.serving, 60, "the old catalog to serve")
    site.must("send", captures.make(OTHER))
    site.start([3, 4])
    until(site.halted, 60, "the halt")
    site.wait()
    say("restore:", site.must("cluster", "restore").stderr.strip())
    signed = site.days()[DAY]["signed_off"]
    return signed != ["east"], f"expected the sign-off of east, and the day has {signed}"


main(case)
