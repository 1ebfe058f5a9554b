"""T147: a holed file holds its day's sign-off for good if its compressed whole is there before it is refused.

Both arrive while the watcher is off. With --control the whole one comes once the holed one has been renamed.
"""

import subprocess

from lib import CONTROL, TODAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    spool, source = bench.folder("east"), write(bench.dir / "source/b.pcap", packets(1, 1000))
    (spool / "b.pcap").write_bytes(bytes(8024) + source.read_bytes()[8024:])  # As `rsync --append` leaves it.
    subprocess.run(["gzip", source], check=True)
    write(spool / "c.pcap", packets(2, 500, TODAY_S))

    def copy():
        subprocess.run(["rsync", "-a", "--append", f"{source.parent}/", spool], check=True)

    if not CONTROL:
        copy()
    bench.watch("--remove-sent", spool)
    need(until((spool / "holed-1-b.pcap").exists, 30) or not any(spool.iterdir()), "it wasn't renamed")
    if CONTROL:
        copy()
    bench.await_packets(1000)
    signed = until(lambda: bench.status()["signed_off"], 20, 0.5)
    left = [path.name for path in spool.iterdir()]
    return bool(signed), f"with all packets acknowledged, it is signed off by {signed}, and {left} is left"


main(case)
