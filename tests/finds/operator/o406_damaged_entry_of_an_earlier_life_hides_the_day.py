"""A day is taken back, gains a file, and is archived again. The entry of its earlier life is then damaged.

`--check` passes, but neither the day nor the archive's list of days can be read.
With --control, the damaged entry is that of the present life, which `--check` mends.
"""

from lib import CONTROL, DAY, Captures, expire, main, publish_whole, show, single_server


def case(root):
    site, captures, archive = single_server(root), Captures(root / "captures"), root / "offsite"
    site.must("tap", "add", "east", "west")
    publish_whole(site, captures)
    expire(site, archive)
    [earlier] = (archive / "versions").iterdir()
    site.must("archive", DAY, "--from", archive)
    publish_whole(site, captures, tap="west")
    site.must("archive", "all", "--to", archive)
    [present] = set((archive / "versions").iterdir()) - {earlier}
    entry = present if CONTROL else earlier
    entry.write_bytes(b"z" + entry.read_bytes()[1:])
    if show(site, "archive", "all", "--to", archive, "--check").returncode:
        return False, "`--check` reports the damage"
    listing = show(site, "days", "--store", archive)
    cells, said = site.cells(DAY, "--store", archive)
    return listing.returncode or cells != captures.truth[DAY], (
        f"expected {captures.total(DAY)} packets, got {cells and cells.total()} and {said!r}"
    )


main(case)
