"""A day's table as its records describe it: its taps' numbers, its check, and the columns that a day lacks.

The table has a manifest of its own, with the one period `WHOLE_DAY`. `work/table.py` adds to it.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import astuple

from hypersum.errors import InvariantError
from hypersum.matrix.keys import Section
from hypersum.matrix.table import factor
from hypersum.periods import WHOLE_DAY
from hypersum.plan.manifest import Manifest, Period, Totals
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.snapshot import expected_totals, require_all_keys

# What a question may need beyond the links. The matrices of releases 0.7.0 to 0.10.0 have the first two.
OLD_COLUMNS = "bytes", "services"
NEW_COLUMNS = "taps", "opens", "accepts", "services by hour", "minutes", "quiet minutes"
# Each word of `Table.without`, and what goes with it.
THINNED = {
    "quiet minutes": ("quiet minutes",),
    "minutes": ("minutes", "quiet minutes"),
    "hours": ("hours", "services by hour"),
}
_REBUILD = "`hypersum rebuild` adds them from kept captures"


def tap_names(known: Sequence[str], new: Iterable[Receipt]) -> tuple[str, ...]:
    """Return the names of a table's taps from number 1 on, once it has these receipts too."""
    return tuple(dict.fromkeys((*known, *(receipt.tap for receipt in new if receipt is not VOID))))


def added(totals: Iterable[Totals]) -> Totals:
    """Return their sum, modulo 2^64."""
    return Totals(*(sum(column) % 2**64 for column in zip(*map(astuple, totals), strict=True)))


def totals_by_tap(names: Sequence[str], receipts: Iterable[Receipt]) -> dict[str, Totals]:
    """Return what the receipts add to a table with these taps. An older receipt adds only its packets."""
    sums = defaultdict[tuple[str, int], list[int]](lambda: [0, 0, 0, 0])
    for receipt in receipts:
        for hour in receipt.hours:
            own = sums[receipt.tap, hour.epoch_hour % 24]
            own[0] += hour.packets
            own[1] += hour.rows_print or 0
            own[2] += hour.taps_print or 0
            own[3] += hour.destinations_print or 0
    numbers, found = {name: at for at, name in enumerate(names, 1)}, defaultdict[str, list[Totals]](list)
    for (name, time), (packets, rows, taps, destinations) in sums.items():
        if name not in numbers:
            raise InvariantError(f"the table lacks the tap {name}, which a receipt has")
        tap, of_rows = factor(numbers[name]), factor(numbers[name], time)
        found[name].append(Totals(packets, rows * of_rows, packets, taps * tap, destinations * tap))
    return {name: added(own) for name, own in found.items()}


def with_stand_ins(
    day: str, thinned: Mapping[str, Totals], names: Sequence[str], pairs: Sequence[tuple[Receipt, Receipt]]
) -> dict[str, Totals]:
    """Return a table's `thinned`, given receipts as listed and as added once some stood in for lost ones.

    The rows of a lost capture then have the tap of the capture that they were read from.
    """
    if not pairs:
        return dict(thinned)
    listed, counted = zip(*pairs, strict=True)
    if expected_totals(listed, {}) != expected_totals(counted, {}):
        raise InvariantError(f"{day}: the captures that stand in for a lost one have other packets")
    before, now = totals_by_tap(names, listed), totals_by_tap(names, counted)
    has_prints = all(hour.has_prints for receipt in listed for hour in receipt.hours)
    found = dict(thinned)
    for tap in names:
        less = Totals(*(-one for one in astuple(now.get(tap, Totals()))))
        fall = added((before.get(tap, Totals()), less))
        fall = fall if has_prints else Totals(fall.packets, minute_packets=fall.minute_packets)
        found[tap] = added((found.get(tap, Totals()), fall))
    return {tap: totals for tap, totals in found.items() if totals != Totals()}


def totals_of(sums: Iterable[tuple[Section, int, int, int]], *, by_destination: bool = False) -> Totals:
    """Return the totals of some of a table's `Sums`, with its rows in one orientation."""

    def own(section: Section, _: int, packets: int, fingerprint: int) -> Totals:
        if section is Section.TAP_MINUTES:
            return Totals(minute_packets=packets, taps=fingerprint)
        if section.has_minutes:
            return Totals(destinations=fingerprint)
        is_counted = section is Section.UNADDRESSED_ROWS or section.by_destination == by_destination
        return Totals(packets, fingerprint) if is_counted else Totals()

    return added(own(*one) for one in sums)


def stored_totals(periods: Mapping[int, Period], *, by_destination: bool = False) -> Totals:
    """Return the totals of a table's tiles, as its pages have them."""
    each = (sums for period in periods.values() for band in period.bands for sums in band.sums)
    return totals_of(each, by_destination=by_destination)


def check(day: str, manifest: Manifest, receipts: Sequence[Receipt]) -> None:
    """Raise unless a table's manifest is whole, and holds just these receipts, less what was thinned away.

    If one of them is older than release 0.11.0, only packets are compared.
    """
    receipts = [receipt for receipt in receipts if receipt.hours]  # Most of a day of appends are void.
    expected = added(totals_by_tap(manifest.tap_names, receipts).values())
    has_prints = all(hour.has_prints for receipt in receipts for hour in receipt.hours)
    require_totals(day, manifest.periods, expected, added(manifest.thinned.values()), has_prints=has_prints)


def require_totals(
    day: str, periods: Mapping[int, Period], expected: Totals, thinned: Totals, *, has_prints: bool = True
) -> None:
    """Raise unless a table's tiles cover all keys, and with `thinned` come to what is expected."""
    if periods.keys() - {WHOLE_DAY}:
        raise InvariantError(f"{day}: the table has periods {sorted(periods)}")
    for period in periods.values():
        require_all_keys(f"the table of {day}", period)
    for by_destination in False, True:
        found = added((stored_totals(periods, by_destination=by_destination), thinned))
        are_packets_right = (found.packets, found.minute_packets) == (expected.packets,) * 2
        if not (found == expected if has_prints else are_packets_right):
            raise InvariantError(f"{day}: the table's tiles have {found}, but the receipts {expected}")


def may_come(manifest: Manifest) -> bool:
    """Whether waiting may bring a snapshot the columns that it lacks."""
    own = manifest.table or manifest.measured
    return bool(own and not (manifest.is_whole or own.lacks or manifest.left_out))


def lacking(manifest: Manifest) -> dict[str, str]:
    """Return each column that a snapshot lacks now, with a whole sentence that says why.

    The keys are among OLD_COLUMNS, NEW_COLUMNS and "hours".
    """
    day, table = manifest.day, manifest.table
    if not manifest.is_whole:
        return {column: _why_not_whole(manifest, column) for column in (*OLD_COLUMNS, *NEW_COLUMNS)}
    found = {
        column: f"{day} has no {column}, since they were thinned away to save room"
        for word in (table.without if table else ())
        for column in THINNED[word]
    }
    if not table or table.after:
        cause = f"a release before 0.11.0 counted {'some of ' * bool(table)}it"
        found |= {column: f"{day} has no {column}, since {cause}: {_REBUILD}" for column in NEW_COLUMNS}
    return found


def _why_not_whole(manifest: Manifest, column: str) -> str:
    day, own = manifest.day, manifest.table or manifest.measured
    if may_come(manifest):
        return f"the {column} of {day} are still being added up"
    if own and manifest.left_out:
        return f"{day} has no {column} while a salvage leaves captures out"
    if own:
        return f"{day} has no {column}, since {own.lacks}: {_REBUILD}"
    return (
        f"{day} has no {column}, since an earlier release made it, or it was replaced before they came: "
        f"read its newest version. If this is the newest, {_REBUILD}"
    )
