"""C120: room is made for a file by deleting captures, though only a reader's scratch keeps it out.

Three nodes have quotas, and none is full. `packets` waits on a pipe, and a file comes that fits only without
the scratch of that reader.
--control   the reader ends before the file comes.
"""

import subprocess
import time

from lib import (
    CLEANUP,
    CONTROL,
    HYPERSUM,
    MB,
    Cluster,
    capture,
    need,
    put,
    run,
    say,
    size_of,
    sized_capture,
    until,
)

DAYS, NODES, QUOTA = ("2026-03-01", "2026-03-02"), range(3), 150 * MB


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=2, disk_bytes=QUOTA)
    for seed in range(18):
        capture(path := folder / "one.pcap", DAYS[seed % 2], 50_000, seed=seed, cells=100)
        need(put(cluster, seed % 3, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()

    def scratch():
        return [size_of(cluster.disk(node) / "blobs/scratch") for node in NODES]

    def spares():
        reports = cluster.status()["reports"]
        return [reports[str(node)]["spare_bytes"] for node in NODES]

    words = HYPERSUM, "packets", "..".join(DAYS), "--out", "-", "--store", cluster.dir / "client.toml"
    CLEANUP.callback((reader := subprocess.Popen(words, stdout=subprocess.PIPE)).kill)
    need(reader.stdout.read(100), "the reader gave nothing")
    time.sleep(6)
    held, spare = scratch(), spares()
    say(f"scratch {held}, spare {spare}")
    node = held.index(max(held))
    if CONTROL:
        reader.communicate()
        need(until(lambda: not any(scratch()), 30), "the scratch stayed")
    # Its node holds it, partly in half of the reserve, beside its own copy.
    size = (spare[node] + held[node] / 2 + 0.15 * QUOTA / 2) / 2
    say(put(cluster, node, "big", sized_capture(folder / "big.pcap", "2026-03-03", size, 99)))
    say(f"scratch {scratch()}")
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
