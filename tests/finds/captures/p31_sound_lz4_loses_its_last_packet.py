"""P31: a sound lz4 file with no checksum loses its last packet if its last block is a few zeros.

The capture is 8 bytes longer than one block, and its last packet ends in zeros, as padding does. It needs
lz4. In the control the frame has a checksum.
"""

from lib import CONTROL, Packet, build, ethernet, ipv4, pcap, run, tool, traffic, truth, udp, write


def main(folder):
    packets, ends = traffic(670), ("10.0.0.1", "10.0.0.2")
    room = 2**16 + 8 - len(pcap(packets)) - 16 - 42
    frame = ethernet(ipv4(*ends, udp(b"x" * (room - 20) + bytes(20))))
    packets.append(Packet(packets[-1].time_us + 100, frame, *ends))
    packed = tool("lz4", "-c", "-B4", *(() if CONTROL else ("--no-frame-crc",)), data=pcap(packets))
    assert tool("lz4", "-dc", data=packed) == pcap(packets)
    outcome = build(write(folder / "east/a.pcap.lz4", packed))
    return outcome.cells != truth(packets), f"{len(packets)} packets: {outcome}: {outcome.message.strip()}"


run(main)
