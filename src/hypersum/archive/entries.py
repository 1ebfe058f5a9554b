"""What the names in an archive say: of versions, of their lives, and of the operator's word on those."""

import re
import time
from enum import StrEnum
from typing import NamedTuple, Self

import msgspec

from hypersum.plan import records
from hypersum.protocol.api import HeldDay, Version

_ENTRY = re.compile(
    r"([0-9]{4}-[0-9]{2}-[0-9]{2})_([0-9a-f]+-[0-9.]+)_v([0-9]+)_([0-9]+)_([0-9]+)_([0-9a-f]+)"
)
FENCE_ENDING = "-."  # Of the life of an entry that only earlier releases read: see `fences.py`.


class Entry(NamedTuple):
    """What an entry's name says. Those of one life of a day sort from old to new."""

    day: str
    life: str
    version: int
    written_ms: int
    packets: int
    digest: str  # Of its content, which is a `Version` as JSON.

    @property
    def name(self) -> str:
        return "{}_{}_v{}_{}_{}_{}".format(*self)

    @classmethod
    def of(cls, version: Version) -> Self:
        snapshot, digest = version.snapshot, records.digest(msgspec.json.encode(version)).hex()
        return cls(
            version.day, version.life, snapshot.version, time.time_ns() // 10**6, snapshot.packets, digest
        )

    def has_matrix_of(self, other: "Entry") -> bool:
        """Whether they differ at most in their caveats, and in their tables."""
        return (self.life, self.version, self.packets) == (other.life, other.version, other.packets)

    def covers(self, other: "Entry") -> bool:
        """Whether it is the other, though perhaps in another archive, or a later entry of its life."""
        is_later = self.version > other.version or (self.has_matrix_of(other) and self > other)
        return self.digest == other.digest or (self.life == other.life and is_later)

    @classmethod
    def parse(cls, name: str) -> Self | None:
        if not (m := _ENTRY.fullmatch(name)) or m[2].endswith(FENCE_ENDING):
            return None
        return cls(m[1], m[2], int(m[3]), int(m[4]), int(m[5]), m[6])


def entry_of(day: HeldDay) -> Entry | None:
    """Return the entry that a cluster's version of a day would have, or that it expired as."""
    return Entry.of(day.version) if day.version else Entry.parse(day.off_site)


def cluster_of(life: str) -> str:
    return life.partition("-")[0]


def trunk_of(life: str) -> str:
    """Return a life without the number of its branch."""
    return life.partition(".")[0]


def may_replace(new: Entry, origin: Entry | None, old: Entry, old_origin: Entry | None) -> bool:
    """Whether a deletion of `old`'s files may lie in the past of `new`. An origin is what one came back from.

    A life's number is the commit that emptied the day before it, or 0. It orders a cluster's lives, but says
    nothing of the age of files that have come back from some third life.
    """
    life, other = trunk_of(new.life), trunk_of(old.life)
    number, others = (int(one.partition("-")[2] or 0) for one in (life, other))
    source, old_source = (one and trunk_of(one.life) for one in (origin, old_origin))
    if cluster_of(life) == cluster_of(other) and old_source in (None, life, source):
        return number > others
    return number > 0 or source not in (None, other)


class Word(StrEnum):
    """What an operator has said of a life's matrix."""

    DELETED = "deleted"  # It was deleted in the cluster as wrong, and replaced.
    PASSED = "passed"  # Another life was chosen.
    WITHDRAWN = "withdrawn"  # It is wrong, and nothing has taken its place.
    CHOSEN = "chosen"


class Verdict(NamedTuple):
    """The name of an empty object that records such a word. Those of one matrix sort from old to new."""

    number: int
    word: Word
    entry: Entry

    @property
    def name(self) -> str:
        return f"{self.entry.name}_{self.number}_{self.word}"

    @classmethod
    def parse(cls, name: str) -> Self | None:
        found = re.fullmatch(rf"(.*)_([0-9]+)_({'|'.join(Word)})", name)
        entry = found and Entry.parse(found[1])
        return cls(int(found[2]), Word(found[3]), entry) if found and entry else None
