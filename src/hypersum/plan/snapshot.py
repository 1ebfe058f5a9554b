"""What a band's lead returns, and the check that refuses a snapshot that doesn't add up to its receipts."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from hypersum.capture.census import Kind
from hypersum.errors import InvariantError
from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan.manifest import BandPage, Page, Period, TapHours
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import Ref


class Level(Struct, frozen=True):
    """What one level of a band's tree did."""

    tasks: int
    ended_s: float  # Since the band started.
    half_s: float = 0  # When half of its tasks had ended.
    weight: int = 0  # Of all its tasks,
    most_weight: int = 0  # and of those of the worker that did most.


class BandResult(Struct, frozen=True):
    pages: dict[int, Page] = {}
    levels: tuple[Level, ...] = ()
    attempts: int = 0
    lost: Ref | None = None  # Instead of all that: a leaf, an old tile or a page that didn't answer.
    stored: dict[int, BandPage] = {}  # Once they are stored, `pages` has short summaries and no tiles.
    holders: frozenset[tuple[str, ...]] = frozenset()  # Those of each new tile.
    slowest: dict[str, float] = {}  # As in `FirstClose`.


def expected_totals(
    receipts: Iterable[Receipt], base: Mapping[int, Page | Period], kind: Kind = Kind.PACKETS
) -> dict[int, tuple[int, int]]:
    """Return the total and the fingerprint that each period must have. Services hold packets and bytes."""
    packets, fingerprints = Counter[int](), Counter[int]()
    for period, page in base.items():
        packets[period], fingerprints[period] = page.total(False)
    for receipt in receipts:
        for hour in receipt.hours:
            for period in (WHOLE_DAY,) if kind is Kind.SERVICES else (hour.epoch_hour % 24, WHOLE_DAY):
                if kind is not Kind.BYTES:
                    packets[period] += hour.packets
                    fingerprints[period] += hour.fingerprint
                if kind is not Kind.PACKETS:
                    packets[period] += hour.bytes or 0
                    fingerprints[period] += hour.bytes_fingerprint
    return {period: (packets[period], fingerprints[period] % 2**64) for period in packets if packets[period]}


def check(
    day: str,
    pages: Mapping[int, Page | Period],
    receipts: Iterable[Receipt],
    base: Mapping[int, Page | Period] = {},
    kind: Kind = Kind.PACKETS,
    *,
    has_hours: bool = True,
) -> None:
    """Raise unless every period is whole, and holds just `base` and the receipts, in both orientations."""
    expected = expected_totals(receipts, base, kind)
    expected = expected if has_hours else {WHOLE_DAY: expected[WHOLE_DAY]}
    if expected.keys() != pages.keys():
        raise InvariantError(f"{day}: receipts have periods {sorted(expected)}, and tiles {sorted(pages)}")
    for period, page in pages.items():
        name = day if period == WHOLE_DAY else f"{day} hour {period}"
        require_all_keys(name, page)
        for by_destination in False, True:
            if (found := page.total(by_destination)) != expected[period]:
                raise InvariantError(
                    f"{name}: {kind.name.lower()} and fingerprint are {found} in the tiles "
                    f"but {expected[period]} in the receipts"
                )


def require_all_keys(name: str, page: Page | Period) -> None:
    """Raise unless each key lies in just one of a period's ranges."""
    ranges = page.ranges()
    if [FIRST, *(hi for _, hi in ranges)] != [*(lo for lo, _ in ranges), LAST]:
        raise InvariantError(f"{name}: the tiles leave a gap or overlap")


def has_tap_hours(taps: Mapping[str, TapHours], receipts: Sequence[Receipt]) -> bool:
    """Releases before 0.6.0 counted a file for each longer copy and for no append. Rounds add to that."""
    own, most = tap_hours(receipts), Counter(r.tap for r in receipts if not r.segment.parent or _begins(r))
    least = Counter(r.tap for r in receipts if r is not VOID and not r.segment.parent and _begins(r))
    # Release 0.10.0 also listed a tap that had only told of drops.
    taps = {tap: hours for tap, hours in taps.items() if tap in own or not most[tap] or any(hours.packets)}
    return own.keys() == taps.keys() and all(
        own[tap].packets == hours.packets and least[tap] <= hours.files <= most[tap]
        for tap, hours in taps.items()
    )


def _begins(receipt: Receipt) -> bool:
    """Whether it has its file's first packets of its day."""
    if parent := receipt.segment.parent:
        return not dict(parent.days).keys() >= {*receipt.segment.days}
    return receipt.first == 0 < receipt.segment.end


def tap_hours(receipts: Iterable[Receipt], base: Mapping[str, TapHours] = {}) -> dict[str, TapHours]:
    packets = defaultdict(lambda: [0] * 24, {tap: list(hours.packets) for tap, hours in base.items()})
    files = Counter({tap: hours.files for tap, hours in base.items()})
    for receipt in (receipt for receipt in receipts if receipt is not VOID):
        if not receipt.segment.end and receipt.segment.census.stated:
            continue  # A tap that has told only of drops is still missing from the day.
        files[receipt.tap] += _begins(receipt)
        hours = packets[receipt.tap]
        for hour in receipt.hours:
            hours[hour.epoch_hour % 24] += hour.packets
    return {tap: TapHours(tuple(packets[tap]), files[tap]) for tap in sorted(packets)}
