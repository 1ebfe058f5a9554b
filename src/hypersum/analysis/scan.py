"""The requests that run beside the tiles, and their answers.

A request comes from any reader, so it is validated, and it may only read. A scan holds a few
tiles' worth of cells: given more, it answers with the keys at which to split it instead.
"""

import threading
import time
from collections import OrderedDict
from collections.abc import Sequence
from contextlib import nullcontext
from hashlib import sha256
from itertools import chain, product
from typing import Annotated, Any, Generic, TypeVar
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from msgspec import Meta, Struct

from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.reductions import (
    Bin,
    Compare,
    Piece,
    Reduction,
    Summarize,
    Tabulate,
    Take,
    Tally,
)
from hypersum.analysis.rows import filtered, rolled_up
from hypersum.analysis.selection import Count, Filter, Rollup
from hypersum.errors import Corrupt, HypersumError
from hypersum.forks import Lock
from hypersum.matrix.add import sum_tiles, summarize_sum
from hypersum.matrix.block import Block
from hypersum.matrix.cells import Cells, concatenate
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Summary
from hypersum.matrix.tile import block_index, encode
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD
from hypersum.plan.stored import Ref
from hypersum.store.source import Slicer

R = TypeVar("R")
Span = tuple[bytes, bytes]

SCAN_CELLS = 4_000_000  # Two tiles: 64 MB of IPv4, or 160 MB of IPv6.
MAX_SLICES = 1024  # Each may add a block to SCAN_CELLS.
MAX_LAYERS = 1 + HARD.additions  # Of one tile, whose additions don't count towards MAX_SLICES.
MAX_TOGETHER = 32
FEW_TOGETHER = 4
TOGETHER_ANSWER_BYTES = 1 << 20  # With more, the scans that are left get no answer.
REMEMBER_BYTES = 16 << 20
REMEMBER_CPU_S = 0.01
_ENTRY_BYTES = 250

# Threads overlap their waits for slices, but compute in turn: passing the interpreter's lock around
# made four of them a quarter slower than one. So a process also holds one scan's cells at a time.
_computing = Lock()


class Scan(Struct, frozen=True, tag=True):
    """Add each layer's tiles over the spans, select as `Selection` describes, and reduce."""

    section: Section
    spans: Annotated[tuple[Span, ...], Meta(min_length=1, max_length=MAX_SLICES)]
    layers: Annotated[tuple[tuple[Ref, ...], ...], Meta(min_length=1, max_length=MAX_SLICES)]
    reduction: Take | Summarize | Tally | Tabulate | Bin | Compare | Survey
    filter: Filter = Filter()
    rollup: Rollup = Rollup()
    min_packets: Count = 1

    def __post_init__(self) -> None:
        for addresses in filter(None, msgspec.structs.astuple(self.filter)):
            addresses.require_sendable()

    @property
    def most_cells(self) -> int:
        # A survey fetches a slice of every hour, so its scans are as large as those 160 MB allow.
        if isinstance(self.reduction, Survey) and self.section.words == 1:
            return SCAN_CELLS * 5 // 2
        return SCAN_CELLS


class Together(Struct, frozen=True, tag=True):
    """Scans that share a request, since it costs as much as ten narrow slices. The answers are a list."""

    scans: Annotated[tuple[Scan, ...], Meta(max_length=MAX_TOGETHER)]


class Check(Struct, frozen=True, tag=True):
    """Read a whole tile, and answer with the `Summary` of what it really holds."""

    tile: TileEntry


Request = Scan | Together | Check


class Edge(Struct, frozen=True, array_like=True):
    """What a scan holds of a rolled-up row that may go on in its neighbour. A tile for each layer."""

    row: bytes
    layers: tuple[bytes, ...]


class Answer(Struct, Generic[R], frozen=True, array_like=True):
    cuts: tuple[bytes, ...] = ()  # If there are any, there is nothing else.
    head: Edge | None = None
    result: R | None = None
    tail: Edge | None = None


class RememberingScanner:
    """`answer`, for a node. Tiles never change, and analysts ask much the same in the same morning."""

    def __init__(self) -> None:
        self._answers: OrderedDict[bytes, bytes] = OrderedDict()
        self._turns: WeakValueDictionary[bytes, threading.Lock] = WeakValueDictionary()
        self._size = 0
        self._lock = threading.Lock()

    def __call__(self, request: bytes, slicer: Slicer) -> bytes:
        key = sha256(request).digest()  # One reader must not be able to plant another's answer.
        with self._lock:
            turn = self._turns.setdefault(key, threading.Lock())
        with turn:  # Whoever asks the same meanwhile waits for this answer.
            return self._answers.get(key) or self._work_out(key, request, slicer)

    def _work_out(self, key: bytes, request: bytes, slicer: Slicer) -> bytes:
        asked, began_s = _parse(request), time.thread_time()
        reply = _respond(asked, slicer)
        costly = time.thread_time() - began_s >= REMEMBER_CPU_S
        # A check is there to read the disk again.
        if costly and not isinstance(asked, Check) and len(reply) <= REMEMBER_BYTES // 64:
            with self._lock:
                self._size += len(reply) + _ENTRY_BYTES
                self._answers[key] = reply
                while self._size > REMEMBER_BYTES:
                    self._size -= len(self._answers.popitem(last=False)[1]) + _ENTRY_BYTES
        return reply


def answer(request: bytes, slicer: Slicer) -> bytes:
    """The `Scanner` that every store runs."""
    return _respond(_parse(request), slicer)


def _parse(request: bytes) -> Request:
    try:
        return _REQUESTS.decode(request)
    except msgspec.DecodeError as error:
        raise HypersumError(f"a scan request is malformed ({error}): use the nodes' version") from None


def _respond(asked: Request, slicer: Slicer) -> bytes:
    if isinstance(asked, Check):
        return pack(_check(asked.tile, slicer))
    if isinstance(asked, Together):
        return pack(_in_turn(asked.scans, slicer))
    if len(asked.spans) * sum(map(len, asked.layers)) > MAX_SLICES * MAX_LAYERS:
        raise HypersumError(f"a scan may read {MAX_SLICES} slices at most: select fewer periods")
    bounds = [
        asked.section.prefix,
        *(key for span in asked.spans for key in span),
        section_end(asked.section),
    ]
    if bounds != sorted(bounds):
        raise HypersumError("a scan's spans must be in order, and inside its section")
    return pack(evaluate(asked, slicer))


def _in_turn(scans: Sequence[Scan], slicer: Slicer) -> list[bytes]:
    # Readers send them to the node that holds their tiles, so there is no wait to overlap.
    # But many would keep other readers' narrow scans waiting.
    with _computing if len(scans) <= FEW_TOGETHER else nullcontext():
        answers = list[bytes]()
        while len(answers) < len(scans) and sum(map(len, answers)) <= TOGETHER_ANSWER_BYTES:
            answers.append(_respond(scans[len(answers)], slicer))
        return answers


def evaluate(scan: Scan, slicer: Slicer) -> Answer[Any]:
    section, reduction = scan.section, scan.reduction
    rolls = scan.rollup.changes(section)
    count = len(scan.spans) * sum(map(len, scan.layers))
    unchanged = scan.filter == Filter() and not rolls and scan.min_packets <= 1
    if unchanged and reduction == Take() and len(scan.spans) == len(scan.layers) == 1:
        sizes, span = [ref.size for ref in scan.layers[0]], scan.spans[0]
        # A tile and its additions are less work for the reader to add than for this node to encode.
        if 0 < len(sizes) <= MAX_LAYERS and sum(sizes) <= 2 * sizes[0]:
            return Answer(result=Piece(tuple(slicer(ref, *span) for ref in scan.layers[0]), *span))

    slices: dict[tuple[Ref, Span], bytes] = {}
    blocks: list[Block] = []
    held = 0
    for read, (ref, span) in enumerate(product(chain(*scan.layers), scan.spans), 1):
        slices[ref, span] = tile = slicer(ref, *span)
        inside = [block for block in block_index(tile) if block.first > span[0]]
        blocks += inside
        held += sum(block.cells for block in inside)
        if held > scan.most_cells:
            return Answer(cuts=_cuts(blocks, pieces=2 * (held * count // read) // scan.most_cells))

    with _computing:
        return _reduce(scan, slices, scan.rollup.bits(section) if rolls else None)


def _reduce(scan: Scan, slices: dict[tuple[Ref, Span], bytes], bits: tuple[int, int] | None) -> Answer[Any]:
    section, reduction = scan.section, scan.reduction

    def total(refs: Sequence[Ref]) -> Cells:
        sums = (sum_tiles([slices[ref, span] for ref in refs], *span) for span in scan.spans)
        cells = concatenate(
            [filtered(chunk, scan.filter) for chunk in chain(*sums)] or [Cells.allocate(section, 0)]
        )
        return cells if bits is None else rolled_up(cells, *bits)

    layers = [total(refs) for refs in scan.layers]
    head = tail = None
    if bits is not None:
        head, layers = _take_edge(layers, first=True)
        tail, layers = _take_edge(layers, first=False)
    if scan.min_packets > 1:
        layers = [layer[layer.counts >= scan.min_packets] for layer in layers]
    return Answer((), head, reduction.apply(layers) if any(layers) else None, tail)


def section_end(section: Section) -> bytes:
    return bytes([section + 1])


def after(prefix: bytes) -> bytes:
    """Return the least bound above every key that starts with `prefix`."""
    kept = prefix.rstrip(b"\xff")
    return kept[:-1] + bytes([kept[-1] + 1])


def pack(message: object) -> bytes:
    return msgspec.msgpack.encode(message, enc_hook=lambda words: (words.shape, words.tobytes()))


def unpack(data: bytes, reduction: Reduction[R]) -> Answer[R]:
    kind = Answer[reduction.result()]  # type: ignore[misc,valid-type]
    found: Answer[R] = msgspec.msgpack.decode(
        data, type=kind, dec_hook=lambda _, array: np.frombuffer(array[1], np.uint64).reshape(array[0])
    )
    return found


def _cuts(blocks: list[Block], pieces: int) -> tuple[bytes, ...]:
    """Cut as if the slices not yet read were like those that were. If not, a piece is cut again."""
    keys = sorted(block.first for block in blocks)
    return tuple(sorted({keys[len(keys) * n // pieces] for n in range(1, pieces)}))


def _take_edge(layers: list[Cells], *, first: bool) -> tuple[Edge | None, list[Cells]]:
    ends = [layer.key(0 if first else -1)[: 1 + layer.section.address_size] for layer in layers if layer]
    if not ends:
        return None, layers
    row = min(ends) if first else max(ends)
    edge = Edge(row, tuple(encode([layer.between(row, after(row))]) for layer in layers))
    return edge, [layer.between(after(row), LAST) if first else layer.between(FIRST, row) for layer in layers]


def _check(entry: TileEntry, slicer: Slicer) -> Summary:
    def name(ref: Ref) -> str:
        return f"{ref.blob}: the tile at offset {ref.offset}"

    layers = [slicer(ref, FIRST, LAST) for ref in entry.refs]
    for ref, blocks in zip(entry.refs, map(block_index, layers), strict=True):
        if blocks and not entry.lo <= blocks[0].first <= blocks[-1].last < entry.hi:
            raise Corrupt(f"{name(ref)} holds keys outside its range")
    with _computing:
        summary = summarize_sum(layers, FIRST, LAST)  # Decoding checks each block's keys against the index.
    if summary.stored_cells > entry.cells or (summary.stored_cells < entry.cells and entry.sums is None):
        raise Corrupt(
            f"{name(entry.ref)} holds {summary.stored_cells} cells, and its page says {entry.cells}"
        )
    return summary


_REQUESTS: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
