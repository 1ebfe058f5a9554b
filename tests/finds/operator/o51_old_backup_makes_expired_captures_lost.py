"""O51: on the disks of 0.4.0, a restore takes captures that expired after the backup for lost ones.

A day of 0.4.0 is published, the catalog is backed up, and the day's captures are then deleted. The catalog is
lost before the upgrade, and restored from the backup. With --control the backup is taken after the deletion.
Needs etcd, HYPERSUM_OLD.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY = "2026-03-01"


def case(root):
    site, captures = Site(root, 3, old=True, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", *captures.many(DAY, 3))
    site.must("publish", DAY)
    site.must("cluster", "backup", backup := root / "backup")
    until(lambda: not site.run("delete", DAY, "--captures").returncode, 60, "the deletion")
    until(lambda: not any(site.blobs(node, ".noted-") for node in site.nodes), 60, "the captures to go")
    time.sleep(3)
    if CONTROL:
        site.must("cluster", "backup", backup)
    site.stop()
    site.wipe(site.controls, "etcd")
    site.upgrade()
    site.start()
    until(lambda: "backwards" in site.halted(), 60, "the halt")
    say("restore:", site.must("cluster", "restore", backup).stderr.strip())
    until(lambda: site.health()[0], 8)
    status, words = site.health()
    site.must("send", captures.make(DAY))
    late = site.run("publish", DAY, "--timeout", 15)
    say("publishing a late file:", late.returncode, late.stderr.strip()[-300:])
    return status or late.returncode, f"expected no alarm, and `health` gives {status}: {words[:300]}"


main(case)
