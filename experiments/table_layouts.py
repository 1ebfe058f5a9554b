"""Rows, bytes and CPU of the layouts that were weighed for format 7's table (journal/format-7.md).

    python -m experiments.table_layouts [FOLDER] [--high]

FOLDER has one day's captures, in a folder for each tap as `hypersum generate` writes them, or loose as one
tap's. `--high` moves every port under 1024 up by 20,000, which is the worst case for keeping both ports.
Without a folder it tries the rules for ports on made-up floods, a scan and a server.

Keys and single counts go through the product's tile codec. A further column is not written: its size is that
of the strip that the journal defines. Pages and summaries are left out of every layout.
"""

import argparse
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np
import zstandard

from hypersum.capture.cursor import Column, describe, read_packets
from hypersum.errors import HypersumError
from hypersum.matrix.add import add_tiles, sum_tiles
from hypersum.matrix.block import BLOCK_CELLS
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import encode

U = np.uint64
FAMILIES = Section.SRC4, Section.SRC6
PORT = U(2**17 - 1)
OPENS, ACCEPTS = 1, 2
RULES = "lower", "both", "no flags", "32768"  # The losers to "1024".
SQUEEZE = zstandard.ZstdCompressor(level=1).compress


def roles(packets, transport):
    """Whether each packet opens or accepts. IP options are followed, and IPv6's extension headers are not."""
    data, details = np.frombuffer(packets.data, np.uint8), packets.details
    ip = details["ip"].astype(np.int64) * (details["section"] > 0)
    end = (details["frame"] + details["captured"]).astype(np.int64)
    at = ip + np.where(details["section"] == 2, 40, 4 * (data.take(ip, mode="clip") & 15))
    protocol = (transport >> U(34)).astype(np.int64) - 1
    flags = data.take(at + 13, mode="clip") & 0x12
    is_tcp = (protocol == 6) & (transport & PORT > 0) & (at + 13 < end)
    kind = np.where(at < end, 256 * protocol + data.take(at, mode="clip"), -1)
    opens = is_tcp & (flags == 2) | np.isin(kind, (256 + 8, 58 * 256 + 128))
    accepts = is_tcp & (flags == 0x12) | np.isin(kind, (256, 58 * 256 + 129))
    return (OPENS * opens + ACCEPTS * accepts).astype(U)


def summed(family, links, word, values):
    """Add up rows. Their values are two words: bytes and packets, and accepts and opens."""
    keys = np.column_stack([links, word])
    first, second = (count_keys(family.with_service, keys, values[:, at]) for at in range(2))
    return first.keys, np.column_stack([first.counts, second.counts])


def read(folder):
    """Return each family's rows by link, protocol, both ports, role, minute and tap."""
    taps = [sorted(one.iterdir()) for one in sorted(folder.iterdir()) if one.is_dir()]
    found, files = defaultdict(list), 0
    for tap, paths in enumerate(taps or [sorted(folder.iterdir())], 1):
        parts = defaultdict(list)
        for path in paths:
            try:
                with path.open("rb") as file:
                    for some in read_packets(file, None, last=True, skip=0, end=2**47):
                        columns = describe(some.data, some.details)
                        role = roles(some, columns[Column.TRANSPORT])
                        minute = some.details["second"].astype(U) // U(60) % U(1440)
                        word = columns[Column.TRANSPORT] << U(21) | role << U(19) | minute << U(8) | U(tap)
                        values = [columns[Column.WIRE] << U(28) | U(1), role >> U(1) << U(32) | role & U(1)]
                        for family in some.keys.keys() & FAMILIES:
                            own = some.details["section"] == family
                            parts[family].append(
                                np.column_stack([some.keys[family], word[own], *(v[own] for v in values)])
                            )
                files += 1
            except HypersumError:
                continue  # It is no capture, or one that is refused.
        for family, own in parts.items():
            table = np.concatenate(own)
            found[family].append(summed(family, table[:, :-3], table[:, -3], table[:, -2:]))
    print(f"{folder.name}: {files} files, {max(1, len(taps))} taps")
    return {family: tuple(map(np.concatenate, zip(*own, strict=True))) for family, own in found.items()}


def service(word, rule, high):
    """Return the 43 bits of a service under one rule."""
    source, target, role = word >> U(38) & PORT, word >> U(21) & PORT, word >> U(19) & U(3)
    if high:
        source, target = (port + U(20_000) * ((port > 0) & (port <= 1024)) for port in (source, target))
    if rule == "lower":
        source, target = U(0), np.minimum(source, target)
    elif rule != "both":
        limit = 32768 if rule == "32768" else 1024
        drops_source, drops_target = (
            (source > limit) & (target <= limit),
            (target > limit) & (source <= limit),
        )
        if rule != "no flags":
            drops_source = np.where(role > 0, role == OPENS, drops_source)
            drops_target = np.where(role > 0, role == ACCEPTS, drops_target)
        source, target = source * ~drops_source, target * ~drops_target
    return word >> U(55) << U(34) | source << U(17) | target


def columns_of(values):
    return (
        values[:, 0] & U(2**28 - 1),
        values[:, 0] >> U(28),
        values[:, 1] & U(2**32 - 1),
        values[:, 1] >> U(32),
    )


def widths(values):
    return np.frexp(values.astype(np.float64))[1]


def strip(values, beside=None):
    """Return the size of a column: a frame of widths for each block, and the bits under each leading 1."""
    own = widths(values)
    stated = (own if beside is None else own - widths(beside)).astype(np.uint8)
    blocks = (slice(at, at + BLOCK_CELLS) for at in range(0, len(own), BLOCK_CELLS))
    frames = sum(8 + len(SQUEEZE(stated[block].tobytes())) * bool(own[block].any()) for block in blocks)
    return frames + int(np.maximum(own - 1, 0).sum()) // 8


def keyed(section, keys, counts):
    return len(encode([Cells(section, np.ascontiguousarray(keys), np.ascontiguousarray(counts))]))


def as_strips(family, keys, values, relative=False):
    packets, sizes, opens, accepts = columns_of(values)
    more = strip(sizes, packets if relative else None) + strip(opens) + strip(accepts)
    return keyed(family.with_service, keys, packets) + more


def spread(family, keys, values, columns=4):
    """Return a cell for each value that isn't 0, with its column in the key's last bits."""
    every = np.repeat(keys, columns, axis=0)
    every[:, -1] = every[:, -1] * U(columns) + np.tile(np.arange(columns, dtype=U), len(keys))
    counts = np.column_stack(columns_of(values)[:columns]).reshape(-1)
    return Cells(family.with_service, every[counts > 0], counts[counts > 0])


def as_cells(family, keys, values, columns=4):
    return len(encode([spread(family, keys, values, columns)]))


def as_links(family, keys, values, column=0):
    return keyed(family, keys[:, :-1], columns_of(values)[column])


def turned(links):
    return links << U(32) | links >> U(32) if links.shape[1] == 1 else links[:, [2, 3, 0, 1]]


def measure(family, keys, values, high):
    """Yield each layout's name, rows and bytes in one orientation, whose links are those of `keys`."""
    links, word = keys[:, :-1], keys[:, -1]
    tap, hour = word & U(255), (word >> U(8) & U(2047)) // U(60)
    chosen, lower = service(word, "1024", high), service(word, "lower", high)

    def whole(last, *sizes):
        rows = summed(family, links, last, values)
        return [(len(rows[0]), size(family, *rows)) for size in sizes]

    def hourly(last, *sizes):
        each = [summed(family, links[hour == at], last[hour == at], values[hour == at]) for at in set(hours)]
        return [(sum(len(k) for k, _ in each), sum(size(family, *rows) for rows in each)) for size in sizes]

    hours, nothing, of_bytes = np.unique(hour).tolist(), np.zeros_like(word), partial(as_links, column=1)
    yield from zip(("links, day", "0.9.0 bytes, day"), whole(nothing, as_links, of_bytes), strict=True)
    yield from zip(("links, hours", "0.9.0 bytes, hours"), hourly(nothing, as_links, of_bytes), strict=True)
    yield "0.9.0 services", *whole(lower, partial(as_cells, columns=2))
    names = "rows for each hour, strips", "rows for each hour, cells"
    yield from zip(names, hourly(chosen << U(16) | tap, as_strips, as_cells), strict=True)
    names = "rows for the day, strips", "rows for the day, cells"
    yield from zip(names, whole(chosen << U(16) | tap, as_strips, as_cells), strict=True)
    yield "rows for the day without taps", *whole(chosen << U(16), as_strips)
    low, names = tap << U(5) | hour, ("hour in key, strips", "  widths relative to packets")
    yield from zip(
        names, whole(chosen << U(21) | low, as_strips, partial(as_strips, relative=True)), strict=True
    )
    yield "  as cells", *whole(chosen << U(19) | low, as_cells)
    yield "  hour before tap", *whole(chosen << U(21) | hour << U(16) | tap, as_strips)
    yield "  without taps", *whole(chosen << U(21) | hour, as_strips)
    for rule in RULES:
        yield f"  ports: {rule}", *whole(service(word, rule, high) << U(21) | low, as_strips)


def minutes(family, keys, values):
    """Yield the same for the totals of each minute."""
    links, word = keys[:, :-1], keys[:, -1]
    minute, tap = word >> U(8) & U(2047), word & U(255)
    targets = links << U(32) if family is Section.SRC4 else turned(links) * np.array([1, 1, 0, 0], U)
    prefixes = targets & (
        U(2**64 - 2**40) if family is Section.SRC4 else np.array([2**64 - 2**16, 0, 0, 0], U)
    )
    last = minute % U(60) << U(21) | tap << U(5) | minute // U(60)
    for name, own, ending in (
        ("minutes of taps", targets * U(0), tap << U(11) | minute),
        ("destinations: minute in hour, tap", targets, last),
        ("destinations: minute, tap", targets, minute << U(21) | tap << U(5)),
        ("destinations: minute, no tap", targets, minute),
        ("/24 and /48: tap, minute", prefixes, tap << U(11) | minute),
    ):
        rows = summed(family, own, ending, values)
        yield name, (len(rows[0]), as_strips(family, *rows))
    rows, sums = summed(family, targets, tap << U(11) | minute, values)
    yield "destinations: tap, minute", (len(rows), as_strips(family, rows, sums))
    starts = np.flatnonzero(np.append(True, (rows[1:, :-1] != rows[:-1, :-1]).any(axis=1)))
    totals = np.repeat(np.add.reduceat(columns_of(sums)[0], starts), np.diff(starts, append=len(rows)))
    for least in 1_000, 10_000:
        busy = totals >= least
        size = as_strips(family, rows[busy], sums[busy]) if busy.any() else 0
        yield f"  with {least} packets a day", (int(busy.sum()), size)


def timed(keys, values, high):
    """Print the CPU of adding the IPv4 rows from 32 parts, and of reading them, for each row."""
    family, links, word = Section.SRC4, keys[:, :-1], keys[:, -1]
    minute = word >> U(8) & U(2047)
    last = service(word, "1024", high) << U(19) | (word & U(255)) << U(5) | minute // U(60)
    parts = [
        summed(family, links[own], last[own], values[own]) for own in (minute % U(32) == n for n in range(32))
    ]
    ways = {
        "links": [count_keys(family, k[:, :1], columns_of(v)[0]) for k, v in parts],
        "rows, packets only": [Cells(family.with_service, k, columns_of(v)[0]) for k, v in parts],
        "rows as cells": [spread(family, *part) for part in parts],
    }
    count, best = sum(len(k) for k, _ in parts), defaultdict(list)
    for _ in range(3):
        for name, cells in ways.items():
            clock = [time.process_time()]
            leaves = [encode([one]) for one in cells]
            clock.append(time.process_time())
            tiles = [t.data for t in add_tiles(leaves, FIRST, LAST, max_cells=2_000_000, summarize=False)]
            clock.append(time.process_time())
            sum(len(chunk) for tile in tiles for chunk in sum_tiles([tile], FIRST, LAST))
            best[name].append(np.diff([*clock, time.process_time()]) * 1e9 / count)
    for name, runs in best.items():
        least, most = np.min(runs, 0).round(), np.max(runs, 0).round()
        print(f"{name:34} ns to code, add, read: best {least}, worst {most}")


def made():
    """Print what each rule for ports makes of a million packets on one link, in one hour and at one tap."""
    count, random = 1_000_000, np.random.default_rng(0)
    high, every = random.integers(1024, 65536, (2, count)), np.arange(count) % 65536
    cases = {
        "SYN flood from random ports": (high[0], 30003, OPENS),
        "UDP flood, both ports random": (*high, 0),
        "SYN scan of all ports": (high[0], every, OPENS),
        "server on 37215, 10 packets a call": (high[0][::10].repeat(10), 37215, np.arange(count) % 10 == 0),
    }
    for name, fields in cases.items():
        source, target, role = (np.broadcast_to(field, count).astype(U) for field in fields)
        word = (
            U(18 if "UDP" in name else 7) << U(55)
            | source + U(1) << U(38)
            | target + U(1) << U(21)
            | role << U(19)
        )
        values = np.column_stack([np.full(count, 60 << 28 | 1, U), role])
        for rule in "1024", *RULES:
            own = service(word, rule, False)
            rows = summed(Section.SRC4, np.ones((count, 1), U), own << U(21) | U(32), values)
            found = ((own & PORT == target + U(1)) | (own >> U(17) & PORT == target + U(1))).mean()
            size = 2 * as_strips(Section.SRC4, *rows) / count
            print(f"{name:35}{rule:9}{len(rows[0]):9,} rows {size:5.2f} bytes a packet {found:6.1%} found")


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path, nargs="?")
    parser.add_argument("--high", action="store_true")
    args = parser.parse_args()
    if not args.folder:
        made()
        return
    found, totals = read(args.folder), defaultdict(lambda: np.zeros(2))
    for family, (keys, values) in found.items():
        for own in keys, np.column_stack([turned(keys[:, :-1]), keys[:, -1]]):
            for name, (rows, size) in measure(family, own, values, args.high):
                totals[name] += rows / 2, size
        for name, pair in minutes(family, keys, values):
            totals[name] += pair
    cells, packets = totals["links, day"][0], sum(int(columns_of(v)[0].sum()) for _, v in found.values())
    print(f"{packets:,} addressed packets, {cells:,.0f} cells. For each cell: rows, and bytes in both orders")
    for name, (rows, size) in totals.items():
        print(f"{name:34} {rows / cells:7.2f} {size / cells:8.1f}", flush=True)
    timed(*found[Section.SRC4], args.high)


if __name__ == "__main__":
    main()
