"""The files that `build` reads where they lie. Each is one piece. Its tap may grow it or reuse its name."""

import io
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO, cast

from msgspec.structs import replace
from xxhash import xxh3_128

from hypersum.capture.census import SHARED_START, WINDOW_PACKETS, Leaf
from hypersum.capture.cursor import Cursor
from hypersum.capture.old_digest import read_prefix
from hypersum.capture.pieces import beginning, count_piece, identities
from hypersum.capture.sample import Query
from hypersum.capture.searching import search
from hypersum.errors import InvariantError, NotFound, Refused
from hypersum.paths import ABSENT, is_file
from hypersum.plan.receipt import Recount, Segment
from hypersum.plan.stored import Piece

NO_SAMPLES = 1 << 40


class Unreadable(NotFound):
    """A file may well be there, but can't be read just now."""


class _Start(io.RawIOBase):
    """The first so many bytes of a file."""

    def __init__(self, file: BinaryIO, size: int, owns: bool) -> None:
        self._file, self._size, self._left, self._owns = file, size, size, owns

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """Only a stream that the library could read again gets our own, quicker decoder."""
        return self._file.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        at = offset + (0, self._size - self._left, self._size)[whence]
        self._left = self._size - os.lseek(self._file.fileno(), min(at, self._size), os.SEEK_SET)
        return self._size - self._left

    def fileno(self) -> int:
        return self._file.fileno()

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        size = os.readv(self._file.fileno(), [memoryview(buffer)[: self._left]])
        self._left -= size
        return size

    def close(self) -> None:
        if self._owns:
            self._file.close()
        super().close()


def start_of(file: BinaryIO, size: int, *, owns: bool = True) -> BinaryIO:
    """Return so many bytes of a file that stands at its start. It closes the file if it `owns` it."""
    return cast(BinaryIO, _Start(file, size, owns))


def open_original(segment: Segment) -> BinaryIO:
    """Open as much of a file as `build` read. It keeps no copy of its own."""
    if segment.path is None or not is_file(path := Path(os.fsdecode(segment.path))):
        raise NotFound(f"{segment.origin} is no longer where `build` read it")
    if segment.in_longer:
        return _open_beginning(path, segment)
    return _open_old(path, segment) if segment.old else start_of(path.open("rb"), segment.pieces[0].size)


def _open_beginning(path: Path, segment: Segment) -> BinaryIO:
    """Decompress a longer capture into a file, as far as the segment's last packet."""
    with ExitStack() as unless_sound, path.open("rb") as file:
        start, cursor = unless_sound.enter_context(TemporaryFile()), Cursor(file, None, last=True)
        with suppress(Refused):
            while (left := segment.end - cursor.window.packets) and cursor.step(min(left, WINDOW_PACKETS)):
                pass
        if cursor.window.position.identity != segment.identity:
            raise _changed(segment)
        file.seek(0)
        start.writelines(read_prefix(file, cursor.records.offset))
        start.seek(0)
        unless_sound.pop_all()
        return start


@contextmanager
def _reading(segment: Segment) -> Iterator[BinaryIO]:
    """Whatever is wrong with a file costs only that file."""
    try:
        with open_original(segment) as file:
            yield file
    except Refused:
        raise _changed(segment) from None
    except OSError as error:
        kind = NotFound if isinstance(error, ABSENT) else Unreadable
        raise kind(f"{segment.origin} can't be read: {error.strerror}") from error


def _open_old(path: Path, segment: Segment) -> BinaryIO:
    """Format 1 knew only how much content it had read, so that much is decompressed into a file."""
    assert segment.old
    with ExitStack() as unless_sound, path.open("rb") as file:
        start, digest = unless_sound.enter_context(TemporaryFile()), xxh3_128()
        with suppress(Refused):
            for chunk in read_prefix(file, segment.old.size):
                digest.update(chunk)
                start.write(chunk)
        if digest.digest() != segment.old.digest:
            raise _changed(segment)
        start.seek(0)
        unless_sound.pop_all()
        return start


def _changed(segment: Segment) -> NotFound:
    return NotFound(f"{segment.origin} has changed since `build` read it")


def identities_of(segment: Segment, after: Sequence[int]) -> list[bytes]:
    """Raises NotFound unless the file still holds all the segment's packets, and so vouches for these."""
    counts, carry = sorted({*after, segment.end}), beginning(segment.census.rule)
    with _reading(segment) as file:
        if segment.old:
            return []
        try:
            found = dict(zip(counts, identities(file, carry, last=True, after=counts), strict=True))
        except (InvariantError, ValueError):  # It ends too early.
            raise _changed(segment) from None
    if found[segment.end] != segment.identity:
        raise _changed(segment)
    return [found[count] for count in after]


def search_original(segment: Segment, query: Query) -> bytes:
    """Raises NotFound unless the file is as it was. For a probe, it need only begin as it did."""
    if not query.probes:
        identities_of(segment, ())
    carry, sample = beginning(segment.census.rule), segment.census.sample
    count, identity = (SHARED_START, segment.start) if segment.start else (1, segment.head)
    with _reading(segment) as file:
        try:
            if not segment.old and identities(file, carry, last=True, after=[count]) != [identity]:
                raise _changed(segment)
        except (InvariantError, ValueError):  # It ends too early.
            raise _changed(segment) from None
        if (
            not (segment.old or segment.in_longer)
            and os.fstat(file.fileno()).st_size < segment.pieces[0].size
        ):
            raise _changed(segment)
    with _reading(segment) as file:
        return search(file, carry, query, last=True, is_ordered=bool(sample and sample.is_ordered))


def count_again(
    job: Recount, on_leaf: Callable[[Leaf], None] = lambda _: None, sample_stride: int = NO_SAMPLES
) -> Piece:
    """Return the piece without leaves. Raises NotFound if its file is gone or has changed."""
    carry = beginning(job.segment.census.rule, job.segment.mirror)
    with _reading(job.segment) as file:
        census = count_piece(
            file,
            carry,
            last=True,
            on_leaf=on_leaf,
            skip=job.skip,
            holes=job.holes,
            sample_stride=sample_stride,
            kinds=job.kinds,
        )
    if census.identity != job.segment.identity and not job.segment.old:
        raise _changed(job.segment)
    return replace(job.segment.pieces[0], census=census, skip=job.skip, holes=job.holes).with_leaves(())
