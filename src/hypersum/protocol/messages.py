"""What nodes say to each other, as MessagePack. `server/rights.py` says who may make each call."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hypersum.capture.census import COUNTING_RULE, ONLY_PACKETS, Kind
from hypersum.capture.holes import Holes
from hypersum.capture.sample import Query
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Parent, Segment
from hypersum.plan.sifting import Sifting
from hypersum.plan.stored import LeafEntry, Piece, Ref, Stored
from hypersum.plan.task import Order, Result
from hypersum.plan.thinning import Thinned, Thinning
from hypersum.protocol.api import Call, Member, NodeReport, Signed
from hypersum.protocol.api.nodes import Title
from hypersum.protocol.uploads import Lease, OpenUpload
from hypersum.protocol.view import Tokens
from hypersum.protocol.witness import NO_COMMIT, Proof, Witness

PROTOCOL = 8
SIZE_BITS = 8
_SIZES = "used_bytes", "free_bytes", "spare_bytes", "volume_free_bytes", "quota_left_bytes"


def _roughly(size: int) -> int:
    dropped = max(0, size.bit_length() - SIZE_BITS)
    return size >> dropped << dropped


class Echo(Struct, frozen=True):
    report: NodeReport
    ahead: int  # If not 0, a commit that the node saw and the coordinator's catalog lacks.
    journalled: int = 0  # As of that commit.
    down: frozenset[str] = frozenset()  # The same.
    in_service: int = 0  # The same.
    tokens: Tokens | None = None  # The same.
    # That commit's term. With none, under an untrusted catalog: the last that this run followed.
    term_id: str = ""
    sent_s: float = 0  # By the node's own clock, for a later heartbeat's `follows_s`.
    stayed: bool = False  # It has run ever since it saw the commit, so its disk is no old image.
    journalled_in: str = ""  # The term of `journalled`. The disks of 0.5.0 don't say.
    of_halts: tuple[Tokens, ...] = ()  # As in its disk's label.
    proof: Proof | None = None  # Of the commit that it saw.
    keeps_proofs: bool = False  # It saw none that the catalog lacks, and will have a proof of any later one.
    seal: bytes = b""  # At an enrolled site, since a relay passes it on.

    @property
    def witness(self) -> Witness:
        return Witness(self.term_id, self.ahead)

    @property
    def written(self) -> Witness:
        return Witness(self.journalled_in, self.journalled)

    def digest(self) -> int:
        """Hash all but the clocks and meters, which never stand still and may be a few seconds old.

        Nor does a disk's room, so only its first digits count. The less is left, the sooner a change shows.
        """
        sizes = {name: _roughly(size) for name in _SIZES if (size := getattr(self.report, name))}
        report = replace(self.report, clock_s=0, cpu_s=0, memory_bytes=0, busy=0, unread_s=None, **sizes)
        return xxh3_64_intdigest(msgpack.encode(replace(self, report=report, sent_s=0, seal=b"")))


class Hold(IntEnum):
    """Which new shards wait for a backlog's round. See `Precedence.holds_shards`."""

    NONE = 0
    WHILE_ADDING = 1  # Those for a node that has tasks of it.
    ALL = 2


class Heartbeat(Signed[Echo], frozen=True):
    coordinator: str  # Its address.
    witness: Witness
    view: int  # The number of the newest cluster view.
    via: str  # The address of a node that has it.
    liveness: bytes  # Its members that are down, quiet, full and slow: see `View.pack`.
    halted: bool
    closing: bool = False  # Someone is waiting for a publication.
    journalled: int = 0  # Every change up to this commit is in the journal.
    bands: tuple[
        tuple[str, tuple[bytes, ...]], ...
    ] = ()  # The last days added to, and where their bands begin.
    pause_s: float = 0  # Between a node's batches of calls. It is 0 unless there is a backlog.
    gap_s: float = 0  # The same, while many taps are sending: see `control/state/pace.py`.
    collectors: tuple[str, ...] = ()  # The endpoints of the nodes that join the relays' batches, if any do.
    strained: bool = False  # By that or a large rebuild. A standby would fare no better, so it waits longer.
    rebuilding: bool = False
    trusted: bool = True  # The catalog is proven, and not known to be an old one.
    follows_s: float = 0  # It was made after this time on its receiver's clock, however late it arrives.
    view_digest: bytes = b""  # These two are given if it is signed, and so extend that to the view.
    tokens_signature: bytes = b""
    proof: Proof | None = None  # If it is signed and trusted.
    stands_back: bool = False  # Work that can wait does so: see `node/standing_back.py`.
    repair_share: float = 0.0  # Of what a node holds, to be kept free: see `room_estimates.repair_share`.
    owed_share: float = 0.0  # The same, for `room_estimates.owed_share`.
    hold: Hold = Hold.NONE
    owes_audit: bool = False  # Its term has yet to count the copies, or is making lost ones.
    table_waits: bool = False  # Its steps stand still: see `Tabler.stands_still`.
    clock_s: float = 0  # The time that most machines agree on.


class TeamEchoes(Struct, frozen=True):
    """What a team has answered, by node. An echo that isn't passed on leaves only its `sent_s`."""

    changed: dict[str, tuple[Echo, int]] = {}  # Each with its digest.
    same: dict[str, float] = {}  # Their digests are those that the coordinator has.
    late: dict[str, float] = {}  # They have answered only an earlier heartbeat, after its time was up.

    def nodes(self) -> set[str]:
        return {*self.changed, *self.same, *self.late}


class HeartbeatTeam(Call[TeamEchoes], frozen=True):
    """Take a heartbeat, pass it on, and return the echoes."""

    heartbeat: Heartbeat
    team: dict[str, str]  # Endpoints by id.
    follows_s: tuple[float, ...] = ()  # Each one's, in that order.
    digests: tuple[int, ...] = ()  # Likewise, of the echoes that the coordinator has. 0 asks for a new one.

    def reply_with(self, echoes: dict[str, Echo], late: dict[str, float]) -> TeamEchoes:
        known = dict(zip(self.team, self.digests, strict=False))
        reply = TeamEchoes(late={node: sent_s for node, sent_s in late.items() if node not in echoes})
        for node, echo in echoes.items():
            if (digest := echo.digest()) == known.get(node):
                reply.same[node] = echo.sent_s
            else:
                reply.changed[node] = echo, digest
        return reply


class Ping(Call[bytes], frozen=True):
    """It and its reply are larger than any frame, since a link with a wrong MTU passes small ones."""

    back: str = ""  # An address to ping in turn.
    padding: bytes = bytes(10_000)


class PassOn(Call[bytes], frozen=True):
    """Make an encoded call for a node that can't reach that address, and return the encoded reply."""

    address: str
    path: str
    body: bytes


class Canvass(Call[bool], frozen=True):
    """Return whether the links with the coordinator fail in either direction, and the candidate's work."""

    coordinator: str
    candidate: str


class GetView(Call[bytes], frozen=True):
    """Return `View.encode` of what the asker lacks."""

    known: int = 0  # The number of the one that the asker has.


class Relay(Call[list[bytes | None]], frozen=True):
    """Make each (address, route, encoded call), and return the encoded replies, or None for failures."""

    calls: tuple[tuple[str, str, bytes], ...]


class Forward(Call[list[bytes]], frozen=True):
    """Put encoded calls in a batch for the coordinator, and return each one's status and reply."""

    kind: str
    bodies: tuple[bytes, ...]
    relayed: bool = False  # It has been sent to a relay, and goes to no other node.
    slow_relay: str = ""  # The address of one that has had it for too long.
    callers: frozenset[str] = frozenset()  # As in `AskAll`.
    collected: bool = False  # It is a relay's batch, which goes from here to the coordinator.

    @property
    def hasty(self) -> bool:
        return True


class AskAll(Call[list[bytes]], frozen=True):
    """Answer encoded calls of one kind, each with its own status."""

    kind: str
    bodies: tuple[bytes, ...]
    callers: frozenset[str] = frozenset()  # The nodes that made them, if heartbeats still reach those.


class Refusal(Struct, frozen=True):
    reason: str
    crowd: int = 0  # How many nodes have lately asked to join.
    rival: Member | None = None  # A running node that has the asker's id. Asking again won't help.
    drain: int | None = None  # The asker is draining. To end that, it must ask again and name this.
    coordinator: str = ""  # Its last known address, which the asker's settings may lack, as during a grow.
    displaced: Member | None = None  # The node whose disk the asker's folder may not replace.
    unmounted: bool = False  # The asker's folder lacks a known node's mount, or a disk of its own.


class Join(Call[Refusal | None], frozen=True):
    in_halt = "any"
    member: Member
    restarted: bool
    drain: int | None = None  # From a refusal, which shows that this call was made since the drain began.
    title: Title = Title()
    age_s: float = 0  # Of the asker's run. A node that has been heard meanwhile is another one.


class Sift(Call[list[LeafEntry]], frozen=True):
    """Make leaves of one of a table's tiles, without some taps."""

    task: Sifting


class ReserveFrom(Call[str], frozen=True):
    avoid: tuple[str, ...]


class Place(Call[Lease], frozen=True):
    upload: str  # Whose ticket the sender has shown, if any.
    request: OpenUpload


class PlaceMore(Place, frozen=True):
    """For an upload that has begun. It has a queue of its own, or its lease could run out behind new ones."""


class Release(Call[None], frozen=True):
    upload: str


class PassCarry(Call[None], frozen=True):
    upload: str
    index: int  # Of the piece that starts from it.
    halves: dict[Literal["decoder", "rest"], bytes]  # One or both: see `capture/ahead.py`.

    @property
    def hasty(self) -> bool:
        return True


class NotePiece(Call[None], frozen=True):
    """Among one node's processes: this draft or blob has the piece whose name begins with `stem`."""

    stem: str
    name: str


class FindPiece(Call[str], frozen=True):
    stem: str


class ReadPiece(Call[memoryview], frozen=True):
    """Return up to so many bytes of a piece, as soon as any of them have arrived."""

    stem: str
    offset: int
    size: int

    @property
    def hasty(self) -> bool:
        return True


class KeepCopies(Call[list[bytes]], frozen=True):
    """Keep one copy of each of a bundle's files, and reply as to `PutShard`."""

    files: dict[str, bytes]  # By upload.

    @property
    def hasty(self) -> bool:
        return True


Boots = frozenset[tuple[str, str]]  # Nodes, each with a `NodeReport.boot`.


class Admitted(Struct, frozen=True):
    verdict: Verdict
    witness: Witness
    restarted: Boots = frozenset()  # Holders that run under another boot. If any does, nothing was decided.
    proof: Proof | None = None  # Of `witness` and `written`, at an enrolled site.
    written: Witness = NO_COMMIT  # How far the journal reaches, which a restore must too.
    # Only for `AdmitAppends`: the places of those that are recorded, and the `Ack.lives` of their days.
    taken: tuple[int, ...] = ()
    lives: dict[str, int] = {}


class Admit(Call[Admitted], frozen=True):
    node: str
    offer: Offer
    grant: bytes = b""  # The digest of the sender's token.
    began: int | None = None  # As in the upload's ticket.
    boots: Boots = frozenset()  # Under which each holder is known to have its shards.
    standing: bool = False  # As in the ticket.


class AdmitAppends(Call[Admitted], frozen=True):
    """Record the plain ones among a bundle's appends, all in one step. The others need an `Admit` each."""

    appends: tuple[Segment, ...]  # They have one tap, one owner and one `mirror`.
    grant: bytes = b""  # These four are as in `Admit`.
    began: int | None = None
    boots: Boots = frozenset()
    standing: bool = False


class Foresee(Call[Verdict], frozen=True):
    """Judge an offer as `Admit` would, and record nothing."""

    offer: Offer


class WantRoom(Call[str], frozen=True):
    """What a node has found in the trial of a file. The reply is that of `api.AskForRoom`."""

    offer: Offer
    size: int
    leaf_bytes: int
    held_by: str | None = None  # The node that must also hold all of it, as its sender.
    compared: frozenset[str] = frozenset()  # The keys of the captures that it must be read against.


class WantNoRoom(Call[None], frozen=True):
    """A later trial has refused the file."""

    tap: str
    key: str


class Lead(Call[bytes], frozen=True):
    """A `Band` for its `BandResult`, both by `records.pack`."""

    band: bytes
    is_short: bool = False  # Starting it again costs less than waiting to hear whether its lead is down.

    @property
    def hasty(self) -> bool:
        return self.is_short


class FindStandIns(Call[list[Ref | None]], frozen=True):
    """Ask the coordinator for leaves with the same cells as these, which a round's task couldn't read."""

    round_id: str
    leaves: tuple[Ref, ...]


class ShowCopies(Call[None], frozen=True):
    """Raise unless nodes that answer have so many copies of the listed tiles, and of the `refs`."""

    day: str
    tile_lists: tuple[Part, ...]
    refs: tuple[Ref, ...]
    copies: int
    apart: bool = False  # They mustn't share a machine either.


class Add(Call[list[Result]], frozen=True):
    """Several orders add the same new cells, over one run of keys, or are partials of the same keys."""

    orders: tuple[Order, ...]
    urgent: bool = False  # Somebody may be waiting for their round.
    kind: Kind = Kind.PACKETS  # As in `Band`.


class AddOwn(Call[list[Result]], frozen=True):
    """Perform as many of these unrelated orders as a few seconds allow. The others' results are empty."""

    orders: tuple[Order, ...]
    kind: Kind = Kind.PACKETS


class Thin(Call[Thinned], frozen=True):
    """Write some of a table's tiles again, without their quiet minutes."""

    task: Thinning


class PushSlice(Call[None], frozen=True):
    """Hold a leaf's slice for a while, since a task is likely to want it."""

    ref: Ref
    lo: bytes
    hi: bytes
    data: bytes
    twin: str = ""  # The node to pass it on to.


class SaveBlob(Call[Ref], frozen=True):
    """Store a blob from an archive in all its copies, as if this node had made it."""

    blob: str
    data: bytes


class ReadPushed(Call[list[bytes | None]], frozen=True):
    slices: tuple[tuple[Ref, bytes, bytes], ...]
    waits: bool = False  # A few seconds, for those that haven't come.


class AwaitReader(Call[bool], frozen=True):
    """Return whether a `ReadPushed` comes to wait for one of these, within a close's time."""

    refs: tuple[Ref, ...]


class Read(Call[bytes], frozen=True):
    """Return a stretch of a local blob, or with `keys` a slice of that tile."""

    ref: Ref
    keys: tuple[bytes, bytes] | None = None
    verified: bool = False  # Check the whole blob first, since the caller has no digest.

    @property
    def hasty(self) -> bool:
        """A blob with one copy can be computed again. For others, a second read starts anyway."""
        return len(self.ref.holders) <= 1


class ReadAll(Call[list[bytes]], frozen=True):
    """Several reads, since a call costs as much as ten narrow slices."""

    reads: tuple[Read, ...]

    @property
    def hasty(self) -> bool:
        return all(read.hasty for read in self.reads)


class PieceSource(Struct, frozen=True, array_like=True, gc=False):
    """Enough to read one piece of a stored capture."""

    stored: Stored  # Only the stripes that are needed.
    # The offset in those, the size and the carry of the piece, which comes last, and of some before it.
    stretches: tuple[tuple[int, int, Ref | None], ...]
    from_start: bool  # The first of them is the segment's first.
    last: bool
    parent: Parent | None
    rule: int = COUNTING_RULE  # The one that the capture was taken under.
    mirror: bool = False  # As in its census.


@dataclass(frozen=True)  # msgspec tells two structs apart only by tags, which a stored `Piece` lacks.
class Obstacle:
    """Why a node couldn't count a piece whose bytes may be sound."""

    cause: str
    is_absence: bool  # Some node didn't answer.


Counted = Piece | Obstacle | None  # None only if every node that might have the bytes says that it hasn't.


class CountStored(Call[Counted], frozen=True):
    """Return a piece's census and leaves. See `work.pieces.Pieces`."""

    source: PieceSource
    prefix: str | None
    skip: int
    kinds: tuple[Kind, ...] = ONLY_PACKETS
    holders_were_absent: bool = False  # So one that is back by the job's turn gets it after all.
    holes: Holes = ()

    @property
    def gives_way(self) -> bool:
        """No close waits for the table."""
        return Kind.PACKETS not in self.kinds


class RemakeCarry(Call[bytes], frozen=True):
    """Return the carry with which a piece ends, since the next piece's own is lost or can't be used."""

    source: PieceSource


class HelpCount(Call[Counted], frozen=True):
    """Count a piece that another node is stuck with, but only if this one has a core to spare."""

    job: CountStored

    @property
    def hasty(self) -> bool:
        return True


class CountPieces(Call[list[Counted]], frozen=True):
    jobs: tuple[CountStored, ...]


class FindIdentities(Call[list[bytes]], frozen=True):
    source: PieceSource
    after: tuple[int, ...]


class SearchPiece(Call[bytes], frozen=True):
    source: PieceSource
    query: Query
    is_ordered: bool


class HasBlobs(Call[bool], frozen=True):
    blobs: tuple[str, ...]
    verified: bool = False  # Read them from the disk, and check them.

    @property
    def hasty(self) -> bool:
        return not self.blobs


class ListFolders(Call[list[str]], frozen=True):
    """Return the folders in which a node has blobs."""


class Inventory(Call[dict[str, int]], frozen=True):
    """Return the size of each blob in one of a node's folders. It needs no coordinator."""

    folder: str
    only: tuple[str, ...] | None = None  # Look just for these. A live day's folder has thousands.


class Compact(Call[tuple[Segment, Boots]], frozen=True):
    """Store and count the bytes of consecutive appends as one upload, and return it without offering it.

    The boots are those under which its holders stored their shards.
    """

    name: str
    appends: tuple[Stored, ...]
    parent: Parent | None
    bytes_per_s: float
    mirror: bool = False  # As they were counted.


class ImportCapture(Call[Segment | None], frozen=True):
    """Upload a capture of format 1 again. Each ref has the nodes that hold it now.

    One that today's parser refuses is only stored, and returned with its `refusal`.
    """

    tap: str
    name: str
    whole: Ref
    stripes: tuple[Ref, ...]
    checksum: bytes


class CopyOldBlob(Call[Ref], frozen=True):
    ref: Ref
    blob: str


class DropOldBlobs(Signed[None], frozen=True):
    blobs: tuple[str, ...]


class FoundCatalog(Call[None], frozen=True):
    """Say that an empty catalog is a new one, and stands for none that was lost."""

    in_halt = "any"
