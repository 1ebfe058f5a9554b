"""Exactly which windows of which receipts a day's newest snapshot does and does not include."""

from collections import defaultdict

from msgspec import Struct

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.holes import joined, within
from hypersum.client.cluster import Cluster
from hypersum.plan.receipt import VOID, Receipt, Segment
from hypersum.protocol import api
from hypersum.store.source import Source

Runs = tuple[tuple[int, int], ...]  # Half-open runs of window indexes.


class ReceiptWindows(Struct, frozen=True):
    """A receipt's part in one day. A window that crosses an hour is listed under both.

    A window that several appends share is among the `windows` of the last, which completes it.
    """

    number: int
    receipt: str
    tap: str
    file: str
    included: bool
    published: bool
    packets: int
    windows: Runs
    hours: dict[int, Runs]
    # Packets at the start of the file that an earlier receipt of a shorter version counts. They
    # may fill the first part of this receipt's first window.
    skipped_packets: int
    other_days: tuple[str, ...]
    packet_range: tuple[int, int]  # Half-open. It adds those of these packets that fall in the day.
    append: bool  # It continues an earlier receipt of its file, if only with statistics.
    holes: Runs = ()  # Ranges of `packet_range` that it leaves out, since another file of its tap has them.
    is_note: bool = False  # It has no packets of the day, and only tells of its file's drops or times.
    shares_last_window: bool = False  # The file was sent again with more, and that receipt lists it too.

    @property
    def window_count(self) -> int:
        """Its part in a day's number of windows, which has a shared one once."""
        return sum(end - start for start, end in self.windows) - self.shares_last_window


class Progress(Struct, frozen=True):
    day: str
    version: int  # 0 until the first publication.
    window_packets: int
    included_packets: int
    pending_packets: int
    included_windows: int
    pending_windows: int
    receipts: list[ReceiptWindows]


def progress(source: Source, day: str) -> Progress:
    # Within one life of a day, cutoffs only grow. So each names receipts that are then listed.
    while True:
        life, version, published, included, left_out = _cutoffs(source, day)
        listed = source.receipts(day)
        is_compacted = any(0 < receipt.compacts_from <= included for receipt in listed[included:])
        if not is_compacted and _cutoffs(source, day)[0] == life:
            break
    # Those that begin within a window, by their first packet and the number of packets before them.
    continuing = defaultdict[tuple[bytes, int], list[Segment]](list)
    for receipt in listed:
        window, within_window = divmod(receipt.first, WINDOW_PACKETS)
        if within_window and any(hour.windows[0][0] == window for hour in receipt.hours):
            continuing[receipt.segment.head, receipt.first].append(receipt.segment)

    def continuations(segment: Segment) -> list[Segment]:
        return [
            later
            for later in continuing.get((segment.head, segment.end), ())
            if (later.parent.identity == segment.identity if later.parent else segment.begins_like(later))
        ]

    receipts = [
        _describe(
            receipt,
            number,
            continuations(receipt.segment),
            included=number <= included and number not in left_out,
            published=number <= published,
        )
        for number, receipt in enumerate(listed, 1)
        if receipt is not VOID
    ]
    inside, outside = [r for r in receipts if r.included], [r for r in receipts if not r.included]
    return Progress(
        day=day,
        version=version,
        window_packets=WINDOW_PACKETS,
        included_packets=sum(receipt.packets for receipt in inside),
        pending_packets=sum(receipt.packets for receipt in outside),
        included_windows=sum(receipt.window_count for receipt in inside),
        pending_windows=sum(receipt.window_count for receipt in outside),
        receipts=receipts,
    )


def runs_text(runs: Runs) -> str:
    """Return runs as people write them, with both ends included: `0-51,53`."""
    return ",".join(f"{start}-{end - 1}" if end - start > 1 else str(start) for start, end in runs)


def _continues(receipt: ReceiptWindows) -> bool:
    """Whether it is an append, or the rest of a file that was sent again when it had grown."""
    return receipt.append or receipt.skipped_packets > 0


def by_file(receipts: list[ReceiptWindows]) -> list[list[ReceiptWindows]]:
    """Return each file's receipts, with the file that grew last at the end. A name can be used again."""
    files: list[list[ReceiptWindows]] = []
    latest: dict[tuple[str, str], list[ReceiptWindows]] = {}
    for receipt in receipts:
        if (name := (receipt.tap, receipt.file)) not in latest or not _continues(receipt):
            latest[name] = []
            files.append(latest[name])
        latest[name].append(receipt)
    return sorted(files, key=lambda parts: parts[-1].number)


def first_of_files(files: list[list[ReceiptWindows]]) -> list[ReceiptWindows]:
    """Return one receipt for each distinct file. An append may be its file's first in the day."""
    firsts = (first for first, *_ in files if first.packet_range[1])
    return [first for first in firsts if first.append or not _continues(first)]


def _cutoffs(source: Source, day: str) -> tuple[int, int, int, int, tuple[int, ...]]:
    """Return the life, the version, how many receipts are published and included, and those left out."""
    if isinstance(source, Cluster):  # The catalog knows, even while the manifest's holders are down.
        status = source.call(api.GetDay(day))
        return status.life, status.version, status.published, status.included, status.left_out
    if day not in {info.day for info in source.days()}:
        return 0, 0, 0, 0, ()
    manifest = source.manifest(day)  # A folder's only snapshots are its publications.
    return 0, manifest.version, manifest.cutoff, manifest.cutoff, ()


def _describe(
    receipt: Receipt, number: int, continuations: list[Segment], *, included: bool, published: bool
) -> ReceiptWindows:
    hours, unfinished = receipt.hours, receipt.segment.end // WINDOW_PACKETS
    runs = [run for hour in hours for run in hour.windows]
    if any(later.parent for later in continuations):
        runs = [(start, min(end, unfinished)) for start, end in runs if start < unfinished]
    return ReceiptWindows(
        number=number,
        receipt=receipt.id,
        tap=receipt.tap,
        file=receipt.name,
        included=included,
        published=published,
        packets=receipt.packets,
        windows=joined(runs),
        hours={hour.epoch_hour % 24: hour.windows for hour in hours},
        skipped_packets=receipt.first,
        other_days=receipt.other_days,
        packet_range=(receipt.first, receipt.segment.end),
        append=bool(receipt.segment.parent) or not receipt.segment.end,
        holes=within(receipt.segment.holes, receipt.first, receipt.segment.end),
        is_note=not receipt.segment.census.hours,
        shares_last_window=bool(continuations) and any(end > unfinished for _, end in runs),
    )
