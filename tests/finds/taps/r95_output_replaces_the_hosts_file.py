"""R95: `packets --out /proc/PID/root/PATH` writes over the host's capture at PATH, and not in the container.

The container is a mount namespace. With --control the output is named by the host's own path. It needs root.
"""

from pathlib import Path

from lib import CONTROL, DAY, main, need, packets, until, write


def container(bench, folder):
    script = f"mount -t tmpfs tmpfs {folder} && echo ready && exec sleep 300"
    process = bench.spawn(["unshare", "--mount", "--propagation", "private", "sh", "-c", script])
    need(until(lambda: "ready" in process.said(), 30), f"no container: {process.said()}")
    return Path(f"/proc/{process.pid}/root{folder}")


def case(bench):
    write(bench.dir / "east/a.pcap", packets(1, 500))
    bench.run("build", "east", "--out", "store", check=True)
    own = write(bench.folder("work") / "incident.pcap", packets(2, 700))
    before = own.read_bytes()
    out = own if CONTROL else container(bench, own.parent) / own.name
    done = bench.run("packets", DAY, "--out", out, "--store", "store")
    is_kept = own.read_bytes() == before
    return is_kept and out.exists(), (
        f"status {done.returncode}. The named file exists: {out.exists()}. The host's is kept: {is_kept}"
    )


main(case)
