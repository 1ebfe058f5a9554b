"""The calls by which a sender spreads a file over many nodes. All but the first two are MessagePack.

The sender does the errands, and is trusted with nothing. What a node has stored or counted comes back
sealed, so that the sender can only pass it on, and the node that ends the upload checks all of it together.
"""

from typing import Annotated, ClassVar, Literal, Self

import msgspec
from msgspec import Meta, Struct

from hypersum.errors import HypersumError, from_status
from hypersum.plan.receipt import Ack, Parent
from hypersum.plan.stored import CAPTURES, Stripe
from hypersum.protocol.api import Call, Day, Name
from hypersum.protocol.senders import Mark
from hypersum.protocol.stripes import DATA_SHARDS

MAX_SHARD_BYTES = 2**26
MAX_LINE_BYTES = 8190  # Of the first line of a request, which has its path.
COMPACTION = "(compaction)"  # Stands for the tap, when a node stores appends again as one.
# The most of a bundle: of a whole file in it, of an append, of its files together, and their number.
# A tap that waits longer has larger appends. If those went alone, a busy coordinator would get busier still.
TINY_BYTES, BUNDLED_APPEND_BYTES, BUNDLE_BYTES, BUNDLE_FILES = 2**16, 4 * 2**20, 12 * 2**20, 48
SMALL_APPEND_BYTES = 2**20  # An append below this is sent as a bundle even if it is alone.
MAX_ROUNDS = 243  # Of a trial.
MAX_PLACED = 16  # Stripes in one call.
# An upload that isn't heard of for this long is given up. Until then its blobs stay, and a drain waits.
LEASE_S, RESUMABLE_LEASE_S = 30.0, 120.0
PAD = b"\xc1"  # The one byte that starts no MessagePack value. A node sends it while it works on a reply.
STEP = b"\xc0"  # In its place, one for each step that the work has got further. No reply starts with it.
# The padding of a tap's `EndUpload` may have gaps of this share of the wait so far, and of up to so long.
GAP_SHARE, ENDING_GAP_S = 0.2, 4.0

Index = Annotated[int, Meta(ge=0, lt=2**20)]
ShardSize = Annotated[int, Meta(ge=1, le=MAX_SHARD_BYTES)]


def stripe_blob(upload: str, first_piece: int, pieces: int) -> str:
    return f"{CAPTURES}/{upload}.{'stripe' if pieces > 1 else 'piece'}-{first_piece}"


def unwrap(reply: bytes) -> msgspec.Raw:
    """Return a padded reply's value, or raise its error."""
    status, value = msgspec.msgpack.decode(reply.lstrip(PAD + STEP), type=tuple[int, msgspec.Raw])
    if status != 200:
        told = msgspec.msgpack.decode(value, type=str | tuple[str, str])  # A message, alone or with a code.
        raise from_status(status, told) if isinstance(told, str) else from_status(status, *told)
    return value


class Target(Struct, frozen=True, array_like=True, gc=False):
    """Where a shard may go."""

    slot: str
    node: str
    endpoint: str
    zone: str
    slow: bool = False  # It is taken only as planned, or in place of a node that has failed.


class Placement(Struct, frozen=True):
    """Where one stripe goes. All its targets are in one placement group."""

    pieces: int  # 4, or 1 if it is kept as copies.
    targets: tuple[Target, ...]  # One for each shard.
    spares: tuple[Target, ...]
    most_in_zone: int


class Lease(Struct, frozen=True):
    upload: str
    # For each run that was asked for: one stripe, or one for each of its pieces.
    placements: tuple[tuple[Placement, ...], ...]
    down: frozenset[str]  # Only for a sender that is wary.
    ticket: bytes = b""  # It opens the calls below.
    absent_zones: frozenset[str] = frozenset()
    # Instead of all that, from a busy control node: the addresses of other nodes to ask, by id.
    ask: dict[str, str] = {}
    mirror: bool = False  # The tap's setting now. The ticket has the one with which the upload began.
    is_roomy: bool = False  # Even in a close, the nodes that make parity will have nothing else to do.


class OpenUpload(Call[Lease], frozen=True):
    """Begin an upload or renew its lease, and place its next stripes. One that was given up gets a new id."""

    role = "tap"
    tap: Name
    runs: Annotated[tuple[Annotated[int, Meta(ge=1, le=DATA_SHARDS)], ...], Meta(max_length=MAX_PLACED)]
    ticket: bytes = b""
    # If given, that upload is given up and another begins. A repeated call gets the same one.
    nonce: Annotated[bytes, Meta(max_length=16)] = b""
    resumable: bool = False  # Its sender could go on after a restart.
    resumed: bool = False  # It has just done so. If the lease has lapsed, another upload begins.
    doubted: frozenset[str] = frozenset()  # Nodes that have just failed.
    avoid: frozenset[str] = frozenset()  # Those that keep failing.
    wary: bool = False  # Some node has failed lately.
    day: Day | None = None  # Of the first packet. An upload holds up the sign-off of no earlier day.
    size: Annotated[int, Meta(ge=0)] = 0  # Of the file, if that is known.
    is_append: bool = False
    sender: Mark = ""  # See `senders.py`.


class DropUpload(Call[None], frozen=True):
    role = "tap"
    ticket: bytes


class PathHead(Struct, frozen=True, array_like=True):
    """What goes with the bytes of a PUT, in its path."""

    folder: ClassVar[str]

    def path(self, root: str) -> str:
        return f"{root}/{self.folder}/{msgspec.msgpack.encode(self).hex()}"

    @classmethod
    def parse(cls, text: str) -> Self:
        try:
            return msgspec.msgpack.decode(bytes.fromhex(text), type=cls)
        except ValueError as error:
            raise HypersumError(f"the request is malformed: {error}") from None


class PutFile(PathHead, frozen=True):
    """Heads a small file, whose sender the node then is. The reply is the acknowledgement."""

    folder = "files"
    tap: Name
    name: Name
    size: Annotated[int, Meta(ge=0, le=MAX_SHARD_BYTES)]
    parent: Parent | None
    separate: bool = False
    sender: Mark = ""
    growing: bool = False


class PutTrial(PathHead, frozen=True):
    """Heads the encoded parent of a file that lacks room, and then the file, `rounds` times over."""

    folder = "trials"
    tap: Name
    name: Name
    parent_size: ShardSize
    size: Annotated[int, Meta(ge=0)]
    rounds: Annotated[int, Meta(ge=1, le=MAX_ROUNDS)]
    separate: bool = False


class Tried(Struct, frozen=True):
    sealed: bytes  # For `AskForRoom`.
    has_passed: bool  # Otherwise it needs more rounds.


class PutShard(PathHead, frozen=True):
    """Heads a shard's bytes. The reply is sealed, and says that they are synced."""

    folder = "shards"
    ticket: bytes
    node: str
    first_piece: Index
    pieces: Annotated[int, Meta(ge=1, le=DATA_SHARDS)]
    index: Annotated[int, Meta(ge=0, le=5)]
    size: Annotated[int, Meta(ge=0, le=MAX_SHARD_BYTES)]

    def blob(self, upload: str) -> str:
        """Return the stem of its name: see `shard_name`."""
        blob = stripe_blob(upload, self.first_piece, self.pieces)
        return Stripe(blob, (), (0,) * self.pieces, ()).shard(self.index)


Load = Literal["idle", "ready", "busy"]


class AwaitReady(Call[Load], frozen=True):
    """Reply once this node is ready for another shard. Without `wait`, say how it is now."""

    role = "tap"
    wait: bool
    for_parity: bool = False

    @property
    def hasty(self) -> bool:
        return True


class PieceCount(Struct, frozen=True):
    # "not passed": counted, but the next node didn't take the carry. "no carry": none has come for seconds.
    # "uncuttable": the file's compression allows no carry, so one node must count it all.
    outcome: Literal["done", "not passed", "no carry", "uncuttable"]
    sealed: bytes = b""
    day: str | None = None  # Of its first packet.


class CountPiece(Call[PieceCount], frozen=True):
    """Count a piece that this node keeps, once its carry has come, and pass the next carry on."""

    role = "tap"
    ticket: bytes
    index: Index
    kept: bytes
    next_node: str | None  # None for the last piece.
    parent: Parent | None = None

    @property
    def hasty(self) -> bool:
        return True


class Protect(Call[tuple[bytes, ...]], frozen=True):
    """Fetch a stripe's pieces as they arrive, and make its parity or its copies.

    The reply is as if those were put. It is empty if a node has too many other stripes under way.
    """

    role = "tap"
    ticket: bytes
    first_piece: Index
    # The node and the size of each.
    pieces: Annotated[tuple[tuple[str, ShardSize], ...], Meta(min_length=1, max_length=DATA_SHARDS)]
    nodes: Annotated[tuple[str, ...], Meta(min_length=1, max_length=2)]  # The first is best asked.


class ShareParity(PathHead, frozen=True):
    """From the first node of a stripe's parity to the second: see `node/protecting.py`."""

    folder = "halves"
    call: Protect


class Ending(Struct, frozen=True):
    ack: Ack | None
    lost: frozenset[str] = frozenset()  # Nodes whose shards must first be sent again.


class EndUpload(Call[Ending], frozen=True):
    """Check the whole upload, and have it recorded. With no counts, this node counts the file."""

    role = "tap"
    ticket: bytes
    name: Name
    stripes: tuple[tuple[tuple[str, bytes], ...], ...]  # Each shard's slot, and what its node replied.
    counts: tuple[bytes, ...]
    parent: Parent | None = None
    separate: bool = False  # Take it even if it is a copy or a merge of counted captures.
    growing: bool = False  # More of its file may follow.


class Bundled(Struct, frozen=True, array_like=True):
    """A tiny file or a small append, in a bundle."""

    name: Name
    data: Annotated[bytes, Meta(max_length=BUNDLED_APPEND_BYTES)]
    parent: Parent | None = None
    growing: bool = False


class SendBundle(Call[list[Ack | None]], frozen=True):
    """Store, count and record small files under one lease, and end that. Send again those that get None."""

    role = "tap"
    ticket: bytes
    targets: Annotated[tuple[Target, ...], Meta(min_length=1, max_length=3)]
    files: Annotated[tuple[Bundled, ...], Meta(max_length=BUNDLE_FILES)]
    standing: bool = False  # The lease has ended. Its ticket and its targets serve again, if they still fit.
    separate: bool = False
