"""C124: a `PUT` to a smaller node costs a day's captures, though on another node it would cost none.

One of three nodes has always had a quota that is a seventh smaller. No disk is full.
--control   the same file goes to one of the larger nodes.
"""

from lib import CONTROL, MB, Cluster, need, put, run, say, sized_capture

DAYS = "2026-03-01", "2026-03-02"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2, disk_bytes=140 * MB)
    text = (cluster.dir / "cluster.toml").read_text().replace(str(140 * MB), str(120 * MB))
    cluster.config_of[2] = cluster.dir / "small.toml"
    cluster.config_of[2].write_text(text)
    cluster.start_all()
    for seed in range(23):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 2], 3 * MB, seed)
        need(put(cluster, seed % 3, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()
    say("spare:", {node: report["spare_bytes"] for node, report in cluster.status()["reports"].items()})
    say(
        put(
            cluster, 0 if CONTROL else 2, "big", sized_capture(folder / "big.pcap", "2026-03-03", 25 * MB, 99)
        )
    )
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
