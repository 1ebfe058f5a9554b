"""What one history has acknowledged of a file that another has retracted meanwhile. No I/O.

An upload that equals a counted file leaves no receipt, only a note (`store/equals.py`). Its tap may have
removed it, so the restore must keep the file that it rests on. See journal/retractions.md.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from hypersum.plan import records
from hypersum.plan.retracted import Retracted
from hypersum.store import equals, retractions

OF_WORDS = (retractions.PREFIX, equals.PREFIX)


@dataclass(frozen=True)
class Words:
    """One history's records of a day under those prefixes."""

    entries: Mapping[str, bytes]
    common: Mapping[str, bytes]  # Those that all the histories once had.
    last: Mapping[str, Retracted]  # By id, the word of any history that stands after the restore.

    def _unknown_to(self, other: "Words", prefix: str) -> Iterator[bytes]:
        for key, value in self.entries.items():
            if key.startswith(prefix) and value not in (other.entries.get(key), self.common.get(key)):
                yield value

    def unheard_by(self, other: "Words") -> Sequence[Retracted]:
        """Return the last words on the files that it has retracted since they parted."""
        said = (records.decode(one, Retracted) for one in self._unknown_to(other, retractions.PREFIX))
        return [self.last[id_] for id_ in sorted({word.id for word in said if word.stands})]

    def needed_of(self, other: "Words") -> Sequence[Retracted]:
        """Return those of the other's on which an upload rests that only this one has acknowledged."""
        if not (files := other.unheard_by(self)):
            return []
        # The note that is left of a tap's repeats is new, but the upload that it names may not be.
        known = {one.name for some in (other.entries, self.common) for one in _notes(some) if one.is_repeat}
        notes = (records.decode(one, equals.Equal) for one in self._unknown_to(other, equals.PREFIX))
        return equals.needed((one for one in notes if one.file or one.name not in known), files)

    def undone_beside(self, other: "Words") -> bool:
        """Whether it has retracted a file and undone that, which the other has not been sent again."""
        undone = {word for word in self.unheard_by(other) if not word.stands}
        return bool(undone.difference(other.needed_of(self)))


def _notes(entries: Mapping[str, bytes]) -> Iterator[equals.Equal]:
    return (
        records.decode(value, equals.Equal) for key, value in entries.items() if key.startswith(equals.PREFIX)
    )
