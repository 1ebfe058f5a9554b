"""A run of changes to a map, joined into one that has the same effect."""

from collections.abc import Iterable, Mapping

from msgspec import Struct


class Changes(Struct, frozen=True):
    """First the prefixes are deleted, and then the values are put."""

    puts: Mapping[str, bytes] = {}
    deletes: tuple[str, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.puts or self.deletes)

    @property
    def size(self) -> int:
        return size_of(self.puts) + sum(map(len, self.deletes))

    def then(self, later: "Changes") -> "Changes":
        return in_turn((self, later))


def size_of(entries: Mapping[str, bytes]) -> int:
    return sum(map(len, entries)) + sum(map(len, entries.values()))


def in_turn(run: Iterable[Changes]) -> Changes:
    puts, deletes = dict[str, bytes](), dict[str, None]()
    for one in run:
        if one.deletes:
            puts = {key: value for key, value in puts.items() if not key.startswith(one.deletes)}
            deletes |= dict.fromkeys(one.deletes)
        puts.update(one.puts)
    return Changes(puts, tuple(deletes))
