"""Count a capture in one streaming pass, in bounded memory.

    stream -> content -> digest -> records -> windows -> piles -> leaves

With more threads the same steps overlap, and give the same result.
Leaves are handed over before the end is known, so a caller must drop them if the file is refused.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import chain, takewhile
from typing import Any

from xxhash import xxh3_128

from hypersum.capture import leaves
from hypersum.capture.census import Census, HourCount, Leaf
from hypersum.capture.compression import Chunk, Content, Stream
from hypersum.capture.cutting import Cutter
from hypersum.capture.formats import NotACapture
from hypersum.capture.parallel import ParallelContent
from hypersum.capture.threads import in_order
from hypersum.capture.window import HourKeys
from hypersum.matrix.cells import count_keys, fingerprint_keys
from hypersum.matrix.keys import Section, reason_text

__all__ = ["NotACapture", "count_capture", "digest_prefix", "read_prefix"]


def count_capture(
    stream: Stream,
    *,
    on_leaf: Callable[[Leaf], None],
    on_start: Callable[[int], None] = lambda epoch_hour: None,
    skip: int = 0,
    sample_stride: int,
    threads: int = 1,
) -> Census:
    """Read `stream` to its end, and pass each leaf to `on_leaf`, in the caller's thread.

    `on_start` gets the first packet's hour as soon as it is known, in any thread. The first `skip` packets
    are in `Census.packets`, and in no hour or leaf. Raises `Refused` with the offset and the cause.
    """
    digest, cutter, tally = xxh3_128(), Cutter(on_start, skip, keep_keys=threads > 1), _Tally()
    records = cutter.records

    def digested(chunk: Chunk) -> Chunk:
        digest.update(chunk)
        return chunk

    def cut(chunk: Chunk) -> list[HourKeys] | None:
        return None if records.ended else list(cutter.cut(chunk))

    with ExitStack() as stack:
        spread: Callable[[Callable[[Any], Any], Iterable[Any]], Iterator[Any]] = map
        if threads == 1:
            content = Content(stream)
            chunks = map(digested, chain(content, [b""]))
            windows: Iterable[HourKeys] = map(tally.observe, chain.from_iterable(map(cutter.cut, chunks)))
        else:
            pool = ThreadPoolExecutor(threads)
            stack.callback(pool.shutdown, cancel_futures=True)
            content, spread = ParallelContent(stream, pool, threads), partial(in_order, pool, threads)
            steps = digested, cut, lambda parts: parts and list(map(tally.observe, parts))
            batches = stack.enter_context(closing(content.through(steps)))
            windows = chain.from_iterable(takewhile(lambda parts: parts is not None, batches))
        make_leaf = partial(leaves.make_leaf, sample_stride=sample_stride)
        for leaf in spread(make_leaf, leaves.leaf_groups(windows)):
            on_leaf(leaf)

    return Census(
        digest=digest.digest(),
        size=records.size,
        head=cutter.head,
        packets=cutter.packets,
        cut_short=records.cut_short or content.cut_short,
        first_hour=None if cutter.first_s is None else cutter.first_s // 3600,
        skipped=min(skip, cutter.packets),
        hours=tally.hours(),
        unaddressed={reason_text(code): packets for code, packets in sorted(tally.reasons.items())},
    )


def read_prefix(stream: Stream, size: int) -> Iterator[Chunk]:
    """Yield at most the first `size` decompressed bytes. A chunk lasts only until the next is asked for."""
    chunks = iter(Content(stream))
    while size and (chunk := next(chunks, b"")[:size]):
        size -= len(chunk)
        yield chunk


def digest_prefix(stream: Stream, size: int) -> bytes | None:
    """The digest of a capture that holds the first `size` decompressed bytes, or None if there are fewer."""
    digest = xxh3_128()
    for chunk in read_prefix(stream, size):
        digest.update(chunk)
        size -= len(chunk)
    return None if size else digest.digest()


class _Tally:
    """The census's counts. They come from the parsed packets, so that they check every later step."""

    def __init__(self) -> None:
        self.reasons: Counter[int] = Counter()
        self._totals: dict[int, tuple[int, int, int, int]] = {}
        self._windows: dict[int, list[tuple[int, int]]] = defaultdict(list)

    def observe(self, part: HourKeys) -> HourKeys:
        hour = part.epoch_hour
        packets, fingerprint, first_s, last_s = self._totals.get(hour, (0, 0, part.first_s, part.last_s))
        for section, keys in part.keys.items():
            packets += len(keys)
            fingerprint += fingerprint_keys(section, keys)
            if section == Section.UNADDRESSED:
                cells = count_keys(section, keys)
                self.reasons.update(dict(zip(cells.keys[:, 0].tolist(), cells.counts.tolist(), strict=True)))
        self._totals[hour] = (
            packets,
            fingerprint % 2**64,
            min(first_s, part.first_s),
            max(last_s, part.last_s),
        )
        runs = self._windows[hour]
        start = runs.pop()[0] if runs and runs[-1][1] >= part.window else part.window
        runs.append((start, part.window + 1))
        return part

    def hours(self) -> tuple[HourCount, ...]:
        return tuple(
            HourCount(hour, packets, fingerprint, tuple(self._windows[hour]), first_s, last_s)
            for hour, (packets, fingerprint, first_s, last_s) in sorted(self._totals.items())
        )
