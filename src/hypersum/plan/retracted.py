"""The record of a file that an operator has taken out of a day. See journal/retractions.md."""

from msgspec import Struct

from hypersum.plan.receipt import Segment


def are_alike(name: str, other: str) -> bool:
    """Whether two names are the same, but for a compressor's ending."""
    return name in (other, other.rpartition(".")[0]) or other == name.rpartition(".")[0]


class Retracted(Struct, frozen=True, omit_defaults=True, gc=False):
    """One file of one tap in one day, with all its appends and its earlier and compressed readings."""

    id: str
    tap: str
    name: str
    head: bytes  # As in `Segment`.
    start: bytes
    # That of its longest reading comes last, after those of the readings that are too short for a `start`.
    identities: tuple[bytes, ...]
    packets: int  # That it added to the day.
    end: int = 0  # The packets of its longest reading, in all days.
    is_old: bool = False  # Its `head` and its identity are those of format 1: see `OldDigest`.
    other_days: tuple[str, ...] = ()
    other_names: tuple[str, ...] = ()  # Under which it was read before.
    paths: tuple[str, ...] = ()  # Where `build` read it.
    spared: tuple[bytes, ...] = ()  # The identities in its tap's other files that have its `start`.
    at_s: float = 0  # Of the operator's last word on it.
    life: int = 0  # The day's `deleted` at that time.
    turn: int = 0  # How many such words there have been. Each even one undoes the one before.
    is_counted: bool = False  # Only in a manifest: that snapshot has the file all the same.
    given_up: tuple[str, ...] = ()  # The other taps' equal files that the operator let go with it, by name.
    # Only in a catalog: the owners of the blobs that had it, if a history that has yet to be heard may too.
    held: tuple[str, ...] = ()

    @property
    def receipt(self) -> str:
        """The id of its longest reading, as messages give it."""
        return self.identities[-1].hex()

    @property
    def stands(self) -> bool:
        """Whether it has been retracted, and that hasn't been undone."""
        return self.turn % 2 == 1

    def has_name(self, name: str) -> bool:
        return any(are_alike(name, own) for own in (self.name, *self.other_names))

    def includes(self, segment: Segment) -> bool:
        """Whether a segment is this file, or a part of it."""
        # A receipt of statements has a file's `head` for its `start`, if that file is short.
        begins_so = bool(segment.start) and segment.start in (self.start, self.head)
        begins_so &= segment.identity not in self.spared
        is_same = segment.identity in self.identities or (begins_so and self.has_name(segment.name))
        return segment.tap == self.tap and is_same

    def begins_like(self, segment: Segment) -> bool:
        """Whether the two may share a beginning, whatever their taps and names."""
        return self.head == segment.head and (not self.start or segment.start in (self.start, b""))
