"""O502: after a late file, `archive --from` succeeds but doesn't mend lost bytes that the archive has.

One node loses a tile of the bytes and services of an archived day. The control gets no late file.
"""

from lib import CONTROL, DAY, Site, capture, need, run, said, until


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("delete", DAY, "--captures")
    site.ok("archive", "all", "--to", archive)
    site.lose(tile := site.largest_tile(of_packets=False))
    if not CONTROL:
        site.ok("send", capture(folder / "west" / "1.pcap"))
        site.ok("publish", DAY)
        need(until(lambda: f"to restore {DAY}/{tile.name}" in site("health").stdout, 40), "no loss is known")
    mending = site.show("archive", DAY, "--from", archive)
    answer = site("query", DAY, "--by-service", seconds=20)
    site.show("health")
    came = f"status {mending.returncode}, and then {said(answer) if answer.returncode else 'an answer'}"
    return answer.returncode, "the day to have its bytes and services again", came


run(case)
