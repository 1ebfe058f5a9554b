"""O531: `health` exits 0 though the only capture with an expired day's waiting strays is lost.

In the control, the day has been taken back before the file is sent.
"""

from lib import CONTROL, DAY, Site, capture, need, run, said, until, with_strays

LATER = "2026-03-05"


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.expire(archive)
    if CONTROL:
        site.ok("archive", DAY, "--from", archive)
    site.ok("send", with_strays(folder / "east" / "2.pcap", 5))
    site.ok("publish", LATER)
    site.ok("top", LATER, "--by", "src-bytes")
    site.ok("delete", LATER, "--captures")
    site.stop()
    for path in need(list((site.disk() / "blobs" / "captures").iterdir()), "no capture is kept"):
        path.unlink()
    site.start()
    is_told = until(lambda: "east/2.pcap" in site("health").stdout, 25)
    came = said(site("health"))
    site.show("archive", "all", "--to", archive)
    site.show("publish", DAY, "--timeout", 5)
    site.show("health")
    return not is_told, "`health` to name the lost file", repr(came)


run(case)
