"""The day as it fills: what each tap has sent, what the newest snapshot includes, and the nodes."""

from collections import defaultdict
from time import monotonic

from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.capture.holes import joined
from hypersum.client.cluster import Cluster
from hypersum.client.health import check
from hypersum.client.progress import by_file, first_of_files, progress, runs_text
from hypersum.console.days import has_begun
from hypersum.errors import NotFound
from hypersum.periods import HOURS
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api
from hypersum.store.source import Source

FILES_SHOWN = 50
STATES = {
    frozenset([True]): "included",
    frozenset([False]): "waiting",
    frozenset([True, False]): "partly included",
}
KEEP_RECEIPTS_S = 300  # Then all are read again, since appends among them have been compacted.


class FollowedCluster(Cluster):
    """Asks only for new receipts, since listing a full day at every reload would slow the coordinator."""

    _known: tuple[str, float, tuple[Receipt, ...]] = ("", 0, ())

    def receipts(self, day: str) -> list[Receipt]:
        known_day, stale_s, known = self._known
        # The last one is read again, to see that the day has not been deleted and begun anew.
        page = self.call(api.ListReceipts(day, after=len(known) - 1)) if known and known_day == day else []
        if not (page and page[0].record.epoch == known[-1].epoch and monotonic() < stale_s):
            known, stale_s = (), monotonic() + KEEP_RECEIPTS_S
        receipts = self._more_receipts(day, list(known), page[0].life if known else None)
        self._known = day, stale_s, tuple(receipts)
        return receipts


def filling(source: Source, day: str) -> object:
    # In this order, since cutoffs only grow. All that is "included" then refers to the one snapshot.
    published = _manifest(source, day, so_far=False)
    snapshot = _manifest(source, day, so_far=True) or published
    receipts = progress(source, day).receipts
    cutoff = snapshot.cutoff if snapshot else 0

    def is_included(number: int) -> bool:
        return bool(snapshot and number <= cutoff and number not in snapshot.left_out)

    totals = {state: {"files": 0, "windows": 0, "packets": 0} for state in ("included", "pending")}
    pending: dict[str, list[int]] = defaultdict(lambda: [0] * len(HOURS))
    for receipt in receipts:
        total = totals["included" if is_included(receipt.number) else "pending"]
        total["packets"] += receipt.packets
        total["windows"] += receipt.window_count
        for hour, runs in receipt.hours.items() if not is_included(receipt.number) else ():
            pending[receipt.tap][hour] += sum(end - start for start, end in runs)

    status = source.call(api.GetStatus(first=day, last=day)) if isinstance(source, Cluster) else None
    state = next((each for each in status.days if each.day == day), None) if status else None
    signed, unsigned = _sign_offs(state, published)
    included = snapshot.taps if snapshot else {}
    files = by_file(receipts)
    for first in first_of_files(files):
        totals["included" if is_included(first.number) else "pending"]["files"] += 1
    views = [View(source, Selection((day,)), {day: published})] if published else []
    if snapshot and not snapshot.version:
        views.append(View(source, Selection((day,), so_far=True), {day: snapshot}))
    return {
        "version": published.version if published else 0,
        "close": _close(source, published),
        "later_files": sum(parts[-1].number > published.cutoff for parts in files) if published else 0,
        "caveats": list(dict.fromkeys(caveat for view in views for caveat in view.caveats())),
        "is_short": any(view.shortfalls() for view in views),
        "snapshot_s": snapshot.created_s if snapshot else None,
        "totals": totals,
        "waiting_for": state.waiting_for if state else "",
        "taps": [
            {
                "name": tap,
                "packets": included[tap].packets if tap in included else [0] * len(HOURS),
                "pending_windows": pending[tap],
                "signed_off": tap in signed,
                "awaited": tap in unsigned,
            }
            for tap in sorted({*included, *pending, *signed, *unsigned})
        ],
        "files": [
            {
                "tap": parts[0].tap,
                "name": parts[0].file,
                "packets": sum(part.packets for part in parts),
                "windows": runs_text(joined([run for part in parts for run in part.windows])),
                "state": STATES[frozenset(is_included(part.number) for part in parts)],
            }
            for parts in reversed(files[-FILES_SHOWN:])
        ],
        "nodes": _nodes(status) if status else None,
        "health": check(lambda: source) if isinstance(source, Cluster) else [],
    }


def _sign_offs(state: api.DayStatus | None, published: Manifest | None) -> tuple[set[str], set[str]]:
    """Return the taps that signed off, and those that didn't. A publication keeps those of its own time."""
    if published is None:
        return set(state.signed_off if state else ()), set(state.unsigned_taps if state else ())
    return set(published.signed_off), set(published.unsigned_taps)


def _close(source: Source, published: Manifest | None) -> object:
    """Return the day's own close, or while it has none, that of the latest published day."""
    if published is None and (closed := [info for info in source.days() if has_begun(info.day)]):
        published = source.manifest(closed[-1].day)
    if published is None:
        return None
    return {"day": published.day, "version": published.version, "timeline": list(published.timeline.items())}


def _nodes(status: api.ClusterStatus) -> object:
    return [
        {
            "id": member.id,
            "zone": member.zone,
            "state": "down" if member.id in status.roster.down and member.state != "out" else member.state,
            "coordinator": member.id == status.coordinator,
            "used_bytes": status.reports[member.id].used_bytes if member.id in status.reports else None,
        }
        for member in status.roster.members
    ]


def _manifest(source: Source, day: str, *, so_far: bool) -> Manifest | None:
    try:
        return source.manifest(day, so_far=so_far)
    except NotFound:
        return None
