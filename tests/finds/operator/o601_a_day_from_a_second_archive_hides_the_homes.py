"""O601: a day that comes back from a second archive's earlier entry gets a second life in the home.

That life also hides the bytes, if the second archive's run came before them.
In the control, the second archive is up to date.
"""

from lib import CONTROL, DAY, Site, capture, run


def case(folder):
    site, home, second = Site(folder, keep_days=1), folder / "home", folder / "second"
    site.ok("send", capture(folder / "east" / "1.pcap"))
    site.ok("publish", DAY)
    site.ok("archive", "all", "--to", second)
    site.ok("archive", "all", "--to", home, "--expire-here")
    site.ok("send", "--tap", "east", "--done", DAY)
    site.ok("top", DAY, "--by", "src-bytes")
    if CONTROL:
        site.ok("archive", "all", "--to", second)
    site.expire(home)
    site.ok("top", DAY, "--by", "src-bytes", store=home)
    site.ok("archive", DAY, "--from", second)
    site.ok("archive", "all", "--to", home)
    lacks_bytes = bool(site.show("top", DAY, "--by", "src-bytes", "-n", 1, store=home).returncode)
    doubted = "may be incomplete" in site.show("top", DAY, "-n", 1, store=home).stderr
    return lacks_bytes or doubted, "the home's day, whole", f"{lacks_bytes=}, {doubted=}"


run(case)
