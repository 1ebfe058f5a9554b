"""Crypto-PAn (Fan, Xu, Ammar and Moon, 2004) over every bit of IPv4 and IPv6 addresses.

Two addresses that share their first k bits, and only those, share k bits afterwards. The cells come
out in the order of their new keys, since the old order would give the old addresses' ranks away.
"""

import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from hypersum.analysis.export.workers import batches, on_all_cores
from hypersum.analysis.rows import row_of, run_starts
from hypersum.analysis.selection import Rollup
from hypersum.errors import HypersumError
from hypersum.matrix import tile
from hypersum.matrix.cells import Cells, add, count_keys, sample_keys
from hypersum.matrix.keys import FIRST, LAST, Section

Octets = NDArray[np.uint8]

KEY_BYTES = 32
BATCH_WORDS = 1 << 17  # With fewer, threads spend their time waiting for the interpreter's lock.
RUN_BATCHES = 32  # A sorted run is 4 million IPv4 cells, 64 MB. A full day makes 500 runs.
RANGE_WORDS = 1 << 19  # Of the keys that are merged at once, give or take one sample's stride from each run.
SAMPLE_STRIDE = 1 << 11

_BIT = np.array([[0x80 >> bit] for bit in range(8)], np.uint8)
_FROM_PAD = np.array([[0xFF >> bit] for bit in range(8)], np.uint8)


def read_key(path: Path) -> bytes:
    """Read 32 bytes as they are, or a line of 32 characters or 64 hex digits."""
    with path.open("rb") as file:
        data = file.read(1024)
    line = data.removeprefix(b"\xef\xbb\xbf").rstrip(b"\r\n")
    if re.fullmatch(rb"\s*[0-9a-fA-F]{64}\s*", line):
        return bytes.fromhex(line.decode())
    for key in (data, line):
        if len(key) == KEY_BYTES:
            return key
    raise HypersumError(
        f"{path}: a Crypto-PAn key is 32 bytes or 64 hex digits: make one with `head -c 32 /dev/urandom`"
    )


def anonymized(chunks: Iterable[Cells], key: bytes, rollup: Rollup) -> Iterator[Cells]:
    """Return the cells under their new keys, in order. Only new keys reach the temporary file."""
    runs: list[tuple[int, int]] = []
    samples: list[bytes] = []
    with tempfile.TemporaryFile() as spill:
        renamed = on_all_cores(_Renamer(key, rollup), batches(chunks, BATCH_WORDS))
        for _, group in groupby(enumerate(renamed), lambda item: (item[0] // RUN_BATCHES, item[1].section)):
            run = add([cells for _, cells in group])
            samples += sample_keys([run], SAMPLE_STRIDE, offset=0)
            runs.append((spill.tell(), spill.write(tile.encode([run]))))
        spill.flush()

        def read(start: int, size: int, lo: bytes, hi: bytes) -> Iterator[Cells]:
            data = tile.slice_tile(lambda at, n: os.pread(spill.fileno(), n, start + at), size, lo, hi)
            return tile.decode(data, lo, hi)

        def merge(bounds: tuple[bytes, bytes]) -> list[Cells]:
            parts = [cells for run in runs for cells in read(*run, *bounds) if len(cells)]
            return [add(parts)] if parts else []

        cuts = sorted(samples)[:: RANGE_WORDS // SAMPLE_STRIDE] + [section.prefix for section in Section]
        for merged in on_all_cores(merge, pairwise([FIRST, *sorted(cuts), LAST])):
            yield from merged


class _Renamer:
    """Bit i of an address is flipped by the first bit of AES(its first i bits, then a secret pad)."""

    def __init__(self, key: bytes, rollup: Rollup) -> None:
        self._aes = Cipher(algorithms.AES(key[:16]), modes.ECB())
        self._pad = np.frombuffer(self._aes.encryptor().update(key[16:]), np.uint8)
        self._rollup = rollup
        # The first 16 bits' flips, for every address of either family. That is half of IPv4's work.
        heads = np.arange(1 << 16).astype(">u2").view(np.uint8).reshape(-1, 2)
        self._head_flips = self._flips(heads, range(2)).view(np.uint16)

    def __call__(self, cells: Cells) -> Cells:
        if cells.section == Section.UNADDRESSED:
            return cells
        pairs = cells.keys.astype(">u8").view(np.uint8).reshape(len(cells), 2, -1)
        starts = run_starts(row_of(cells.keys))
        pairs[:, 0] = np.repeat(self._rename(pairs[starts, 0]), np.diff(starts, append=len(cells)), axis=0)
        pairs[:, 1] = self._rename(pairs[:, 1].copy())
        return count_keys(cells.section, pairs.reshape(-1).view(">u8").astype(np.uint64), cells.counts)

    def _rename(self, addresses: Octets) -> Octets:
        size = addresses.shape[1]
        bits = self._rollup.bits(size)
        flips = self._flips(addresses, range(2, -(-bits // 8)))
        flips.view(np.uint16)[:, :1] = self._head_flips[addresses.view(">u2")[:, 0]]
        # A prefix keeps its host bits at zero.
        return addresses ^ flips & np.packbits(np.arange(8 * size) < bits)

    def _flips(self, addresses: Octets, octets: range) -> Octets:
        cipher = self._aes.encryptor()
        blocks = np.tile(self._pad, (len(addresses), 1))
        blocks[:, : octets.start] = addresses[:, : octets.start]
        encrypted = np.empty((len(addresses) + 1, 16), np.uint8)  # The library wants a block to spare.
        firsts = np.empty((8, len(addresses)), np.uint8)
        flips = np.zeros_like(addresses)
        for octet in octets:
            own = addresses[:, octet].copy()
            for bit, mixed in enumerate(own & ~_FROM_PAD | self._pad[octet] & _FROM_PAD):
                blocks[:, octet] = mixed
                cipher.update_into(blocks.reshape(-1).data, encrypted.reshape(-1).data)
                firsts[bit] = encrypted[:-1, 0]
            flips[:, octet] = np.bitwise_or.reduce((firsts >= 0x80) * _BIT)
            blocks[:, octet] = own
        return flips
