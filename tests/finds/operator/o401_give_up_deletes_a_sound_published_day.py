"""Captures of a published day are lost. Its matrix is whole, and `publish` succeeds.

`delete --give-up` should be refused, but deletes the day. With --control, no capture is lost.
"""

from lib import CONTROL, DAY, Captures, lose, main, publish_whole, show, single_server


def case(root):
    site, captures = single_server(root), Captures(root / "captures")
    publish_whole(site, captures)
    if not CONTROL:
        lose(site, site.blobs(0, ".piece-"))
    site.must("verify", DAY)
    site.must("publish", DAY)
    done = show(site, "delete", DAY, "--give-up")
    cells, _ = site.cells(DAY)
    return cells != captures.truth[DAY], (
        f"expected a refusal and {captures.total(DAY)} packets, "
        f"got status {done.returncode} and {cells and cells.total()}"
    )


main(case)
