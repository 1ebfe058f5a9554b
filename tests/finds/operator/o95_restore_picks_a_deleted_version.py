"""O95: a restore goes back to a version that the old catalog has deleted, and drops the one that is whole.

Needs etcd. With --control the old catalog keeps the replaced version. With --late it takes a late file
for a day whose captures had expired, in place of rebuilding the day and letting its captures go.
"""

import sys
import time

import two_histories as two
from lib import CONTROL, Captures, main, say, until

DAY, REBUILD = "2026-03-02", "--late" not in sys.argv


def case(root):
    site, captures = two.begin(root, f"keep_versions_s={3600 if CONTROL else 2}"), Captures(root / "in")

    def files():
        return {str(path.relative_to(site.folder(n))) for n in site.processes for path in site.blobs(n, DAY)}

    site.must("send", *captures.many(DAY, 2))
    site.must("publish", DAY)
    if not REBUILD:
        site.must("delete", DAY, "--captures")
    two.true_history(site)
    two.side_history(site)
    first = files()
    if REBUILD:
        site.must("rebuild", DAY)
        site.must("delete", DAY, "--captures")
    else:
        site.must("send", captures.make(DAY))
        site.must("publish", DAY)
    if not CONTROL:
        until(lambda: first - files(), 90, "the removal of version 1")
    time.sleep(8)
    say("before the restore:", site.cells(DAY)[0] == captures.truth[DAY], site.health())
    if two.restore(site).returncode:
        say(site.run("cluster", "restore", "--without", 1).stderr.strip())
    say(site.run("publish", DAY, "--timeout", 30 if CONTROL else 5).stderr.strip())
    cells, said = site.cells(DAY)
    say(site.health())
    return (
        cells != captures.truth[DAY],
        f"expected {captures.total(DAY)} packets, got {cells and cells.total()}: {said}",
    )


main(case)
