"""T222: a hung disk that has nothing to do with the tap stops its watcher, if a folder on it is exported.

It needs root and bindfs. The export is read-only. With --control, the disk hangs too, but isn't exported.
"""

import signal
import subprocess
import time
from pathlib import Path

from lib import CONTROL, YESTERDAY_S, main, packets, until, write


def case(bench):
    bench.cluster("east")
    bench.folder("archive/public")
    disk, server = bench.bindfs(bench.dir / "archive", "disk")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/lib"], check=True)  # In this script's namespace.
    (tables := Path("/var/lib/nfs")).mkdir()
    (tables / "etab").write_text(f"{bench.folder('other') if CONTROL else disk}/public\t*(ro,sync,wdelay)\n")
    bench.watch(spool := bench.folder("east"))
    write(spool / "1.pcap", packets(1, 1000))
    bench.await_packets(1000)
    server.send_signal(signal.SIGSTOP)
    bench.stack.callback(server.send_signal, signal.SIGCONT)
    time.sleep(2)
    write(spool / "2.pcap", packets(2, 1000, YESTERDAY_S + 7200))
    until(lambda: bench.status()["packets"] == 2000, 40, 0.5)
    count = bench.status()["packets"]
    server.send_signal(signal.SIGCONT)
    bench.await_packets(2000)
    return count == 2000, f"{count} of 2000 packets were sent in the 40 s for which another disk hung"


main(case)
