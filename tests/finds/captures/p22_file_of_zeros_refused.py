"""P22: a file of nothing but zeros, as a power cut leaves the newest one, is refused and stops the whole
`build`.

In the control its 24 bytes of header reached the disk.
"""

from lib import CONTROL, build, pcap, pcap_header, run, traffic, truth, write


def main(folder):
    write(folder / "east/a.pcap", pcap(packets := traffic(500)))
    write(folder / "east/b.pcap", (pcap_header() if CONTROL else b"").ljust(8192, b"\0"))
    got = build(folder / "east")
    return got.refused or got.cells != truth(packets), f"expected 500 packets, got {got}"


run(main)
