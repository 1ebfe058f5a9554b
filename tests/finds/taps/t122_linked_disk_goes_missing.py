"""T122: a watcher signs a tap off when the disk of its linked folder goes missing with unsent files.

spool/east is a link to a folder on another disk, which is unmounted. With --control the watcher is given
spool/east instead of spool. It needs root.
"""

import subprocess

from lib import CONTROL, TODAY, TODAY_S, YESTERDAY_S, main, need, packets, pcap, until, write


def case(bench):
    disk, mount, spool = bench.tmpfs("disk", "8m"), bench.folder("mnt"), bench.folder("spool")
    bench.cluster("east")
    subprocess.run(["mount", "--bind", disk, mount], check=True)
    bench.stack.callback(subprocess.run, ["umount", "-l", mount], stderr=subprocess.DEVNULL)
    write(mount / "east/a.pcap", packets(1, 500))
    (mount / "east/.b.pcap.Qx81Lm").write_bytes(pcap(packets(2, 500, YESTERDAY_S + 7200)))  # As rsync has it.
    write(mount / "east/c.pcap", packets(3, 500, TODAY_S))
    (spool / "east").symlink_to(mount / "east")
    watcher = bench.watch(spool / "east" if CONTROL else spool)
    bench.await_packets(500)
    bench.await_packets(500, TODAY)
    need(not until(lambda: bench.status()["signed_off"], 3, 0.5), "it was signed off with the disk there")
    subprocess.run(["umount", "-l", mount], check=True)
    until(lambda: bench.status()["version"], 15, 0.5)
    status = bench.status()
    return not status["signed_off"], (
        f"with {status['packets']} of 1,000 packets, the day has version {status['version']} and is signed "
        f"off by {status['signed_off']}. The watcher said {watcher.said().splitlines()[-2:]}"
    )


main(case)
