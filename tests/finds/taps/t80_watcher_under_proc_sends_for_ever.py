"""T80: a watcher of a folder that it reaches through /proc/PID/root sends each closed file for ever.

With --control it has the folder's own path.
"""

import os

import lib


def case(bench):
    bench.cluster("east")
    file = lib.write(bench.dir / "east/a.pcap", lib.packets(1, 1000))
    watcher = bench.watch(
        ("" if lib.CONTROL else f"/proc/{os.getpid()}/root") + str(file.parent), "--remove-sent"
    )
    bench.await_packets(1000, seconds=60)

    def sendings():
        return watcher.said().count("1,000 packets")

    lib.need(
        lib.until(lambda: not file.exists() or sendings() >= 10, 40), "it is neither removed nor sent again"
    )
    return (
        not file.exists(),
        f"it was sent {sendings()} times, and is {'kept' if file.exists() else 'removed'}",
    )


lib.main(case)
