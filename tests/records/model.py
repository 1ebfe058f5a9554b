"""The rule's own text as an oracle, and captures of made-up packets for the real bookkeeping to count.

A packet is `(day, letter)`. A leaf holds no tile here: its `samples` are the packets themselves.
"""

from collections import Counter
from itertools import count

from msgspec.structs import replace
from xxhash import xxh3_128_digest

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.capture.pieces import SHARED_START
from hypersum.capture.sample import NEVER_US, Sample
from hypersum.errors import NotFound
from hypersum.plan.receipt import Parent, Segment
from hypersum.plan.stored import LeafEntry, Piece, Ref, Stored, pack
from hypersum.store.catalog import HEAD

DAYS = ("1970-01-01", "1970-01-02")


def common(a, b):
    return next((at for at, (x, y) in enumerate(zip(a, b, strict=False)) if x != y), min(len(a), len(b)))


def oracle(captures, day):
    own = {capture for capture in captures if any(packet[0] == day for packet in capture)}
    rest = [c for c in own if not any(other != c and other[: len(c)] == c for other in own)]
    total, seen = Counter(), set()
    for capture in rest:
        lengths = [common(capture, other) for other in rest if other != capture]
        shared = max((length for length in lengths if length >= SHARED_START), default=0)
        for at, packet in enumerate(capture):
            place = capture[: max(at + 1, SHARED_START)], at
            if at < shared and place in seen:
                continue
            seen.add(place)
            total[packet] += packet[0] == day
    return +total


def identity(packets):
    return xxh3_128_digest(repr(tuple(packets)).encode())


def parent_after(packets, before=None):
    """What a tap knows once a segment from `before` to the end of `packets` is acknowledged."""
    days = {DAYS[day]: identity(packets) for day, _ in packets[before.packets if before else 0 :]}
    start = identity(packets[:SHARED_START]) if len(packets) >= SHARED_START else b""
    days = tuple((dict(before.days if before else ()) | days).items())
    return Parent(identity(packets[:1]), start, len(packets), identity(packets), 0, days)


def packets_of(leaves):
    return Counter((int(s[:1]), s[1:].decode()) for leaf in leaves for s in leaf.samples)


def enough_of(entries, enough_bytes):
    found = {}
    for key in sorted(entries):
        if enough_bytes > 0:
            found[key] = entries[key]
            enough_bytes -= len(key) + len(entries[key])
    return found


class MemoryCatalog:
    def __init__(self):
        self.entries = {}

    async def read(self, prefix):
        return {key: value for key, value in sorted(self.entries.items()) if key.startswith(prefix)}

    async def read_from(self, start, enough_bytes):
        return enough_of({key: value for key, value in self.entries.items() if key >= start}, enough_bytes)

    async def commit(self, *, old_head, new_head, puts, deletes):
        assert not any(key.startswith(tuple(deletes)) for key in puts)
        if self.entries.get(HEAD) == old_head:
            kept = {key: value for key, value in self.entries.items() if not key.startswith(tuple(deletes))}
            self.entries = kept | dict(puts) | {HEAD: new_head}
        return self.entries[HEAD] == new_head


class MemoryPieces:
    def __init__(self):
        self.contents, self.lost, self._uploads = {}, set(), count(1)
        self.deleted = set()  # Compacted appends, which nothing may need again.

    def segment(self, packets, cuts, *, parent=None, tap="a"):
        """Store a capture from its parent's end on, in pieces that end at `cuts`."""
        upload, first = f"{next(self._uploads)}-0", parent.packets if parent else 0
        self.contents[upload] = packets
        edges = [first, *sorted(cut for cut in cuts if first <= cut <= len(packets)), len(packets)]
        pieces = [self._piece(upload, at, edges[at], edges[at + 1], 0) for at in range(len(edges) - 1)]
        return Segment(
            upload, tap, upload, float(len(self.contents)), pack(pieces), Stored(()), parent=parent
        )

    async def search(self, segment, index, query):
        """No record has a time of its own."""
        await self.identities(segment, index, ())
        return b""

    def _piece(self, upload, offset, first, end, skip):
        packets, hours, leaves = self.contents[upload], [], []
        for day in sorted({packet[0] for packet in packets[max(first, skip) : end]}):
            own = tuple(b"%d%b" % (d, x.encode()) for d, x in packets[max(first, skip) : end] if d == day)
            hours.append(HourCount(24 * day, len(own), sum(map(sum, own)), ((0, 1),), 1, 1))
            leaves.append(LeafEntry(24 * day, Ref(upload, (), 0, 0), 0, own))
        head, start = (identity(packets[:n]) if first < n <= end else b"" for n in (1, SHARED_START))
        census = PieceCensus(
            first=first, end=end, identity=identity(packets[:end]), head=head, start=start,
            hours=tuple(hours), unaddressed={}, cut_short=False, tunnelled={},
            sample=Sample(NEVER_US, 0, True, b""),  # Only shared beginnings are modelled.
        )  # fmt: skip
        return Piece(offset, 1, census, tuple(leaves), skip=skip)

    async def count(self, jobs, prefix):
        def again(job):
            census = (before := job.segment.pieces[job.index]).census
            piece = self._piece(job.segment.upload, before.offset, census.first, census.end, job.skip)
            return replace(piece, carry=before.carry)

        assert self.deleted.isdisjoint(job.segment.upload for job in jobs)
        return [None if job.segment.upload in self.lost else again(job) for job in jobs]

    async def identities(self, segment, index, after):
        census = segment.pieces[index].census
        assert all(census.first <= packets <= census.end for packets in after)
        assert segment.upload not in self.deleted
        if segment.upload in self.lost:
            raise NotFound("lost")
        return [identity(self.contents[segment.upload][:packets]) for packets in after]

    async def is_whole(self, segment):
        return segment.upload not in self.lost
