"""T145: an output with a relative name replaces the host's file, if the working folder is in a container.

The command runs after `cd /proc/PID/root/cases`. With --control it is given that path. It needs root.
"""

from pathlib import Path

from lib import CONTROL, DAY, last_line, main, need, own_mounts, packets, until, write


def case(bench):
    own_mounts()
    hosts = write(bench.folder("cases") / "incident.pcap", packets(2, 100))
    before = hosts.read_bytes()
    bench.run("build", write(bench.dir / "east/a.pcap", packets(1, 500)), "--out", "store", check=True)
    script = f"mount -t tmpfs tmpfs {hosts.parent} && echo ready && exec sleep 300"
    container = bench.spawn(["unshare", "--mount", "sh", "-c", script])
    need(until(lambda: "ready" in container.said(), 30), "no container")
    wanted = Path(f"/proc/{container.pid}/root{hosts}")
    out, cwd = (wanted, bench.dir) if CONTROL else (wanted.name, wanted.parent)
    store = bench.dir / "store"
    done = bench.run("packets", DAY, "--src", "10.0.0.0/8", "--store", store, "--out", out, cwd=cwd)
    is_intact = hosts.read_bytes() == before
    return is_intact, (
        f"exit {done.returncode} ({last_line(done.stderr)}), the container has the file: {wanted.exists()}, "
        f"the host's capture is intact: {is_intact}"
    )


main(case)
