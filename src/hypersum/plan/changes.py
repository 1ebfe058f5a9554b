"""A run of changes to a map, joined into one that has the same effect."""

from collections.abc import Mapping

from msgspec import Struct


class Changes(Struct, frozen=True):
    """First the prefixes are deleted, and then the values are put."""

    puts: Mapping[str, bytes] = {}
    deletes: tuple[str, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.puts or self.deletes)

    def then(self, later: "Changes") -> "Changes":
        kept = {key: value for key, value in self.puts.items() if not key.startswith(later.deletes)}
        return Changes(kept | dict(later.puts), tuple(dict.fromkeys((*self.deletes, *later.deletes))))
