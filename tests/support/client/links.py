"""The traffic of a link, as several captures of it record it."""

from functools import cache

from hypersum.errors import Refused
from tests.capture import forms, wire

US, HOUR_US, NOON_US = 10**6, 3600 * 10**6, forms.NOON * 10**6
ARP = wire.Packet(0, forms.MACS + b"\x08\x06" + bytes(28), ("unaddressed", "ethertype-0x0806"))
KEEPALIVES = [ARP, wire.packet(0), wire.packet(0, pair=("2001:db8::1", "2001:db8::2"))]


@cache
def link(count=12_000, seed=0, start_us=NOON_US, span_s=120):
    return wire.traffic(count, seed=seed, start_us=start_us + seed, step_us=span_s * 10**6 // count)


def merged(*files):
    return sorted(packet for packets in files for packet in packets)


def snapped(packets, size):
    return [
        packet._replace(frame=packet.frame[:size], wire=packet.wire or len(packet.frame))
        for packet in packets
    ]


def steadily(frames, step_us, count=16_000):
    return [frames[n % len(frames)]._replace(time_us=NOON_US + n * step_us) for n in range(count)]


async def follow(days, packets, size):
    parent = None
    for first in range(0, len(packets), size):
        parent = await days.send(wire.pcap(packets[first : first + size]), parent)


async def watch(days, tap, packets, ends):
    """Send a file as a watcher does that finds it at these lengths, and then closed."""
    parent = None
    for end in (*ends, len(packets)):
        parent = parent if parent and parent.start else None
        segment = days.segment_of(
            data := wire.pcap(packets[parent.packets if parent else 0 : end]), parent, tap=tap
        )
        try:
            if parent and await days.index.take_appends([segment], lambda: None, 1, days.listed_taps):
                days.total += end - parent.packets
            parent = await days.send(data, parent, tap=tap, growing=end < len(packets))
        except Refused:
            if end == len(packets):
                await days.send(wire.pcap(packets), tap=tap)
