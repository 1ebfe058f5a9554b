"""An old writer and its successor both rotate at one packet, as `tcpdump -G` does after a pause.

The old one is stopped 30 packets later, and stamps each 2 µs later. In the control, it rotates at the next.
"""

from common import CONTROL, DAY, numbered, run, site, write
from lib import command


def case(folder):
    cluster, turn = site(folder), 1001 if CONTROL else 1000
    old, new = ([numbered(at, 300_000 * at + late_us) for at in range(2000)] for late_us in (2, 0))
    files = {"old1": old[:turn], "new1": new[980:1000], "old2": old[turn:1030], "new2": new[1000:]}
    for name, records in files.items():
        write(path := folder / "east" / f"{name}.pcap", *records)
        sent = command("send", path, "--store", cluster.dir / "client.toml")
    cluster.ok("publish", DAY)
    came = cluster.day(DAY)["packets"]
    return came != 2000, "2000 packets", f"{came}, and {sent.stderr[:160]!r}"


run(case)
