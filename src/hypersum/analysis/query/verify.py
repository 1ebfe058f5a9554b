"""Checks a snapshot from its bytes up, trusting no summary. Each tile is read where it lies."""

from collections.abc import Iterable, Sequence
from contextlib import closing
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.summaries import Check
from hypersum.analysis.jobs.teams import unless_failed
from hypersum.analysis.kept.tap import OfTaps
from hypersum.analysis.reader.measured import lack_of, older_matrices, table_of
from hypersum.analysis.reader.receipts import NotKept, Receipts
from hypersum.analysis.reader.sites import core_count, is_cluster, open_site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.threads import each
from hypersum.archive.reading import Archive
from hypersum.archive.whole_reading import WholeReading
from hypersum.capture.census import Kind
from hypersum.errors import Corrupt, InvariantError, NotFound, Refused
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary, merge
from hypersum.periods import WHOLE_DAY
from hypersum.plan import snapshot, table
from hypersum.plan.manifest import Manifest, Page, TileEntry
from hypersum.plan.pages import read_page, shortened, summary_of
from hypersum.plan.receipt import VOID, Receipt
from hypersum.store.source import Source

# A store that merely doesn't answer has not been found wrong, so Unavailable is not among these.
_FAULTS = (Corrupt, InvariantError, NotFound, Refused)
_RECOUNTS = 64  # At once.
_BATCH_TILES = 512  # Their summaries take about 20 MB.


class Report(Struct):
    day: str
    version: int
    packets: int
    ok: bool = False
    tiles: int = 0
    receipts: int = 0
    recounted: int = 0
    expired: int = 0  # Captures that are no longer kept.
    problems: list[str] = []
    bytes: int | None = None  # If it has them. Its table was then checked too.


def verify(view: View, day: str, *, deep: bool = False) -> Report:
    """With taps, the receipts and captures are theirs. The tiles are the table's, or their leaves' sum."""
    source, manifest, taps = view.source, view.manifests[day], view.selection.taps
    report = Report(day, manifest.version, sum(sum(tap.packets) for tap in manifest.taps.values()))
    entry = None
    if isinstance(source, Archive):
        source, entry = (whole := WholeReading(source.address)), source.entry(day, manifest.version)
    try:
        listed = Receipts(view.source, manifest)
        receipts = [receipt for receipt in listed.included if not taps or receipt.tap in taps]
        report.receipts, has_table = len(receipts), not lack_of(manifest, ["taps"])
        if not (taps and has_table):
            pages = _pages_of(source, manifest)
            report.tiles += sum(len(page.tiles) for page in pages.values())
            report.problems += _check_tiles(source, manifest, pages)
            # The hours' receipts add up to the day's, so this also proves that the hours add up to the day.
            snapshot.check(day, pages, receipts, has_hours=not lack_of(manifest, ["hours"]))
        if not snapshot.has_tap_hours(manifest.taps, receipts):
            report.problems.append(f"{day}: the manifest's packets by tap differ from the receipts'")
        if manifest.is_whole and (has_table or not taps):
            _check_further(view.store if taps else source, view.whole(day), listed, report)
            report.bytes = sum(hour.bytes or 0 for receipt in receipts for hour in receipt.hours)
        if entry and not report.problems:  # An archive must also give the day back.
            whole.read_the_rest(entry, each)
        if deep:
            captures = [one for one in receipts if one.segment.end]  # The others only state drops.
            _recount_all(source.all_taps, listed, captures, report)
    except _FAULTS as error:
        if (
            isinstance(error, NotFound)
            and isinstance(source, OfTaps)
            and lack_of(manifest, ["taps"])
            and not source.is_kept(day)
        ):
            raise NotKept(
                f"{day}: a tap is checked from its captures, and some have expired, which is no damage: "
                "verify the day without --tap"
            ) from None
        report.problems.append(str(error))
    if report.problems:
        _require_kept(view.source, manifest)
    report.ok = not report.problems
    return report


def _pages_of(source: Source, manifest: Manifest) -> dict[int, Page]:
    periods = [WHOLE_DAY] if lack_of(manifest, ["hours"]) else manifest.periods
    return {n: read_page(source.part, manifest.periods[n]) for n in periods}


def _check_further(source: Source, manifest: Manifest, listed: Receipts, report: Report) -> None:
    """Check the table, and any bytes and services of an earlier release, each against its own receipts."""
    day, after = manifest.day, manifest.table.after if manifest.table else manifest.cutoff
    older, newer = (
        [r for r in own if r is not VOID] for own in (listed.listed[:after], listed.listed[after:])
    )
    for kind, own in older_matrices(source, manifest).items():
        name, pages = f"the {kind.name.lower()} of {day}", _pages_of(source, own)
        report.problems += _check_tiles(source, _named(own, name, is_bare=kind is Kind.SERVICES), pages)
        snapshot.check(name, pages, older, kind=kind)
    if (rows := table_of(source, manifest)) is None:
        if any(receipt.hours for receipt in newer):
            report.problems.append(f"{day}: its table has none of its receipts")
        return
    pages = _pages_of(source, rows)
    report.tiles += sum(len(page.tiles) for page in pages.values())
    report.problems += _check_tiles(source, _named(rows, f"the table of {day}", is_bare=True), pages)
    table.check(day, rows, newer)


def _named(manifest: Manifest, name: str, *, is_bare: bool) -> Manifest:
    """A bare matrix states its cells only as an upper bound."""
    periods = {n: replace(one, cells=None) if is_bare else one for n, one in manifest.periods.items()}
    return replace(manifest, day=name, periods=periods)


def _require_kept(source: Source, manifest: Manifest) -> None:
    """Raise NotFound if a snapshot was replaced and let go while it was read, which is no damage."""
    if manifest.version:
        source.manifest(manifest.day, version=manifest.version)
    elif source.manifest(manifest.day, so_far=True).created_s != manifest.created_s:
        raise NotFound(f"{manifest.day}: that snapshot was replaced while it was checked: run this again")


def _check_tiles(source: Source, manifest: Manifest, pages: dict[int, Page]) -> list[str]:
    def read(periods: Sequence[int], batch: Sequence[TileEntry]) -> list[Summary | str]:
        with closing(open_site(source)) as site:
            holders = ([n for n in map(site.node_of, tile.ref.holders) if n in site.cores] for tile in batch)
            checks = map(Check, batch, (longest[n].floors() for n in periods))
            jobs = [(check, next(iter(own), None)) for check, own in zip(checks, holders, strict=True)]
            found = site.try_all(jobs)
        return [str(one) if isinstance(one, _FAULTS) else unless_failed(one) for one in found]

    names = {n: manifest.day if n == WHOLE_DAY else f"{manifest.day} hour {n}" for n in pages}
    tiles = [(n, tile) for n, page in pages.items() for tile in page.tiles]
    tiles.sort(key=lambda pair: pair[1].lo)  # The periods' additions to one range of keys share a blob.
    longest = {n: page.summary for n, page in pages.items()}
    tops = {n: min((band.top for band in manifest.periods[n].bands), default=0) for n in pages}
    for n in filter(tops.get, pages):
        parts = [band.summary for band in manifest.periods[n].bands if band.summary]
        longest[n] = merge(map(summary_of, each(source.part, parts)))
    found = dict.fromkeys(pages, Summary())
    problems = []
    for start in range(0, len(tiles), _BATCH_TILES):
        periods, batch = zip(*tiles[start : start + _BATCH_TILES], strict=True)
        for n, outcome in zip(periods, read(periods, batch), strict=True):
            if isinstance(outcome, str):
                problems.append(f"{names[n]}: {outcome}")
                found.pop(n, None)
            elif n in found:
                found[n] = merge([found[n], outcome])
    for n, summary in found.items():
        stated = manifest.periods[n]
        totals = _sums(summary) == _sums(pages[n].summary)
        if bands := [sums for band in stated.bands for sums in band.sums if sums[0].in_table]:
            totals &= _sums(summary) == _added(bands)  # Those are what the receipts are compared with.
        stored = (pages[n].summary, stated.top), (longest[n], tops[n])
        is_same = all(shortened(summary, top) == shortened(own, top) for own, top in stored)
        if not (totals if stated.cells is None else is_same):
            problems.append(f"{names[n]}: its tiles don't add up to its page's summary")
        if (summary.packets, None if stated.cells is None else summary.cells, summary.unaddressed) != (
            stated.packets,
            stated.cells,
            stated.unaddressed,
        ):
            problems.append(f"{names[n]}: its tiles don't add up to the manifest's totals")
    return problems


def _sums(summary: Summary) -> dict[Section, tuple[int, int]]:
    return {section: (part.packets, part.fingerprint) for section, part in summary.sections.items()}


def _added(sums: Iterable[tuple[Section, int, int, int]]) -> dict[Section, tuple[int, int]]:
    found = dict[Section, tuple[int, int]]()
    for section, _, packets, fingerprint in sums:
        held = found.get(section, (0, 0))
        found[section] = held[0] + packets, (held[1] + fingerprint) % 2**64
    return found


def _recount_all(source: Source, listed: Receipts, receipts: list[Receipt], report: Report) -> None:
    def attempt(receipt: Receipt) -> None:
        try:
            listed.or_in_a_copy(listed.use, receipt, partial(_recount, source))
        except NotKept:
            expired.append(receipt)
        except _FAULTS as error:
            failed.append(f"{receipt.tap}/{receipt.name}: {error}")

    expired: list[Receipt] = []
    failed: list[str] = []
    each(attempt, receipts, min((1 + source.is_cluster) * core_count(source), _RECOUNTS))
    report.expired, report.recounted = len(expired), len(receipts) - len(expired) - len(failed)
    report.problems += sorted(failed)


def _recount(source: Source, receipt: Receipt) -> None:
    from hypersum.protocol.api import Recount
    from hypersum.protocol.listing import Listed
    from hypersum.store.originals import count_again
    from hypersum.work.gathering import recounts_of, require_same

    if is_cluster(source):
        return source.call(Recount(Listed.of(receipt)))
    source.capture(receipt).close()
    try:
        require_same(receipt, list(map(count_again, recounts_of(receipt))))
    except NotFound as error:
        raise Corrupt(str(error)) from None
