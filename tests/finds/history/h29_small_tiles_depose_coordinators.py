"""H29: with a small `tile_cells`, one file deposes one coordinator after another. Needs what lib.py needs.

Three nodes of one core, with `tile_cells` at 4,096, are sent 1.2 million packets between random IPv6
addresses, and asked to publish them. --control keeps the default `tile_cells`.
"""

import struct

import numpy as np
from lib import CONTROL, DAY, PCAP_HEADER, Site, day_start, main

PACKETS, PATIENCE_S = 1_200_000, 30


def script(folder):
    site = Site(folder, nodes=3, **({} if CONTROL else {"tile_cells": 4096}))
    head = struct.pack("<IIII", day_start(DAY) + 5, 0, 40, 40) + bytes([0x60, 0, 0, 0, 0, 0, 59, 64])
    packets = np.random.default_rng(1).integers(0, 256, (PACKETS, 56), np.uint8)
    packets[:, :24], packets[:, 24], packets[:, 40] = np.frombuffer(head, np.uint8), 0x2A, 0x2A
    (path := folder / "a.pcap").write_bytes(PCAP_HEADER + packets.tobytes())
    site.run("send", "--tap", "east", path)
    before = site.ask("get-status")["term"]
    done = site.run("publish", DAY, "--timeout", PATIENCE_S, check=False)
    changes = site.ask("get-status", limit_s=120)["term"] - before
    return bool(done.returncode or changes), (
        f"expected a publication under one coordinator; `publish` gave {done.returncode} "
        f"{done.stderr.strip()!r}, and the coordinator changed {changes} times"
    )


main(script)
