"""What the coordinator asks of nodes to keep placement true, as MessagePack."""

from collections.abc import Iterable
from itertools import groupby

from msgspec import Struct, field

from hypersum.periods import DAY_S, start_s
from hypersum.plan.stored import Stripe
from hypersum.protocol.api import Call, Signed


class ListSections(Call[list[str]], frozen=True):
    """Return the sections in which a node has blobs: see `blob_names.section_of`."""

    skipped: tuple[tuple[str, str], ...] = ()  # The first and the last of each run of days to leave out.

    @classmethod
    def without(cls, days: Iterable[str]) -> "ListSections":
        runs = groupby(enumerate(sorted(days)), lambda pair: start_s(pair[1]) // DAY_S - pair[0])
        return cls(tuple((run[0][1], run[-1][1]) for run in (list(pairs) for _, pairs in runs)))

    def wanted(self, sections: Iterable[str]) -> list[str]:
        return sorted(name for name in set(sections) if not any(lo <= name <= hi for lo, hi in self.skipped))


class ListQuarantine(Call[list[str]], frozen=True):
    """Return the names of a folder's blobs that have failed their checksums on this node."""

    folder: str


class Stock(Struct, frozen=True, gc=False):
    sizes: dict[str, int]  # By blob. One that can't be read has 0.
    verified: frozenset[str] = frozenset()  # Those that a `Want` has lately had read or written whole.
    stuck: frozenset[str] = frozenset()  # Blobs and folders that can't be looked at, so `sizes` lacks them.
    read: frozenset[str] = frozenset()  # Those of `Survey.to_read` that have been read by now, and are sound.
    serial: str = ""  # A `Remove` must repeat it. Unlike a ticket, it can't be brought back by a relay.


class Survey(Call[Stock], frozen=True):
    """List a node's blobs. From then on it takes no `Remove` that follows from an earlier survey."""

    term_id: str
    ticket: str  # A worker's survey has none, and leaves the last one in force.
    sections: tuple[str, ...] | None  # None means all.
    # Days whose blobs it is to read and check, each with whether somebody waits. It goes on after the reply.
    to_read: dict[str, bool] = field(default_factory=dict)


class Remove(Signed[None], frozen=True):
    term_id: str
    ticket: str
    blobs: tuple[str, ...]
    serial: str = ""


class Vouch(Call[tuple[bytes, bytes]], frozen=True):
    """Answer an encoded call, and return the encoded reply with a signature: see `node/vouching.py`."""

    endpoint: str  # Of the node that is to answer, since those of one machine share a key.
    nonce: bytes  # So that no earlier reply passes for this one.
    question: str  # The call's route.
    body: bytes


class Want(Struct, frozen=True, array_like=True, gc=False):
    """That a node has a sound copy of a blob: it checks the one that it has, or gets one."""

    blob: str
    size: int
    sources: tuple[str, ...]  # The nodes that have it.
    urgent: bool  # Redundancy is lacking. Otherwise the blob is only moving.
    stripe: Stripe | None = None  # Of which it is shard `index`, if it has to be worked out from the others.
    index: int = 0
    makes_room: bool = False  # Captures can't go without it, so it may take more of a full disk.


class Repair(Call[None], frozen=True):
    """Queue work, which the node does at its own pace. Its reports say how much is left."""

    wants: tuple[Want, ...]
