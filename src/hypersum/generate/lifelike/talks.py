"""Conversations, and the flows that they make: one from the client, and one back if the server replies."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from hypersum.generate.laws import Words
from hypersum.generate.lifelike.site import SLOT_S, Ints, is_inside

TCP, UDP = 6, 17
SMALL, FULL = 74, 1514  # On the wire: a bare TCP segment, and a full frame.
_TALK = np.dtype(
    [
        *((name, np.int64) for name in ("client", "server", "protocol", "port", "ipv6", "refused")),
        *((name, np.int64) for name in ("sent", "sent_size", "replied", "replied_size")),
        *((name, np.float64) for name in ("start_s", "lasts_s")),
    ]
)
Talks = npt.NDArray[np.void]


def talks(
    client: npt.ArrayLike,
    server: npt.ArrayLike,
    service: tuple[int, npt.ArrayLike],
    start_s: npt.ArrayLike,
    *,
    sent: npt.ArrayLike = 1,
    replied: npt.ArrayLike = 1,
    sizes: tuple[npt.ArrayLike, npt.ArrayLike] = (SMALL, SMALL),
    lasts_s: npt.ArrayLike = 0,
    ipv6: npt.ArrayLike = False,
    refused: npt.ArrayLike = False,
) -> Talks:
    """Return a table of conversations. Each argument is one value for all, or one for each.

    `service` is the protocol and the server's port. `sent` and `replied` count packets, and `sizes` gives
    their bytes on the wire. Times count from midnight, and a conversation ends with its slot at the latest.
    A server answers a `refused` call with a reset.
    """
    values = client, server, *service, ipv6, refused, sent, sizes[0], replied, sizes[1], start_s, lasts_s
    table = np.empty(np.broadcast_shapes((1,), *map(np.shape, values)), _TALK)
    for name, value in zip(_TALK.names or (), values, strict=True):
        table[name] = value
    return table


def joined(tables: Iterable[Talks]) -> Talks:
    return np.concatenate([np.empty(0, _TALK), *tables])


class Flows(NamedTuple):
    """Columns with a row for each direction of each conversation."""

    src: Ints  # As IPv4 addresses. `keys` gives those of a flow that uses IPv6.
    dst: Ints
    ipv6: npt.NDArray[np.bool_]
    protocol: Ints
    src_port: Ints
    dst_port: Ints
    is_reply: npt.NDArray[np.bool_]
    is_refused: npt.NDArray[np.bool_]
    packets: Ints
    first_size: Ints  # TCP begins with a bare segment.
    size: Ints
    start_us: Ints
    lasts_us: Ints

    def take(self, rows: npt.NDArray[np.bool_] | Ints) -> "Flows":
        return Flows._make(column[rows] for column in self)

    @property
    def wire_bytes(self) -> Ints:
        return self.first_size + (self.packets - 1) * self.size

    def keys(self, *, ipv6: bool) -> Words:
        """Return source and destination in the form of `flows.Flows`, for flows of one family."""
        src, dst = self.src.astype(np.uint64), self.dst.astype(np.uint64)
        if not ipv6:
            return np.asarray(src << 32 | dst, np.uint64)[:, None]
        words: list[npt.NDArray[np.generic]] = []
        for address in src, dst:
            inside = is_inside(address.view(np.int64))
            words.append(np.where(inside, 0x20010DB8 << 32 | address >> 8, 0x2A00 << 48 | address << 16))
            words.append(np.where(inside, address & 255, 1))
        return np.asarray(np.column_stack(words), np.uint64)


def flows_of(table: Talks, slot: int, random: np.random.Generator) -> Flows:
    """Return the flows of a slot's conversations."""

    def both(forth: npt.NDArray[np.generic], back: npt.NDArray[np.generic] | None = None) -> Ints:
        return np.concatenate([forth, forth if back is None else back]).astype(np.int64)

    last_us = (slot + 1) * SLOT_S * 10**6 - 1
    own_port = random.integers(2**15, 61_000, len(table))
    round_trip_us = np.where(is_inside(table["client"]) & is_inside(table["server"]), 300, 20_000)
    start_us = np.minimum(both(table["start_s"] * 1e6, table["start_s"] * 1e6 + round_trip_us), last_us)
    ipv6, protocol = both(table["ipv6"]) > 0, both(table["protocol"])
    least = SMALL + 20 * ipv6
    size = np.maximum(both(table["sent_size"], table["replied_size"]), least)
    flows = Flows(
        src=both(table["client"], table["server"]),
        dst=both(table["server"], table["client"]),
        ipv6=ipv6,
        protocol=protocol,
        src_port=both(own_port, table["port"]),
        dst_port=both(table["port"], own_port),
        is_reply=np.arange(2 * len(table)) >= len(table),
        is_refused=both(table["refused"]) > 0,
        packets=both(table["sent"], table["replied"]),
        first_size=np.where(protocol == TCP, least, size),
        size=size,
        start_us=start_us,
        lasts_us=np.minimum(both(table["lasts_s"] * 1e6), last_us - start_us),
    )
    return flows.take(flows.packets > 0)
