"""T47: while one of a watcher's folders is missing, it sends nothing from the others.

The watcher has the folders east and west. West is removed, and east gets a file. In the control west stays.
"""

from lib import CONTROL, last_line, main, packets, until, write


def case(bench):
    bench.cluster()
    east, west = bench.folder("east"), bench.folder("west")
    watcher = bench.watch(east, west)
    if not CONTROL:
        west.rmdir()
    write(east / "a.pcap", packets(1, 1000))
    got = until(lambda: bench.status()["packets"], 20, 0.5)
    return got == 1000, f"{got} of east's 1000 packets were sent: {last_line(watcher.said())}"


main(case)
