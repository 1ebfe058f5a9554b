"""An archived day loses its tiles after its captures have expired, and a late file is then acknowledged.

The documented remedy fails: `delete` is refused, and `archive --from` exits 0 without mending anything.
Only `--give-up` gets past that, and it deletes the late capture. With --control, that file comes afterwards.
"""

from lib import CONTROL, DAY, Captures, lose, main, publish_whole, show, single_server


def case(root):
    site, captures, archive = single_server(root), Captures(root / "captures"), root / "offsite"
    site.must("tap", "add", "east", "west")
    publish_whole(site, captures)
    site.must("archive", DAY, "--to", archive)
    site.must("delete", DAY, "--captures")
    lose(site, site.blobs(0, ".tile-"))
    late = "send", captures.make(DAY, tap="west"), "--tap", "west", "--remove-sent"
    if not CONTROL:
        site.must(*late)
    show(site, "health")
    site.must("verify", DAY, "--store", archive)
    show(site, "delete", DAY)
    show(site, "archive", DAY, "--from", archive)
    if CONTROL:
        site.must(*late)
    if show(site, "publish", DAY, "--timeout", 10).returncode:
        show(site, "salvage", DAY)
        show(site, "delete", DAY, "--give-up")
        show(site, "archive", DAY, "--from", archive)
        show(site, "publish", DAY, "--timeout", 10)
    cells, _ = site.cells(DAY)
    return cells != captures.truth[
        DAY
    ], f"expected {captures.total(DAY)} packets, got {cells and cells.total()}"


main(case)
