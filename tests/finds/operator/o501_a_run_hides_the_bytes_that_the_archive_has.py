"""O501: once the cluster has given up a day's bytes, the next `archive --to` hides the archive's too.

One node loses a tile of the bytes and services of an archived day. The control loses nothing.
"""

from lib import CONTROL, DAY, Site, capture, run, said


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("delete", DAY, "--captures")
    site.ok("archive", "all", "--to", archive)
    question = "query", DAY, "--bytes", "--version", 1
    before = site.ok(*question, store=archive)
    if not CONTROL:
        site.lose(site.largest_tile(of_packets=False))
    site.ok("delete", DAY, "--captures")  # The remedy that docs/recovery.md gives for this loss.
    site.show("archive", "all", "--to", archive)
    after = site(*question, store=archive)
    came = said(after) if after.returncode else "an answer"
    return after.stdout != before.stdout, "the archive to give the same bytes as before", came


run(case)
