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

from hypersum.analysis.export_workers import batches, in_order
from hypersum.analysis.selection import Rollup
from hypersum.errors import HypersumError
from hypersum.matrix import tile
from hypersum.matrix.cells import Cells, add, count_keys, sample_keys
from hypersum.matrix.keys import FIRST, LAST, Section

KEY_BYTES = 32
BATCH_WORDS = 1 << 15  # Its cipher blocks, in and out, stay in a core's cache.
RUN_BATCHES = 128  # A sorted run is 4 million IPv4 cells, 64 MB. A full day makes 500 runs.
RANGE_CELLS = 1 << 20  # Merged at once, give or take one sample's stride from each run.
SAMPLE_STRIDE = 1 << 12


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
        renamed = in_order(lambda cells: _rename(cells, key, rollup), batches(chunks, BATCH_WORDS))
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

        cuts = sorted(samples)[:: RANGE_CELLS // SAMPLE_STRIDE] + [section.prefix for section in Section]
        for merged in in_order(merge, pairwise([FIRST, *sorted(cuts), LAST])):
            yield from merged


def _rename(cells: Cells, key: bytes, rollup: Rollup) -> Cells:
    if cells.section == Section.UNADDRESSED:
        return cells
    size = cells.section.address_size
    pairs = cells.keys.astype(">u8").view(np.uint8).reshape(-1, 2, size)
    rows, columns = pairs[:, 0], pairs[:, 1]
    is_new = np.append(True, (rows[1:] != rows[:-1]).any(axis=1))
    rows ^= _flips(rows[is_new], key, rollup.bits(size))[np.cumsum(is_new) - 1]
    columns ^= _flips(columns, key, rollup.bits(size))
    return count_keys(cells.section, pairs.reshape(-1).view(">u8").astype(np.uint64), cells.counts)


def _flips(addresses: NDArray[np.uint8], key: bytes, bits: int) -> NDArray[np.uint8]:
    """Bit i is the first bit of AES(an address's first i bits, then the rest of a secret pad)."""
    cipher = Cipher(algorithms.AES(key[:16]), modes.ECB()).encryptor()
    pad = np.frombuffer(cipher.update(key[16:]), np.uint8)
    blocks = np.tile(pad, len(addresses))
    encrypted = np.empty(len(blocks) + 16, np.uint8)  # The library wants a block to spare.
    octets = addresses.T.copy()
    flips = np.zeros_like(octets)
    for position in range(bits):
        octet, bit = divmod(position, 8)
        if octet and not bit:
            blocks[octet - 1 :: 16] = octets[octet - 1]
        from_pad = 0xFF >> bit
        blocks[octet::16] = octets[octet] & (0xFF - from_pad) | pad[octet] & from_pad
        cipher.update_into(blocks.data, encrypted.data)
        flips[octet] |= (encrypted[:-16:16].copy() & 0x80) >> bit
    return flips.T
