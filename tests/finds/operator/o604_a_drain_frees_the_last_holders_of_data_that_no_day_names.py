"""O604: `cluster drain` frees the nodes that have the last copies of a capture which a restore left out.

In the control, the restore counts the capture.
"""

import shutil

from lib import CONTROL, DAY, Site, capture, need, run, said, until


def case(folder):
    site = Site(folder, 7, data_stripes=1)
    site.stop()
    for node in 0, 1:
        shutil.copytree(site.disk(node), folder / f"image{node}")
    site.start(0, 1, 5, 6)
    file = capture(folder / "west" / "1.pcap", 500, since_s=100, lasts_s=4)
    content = file.read_bytes()
    site.ok("send", file, "--remove-sent")
    site.stop()
    for node in 0, 1:
        shutil.rmtree(site.disk(node))
        (folder / f"image{node}").rename(site.disk(node))
    site.start(*range(5))
    site.publish(capture(folder / "east" / "1.pcap", 20_000, lasts_s=3600))
    site.ok("delete", DAY, "--captures")
    site.launch([5, 6])
    need(until(lambda: "cluster restore" in site("health").stdout, 120), "the cluster did not halt")
    need(until(lambda: "down" not in site("status").stdout, 120), "the nodes did not come up")
    site.show("cluster", "restore", "--without=5")  # It may fail, and name the capture.
    site.ok("cluster", "restore", "--separate" if CONTROL else "--without=1")
    site.show("health")
    done = site.show("cluster", "drain", site.id(5), site.id(6))
    site.stop(5, 6)
    site.show("health")
    site.stop()
    blobs = ((node, path) for node in site.nodes for path in site.disk(node).glob("blobs/*/*"))
    holders = {node for node, path in blobs if content in path.read_bytes()}
    is_lost = "can be switched off" in said(done) and holders <= {5, 6}
    return is_lost, "a copy on a node that stays", f"copies on nodes {sorted(holders)}"


run(case)
