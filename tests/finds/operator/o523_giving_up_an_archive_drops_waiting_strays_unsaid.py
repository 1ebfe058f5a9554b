"""O523: `delete --give-up` of an expired day says that it takes no capture, and drops the waiting strays.

The home archive is lost, so the day comes back from an older copy. The control sends the file after that.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, need, run, said, until, with_strays


def case(folder):
    site, home, older = Site(folder, keep_days=1), folder / "offsite", folder / "older"
    site.publish(capture(folder / "east" / "1.pcap"))
    for archive in home, older:
        site.ok("archive", "all", "--to", archive)
    site.ok("rebuild", DAY)
    site.ok("top", DAY, "--by", "src-bytes")
    site.expire(home)
    file = with_strays(folder / "east" / "2.pcap", 5)
    if not CONTROL:
        site.ok("send", file, "--remove-sent")
    shutil.rmtree(home)
    need("--give-up" in said(site.show("archive", DAY, "--from", older)), "there was no such advice")
    deletion = site.show("delete", DAY, "--give-up", "--yes")
    site.ok("archive", DAY, "--from", older)
    if CONTROL:
        site.ok("send", file, "--remove-sent")
    until(lambda: site.ok("publish", DAY) and site.total() == 305, 10)
    total, told = site.total(), site.ok("top", DAY).stderr.strip()
    is_silent = "deleted 0 captures" in said(deletion) and not told
    return (
        total != 305 and is_silent,
        "305 packets, or word of the loss",
        f"{total}, with the caveats {told!r}",
    )


run(case)
