"""P40: a pcap that is simply cut is refused if its last packet has bytes that spell a time within a year.

The cut packet carries part of a pcapng file, with a block that ends in a line of text. Read as a pcap
record, "worl" is a second of August 2027, and the block's lengths are the record's. The control has "WORL".
"""

from lib import CONTROL, Packet, build, ethernet, ipv4, packet_block, pcap, run, traffic, truth, udp, write

START_US = 1_799_236_800 * 10**6  # 2027-01-06 12:00 UTC


def main(folder):
    def packet(time_us, data):
        return Packet(time_us, ethernet(ipv4("10.0.0.1", "10.0.0.2", udp(data))), "10.0.0.1", "10.0.0.2")

    def line(number, data):
        return packet_block(packet(START_US - 600 * 10**6 + number, data))

    whole, text = traffic(500, start_us=START_US), b"HELLO WORLD\n" if CONTROL else b"hello world\n"
    carried = line(0, text * 8) + line(1, bytes(400))
    data = pcap([*whole, packet(START_US + 10**5, carried)])[:-100]
    outcome, cells = build(write(folder / "east/cut.pcap", data)), truth(whole)
    return outcome.cells != cells, f"500 whole packets and a cut one: {outcome.against(cells)}"


run(main)
