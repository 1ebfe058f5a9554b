"""T45: one flipped bit in a watcher's notes has the rest of an open file miscounted, and the file removed.

The watcher is stopped after the first 1,000 packets of an open file. One bit of the link type in its notes is
flipped, and it is started again. The control flips nothing.
"""

import signal
import sqlite3
import struct
from contextlib import closing

from lib import CONTROL, cells, main, need, packets, pcap, until

INTERFACE = struct.pack("qqQq", 1, 262144, 10**6, 0)


def case(bench):
    bench.cluster()
    rows, path = packets(1, 5000), bench.folder("east") / "a.pcap"
    with path.open("wb", buffering=0) as file:
        file.write(pcap(rows[:1000]))
        watcher = bench.watch("east", "--remove-sent")
        bench.await_packets(1000)
        need(
            until(lambda: any(INTERFACE in one.read_bytes() for one in bench.dir.glob("state/*/*")), 10),
            "no note",
        )
        watcher.send_signal(signal.SIGINT)
        watcher.wait(30)
        (notes,) = bench.dir.glob("state/hypersum/*.sqlite")
        with closing(sqlite3.connect(notes)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        need(INTERFACE in (data := notes.read_bytes()), "no note")
        if not CONTROL:
            notes.write_bytes(data.replace(INTERFACE, b"\0" + INTERFACE[1:]))
        file.write(rows[1000:].tobytes())
        bench.watch("east", "--remove-sent")
        bench.await_packets(5000)
    is_removed, got = until(lambda: not path.exists(), 15), bench.matrix()
    false = (got - cells(rows)).total()
    return got == cells(rows), f"{false} of {got.total()} packets are in false cells; removed: {is_removed}"


main(case)
