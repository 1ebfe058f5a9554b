"""Which minutes a table loses once its captures' time is up, and how that work is cut into tasks. No I/O.

A *quiet* destination has under BUSY_PACKETS packets in the day. Its minutes go. All other cells stay.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import numpy.typing as npt
from msgspec import Struct
from msgspec.structs import replace

from hypersum.matrix.cells import Cells, concatenate
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary
from hypersum.plan.cuts import overlapping
from hypersum.plan.day import BUSY_PACKETS
from hypersum.plan.manifest import TileEntry

TILES_A_TASK = 4  # On a backbone, a sixth of their cells stay.
START = Section.DST4_MINUTES.prefix  # No key below this is thinned.
_SECTIONS = {section.prefix: section for section in (Section.DST4_MINUTES, Section.DST6_MINUTES)}


class Thinning(Struct, frozen=True):
    """The task of writing some neighbouring tiles again, without their quiet minutes."""

    day: str
    round_id: str
    lo: bytes
    hi: bytes
    tiles: tuple[TileEntry, ...]  # With any others that have minutes of its first or last destination.
    tile_cells: int
    busy_packets: int

    @property
    def reach(self) -> tuple[bytes, bytes]:
        """The keys that it reads: its own, and all of those two destinations'."""
        lo, hi = map(_destination_of, (self.lo, self.hi))
        return lo, hi if hi == self.hi else hi + b"\xff"


class Thinned(Struct, frozen=True):
    """What such a task has made."""

    tiles: tuple[TileEntry, ...]
    summaries: tuple[Summary, ...]
    dropped: dict[int, int]  # By tap's number, the fingerprint of the cells that have gone.


def _destination_of(bound: bytes) -> bytes:
    """Return a bound without any of the last word of a destination's minute."""
    return bound[: 8 * section.words - 7] if (section := _SECTIONS.get(bound[:1])) else bound


def tasks(
    day: str, round_id: str, own: Sequence[TileEntry], every: Sequence[TileEntry], tile_cells: int
) -> list[Thinning]:
    """Return the tasks for one band's tiles. `every` has those of the other bands too."""
    found, thinned = [], [tile for tile in own if tile.hi > START]
    for at in range(0, len(thinned), TILES_A_TASK):
        run = thinned[at : at + TILES_A_TASK]
        task = Thinning(day, round_id, run[0].lo, run[-1].hi, (), tile_cells, BUSY_PACKETS)
        found.append(replace(task, tiles=tuple(overlapping(every, *task.reach))))
    return found


def judged(chunks: Iterable[Cells], busy_packets: int) -> Iterator[tuple[Cells, npt.NDArray[np.bool_]]]:
    """Yield the same cells in order, with whether each stays. Only a quiet destination's are held back."""
    waiting, last_busy = list[Cells](), b""
    for chunk in chunks:
        if waiting and waiting[0].section != chunk.section:
            yield waiting[0], np.zeros(len(waiting.pop()), np.bool_)
        if chunk.section not in _SECTIONS.values():
            yield chunk, np.ones(len(chunk), np.bool_)
            continue
        hosts = (cells := concatenate([*waiting, chunk])).keys[:, :-1]
        starts = np.flatnonzero(np.r_[True, (hosts[1:] != hosts[:-1]).any(axis=1)])
        are_busy = np.add.reduceat(np.minimum(cells.counts, busy_packets), starts) >= busy_packets
        are_busy[0] |= _destination_of(cells.key(0)) == last_busy
        if are_busy[-1]:
            end, waiting, last_busy = len(cells), [], _destination_of(cells.key(-1))
        else:
            end, waiting = starts[-1], [cells[starts[-1] :]]
        yield cells[:end], np.repeat(are_busy, np.diff(starts, append=len(cells)))[:end]
    yield from ((cells, np.zeros(len(cells), np.bool_)) for cells in waiting)
