"""Turns flows into a pcap stream of Ethernet headers, a batch at a time, in constant memory.

Fields that nothing counts, such as sequence numbers and checksums, are noise. There is enough of
it that a packet takes about 50 bytes after compression.
"""

import struct
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from enum import StrEnum
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import zstandard
from isal import isal_zlib

from hypersum.generate.flows import Counts, Flows, Network
from hypersum.generate.laws import scramble
from hypersum.generate.traffic import File, Kind, Stretch
from hypersum.periods import start_s

_FILE_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 96, 1)
_RECORD_HEADER_BYTES, ETHERNET_BYTES = 16, 14
SYN, PUSH, ACK, HTTPS = 0x02, 0x08, 0x10, 443
_BURST_SHARE = 64  # A burst lasts this fraction of its batch's time, and mingles with others.


class Compression(StrEnum):
    ZSTD = "zstd"
    GZIP = "gzip"
    NONE = "none"

    @property
    def suffix(self) -> str:
        return {"zstd": ".pcap.zst", "gzip": ".pcap.gz", "none": ".pcap"}[self]


class _Layout(NamedTuple):
    """A record's constant bytes, and where the others go."""

    blank: bytes
    fields: dict[str, tuple[int, int]]  # Offset and size.


def layout(*parts: str) -> _Layout:
    """Read a frame written as hex digits and `name:size` fields."""
    blank, fields = bytearray(_RECORD_HEADER_BYTES), {}
    for part in " ".join(["020000000001 020000000002", *parts]).split():
        name, _, size = part.partition(":")
        if size:
            fields[name] = len(blank), int(size)
        blank += bytes(int(size)) if size else bytes.fromhex(part)
    blank[8] = blank[12] = len(blank) - _RECORD_HEADER_BYTES
    return _Layout(bytes(blank), fields)


OnRecords = Callable[[list[Flows], list[npt.NDArray[np.void]]], None]  # Sees each kind's flows and records.
_IPV4 = "0800 4500 length:2 id:2 4000 ttl:1 {} sum:2 key:8"
_TCP = "ports:4 numbers:8 80 flags:1 window:2 check:2 0000 0101080a stamps:8 payload:6"
_SYN4 = layout(_IPV4.format("06"), "port:2 0050 sequence:4 00000000 5002 0400 check:2 0000")
_TCP4 = layout(_IPV4.format("06"), _TCP)
_LAYOUTS = {
    Kind.SCAN: _SYN4,
    Kind.FLOOD: _SYN4,
    Kind.NEW_CLIENT: _TCP4,
    Kind.SERVER: _TCP4,
    Kind.TCP: _TCP4,
    Kind.UDP: layout(_IPV4.format("11"), "port:2 01bb datagram:2 check:2 payload:20"),
    Kind.IPV6: layout("86dd 60000000 length:2 06 ttl:1 key:32", _TCP),
    Kind.ARP: layout("0806 0001 0800 06 04 0001 020000000002 0a000001 000000000000 0a00 target:2"),
}


def _each(buffer: npt.NDArray[Any], size: int, *, offset: int = 0, stride: int = 0) -> npt.NDArray[np.void]:
    """View `size` bytes at every `stride` as one item, which NumPy copies far faster than a row."""
    stride = stride or size
    count = (buffer.nbytes - offset - size) // stride + 1
    return np.ndarray(count, f"V{size}", buffer, offset, (stride,))


def record_header(times_us: Counts, wire_bytes: Counts) -> dict[str, npt.NDArray[Any]]:
    """Return the fields of pcap's own header, for `fill`."""
    seconds = times_us // 10**6
    return {
        "time": (seconds | (times_us - seconds * 10**6) << 32).astype("<i8"),
        "wire": wire_bytes.astype("<u4"),
    }


def fill(
    form: _Layout, count: int, known: Mapping[str, npt.NDArray[Any]], random: np.random.Generator
) -> npt.NDArray[np.void]:
    """Return `count` records of one layout, with noise in each field that isn't `known`."""
    size, records = len(form.blank), np.frombuffer(bytearray(form.blank) * count, np.uint8)
    for name, (offset, width) in {"time": (0, 8), "wire": (12, 4), **form.fields}.items():
        values = known[name] if name in known else random.bit_generator.random_raw(count * width // 8 + 1)
        _each(records, width, offset=offset, stride=size)[:] = _each(values, width)[:count]
    return _each(records, size)


def interleave(groups: Sequence[npt.NDArray[np.void]], order: Counts) -> memoryview:
    """Return the bytes of groups of records, in an `order` that numbers them through all the groups."""
    sizes = np.repeat([group.itemsize for group in groups], [len(group) for group in groups])[order]
    offsets = np.empty_like(sizes)
    offsets[order] = np.cumsum(sizes) - sizes
    output, start = np.empty(sizes.sum(), np.uint8), 0
    for group in groups:
        _each(output, group.itemsize, stride=1)[offsets[start : start + len(group)]] = group
        start += len(group)
    return output.data


def _records(flows: Flows, times_us: Counts, random: np.random.Generator) -> npt.NDArray[np.void]:
    """Return the flows' records, flow by flow."""
    form, count = _LAYOUTS[flows.kind], len(times_us)
    least = len(form.blank) - _RECORD_HEADER_BYTES
    wire_bytes = np.full(count, least)
    if form is not _SYN4 and flows.kind != Kind.ARP:
        # A third are as short as can be, and a third are full.
        wire_bytes = np.clip(random.integers(-1400, 3000, count), least, 1514)
    ports = random.integers(2**15, 2**16, len(flows.packets))
    of_link = scramble(flows.keys.sum(axis=1))
    hops_left, of_tcp = 48 + (of_link >> 60), {}
    if "flags" in form.fields:
        # A third of the ordinary links lead from a server. A bare first packet begins a connection.
        replies = (of_link % 3 == 0) & (flows.kind in (Kind.TCP, Kind.IPV6))
        firsts_us = np.minimum.reduceat(times_us, np.cumsum(flows.packets) - flows.packets)
        begins = (times_us == np.repeat(firsts_us, flows.packets)) & (wire_bytes == least)
        flags = np.where(wire_bytes > least, np.uint8(ACK | PUSH), np.uint8(ACK))
        flags[begins] = np.where(np.repeat(replies, flows.packets)[begins], SYN | ACK, SYN)
        both = np.where(replies, HTTPS << 16 | ports, ports << 16 | HTTPS)
        of_tcp = {"flags": flags, "ports": np.repeat(both.astype(">u4"), flows.packets)}
    known = {
        **of_tcp,
        **record_header(times_us, wire_bytes),
        "key": np.repeat(flows.keys.astype(">u8"), flows.packets, axis=0),
        "length": (wire_bytes - ETHERNET_BYTES - (40 if flows.kind == Kind.IPV6 else 0)).astype(">u2"),
        "datagram": (wire_bytes - ETHERNET_BYTES - 20).astype(">u2"),
        "port": np.repeat(ports.astype(">u2"), flows.packets),
        "ttl": np.repeat(hops_left.astype(np.uint8), flows.packets),
    }
    return fill(form, count, known, random)


def _encode(network: Network, batch: Stretch, drawn: list[Flows], on_records: OnRecords) -> memoryview:
    random = network.random(batch, purpose=1)
    bursts = np.concatenate([flows.packets for flows in drawn])
    span_us = max(1, batch.end_us - batch.start_us)
    times_us = np.repeat(random.integers(span_us, size=len(bursts)), bursts)
    times_us += random.integers(span_us // _BURST_SHARE + 1, size=len(times_us))
    times_us[times_us >= span_us] -= span_us
    # Sorting with the index in the low bits is several times faster than argsort.
    order = np.sort(times_us << 24 | np.arange(len(times_us))) & 0xFFFFFF
    times_us += start_s(network.traffic.day) * 10**6 + batch.start_us

    times = np.split(times_us, np.cumsum([len(batch.kinds[flows.kind]) for flows in drawn])[:-1])
    groups = [_records(*kind, random) for kind in zip(drawn, times, strict=True)]
    on_records(drawn, groups)
    return interleave(groups, order)


def capture_of(records: Iterable[memoryview], compression: Compression) -> Iterator[bytes]:
    """Yield the bytes of a pcap file with these records."""
    pieces = chain([memoryview(_FILE_HEADER)], records)
    if compression == Compression.NONE:
        yield from map(bytes, pieces)
        return
    packer = (
        zstandard.ZstdCompressor(level=1, write_checksum=True).compressobj()
        if compression == Compression.ZSTD
        else isal_zlib.compressobj(level=1, wbits=31)
    )
    # An empty chunk would end a chunked upload.
    yield from filter(None, map(packer.compress, pieces))
    yield packer.flush()


def stream(
    network: Network,
    file: File,
    compression: Compression = Compression.ZSTD,
    on_batch: Callable[[Stretch, list[Flows]], None] = lambda batch, drawn: None,
    on_records: OnRecords = lambda drawn, groups: None,
) -> Iterator[bytes]:
    """Yield a capture file's bytes, the same each time. `on_batch` sees the flows that went in."""

    # Freeing one large block raises glibc's thresholds, so that it keeps each batch's memory for the
    # next. Faulting it in again would take as long as making the records does.
    np.empty(30 * 2**20, np.uint8)

    def records() -> Iterator[memoryview]:
        for batch in file.batches():
            drawn = network.draw(batch)
            on_batch(batch, drawn)
            yield _encode(network, batch, drawn, on_records)

    return capture_of(records(), compression)
