"""O37: once the whole catalog is lost, a restore takes old disk images for sound, and drops what came later.

Needs etcd. Three of five machines are put back on images without the catalog, and the other two are still
off. The restore needs no --without. The two then start, and don't object, though they saw the later
commits. With --control the three keep their disks, and lose only the catalog.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, LATE = "2026-03-02", [3, 4]


def case(root):
    site, captures = Site(root, 5, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("token", "create", "ana", "--role", "admin")
    site.must("send", *captures.many(DAY, 5))
    site.stop()
    site.image(site.controls, "old")
    site.up()
    site.must("send", *captures.many(DAY, 5))
    site.must("token", "revoke", "ana")
    time.sleep(1)
    site.stop()
    site.roll_back(() if CONTROL else site.controls, "old")
    site.wipe(site.controls, "etcd")
    site.start(site.controls)
    until(lambda: "backwards" in site.halted(), 60, "the halt")
    site.wait()
    done = site.run("cluster", "restore")
    say("restore:", done.returncode, done.stderr.strip())
    if done.returncode:
        return False, "the restore was refused"
    site.start(LATE)
    site.wait()
    if until(site.halted, 5):
        return False, "the late nodes halted the cluster again"
    site.must("publish", DAY)
    (cells, notes), revived = site.cells(DAY), "ana" in site.must("token", "list").stdout
    say("health:", *site.health())
    return cells != captures.truth[DAY] and "incomplete" not in notes, (
        f"expected {captures.total(DAY)} packets, a refusal or a warning; "
        f"the day has {sum(cells.values())}, readers are "
        f"told {notes!r}, and the revoked token is {'back' if revived else 'gone'}"
    )


main(case)
