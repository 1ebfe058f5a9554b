"""How a file is cut into pieces. A sender does it, and the coordinator reckons with their sizes."""

from itertools import pairwise

from hypersum.protocol.stripes import DATA_SHARDS

PIECE_BYTES = 2**24
PIECES_A_FILE = 10  # About, while a piece then has between one and two times PIECE_BYTES.
MAX_FILE_BYTES = 2**37  # Its receipt then has about 2 MiB, which any catalog can hold.


def is_small(size: int) -> bool:
    return size < PIECE_BYTES // 4


def is_counted_whole(size: int) -> bool:
    """Carries would outweigh its pieces."""
    return size < PIECE_BYTES


def cut(size: int, *, awaited: bool = True) -> list[tuple[int, ...]]:
    """Return the sizes of a file's pieces, in runs of four. A small file is one piece.

    The last run is half as long, since its counting and its parity are what the sender waits for.
    """
    if is_small(size):
        return [(size,)]
    # Each piece has a carry and leaves, so larger ones save time and disk. So does a compaction.
    run_bytes = DATA_SHARDS * min(
        2 * PIECE_BYTES, max(PIECE_BYTES if awaited else 2 * PIECE_BYTES, size // PIECES_A_FILE)
    )
    full_runs = int(size / run_bytes + 0.1)
    step = max(1, PIECE_BYTES // 128)  # A gzip carry is smallest at multiples of 128 KiB.
    steps = [int(size * runs / (full_runs + 0.5)) // (DATA_SHARDS * step) for runs in range(full_runs + 1)]
    rest = size - steps[-1] * DATA_SHARDS * step
    short = -(-rest // (DATA_SHARDS * step)) * step
    return [*(((b - a) * step,) * DATA_SHARDS for a, b in pairwise(steps)), (*[short] * 3, rest - 3 * short)]
