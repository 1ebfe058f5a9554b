"""T82: a watcher stops sending when nothing reads its terminal, as when an ssh session hangs.

With --control its output is a pipe that nothing reads.
"""

import os
import pty

import lib

FILES = 1500


def case(bench):
    bench.cluster("east")
    spool, (reading, writing) = bench.folder("east"), os.pipe() if lib.CONTROL else pty.openpty()
    bench.stack.callback(os.close, reading)
    for number in range(FILES):
        lib.write(spool / f"{number:04}.pcap", lib.packets(1, 2, lib.YESTERDAY_S + number))
    bench.watch(spool, "--remove-sent", stdout=writing, stderr=writing)

    def left():
        return sum(1 for _ in spool.iterdir())

    before = FILES
    lib.need(lib.until(lambda: left() < FILES, 60), "nothing was sent")
    while lib.until(lambda before=before: 0 <= left() < before, 25) and (before := left()):
        pass
    return not left(), f"{left()} of {FILES} files are still in the spool"


lib.main(case)
