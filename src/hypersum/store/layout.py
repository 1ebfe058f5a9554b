"""Where days and receipts are in the catalog.

Each receipt writes its day's record. So a cluster keeps a day's older versions on *shelves*, which are keys
of their own, and the record has only the numbers of the first and the last of those versions.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, groupby

from msgspec import Struct
from msgspec.structs import asdict, replace

from hypersum.errors import InvariantError
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import Day, Share, Snapshot
from hypersum.plan.receipt import Receipt, Segment

DAYS, RECEIPTS = "day/", "receipt/"
RESENT = "resent/"  # The bytes of a re-send that stand in for a receipt's own, until the day has let them go.
SHELVES = "versions/"
FOLDER_TAPS = "folder-tap/"
SHELF_VERSIONS, RECORD_SNAPSHOTS = 32, 3
SHARES_A_KEY = 250


class FolderTap(Struct, frozen=True, omit_defaults=True):
    """What a `build` folder has been told of a tap. A cluster has `api.Tap` for that."""

    writers: int = 1
    mirror: bool = False
    retired_after: str = ""  # Its last day, once the operator has retired it. No later day misses it.


def folder_taps(entries: Mapping[str, bytes]) -> dict[str, FolderTap]:
    """Decode the entries under `FOLDER_TAPS`, by the taps' names."""
    return {key.removeprefix(FOLDER_TAPS): records.decode(entries[key], FolderTap) for key in sorted(entries)}


def day_key(day: str) -> str:
    return DAYS + day


def receipts_prefix(day: str) -> str:
    return f"{RECEIPTS}{day}/"


def receipt_key(day: str, number: int) -> str:
    return f"{receipts_prefix(day)}{number:09}"


def without_receipts(changes: Changes) -> Changes:
    puts = {key: value for key, value in changes.puts.items() if not key.startswith(RECEIPTS)}
    return Changes(puts, changes.deletes)


def shares_prefix(day: str) -> str:
    return f"{receipts_prefix(day)}shares/"


def share_runs(day: str, snapshot: Snapshot, shares: Sequence[tuple[int, Share]]) -> dict[str, object]:
    """Return by key what a weak snapshot has changed. No key counts until the day's record names it."""
    prefix, starts = shares_prefix(day) + snapshot.manifest.digest.hex(), range(0, len(shares), SHARES_A_KEY)
    return {f"{prefix}-{at:09}": shares[at : at + SHARES_A_KEY] for at in starts}


def resent_prefix(day: str) -> str:
    return f"{RESENT}{day}/"


def resent_key(day: str, number: int) -> str:
    return f"{resent_prefix(day)}{number:09}"


def shelves_prefix(day: str) -> str:
    return f"{SHELVES}{day}/"


def _first_version(day: Day) -> int:
    return next((at for at, snapshot in enumerate(day.snapshots) if snapshot.version), 0)


def split(day: Day) -> tuple[Day, tuple[Snapshot, ...]]:
    """Return its record, which has all that its receipts and its next round need, and the other versions."""
    snapshots, start = day.snapshots, _first_version(day)
    solid = next((at for at in reversed(range(len(snapshots))) if not snapshots[at].weak), 0)
    old = snapshots[start : max(0, min(solid, len(snapshots) - RECORD_SNAPSHOTS))]
    if not (old and old[0].version):
        return day, ()
    kept = snapshots[:start] + snapshots[start + len(old) :]
    return replace(day, snapshots=kept, shelved=(old[0].version, old[-1].version)), old


def shelves(day: str, versions: Sequence[Snapshot]) -> dict[str, tuple[Snapshot, ...]]:
    runs = groupby(versions, lambda snapshot: snapshot.version // SHELF_VERSIONS)
    return {f"{shelves_prefix(day)}{number:09}": tuple(run) for number, run in runs}


def prefixes_up_to(day: str, last: int) -> list[str]:
    """Return a few prefixes that match just the keys of receipts 0 to `last`."""
    end, start = receipt_key(day, last + 1), len(receipts_prefix(day))
    return [end[:at] + str(digit) for at in range(start, len(end)) for digit in range(int(end[at]))]


def days(entries: Mapping[str, bytes]) -> dict[str, Day]:
    """Those lack their older versions, unless their shelves are among the entries."""
    keys = sorted(key for key in entries if key.startswith((DAYS, SHELVES)))
    found = {k.removeprefix(DAYS): records.decode(entries[k], Day) for k in keys if k.startswith(DAYS)}
    shelved = defaultdict[str, list[Snapshot]](list)
    for key in keys:
        if key.startswith(SHELVES):
            shelved[key.split("/")[1]] += records.decode(entries[key], tuple[Snapshot, ...])
    return {name: _joined(day, shelved[name]) for name, day in found.items()}


def _joined(record: Day, versions: Sequence[Snapshot]) -> Day:
    """The record decides, since a journal with a gap may leave a shelf that is older than it."""
    if not record.shelved:
        return record
    (first, last), at, own = record.shelved, _first_version(record), record.snapshots
    old = (snapshot for snapshot in versions if first <= snapshot.version <= last)
    return replace(record, snapshots=(*own[:at], *old, *own[at:]), shelved=None)


def each_receipt(day: Day, lists: Sequence[bytes], entries: Mapping[str, bytes]) -> Iterator[Receipt]:
    """Decode a day's receipts one by one: the archived from its snapshot's `lists`, then the catalog's."""
    return records.with_voids(receipts_and_voids(day, lists, entries))


def receipts_and_voids(
    day: Day, lists: Sequence[bytes], entries: Mapping[str, bytes]
) -> Iterator[Receipt | int]:
    """The same, with each run of void receipts as its length."""
    listed, number = chain.from_iterable(map(records.each_item, lists)), 0
    credits, shares = dict(day.credits), dict[int, Share]()
    for key in day.shares:
        if key not in entries:
            raise InvariantError(f"{day.day}: the catalog has lost {key}")
        shares.update(records.decode(entries[key], list[tuple[int, Share]]))
    while number < day.receipts:
        receipt = next(listed, None) if number < day.archived else None
        if isinstance(receipt, int):
            yield (count := min(receipt, day.archived - number))
            number += count
            continue
        number += 1
        if receipt is None:
            if (data := entries.get(receipt_key(day.day, number))) is None:
                raise InvariantError(f"{day.day}: the catalog has lost receipt {number}")
            receipt = records.decode(data, Receipt)
        receipt = receipt.credited_to(credits[number]) if number in credits else receipt
        receipt = replace(receipt, **asdict(shares[number])) if number in shares else receipt
        resent = entries.get(resent_key(day.day, number))
        yield receipt.relocated(records.decode(resent, Segment)) if resent else receipt
