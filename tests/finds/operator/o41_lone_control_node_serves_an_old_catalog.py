"""O41: a small cluster with one control node serves an old catalog without hearing any other node.

Needs etcd. One control node and three workers are restarted. The control machine comes back on an old
image, and before the workers. With --control there are four workers.
"""

from lib import CONTROL, Captures, Site, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = Site(root, 5 if CONTROL else 4, controls=1).up(), Captures(root / "in")
    site.must("token", "create", "ana", "--role", "read", "--out", ana := root / "ana.toml")
    site.must("send", *captures.many(DAY, 3))
    site.must("publish", DAY)
    site.stop()
    site.image(site.controls, "old")
    site.up()
    site.must("token", "revoke", "ana")
    site.must("send", *captures.many(DAY, 3))
    site.must("publish", DAY)
    site.stop()
    site.roll_back(site.controls, "old")
    site.start(site.controls)
    until(site.status, 60, "a coordinator")
    if not until(site.serving, 5) or until(site.halted, 5):
        return False, f"it waits: {site.halted()}"
    days = site.run("days", store=ana)
    say("health:", *site.health())
    return not days.returncode, (
        f"expected no answer before version 2, with {captures.total(DAY)} packets, is back; "
        f"the revoked token is told: {days.stdout.split()[3:] or days.stderr.strip()}"
    )


main(case)
