"""The records of acknowledged captures: a segment says what was sent, and a receipt what a day adds of it.

All are immutable. They can't form cycles, and are hidden from the garbage collector: each of its passes
over a day's receipts would stop the coordinator for most of a second.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import ONLY_PACKETS, WINDOW_PACKETS, HourCount, Kind, PieceCensus
from hypersum.capture.holes import Holes, within
from hypersum.capture.sample import NEVER_US, US
from hypersum.periods import day_of
from hypersum.plan.file_runs import Runs, kept_runs, live_hours, reach_in, real_runs, runs_with
from hypersum.plan.stored import LeafEntry, PackedPieces, Piece, Stored, join_hours, pack, unpack
from hypersum.plan.strays import Strays, number_of, stray_hours, strays_by_day

Chain = tuple[bytes, bytes]  # A `head` and a `start`.


class Comparison(Struct, frozen=True, array_like=True, gc=False):
    """A fact about two contents, which is true for ever."""

    other: str  # The key of the segment that this one was compared with.
    shared: int  # Their first so many packets are the same. 0 if they part before their ranges meet.
    rewritten: bool = False  # From release 0.6.0: they are the same packets, but with other identities.


class Crossing(Struct, frozen=True, array_like=True, gc=False):
    """Consecutive packets that two files both have, but date in different days."""

    packets: int
    ours: int  # The index of the first in each file,
    theirs: int
    our_day: int  # and the number of their day there.
    their_day: int


class Common(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """What an earlier release found it to have in common with a file of its tap. See `old_holes.py`."""

    other: str  # That segment's key,
    file: bytes  # and its `sure_file`.
    ours: Holes  # The ranges of those packets in this capture,
    theirs: Holes  # and in the other.
    crossings: tuple[Crossing, ...] = ()  # Releases before 0.9.0 noted none.

    def seen_from(self, own: "Segment") -> "Common":
        """Return it as a fact about the other, given the segment that has it."""
        crossings = (Crossing(x.packets, x.theirs, x.ours, x.their_day, x.our_day) for x in self.crossings)
        return Common(own.key, own.sure_file, self.theirs, self.ours, tuple(crossings))


class Parent(Struct, frozen=True, gc=False):
    """The beginning of a capture that a live append continues."""

    head: bytes
    start: bytes
    packets: int
    identity: bytes
    latest_s: int
    # For each day that it has packets in, the identity at the end of its last segment there.
    days: tuple[tuple[str, bytes], ...]
    framing: bytes = b""  # What the file's headers said. Without it, the append has headers of its own.
    runs: Runs = ()  # From the last acknowledgement. Releases before 0.9.0 gave none.


class OldDigest(Struct, frozen=True, gc=False):
    """How format 1 knew a capture: by its decompressed bytes. It stands in for a missing identity."""

    digest: bytes
    size: int
    head: bytes


class Batch(Struct, frozen=True, array_like=True, gc=False):
    """The leaves that a bundle's appends of one day have together: see `batches.py`."""

    members: int
    leaves: tuple[LeafEntry, ...]  # Of both kinds.


class Segment(Struct, frozen=True, gc=False, omit_defaults=True):
    """A file, or one live append. Its name decides nothing."""

    upload: str  # No other upload has this id.
    tap: str
    name: str
    received_s: float
    packed: PackedPieces
    stored: Stored | None = None  # None in a `build` folder.
    path: bytes | None = None  # Where `build` read it. A path needn't be UTF-8.
    parent: Parent | None = None
    comparisons: tuple[Comparison, ...] = ()  # With each relative that came before it.
    trimmed: tuple[Piece, ...] = ()  # Pieces counted again with a skip, so that a close needn't.
    old: OldDigest | None = None
    refusal: str = ""  # Why today's parser can't read a capture of format 1. Its old leaves stand for it.
    in_longer: bool = False  # Its `path` is that of a longer capture, in any form, that begins with it.
    separate: bool | None = None  # Whether it came with `--separate`. Releases before 0.8.0 didn't note that.
    commons: tuple[Common, ...] = ()
    holes: Holes = ()  # Only in a day's own copy: the packets that the day has from other files.
    strays: Strays = Strays()  # Only in a day's own copy too. Releases before 0.8.0 noted none.
    batch: Batch | None = None  # If it has one, its pieces have no leaves.

    @property
    def owner(self) -> str:
        """The id in the names of its blobs."""
        return self.stored.excerpt.owner if self.stored and self.stored.excerpt else self.upload

    @property
    def link_leaves(self) -> list[LeafEntry]:
        """The leaves from which the links can get its packets."""
        shared = (leaf for leaf in (self.batch.leaves if self.batch else ()) if leaf.kind is Kind.PACKETS)
        return [*shared, *(leaf for piece in self.pieces for leaf in piece.leaves)]

    @property
    def is_readable(self) -> bool:
        """Whether it is kept, and can be counted again."""
        return bool(self.stored or self.path) and not self.refusal

    def as_misdated(self, where: str) -> "Segment":
        return replace(self, refusal=self.refusal or f"it would date packets in {where}")

    @property
    def pieces(self) -> tuple[Piece, ...]:
        """Unpacking takes about 5 µs a piece, unless it was done just before."""
        return unpack(self.packed.data)

    @property
    def census(self) -> PieceCensus:
        return self.packed.census

    @property
    def mirror(self) -> bool:
        """Whether it is counted inside its packets' tunnel."""
        return self.census.mirror

    @property
    def marks(self) -> bytes:
        """Those of its sample. Releases before 0.7.0 took none."""
        return self.census.sample.marks or b"" if self.census.sample else b""

    @property
    def first(self) -> int:
        return self.packed.census.first

    @property
    def end(self) -> int:
        return self.packed.census.end

    @property
    def identity(self) -> bytes:
        return self.old.digest if self.old else self.census.identity

    @property
    def head(self) -> bytes:
        """The identity after one packet."""
        if self.old:
            return self.old.head
        return self.parent.head if self.parent else self.census.head

    @property
    def start(self) -> bytes:
        """The identity after `SHARED_START` packets, or nothing if it has fewer."""
        return self.parent.start if self.parent else self.census.start

    @property
    def chain(self) -> Chain:
        """What all of a followed file's segments have in common. Files with one filler differ in it."""
        return self.head, self.start

    @property
    def id(self) -> str:
        return self.identity.hex()

    @property
    def key(self) -> str:
        """Equal segments have the same key, and a day has one receipt for them."""
        return f"{self.id}+{self.first}" if self.parent else self.id

    @property
    def file(self) -> bytes:
        """What tells its file from others, which may begin with the same filler."""
        return self.start or self.head or self.identity

    @property
    def sure_file(self) -> bytes:
        """The same, but two files never have one for a filler. It changes until there is a `start`."""
        return self.start or self.identity

    def begins_like(self, other: "Segment") -> bool:
        """Whether they may share a beginning, as far as their first packet and their `start` show."""
        return self.head == other.head and (not self.start or other.start in (self.start, b""))

    @property
    def origin(self) -> str:
        """Where it came from, for messages."""
        return self.path.decode(errors="replace") if self.path else f"{self.tap}/{self.name}"

    @property
    def days(self) -> tuple[str, ...]:
        """Those of its hours. A day's own copy has only that day's."""
        if len(hours := self.packed.census.hours) == 1:
            return (day_of(hours[0].epoch_hour),)
        return tuple(day_of(24 * day) for day in sorted({hour.epoch_hour // 24 for hour in hours}))

    @property
    def main_hours(self) -> tuple[HourCount, ...]:
        """Its hours without the stray ones. For a day's own copy, ask its receipt."""
        if len(hours := self.packed.census.hours) < 2:
            return hours
        strays = stray_hours(hours, before=self.first)
        return tuple(hour for hour in hours if hour.epoch_hour not in strays)

    @property
    def real_runs(self) -> Runs:
        """Those of an append's file so far that aren't stray. A copy that lacks some of its days has none."""
        if not (self.parent and self.parent.runs) or self.elsewhere:
            return ()
        runs = runs_with(self.parent.runs, hours := self.packed.census.hours)
        return runs if len(runs) == 1 else real_runs(runs, live_hours(hours, self.received_s))

    @property
    def strays_so_far(self) -> frozenset[int]:
        """An append's hours that are stray in its file. If it has several days, `strays` has them."""
        runs, hours = self.parent.runs if self.parent else (), self.packed.census.hours
        if len(runs_with(runs, hours) if runs else ()) < 2 or not (real := self.real_runs):
            return frozenset()
        return frozenset(
            h.epoch_hour for h in hours if not any(lo <= h.epoch_hour <= hi for lo, hi, _ in real)
        )

    @property
    def elsewhere(self) -> int:
        """How many of its packets are in days that this copy lacks."""
        return self.end - self.first - sum(hour.packets for hour in self.census.hours)

    @property
    def cut_short(self) -> bool:
        return self.census.cut_short

    @property
    def windows(self) -> int:
        return -(-self.end // WINDOW_PACKETS)

    def piece_reaching(self, packets: int) -> int:
        """Return the index of the first piece by whose end so many packets have been read."""
        return bisect_left(self.pieces, packets, key=lambda piece: piece.census.end)

    def added_from(self, first: int) -> list[tuple[int, int]]:
        """Return the index and the skip of each piece that has hours, and adds packets from `first` on."""
        return [
            (index, first if first > piece.census.first else 0)
            for index, piece in enumerate(self.pieces)
            if piece.census.hours and self.adds_any(max(first, piece.census.first), piece.census.end)
        ]

    def adds_any(self, first: int, end: int) -> bool:
        """Whether some packet of a range is in no hole."""
        return first < end and within(self.holes, first, end) != ((first, end),)

    def holes_in(self, index: int, skip: int) -> Holes:
        if not self.holes:
            return ()
        census = self.pieces[index].census
        return within(self.holes, max(skip, census.first), census.end)

    def counted(self, index: int, skip: int) -> Piece | None:
        """Return a piece as it counts with this skip and the holes, if it has been counted so."""
        wanted = (piece := self.pieces[index]).offset, skip, self.holes_in(index, skip)
        return next((p for p in (piece, *self.trimmed) if (p.offset, p.skip, p.holes) == wanted), None)

    def expired(self) -> "Segment":
        """Return what is remembered of a capture that is no longer kept."""
        packed = pack(
            [replace(piece, leaves=(), table=(), carry=None) for piece in self.pieces], self.census.sample
        )
        return replace(self, packed=packed, trimmed=(), stored=None, path=None, batch=None)

    def within(self, day: str) -> "Segment":
        """Return it with only one day's hours and leaves."""
        # A piece that was counted again has all its days, even in one day's copy, which a restore offers.
        return self if self.days == (day,) and not self.trimmed else self._part(day)

    def by_day(self) -> Iterator[tuple[str, "Segment"]]:
        days = self.days
        if len(days) < 2 or self.elsewhere:  # A restore may offer only some of its days.
            return ((day, self._part(day) if len(days) > 1 else self.within(day)) for day in days)
        strays = strays_by_day(self.census.hours, before=self.first, known=self.strays_so_far)
        if real := self.real_runs:
            strays = {day: replace(own, reach=reach_in(real, day)) for day, own in strays.items()}
        return ((day, replace(self._part(day), strays=strays[number_of(day)])) for day in days)

    def _part(self, day: str) -> "Segment":
        return replace(
            self,
            packed=pack([piece.within(day) for piece in self.pieces], self.census.sample),
            trimmed=tuple(piece.within(day) for piece in self.trimmed),
        )


class Recount(Struct, frozen=True, gc=False):
    """The job of counting one piece again, without the capture's packets before `skip` or in its holes."""

    segment: Segment
    index: int
    skip: int = 0
    kinds: tuple[Kind, ...] = ONLY_PACKETS  # Of the leaves that it makes.

    @property
    def holes(self) -> Holes:
        return self.segment.holes_in(self.index, self.skip)


class Receipt(Struct, frozen=True, gc=False):
    """A segment in one day, and what that day adds of it. A snapshot's own list has the last word."""

    segment: Segment  # With only this day's hours and leaves.
    epoch: int  # The commit that took it in. A later deletion of the day ends it.
    first: int  # The capture's packets before this one are added by other receipts.
    hours: tuple[HourCount, ...]  # Of the packets that it adds.
    rules: tuple[int, ...]  # The counting rules that gave those.
    other_days: tuple[str, ...] = ()
    compacts_from: int = 0  # It stands for the receipts of its capture from this number up to its own.
    resent: bool = False  # Its bytes are those of a later upload, which added nothing.
    sent_by: str = ""  # The tap that sent it, if another has since got the credit.

    @property
    def sender(self) -> str:
        """The tap that sent it, whichever has the credit."""
        return self.sent_by or self.segment.tap

    @property
    def id(self) -> str:
        return self.segment.id

    @property
    def tap(self) -> str:
        return self.segment.tap

    @property
    def name(self) -> str:
        return self.segment.name

    @property
    def stored(self) -> Stored | None:
        return self.segment.stored

    @property
    def packets(self) -> int:
        return sum(hour.packets for hour in self.hours)

    @property
    def file_days(self) -> tuple[str, ...]:
        """Its other days, and those of the packets before an append."""
        return (*self.other_days, *dict(parent.days)) if (parent := self.segment.parent) else self.other_days

    @property
    def strays(self) -> frozenset[int]:
        """The epoch hours in which its file has only stray times, and `ELSEWHERE` if its other days have.

        That is only for a receipt from before release 0.8.0, whose one day's hours must stand for its file.
        """
        own = self.segment
        elsewhere, days = own.elsewhere, self.other_days
        if elsewhere and own.separate is not None:  # It has the verdict on its whole upload.
            return frozenset(own.strays.hours)
        if elsewhere and not days and (sample := own.census.sample):  # A restore offers each day by itself.
            ends = {day_of(at // US // 3600) for at in (sample.first_us, sample.last_us) if at != NEVER_US}
            days = tuple(ends - {*own.days})
        found = stray_hours(
            own.census.hours, before=own.first, elsewhere=elsewhere, other_days=days, apart=own.strays.days
        )
        return found.union(own.strays.hours) if own.strays.hours else found

    @property
    def main_hours(self) -> tuple[HourCount, ...]:
        """The hours that it adds, without the stray ones."""
        strays = self.strays
        return tuple(hour for hour in self.hours if hour.epoch_hour not in strays) if strays else self.hours

    @property
    def covered_hours(self) -> tuple[HourCount, ...]:
        """Its `main_hours` that are no strays in its file so far."""
        main, strays = self.main_hours, self.segment.strays_so_far
        return tuple(hour for hour in main if hour.epoch_hour not in strays) if strays else main

    @property
    def is_stray(self) -> bool:
        """Whether its file has only stray times in this day."""
        return self.strays.issuperset(hour.epoch_hour for hour in self.segment.census.hours)

    def adding(self, first: int, pieces: Sequence[Piece]) -> "Receipt":
        """Return it as adding these pieces, which hold the day's packets from `first` on."""
        hours = join_hours(hour for piece in pieces for hour in piece.census.hours)
        return replace(self, first=first, hours=hours, rules=tuple(sorted({p.census.rule for p in pieces})))

    def credited_to(self, tap: str) -> "Receipt":
        sent_by = "" if tap == self.sender else self.sender
        return replace(self, segment=replace(self.segment, tap=tap), sent_by=sent_by)

    def relocated(self, copy: Segment) -> "Receipt":
        """Return it with the bytes of a later upload of the same packets. Its labels and facts stay."""
        own = self.segment
        labels = {"tap": own.tap, "name": own.name, "received_s": own.received_s, "old": own.old}
        # An equal capture is never counted with a skip, and a folder may have no bytes to do that later.
        trimmed = copy.trimmed if copy.stored else own.trimmed
        facts = {
            name: getattr(own, name) for name in ("comparisons", "separate", "commons", "holes", "strays")
        }
        segment = replace(copy, trimmed=trimmed, **labels, **facts)
        return replace(self, segment=segment, resent=True)


class Ack(Struct, frozen=True):
    """What a tap gets back for a file."""

    file: str
    receipt: str
    packets: int  # In the file.
    new_packets: int  # Added by this upload.
    windows: int
    duplicate: bool
    cut_short: bool
    unaddressed: dict[str, int]
    days: tuple[str, ...]
    tunnelled: dict[str, int] = {}
    left_over: int = 0  # The bytes at the end of a file that is cut short, which gave no packet.
    head: str = ""  # The identity of its first packet, which stays the same while the file grows.
    lives: dict[str, int] = {}  # For each of `days` that has ever been deleted, the life that holds the file.
    uncredited: tuple[str, ...] = ()  # Those of `days` that hold it only as another file, or another tap's.
    last_s: int = 0  # The second of its latest packet.
    span_s: tuple[int, int] | None = None  # The seconds of its first and last packet, without stray times.
    stray_days: tuple[str, ...] = ()  # Those of `days` in which it has only stray times.
    start: str = ""  # The identity of its first 100 packets. It tells apart files that have one `head`.
    runs: Runs = ()  # For the `Parent` of an append to it.
    fragments: int = 0  # IP fragments other than first ones, which `tunnelled` can't count.
    other_mirror: tuple[str, ...] = ()  # Those of `days` that had counted it with the other `--mirror`.

    @classmethod
    def of(
        cls,
        segment: Segment,
        new_packets: int,
        lives: Iterable[tuple[str, int]] = (),
    ) -> "Ack":
        main = segment.main_hours
        strays, earlier = segment.strays_so_far, segment.parent.runs if segment.parent else ()
        main_days = {day_of(hour.epoch_hour) for hour in main if hour.epoch_hour not in strays}
        return cls(
            file=segment.name,
            receipt=segment.id,
            packets=segment.end,
            new_packets=new_packets,
            windows=segment.windows,
            duplicate=segment.end > 0 and not new_packets,
            cut_short=segment.cut_short,
            unaddressed=segment.census.unaddressed,
            days=segment.days,
            tunnelled=segment.census.tunnelled,
            fragments=segment.census.fragments,
            left_over=segment.census.left_over,
            head=segment.head.hex(),
            lives=dict(lives),
            last_s=max((hour.last_s for hour in segment.census.hours), default=0),
            span_s=(main[0].first_s, main[-1].last_s) if main else None,
            stray_days=tuple(day for day in segment.days if day not in main_days),
            start=segment.start.hex(),
            runs=kept_runs(earlier, segment.census.hours) if earlier or not segment.parent else (),
        )


_NO_PACKETS = PieceCensus(0, 0, b"", b"", b"", (), {}, False, {})
# Holds the number of an append that has been compacted into a later receipt. It adds nothing.
VOID = Receipt(Segment("", "", "", 0, pack([Piece(0, 0, _NO_PACKETS, ())])), 0, 0, (), ())
