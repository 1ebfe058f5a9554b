"""Three workers are drained side by side while a bzip2 file, whose shards they have, is being counted.

The file is acknowledged, and the drain frees the nodes without moving its shards. That is a race with the
audits, so the script tries new sites until it shows. With --control, the drain follows the acknowledgement.
"""

import bz2
import calendar
import random
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, DAY, Site, Trouble, main, say, show, until

TRIES = 2 if CONTROL else 8


def slow_capture(path):
    """Write about 10 MB, which one node takes several seconds to count."""
    draw, second = random.Random(1), calendar.timegm(time.strptime(DAY, "%Y-%m-%d"))
    ip = struct.pack(">BBHHHBBH", 0x45, 0, 1428, 0, 0, 64, 17, 0) + bytes([10, 0, 0, 1, 11, 0, 0, 1])
    head = b"\2" * 12 + b"\x08\0" + ip + bytes(8)
    records = (
        struct.pack("<IIII", second, n, 1442, 1442) + head + draw.randbytes(20) * 70 for n in range(2000)
    )
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
    path.write_bytes(bz2.compress(header) + bz2.compress(b"".join(records)) * 100)
    return path


def attempt(site, file):
    """Return whether the capture is lost."""
    site.health()  # It waits for the first audits.
    time.sleep(4)  # The upload must be newer than the groups' first placement.
    with subprocess.Popen([site.program, "send", file, "--tap", "east", "--store", site.client]) as send:
        try:
            until(
                lambda: sum(bool(site.blobs(n, ".stripe")) for n in site.nodes) >= 6, 60, "shards", every=0.1
            )
            holders = [node for node in site.nodes[1:] if site.blobs(node, ".stripe")]
            drained = sorted(holders, key=lambda node: len(site.blobs(node, "journal")))[:3]
            if CONTROL:
                send.wait(120)
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda node: site.call("drain", {"node": site.id(node)}), drained))
            site.must("cluster", "drain", *map(site.id, drained))
            say("the drains have returned, and the upload is", "open" if send.poll() is None else "done")
            site.stop(drained)
            if send.wait(120):
                raise Trouble("the upload failed")
        finally:
            send.kill()
    say("shards on the drained nodes:", left := sum(len(site.blobs(node, ".stripe")) for node in drained))
    if not left:
        return False
    show(site, "publish", DAY, "--timeout", 10)
    lost = until(lambda: "too few copies to restore east/" in site.health()[1], 40)
    say("health:", site.health())
    show(site, "verify", DAY, "--deep")
    return lost


def case(root):
    file = slow_capture(root / "slow.pcap.bz2")
    for number in range(1, TRIES + 1):
        if attempt(site := Site(root / str(number), 7, controls=1, zones="a").up(), file):
            return True, f"expected the acknowledged capture to be kept, but try {number} lost it"
        site.stop(kill=True)
    return False, f"the capture was kept in {TRIES} tries"


main(case)
