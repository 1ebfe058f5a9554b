"""What a sender does next to get one file stored and counted: jobs out, outcomes in, and no I/O.

A tap drives it with threads. A node that is given a whole file drives it on its event loop. A driver runs
whatever `jobs` returns, cancels what it no longer returns, and reports each outcome.
"""

from collections import Counter
from collections.abc import Iterator
from math import inf
from typing import Any

from msgspec import Struct

from hypersum.errors import Busy, Corrupt, HypersumError, InvariantError, NotFound, Unavailable
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import uploads
from hypersum.protocol.stripes import DATA_SHARDS, shard_size
from hypersum.protocol.uploads import CountPiece, EndUpload, MakeParity, OpenUpload, PutShard, Target

PIECE_BYTES = 2**24
STREAMS = 3  # Shards on their way at once. Fewer leave a link idle, and more hold up the carry.
OPEN_STRIPES = 6  # How far sending may run ahead of counting.
RUNS_AT_ONCE = 4
RENEW_S = uploads.LEASE_S / 10
IDLE_RENEW_S = 1.5  # While no node is at work on an upload, only this shows that it is under way.
SILENCE_S, MAX_SILENCE_S = 1.25, 15.0  # A node that is at work says so twice a second.
NODE_FAULTS = 3  # Failures of one upload that no outage explains, such as a bad disk's.


def cut(size: int, piece_bytes: int) -> list[tuple[int, ...]]:
    """Return the sizes of a file's pieces, in runs of four. A small file is one piece.

    The last run is half as long, since its counting and its parity are what the sender waits for.
    """
    if size < piece_bytes // 4:
        return [(size,)]
    # Each piece has a carry and leaves, so a large file saves disk with larger ones.
    run_bytes = DATA_SHARDS * min(2 * piece_bytes, max(piece_bytes, size // 32))
    full_runs = int(size / run_bytes + 0.1)
    step = max(1, piece_bytes // 128)  # A gzip carry is smallest at multiples of 128 KiB.
    piece = int(size / (full_runs + 0.5) / DATA_SHARDS) // step * step
    rest = size - full_runs * DATA_SHARDS * piece
    short = rest // DATA_SHARDS // step * step
    return [*[(piece,) * DATA_SHARDS] * full_runs, (short, short, short, rest - 3 * short)]


class Shard(Struct):
    target: Target
    kept: bytes = b""  # Its node's reply.
    count: bytes = b""  # That to counting it, if it is a piece.
    passed_to: str | None = None  # The node that has the carry from it.


class Run(Struct):
    """Pieces in a row that form a stripe, or that have no place yet."""

    first_piece: int
    offset: int
    sizes: tuple[int, ...]
    shards: list[Shard] = []
    spares: list[Target] = []
    most_in_zone: int = 0
    delegated: bool = False  # A node makes its parity.

    @property
    def pieces(self) -> list[Shard]:
        return self.shards[: len(self.sizes)]


class Progress(Struct):
    """All that a sender needs to resume an upload."""

    upload: str = ""
    ticket: bytes = b""
    runs: list[Run] = []
    all_cut: bool = False
    counted_whole: bool = False
    day: str | None = None


class Reach(Struct, frozen=True):
    """Wait for this many of the file's bytes, and return how many it has so far. Fewer is its end."""

    end: int


class Put(Struct, frozen=True):
    endpoint: str
    head: PutShard
    offset: int  # Of its stripe in the file.
    sizes: tuple[int, ...]

    @property
    def node(self) -> str:
        return self.head.node


class Ask(Struct, frozen=True):
    endpoint: str
    node: str
    call: CountPiece | MakeParity | EndUpload


Job = Reach | OpenUpload | Put | Ask


class Spreading:
    def __init__(
        self,
        tap: str,
        name: str,
        size: int | None,
        *,
        arrived: int = 0,
        parent: Parent | None = None,
        progress: Progress | None = None,
    ) -> None:
        """`size` is None while it is unknown. The first `arrived` bytes can be read already."""
        self.progress = progress or Progress()
        self.ack: Ack | None = None
        self.setbacks = 0  # Failures since anything last succeeded.
        self._tap, self._name, self._size, self._arrived, self._parent = tap, name, size, arrived, parent
        self._opening: OpenUpload | None = None
        self._reaching: Reach | None = None
        self._renewed_s = -inf
        self._settled = 0  # The runs before this one need nothing more.
        self._sending: dict[Put, bool] = {}  # Whether its bytes have all been handed to the network.
        self._failures: Counter[str] = Counter()
        self._doubted: set[str] = set()  # They have failed, but it may be our own link that is down.
        self._faults = self._silences = 0

    def silence_s(self, node: str) -> float:
        """Return how long to bear a node's silence. Where many fall silent, the cause is load or the link."""
        return min(MAX_SILENCE_S, SILENCE_S * (1 + self._silences / 8) * 2 ** min(self._failures[node], 4))

    def jobs(self, now_s: float) -> list[Job]:
        runs = self.progress.runs
        self._cut()
        jobs: list[Job] = [self._reaching] if self._reaching else []
        while self._settled < len(runs) and self._is_settled(self._settled):
            self._settled += 1
        ahead = runs[self._settled : self._settled + OPEN_STRIPES + RUNS_AT_ONCE]
        unplaced = [run for run in ahead if not run.shards]
        unsent = sum(bool(run.shards) and not run.shards[0].kept for run in ahead)
        due = unplaced and (unsent <= 2 or not all(run.shards for run in ahead[:2]))
        stale = now_s - self._renewed_s > (IDLE_RENEW_S if jobs else RENEW_S)
        if not self._opening and (due or self._doubted or stale):
            sizes = tuple(len(run.sizes) for run in unplaced[:RUNS_AT_ONCE])
            avoid = frozenset(node for node, failures in self._failures.items() if failures > 1)
            ticket, afresh, day = self.progress.ticket, not self.progress.upload, self.progress.day
            self._opening = OpenUpload(self._tap, sizes, ticket, afresh, frozenset(self._doubted), avoid, day)
        if self._opening:
            jobs.append(self._opening)
        puts: list[Put] = []
        for at in range(self._settled, min(len(runs), self._settled + OPEN_STRIPES)):
            puts += self._puts(runs[at])
            jobs += (ask for ask in self._asks(at) if ask.node not in self._doubted)
        self._sending = {put: self._sending[put] for put in puts if put in self._sending}
        for put in puts:
            if list(self._sending.values()).count(False) < STREAMS and put.node not in self._doubted:
                self._sending.setdefault(put, False)
        jobs += self._sending
        if self.progress.all_cut and self._settled == len(runs):
            jobs += self._ending()
        return jobs

    def _cut(self) -> None:
        """Add the runs whose bytes have arrived, and wait for more if need be."""
        progress = self.progress
        while not progress.all_cut:
            last = progress.runs[-1] if progress.runs else Run(0, 0, ())
            first_piece, offset = last.first_piece + len(last.sizes), last.offset + sum(last.sizes)
            if self._size is None:
                plan, needed = [(PIECE_BYTES,) * DATA_SHARDS], offset + (DATA_SHARDS + 1) * PIECE_BYTES
            else:
                plan = cut(self._size - offset, PIECE_BYTES)
                needed = offset + sum(plan[0])
            if self._arrived < needed:
                self._reaching = self._reaching or Reach(needed)  # To cancel it would lose bytes.
                return
            for sizes in plan:
                if offset + sum(sizes) > self._arrived:
                    break
                progress.runs.append(Run(first_piece, offset, sizes))
                first_piece, offset = first_piece + len(sizes), offset + sum(sizes)
            progress.all_cut = offset == self._size
            # The carries of such short pieces would outweigh them.
            progress.counted_whole |= progress.all_cut and offset < PIECE_BYTES

    def _pieces(self, at: int) -> Iterator[tuple[int, Shard, Shard | None]]:
        """Yield a run's pieces that await a count, with their numbers and the pieces after them."""
        runs, pieces = self.progress.runs, self.progress.runs[at].pieces
        is_last = self.progress.all_cut and at == len(runs) - 1
        later: list[Shard | None] = [*pieces[1:], *(runs[at + 1].shards[:1] if at + 1 < len(runs) else ())]
        for index, (piece, after) in enumerate(zip(pieces, later + [None] * is_last, strict=False)):
            if not piece.count or (after and not after.count and piece.passed_to != after.target.node):
                yield runs[at].first_piece + index, piece, after

    def _is_settled(self, at: int) -> bool:
        run = self.progress.runs[at]
        if not run.shards or not all(shard.kept for shard in run.shards):
            return False
        return self.progress.counted_whole or (all(p.count for p in run.pieces) and not any(self._pieces(at)))

    def _puts(self, run: Run) -> Iterator[Put]:
        for index, shard in enumerate(run.pieces if run.delegated else run.shards):
            if not shard.kept:
                size, node = shard_size(run.sizes, index), shard.target.node
                head = PutShard(self.progress.ticket, node, run.first_piece, len(run.sizes), index, size)
                yield Put(shard.target.endpoint, head, run.offset, run.sizes)

    def _asks(self, at: int) -> Iterator[Ask]:
        run, ticket = self.progress.runs[at], self.progress.ticket
        for index, piece, after in () if self.progress.counted_whole else self._pieces(at):
            if piece.kept and not (piece.count and after and after.target.node in self._doubted):
                count = CountPiece(
                    ticket, index, piece.kept, after.target.node if after else None, self._parent
                )
                yield Ask(piece.target.endpoint, piece.target.node, count)
        if run.delegated and all(kept := tuple(piece.kept for piece in run.pieces)):
            first, second = (shard.target for shard in run.shards[DATA_SHARDS:])
            yield Ask(first.endpoint, first.node, MakeParity(ticket, run.first_piece, kept, second.node))

    def _ending(self) -> Iterator[Ask]:
        progress, last = self.progress, self.progress.runs[-1]
        target = min((shard.target for shard in last.pieces[-1:] + last.shards), key=self._mistrust)
        if target.node not in self._doubted:
            stripes = tuple(tuple((s.target.slot, s.kept) for s in run.shards) for run in progress.runs)
            counts = () if progress.counted_whole else (p.count for run in progress.runs for p in run.pieces)
            call = EndUpload(progress.ticket, self._name, stripes, tuple(counts), self._parent)
            yield Ask(target.endpoint, target.node, call)

    def _mistrust(self, target: Target) -> int:
        return self._failures[target.node]

    def _run_of(self, piece: int) -> Run:
        return next(run for run in reversed(self.progress.runs) if run.first_piece <= piece)

    def _piece(self, index: int) -> Shard:
        return (run := self._run_of(index)).shards[index - run.first_piece]

    def on_written(self, put: Put) -> None:
        """Its bytes have left, so the next may start while its node syncs them."""
        if put in self._sending:
            self._sending[put] = True

    def on_reply(self, job: Job, reply: Any, now_s: float) -> None:
        if isinstance(job, Reach):
            if self._size is not None and reply < job.end:
                raise HypersumError(f"it ended after {reply:,} of its {self._size:,} bytes")
            self._reaching, self._arrived, self._size = None, reply, reply if reply < job.end else self._size
        elif isinstance(job, OpenUpload):
            self._opening, self._renewed_s = None, now_s
            self._on_lease(job, reply)
        else:
            self._failures[job.node] = 0
            if isinstance(job, Put):
                self._run_of(job.head.first_piece).shards[job.head.index].kept = reply
            elif isinstance(job.call, CountPiece):
                self._on_count(job.call, reply)
            elif isinstance(job.call, MakeParity):
                run = self._run_of(job.call.first_piece)
                (run.shards[-2].kept, run.shards[-1].kept), run.delegated = reply, False
            else:
                self.ack = reply.ack
                for node in reply.lost:
                    self._lose(node)

    def _on_count(self, call: CountPiece, reply: uploads.PieceCount) -> None:
        piece = self._piece(call.index)
        self.progress.counted_whole |= not reply.sealed
        self.progress.day = min(filter(None, (self.progress.day, reply.day)), default=None)
        if reply.sealed and not piece.count:
            self.setbacks = 0
        piece.count, piece.passed_to = reply.sealed, call.next_node if reply.passed else None
        if reply.sealed and call.next_node and not reply.passed:
            self._doubt(call.next_node)

    def _on_lease(self, call: OpenUpload, lease: uploads.Lease) -> None:
        progress, placements = self.progress, iter(lease.placements)
        if progress.upload not in ("", lease.upload):
            self._start_afresh()
            placements = iter(())
        if not progress.upload:  # Another ticket for the same upload would make every job a new one.
            progress.upload, progress.ticket = lease.upload, lease.ticket
        runs: list[Run] = []
        for run in progress.runs:
            # A run may have lost its place since the call, and then it has taken another's turn.
            placed = () if run.shards else next(placements, ())
            if sum(placement.pieces for placement in placed) != len(run.sizes):
                runs.append(run)
                continue
            at, is_last = 0, progress.all_cut and run is progress.runs[-1]
            for place in placed:
                sizes, shards = run.sizes[at : at + place.pieces], list(map(Shard, place.targets))
                offset, delegated = run.offset + sum(run.sizes[:at]), place.idle and not is_last
                spares = list(place.spares)
                runs.append(
                    Run(run.first_piece + at, offset, sizes, shards, spares, place.most_in_zone, delegated)
                )
                at += place.pieces
        progress.runs = runs
        checked = self._doubted & call.doubted
        self._doubted = {node for node in self._doubted - checked if self._failures[node]}
        for node in checked:
            self._failures[node] += node in lease.down
            if self._failures[node] > 1:
                self._leave(node)

    def on_failure(self, job: Put | Ask, error: HypersumError) -> None:
        """Raises the error, unless another attempt could end differently."""
        if not isinstance(error, Unavailable):
            self._faults += 1
            if self._faults >= NODE_FAULTS or not isinstance(error, Corrupt | InvariantError | NotFound):
                raise error
        if isinstance(job, Put):
            self._sending.pop(job, None)
        elif isinstance(job.call, MakeParity):
            self._run_of(job.call.first_piece).delegated = False  # Any of six nodes may be the cause.
            return
        elif isinstance(job.call, CountPiece):
            self._forget(self._run_of(job.call.index), self._piece(job.call.index))
        elif isinstance(error, Busy | Corrupt):
            self.setbacks += 1
            return self._start_afresh()
        self._doubt(job.node)

    def _doubt(self, node: str) -> None:
        """Send a node's outstanding shards to spares. The next lease tells whether it is down."""
        if node not in self._doubted:
            self._doubted.add(node)
            self._failures[node] += 1
            self._silences += 1
            self.setbacks += 1
        for run, shard in self._outstanding(node):
            zones = Counter(other.target.zone for other in run.shards if other is not shard)
            fitting = (spare for spare in run.spares if zones[spare.zone] < run.most_in_zone)
            if (best := min([shard.target, *fitting], key=self._mistrust)) != shard.target:
                self._forget(run, shard)
                run.spares[run.spares.index(best)], shard.target = shard.target, best

    def _outstanding(self, node: str) -> Iterator[tuple[Run, Shard]]:
        for run in self.progress.runs:
            for index, shard in enumerate(run.shards):
                uncounted = index < len(run.sizes) and not shard.count and not self.progress.counted_whole
                if shard.target.node == node and (uncounted or not shard.kept):
                    yield run, shard

    def _leave(self, node: str) -> None:
        """The node is gone, and these stripes have no spare for it."""
        for run, _ in list(self._outstanding(node)):
            run.shards, run.delegated, self._settled = [], False, 0

    def _lose(self, node: str) -> None:
        for run in self.progress.runs:
            for shard in run.shards:
                if shard.target.node == node:
                    self._forget(run, shard)
        self._failures[node] += 2  # It may well answer, but its slot has moved.
        self._doubt(node)

    def _forget(self, run: Run, shard: Shard) -> None:
        if index := next((run.first_piece + at for at, p in enumerate(run.pieces) if p is shard), 0):
            for before in (earlier := self._run_of(index - 1)).pieces[index - 1 - earlier.first_piece :][:1]:
                before.passed_to = None  # A node that restarts loses the carries that it hasn't used.
        shard.kept, shard.count, shard.passed_to, self._settled = b"", b"", None, 0

    def _start_afresh(self) -> None:
        progress = self.progress
        progress.upload, progress.runs, progress.all_cut = "", [], False
        self._opening, self._settled = None, 0
