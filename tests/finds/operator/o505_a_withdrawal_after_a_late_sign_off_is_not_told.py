"""O505: nobody is told of a withdrawal by an unlisted tap that signed off after the publication.

In the control, the tap signs off before the publication.
"""

from lib import CONTROL, DAY, Site, capture, run


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    site.ok("send", capture(folder / "north" / "1.pcap"), *["--done", DAY] * CONTROL)
    site.ok("publish", DAY)
    site.ok("send", "--tap", "north", "--done", DAY)
    site.ok("tap", "withdraw", "north", DAY)
    site.ok("archive", "all", "--to", archive)
    told = [site.ok("top", DAY, store=store).stderr.strip() for store in (None, archive)]
    caveat = "no sign-off from north"
    return not all(caveat in one for one in told), f"{caveat!r} from the cluster and the archive", told


run(case)
