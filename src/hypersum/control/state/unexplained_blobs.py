"""Blobs that no record names, and that are kept all the same until an operator discards them.

What a restore or the migration can't explain may be the last copy of an acknowledged capture. Its records
here are journalled, and a restore joins those of all histories.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec import Struct

from hypersum.plan import records
from hypersum.protocol.copies import Unexplained
from hypersum.store.blob_names import JOURNAL, epoch_of, folder_of, owner_of
from hypersum.store.commits import Commits

UNEXPLAINED = "spared/"  # The prefix that stored catalogs have.
OWNERS_A_RECORD = 20_000


class _Record(Struct, frozen=True):
    reason: str
    owners: tuple[str, ...] = ()
    below: int = 0
    unread: int | None = None


def unexplained_entries(
    reason: str, owners: Iterable[str] = (), *, below: int = 0, unread: int | None = None
) -> dict[str, bytes]:
    """Return catalog entries that keep blobs. The same arguments give the same keys, so a repeat is harmless.

    `reason` tells the operator what they are. Every blob of the `owners` is kept. With `below`, so are those
    of each owner with a lower epoch, unless the catalog is seen to name that owner. A restore takes all
    that the old journal says into the new one, so it keeps that only from the epoch that is `unread`.
    """
    names = sorted(set(owners))
    runs = [tuple(names[at : at + OWNERS_A_RECORD]) for at in range(0, len(names), OWNERS_A_RECORD)]
    found = [_Record(reason, run) for run in runs] + [_Record(reason, below=below, unread=unread)] * bool(
        below
    )
    return {f"{UNEXPLAINED}{records.digest(data).hex()}": data for data in map(records.encode, found)}


class UnexplainedBlobs:
    def __init__(self, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self._commits, self._records = commits, dict[str, _Record]()
        self._named: set[str] = set()  # Owners that are explained, since the catalog has named them.
        self._sizes: dict[str, Counter[str]] = {}  # By section and record.
        self._take({key: value for key, value in entries.items() if key.startswith(UNEXPLAINED)})

    def _take(self, entries: Mapping[str, bytes]) -> None:
        self._records |= {k.removeprefix(UNEXPLAINED): records.decode(v, _Record) for k, v in entries.items()}
        self._by_owner = {owner: id_ for id_, record in self._records.items() for owner in record.owners}
        self._below, self._below_id = max(
            ((r.below, id_) for id_, r in self._records.items()), default=(0, "")
        )

    def add(self, reason: str, owners: Iterable[str] = (), *, below: int = 0) -> None:
        """Call it before staging the change that leaves blobs without a name. See `unexplained_entries`."""
        for key, value in (entries := unexplained_entries(reason, owners, below=below)).items():
            self._commits.stage_encoded({key: value})
        self._take(entries)

    def discard(self, ids: Collection[str]) -> None:
        for id_ in self._records.keys() & ids:
            del self._records[id_]
            self._commits.stage({}, [UNEXPLAINED + id_])
        self._take({})

    @property
    def goes_by_names(self) -> bool:
        """Whether it must be told of every blob that the catalog names."""
        return bool(self._below)

    def note_named(self, blob: str) -> None:
        if self._below and epoch_of(owner := owner_of(blob)) < self._below:
            self._named.add(owner)

    def keeping(self, blob: str) -> str | None:
        """Return the id of a record that keeps a blob which the catalog doesn't name."""
        if (owner := owner_of(blob)) in self._by_owner:
            return self._by_owner[owner]
        if (epoch := epoch_of(owner)) >= self._below or owner in self._named:
            return None
        if folder_of(blob) != JOURNAL:
            return self._below_id
        unread = ((id_, r) for id_, r in self._records.items() if r.unread is not None)
        return next((id_ for id_, r in unread if (r.unread or 0) <= epoch < r.below), None)

    def record_section(self, section: str, sizes: Counter[str]) -> None:
        self._sizes[section] = sizes
        if not sizes:
            del self._sizes[section]

    @property
    def may_exist(self) -> bool:
        return bool(self._records)

    def sections(self) -> Collection[str]:
        return self._sizes.keys()

    def report(self) -> tuple[Unexplained, ...]:
        sizes = sum(self._sizes.values(), Counter[str]())
        return tuple(
            Unexplained(id_, record.reason, len(record.owners), sizes[id_])
            for id_, record in sorted(self._records.items())
        )
