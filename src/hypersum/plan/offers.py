"""What an uploader offers to its days, what they ask in return, and which receipts they show it."""

from collections.abc import Mapping

from msgspec import Struct

from hypersum.capture.holes import Holes
from hypersum.periods import day_of
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.suspicion import Findings, Suspicion

# The remedies that a refusal names.
SEPARATE = "If they are separate observations, give --separate"
REPLACE = (
    "To count it in the other's place, first run `hypersum retract DAYS --file RECEIPT`, or if captures "
    "have expired, `hypersum delete --wrong` their days and fill those again"
)
Around = Mapping[str, tuple[Day, Ledger]]  # The days that a decision looks at, by name.


class Offer(Struct, frozen=True):
    segment: Segment
    whole: Mapping[str, bool] = {}  # By upload: whether an equal segment was seen with all its copies.
    old_head: bytes | None = None  # If asked: see `old_digest.read_head`.
    restored: bool = False  # It was acknowledged once, so what has become of its other days is no matter.
    separate: bool = False  # Its sender says that it is neither a copy nor a merge.
    findings: Findings = Findings()
    all_days: tuple[str, ...] = ()  # Of its file, if only some of them are asked.
    identities: Mapping[int, bytes] = {}  # If asked: its identity after some numbers of packets.
    # The taps whose packets it was refused as a copy of. Only the drops that it states are then taken.
    copy_of: tuple[str, ...] = ()
    growing: bool = False  # More of its file may follow.

    @property
    def chain_days(self) -> list[str]:
        """The days that must hold the packets before an append."""
        days = dict(self.segment.parent.days if self.segment.parent else ())
        return [day for day in self.segment.days if day in days] if self.restored else [*days]


class Verdict(Struct, frozen=True):
    """The acknowledgement, or what to do before offering again."""

    ack: Ack | None = None
    relatives: tuple[Segment, ...] = ()  # Compare it with these.
    equals: tuple[Segment, ...] = ()  # See whether these are whole.
    recounts: tuple[tuple[int, int, Holes], ...] = ()  # Count these pieces with these skips and holes.
    wants_old_head: bool = False
    suspicion: Suspicion | None = None  # Read whether it is a copy or a merge.
    lacking: tuple[str, ...] = ()  # Its `stray_days` that were passed over. Its sender then gets no `ack`.
    wants_identity: int = 0  # Find its identity after so many packets.
    has_told: bool = False  # The answer to an offer with `copy_of`.


def stray_days(segment: Segment) -> list[str]:
    """Return those without which a file may be counted. An append would vouch for the packets before it."""
    main = {day_of(hour.epoch_hour) for hour in segment.main_hours}
    return [] if segment.parent else [day for day in segment.days if day not in main]


def as_kept(day: Day, ledger: Ledger, index: int) -> Segment:
    segment = ledger.receipts[index].segment
    return segment if index >= day.expired else segment.expired()


def is_kept(day: Day, ledger: Ledger, index: int, findings: Findings) -> bool:
    """Whether a receipt's capture can be read, as far as an upload's readings have shown."""
    segment = ledger.receipts[index].segment
    return (
        index >= day.expired and bool(segment.stored or segment.path) and segment.upload not in findings.gone
    )
