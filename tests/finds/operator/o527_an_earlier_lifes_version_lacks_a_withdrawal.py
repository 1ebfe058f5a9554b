"""O527: an archive's version from before a take-back lacks a later withdrawal, which the cluster tells.

In the control, the day neither expires nor is taken back.
"""

from lib import CONTROL, DAY, Site, capture, need, run

CAVEAT = "no sign-off from east"


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("archive", "all", "--to", archive)
    life = next((archive / "versions").iterdir()).name.split("_")[1]
    if not CONTROL:
        site.expire(archive)
        site.ok("archive", DAY, "--from", archive)
    site.publish(capture(folder / "west" / "1.pcap"))
    site.ok("tap", "withdraw", "east", DAY)
    site.ok("archive", "all", "--to", archive)
    need(CAVEAT in site.ok("top", DAY, "--version", 1).stderr, "the cluster doesn't tell it")
    told = site.ok("top", DAY, "--version", 1, store=f"{archive}#{life}").stderr.strip()
    return CAVEAT not in told, repr(CAVEAT), repr(told)


run(case)
