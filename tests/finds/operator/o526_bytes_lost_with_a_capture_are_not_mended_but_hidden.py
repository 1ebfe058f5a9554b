"""O526: a day loses a tile of its bytes and a capture, but not the leaves. The archive's bytes get hidden.

In the control, the leaves are lost too.
"""

from lib import CONTROL, DAY, Site, capture, need, run, said, until


def case(folder):
    site, archive = Site(folder), folder / "offsite"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("archive", "all", "--to", archive)
    site.stop()
    for path in (site.disk() / "blobs" / "captures").glob("*" if CONTROL else "*.piece-*"):
        path.unlink()
    site.largest_tile(of_packets=False).unlink()
    site.start()
    need(until(lambda: "too few copies" in site("health").stdout, 40), "the loss was not reported")
    until(lambda: "version 2" in site("verify", DAY).stdout, 10)
    site.show("archive", DAY, "--from", archive)
    site.show("delete", DAY, "--captures")
    site.ok("archive", "all", "--to", archive)
    answers = [site("top", DAY, "--by", "src-bytes", store=store, seconds=20) for store in (None, archive)]
    failures = [said(one) for one in answers if one.returncode]
    return failures, "bytes from the cluster and the archive", failures or "those"


run(case)
