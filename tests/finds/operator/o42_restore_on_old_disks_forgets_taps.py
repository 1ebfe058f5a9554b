"""O42: on the disks of 0.4.0, a restore without a backup silently drops the listed taps and the tokens.

Needs etcd and HYPERSUM_OLD. One of two listed taps has sent a day, and the catalog is lost before it was
migrated. With --control the restore is given a backup.
"""

from lib import CONTROL, Captures, Site, main, say, until

DAY = "2026-03-02"


def case(root):
    site, captures = Site(root, 3, old=True).up(), Captures(root / "in")
    site.must("tap", "add", "east", "west")
    site.must("token", "create", "ana", "--role", "read")
    site.must("send", *captures.many(DAY, 3), "--done", DAY)
    site.must("cluster", "backup", root / "backup")
    site.stop()
    site.wipe(site.controls, "etcd")
    site.upgrade()
    site.start()
    until(lambda: "backwards" in site.halted(), 60, "the halt")
    site.wait()
    done = site.run("cluster", "restore", *[root / "backup"] * CONTROL)
    say("restore:", done.returncode, done.stderr.strip())
    if done.returncode or "tap" in done.stderr:
        return False, "the restore refused, or said what it lacks"
    site.must("publish", DAY)
    notes, token = site.cells(DAY)[1], "ana" in site.must("token", "list").stdout
    say("health:", *site.health())
    return "incomplete" not in notes, (
        f"expected readers to be told that west hasn't signed off; they are told {notes!r}, "
        f"and the read token is {'back' if token else 'gone'}"
    )


main(case)
