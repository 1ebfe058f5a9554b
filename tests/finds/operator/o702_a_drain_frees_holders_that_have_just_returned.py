"""O702: `cluster drain` frees the last holders of an uncounted capture, if the last audit missed them.

In the control, they stay up.
"""

from lib import CONTROL, DAY, Site, capture, need, run, said, until


def case(folder):
    site = Site(folder, 7, data_stripes=1, audit_every_s=30)
    file = capture(folder / "west" / "1.pcap", 500, since_s=100, lasts_s=4)

    def on_old_catalog():
        site.publish(capture(folder / "east" / "1.pcap", 20_000, lasts_s=3600))
        site.ok("delete", DAY, "--captures")

    site.fork(lambda: site.ok("send", file), on_old_catalog)
    site.show("cluster", "restore", "--without=5")  # It fails, and names the capture.
    site.ok("cluster", "restore", "--without=1")
    if not CONTROL:
        site.stop()
        site.start(*range(5))
    need(until(lambda: "no day names" in site("health").stdout, 120), "no audit has ended")
    if not CONTROL:
        site.start(5, 6)
    done = site.show("cluster", "drain", site.id(5), site.id(6))
    site.stop()
    blobs = ((node, path) for node in site.nodes for path in site.disk(node).glob("blobs/*/*"))
    holders = {node for node, path in blobs if file.read_bytes() in path.read_bytes()}
    is_lost = "can be switched off" in said(done) and holders <= {5, 6}
    return is_lost, "a refusal, or a copy on a node that stays", f"copies on nodes {sorted(holders)}"


run(case)
