"""T97: a watcher takes a container's local spool for a remote one, so it follows and removes nothing.

The container is a mount namespace, which the host reaches as /proc/PID/root/.... With --control the spool is
the host's own. It needs root.
"""

from pathlib import Path

from lib import CONTROL, main, need, packets, until, write


def container(bench, folder):
    script = f"mount -t tmpfs tmpfs {folder} && echo ready && exec sleep 300"
    process = bench.spawn(["unshare", "--mount", "--propagation", "private", "sh", "-c", script])
    need(until(lambda: "ready" in process.said(), 30), f"no container: {process.said()}")
    return Path(f"/proc/{process.pid}/root{folder}")


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east") if CONTROL else container(bench, bench.folder("east"))
    watcher = bench.watch("--remove-sent", spool)
    path = write(spool / "a.pcap", packets(1, 500))
    until(lambda: not path.exists(), 30)
    count = bench.status()["packets"]
    return not path.exists(), f"a closed file on tmpfs: {count} of 500 packets are sent. {watcher.said()!r}"


main(case)
