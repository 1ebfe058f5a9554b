"""`--remove-sent` removes a file from a folder that is exported for writing through a bind mount.

The table of exports is a stand-in, which only this script sees. `--control` watches the exported path.
It needs root.
"""

import subprocess
from pathlib import Path

from lib import CONTROL, main, own_mounts, packets, until, write


def case(bench):
    bench.cluster("east")
    spool, exported = bench.folder("spool/east"), bench.folder("export/east")
    own_mounts()
    subprocess.run(["mount", "--bind", spool, exported], check=True)
    bench.stack.callback(subprocess.run, ["umount", "-l", exported])
    subprocess.run(["mount", "--bind", bench.folder("lib"), "/var/lib"], check=True)
    Path("/var/lib/nfs").mkdir()
    Path("/var/lib/nfs/etab").write_text(f"{exported}\t192.0.2.1(rw,sync,wdelay,hide,no_subtree_check)\n")
    path = write(exported / "a.pcap", packets(1, 500))  # As an NFSv3 client's write, it keeps nothing open.
    watcher = bench.watch("--remove-sent", exported if CONTROL else spool)
    bench.await_packets(500)
    is_removed = until(lambda: not path.exists(), 8)
    print(watcher.said())
    return not is_removed, f"the file was {'removed' if is_removed else 'kept'}"


main(case)
