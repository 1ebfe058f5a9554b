"""Count a whole capture, and describe it as format 1 does: by the digest of its bytes."""

from collections.abc import Callable, Iterator

from xxhash import xxh3_128

from hypersum.capture.carry import Carry
from hypersum.capture.census import Census, Leaf
from hypersum.capture.compression import Chunk, Stream
from hypersum.capture.cutting import Cutter
from hypersum.capture.formats import NotACapture
from hypersum.capture.old_digest import Head, digest_prefix, read_prefix
from hypersum.capture.pieces import count_with
from hypersum.capture.window import HourKeys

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
    digest, head, size = xxh3_128(), Head(), 0

    class Digesting(Cutter):
        def cut(self, chunk: Chunk) -> Iterator[HourKeys]:
            nonlocal size
            size += len(chunk)
            digest.update(chunk)
            head.feed(chunk)
            return super().cut(chunk)

    cutter = Digesting(Carry(), skip, keep_keys=threads > 1, on_start=on_start)
    piece = count_with(cutter, stream, Carry(), True, on_leaf, lambda carry: None, sample_stride, threads)
    return Census(
        digest=digest.digest(),
        size=size,
        head=head.digest,
        packets=piece.end,
        cut_short=piece.cut_short,
        first_hour=None if cutter.first_s is None else cutter.first_s // 3600,
        skipped=min(skip, piece.end),
        hours=piece.hours,
        unaddressed=piece.unaddressed,
    )
