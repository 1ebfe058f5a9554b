"""O707: a new cluster takes a day from a second archive's earlier entry, and hides the first one's.

That also hides the bytes, if the second archive's run came before them.
In the control, the second archive is up to date.
"""

from lib import CONTROL, DAY, Site, capture, run


def case(folder):
    old, first, second = Site(folder / "old"), folder / "first", folder / "second"
    old.ok("send", capture(folder / "east" / "1.pcap"))
    old.ok("publish", DAY)
    old.ok("archive", "all", "--to", second)
    old.ok("send", "--tap", "east", "--done", DAY)
    old.ok("top", DAY, "--by", "src-bytes")
    for archive in [second] * CONTROL + [first]:
        old.ok("archive", "all", "--to", archive)
    old.stop()
    site = Site(folder / "new")
    site.ok("top", DAY, "--by", "src-bytes", store=first)
    site.ok("archive", "all", "--from", second)
    site.ok("archive", "all", "--to", first)
    lacks_bytes = bool(site.show("top", DAY, "--by", "src-bytes", "-n", 1, store=first).returncode)
    doubted = "may be incomplete" in site.show("top", DAY, "-n", 1, store=first).stderr
    site.show("archive", "all", "--from", first)
    return lacks_bytes or doubted, "the first archive's day, whole", f"{lacks_bytes=}, {doubted=}"


run(case)
