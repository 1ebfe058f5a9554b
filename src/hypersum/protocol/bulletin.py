"""The part of the catalog that every node needs, and how a node that has most of it gets the rest.

Sending the whole roster to every node at each change would cost nodes times nodes. So each member
carries the number of the bulletin that last changed it, and any node can tell another what is new.
"""

from collections.abc import Iterable
from itertools import zip_longest

from msgspec import Struct
from msgspec.structs import replace

from hypersum.protocol.api import Member, Token
from hypersum.protocol.witness import Lineage


class Grant(Struct, frozen=True):
    token: Token
    digest: bytes  # SHA-256 of its secret.


class Bulletin(Struct, frozen=True):
    id: str  # `<reign>-<number>`. Within a reign, numbers go up and members are never dropped.
    members: tuple[Member, ...]  # In the order of joining.
    grants: tuple[Grant, ...]
    lineage: Lineage
    # For each member, a number since which it is unchanged. A node of release 0.1.0 sends none.
    stamps: tuple[int, ...] = ()
    partial: bool = False  # It leaves out the members that the asker has right.

    def since(self, known: str) -> "Bulletin":
        """Return what a node lacks that has the bulletin named `known`, or none."""
        (reign, number), (known_reign, known_number) = _parse(self.id), _parse(known)
        if known_reign != reign or known_number > number:
            return self
        return self._with([pair for pair in self._stamped() if pair[1] > known_number], partial=True)

    def completed(self, known: "Bulletin") -> "Bulletin":
        """Undo `since(known.id)`."""
        pairs = {pair[0].id: pair for bulletin in (known, self) for pair in bulletin._stamped()}
        return self._with(list(pairs.values()), partial=False)

    def _stamped(self) -> Iterable[tuple[Member, int]]:
        return zip_longest(self.members, self.stamps, fillvalue=_parse(self.id)[1])  # type: ignore[arg-type]

    def _with(self, pairs: list[tuple[Member, int]], *, partial: bool) -> "Bulletin":
        members, stamps = tuple(member for member, _ in pairs), tuple(stamp for _, stamp in pairs)
        return replace(self, members=members, stamps=stamps, partial=partial)


def _parse(name: str) -> tuple[str, int]:
    reign, _, number = name.rpartition("-")
    return reign, int(number or 0)
