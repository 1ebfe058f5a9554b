"""P32: a sound pcapng file is refused if a sliced packet carries a capture's header before a custom block.

The packet is the start of a pcap file's transfer, cut to 128 bytes. In the control a statistics block follows
it instead.
"""

from lib import (
    CONTROL,
    Packet,
    block,
    build,
    ethernet,
    ipv4,
    packet_block,
    pcap,
    pcapng,
    run,
    traffic,
    truth,
    udp,
    write,
)


def main(folder):
    packets, ends = traffic(500), ("10.0.0.1", "10.0.0.2")
    frame = ethernet(ipv4(*ends, udp(pcap(traffic(10, start_us=10**15)))))
    packets[250] = Packet(packets[250].time_us, frame[:128], *ends, len(frame))
    other = block(5, bytes(12)) if CONTROL else block(0xBAD, (32473).to_bytes(4, "little") + b"a note..")
    data = pcapng(packets[:251]) + other + b"".join(map(packet_block, packets[251:]))
    outcome = build(write(folder / "east/a.pcapng", data))
    return outcome.cells != truth(packets), f"500 packets: {outcome}"


run(main)
