"""O622: a node pads a slow reply with a byte that ends the `send` of release 0.7.0.

It needs that release's program in HYPERSUM_0_7, and shows nothing without it.
In the control, this release sends the files.
"""

import os
import subprocess

from lib import CONTROL, HYPERSUM, Cluster, capture, last_line, run

HEADER, RECORD = 24, 50


def case(folder):
    if not (sender := HYPERSUM if CONTROL else os.environ.get("HYPERSUM_0_7")):
        return False, "nothing without HYPERSUM_0_7", "nothing"
    cluster = Cluster(folder, 3)
    capture(file := folder / "east" / "1.pcap", "2026-03-01", 4_000_000, seed=1, cells=1000)
    whole = file.read_bytes()
    for first, end in (0, 3_000_000), (1_000_000, 4_000_000):  # The overlap takes a while to read.
        file.write_bytes(whole[:HEADER] + whole[HEADER + RECORD * first : HEADER + RECORD * end])
        words = [sender, "send", file, "--store", cluster.dir / "client.toml"]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
    return done.returncode, "an acknowledgement", last_line(done)


run(case)
