"""Stores made from plain dictionaries: `{(day, hour): {(src, dst): packets}}`."""

import struct
from ipaddress import ip_address

import numpy as np

from hypersum.analysis.reader.sites import perform_here
from hypersum.build import build
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import count_keys, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import encode, slice_tile
from hypersum.periods import WHOLE_DAY, start_s
from hypersum.plan import records
from hypersum.plan.bands import Shape
from hypersum.plan.manifest import DayInfo, Manifest, Page, Part, Period, TileEntry
from hypersum.plan.stored import Ref
from hypersum.store.source import Source

ARP = ("unaddressed", "ethertype-0x0806")


def frame(src, dst):
    if (src, dst) == ARP:
        return bytes(12) + b"\x08\x06" + bytes(28)
    ends = ip_address(src).packed + ip_address(dst).packed
    if len(ends) == 8:
        return bytes(12) + b"\x08\x00" + struct.pack(">BBHIBBH", 0x45, 0, 20, 0, 64, 253, 0) + ends
    return bytes(12) + b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 0, 59, 64) + ends


def pcap(packets):
    """A capture of (second, src, dst, repeats)."""
    parts = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)]
    for second, src, dst, repeats in packets:
        data = frame(src, dst)
        parts.append((struct.pack("<IIII", second, 0, len(data), len(data)) + data) * repeats)
    return b"".join(parts)


def write_captures(folder, traffic, tap="tap"):
    """One capture for each hour, with its packets spread over the hour."""
    (folder / tap).mkdir(parents=True, exist_ok=True)
    for (day, hour), cells in traffic.items():
        start, step = start_s(day) + 3600 * hour, 3599 / max(len(cells) - 1, 1)
        packets = ((start + round(n * step), *ends, cells[ends]) for n, ends in enumerate(cells))
        (folder / tap / f"{day}-{hour:02}.pcap").write_bytes(pcap(packets))
    return folder


def publish(folder, traffic, tile_cells=2_000_000):
    captures = write_captures(folder / "captures", traffic)
    build([captures], folder / "store", jobs=2, shape=Shape(tile_cells=tile_cells))
    return folder / "store"


def publish_with_late_files(folder, traffic, tile_cells):
    """Leave some cells to two later builds, so that tiles have additions."""
    for tap, turns in ("tap", range(2, 12)), ("late", [0]), ("later", [1]):
        own = {
            period: {ends: packets for n, (ends, packets) in enumerate(cells.items()) if n % 12 in turns}
            for period, cells in traffic.items()
        }
        captures = write_captures(
            folder / "captures", {key: cells for key, cells in own.items() if cells}, tap
        )
        build([captures / tap], folder / "store", jobs=2, shape=Shape(tile_cells=tile_cells))
    return folder / "store"


def ipv4_cells(src, dst, counts):
    src, dst, counts = (np.asarray(each, np.uint64) for each in np.broadcast_arrays(src, dst, counts))
    return count_keys(Section.SRC4, src << np.uint64(32) | dst, counts)


class Memory(Source):
    """A store of cells that would take too many packets to write out. It has no receipts."""

    def __init__(self, tile_cells=2_000_000):
        self.tile_cells, self.blobs, self.published, self.scans = tile_cells, [], {}, 0

    def publish(self, day, hours, taps=None, unsigned=(), made_s=2.0**40):
        """`hours` has a list of `Cells` by source for each hour."""
        inputs = {
            hour: [encode([cells, transpose(cells)]) for cells in parts] for hour, parts in hours.items()
        }
        inputs[WHOLE_DAY] = [tile for tiles in inputs.values() for tile in tiles]
        periods = {period: self._period(tiles) for period, tiles in inputs.items()}
        self.published[day] = Manifest(
            day, 1, 0, made_s, periods, self._part(b""), taps or {}, unsigned, {}, gaps={}
        )
        return self

    def _period(self, inputs):
        tiles = list(add_tiles(inputs, FIRST, LAST, max_cells=self.tile_cells, summarize=True))
        summary = merge(tile.summary for tile in tiles)
        entries = tuple(TileEntry(t.lo, t.hi, self._part(t.data).ref, t.cells) for t in tiles)
        page = self._part(records.encode(Page(summary, entries)))
        return Period(summary.packets, summary.cells, summary.unaddressed, page)

    def _part(self, data):
        self.blobs.append(data)
        return Part(Ref(str(len(self.blobs) - 1), (), 0, len(data)), records.digest(data))

    def days(self):
        return [DayInfo(day, 1, m.periods[WHOLE_DAY].packets) for day, m in sorted(self.published.items())]

    def manifest(self, day, *, version=None, so_far=False):
        return self.published[day]

    def part(self, part):
        return self.blobs[int(part.ref.blob)]

    def slice(self, ref, lo, hi):
        tile = self.blobs[int(ref.blob)]
        return slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)

    def perform(self, job):
        self.scans += len(getattr(job, "scans", ()))
        return perform_here(self, job)
