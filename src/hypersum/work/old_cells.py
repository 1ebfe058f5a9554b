"""Whether an upload has the cells of a capture that expired in format 1, whatever its records look like.

All of a shorter capture's cells lie in the day's published matrix. A longer one's first packets have the
fingerprints of the old receipt. Another tap's file may begin in the same second, but it does neither.
"""

from collections.abc import Iterator, Mapping
from itertools import islice

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix import tile
from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.ledger import ROTATION_S
from hypersum.plan.manifest import Page, Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import LeafEntry
from hypersum.work.pieces import Pieces, sums_before

SAMPLED_CELLS = 1000  # Each is a read, but the first that isn't published ends them.
SAMPLED_LEAVES = 4


class CellEvidence:
    def __init__(self, pieces: Pieces, segment: Segment, matrices: Mapping[str, Part]) -> None:
        """`matrices` has the manifest of each day's publication."""
        self._pieces, self._segment, self._matrices = pieces, segment, matrices
        self._published: dict[str, bool] = {}  # By day, since all its taps' files may begin together.

    async def shows_copy_of(self, old: Segment) -> bool:
        ours, theirs = self._segment.census.hours, {hour.epoch_hour: hour for hour in old.census.hours}
        if not (ours and theirs):
            return False
        latest_s = old.census.hours[0].first_s + ROTATION_S
        if self._segment.tap == old.tap and self._segment.end < old.end:  # A tap's files follow each other.
            latest_s = max(latest_s, old.census.hours[-1].last_s - ROTATION_S)
        if ours[0].first_s > latest_s:
            return False
        if self._segment.end >= old.end:
            return await self._begins_with(old)
        day = old.days[0]
        for hour in (hour for hour in ours if day_of(hour.epoch_hour) == day):
            other = theirs.get(hour.epoch_hour)
            if not other or hour.packets > other.packets or hour.last_s > other.last_s:
                return False
        if day not in self._published:
            try:
                self._published[day] = day in self._matrices and await self._is_published(day)
            except (NotFound, Corrupt) as error:
                raise Unavailable(f"it can't be compared with the matrix of {day}: {error}") from error
        return self._published[day]

    async def _begins_with(self, old: Segment) -> bool:
        packets = {hour.epoch_hour: hour.packets for hour in self._segment.census.hours}
        if any(hour.packets > packets.get(hour.epoch_hour, 0) for hour in old.census.hours):
            return False
        sums = await sums_before(self._pieces, self._segment, old.end)
        return all(sums[hour.epoch_hour] == (hour.packets, hour.fingerprint) for hour in old.census.hours)

    async def _is_published(self, day: str) -> bool:
        pieces, own = self._pieces, self._segment.within(day).pieces
        leaves = list(islice((leaf for piece in own for leaf in piece.leaves), SAMPLED_LEAVES))
        periods = records.decode_manifest(await pieces.part(self._matrices[day])).periods
        for leaf in leaves:
            if not (period := periods.get(leaf.epoch_hour % 24)):
                return False
            page = records.unpack(await pieces.part(period.page), Page)
            data = await pieces.slice(leaf.ref, FIRST, LAST)
            for key, packets in _sample(leaf, data, SAMPLED_CELLS // len(leaves)):
                if await self._packets_at(page, key) < packets:
                    return False
        return bool(leaves)

    async def _packets_at(self, page: Page, key: bytes) -> int:
        after, packets = key + b"\0", 0
        for ref in (ref for entry in page.tiles if entry.lo <= key < entry.hi for ref in entry.refs):
            found = tile.decode(await self._pieces.slice(ref, key, after), key, after)
            packets += sum(int(cells.counts.sum()) for cells in found)
        return packets


def _sample(leaf: LeafEntry, data: bytes, count: int) -> Iterator[tuple[bytes, int]]:
    """Yield about so many of its cells, evenly spaced, and at least one of each chunk."""
    for cells in tile.decode(data):
        for index in range(0, len(cells), max(1, leaf.cells // count)):
            yield cells.key(index), int(cells.counts[index])
