"""Count a capture piece by piece, each in one streaming pass and in bounded memory.

    stream -> content -> records -> windows -> piles -> leaves

A piece is a run of a file's bytes, cut anywhere. Given the carry of the piece before, the pieces' counts
add up to those of one pass, with the same identities, and the same files are refused. A whole file is one
piece, with no carry. With more threads the same steps overlap, and give the same result.
Leaves are handed over before the end is known, so a caller must drop them if any piece is refused.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import chain, takewhile
from typing import Any

import msgspec

from hypersum.capture import leaves
from hypersum.capture.carry import Carry, open_carry, reading_rule
from hypersum.capture.census import (
    COUNTING_RULE,
    IDENTITY_VERSION,
    ONLY_PACKETS,
    SHARED_START,
    WINDOW_PACKETS,
    Kind,
    Leaf,
    PieceCensus,
)
from hypersum.capture.compression import Chunk, Content, NoHandOver, Stream
from hypersum.capture.cursor import Cursor
from hypersum.capture.cutting import Cutter
from hypersum.capture.formats import NotACapture
from hypersum.capture.holes import Holes, joined
from hypersum.capture.parallel import ParallelContent
from hypersum.capture.records import Bookmark
from hypersum.capture.tally import Tally
from hypersum.capture.threads import in_order
from hypersum.capture.tunnels import tunnelled_in
from hypersum.capture.window import HourKeys, Position
from hypersum.errors import InvariantError, Refused

__all__ = [
    "COUNTING_RULE",
    "IDENTITY_VERSION",
    "SHARED_START",
    "NoHandOver",
    "NotACapture",
    "PieceCensus",
    "beginning",
    "count_piece",
    "identities",
    "resumed",
]

# Keys that wait to be added while a piece is walked. 16 MiB of compressed headers give about 18 MiB.
AHEAD_BYTES = 64 << 20
_PART_BYTES = 1024  # Python's own share of a part, which matters when a window has many hours.


def count_piece(
    stream: Stream | Content,
    carry: bytes | None,
    *,
    last: bool,
    on_leaf: Callable[[Leaf], None],
    on_carry: Callable[[bytes], None] | None = None,
    skip: int = 0,
    holes: Holes = (),
    sample_stride: int,
    threads: int = 1,
    kinds: tuple[Kind, ...] = ONLY_PACKETS,
    links_only: bool = False,
) -> PieceCensus:
    """Read `stream` to its end, and pass each leaf to `on_leaf`. Both callbacks run in the caller's thread.

    Unless the piece is the `last`, `on_carry` gets the next one's carry, before any leaf is made if memory
    allows. The capture's first `skip` packets, and those in `holes`, are in no hour or leaf. Raises
    `Refused` with the offset and the cause, or `NoHandOver` if the file has to be counted as one piece.

    With `links_only` it reads no ports, which saves a tenth. Its hours then have no prints, and it no table.
    """
    start = open_carry(carry)
    left_out = joined([(0, skip), *holes])
    is_awaited = bool(on_carry) and not last
    cutter = Cutter(start, left_out, keep_keys=threads > 1 or is_awaited, noted=not links_only)
    tally = Tally()

    def cut(chunk: Chunk) -> list[HourKeys] | None:
        return None if cutter.records.ended else list(cutter.cut(chunk))

    def up_to_the_carry() -> Iterator[HourKeys]:
        yield from chain.from_iterable(map(cutter.cut, content))
        yield from cutter.end_window()
        if on_carry:
            on_carry(cutter.hand_over(content.hand_over()).to_bytes())

    with ExitStack() as stack:
        spread: Callable[[Callable[[Any], Any], Iterable[Any]], Iterator[Any]] = map
        if threads > 1:
            pool = ThreadPoolExecutor(threads)
            stack.callback(pool.shutdown, cancel_futures=True)
            spread = partial(in_order, pool, threads)
        is_whole = last and start.decoder is None and start.rule == COUNTING_RULE
        if threads > 1 and is_whole and not isinstance(stream, Content):
            content: Content = (parallel := ParallelContent(stream, pool, threads))
            steps = cut, lambda parts: parts and list(map(tally.observe, parts))
            batches = stack.enter_context(closing(parallel.through(steps)))
            windows: Iterable[HourKeys] = chain.from_iterable(takewhile(lambda p: p is not None, batches))
        else:
            decode = partial(Content, carry=start.decoder, last=last, rule=start.rule)
            content = stream if isinstance(stream, Content) else decode(stream)  # See `ahead.py`.
            parts = chain.from_iterable(map(cutter.cut, chain(content, [b""]))) if last else up_to_the_carry()
            windows = map(tally.observe, _walked_ahead(parts) if is_awaited else parts)
        make_leaves = partial(leaves.make_leaves, kinds=kinds, sample_stride=sample_stride)
        groups = leaves.leaf_groups(window for window in windows if kinds)
        for leaf in chain.from_iterable(spread(make_leaves, groups)):
            on_leaf(leaf)

    records, position, before = cutter.records, cutter.position, cutter.records.before_last
    # Two copies that differ in their last packet must still find each other.
    is_start_unsure = records.sure and position.packets == SHARED_START
    tunnelled, fragments = tunnelled_in(hours := tally.hours())
    return PieceCensus(
        misread_form=records.misread_form,
        first=start.position.packets,
        end=position.packets,
        identity=position.identity,
        head=cutter.identities.get(1, b""),
        start=b"" if is_start_unsure else cutter.identities.get(SHARED_START, b""),
        hours=hours,
        unaddressed=tally.unaddressed(),
        cut_short=records.cut_short or content.cut_short,
        tunnelled=tunnelled,
        fragments=fragments,
        stated=records.stated,
        mirror=start.mirror,
        left_over=records.left_over + content.left_over,
        sure=records.sure,
        sample=cutter.window.sampler.sample(),
        first_at_midnight=cutter.window.sampler.first_at_midnight,
        before_last=before.identity if 0 < before.packets == position.packets - 1 else b"",
    )


def _walked_ahead(parts: Iterator[HourKeys]) -> Iterator[HourKeys]:
    """The same parts, each as late as AHEAD_BYTES allows, since the next piece waits for the walk's end."""
    waiting: deque[tuple[HourKeys, int]] = deque()
    held = 0
    for part in parts:
        size = _PART_BYTES + sum(keys.nbytes for keys in part.keys.values())
        waiting.append((part, size))
        held += size
        while held > AHEAD_BYTES:
            oldest, size = waiting.popleft()
            held -= size
            yield oldest
    while waiting:
        yield waiting.popleft()[0]


def identities(stream: Stream, carry: bytes | None, *, last: bool, after: Sequence[int]) -> list[bytes]:
    """The identity after each of these rising numbers of packets, from a piece's `first` to its `end`.

    It reads no further than it has to.
    """
    cursor, found = Cursor(stream, carry, last=last), []
    window = cursor.window
    for packets in after:
        while window.packets < packets and cursor.step(min(packets - window.packets, WINDOW_PACKETS)):
            pass
        if window.packets != packets:
            raise InvariantError(f"a piece can't give the identity after {packets:,} packets")
        found.append(window.position.identity)
    return found


def beginning(taken_under: int, mirror: bool = False) -> bytes | None:
    """The carry with which a stored file is read again, so that it has the packets that its receipts name."""
    carry = Carry(mirror=mirror, rule=reading_rule(taken_under))
    return None if taken_under == COUNTING_RULE and not mirror else carry.to_bytes()


def resumed(
    *,
    packets: int,
    identity: bytes,
    latest_s: int,
    framing: bytes = b"",
    taken_under: int = COUNTING_RULE,
    mirror: bool = False,
) -> bytes:
    """The carry for a file of its own, with its own compression, that continues a capture.

    `latest_s` is the second of the capture's last packet so far. The limits on hours and days start afresh.
    With the `framing` from `appends.WholeRecords`, the file has no header and starts at a record.
    """
    try:
        bookmark = msgspec.msgpack.decode(framing, type=Bookmark) if framing else Bookmark()
    except msgspec.DecodeError as error:
        raise Refused(f"the append's framing is malformed: {error}") from None
    position = Position(packets, identity, latest_s)
    carry = Carry(position, bookmark=bookmark, mirror=mirror, rule=reading_rule(taken_under))
    if not (carry.position.is_possible() and bookmark.is_possible()) or bookmark.split or bookmark.zeros:
        raise Refused("no capture can have the beginning that this append claims")
    return carry.to_bytes()
