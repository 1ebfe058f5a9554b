"""T44: the watcher signs a day off while the finished, compressed file arrives beside its own early copy.

x.pcap was copied in while it had 1,000 packets, and is acknowledged. Now `rsync --inplace` is copying in the
finished x.pcap.gz with 100,000, and a file of the next day arrives. It needs rsync. In the control the
compressed file is named y.pcap.gz.
"""

import gzip

from lib import CONTROL, TODAY, TODAY_S, main, need, packets, pcap, until, write


def case(bench):
    bench.cluster("east")
    rows, name = packets(1, 100_000), "y.pcap.gz" if CONTROL else "x.pcap.gz"
    write(bench.dir / "east/x.pcap", rows[:1000])
    (source := bench.folder("source") / name).write_bytes(gzip.compress(pcap(rows), 1))
    bench.watch("east")
    bench.await_packets(1000)
    copying, copy = (
        bench.spawn(["rsync", "--inplace", "--bwlimit=20", source, "east/"]),
        bench.dir / "east" / name,
    )
    need(until(lambda: copy.exists() and copy.stat().st_size, 30), "no copy began")
    write(bench.dir / "east/z.pcap", packets(2, 1000, TODAY_S))
    bench.await_packets(1000, TODAY)
    signed = until(lambda: bench.status()["signed_off"], 4, 0.3)
    need(signed or copying.poll() is None, "the copy ended too soon")
    got = bench.status()["packets"]
    return not signed or got == len(rows), f"signed off by {signed} with {got} of {len(rows)} packets"


main(case)
