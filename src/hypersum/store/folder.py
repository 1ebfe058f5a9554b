"""A folder made by `build`, for reading: a SQLite catalog beside one disk of blobs."""

from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from hypersum.errors import NotFound
from hypersum.paths import is_dir, is_file
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.manifest import DayInfo, Manifest, Part, ReceiptList
from hypersum.plan.receipt import Receipt
from hypersum.plan.stopped_taps import with_silent
from hypersum.plan.stored import Ref
from hypersum.store import format1, layout
from hypersum.store.blobs import Blobs
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head
from hypersum.store.originals import open_original
from hypersum.store.source import Source
from hypersum.store.sqlite import read_file

CATALOG_FILE = "catalog.sqlite"
UNLISTED = b""  # As a digest: format 1 stored no list, so this stands for a day's first so many receipts.


def is_old(catalog: Path) -> bool:
    """Whether a folder has format 1. Readers take it as it is, and the next `build` migrates it."""
    return any(decode_head(head).format == 1 for head in read_file(catalog, HEAD).values())


def read_old_day(catalog: Path, name: str) -> tuple[format1.OldDay, list[format1.OldReceipt]]:
    found = read_file(catalog, key := layout.day_key(name))
    day = records.decode(found[key], format1.OldDay) if found else format1.OldDay(name)
    return day, format1.old_receipts(day, None, read_file(catalog, layout.receipts_prefix(name)))


class Folder(Source):
    def __init__(self, path: Path) -> None:
        if not is_file(path / CATALOG_FILE) or not is_dir(path / "blobs"):
            raise NotFound(f"{path} is not a store: give a folder made by `hypersum build`, or a client.toml")
        self._catalog, self._blobs = path / CATALOG_FILE, Blobs(path)

    def days(self) -> list[DayInfo]:
        return [info for day in self._days().values() if (info := day.info())]

    def beginnings(self) -> dict[str, float]:
        """Return when each day got its first capture, which tells it from a folder that was built before."""
        return {name: day.first_received_s for name, day in self._days().items()}

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        found = self._day(day).find(version=version, so_far=so_far)
        data = self.part(found.manifest)
        if records.unpack(data, records.Versioned).format > 1:
            taps = layout.folder_taps(read_file(self._catalog, layout.FOLDER_TAPS))
            manifest = with_silent(records.decode_manifest(data, found.manifest.ref), found.silent)
            retired = {name for name, tap in taps.items() if tap.retired_after and tap.retired_after < day}
            return replace(
                manifest,
                silent_taps=tuple(tap for tap in manifest.silent_taps if tap not in retired),
                measured=found.measured,
                table=found.table,
                writers={name: tap.writers for name, tap in taps.items() if tap.writers > 1},
            )
        old = records.decode(data, format1.OldManifest)
        return old.converted([ReceiptList(Part(Ref(day, (), 0, old.cutoff), UNLISTED), old.cutoff)])

    def part(self, part: Part) -> bytes:
        if part.digest == UNLISTED:
            return records.encode(self.receipts(part.ref.blob)[: part.ref.size])
        return records.checked(part, self._blobs.read(part.ref))

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self._blobs.slice(ref, lo, hi)

    def receipts(self, day: str) -> list[Receipt]:
        if is_old(self._catalog):
            return format1.converted(*read_old_day(self._catalog, day))
        # The record first: a `build` that runs meanwhile then only adds to what it names.
        record = self._day(day)
        entries = read_file(self._catalog, layout.receipts_prefix(day))
        entries |= read_file(self._catalog, layout.resent_prefix(day))
        if record.archived != self._day(day).archived:
            return self.receipts(day)
        lists = self.manifest(day, so_far=True).lists if record.archived else ()
        return list(
            layout.each_receipt(
                record, [records.list_from(map(self.part, run.parts)) for run in lists], entries
            )
        )

    def capture(self, receipt: Receipt) -> BinaryIO:
        return open_original(receipt.segment)

    def _days(self) -> dict[str, Day]:
        return layout.days(read_file(self._catalog, layout.DAYS))

    def _day(self, day: str) -> Day:
        return self._days().get(day) or Day(day)
