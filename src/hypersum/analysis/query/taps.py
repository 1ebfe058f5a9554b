"""What each tap contributed to a pinned snapshot, where it was silent, and whether its clock is off."""

from collections import Counter, defaultdict
from statistics import median

from msgspec import Struct

from hypersum.analysis.reader.caveats import gaps_of, overlaps_of
from hypersum.analysis.reader.receipts import Receipts
from hypersum.analysis.reader.view import View
from hypersum.capture.tunnels import tunnelled_in
from hypersum.periods import HOURS, start_s
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import Receipt


class TapReport(Struct, frozen=True):
    day: str
    tap: str
    files: int
    packets: int  # In the selected hours, as the gaps are.
    hours: tuple[int, ...]  # Of all 24.
    gaps: list[tuple[int, int]]  # That its files don't cover. Half-open, in seconds from midnight.
    # How much sooner after their last packet its files arrive than the median tap's: + is a fast clock.
    # None for files that were read from a folder, since they have no time of arrival.
    skew_s: int | None
    unsigned: bool  # It is listed, and had not signed the day off.
    overlaps: list[tuple[int, int]]  # When it has more files than writers, as the gaps are given.
    tunnelled: dict[str, int]  # Packets whose addresses are those of a mirror tunnel, by its kind.
    writers: int  # As its operator has declared them.
    fragments: int  # IP fragments other than first ones, which `tunnelled` can't count.
    mirror_packets: int = 0  # Those of the whole day that were counted with `--mirror`.


def taps(view: View) -> list[TapReport]:
    return [report for manifest in view.manifests.values() for report in _reports(view, manifest)]


def _tunnelled(receipt: Receipt) -> list[tuple[dict[str, int], int]]:
    """Return parts of its tunnelled packets and fragments. An earlier release kept those only by piece."""
    segment = receipt.segment
    if any(hour.tunnelled for hour in (*receipt.hours, *segment.census.hours)):
        return [tunnelled_in(receipt.hours)]
    pieces = (
        segment.counted(at, skip) or segment.pieces[at] for at, skip in segment.added_from(receipt.first)
    )
    return [(piece.census.tunnelled, piece.census.fragments) for piece in pieces]


def _reports(view: View, manifest: Manifest) -> list[TapReport]:
    midnight, reached_s = start_s(manifest.day), 0
    delays: dict[str, float] = {}
    tunnelled = defaultdict[str, Counter[str]](Counter)
    fragments, mirrored = Counter[str](), Counter[str]()
    for receipt in Receipts(view.source, manifest).included:
        for inside, later in _tunnelled(receipt):
            tunnelled[receipt.tap].update(inside)
            fragments[receipt.tap] += later
        counts = receipt.hours
        mirrored[receipt.tap] += receipt.packets * receipt.segment.mirror
        for count in counts:
            if count.first_s <= manifest.created_s:  # Later packets come from a clock that is wrong.
                reached_s = max(reached_s, min(count.last_s + 1, int(manifest.created_s)) - midnight)
        if counts and receipt.segment.path is None:
            # The promptest file bounds the clock best: the others may have waited in a queue.
            delay = receipt.segment.received_s - max(count.last_s for count in counts)
            delays[receipt.tap] = min(delay, delays.get(receipt.tap, delay))
    gaps = gaps_of(view.source, manifest, view.selection.hours_of(manifest.day), reached_s=reached_s)
    reports, crowds = [], overlaps_of(manifest, view.selection.hours_of(manifest.day))
    for tap in sorted({*manifest.taps, *manifest.unsigned_taps, *manifest.signed_off, *manifest.silent_taps}):
        seen = manifest.taps.get(tap)
        hours = seen.packets if seen else (0,) * len(HOURS)
        reports.append(
            TapReport(
                day=manifest.day,
                tap=tap,
                files=seen.files if seen else 0,
                packets=sum(hours[hour] for hour in view.selection.hours_of(manifest.day)),
                hours=hours,
                gaps=[(gap.start_s, gap.end_s) for gap in gaps.get(tap, ())],
                skew_s=round(median(delays.values()) - delays[tap]) if tap in delays else None,
                unsigned=tap in manifest.unsigned_taps,
                overlaps=[(crowd.start_s, crowd.end_s) for crowd in crowds.get(tap, ())],
                tunnelled=dict(tunnelled[tap]),
                writers=manifest.writers.get(tap, 1),
                fragments=fragments[tap],
                mirror_packets=mirrored[tap],
            )
        )
    return reports
