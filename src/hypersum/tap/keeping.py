"""Which acknowledged files a watcher keeps, because their writer may not have finished with them.

A file goes only after its writer has begun another. That no process has it open is not enough: a file server
opens a file for each write, and its writer may be silent for any time in between.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from heapq import nlargest
from math import inf
from pathlib import Path

from msgspec.structs import replace

from hypersum.capture.sample import US
from hypersum.periods import DAY_S
from hypersum.tap.book import MARKS, NOTES, REOPENED, Book
from hypersum.tap.disk.facts import AHEAD_S, IDLE_S, LATE_S, day_at
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.file import UNSENT, File, Mark, State
from hypersum.tap.rotations import Span, all_writing_s, captures_in, may_be_latest, span_of

CLOSING_S = 3.0  # The kernel may keep a packet from its writer for a second or two.
SILENT_S = DAY_S  # After this long, a writer is taken to have ended, or to have moved to another folder.
REMEMBERED_S = 7 * DAY_S  # After a closed file has grown, later files may for so long.
# A full spool loses packets too, so only so much stays for writers that may be silent.
ROOM_SHARE, MOST_FILES = 1 / 10, 1000


def latest_files(files: Sequence[File], now_s: float) -> set[Path]:
    """Return those of a tap's files that may be their writers' latest.

    A file in another of the tap's folders may be the writer's next, as with a folder for each date, or a new
    writer's first. So it counts as the next only for a file that has been still for `SILENT_S`.
    """
    folders = defaultdict[Path, list[File]](list)
    for file in files:
        folders[file.folder].append(file)
    in_folders = (file for group in folders.values() if len(folders) > 1 for file in _latest_in(group))
    recent = (file for file in in_folders if now_s - file.stamp.modified_s < SILENT_S)
    return {file.path for file in (*_latest_in(files), *recent)}


def _latest_in(files: Sequence[File]) -> Iterator[File]:
    """A capture is known by its first packet, so a compressed or renamed copy is no new beginning."""
    spans = {span_of(forms): forms for forms in captures_in(files)}
    latest = may_be_latest(spans)
    # Until a closed file has been acknowledged its end is unknown, and with it how many writers there are.
    unknown_s = min((span.first_s for span, forms in spans.items() if all(map(_is_next, forms))), default=inf)
    for span, forms in spans.items():
        if span in latest or unknown_s + LATE_S < span.last_s:
            yield from forms
    # After a clock was set back, the current capture has earlier times than others. Unless one is known to be
    # open, it is the one that came last.
    if spans and all(span.last_s < inf for span in spans):
        yield from max(spans.values(), key=lambda forms: (forms[0].begun[0], forms[0].stamp.modified_ns))
    # A file without a packet has only its own time, which is its closing if a packet made its writer rotate.
    empty = [file for file in files if not file.sight.head]
    begun_s = max((span.first_s + CLOSING_S for span in spans), default=-inf)
    newest_s = max((file.stamp.modified_s for file in empty), default=-inf)
    yield from (file for file in empty if file.stamp.modified_s > max(begun_s, newest_s - CLOSING_S))


def _is_next(file: File) -> bool:
    """Return whether it is about to be sent. One that has failed must not keep the spool from emptying."""
    return file.state in UNSENT and not (file.is_open or file.retry_s)


def on_full_disks(
    due: Collection[File], files: Collection[File], kept: set[Path], full_for_s: Mapping[Path, float]
) -> set[Path]:
    """Return which files stay if some folders' disks have been full for so long, in the place of `kept`.

    No later file can get a packet there, so an empty one shows that a writer has moved on. Some writers
    leave none, but only a torn record. One file gives way at a time, and none if others are to make room.
    """
    empty = {file.folder: file for file in sorted(files, key=_written_ns) if not file.stamp.size}
    kept = kept | {file.path for folder, file in empty.items() if folder in full_for_s}
    filled = [file for file in due if file.stamp.size and file.folder in full_for_s]
    is_sending = any(file.stamp.size and file.folder in full_for_s for file in filter(_is_next, files))
    if is_sending or any(file.path not in kept and not file.retry_s for file in filled):
        return kept

    def is_finished(file: File) -> bool:
        is_torn, later = file.ack and file.ack.cut_short, empty.get(file.folder)
        has_next = later and _written_ns(later) >= file.stamp.modified_ns
        return bool(has_next) or full_for_s[file.folder] >= (IDLE_S if is_torn else SILENT_S)

    largest = max(
        filter(is_finished, filled), key=lambda file: (not file.retry_s, file.stamp.size), default=None
    )
    return kept - {largest.path} if largest else kept


def _written_ns(file: File) -> int:
    return file.stamp.modified_ns


def for_archive(files: Collection[File], room: Mapping[Path, tuple[int, int]]) -> set[Path]:
    """Return the latest of the files that wait for an archive, in up to half of the room.

    The other half is for an outage, in which no file can go, since the cluster confirms none.
    """
    places = {file.path: room.get(file.folder, (0, 0)) for file in files}
    sizes, taken, kept = Counter[int](), Counter[int](), set[Path]()
    for file in files:
        sizes[places[file.path][0]] += file.stamp.size
    for file in sorted(files, key=lambda file: file.stamp.modified_ns, reverse=True):
        disk, free = places[file.path]
        taken[disk] += file.stamp.size
        if 2 * taken[disk] <= sizes[disk] + free or file.folder not in room:
            kept.add(file.path)
    return kept


def maybe_silent(book: Book, files: Collection[File], writers: float, now_s: float) -> list[File]:
    """Return the acknowledged files that may be a silent writer's, though later ones have come.

    Only the number of writers shows that none is silent. Where that is one, but closed files have been seen
    to grow, a file after a pause may still be a second writer's first.
    The likeliest come first: those that no known one follows at once, and then the latest.
    """
    known, reopened = book.files.values(), book.tables[NOTES].get(REOPENED, "")
    beginnings = defaultdict[Path, list[int]](list)
    for file in known:
        beginnings[file.folder].append(file.span[0] if file.span else file.sight.earliest_us)
    for times in beginnings.values():
        times.sort()
    own = {file.watcher for file in files}
    others = (
        file for file in known if file.watcher and file.watcher not in own and file.state is not State.COPY
    )
    # Another watcher's record of an open file may be old, so only its acknowledged packets count.
    beside = (
        replace(one, is_open=False) for one in nlargest(MOST_FILES, others, lambda one: one.sight.first_us)
    )
    proven_s = (
        all_writing_s(_written([*files, *beside], book.tables[MARKS], now_s), writers) if writers > 1 else inf
    )
    found = list[tuple[bool, int, File]]()
    for file in files:
        if file.state is State.ACKNOWLEDGED and file.span:
            (first_us, last_s), times = file.span, beginnings[file.folder]
            at = bisect_left(times, max(first_us + 1, (last_s - LATE_S) * US))
            is_followed = at < len(times) and times[at] // US <= last_s + LATE_S
            may_reopen = writers == 1 and reopened >= day_at(file.stamp.modified_s - REMEMBERED_S)
            if last_s >= proven_s or (may_reopen and not is_followed):
                found.append((is_followed, -file.stamp.modified_ns, file))
    return [one[2] for one in sorted(found, key=lambda one: one[:2])]


def _written(files: Collection[File], marks: Mapping[bytes, Mark], now_s: float) -> Iterator[Span]:
    """Yield the times in which a writer is known to have had each capture.

    Only an acknowledgement shows which times are strays. A file server may hold a file open for a while after
    its writer has left it. An idle writer does for long.
    """

    def proven(file: File) -> File:
        is_held = file.is_open and not uncompressed_name(file.path) and now_s - file.seen_s >= IDLE_S
        mark = None if file.span else marks.get(file.sight.start)
        span = file.span_with(mark.ack) if mark else file.span
        return (
            file
            if (is_held, span) == (file.is_open, file.span)
            else replace(file, is_open=is_held, span=span)
        )

    found = list(map(proven, files))
    for file in (file for file in found if file.is_open and not file.span):
        yield Span(int(file.stamp.modified_s + AHEAD_S) * US, inf)  # Its writer's earlier files end by then.
    yield from map(span_of, captures_in(file for file in found if file.span))


def with_room(
    wanted: Iterable[File], files: Iterable[File], room: Mapping[Path, tuple[int, int]]
) -> set[Path]:
    """Return the first of the `wanted` that fit in their share of the room that a tap's `files` can have."""
    sizes, taken, kept = Counter[int](), Counter[int](), set[Path]()
    for file in files:
        sizes[room.get(file.folder, (0, 0))[0]] += file.stamp.size
    for file in wanted:
        disk, free = room.get(file.folder, (0, inf))
        if len(kept) < MOST_FILES and taken[disk] + file.stamp.size <= ROOM_SHARE * (sizes[disk] + free):
            taken[disk] += file.stamp.size
            kept.add(file.path)
    return kept
