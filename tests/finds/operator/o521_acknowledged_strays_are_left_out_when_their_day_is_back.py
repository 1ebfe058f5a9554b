"""O521: an expired day acknowledges 150 stray times, and leaves them out for good once it is back.

In the control, the day is taken back first. The file is then refused, and counts with `--separate`.
"""

from lib import CONTROL, DAY, Site, capture, run, until, with_strays


def case(folder):
    site, archive = Site(folder, keep_days=1), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap", 20_000, lasts_s=3600))
    site.expire(archive)
    if CONTROL:
        site.ok("archive", DAY, "--from", archive)
    file = with_strays(folder / "east" / "2.pcap", 150)
    if site.show("send", file, "--remove-sent").returncode:
        site.ok("send", file, "--remove-sent", "--separate")
    site.show("archive", "all", "--to", archive)
    until(lambda: site.ok("publish", DAY) and site.total() == 20_150, 10)
    site.show("health")
    return (came := site.total()) != 20_150, "20,150 packets", f"{came:,}"


run(case)
