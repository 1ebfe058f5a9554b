"""O53: on the disks of 0.4.0, a restore deletes a whole matrix of which one tile is lost.

A published day of 0.4.0 has no captures left, and has lost the tile of one hour. The catalog is lost
before the upgrade, and restored from a fresh backup. With --control the catalog isn't lost.
Needs etcd, HYPERSUM_OLD.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY = "2026-03-01"


def case(root):
    site, captures = Site(root, 3, old=True, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", captures.make(DAY, packets=24_000, start_s=0, span_s=86400))
    site.must("publish", DAY)
    until(lambda: not site.run("delete", DAY, "--captures").returncode, 60, "the deletion")
    until(lambda: not any(site.blobs(node, ".noted-") for node in site.nodes), 60, "the captures to go")
    site.must("cluster", "backup", backup := root / "backup")
    site.stop()
    smallest = min(site.blobs(0, ".tile"), key=lambda path: path.stat().st_size).name
    for path in [path for node in site.nodes for path in site.blobs(node, smallest)]:
        path.unlink()
    before = len(site.blobs(0, ".tile"))
    site.wipe(() if CONTROL else site.controls, "etcd")
    site.upgrade()
    site.start()
    if not CONTROL:
        until(lambda: "backwards" in site.halted(), 60, "the halt")
        say("restore:", site.must("cluster", "restore", backup).stderr.strip())
    until(site.serving, 60, "the migration's end")
    until(lambda: not site.blobs(0, ".tile"), 15)
    time.sleep(2)
    left, (cells, words) = len(site.blobs(0, ".tile")), site.cells(DAY)
    say("export:", words[-200:], "; health:", *site.health())
    return left < before, (
        f"expected {before} tiles to stay; {left} did, and {sum((cells or {}).values())} packets can be read"
    )


main(case)
