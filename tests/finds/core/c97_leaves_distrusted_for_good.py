"""C97: a day waits for a lost capture although the node with its leaves is back, and can be given up.

A capture loses all its copies, and the node with its leaves is killed just as a round begins.
--control   the coordinator restarts once that node is back, and so forgets that it missed the leaves.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, call, capture, last_line, need, put, run, say

DAY = "2026-03-01"


def send_until_another_node_counts(cluster, folder, keys):
    """Return the last file's blobs, and the node with its leaves, which doesn't coordinate."""
    coordinator = cluster.coordinator()
    for seed in range(20):
        before = cluster.copies("captures/*")
        keys.append(capture(path := folder / f"{seed}.pcap", DAY, 3000, seed=seed))
        need(put(cluster, coordinator, f"tap{seed}", path)[0] == 200, "the file was not taken")
        new = {blob: nodes for blob, nodes in cluster.copies("captures/*").items() if blob not in before}
        holder = min(node for blob, nodes in new.items() if ".leaves" in blob for node in nodes)
        if seed and holder != coordinator:
            return coordinator, new, holder
        cluster.wait_included(DAY)
    return need(None, "the coordinator counted every file")


def case(folder):
    cluster, keys = Cluster(folder, 6, audit_every_s=2), []
    coordinator, blobs, holder = send_until_another_node_counts(cluster, folder, keys)
    for blob, nodes in blobs.items():
        for node in nodes if ".piece" in blob else ():
            (cluster.disk(node) / "blobs" / blob).unlink()
    with ThreadPoolExecutor() as pool:
        pool.submit(cluster.kill, holder)
        call(cluster, coordinator, "publish", day=DAY)
    cluster.wait_down([holder])
    time.sleep(4)
    cluster.start(holder)
    if CONTROL:
        cluster.kill(coordinator)
        cluster.start(coordinator)
    cluster.wait_up()
    say(last_line(done := cluster("publish", DAY, "--timeout", 20)))
    if not done.returncode:
        return (wrong := cluster.wrong(DAY, keys)), "it to be published", wrong or "that"
    giving_up = cluster("delete", DAY, "--give-up")
    return not giving_up.returncode, "it to be published, or not to be given up", last_line(giving_up)


run(case)
