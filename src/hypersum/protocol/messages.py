"""What nodes say to each other, as MessagePack. Only the cluster's secret opens these calls."""

from msgspec import Struct, field

from hypersum.plan.bands import Band
from hypersum.plan.ledger import Verdict
from hypersum.plan.receipt import LeafEntry, Receipt, Ref, Stored
from hypersum.plan.snapshot import BandResult
from hypersum.plan.task import Order, Result
from hypersum.protocol.api import Call, Day, Member, NodeReport
from hypersum.protocol.bulletin import Bulletin
from hypersum.protocol.witness import Witness

PROTOCOL = 1


class Echo(Struct, frozen=True):
    report: NodeReport
    ahead: int  # If not 0, a commit that the node saw and the coordinator's catalog lacks.


class Pulse(Call[Echo], frozen=True):
    coordinator: str  # Its address.
    witness: Witness
    bulletin: str = field(name="view")
    via: str  # The address of a node that has that bulletin.
    down: frozenset[str]
    halted: bool
    quiet: frozenset[str] = frozenset()  # Not down, but they missed the last pulse or are crawling.


class PulseTeam(Call[dict[str, Echo]], frozen=True):
    """Take a pulse, pass it on, and return the echoes that come in time."""

    pulse: Pulse
    team: dict[str, str]  # Addresses by id.


class GetBulletin(Call[Bulletin], frozen=True):
    known: str = ""  # The id of the one that the asker has.

    @classmethod
    def route(cls) -> str:
        return "/v1/get-view"  # Its name in protocol 1.


class Relay(Call[list[bytes | None]], frozen=True):
    """Make each (address, route, encoded call), and return the encoded replies, or None for failures."""

    calls: tuple[tuple[str, str, bytes], ...]


class Join(Call[None], frozen=True):
    member: Member
    restarted: bool


class ReserveFrom(Call[str], frozen=True):
    ip: str  # The sender's.
    avoid: tuple[str, ...]


class Offered(Struct, frozen=True):
    verdict: Verdict
    witness: Witness


class Offer(Call[Offered], frozen=True):
    node: str
    upload: str
    receipt: Receipt
    compared: tuple[bytes, ...]
    recovering: bool
    outlived: frozenset[str] | None = None  # If given, the only copies that it may replace.
    from_tap: bool = True  # Otherwise it was cut from a longer capture, and may only replace copies.


class Lead(Call[BandResult], frozen=True):
    band: Band


class Add(Call[Result], frozen=True):
    order: Order


class Read(Call[bytes], frozen=True):
    """Return a stretch of a local blob, or with `keys` a slice of that tile."""

    ref: Ref
    keys: tuple[bytes, bytes] | None = None
    verified: bool = False  # Check the whole blob first, since the caller has no digest.

    @property
    def hasty(self) -> bool:
        """A blob with one copy can be computed again. For others, a second read starts anyway."""
        return len(self.ref.holders) <= 1


class DigestPrefix(Call[bytes | None], frozen=True):
    stored: Stored
    size: int


Leaves = tuple[LeafEntry, ...]


class CountAgain(Call[list[Leaves | None]], frozen=True):
    """Return new leaves for each receipt, which last as long as the round; None if it can't be read."""

    day: Day
    round_id: str
    receipts: tuple[Receipt, ...]


class HelpCount(Call[Leaves | None], frozen=True):
    """The same for another node's capture, but only if this one is idle and would be done sooner."""

    day: Day
    round_id: str
    receipt: Receipt
    due_s: float  # How long the other node expects to need.


class CountInService(Call[int], frozen=True):
    """Return how many nodes were in service when this one last followed a coordinator, or 0 if it wasn't."""


class ListFolders(Call[list[str]], frozen=True):
    """Return the days of which a node has blobs."""


class Inventory(Call[dict[str, int]], frozen=True):
    day: Day


class Remove(Call[None], frozen=True):
    reign: str
    blobs: tuple[str, ...]


class Repair(Call[int], frozen=True):
    """Fetch missing copies, for a limited time and at a limited rate. Returns how many came."""

    blobs: tuple[tuple[str, tuple[str, ...]], ...]  # Each with the nodes that have it.
    captures: tuple[tuple[str, Stored], ...]  # A whole copy or a stripe, and what it belongs to.


class Regrow(Call[int], frozen=True):
    """Store lost captures again, each from a longer one if that begins with it. Returns how many were."""

    captures: tuple[tuple[Receipt, Stored], ...]


class Readmit(Call[int], frozen=True):
    """Count and offer again the captures that these local blobs describe. Returns how many failed."""

    notes: tuple[str, ...]
    absent: frozenset[str] = frozenset()  # The restore goes on without these nodes.
