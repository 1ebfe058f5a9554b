"""C32: one folder of a running node can't be listed, and then another node is lost for good. Needs root.

The copies must be made again, and `health` must name the disk. Instead the audits take the first node for
silent, and wait for it without end, while its heartbeats say that all is well.
--control   the blobs in that folder can't be opened, but the folder can be listed.
"""

from lib import CONTROL, Cluster, capture, need, run, say, until

DAYS = [f"2026-03-{day:02}" for day in range(1, 7)]


def case(folder):
    cluster = Cluster(
        folder, 5, zones="", start=False, audit_every_s=2, give_up_node_s=5, scrub_bytes_per_s=1e8
    )
    for node in 3, 4:
        cluster.launcher_of[node] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    cluster.start_all()
    for seed, day in enumerate(DAYS):
        capture(folder / f"{seed}.pcap", day, 5000, seed=seed)
        cluster.ok("send", folder / f"{seed}.pcap", "--tap", f"tap{seed}")
        cluster.ok("publish", day)
    cluster.wait_audited()
    held = [blob for blob, nodes in sorted(cluster.copies("2026-*/*.manifest").items()) if {3, 4} <= nodes]
    spoiled = cluster.disk(3) / "blobs" / need(held, "nodes 3 and 4 share no manifest: run it again")[0][:10]
    for path in spoiled.iterdir() if CONTROL else [spoiled]:
        path.chmod(0)
    cluster.kill(4)

    def is_readable(node, blob):
        path = cluster.disk(node) / "blobs" / blob
        return path.stat().st_mode & path.parent.stat().st_mode & 0o400

    def short():
        found = cluster.copies("2026-*/*.manifest", nodes=range(4))
        sound = {blob: [node for node in nodes if is_readable(node, blob)] for blob, nodes in found.items()}
        return {blob[:10]: nodes for blob, nodes in sound.items() if len(nodes) < 3}

    until(lambda: not short(), 45)
    say(cluster.health())
    return short(), "three readable copies of every manifest within 45 s", f"too few of {short() or 'none'}"


run(case)
