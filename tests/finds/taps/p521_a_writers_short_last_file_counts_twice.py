"""An old writer rotates once more after its successor has started, and is stopped 0.3 s later.

A mirror gives each packet twice, and the new writer stamps each 1 µs earlier. The control has no mirror.
"""

from common import CONTROL, DAY, numbered, run, site, write


def seen(early_us):
    return [
        numbered(at if CONTROL else at // 2, at // 2 * 2000 + at % 2 * 5 - early_us) for at in range(60_000)
    ]


def case(folder):
    cluster, old, new = site(folder), seen(0), seen(1)
    for name, records in ("old1", old[:10_000]), ("old2", old[10_000:10_300]), ("new", new[8000:]):
        write(path := folder / "east" / f"{name}.pcap", *records)
        cluster.ok("send", path)
    cluster.ok("publish", DAY)
    came = cluster.day(DAY)["packets"]
    return came != 60_000, "60000 packets", came


run(case)
