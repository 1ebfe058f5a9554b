"""What one pass over a capture or a piece finds: its identity, its counts by hour, and its leaves."""

from enum import IntEnum

from msgspec import Struct

from hypersum.capture.sample import NEVER_US, US, Sample

WINDOW_PACKETS = 100_000
LEAF_WINDOWS = 64
SHARED_START = 100  # Captures that share fewer packets than this merely start alike.
MAX_FRAME_BYTES = 16_384  # Ethernet hardware takes no longer frame. The native walk knows this number.
IDENTITY_VERSION = 2  # Version 1 was a digest of the file's bytes: see `old_digest`.
COUNTING_RULE = 3  # Rises whenever the same bytes would give other packets, keys or hours.
# Receipts rest on which packets a capture has. So one that this rule or an earlier one took is always read
# as it was then: every record counts as soon as its bytes are there, and no end is questioned.
TRUSTING_RULE = 2


class Kind(IntEnum):
    """The matrices of a day. The numbers are stored."""

    PACKETS = 0
    BYTES = 1
    SERVICES = 2
    TABLE = 3


ONLY_PACKETS, MEASURES = (Kind.PACKETS,), (Kind.BYTES, Kind.SERVICES)
ONLY_TABLE, WITH_TABLE = (Kind.TABLE,), (Kind.PACKETS, Kind.TABLE)


class Span(Struct, frozen=True, array_like=True, gc=False):
    """The time that some of a file's packets cover. The default is that of packets with no timestamp."""

    first_us: int = NEVER_US  # The earliest,
    last_us: int = 0  # and the latest.
    disorder_us: int = 0  # The most by which a packet is earlier than one that precedes it in the file.

    def then(self, later: "Span") -> "Span":
        """Return the span of these packets and of those that follow them in the file."""
        disorder_us = max(self.disorder_us, later.disorder_us, self.last_us - later.first_us)
        return Span(min(self.first_us, later.first_us), max(self.last_us, later.last_us), disorder_us)

    def crosses(self, other: "Span") -> bool:
        """Whether each ends over a second after the other begins, as one writer's files never do."""
        return min(self.last_us - other.first_us, other.last_us - self.first_us) > US


class HourCount(Struct, frozen=True, gc=False, omit_defaults=True):
    """The counted packets of one capture in one hour."""

    epoch_hour: int
    packets: int
    fingerprint: int
    # Half-open runs of the indexes of windows with a counted packet in this hour.
    windows: tuple[tuple[int, int], ...]
    first_s: int
    last_s: int
    bytes: int | None = None  # Their wire lengths. Releases before 0.7.0 recorded none.
    bytes_fingerprint: int = 0
    span: Span | None = None  # Releases before 0.10.0 recorded none, nor the next two.
    dropped: int = 0  # The packets that their records say were lost just before them.
    merged: int = 0  # The addressed ones over MAX_FRAME_BYTES, which offloading has made of several.
    # What the table is checked against, as docs/formats.md defines it. Before 0.11.0 there were no prints.
    opens: int = 0
    accepts: int = 0
    rows_print: int | None = None
    taps_print: int | None = None
    destinations_print: int | None = None
    # The packets of each of `tunnels.KINDS`, and the later fragments. It is empty if all are 0, and before
    # release 0.11.0, when only the census had them.
    tunnelled: tuple[int, ...] = ()

    @property
    def has_prints(self) -> bool:
        """Whether it can check the table. It has all three prints, or none."""
        return self.rows_print is not None


class Statement(Struct, frozen=True, array_like=True, gc=False):
    """A writer's word on how many packets it has dropped on one interface since it started."""

    start: int  # Its start as the file has it, which tells writers apart. 0 if it doesn't say.
    interface: int
    packets: int
    start_s: int | None
    end_s: int


class PieceCensus(Struct, frozen=True, gc=False):
    """The packets whose records are completed in one piece. Indexes are those of the whole capture.

    A record is completed by the next one's header, or by the file's end.
    `hours`, `unaddressed`, `tunnelled` and `fragments` leave out skipped packets.
    """

    first: int
    end: int  # Half-open, so a piece may have no packets.
    identity: bytes  # After `end` packets.
    head: bytes  # The identity after 1 packet, if that packet is in this piece. Otherwise empty.
    start: bytes  # The same, after SHARED_START packets.
    hours: tuple[HourCount, ...]
    unaddressed: dict[str, int]  # Packets by reason.
    cut_short: bool
    tunnelled: dict[str, int]  # By kind of mirror tunnel, the packets that count as the tunnel's.
    rule: int = COUNTING_RULE
    misread_form: str = ""  # Why a new upload with this piece is refused: see `formats.misread_form`.
    left_over: int = 0  # The bytes at the end of a file that is cut short, which gave no packet.
    # If the last packet's payload may have been overwritten, the identity before that packet.
    sure: bytes = b""
    before_last: bytes = b""  # The identity before the last packet, which a cut may have spoiled unnoticed.
    sample: Sample | None = None  # Also of skipped packets. Releases before 0.7.0 took none.
    first_at_midnight: int = 0  # The number, from 1, of its first packet at 00:00:00.000000, if any.
    fragments: int = 0  # IP fragments other than first ones. Releases before 0.10.0 counted none.
    stated: tuple[Statement, ...] = ()  # Nor read any of these. See `statements.py`.
    mirror: bool = False  # Its packets were counted by what their tunnel carries: see `tunnels.py`.


class Leaf(Struct, frozen=True):
    """The sum of up to 64 windows for one hour, in both orientations, in the tile format."""

    epoch_hour: int
    data: bytes
    cells: int  # Over all sections, so an addressed cell counts twice.
    samples: tuple[bytes, ...]  # A key for every `sample_stride` words of keys, from an offset of its own.
    kind: Kind = Kind.PACKETS
