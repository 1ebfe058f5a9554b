"""C521: `cluster revoke` on an emptied catalog misses a key that had joined, if a fast clock dated it.

It needs faketime. With --control, the machine is revoked after the restore.
"""

import shutil

from keys import enroll
from lib import CONTROL, Site, capture, need, run, until

CONTROL_NODES, STOLEN = (0, 1, 2), 4


def case(folder):
    site = Site(folder, 5, found=False)
    hosts = [enroll(site, node, "+5h" if node == STOLEN else "") for node in site.nodes]
    site.found()
    site.ok("send", capture(folder / "east" / "one.pcap"))
    site.stop(STOLEN, *CONTROL_NODES)
    for node in CONTROL_NODES:
        shutil.rmtree(site.disk(node) / "etcd")
    site.launch(CONTROL_NODES)
    need(until(lambda: "gone backwards" in site("health").stdout, 90), "the cluster did not halt")
    steps = [("cluster", "revoke", hosts[STOLEN]), ("cluster", "restore")]
    for words in reversed(steps) if CONTROL else steps:
        need(site.show(*words).returncode == 0, f"{words} failed")
    site.launch([STOLEN])
    serves = site.show("cluster", "wait", site.id(STOLEN), "--timeout", 20).returncode == 0
    is_refused = "has been revoked" in (site.dir / f"node{STOLEN}.log").read_text()
    need(serves or is_refused, "the node neither served nor was refused")
    return (
        not is_refused,
        "the revoked key to be refused",
        "a refusal" if is_refused else "a node that serves",
    )


run(case)
