"""Turns a slot's flows into pcap records, in order of time. Each holds 20 bytes beyond its IP header."""

from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from hypersum.generate.lifelike.site import Ints
from hypersum.generate.lifelike.talks import TCP, Flows
from hypersum.generate.records import ACK, ETHERNET_BYTES, PUSH, SYN, fill, layout, record_header
from hypersum.generate.traffic import BATCH_PACKETS

FIN, RESET = 0x01, 0x04
# UDP has its length where TCP's sequence number begins, and its payload has the rest.
_TRANSPORT = "ports:4 datagram:2 noise:6 50 flags:1 window:4 0000"
_LAYOUTS = {
    False: layout("0800 4500 length:2 id:2 4000 40 protocol:1 sum:2 key:8", _TRANSPORT),
    True: layout("86dd 60000000 length:2 protocol:1 40 key:32", _TRANSPORT),
}


Batch = tuple[
    list[npt.NDArray[np.void]], Ints
]  # Each family's records, and the order to `interleave` them in.


def records_of(flows: Flows, midnight_s: int, random: np.random.Generator) -> Iterator[Batch]:
    rows = np.repeat(np.arange(len(flows.packets)), flows.packets)
    is_first = np.diff(rows, prepend=-1) > 0
    later_us = (flows.lasts_us[rows] * random.random(len(rows))).astype(np.int64)
    is_last = np.diff(rows, append=-1) != 0
    later_us = np.where(is_last, flows.lasts_us[rows], later_us)
    times_us = midnight_s * 10**6 + flows.start_us[rows] + np.where(is_first, 0, later_us)
    order = np.argsort(times_us, kind="stable")
    for start in range(0, len(order), BATCH_PACKETS):
        batch = order[start : start + BATCH_PACKETS]
        families = {ipv6: np.flatnonzero(flows.ipv6[rows[batch]] == ipv6) for ipv6 in _LAYOUTS}
        records = [
            _records(flows.take(rows[some]), is_first[some], is_last[some], times_us[some], ipv6, random)
            for ipv6, places in families.items()
            if len(some := batch[places])
        ]
        yield records, np.argsort(np.concatenate(list(families.values())))


def _records(
    flows: Flows,
    is_first: npt.NDArray[np.bool_],
    is_last: npt.NDArray[np.bool_],
    times_us: Ints,
    ipv6: bool,
    random: np.random.Generator,
) -> npt.NDArray[np.void]:
    """Return a record for each row of `flows`."""
    wire_bytes = np.where(is_first, flows.first_size, flows.size)
    ip_bytes = wire_bytes - ETHERNET_BYTES
    datagram = ip_bytes - (40 if ipv6 else 20)
    noise = random.integers(2**16, size=len(times_us))
    first = np.where(flows.is_reply, np.where(flows.is_refused, RESET, SYN) | ACK, SYN)
    later = ACK | PUSH * (wire_bytes > flows.first_size) | FIN * is_last
    known = {
        **record_header(times_us, wire_bytes),
        "key": flows.keys(ipv6=ipv6).astype(">u8"),
        "length": (datagram if ipv6 else ip_bytes).astype(">u2"),
        "protocol": flows.protocol.astype(np.uint8),
        "ports": (flows.src_port << 16 | flows.dst_port).astype(">u4"),
        "datagram": np.where(flows.protocol == TCP, noise, datagram).astype(">u2"),
        "flags": np.where(is_first, first, later).astype(np.uint8),
    }
    return fill(_LAYOUTS[ipv6], len(times_us), known, random)
