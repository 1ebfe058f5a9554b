"""P21: a sound pcap is refused as damaged if it is cut inside a packet that carries an earlier capture's
records.

The last packet is part of a copy of a capture from ten minutes before, and the cut falls at the end of one of
the records in it. In the control it falls one byte earlier.
"""

from lib import CONTROL, NOON, Packet, build, ethernet, ipv4, pcap, record, run, traffic, truth, udp, write


def main(folder):
    packets = traffic(500)
    carried = [record(packet) for packet in traffic(10, start_us=(NOON - 600) * 10**6, net=20)]
    frame = ethernet(ipv4("10.7.0.1", "10.7.0.2", udp(b"".join(carried))))
    data = pcap([*packets, Packet(packets[-1].time_us + 100, frame, "10.7.0.1", "10.7.0.2")])
    got = build(write(folder / "east/a.pcap", data[: -len(carried[-1]) - CONTROL]))
    return got.refused or got.cells != truth(packets), f"expected 500 packets, got {got}"


run(main)
