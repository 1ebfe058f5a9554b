"""T95: of two containers' spools with one path, `send` and `build` read the first and say nothing.

Each container is a mount namespace with its own /spool, which the host reaches as /proc/PID/root/....
With --control the two have different paths. It needs root.
"""

from pathlib import Path

from lib import CONTROL, DAY, main, need, packets, until, write


def container(bench, folder):
    script = f"mount -t tmpfs tmpfs {folder} && echo ready && exec sleep 300"
    process = bench.spawn(["unshare", "--mount", "--propagation", "private", "sh", "-c", script])
    need(until(lambda: "ready" in process.said(), 30), f"no container: {process.said()}")
    return Path(f"/proc/{process.pid}/root{folder}")


def case(bench):
    bench.cluster("east")
    spools = [container(bench, bench.folder(name)) for name in ("spool", "other" if CONTROL else "spool")]
    for tag, spool in enumerate(spools):
        write(spool / f"eth{tag}.pcap", packets(tag, 500))
    sent = bench.run("send", *spools, "--tap", "east", "--done", DAY)
    status = bench.status()
    bench.run("build", *spools, "--out", "store")
    built = bench.matrix(store="store").total()
    return (status["packets"], built) == (1000, 1000), (
        f"of 1,000 packets, `build` has {built} and the cluster {status['packets']}, signed off by "
        f"{status['signed_off']}. `send` gave status {sent.returncode} and said {sent.stderr!r}"
    )


main(case)
