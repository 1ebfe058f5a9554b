"""O508: `archive --from` doesn't mend a recent day that has lost a tile together with a kept capture.

A late file is then acknowledged, so the day can't be deleted either. In the control, the capture has expired.
"""

from lib import CONTROL, DAY, Site, capture, run, said


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("archive", "all", "--to", archive)
    if CONTROL:
        site.ok("delete", DAY, "--captures")
    site.stop()
    for path in (site.disk() / "blobs" / "captures").iterdir():
        path.unlink()
    site.lose(site.largest_tile(of_packets=True))
    site.ok("send", capture(folder / "west" / "1.pcap"), "--remove-sent")
    site("health")  # It waits for the audits that are owed.
    mending = site.show("archive", DAY, "--from", archive)
    if (publishing := site.show("publish", DAY, "--timeout", 10)).returncode:
        site.show("salvage", DAY)
        for options in ["--captures"], [], ["--give-up"]:
            site.show("delete", DAY, "--dry-run", *options, seconds=20)
    came = f"{said(mending)!r}, and status {publishing.returncode} from `publish`"
    return publishing.returncode, "a mended day with its late file", came


run(case)
