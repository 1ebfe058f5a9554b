"""Crypto-PAn (Fan, Xu, Ammar and Moon, 2004) over every bit of IPv4 and IPv6 addresses.

Two addresses that share their first k bits, and only those, share k bits afterwards. The cells come
out in the order of their new keys, since the old order would give the old addresses' ranks away.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from hypersum.analysis.export.workers import batches, on_all_cores
from hypersum.analysis.reader.spill import summed
from hypersum.analysis.shared.notation import V4, V6, prefix_range
from hypersum.analysis.shared.rows import row_of, run_starts
from hypersum.analysis.shared.selection import Rollup
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import Section

Octets = NDArray[np.uint8]

KEY_BYTES = 32
BATCH_WORDS = 1 << 17  # With fewer, threads spend their time waiting for the interpreter's lock.

_BIT = np.array([[0x80 >> bit] for bit in range(8)], np.uint8)
_FROM_PAD = np.array([[0xFF >> bit] for bit in range(8)], np.uint8)


def read_key(path: Path) -> bytes:
    """Read 32 bytes as they are, or a line of 32 characters or 64 hex digits."""
    with path.open("rb") as file:
        data = file.read(1024)
    text = data.removeprefix(b"\xef\xbb\xbf")
    if digits := re.fullmatch(rb"\s*(?:0[xX])?([0-9a-fA-F]{64})\s*", text):
        return bytes.fromhex(digits[1].decode())
    line = re.fullmatch(rb"([ -~]*)[\t\r\n ]*", text)
    # A short line must not pass for 32 bytes because of its line end, which an editor may change.
    for key in (
        (line[1], line[1].rstrip(), line[1].strip()) if line and line[1] else (data, text.rstrip(b"\r\n"))
    ):
        if len(key) == KEY_BYTES:
            return key
    size = f"{len(line[1])} characters" if line and line[1] else f"{len(data)} bytes"
    raise HypersumError(
        f"{path}: a Crypto-PAn key is 32 bytes or 64 hex digits, and this has {size}: "
        "make one with `head -c 32 /dev/urandom`"
    )


def anonymized(chunks: Iterable[Cells], key: bytes, rollup: Rollup) -> Iterator[Cells]:
    """Return the cells under their new keys, in order. Only new keys reach the temporary file."""
    return summed(on_all_cores(_Renamer(key, rollup), batches(chunks, BATCH_WORDS)))


def anonymized_prefixes(prefixes: Sequence[tuple[bytes, int]], key: bytes) -> list[tuple[bytes, int]]:
    """Return the prefix into which each one's addresses go. A prefix is its first address and its length."""
    renamer, found = _Renamer(key, Rollup()), list(prefixes)
    for size in V4, V6:
        if places := [at for at, (address, _) in enumerate(prefixes) if len(address) == size]:
            old = np.frombuffer(b"".join(prefixes[at][0] for at in places), np.uint8).reshape(-1, size)
            for at, new in zip(places, renamer.rename(old, 8 * size), strict=True):
                found[at] = prefix_range(new.tobytes(), prefixes[at][1])[0], prefixes[at][1]
    return found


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
        section = cells.section.links
        if section == Section.UNADDRESSED:
            return cells
        keys = cells.keys.copy()
        pairs = (links := keys[:, : section.words]).astype(">u8").view(np.uint8).reshape(len(cells), 2, -1)
        row_bits, column_bits = self._rollup.bits(section)

        def rename(end: int, starts: NDArray[np.intp], bits: int) -> None:
            """The cells from each start to the next have one address at this end."""
            new = self.rename(pairs[starts, end], bits)
            pairs[:, end] = np.repeat(new, np.diff(starts, append=len(cells)), axis=0)

        rename(0, run_starts(row_of(links)), row_bits)
        if not cells.section.has_minutes:  # Those have no source.
            rename(1, run_starts(links), column_bits)
        links[:] = pairs.reshape(len(cells), -1).view(">u8")
        return count_keys(cells.section, keys, cells.counts, cells.more)

    def rename(self, addresses: Octets, bits: int) -> Octets:
        size = addresses.shape[1]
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
