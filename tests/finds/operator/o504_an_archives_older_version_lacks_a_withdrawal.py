"""O504: an archive's readers of an older version are not told of a later withdrawal.

The cluster's readers of that version are. The control reads the newest version.
"""

from lib import CONTROL, DAY, Site, capture, need, run


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    for tap in "east", "west":
        site.publish(capture(folder / tap / "1.pcap"))
        site.ok("archive", "all", "--to", archive)
    site.ok("tap", "withdraw", "east", DAY)
    site.ok("archive", "all", "--to", archive)
    question, caveat = ("top", DAY, "--version", 2 if CONTROL else 1), "no sign-off from east"
    need(caveat in site.ok(*question).stderr, "the cluster has no caveat")
    told = site.ok(*question, store=archive).stderr.strip()
    return caveat not in told, repr(caveat), repr(told)


run(case)
