"""Days that take real captures and their copies by `editcap`, in one process."""

import asyncio
import io
import subprocess
from collections import Counter
from functools import cache, partial
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.capture.cursor import read_packets
from hypersum.capture.holes import within
from hypersum.capture.pieces import count_piece, identities
from hypersum.capture.searching import search
from hypersum.errors import NotFound
from hypersum.periods import day_of
from hypersum.plan import compaction as planning
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Parent, Segment
from hypersum.plan.stored import Piece, Stored, pack
from hypersum.work.intake import admit
from hypersum.work.pieces import first_carry
from tests.support.records.world import World

DAYS = "2027-01-04", "2027-01-05"
UNTIMED_DAY = "1970-01-01"  # Where `editcap` dates the packets that have no time.


def edited(data, form="pcapng"):
    return subprocess.run(
        ["editcap", "-F", form, "-", "-"], input=data, capture_output=True, check=True
    ).stdout


@cache
def numbers(data, first=0, day=None, parent=None):
    """Count a capture's frames from `first` on, in one day or in all."""
    return Counter(
        bytes(run.data[at : at + size])
        for run in read_packets(io.BytesIO(data), first_carry(parent), last=True, skip=first, end=2**32)
        for at, size, second in run.details[["frame", "captured", "second"]].tolist()
        if day in (None, day_of(second // 3600))
    )


class Days(World):
    """The real bookkeeping, with each capture as one piece in memory."""

    def __init__(self):
        super().__init__(0)
        self.files, self.gone, self.total, self.has_old = {}, set(), 0, False
        self.listed_taps, self.writers, self.searches, self.received_s = (), {}, 0, 1.0

    def _open(self, segment):
        if segment.upload in self.gone:
            raise NotFound("gone")
        return io.BytesIO(self.files[segment.upload]), first_carry(segment.parent, segment.census.rule)

    def _piece(self, stream, carry, skip=0, holes=()):
        census = count_piece(stream, carry, last=True, on_leaf=id, skip=skip, holes=holes, sample_stride=1000)
        return Piece(0, 0, census, (), skip=skip, holes=holes)

    def segment_of(self, data, parent=None, rule=COUNTING_RULE, tap="a", name=""):
        self.files[upload := f"{len(self.files) + 1}-0"] = data
        self.has_old |= rule == TRUSTING_RULE
        piece = self._piece(io.BytesIO(data), first_carry(parent, rule))
        piece = replace(piece, census=replace(piece.census, rule=rule))
        if rule == TRUSTING_RULE:
            piece = replace(piece, census=replace(piece.census, sample=None))
        return Segment(upload, tap, name or upload, self.received_s, pack([piece]), Stored(()), parent=parent)

    async def send(
        self, data, parent=None, rule=COUNTING_RULE, tap="a", separate=False, name="", growing=False
    ):
        """Under the trusting rule, it is taken as release 0.5.0 took it. Returns the next append's parent."""
        segment, carry = self.segment_of(data, parent, rule, tap, name), first_carry(parent, rule)
        offer = partial(self.index.offer, listed_taps=self.listed_taps, writers=self.writers)
        self.ack = await admit(segment, Pieces(self), offer, separate=separate, growing=growing)
        self.total += self.ack.new_packets
        *_, last = read_packets(io.BytesIO(data), carry, last=True, skip=0, end=segment.end)
        days = dict(parent.days if parent else ()) | dict.fromkeys(segment.days, segment.identity)
        end = segment.end, segment.identity, int(last.details["second"][-1])
        return Parent(segment.head, segment.start, *end, (*days.items(),), runs=self.ack.runs)

    async def compact(self, day, packets_of):
        """Join each run of appends as a round would. `packets_of` gives a capture of a segment's range."""
        ledger = await self.index.ledger(day)
        for head in sorted(ledger.chains):
            for run, _ in [*planning.runs(ledger, head, self.index.day(day), ())]:
                if len(run) < 2:
                    continue
                members = [ledger.receipts[at] for at in run]
                first, last = members[0].segment, members[-1].segment
                self.files[upload := f"{len(self.files) + 1}-0"] = data = packets_of(first, last)
                packed = pack([self._piece(io.BytesIO(data), first_carry(first.parent))])
                whole = Segment(upload, last.tap, last.name, 1.0, packed, Stored(()), parent=first.parent)
                with patch.object(planning, "_may_replace", lambda *_: True):  # No round has run.
                    if one := planning.compaction(ledger, self.index.day(day), run, whole):
                        ledger.compact(one.indexes, one.receipt)
                        self.index.edits[day] += 1
            ledger.chains.discard(head)

    async def forget(self, day):
        self.total -= sum(receipt.packets for receipt in (await self.index.ledger(day)).receipts)
        self.index.delete(day)

    async def packets(self, backwards=False):
        """Count the frames that a rebuild would add. It may take the receipts in any order."""
        frames = Counter()
        for name in self.index.days:
            ledger = await self.index.ledger(name)
            if not ledger.chains:  # An append can't precede its parent.
                ledger = Ledger(ledger.receipts[:: -1 if backwards else 1])
            last = range(len(ledger.receipts) // 2 if backwards and ledger.chains else 0)
            for index, first in ledger.share_out(0, len(ledger.receipts), last, adds_last=True).items():
                segment = ledger.receipts[index].segment
                frames += numbers(self.files[segment.upload], first, name, segment.parent)
                for hole in within(segment.holes, first, segment.end):
                    rest, after = (
                        numbers(self.files[segment.upload], at, name, segment.parent) for at in hole
                    )
                    frames -= rest - after
        return frames


class Pieces:
    def __init__(self, days):
        self._days = days

    async def count(self, jobs, prefix):
        return [self._days._piece(*self._days._open(job.segment), job.skip, job.holes) for job in jobs]

    async def identities(self, segment, index, after):
        return identities(*self._days._open(segment), last=True, after=after)

    async def search(self, segment, index, query):
        self._days.searches += 1
        is_ordered = bool(segment.census.sample and segment.census.sample.is_ordered)
        return search(*self._days._open(segment), query, last=True, is_ordered=is_ordered)

    async def read(self, segment, reader):
        return reader(self._days._open(segment)[0])

    async def is_whole(self, segment):
        return True


def with_days(scenario):
    async def main():
        await (days := Days()).take_over()
        await scenario(days)

    asyncio.run(main())
