"""O701: `archive --from` exits 0 while the last copy of a tile of bytes or services is on a silent node.

In the control, the tile is one of packets.
"""

from lib import CONTROL, DAY, Site, capture, need, run, said, until


def case(folder):
    site, archive = Site(folder, 3), folder / "archive"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("delete", DAY, "--captures")
    site.ok("archive", "all", "--to", archive)
    name = site.largest_tile(of_packets=CONTROL).name
    site.stop(2)
    for node in 0, 1:
        (site.disk(node) / "blobs" / DAY / name).unlink()
    need(until(lambda: "silent nodes" in site("health").stdout, 120), "the node was not missed")
    done = site.show("archive", DAY, "--from", archive)
    is_sound = not site.show("verify", DAY).returncode
    return not (done.returncode or is_sound), "a mended day, or a failure", said(done)


run(case)
