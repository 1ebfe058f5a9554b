"""Count a capture, check what must hold of any result, and give it back as plain dictionaries."""

import io
import ipaddress
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from hypersum.capture.census import PieceCensus
from hypersum.capture.cursor import read_packets
from hypersum.capture.evidence import Copies
from hypersum.capture.pieces import count_piece
from hypersum.capture.sample import joined
from hypersum.errors import Refused
from hypersum.matrix.cells import fingerprint
from hypersum.matrix.keys import Section, reason_text
from hypersum.matrix.tile import decode


@dataclass
class Counted:
    census: PieceCensus
    leaves: list
    cells: Counter  # (epoch hour, source, destination), or (epoch hour, "unaddressed", reason)


class Trickle:
    """A stream that can't seek, and whose reads are short."""

    def __init__(self, data, sizes):
        self.file, self.sizes = io.BytesIO(data), iter(sizes)

    def read(self, size):
        return self.file.read(min(size, next(self.sizes)))

    def readinto(self, buffer):
        return self.file.readinto(buffer[: next(self.sizes)])


def pairs(cells):
    half = cells.section.address_size
    for index, packets in enumerate(cells.counts.tolist()):
        key = cells.key(index)[1:]
        if cells.section == Section.UNADDRESSED:
            yield ("unaddressed", reason_text(int.from_bytes(key))), packets
        else:
            yield (str(ipaddress.ip_address(key[:half])), str(ipaddress.ip_address(key[half:]))), packets


def count(capture, **options):
    stream = io.BytesIO(capture) if isinstance(capture, bytes) else capture
    leaves = []
    census = count_piece(stream, None, last=True, on_leaf=leaves.append, sample_stride=16, **options)
    assert stream.read(1) == b""
    cells = checked_cells(census, leaves)
    assert census.end == min(options.get("skip", 0), census.end) + cells.total()
    return Counted(census, leaves, cells)


@dataclass
class Piece:
    data: bytes
    carry: bytes | None
    last: bool
    census: PieceCensus
    cells: Counter


def count_pieces(data, cuts=(), *, carry=None, wrap=io.BytesIO, skip=0, **options):
    pieces, edges = [], list(pairwise([0, *sorted(cuts), len(data)]))
    for number, (start, end) in enumerate(edges, 1):
        leaves, carries, last = [], [], number == len(edges)
        callbacks = {"on_leaf": leaves.append, "on_carry": carries.append}
        stream = wrap(data[start:end])
        census = count_piece(stream, carry, last=last, skip=skip, sample_stride=16, **callbacks, **options)
        assert len(carries) == (not last) and (last or not census.cut_short)
        assert not pieces or census.first == pieces[-1].census.end
        cells = checked_cells(census, leaves)
        assert cells.total() == max(census.end - max(census.first, skip), 0)
        pieces.append(Piece(data[start:end], carry, last, census, cells))
        carry = None if last else carries[0]
    return pieces


def summed(pieces):
    """All that must not depend on where a file is cut."""
    censuses, spans = [piece.census for piece in pieces], {}
    hours = [hour for census in censuses for hour in census.hours]
    for hour in hours:
        first_s, last_s = spans.get(hour.epoch_hour, (hour.first_s, hour.last_s))
        spans[hour.epoch_hour] = min(first_s, hour.first_s), max(last_s, hour.last_s)
    return {
        "packets": censuses[-1].end,
        "identity": censuses[-1].identity,
        "head": b"".join(census.head for census in censuses),
        "start": b"".join(census.start for census in censuses),
        "cut_short": censuses[-1].cut_short,
        "left_over": censuses[-1].left_over,
        "sure": censuses[-1].sure,
        "sample": joined([census.sample for census in censuses]),
        "cells": sum((piece.cells for piece in pieces), Counter()),
        "tunnelled": sum((Counter(census.tunnelled) for census in censuses), Counter()),
        "fragments": sum(census.fragments for census in censuses),
        "windows": {
            (hour.epoch_hour, window) for hour in hours for run in hour.windows for window in range(*run)
        },
        "spans": spans,
    }


def outcome(data, cuts=(), **options):
    """The sum of the pieces, or the refusal's words."""
    try:
        return summed(count_pieces(data, cuts, **options))
    except Refused as error:
        return str(error)


def checked_cells(census, leaves):
    cells, transposed, packets, fingerprints = Counter(), Counter(), Counter(), Counter()
    for leaf in leaves:
        chunks = list(decode(leaf.data))
        assert leaf.cells == sum(map(len, chunks))
        words = sum(chunk.keys.size for chunk in chunks)
        assert words // 16 <= len(leaf.samples) <= words // 16 + 1
        for chunk in chunks:
            if chunk.section.by_destination:
                transposed.update({(leaf.epoch_hour, src, dst): n for (dst, src), n in pairs(chunk)})
            else:
                cells.update({(leaf.epoch_hour, *key): n for key, n in pairs(chunk)})
                packets[leaf.epoch_hour] += int(chunk.counts.sum())
                fingerprints[leaf.epoch_hour] += fingerprint(chunk)

    reasons = Counter()
    for (_, src, reason), n in cells.items():
        if src == "unaddressed":
            reasons[reason] += n
    assert census.unaddressed == reasons
    assert transposed == {key: n for key, n in cells.items() if key[1] != "unaddressed"}
    assert [(hour.epoch_hour, hour.packets, hour.fingerprint) for hour in census.hours] == [
        (hour, packets[hour], fingerprints[hour] % 2**64) for hour in sorted(packets)
    ]
    return cells


def copy_piece(stream, carry, *, last, skip, end, writer, capture=0):
    """Write a piece's packets in the file's order, and return how many."""
    copied = 0
    for packets in read_packets(stream, carry, last=last, skip=skip, end=end):
        indexes = packets.first + np.arange(len(packets.details))
        writer.write(Copies.of(packets.data, packets.details, capture, indexes))
        copied += len(indexes)
    return copied
