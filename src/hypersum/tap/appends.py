"""One file that is sent while it grows: its beginning as a capture, and then its new records as appends.

An append is a run of the file's own bytes, compressed by itself. So joined again, they are the file.
All that is believed of the file comes from the reading that was sent, since it may change during an upload.
"""

import os
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from io import BytesIO, FileIO
from itertools import chain
from pathlib import Path

import zstandard
from msgspec.structs import replace
from xxhash import xxh3_128

from hypersum.capture.appends import WholeRecords
from hypersum.capture.census import SHARED_START, HourCount
from hypersum.capture.compression import codec_of
from hypersum.capture.cursor import read_packets
from hypersum.client.net.threads import meanwhile
from hypersum.errors import Corrupt, InvariantError, Refused
from hypersum.paths import real_path
from hypersum.plan.file_runs import Runs, real_runs, runs_with
from hypersum.plan.receipt import Ack, Parent
from hypersum.tap.disk.facts import IDLE_S, Stamp
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.disk.writers import HEAD_BYTES, Descriptors, Overwritten, Past, Progress, has_any_writer
from hypersum.tap.file import File, Mark
from hypersum.work.pieces import first_carry

READ_BYTES = 2**19
# Compressed, for a file that has a core to itself. Two are held in memory. Each waits for the acknowledgement
# of the one before, so a fast tap needs them large: this is one stripe, which four nodes count.
APPEND_BYTES = 48 * 2**20
LEAST_SHARE = 1 / 10  # Of that, however many files share a core. A smaller one would go as three copies.
AHEAD_CORES = 1 / 4  # With less, other files' appends keep the cores busy while this one's is sent.
THREAD_BYTES = 2**22  # Of content, for each thread that helps to compress it.
APPEND_CONTENT_BYTES = 2**27  # However well it compresses.


@dataclass(frozen=True)
class Append:
    body: bytes
    parent: Parent | None  # None at the file's beginning.
    records: WholeRecords
    digest: xxh3_128
    edges: tuple[bytes, bytes]
    growing: bool  # More of the file may follow.

    def may_have_strays(self) -> bool:
        """Whether a short file has too few packets to show which of its times are wrong."""
        runs = read_packets(BytesIO(self.body), None, last=True, skip=0, end=SHARED_START)
        counts = Counter(second // 3600 for run in runs for second in run.details["second"].tolist())
        return len(real_runs(runs_with((), [HourCount(*one, 0, (), 0, 0) for one in counts.items()]))) > 1


@dataclass(frozen=True)
class Reading:
    """What one `cut` found. It holds from the acknowledgement of that cut's append."""

    file: File
    size: int  # As far as its writer had got.
    edges: tuple[bytes, bytes]  # Before that.
    identity: bytes  # Of the packets that were read.
    closed: bool
    is_guessed: bool  # Linux wouldn't say whether it was.
    is_behind: bool  # Some of it is left for the next cut.
    cut_short: bool
    left_over: int
    content: bytes  # The digest of all of it, if it was closed and read to its end.


class _Cut:
    """An append in the making."""

    def __init__(
        self, parent: Parent | None, digest: xxh3_128, size: int, cores: float, closed: bool
    ) -> None:
        self.parent, self.closed, self.digest = parent, closed, digest.copy()
        self.fed_digest = digest.copy()  # Of a closed file, also with what follows its whole records.
        self.records = WholeRecords(first_carry(parent), closed=closed)
        self.start = self.fed = self.records.offset
        self._most_bytes = APPEND_BYTES * min(1, max(LEAST_SHARE, cores))
        threads = min(int(cores), (size - self.start) // THREAD_BYTES)
        compressor = zstandard.ZstdCompressor(1, write_checksum=True, threads=threads if threads > 1 else 0)
        self._packer, self._parts, self._size = compressor.compressobj(), list[bytes](), 0

    @property
    def is_full(self) -> bool:
        records, before = self.records, self.parent.packets if self.parent else 0
        is_large = self._size >= self._most_bytes or records.offset - self.start >= APPEND_CONTENT_BYTES
        return is_large and records.position.packets >= before + SHARED_START

    def fill(self, chunks: Iterator[bytes]) -> None:
        while not self.is_full and (chunk := next(chunks, b"")):
            self.records.feed(chunk)
            self.fed += len(chunk)
            if self.closed:
                self.fed_digest.update(chunk)
            self._pack()

    def _pack(self) -> None:
        for data in self.records.take():
            self.digest.update(data)
            self._parts.append(self._packer.compress(data))
            self._size += len(self._parts[-1])

    def finish(self) -> bytes:
        self._pack()
        # Unlike a growing buffer, this lets other files' threads run while it copies.
        return b"".join([*self._parts, self._packer.flush()])


class Chain:
    """It reads the file that it opened, even once a compressor has removed that."""

    def __init__(self, path: Path, past: Past = Past.UNKNOWN) -> None:
        self._file, self._path, self._folder = FileIO(path), path, real_path(path.parent)
        self._progress = Progress(self._file.fileno(), past)
        self.inode = os.fstat(self._file.fileno()).st_ino
        self._ahead: tuple[_Cut, Reading, Future[None]] | None = None
        self.restart()

    def close(self) -> None:
        self._take_ahead()
        self._file.close()

    def look(self) -> File:
        """Return the file as it is now, whatever has become of its name."""
        handle = Path(f"/proc/self/fd/{self._file.fileno()}")
        return File(self._path, self._folder, stamp := Stamp.of(handle.stat()), sight_of(handle, stamp))

    def has_writer(self) -> bool | None:
        return has_any_writer(self._file.fileno())

    def restart(self) -> None:
        self._take_ahead()
        self.mark: Mark | None = None  # A file of under SHARED_START packets has none, and is sent whole.
        self.ack: Ack | None = None  # From this process, and not from its notes.
        self.reading: Reading | None = None  # None if `cut` couldn't tell how far the writer had got.
        self.days: tuple[str, ...] = ()  # Of the acknowledged packets.
        self.latest_s = 0  # The last one's time.
        self._digest, self._edges = xxh3_128(), (b"", b"")

    def resume(self, mark: Mark) -> None:
        """Go on from a mark, if the file has the very bytes that it stands for.

        Raises Corrupt if it says other things of them than they do. The cluster takes its word for how the
        next records are laid out.
        """
        edges, digest, records = self._edges_at(mark.offset), xxh3_128(), WholeRecords(None, closed=True)
        try:
            for chunk in chain(self._chunks(0, mark.offset), [b""]):
                digest.update(chunk)
                records.feed(chunk)
                deque(records.take(), maxlen=0)
        except Refused:
            return
        if digest.digest() != mark.digest:
            return
        days, runs = mark.parent.days, mark.ack.runs  # The cluster checks these.
        if (
            records.position.packets < SHARED_START
            or (mark.offset, mark.parent) != (records.offset, _parent_after(records, None, days, runs))
            or set(mark.ack.days) != dict(days).keys()
        ):
            raise Corrupt("the watcher's notes of it are damaged")
        self.mark, self._digest, self._edges = replace(mark, content=b""), digest, edges
        self.days, self.latest_s = mark.ack.days, mark.parent.latest_s

    def _chunks(self, offset: int, end: int) -> Iterator[bytes]:
        while chunk := os.pread(self._file.fileno(), max(0, min(READ_BYTES, end - offset)), offset):
            yield chunk
            offset += len(chunk)

    def _edges_at(self, offset: int) -> tuple[bytes, bytes]:
        """The first and last bytes before an offset. Both hold timestamps, so another capture has others."""
        size = min(offset, HEAD_BYTES)
        return os.pread(self._file.fileno(), size, 0), os.pread(self._file.fileno(), size, offset - size)

    def cut(self, *, closed: bool, cores: float = 1, descriptors: Descriptors | None = None) -> Append | None:
        """Return the next whole records, if there are new packets. Raises Refused or Overwritten.

        `cores` is this file's share of the tap's.
        """
        parent, start = (self.mark.parent, self.mark.offset) if self.mark else (None, 0)
        if codec_of(head := self._edges_at(HEAD_BYTES)[0]):
            raise Refused("it is compressed")
        cut, self.reading = self._take_ahead(), None
        size = (file := self.look()).stamp.size
        writing = self.has_writer()  # Another writer may have opened it since it was closed.
        if not (closed := closed and not writing) and writing is not False:
            if (final := self._progress.final_size(IDLE_S, descriptors)) is None:
                return None
            size = max(start, min(size, final))
        if not head.startswith((seen := self._edges_at(size))[0][: len(head)]):
            raise Overwritten
        if not cut or (cut.start, cut.closed) != (start, closed) or cut.fed > size:
            cut = _Cut(parent, self._digest, size, cores, closed)
        records = cut.records
        try:
            cut.fill(self._chunks(cut.fed, size))
            if not (is_behind := cut.is_full):
                with suppress(*() if closed else (Refused,)):  # A half-written record may look damaged.
                    records.feed(b"")
            body = cut.finish()
            edges = self._edges_at(records.offset)
        finally:
            # tcpdump reuses a name by truncating, and one capture's end mustn't follow another's beginning.
            if (self._edges_at(start), self._edges_at(size)) != (self._edges, seen):
                raise Overwritten
        self.reading = Reading(
            file,
            size,
            seen,
            records.position.identity,
            closed=closed,
            is_guessed=writing is None,
            is_behind=is_behind,
            cut_short=records.cut_short,
            left_over=records.left_over,
            content=cut.fed_digest.digest() if closed and not is_behind else b"",
        )
        append = Append(body, parent, records, cut.digest, edges, growing=is_behind or not closed)
        if closed and records.states_drops and records.position.packets:  # Even with no new packet.
            return append
        if records.position.packets == (parent.packets if parent else 0):
            return None
        if self.ack and self.ack.receipt == records.position.identity.hex():
            return None
        return append

    def cut_ahead(self, append: Append, *, cores: float) -> None:
        """While an append is sent, begin the next on another thread, from the bytes that its `cut` left."""
        if self._ahead or not (read := self.reading) or not read.is_behind or cores < AHEAD_CORES:
            return
        parent = _parent_after(append.records, append.parent, (), ())
        cut = _Cut(parent, append.digest, read.size, cores, read.closed)
        self._ahead = cut, read, meanwhile(partial(cut.fill, self._chunks(cut.fed, read.size)))

    def _take_ahead(self) -> _Cut | None:
        """Wait for what `cut_ahead` has begun, and return it unless the file has changed meanwhile."""
        if self._ahead:
            (cut, read, filling), self._ahead = self._ahead, None
            with suppress(Refused, OSError):  # The next `cut` starts again, and meets that itself.
                filling.result()
                return cut if self._edges_at(read.size) == read.edges else None
        return None

    def advance(self, append: Append, ack: Ack) -> None:
        records, before = append.records, append.parent
        position = records.position
        if ack.receipt != position.identity.hex():
            raise InvariantError("the cluster has read other packets in it than this tap: upgrade hypersum")
        earlier = self.mark.ack if self.mark else None
        self.ack = _joined(earlier, ack) if earlier else ack
        self.days, self.latest_s = self.ack.days, position.latest_s
        if position.packets >= SHARED_START:
            days = dict(before.days if before else ()) | dict.fromkeys(ack.days, position.identity)
            parent = _parent_after(records, before, tuple(days.items()), ack.runs)
            self.mark = Mark(parent, records.offset, append.digest.digest(), self.ack)
            self._digest, self._edges = append.digest, append.edges

    def finished(self) -> Mark | None:
        """Return the file's last mark, if it was closed and read to its end, and that is acknowledged."""
        mark, read = self.mark, self.reading
        if not (mark and read and read.content and read.identity == mark.parent.identity):
            return None
        ack = replace(mark.ack, cut_short=read.cut_short, left_over=read.left_over)
        return replace(mark, ack=ack, content=read.content)


def _parent_after(
    records: WholeRecords, before: Parent | None, days: tuple[tuple[str, bytes], ...], runs: Runs
) -> Parent:
    head, start = (before.head, before.start) if before else records.identities.values()
    position = records.position
    return Parent(
        head, start, position.packets, position.identity, position.latest_s, days, records.framing, runs
    )


def _joined_span(earlier: Ack, ack: Ack) -> tuple[int, int] | None:
    """An append may have nothing but a stray, so only the first says where the file begins."""
    return earlier.span_s and ack.span_s and (earlier.span_s[0], max(earlier.span_s[1], ack.span_s[1]))


def _joined(earlier: Ack, ack: Ack) -> Ack:
    main_days = ({*one.days}.difference(one.stray_days) for one in (earlier, ack))
    return replace(
        ack,
        new_packets=earlier.new_packets + ack.new_packets,
        duplicate=earlier.duplicate and ack.duplicate,
        unaddressed=dict(Counter(earlier.unaddressed) + Counter(ack.unaddressed)),
        tunnelled=dict(Counter(earlier.tunnelled) + Counter(ack.tunnelled)),
        fragments=earlier.fragments + ack.fragments,
        days=tuple(sorted({*earlier.days, *ack.days})),
        lives=earlier.lives | ack.lives,
        last_s=max(earlier.last_s, ack.last_s),
        span_s=_joined_span(earlier, ack),
        stray_days=tuple(sorted({*earlier.stray_days, *ack.stray_days}.difference(*main_days))),
        uncredited=tuple(sorted({*earlier.uncredited}.difference(ack.days).union(ack.uncredited))),
    )
