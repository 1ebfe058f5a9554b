"""O703: both histories have a file, and the one that has let it expire lacks the file that it overlaps.

In the control, that capture is kept.
"""

from lib import CONTROL, DAY, Site, capture, run, said

HEAD, RECORD = 24, 58  # The bytes of each in a pcap from `capture`.


def case(folder):
    site = Site(folder, 7, data_stripes=1)
    whole = capture(folder / "east" / "whole.pcap", 3000, lasts_s=600).read_bytes()
    first, second = folder / "east" / "1.pcap", folder / "east" / "2.pcap"
    first.write_bytes(whole[: HEAD + 2000 * RECORD])
    second.write_bytes(whole[:HEAD] + whole[HEAD + 1000 * RECORD :])

    def in_lost_history():
        site.publish(second)
        if not CONTROL:
            site.ok("delete", DAY, "--captures")

    site.fork(in_lost_history, lambda: [site.ok("send", file) for file in (first, second)])
    done, expected = site.show("cluster", "restore"), "3,000 packets, or a restore that names 1.pcap"
    if first.name in done.stderr:
        return False, expected, said(done)
    site.ok("publish", DAY)
    site.show("verify", DAY, "--deep")
    return (total := site.total()) != 3000, expected, f"{total:,}"


run(case)
