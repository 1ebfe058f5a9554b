"""C523: a revocation during a halt is lost if the control nodes get their newer disks back.

The control nodes start on old images, so the cluster halts. A worker is revoked, and another saves that.
The control nodes then start on their right disks. With --control, the operator restores instead.
"""

import shutil

from keys import enroll
from lib import CONTROL, Site, capture, need, run, until

CONTROL_NODES, STOLEN = (0, 1, 2), 5


def case(folder):
    site = Site(folder, 6, found=False)
    hosts = [enroll(site, node) for node in site.nodes]
    site.found()
    site.ok("send", capture(folder / "east" / "one.pcap"))
    site.stop(*CONTROL_NODES)
    for node in CONTROL_NODES:
        shutil.copytree(site.disk(node), folder / f"other{node}")
    site.start(*CONTROL_NODES)
    site.ok("send", capture(folder / "west" / "two.pcap"))

    def swap_disks():
        site.stop(*CONTROL_NODES)
        for node in CONTROL_NODES:
            aside = site.disk(node).rename(folder / "aside")
            (folder / f"other{node}").rename(site.disk(node))
            aside.rename(folder / f"other{node}")
        site.launch(CONTROL_NODES)

    site.stop(STOLEN)
    swap_disks()
    need(until(lambda: "gone backwards" in site("health").stdout, 90), "the cluster did not halt")
    need(site.show("cluster", "revoke", hosts[STOLEN]).returncode == 0, "the revocation failed")
    if CONTROL:
        site.ok("cluster", "restore", "--without", 4)
    else:
        swap_disks()
    site.ok("cluster", "wait", *map(site.id, range(STOLEN)))
    site.show("cluster", "restore")
    site.launch([STOLEN])
    serves = site.show("cluster", "wait", site.id(STOLEN), "--timeout", 20).returncode == 0
    site.show("health")
    return serves, "the revoked key to be refused", "a node that serves" if serves else "a refusal"


run(case)
