"""The cluster view: the part of the catalog that every node needs, and how a node keeps up with it.

Sending all of it to every node at each change, or at each change of coordinator, would cost nodes times
nodes. So each member and group carries the number of the view that last changed it, and any node can
tell another what is new. A checksum catches the rare asker whose view comes from another history.
"""

import zlib
from collections.abc import Container, Iterable, Sequence
from operator import attrgetter
from typing import TypeVar

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hypersum.protocol.api import Group, Member, Token
from hypersum.protocol.witness import Lineage

E = TypeVar("E", Member, Group)
MARK_BYTES = 6


class Grant(Struct, frozen=True):
    token: Token
    digest: bytes  # SHA-256 of its secret.
    term_id: str = ""  # The term that made it, unless that release left no tombstone of a revoked token.

    @property
    def is_revocation(self) -> bool:
        """Whether it ends a machine's keys: see `Token.revoking`."""
        return self.token.role == "node"


def revocations_in(grants: Iterable[Grant]) -> set[Grant]:
    return {grant for grant in grants if grant.is_revocation}


class Tokens(Struct, frozen=True):
    """What a disk remembers of the tokens, so that a revocation outlasts the loss of its record."""

    admins: tuple[Grant, ...]  # With the revocations of machines, which a lost catalog needs as much.
    marks: bytes  # The start of every token's digest.
    signature: bytes = b""  # A coordinator's, at an enrolled site.

    @classmethod
    def of(cls, grants: Sequence[Grant], signature: bytes = b"") -> "Tokens":
        admins = tuple(grant for grant in grants if grant.token.role in ("admin", "node"))
        return cls(admins, b"".join(grant.digest[:MARK_BYTES] for grant in grants), signature)

    @property
    def revocations(self) -> set[Grant]:
        return revocations_in(self.admins)

    def has(self, grant: Grant) -> bool:
        starts = range(0, len(self.marks), MARK_BYTES)
        return any(self.marks.startswith(grant.digest[:MARK_BYTES], start) for start in starts)


class View(Struct, frozen=True):
    term_id: str
    number: int  # It rises, from one term to the next too.
    members: tuple[Member, ...]  # By id, as are the groups. Neither is ever dropped.
    groups: tuple[Group, ...]
    grants: tuple[Grant, ...]
    lineage: Lineage
    checksum: int = 0  # Of all members and groups, even where only some are given.

    def sealed(self) -> "View":
        view = replace(self, members=_by_id(self.members), groups=_by_id(self.groups))
        return replace(view, checksum=xxh3_64_intdigest(msgspec.msgpack.encode((view.members, view.groups))))

    def encode(self) -> bytes:
        return zstandard.compress(msgspec.msgpack.encode(self), 3)

    @classmethod
    def decode(cls, data: bytes) -> "View":
        return msgspec.msgpack.decode(zstandard.decompress(data), type=cls)

    def since(self, known: int) -> "View":
        """Return what a node lacks that has the view with this number, or none if that is 0."""
        return replace(
            self,
            members=tuple(member for member in self.members if member.changed > known or not known),
            groups=tuple(group for group in self.groups if group.changed > known or not known),
        )

    def completed(self, known: "View") -> "View | None":
        """Undo `since(known.number)`, or return None if `known` is not a past of this view."""
        if self.checksum == known.checksum:  # As after a change of coordinator, on every node at once.
            return replace(self, members=known.members, groups=known.groups)
        whole = replace(self, members=known.members + self.members, groups=known.groups + self.groups)
        return sealed if (sealed := whole.sealed()).checksum == self.checksum else None

    def pack(self, *sets: Container[str]) -> bytes:
        """Encode up to eight sets of members in a few bytes, even if a whole zone is in one."""
        flags = bytearray(len(self.members))
        for bit, nodes in enumerate(sets):
            for index in (i for i, member in enumerate(self.members) if member.id in nodes) if nodes else ():
                flags[index] |= 1 << bit
        return zlib.compress(flags)

    def unpack(self, packed: bytes, count: int) -> Sequence[frozenset[str]]:
        flagged = [pair for pair in zip(zlib.decompress(packed), self.members, strict=True) if pair[0]]
        return [frozenset(member.id for flags, member in flagged if flags >> bit & 1) for bit in range(count)]


def _by_id(entries: Iterable[E]) -> tuple[E, ...]:
    """Of two with one id, the later stands."""
    return tuple(sorted({entry.id: entry for entry in entries}.values(), key=attrgetter("id")))
