"""What a reader must know before trusting a day. Every command, export, array and page gets it from here."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.receipts import Receipts
from hypersum.analysis.selection import Selection
from hypersum.analysis.threads import each
from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import HypersumError
from hypersum.forks import Lock
from hypersum.periods import DAY_S, start_s
from hypersum.plan.coverage import Coverage
from hypersum.plan.manifest import Gap, Manifest, ReceiptList
from hypersum.store.source import Source

Kind = Literal[
    "so_far",
    "unfinished",
    "early",
    "left_out",
    "doubtful",
    "unsigned",
    "gaps",
    "unchecked",
    "other_life",
    "older_rule",
    "missing",
    "scaled",
    "no_tap",
    "index",
]

NAMES_SHOWN = 10
GAPPED_TAPS_SHOWN = 3
GAPS_SHOWN = 2  # Of one tap.
LAG_S = 60
OLD_DAYS_KEPT = 400

# The gaps of snapshots that an earlier release wrote. Lists are named by digests, so these can't go stale.
_old_gaps: dict[tuple[tuple[ReceiptList, ...], tuple[int, ...]], Mapping[str, tuple[Gap, ...]]] = {}
_old_gaps_lock = Lock()


class Caveat(Struct, frozen=True, omit_defaults=True):
    day: str
    kind: Kind
    text: str  # One line, which names only a few of many taps.
    taps: tuple[str, ...] = ()  # All that it is about.
    gaps: dict[str, list[tuple[int, int]]] = {}  # By tap. Half-open, in seconds from midnight.

    @property
    def is_shortfall(self) -> bool:
        """Whether the matrices may hold less than the whole day."""
        return self.kind != "older_rule"


def caveats(
    source: Source, selection: Selection, manifests: Mapping[str, Manifest], serves: Collection[str] = ()
) -> list[Caveat]:
    """Return those that concern the selected hours and taps, by day.

    If it `serves` as the other side of some days, the reader expects only those to be unfinished.
    """

    def of_day(manifest: Manifest) -> list[Caveat]:
        return list(_of_day(source, selection, manifest, is_own=not serves or manifest.day in serves))

    reads = any(manifest.gaps is None for manifest in manifests.values())
    found = each(of_day, list(manifests.values())) if reads else map(of_day, manifests.values())
    return [caveat for own in found for caveat in own]


def _of_day(source: Source, selection: Selection, manifest: Manifest, *, is_own: bool) -> Iterator[Caveat]:
    day = manifest.day
    doubt = f"{day} may be incomplete: "
    if selection.so_far and is_own:
        yield Caveat(day, "so_far", f"{day} so far: {_snapshot_text(manifest)}")
    elif selection.so_far and not manifest.version:
        yield Caveat(day, "unfinished", f"{doubt}it is not published, and this is {_snapshot_text(manifest)}")
    elif text := _published_early(manifest):
        yield Caveat(day, "early", text)
    if lost := len(manifest.left_out):
        yield Caveat(day, "left_out", f"{day} is incomplete: it leaves out {lost:,} lost files")
    if manifest.doubtful:
        yield Caveat(day, "doubtful", f"{doubt}records of its captures may have been lost with some disks")
    for address, packets in manifest.other_lives.items():
        text = f"another cluster, or the day before or after a deletion, has {packets:,} packets in {address}"
        yield Caveat(day, "other_life", doubt + text)
    if unsigned := manifest.unsigned_taps:
        more = f" and {len(unsigned) - NAMES_SHOWN:,} more" * (len(unsigned) > NAMES_SHOWN)
        text = f"{doubt}no sign-off from {', '.join(unsigned[:NAMES_SHOWN])}{more}"
        yield Caveat(day, "unsigned", text, unsigned)
    try:
        gaps = gaps_of(source, manifest, selection.hours_of(day))
    except HypersumError as error:
        yield Caveat(day, "unchecked", f"{doubt}its receipts can't be read, to look for gaps: {error}")
    else:
        # Of a tap that has neither sent nor signed off, the line above says all.
        if gaps := {tap: own for tap, own in gaps.items() if tap in manifest.taps or tap not in unsigned}:
            times = {tap: [(gap.start_s, gap.end_s) for gap in own] for tap, own in gaps.items()}
            yield Caveat(day, "gaps", doubt + _gaps_text(day, gaps), tuple(gaps), times)
    if min(manifest.rules, default=COUNTING_RULE) < COUNTING_RULE:
        rules = " and ".join(map(str, manifest.rules))
        text = f"{day} was counted by rule {rules}, and this release counts by {COUNTING_RULE}"
        yield Caveat(day, "older_rule", text)


def _snapshot_text(manifest: Manifest) -> str:
    taken = datetime.fromtimestamp(manifest.created_s, UTC)
    return f"a snapshot of {manifest.files:,} file{'s' * (manifest.files != 1)}, taken {taken:%F %T} UTC"


def _published_early(manifest: Manifest) -> str | None:
    """Say so, if a day was published before its end."""
    if manifest.created_s >= start_s(manifest.day) + DAY_S:
        return None
    taken = datetime.fromtimestamp(manifest.created_s, UTC)
    return (
        f"{manifest.day} is incomplete: it was published at {taken:%F %R} UTC, before the day had ended. "
        "Later files make newer versions"
    )


def is_unfinished(manifest: Manifest) -> bool:
    """Whether the day's later hours may simply not have arrived."""
    return not manifest.version or bool(_published_early(manifest))


def gaps_of(
    source: Source, manifest: Manifest, hours: Sequence[int], *, reached_s: int = 0
) -> dict[str, list[Gap]]:
    """Return the gaps of each of the manifest's taps that has some in these hours, cut to them.

    Those that are no longer than the operator allows the tap to be silent are left out. While a day fills,
    a gap needs a file after it, or must begin `LAG_S` before the time that other taps have `reached_s`.
    """
    stored = _gaps_from_receipts(source, manifest) if manifest.gaps is None else manifest.gaps
    # A file from the future has a wrong clock, and ends no gap.
    now_s = min(manifest.created_s - start_s(manifest.day), DAY_S - 1) if is_unfinished(manifest) else DAY_S
    starts = sorted(3600 * hour for hour in hours if hour - 1 not in hours)
    ends = sorted(3600 * (hour + 1) for hour in hours if hour + 1 not in hours)
    found = {}
    for tap in sorted({*manifest.taps, *manifest.signed_off, *manifest.unsigned_taps, *manifest.silent_taps}):
        has_sent = tap in manifest.taps and any(manifest.taps[tap].packets)
        past = [
            gap if gap.end_s <= now_s else replace(gap, end_s=reached_s)
            for gap in (stored.get(tap, ()) if has_sent else [Gap(0, DAY_S, 1, 1)])
            if gap.end_s <= now_s or gap.start_s + max(LAG_S, 4 * gap.edge_s) <= reached_s
        ]
        found[tap] = [
            Gap(max(gap.start_s, lo), min(gap.end_s, hi), gap.lacking, gap.writers)
            for gap in past
            if gap.length_s > manifest.silences.get(tap, 0)
            for lo, hi in zip(starts, ends, strict=True)
            if lo < gap.end_s - gap.edge_s and gap.start_s + gap.edge_s < hi
        ]
    return {tap: gaps for tap, gaps in found.items() if gaps}


def _gaps_from_receipts(source: Source, manifest: Manifest) -> Mapping[str, tuple[Gap, ...]]:
    """Releases before 0.7.0 stored none."""
    key = manifest.lists, manifest.left_out
    if (gaps := _old_gaps.get(key)) is None:
        gaps = Coverage().adding(manifest.day, Receipts(source, manifest).included).gaps
        if manifest.of_cluster:  # A folder of format 1 has lists without digests.
            with _old_gaps_lock:
                _old_gaps[key] = gaps
                if len(_old_gaps) > OLD_DAYS_KEPT:
                    del _old_gaps[next(iter(_old_gaps))]
    return gaps


def _gaps_text(day: str, gaps: Mapping[str, Sequence[Gap]]) -> str:
    """Name the longest gaps of the taps that lack the most time."""
    worst = sorted(gaps, key=lambda tap: -sum(gap.length_s for gap in gaps[tap]))
    parts = [_tap_text(tap, gaps[tap]) for tap in worst[:GAPPED_TAPS_SHOWN]]
    if more := len(worst[GAPPED_TAPS_SHOWN:]):
        parts.append(f"{more:,} more {'tap has' if more == 1 else 'taps have'} gaps")
    is_cut = more or any(len(own) > GAPS_SHOWN for own in gaps.values())
    return "; ".join(parts) + f". `hypersum taps {day}` lists them" * bool(is_cut)


def _tap_text(tap: str, gaps: Sequence[Gap]) -> str:
    shown = sorted(sorted(gaps, key=lambda gap: -gap.length_s)[:GAPS_SHOWN], key=lambda gap: gap.start_s)
    times = " and ".join(f"from {_clock_text(gap.start_s)} to {_clock_text(gap.end_s)}" for gap in shown)
    lacking, writers = max(gap.lacking for gap in shown), shown[0].writers
    what = f"{'up to ' * (lacking > 1)}{lacking} of its {writers} writers"
    more = len(gaps) - len(shown)
    rest = f", and has {more:,} more gap{'s' * (more != 1)}" * bool(more)
    return f"{tap} has no file {f'of {what} ' * (writers > 1)}{times} UTC{rest}"


def spans_text(spans: Sequence[tuple[int, int]]) -> str:
    return " ".join(f"{_clock_text(start_s)}-{_clock_text(end_s)}" for start_s, end_s in spans)


def _clock_text(seconds: int) -> str:
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
