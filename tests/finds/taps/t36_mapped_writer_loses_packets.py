"""T36: `send --remove-sent` removes packets that a writer stored through `mmap` while the file was being
sent.

The writer has reserved its file and mapped it, and adds 20 packets and closes it between `send`'s read and
its acknowledgement. They go into a page that is already dirty, so the file's size and times stay as they
were. The cluster is paused for that moment. In the control the writer uses `pwrite`.
"""

import mmap
import os
import signal
import time
from pathlib import Path

from lib import CONTROL, HEADER, main, need, packets, until, write


def has_read(pid):
    """`send` reads a bundle of tiny files whole, and only then starts the call that waits for the cluster."""
    try:
        return any("socket" in str(fd.readlink()) for fd in Path(f"/proc/{pid}/fd").iterdir())
    except OSError:
        return False


def case(bench):
    bench.cluster()
    rows, path = packets(1, 40), bench.folder("east") / "a.pcap"
    write(path.with_name("b.pcap"), packets(2, 10))
    first, rest = HEADER + rows[:20].tobytes(), rows[20:].tobytes()
    with path.open("w+b", buffering=0) as file:
        file.truncate(len(first) + len(rest))
        with mmap.mmap(file.fileno(), 0) as mapped:
            mapped[: len(first)] = first
            for pid in bench.nodes():
                os.kill(pid, signal.SIGSTOP)
            try:
                sender = bench.start("send", path.parent, "--remove-sent")
                need(until(lambda: has_read(sender.pid), 30, 0.01), "send didn't call the cluster")
                time.sleep(0.2)
                if CONTROL:
                    os.pwrite(file.fileno(), rest, len(first))
                else:
                    mapped[len(first) :] = rest
                mapped.close()
                file.close()
            finally:
                for pid in bench.nodes():
                    os.kill(pid, signal.SIGCONT)
    need(sender.wait(120) == 0, f"send failed: {sender.said()}")
    counted, kept = bench.status()["packets"] - 10, path.exists()
    return (
        kept or counted == 40,
        f"{counted} of 40 packets are counted, and the file is {'kept' if kept else 'gone'}",
    )


main(case)
