"""A tap signs off a day that has expired. After the next run, the archive's readers are told that it hasn't.

With --control, it signs off before the publication.
"""

from lib import CONTROL, DAY, Captures, expire, main, publish_whole, show, single_server


def case(root):
    site, captures, archive = single_server(root), Captures(root / "taps"), root / "offsite"
    for tap in "east", "west":
        site.must("tap", "add", tap)
    file = captures.make(DAY, 3000, 0, 86400, "west")
    site.must("send", file, "--tap", "west", *["--done", DAY] * CONTROL)
    publish_whole(site, captures)
    expire(site, archive)
    site.must("send", "--tap", "west", "--done", DAY)
    show(site, "archive", "all", "--to", archive)
    said = site.must("top", DAY, store=archive).stderr.strip()
    return "no sign-off" in said, f"expected no caveat, got {said or 'none'!r}"


main(case)
