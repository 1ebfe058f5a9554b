"""T140: a watcher in a container signs its tap off when the disk behind its volume isn't mounted.

The spool is a bind mount of the host's mount point, as `docker run -v /mnt/disk:/east` makes. The host
restarts without the disk. With --control the disk is there again. It needs root.
"""

import subprocess

from lib import CONTROL, TODAY, TODAY_S, YESTERDAY_S, end, main, need, packets, pcap, until, write


def case(bench):
    disk, point, spool = bench.tmpfs("disk", "8m"), bench.tmpfs("host", "1m") / "mnt", bench.folder("east")
    point.mkdir()
    bench.cluster("east")

    def bind(source, target):
        subprocess.run(["mount", "--bind", source, target], check=True)
        bench.stack.callback(subprocess.run, ["umount", "-l", target], stderr=subprocess.DEVNULL)

    bind(disk, point)
    bind(point, spool)
    write(spool / "a.pcap", packets(1, 500))
    (spool / ".b.pcap.Qx81Lm").write_bytes(pcap(packets(2, 500, YESTERDAY_S + 7200)))  # As rsync has it.
    write(spool / "c.pcap", packets(3, 500, TODAY_S))
    watcher = bench.watch(spool)
    bench.await_packets(500)
    bench.await_packets(500, TODAY)
    need(not until(lambda: bench.status()["signed_off"], 3, 0.5), "it was signed off with the disk there")
    end(watcher)
    subprocess.run(["umount", "-l", spool, point], check=True)
    if CONTROL:
        bind(disk, point)
    bind(point, spool)
    watcher = bench.watch(spool)
    until(lambda: bench.status()["version"], 15, 0.5)
    status = bench.status()
    return not status["signed_off"], (
        f"with {status['packets']} of 1,000 packets, the day has version {status['version']} and is signed "
        f"off by {status['signed_off']}. The watcher said {watcher.said().splitlines()[-1:]}"
    )


main(case)
