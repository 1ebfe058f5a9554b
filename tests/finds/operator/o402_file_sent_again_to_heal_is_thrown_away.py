"""A day loses its tiles after its captures have expired. The tap still has the file, and sends it again.

It is acknowledged, and `--remove-sent` removes it, but nothing is stored and the day stays lost.
With --control, the capture is lost with the tiles instead of expiring, and the same file heals the day.
"""

from lib import CONTROL, DAY, Captures, lose, main, publish_whole, show, single_server


def case(root):
    site, captures = single_server(root), Captures(root / "captures")
    site.must("tap", "add", "east", "west")
    file = publish_whole(site, captures)
    if not CONTROL:
        site.must("delete", DAY, "--captures")
    lose(site, [*site.blobs(0, "captures/"), *site.blobs(0, ".tile-")])
    # A late file makes `publish` say what the day waits for.
    site.must("send", captures.make(DAY, tap="west"), "--tap", "west")
    show(site, "publish", DAY, "--timeout", 4)
    if show(site, "send", file, "--tap", "east", "--remove-sent", "--timeout", 10).returncode:
        return not file.exists(), "the file is refused, and must stay on its tap"
    show(site, "publish", DAY, "--timeout", 40)
    cells, _ = site.cells(DAY)
    return cells != captures.truth[DAY], (
        f"expected {captures.total(DAY)} packets, got {cells and cells.total()}; "
        f"the tap's file is {'kept' if file.exists() else 'removed'}"
    )


main(case)
