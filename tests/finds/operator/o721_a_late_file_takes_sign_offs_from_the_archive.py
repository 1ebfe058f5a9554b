"""O721: `archive --to` drops a taken-back day's sign-off if a late file is still to be published.

In the control, no late file comes.
"""

from lib import CONTROL, DAY, Site, capture, run


def case(folder):
    site, archive = Site(folder), folder / "archive"
    site.ok("tap", "add", "east", "west")
    site.ok("send", capture(folder / "west" / "1.pcap"))
    site.publish(capture(folder / "east" / "1.pcap", lasts_s=86000))
    site.ok("send", "--tap", "west", "--done", DAY)
    site.ok("archive", DAY, "--to", archive)
    site.ok("delete", DAY)
    site.ok("archive", DAY, "--from", archive)
    if not CONTROL:
        site.ok("send", capture(folder / "east" / "2.pcap", since_s=86000, lasts_s=400))
    site.show("archive", DAY, "--to", archive)
    own, archived = (site.ok("top", DAY, store=store).stderr for store in (None, archive))
    is_named = "no sign-off from west" in archived and "no sign-off" not in own
    return is_named, "no word of west, which has signed off", repr(archived)


run(case)
