"""T144: an output in a container replaces the host's file, if /proc is mounted under another name.

Monitoring containers see other processes through /host/proc. With --control it is /proc. It needs root.
"""

import subprocess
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
    subprocess.run(["mount", "--rbind", "/proc", proc := bench.folder("host/proc")], check=True)
    bench.stack.callback(subprocess.run, ["umount", "-l", proc])
    out = wanted if CONTROL else proc / wanted.relative_to("/proc")
    done = bench.run("packets", DAY, "--src", "10.0.0.0/8", "--store", "store", "--out", out)
    is_intact = hosts.read_bytes() == before
    return is_intact, (
        f"exit {done.returncode} ({last_line(done.stderr)}), the container has the file: {wanted.exists()}, "
        f"the host's capture is intact: {is_intact}"
    )


main(case)
