"""What the jobs that read kept captures share, and the one that reads pieces."""

import random
import zlib
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from itertools import product
from typing import Annotated, ClassVar, Generic, TypeVar

import numpy as np
import zstandard
from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.key_spans import Span
from hypersum.analysis.jobs.scan_plans import MAX_SPANS, spans_of
from hypersum.analysis.kept.batches import Batch, with_frames, without_frames
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.shared.rows import filtered, passing
from hypersum.analysis.shared.selection import Count, Filter
from hypersum.analysis.shared.threads import each
from hypersum.capture.compression import Chunk
from hypersum.capture.cursor import Column, Packets, read_packets
from hypersum.capture.holes import Holes, is_in
from hypersum.errors import Corrupt, HypersumError, NotFound, Refused, Unavailable
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.tile import decode
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite
from hypersum.protocol.messages import PieceSource

C = TypeVar("C", bound="Collector")

MAX_PIECES = 512  # In one job. Looking in their leaves takes about a millisecond each.
FETCHED_BYTES = 256 << 20  # The most that a job holds of its inputs. A reader's own plans need half of that.
FRAMES_CHUNK_BYTES = 2 << 20
HOUR_US = 3600 * 10**6
PACK_LEVEL = -1
INLINE_BYTES = 1 << 16  # Of one job's results, so much comes back in its reply. The rest is scratch.
BLOCK_BYTES, _CHECKSUM_BYTES = 1 << 13, 4


class Run(Struct, frozen=True, array_like=True):
    """Some of a job's result, or where it lies. Its maker says what the marks mean.

    Scratch is read by range, so each block of it is followed by a checksum. A tile has its own.
    """

    data: bytes | Ref
    marks: tuple[int, ...] = ()
    weight: Count = 0  # About how many bytes it takes once it is unpacked.
    span: tuple[Count, Count] = (0, 0)  # Its start and end in scratch, not counting the checksums.
    seed: Count = 0  # Of the checksums, so that no other scratch passes for it.

    @property
    def size(self) -> int:
        return len(self.data) if isinstance(self.data, bytes) else self.span[1] - self.span[0]

    def part(self, start: int, end: int) -> "Run":
        weight = self.weight * ((end := min(end, self.size)) - start) // (self.size or 1)
        if isinstance(self.data, bytes):
            return Run(self.data[start:end], weight=weight)
        return replace(self, marks=(), weight=weight, span=(self.span[0] + start, self.span[0] + end))

    def read(self, site: JobSite) -> bytes:
        if isinstance(ref := self.data, bytes):
            return ref
        if self.size <= 0:
            return b""
        (first, skip), step = divmod(self.span[0], BLOCK_BYTES), BLOCK_BYTES + _CHECKSUM_BYTES
        size = min(-(-self.span[1] // BLOCK_BYTES) * step, ref.size) - first * step
        stored = memoryview(site.read(replace(ref, offset=ref.offset + first * step, size=size)))
        blocks = (stored[at : at + step][:-_CHECKSUM_BYTES] for at in range(0, len(stored), step))
        if len(stored) != size or _sealed(data := b"".join(blocks), self.seed + first) != stored.tobytes():
            raise Corrupt("a passing result has been damaged on a disk: ask again")
        return data[skip : skip + self.size]


def _sealed(data: bytes, seed: int) -> bytes:
    parts, view = list[Chunk](), memoryview(data)
    for number, at in enumerate(range(0, len(data), BLOCK_BYTES), seed):
        block = view[at : at + BLOCK_BYTES]
        parts += block, zlib.crc32(block, number).to_bytes(_CHECKSUM_BYTES)
    return b"".join(parts)


def read_all(site: JobSite, runs: Sequence[Run]) -> list[bytes]:
    """Several at once, since a busy node takes longer to get round to a request than to answer it."""
    require_room(run.size for run in runs)
    return each(lambda run: run.read(site), runs)


def read_slices(site: JobSite, tiles: Sequence[Ref], lo: bytes, hi: bytes) -> list[bytes]:
    sizes = list[int]()

    def fetch(tile: Ref) -> bytes:
        require_room(sizes)
        sizes.append(len(data := site.slice(tile, lo, hi)))
        return data

    return each(fetch, tiles)


def packed(data: Chunk) -> bytes:
    """Scratch mostly crosses the network, where a byte costs several times as much as packing it."""
    return zstandard.compress(data, PACK_LEVEL)


def unpacked(data: Chunk) -> bytes:
    require_room([zstandard.frame_content_size(data)])  # The library allocates whatever a frame claims.
    return zstandard.decompress(data)


class Output:
    def __init__(self, site: JobSite) -> None:
        self.runs: list[Run] = []
        self._site, self._inline_bytes = site, INLINE_BYTES

    def put(self, data: bytes, *marks: int, weight: int = 0) -> None:
        inline = len(data) <= self._inline_bytes
        self._inline_bytes -= inline * len(data)
        if inline:
            self.runs.append(Run(data, marks, weight))
        else:
            ref = self._site.keep(_sealed(data, seed := random.getrandbits(31)))
            self.runs.append(Run(ref, marks, weight, (0, len(data)), seed))

    def keep(self, data: bytes) -> None:
        """Put it in scratch however small it is, so that it can be sliced."""
        self.runs.append(Run(self._site.keep(data)))


def require_room(sizes: Iterable[int]) -> None:
    if sum(sizes) > FETCHED_BYTES:
        raise HypersumError("a job has too much to add: select less, or use smaller windows")


class Share(Struct, frozen=True, array_like=True, order=True, gc=False):
    """A capture's packets from `skip` up to `end`. Its pieces may change meanwhile, but these don't."""

    capture: Count  # The reader's number for its receipt.
    skip: Count
    end: Count
    holes: Holes = ()  # Those of them that another capture adds.


class Stretch(Struct, frozen=True, array_like=True, gc=False):
    """The packets that one piece adds to some hours of one day."""

    share: Share
    tap: Count  # The reader's number for it.
    source: PieceSource | bytes
    identity: bytes  # After the share's end, unless the capture is too old to have one.
    hours: tuple[int, ...]  # Epoch hours.
    selected: int | None = None  # How many of its packets are, if that is known.

    def uncounted(self) -> "Stretch":
        return replace(self, selected=None)


Chosen = Iterator[tuple[Stretch, Batch]]


class Collector(Struct, frozen=True, tag=True):
    """What is made of the chosen packets."""

    needs_frames: ClassVar[bool] = False

    def collect(self, batches: Chosen, output: Output) -> None:
        raise NotImplementedError


class Outcome(Struct, frozen=True, array_like=True):
    selected: int  # Packets that a matrix of the same selection would hold.
    chosen: int  # Those of them that meet the conditions.
    captures: set[int]  # Those that were opened.
    runs: list[Run]
    failed: list[Share] = []  # What a team couldn't read.

    @classmethod
    def of_all(cls, parts: Sequence["Outcome"]) -> "Outcome":
        return cls(
            sum(part.selected for part in parts),
            sum(part.chosen for part in parts),
            {capture for part in parts for capture in part.captures},
            [run for part in parts for run in part.runs],
            [share for part in parts for share in part.failed],
        )


class ReadPieces(Job[Outcome], Generic[C], frozen=True):
    stretches: Annotated[tuple[Stretch, ...], Meta(max_length=MAX_PIECES)]
    filter: Filter
    conditions: Conditions
    collector: C

    def run(self, site: JobSite) -> Outcome:
        selected = chosen = 0

        def batches() -> Generator[tuple[Stretch, Batch], None, None]:
            nonlocal selected, chosen
            for stretch in self.stretches:
                site.pause()
                # A stored piece has been checked as a whole, but a folder's file only is by reading it all.
                is_sound = isinstance(stretch.source, PieceSource) and self.filter != Filter()
                found, enough = 0, stretch.selected if is_sound else None
                for batch in _batches(site, stretch, needs_frames=self.collector.needs_frames):
                    found += len(batch := self._select(stretch, batch))
                    if batch and self.conditions != Conditions():
                        batch = batch.where(
                            self.conditions.hold(*batch.columns[[Column.TRANSPORT, Column.TIME_US]])
                        )
                    if batch:
                        chosen += len(batch)
                        yield stretch, batch
                    if found == enough:
                        break
                    site.pause()
                if stretch.selected not in (None, found):
                    raise Corrupt(f"a piece has {found:,} selected packets, and had {stretch.selected:,}")
                selected += found

        # An error keeps the collector's frame, and whoever dropped it would close the piece: on a node, the
        # event loop, which would then wait for itself.
        with closing(batches()) as wanted:
            self.collector.collect(wanted, output := Output(site))
        return Outcome(selected, chosen, {stretch.share.capture for stretch in self.stretches}, output.runs)

    def _select(self, stretch: Stretch, batch: Batch) -> Batch:
        times_us, keep = batch.columns[Column.TIME_US], np.ones(len(batch), bool)
        first, last = int(times_us.min()) // HOUR_US, int(times_us.max()) // HOUR_US
        if first != last or first not in stretch.hours:
            keep = np.isin(times_us.view(np.int64) // HOUR_US, stretch.hours)
        for section, keys in batch.keys.items() if self.filter != Filter() else ():
            if not (passed := passing(section, keys, self.filter)).any():
                keep &= ~batch.is_in(section)
            elif not passed.all():
                keep[batch.is_in(section)] &= passed
        return batch.where(keep)


class Probe(Job[list[int | None]], frozen=True):
    """Count each piece's selected packets from its leaves alone, if those can be read."""

    leaves: Annotated[list[list[Ref]], Meta(max_length=MAX_PIECES)]
    filter: Filter

    def run(self, site: JobSite) -> list[int | None]:
        places = _places(self.filter)
        return [_in_leaves(site, leaves, places) for leaves in self.leaves]


def _batches(site: JobSite, stretch: Stretch, *, needs_frames: bool) -> Iterator[Batch]:
    if needs_frames:
        return with_frames(_packets(site, stretch, FRAMES_CHUNK_BYTES))
    return without_frames(_packets(site, stretch))


def _packets(site: JobSite, stretch: Stretch, chunk_bytes: int | None = None) -> Iterator[Packets]:
    """Raises NotFound, at the latest after the last, unless they are the packets that were counted."""
    last, share, identity = isinstance(stretch.source, bytes) or stretch.source.last, stretch.share, b""
    with site.open(stretch.source) as (stream, carry), suppress(Refused):
        for packets in read_packets(
            stream,
            carry,
            last=last,
            skip=share.skip,
            end=share.end,
            holes=share.holes,
            chunk_bytes=chunk_bytes,
        ):
            identity = packets.identity
            if not is_in(share.holes, packets.first):
                yield packets
    if stretch.identity not in (b"", identity):
        raise NotFound("it has changed since it was counted")


def _places(by: Filter) -> list[tuple[Span, Filter]]:
    """Say where in a leaf to look, and for what, so as to meet each selected cell once."""
    parts = [(by, by, by.src is None)]
    if by.either is not None:
        sent, received = by.within(src=by.either), by.within(dst=by.either)
        parts = [(sent, sent, False), (received, received.within(src=~by.either), True)]
    places = []
    for where, part, by_destination in parts:
        for section in Section.UNADDRESSED, *addressed_sections(by_destination):
            spans = spans_of(section, where)
            places += [
                (s, part) for s in (spans if len(spans) <= MAX_SPANS else [(spans[0][0], spans[-1][1])])
            ]
    return places


def _in_leaves(site: JobSite, leaves: Sequence[Ref], places: Sequence[tuple[Span, Filter]]) -> int | None:
    site.pause()
    with suppress(NotFound, Unavailable, Corrupt):
        counts = (
            int(filtered(cells, by).counts.sum())
            for leaf, (span, by) in product(leaves, places)
            for cells in decode(site.slice(leaf, *span), *span)
        )
        return sum(counts) if leaves else None
    return None
