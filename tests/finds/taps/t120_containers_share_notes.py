"""T120: watchers of two containers' spools with one path share notes, and one signs the other's tap off.

Each container is a mount namespace with its own /spool, which the host reaches as /proc/PID/root/....
With --control the two have different paths. It needs root.
"""

from pathlib import Path

from lib import CONTROL, TODAY, TODAY_S, YESTERDAY_S, main, need, packets, pcap, until, write


def container(bench, folder):
    script = f"mount -t tmpfs tmpfs {folder} && echo ready && exec sleep 300"
    process = bench.spawn(["unshare", "--mount", "--propagation", "private", "sh", "-c", script])
    need(until(lambda: "ready" in process.said(), 30), f"no container: {process.said()}")
    return Path(f"/proc/{process.pid}/root{folder}")


def case(bench):
    bench.cluster("east", "west")
    east, west = (container(bench, bench.folder(name)) for name in ("spool", "other" if CONTROL else "spool"))
    write(west / "west/a.pcap", packets(1, 500))
    (west / "west/.b.pcap.Qx81Lm").write_bytes(pcap(packets(2, 500, YESTERDAY_S + 7200)))  # As rsync has it.
    write(west / "west/c.pcap", packets(3, 500, TODAY_S))
    bench.watch(west)
    bench.await_packets(500)
    bench.await_packets(500, TODAY)
    need(not until(lambda: bench.status()["signed_off"], 3, 0.5), "west's own watcher has signed off")
    write(east / "east/a.pcap", packets(4, 500))
    write(east / "east/c.pcap", packets(5, 500, TODAY_S))
    watcher = bench.watch(east)
    need(until(lambda: "east" in bench.status()["signed_off"], 40, 0.5), "east hasn't signed off")
    until(lambda: bench.status()["version"], 8, 0.5)
    status = bench.status()
    said = [line for line in watcher.said().splitlines() if "signed off" in line]
    return "west" not in status["signed_off"], (
        f"with {status['packets']} of 1,500 packets, the day has version {status['version']} and is signed "
        f"off by {status['signed_off']}. East's watcher said {said}"
    )


main(case)
