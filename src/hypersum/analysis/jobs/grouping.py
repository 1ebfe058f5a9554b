"""The reduction behind `--group`, which puts a group's number in the place of each of its addresses."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

from hypersum.analysis.jobs.reductions import TILE_BYTES, Piece, Reduction
from hypersum.analysis.shared.addresses import MAX_SENT_BYTES, Words, comparable, words_of
from hypersum.analysis.shared.notation import V6, Embedding, prefix_range
from hypersum.analysis.shared.rows import column_of, join, rekeyed, row_of, run_starts
from hypersum.errors import HypersumError
from hypersum.forks import cached
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import encode

FEW_CELLS = 1 << 18  # A matrix of no more fits a reply many times over.


class GroupTable(Struct, frozen=True, array_like=True, dict=True):
    """The group of every address of one family."""

    count: int  # Of groups.
    data: (
        bytes  # Compressed rows of words: where a run of addresses begins, and its group. The first is at 0.
    )
    # IPv6 addresses in these prefixes have the group of the IPv4 address inside them.
    embeddings: tuple[Embedding, ...] = ()
    ipv4_data: bytes = b""

    @classmethod
    def of(cls, count: int, starts: Words, numbers: Sequence[int]) -> "GroupTable":
        rows = np.column_stack([starts, np.array(numbers, np.uint64)])
        return cls(count, zstandard.compress(rows.tobytes(), 1))

    def numbers(self, addresses: Words) -> Words:
        """Return each address's group, as an address of the same family."""
        rows = self._words.reshape(-1, addresses.shape[1] + 1)
        firsts = run_starts(addresses)  # A row's address comes once for each of its cells.
        at = comparable(rows[:, :-1]).searchsorted(comparable(addresses[firsts]), "right") - 1
        found = np.zeros_like(addresses)
        found[:, -1] = np.repeat(rows[at, -1], np.diff(firsts, append=len(addresses)))
        for start, bits in self.embeddings:
            first, last = words_of(b"".join(prefix_range(start, bits)), V6)
            if (own := ((first <= addresses) & (addresses <= last)).all(axis=1)).any():
                found[own, -1] = self._ipv4.numbers(_ipv4_after(addresses[own], bits))[:, -1]
        return found

    @cached
    def _ipv4(self) -> "GroupTable":
        return GroupTable(self.count, self.ipv4_data)

    @cached
    def _words(self) -> NDArray[Any]:
        if zstandard.frame_content_size(self.data) > MAX_SENT_BYTES:  # The library allocates what it claims.
            raise HypersumError("a table of groups has too many ranges: use a shorter file")
        return np.frombuffer(zstandard.decompress(self.data), np.uint64)


def _ipv4_after(addresses: Words, bits: int) -> Words:
    """Return the 32 bits that follow the first so many of each IPv6 address."""
    word, spare = divmod(bits, 64)
    rest = addresses[:, [word]] << np.uint64(spare)
    if spare > 32:
        rest |= addresses[:, [1]] >> np.uint64(64 - spare)
    return rest >> np.uint64(32)


def regrouped(cells: Cells, rows: GroupTable | None, columns: GroupTable | None) -> Cells:
    """Add the cells up, with a group's number in place of each address of an end that has a table."""
    ends = (rows, row_of(cells.keys)), (columns, column_of(cells.keys))
    return rekeyed(cells, join(*(table.numbers(own) if table else own for table, own in ends)))


class Regroup(Reduction[Piece], frozen=True):
    """Unlike other results, those of different ranges may share keys."""

    rows: GroupTable | None
    columns: GroupTable | None

    @property
    def is_bounded(self) -> bool:
        return bool(self.rows and self.columns and self.rows.count * self.columns.count <= FEW_CELLS)

    @property
    def answer_bytes(self) -> int:
        return 1 << 18 if self.is_bounded else TILE_BYTES

    def apply(self, layers: Sequence[Cells]) -> Piece:
        return Piece((encode([regrouped(layers[0], self.rows, self.columns)]),))

    def merge(self, results: Iterable[Piece], section: Section) -> Piece:
        return Piece((encode(sum_tiles([tile for piece in results for tile in piece.tiles], FIRST, LAST)),))
