"""Whose unproven word shows that the catalog has lost a commit. Part of `State`, with no I/O.

A disk has no proof of what it saw before its site signed commits, and it may be the only witness of a loss.
So a worker's key is believed until all its nodes have followed a catalog that signs. The catalog records
that, and so whatever it can lose afterwards has a proof. journal/signed-commits.md has the design.
"""

from collections.abc import Collection, Iterator, Mapping

from hypersum.control.state.events import Effect, Stage
from hypersum.control.state.tables import under
from hypersum.protocol.api import Member
from hypersum.protocol.tls_names import key_host

PROVING = "state/proving-keys"


def key_of(member: Member) -> str:
    """Name an enrolled node's key, which is all that it can't choose."""
    return f"{key_host(member.address)}/{member.enrolled_s}"


class Claims:
    def __init__(self, entries: Mapping[str, bytes]) -> None:
        (self._proving,) = under(entries, PROVING, frozenset[str]) or [frozenset[str]()]
        self.doubted: dict[str, str] = {}  # The nodes whose claims aren't believed, with their keys.
        self._following: set[str] = set()
        self._has_news = False

    def is_believed(self, member: Member) -> bool:
        """Two machines' words are believed together."""
        key = key_of(member)
        return key not in self._proving or any(other != key for other in self.doubted.values())

    def on_following(self, node: str) -> None:
        self._has_news |= node not in self._following
        self._following.add(node)

    def on_join(self, node: str) -> None:
        self._following.discard(node)  # It may have another disk or key.

    def on_beat_end(self, members: Collection[Member]) -> Iterator[Effect]:
        if self._has_news:
            self._has_news = False
            enrolled = [member for member in members if member.enrolled_s and not member.drained]
            believed = {key_of(m) for m in enrolled if m.control or m.id not in self._following}
            yield from self._put(self._proving | {*map(key_of, enrolled)} - believed)

    def on_trusted(self) -> Iterator[Effect]:
        self._following -= self.doubted.keys()
        yield from self._put(self._proving.difference(self.doubted.values()))

    def _put(self, keys: frozenset[str]) -> Iterator[Effect]:
        if keys != self._proving:
            self._proving = keys
            yield Stage({PROVING: sorted(keys)})
