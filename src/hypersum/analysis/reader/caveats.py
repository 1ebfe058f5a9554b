"""What a reader must know before trusting a day. Every command, export, array and page gets it from here."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from time import time
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.reader.drops import drops_of, drops_text, merged_of, merged_text
from hypersum.analysis.reader.receipts import Receipts
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import HypersumError
from hypersum.forks import Lock
from hypersum.periods import DAY_S, start_s
from hypersum.plan.coverage import WHOLE_DAY_GAP, Coverage
from hypersum.plan.crowds import beyond
from hypersum.plan.manifest import Crowd, Gap, Manifest, ReceiptList
from hypersum.plan.strays import consecutive
from hypersum.store.source import Source

Kind = Literal[
    "so_far",
    "unfinished",
    "early",
    "left_out",
    "retracted",
    "doubtful",
    "unsigned",
    "gaps",
    "writers",
    "overlap",
    "drops",
    "offloading",
    "unchecked",
    "other_life",
    "older_rule",
    "missing",
    "scaled",
    "no_tap",
    "index",
    "quiet_minutes",
    "lower_port",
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
    overlaps: dict[str, list[tuple[int, int]]] = {}  # The same, where it has more files than writers.
    dropped: dict[str, tuple[int, int]] = {}  # By tap: the packets that it states, and the doubtful ones.

    @property
    def is_shortfall(self) -> bool:
        """Whether an answer may lack some of the packets that were asked for."""
        return self.kind not in ("older_rule", "overlap", "offloading", "retracted")

    @property
    def is_doubt(self) -> bool:
        """Whether a count may be other than its reader expects, so that JSON must say so too."""
        return self.kind not in ("older_rule", "so_far")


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
    # Whoever asks for a day so far expects it to lack only the hours that are yet to come.
    is_expected = selection.so_far and is_own and time() < start_s(day) + DAY_S
    if manifest.version and not is_expected and (text := _published_early(manifest)):
        yield Caveat(day, "early", text)
    if lost := len(manifest.left_out):
        yield Caveat(day, "left_out", f"{day} is incomplete: it leaves out {lost:,} lost files")
    yield from _retractions(manifest, selection.taps)
    if manifest.doubtful:
        yield Caveat(day, "doubtful", f"{doubt}records of its captures may have been lost with some disks")
    for address, packets in manifest.other_lives.items():
        text = f"another cluster, or the day before or after a deletion, has {packets:,} packets in {address}"
        yield Caveat(day, "other_life", doubt + text)
    if unsigned := manifest.unsigned_taps:
        more = f" and {len(unsigned) - NAMES_SHOWN:,} more" * (len(unsigned) > NAMES_SHOWN)
        text = f"{doubt}no sign-off from {', '.join(unsigned[:NAMES_SHOWN])}{more}"
        yield Caveat(day, "unsigned", text, unsigned)
    if manifest.unchecked:
        yield Caveat(day, "unchecked", f"{doubt}its round failed to look for gaps, overlaps and drops")
    try:
        gaps = gaps_of(source, manifest, selection.hours_of(day))
    except HypersumError as error:
        yield Caveat(day, "unchecked", f"{doubt}its receipts can't be read, to look for gaps: {error}")
    else:
        # Of a tap that has neither sent nor signed off, the line above says all.
        if gaps := {tap: own for tap, own in gaps.items() if tap in manifest.taps or tap not in unsigned}:
            times = {tap: [(gap.start_s, gap.end_s) for gap in own] for tap, own in gaps.items()}
            yield Caveat(day, "gaps", doubt + _gaps_text(day, gaps), tuple(gaps), times)
    if short := {tap: text for tap, text in _fewer_writers(manifest) if tap in (selection.taps or [tap])}:
        shown = [*short.values()][:GAPPED_TAPS_SHOWN]
        more = f"; so have {len(short) - len(shown):,} more taps" * (len(short) > len(shown))
        yield Caveat(day, "writers", doubt + "; ".join(shown) + more, tuple(short))
    if crowds := overlaps_of(manifest, selection.hours_of(day)):
        times = {tap: [(crowd.start_s, crowd.end_s) for crowd in own] for tap, own in crowds.items()}
        yield Caveat(day, "overlap", _overlaps_text(manifest, crowds), tuple(crowds), overlaps=times)
    if drops := drops_of(manifest, selection.hours_of(day), selection.taps):
        counts = {tap: (drop.packets, drop.doubtful) for tap, drop in drops.items()}
        yield Caveat(day, "drops", doubt + drops_text(drops), tuple(drops), dropped=counts)
    if merged := merged_of(manifest, selection.hours_of(day), selection.taps):
        yield Caveat(day, "offloading", f"{day} has {merged_text(merged)}", tuple(merged))
    if min(manifest.rules, default=COUNTING_RULE) < COUNTING_RULE:
        rules = " and ".join(map(str, manifest.rules))
        text = f"{day} was counted by rule {rules}, and this release counts by {COUNTING_RULE}"
        yield Caveat(day, "older_rule", text)


def with_taps(manifest: Manifest, taps: Collection[str]) -> Manifest:
    """Keep what a manifest says of these taps, and so their caveats. Its periods stay those of all."""
    return replace(
        manifest,
        taps={tap: seen for tap, seen in manifest.taps.items() if tap in taps},
        unsigned_taps=tuple(tap for tap in manifest.unsigned_taps if tap in taps),
        signed_off=tuple(tap for tap in manifest.signed_off if tap in taps),
        silent_taps=tuple(tap for tap in manifest.silent_taps if tap in taps),
        crowds={tap: own for tap, own in manifest.crowds.items() if tap in taps},
    )


def _fewer_writers(manifest: Manifest) -> Iterator[tuple[str, str]]:
    """Yield each tap that never has as many files at once as it has writers. No gap shows that.

    A writer that was declared later wasn't there yet, and one that was taken back was a mistake.
    """
    for tap, declared in () if is_unfinished(manifest) or manifest.unchecked else manifest.declared.items():
        most = max((crowd.files for crowd in manifest.crowds.get(tap, ())), default=1)
        writers = min(declared, manifest.writers.get(tap, 1))
        if most < writers and tap in manifest.taps and any(manifest.taps[tap].packets):
            yield tap, f"{tap} has files of only {most} of its {writers} writers"


def _retractions(manifest: Manifest, taps: Collection[str]) -> Iterator[Caveat]:
    day, files = manifest.day, [one for one in manifest.retracted if not taps or one.tap in taps]
    gone, kept = [f for f in files if not f.is_counted], [f for f in files if f.is_counted and f.stands]
    for verb, some in ("leaves out", gone), ("still has", kept):
        if some:
            names = ", ".join(f"{one.tap}/{one.name}" for one in some[:GAPPED_TAPS_SHOWN])
            more = f" and {len(some) - GAPPED_TAPS_SHOWN:,} more" * (len(some) > GAPPED_TAPS_SHOWN)
            what = f"{len(some):,} retracted file{'s' * (len(some) > 1)}"
            text = f"{day} {verb} {what} of {sum(one.packets for one in some):,} packets: {names}{more}"
            yield Caveat(day, "retracted", text, tuple(sorted({one.tap for one in some})))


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
    is_old = manifest.gaps is None and not manifest.unchecked
    stored = _gaps_from_receipts(source, manifest) if is_old else manifest.gaps or {}
    # A file from the future has a wrong clock, and ends no gap.
    now_s = min(manifest.created_s - start_s(manifest.day), DAY_S - 1) if is_unfinished(manifest) else DAY_S
    found, selected = {}, _stretches(hours)
    for tap in sorted({*manifest.taps, *manifest.signed_off, *manifest.unsigned_taps, *manifest.silent_taps}):
        has_sent = tap in manifest.taps and any(manifest.taps[tap].packets)
        past = [
            gap if gap.end_s <= now_s else replace(gap, end_s=reached_s)
            for gap in (stored.get(tap, ()) if has_sent else WHOLE_DAY_GAP)
            if gap.end_s <= now_s or gap.start_s + max(LAG_S, 4 * gap.edge_s) <= reached_s
        ]
        found[tap] = [
            Gap(max(gap.start_s, lo), min(gap.end_s, hi), gap.lacking, gap.writers)
            for gap in past
            if gap.length_s > manifest.silences.get(tap, 0)
            for lo, hi in selected
            if lo < gap.end_s - gap.edge_s and gap.start_s + gap.edge_s < hi
        ]
    return {tap: gaps for tap, gaps in found.items() if gaps}


def overlaps_of(manifest: Manifest, hours: Sequence[int]) -> dict[str, list[Crowd]]:
    """Return when each tap that does so has more files than writers in these hours, cut to them."""
    found = {}
    for tap, crowds in manifest.crowds.items():
        cut = (
            Crowd(max(crowd.start_s, lo), min(crowd.end_s, hi), crowd.files)
            for crowd in crowds
            for lo, hi in _stretches(hours)
            if lo < crowd.end_s and crowd.start_s < hi
        )
        found[tap] = beyond(cut, manifest.writers.get(tap, 1))
    return {tap: crowds for tap, crowds in found.items() if crowds}


def _stretches(hours: Sequence[int]) -> list[tuple[int, int]]:
    """Return the seconds at which each run of consecutive hours starts and ends."""
    return [(3600 * run[0], 3600 * (run[-1] + 1)) for run in consecutive(sorted(hours))]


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
    what = f"{'up to ' * (lacking > 1)}{lacking} of {writers} observed writers"
    more = len(gaps) - len(shown)
    rest = f", and has {more:,} more gap{'s' * (more != 1)}" * bool(more)
    return f"{tap} has no file {f'of {what} ' * (writers > 1)}{times} UTC{rest}"


def _overlaps_text(manifest: Manifest, crowds: Mapping[str, Sequence[Crowd]]) -> str:
    """Name the longest overlaps of the taps that have the most."""
    worst = sorted(crowds, key=lambda tap: sum(crowd.start_s - crowd.end_s for crowd in crowds[tap]))
    parts = []
    for tap in worst[:GAPPED_TAPS_SHOWN]:
        own, writers = crowds[tap], manifest.writers.get(tap, 1)
        shown = sorted(sorted(own, key=lambda crowd: crowd.start_s - crowd.end_s)[:GAPS_SHOWN])
        times = " and ".join(f"from {_clock_text(one.start_s)} to {_clock_text(one.end_s)}" for one in shown)
        more, declared = len(own) - len(shown), f"{writers} writers" if writers > 1 else "one writer"
        parts.append(
            f"{tap} has more files than its {declared} {times} UTC"
            + f" and at {more:,} more time{'s' * (more != 1)}" * bool(more)
            + f", up to {max(crowd.files for crowd in own):,} at once"
        )
    if more := len(worst[GAPPED_TAPS_SHOWN:]):
        parts.append(f"so {'has' if more == 1 else 'have'} {more:,} more tap{'s' * (more != 1)}")
    command = "tap add" if manifest.of_cluster else "build"
    advice = f"If those are a tap's threads or interfaces, declare them with `hypersum {command} --writers N`"
    return f"{manifest.day} may count some packets twice: {'; '.join(parts)}. {advice}"


def spans_text(spans: Sequence[tuple[int, int]]) -> str:
    return " ".join(f"{_clock_text(start_s)}-{_clock_text(end_s)}" for start_s, end_s in spans)


def _clock_text(seconds: int) -> str:
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
