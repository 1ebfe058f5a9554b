"""What these scripts share: a folder with one packet from each address of 10.0.0.0/23, and lists to try."""

import json
import os
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

HYPERSUM = os.environ.get("HYPERSUM", "hypersum")
CONTROL = "--control" in sys.argv
DAY, START_S = "2027-01-04", 1799020800


def _capture():
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    for n in range(512):
        packet = struct.pack(">BBHIBBHII", 0x45, 0, 20, 0, 64, 17, 0, 0x0A000000 + n, 0xC0000201)
        data += struct.pack("<IIII", START_S, n, 20, 20) + packet
    return data


def main(cases):
    """Each case is a list's text, the number of addresses that it names, and whether it may be refused."""
    is_right = True
    with tempfile.TemporaryDirectory(prefix="hs-lists-") as name:
        folder = Path(name)
        (folder / "a.pcap").write_bytes(_capture())
        build = [HYPERSUM, "build", folder / "a.pcap", "--out", folder / "store"]
        subprocess.run(build, check=True, capture_output=True)
        for text, named, may_be_refused in cases:
            (path := folder / "list.csv").write_text(text)
            words = HYPERSUM, "query", DAY, "--src", f"@{path}", "--json", "--store", folder / "store"
            done = subprocess.run(words, capture_output=True, text=True, check=False)
            got = done.stderr.strip() if done.returncode else len(json.loads(done.stdout))
            right = may_be_refused if done.returncode else got == named
            print(f"{'RIGHT' if right else 'BUG'}: {text!r} names {named}, and gives {got}")
            is_right &= right
    sys.exit(0 if is_right else 1)
