"""Checks a snapshot from its bytes up, trusting no summary. Each tile is read where it lies."""

from functools import partial
from itertools import takewhile
from tempfile import TemporaryFile

from msgspec import Struct

from hypersum.analysis.receipts import NotKept, Receipts
from hypersum.analysis.scan import Check, pack
from hypersum.analysis.sweep import parallelism
from hypersum.analysis.view import View, each
from hypersum.errors import Corrupt, InvariantError, NotFound, Refused
from hypersum.matrix.summary import Summary, merge
from hypersum.periods import WHOLE_DAY, day_of
from hypersum.plan import records, snapshot
from hypersum.plan.manifest import Manifest, Page, TileEntry
from hypersum.plan.receipt import Receipt
from hypersum.store.source import Source

# A store that merely doesn't answer has not been found wrong, so Unavailable is not among these.
_FAULTS = (Corrupt, InvariantError, NotFound, Refused)
_BATCH_TILES = 512  # Their summaries take about 20 MB.
_NO_SAMPLES = 1 << 40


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


def verify(view: View, day: str, *, deep: bool = False) -> Report:
    source, manifest = view.source, view.manifests[day]
    report = Report(day, manifest.version, sum(sum(tap.packets) for tap in manifest.taps.values()))
    try:
        listed = Receipts(source, manifest)
        receipts = listed.included
        pages = {n: records.decode(source.part(period.page), Page) for n, period in manifest.periods.items()}
        report.receipts, report.tiles = len(receipts), sum(len(page.tiles) for page in pages.values())
        report.problems += _check_tiles(source, manifest, pages)
        # The hours' receipts add up to the day's, so this also proves that the hours add up to the day.
        snapshot.check(day, pages, receipts)
        if snapshot.tap_hours(receipts) != manifest.taps:
            report.problems.append(f"{day}: the manifest's packets by tap differ from the receipts'")
        if deep:
            _recount_all(source, listed, report)
    except _FAULTS as error:
        report.problems.append(str(error))
    report.ok = not report.problems
    return report


def _check_tiles(source: Source, manifest: Manifest, pages: dict[int, Page]) -> list[str]:
    def read(tile: TileEntry) -> Summary | str:
        try:
            return records.decode(source.scan(tile.ref, pack(Check(tile))), Summary)
        except _FAULTS as error:
            return str(error)

    names = {n: manifest.day if n == WHOLE_DAY else f"{manifest.day} hour {n}" for n in pages}
    tiles = [(n, tile) for n, page in pages.items() for tile in page.tiles]
    found = dict.fromkeys(pages, Summary())
    problems = []
    for start in range(0, len(tiles), _BATCH_TILES):
        periods, batch = zip(*tiles[start : start + _BATCH_TILES], strict=True)
        for n, outcome in zip(
            periods, each(read, batch, parallelism([tile.ref for tile in batch])), strict=True
        ):
            if isinstance(outcome, str):
                problems.append(f"{names[n]}: {outcome}")
                found.pop(n, None)
            elif n in found:
                found[n] = merge([found[n], outcome])
    for n, summary in found.items():
        stated = manifest.periods[n]
        if summary != pages[n].summary:
            problems.append(f"{names[n]}: its tiles don't add up to its page's summary")
        if (summary.packets, summary.cells, summary.unaddressed) != (
            stated.packets,
            stated.cells,
            stated.unaddressed,
        ):
            problems.append(f"{names[n]}: its tiles don't add up to the manifest's totals")
    return problems


def _recount_all(source: Source, listed: Receipts, report: Report) -> None:
    def attempt(receipt: Receipt) -> None:
        try:
            listed.use(receipt, partial(_recount, source, report.day))
        except NotKept:
            expired.append(receipt)
        except NotFound:
            failed.append(f"{receipt.tap}/{receipt.name}: it should still be kept, but no copy was found")
        except _FAULTS as error:
            failed.append(f"{receipt.tap}/{receipt.name}: {error}")

    receipts = listed.included
    expired: list[Receipt] = []
    failed: list[str] = []
    each(attempt, receipts, parallelism([r.stored.whole for r in receipts if r.stored]))
    report.expired, report.recounted = len(expired), len(receipts) - len(expired) - len(failed)
    report.problems += sorted(failed)


def _recount(source: Source, day: str, receipt: Receipt) -> None:
    from hypersum.capture.compression import Content
    from hypersum.capture.count import count_capture
    from hypersum.client.cluster import Cluster
    from hypersum.protocol.api import Recount

    if isinstance(source, Cluster) and receipt.stored is not None:
        source.call(Recount(receipt))
        return
    known = receipt.census
    count = partial(count_capture, on_leaf=lambda _: None, skip=known.skipped, sample_stride=_NO_SAMPLES)
    with source.capture(receipt) as stream:
        census = count(stream)
    if census.size > known.size:  # Its tap went on writing to it, so count just what was there.
        with source.capture(receipt) as stream, TemporaryFile() as start:
            start.writelines(takewhile(lambda _: start.tell() < known.size, Content(stream)))
            start.truncate(known.size)
            start.seek(0)
            census = count(start)
    if census.digest != known.digest:
        raise Corrupt(f"{receipt.origin} has changed since it was counted")
    if tuple(hour for hour in census.hours if day_of(hour.epoch_hour) == day) != known.hours:
        raise Corrupt("counted again, it doesn't match its receipt")
