"""A run of changes to a map, joined into one that has the same effect."""

from collections.abc import Mapping, Sequence

from msgspec import Struct


class Changes(Struct, frozen=True):
    """First the prefixes are deleted, and then the values are put."""

    puts: Mapping[str, bytes] = {}
    deletes: tuple[str, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.puts or self.deletes)

    def then(self, puts: Mapping[str, bytes], deletes: Sequence[str]) -> "Changes":
        prefixes = tuple(deletes)
        kept = {key: value for key, value in self.puts.items() if not key.startswith(prefixes)}
        return Changes(kept | dict(puts), tuple(dict.fromkeys((*self.deletes, *prefixes))))
