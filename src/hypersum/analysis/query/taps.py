"""What each tap contributed to a pinned snapshot, where it was silent, and whether its clock is off."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from statistics import median

from msgspec import Struct

from hypersum.analysis.receipts import Receipts
from hypersum.analysis.view import View
from hypersum.periods import HOURS, start_s
from hypersum.plan.manifest import Manifest

MIN_GAP_S = 60
GAP_PACKETS = 20  # A silence is a gap if this many packets would have come at the tap's own rate.


class TapReport(Struct, frozen=True):
    day: str
    tap: str
    files: int
    packets: int  # In the selected hours, as the gaps are.
    hours: tuple[int, ...]  # Of all 24.
    # Half-open, in seconds from midnight. Receipts show only those that touch the end of a file or an hour.
    gaps: list[tuple[int, int]]
    # How much sooner after their last packet its files arrive than the median tap's: + is a fast clock.
    # None for files that were read from a folder, since they have no time of arrival.
    skew_s: int | None
    unsigned: bool  # It is listed, and had not signed the day off.
    overlaps: list[tuple[str, str]]  # Its files that cover the same time, and so may repeat packets.
    tunnelled: dict[str, int]  # Packets whose addresses are those of a mirror tunnel, by its kind.


def taps(view: View) -> list[TapReport]:
    return [report for manifest in view.manifests.values() for report in _reports(view, manifest)]


def _reports(view: View, manifest: Manifest) -> list[TapReport]:
    midnight = start_s(manifest.day)
    heard: dict[str, list[tuple[int, int]]] = defaultdict(list)
    delays: dict[str, float] = {}
    overlaps, tunnelled = (
        defaultdict[str, list[tuple[str, str]]](list),
        defaultdict[str, Counter[str]](Counter),
    )
    for receipt in Receipts(view.source, manifest).included:
        overlaps[receipt.tap] += ((receipt.name, other) for other in receipt.overlaps)
        for index, _ in receipt.segment.added_from(receipt.first):
            tunnelled[receipt.tap].update(receipt.segment.pieces[index].census.tunnelled)
        counts = receipt.hours
        heard[receipt.tap] += ((count.first_s - midnight, count.last_s + 1 - midnight) for count in counts)
        if counts and receipt.segment.path is None:
            # The promptest file bounds the clock best: the others may have waited in a queue.
            delay = receipt.segment.received_s - max(count.last_s for count in counts)
            delays[receipt.tap] = min(delay, delays.get(receipt.tap, delay))
    end = 86400
    if view.is_unfinished(manifest.day):
        age_s = max(int(manifest.created_s) - midnight, 0)  # Later packets come from a clock that is wrong.
        ends = (min(last, age_s) for own in heard.values() for first, last in own if first <= age_s)
        end = max(ends, default=0)
    reports = []
    for tap in sorted({*manifest.taps, *manifest.unsigned_taps, *manifest.signed_off}):
        seen = manifest.taps.get(tap)
        hours = seen.packets if seen else (0,) * len(HOURS)
        gaps = _gaps(heard[tap], end, hours)
        reports.append(
            TapReport(
                day=manifest.day,
                tap=tap,
                files=seen.files if seen else 0,
                packets=sum(hours[hour] for hour in view.selection.hours),
                hours=hours,
                gaps=_within(gaps, view.selection.hours),
                skew_s=round(median(delays.values()) - delays[tap]) if tap in delays else None,
                unsigned=tap in manifest.unsigned_taps,
                overlaps=overlaps[tap],
                tunnelled=dict(tunnelled[tap]),
            )
        )
    return reports


def _gaps(heard: list[tuple[int, int]], end: int, hours: Sequence[int]) -> list[tuple[int, int]]:
    spacing_s = 3600 * sum(map(bool, hours)) / max(sum(hours), 1)
    least_s = min(max(MIN_GAP_S, GAP_PACKETS * spacing_s), 3600)
    gaps, reached = [], 0
    for first, last in [*sorted(each for each in heard if each[0] < end), (end, end)]:
        if first - reached >= least_s:
            gaps.append((reached, first))
        reached = max(reached, last)
    return gaps


def _within(gaps: list[tuple[int, int]], hours: Sequence[int]) -> list[tuple[int, int]]:
    starts = [3600 * hour for hour in hours if hour - 1 not in hours]
    ends = [3600 * (hour + 1) for hour in hours if hour + 1 not in hours]
    spans = list(zip(sorted(starts), sorted(ends), strict=True))
    return [(max(a, lo), min(b, hi)) for a, b in gaps for lo, hi in spans if max(a, lo) < min(b, hi)]
