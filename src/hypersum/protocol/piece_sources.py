"""How a piece of a stored capture is named to the node that reads it."""

from hypersum.errors import NotFound
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Stored
from hypersum.protocol.messages import PieceSource


def source_of(segment: Segment, index: int, *, with_earlier: bool = True) -> PieceSource:
    """Return what a node needs to read one piece. With the earlier ones, it can make a lost carry again."""
    if segment.stored is None:
        raise NotFound(f"{segment.origin} is no longer kept")
    every, final = segment.pieces, segment.stored.stripes[-1:]
    piece, last = every[index], index == len(every) - 1
    pieces = every[: index + 1] if with_earlier else (piece,)
    stripes, start, offset = [], 0, 0
    for stripe in segment.stored.stripes:
        if (end := offset + sum(stripe.sizes)) <= pieces[0].offset and stripe is not final[0]:
            start = end
        elif offset <= piece.offset + piece.size:
            stripes.append(stripe)
        else:
            break
        offset = end
    stretches = tuple((p.offset - start, p.size, p.carry) for p in pieces)
    from_start = with_earlier or not index
    return PieceSource(
        Stored(tuple(stripes), segment.stored.excerpt),
        stretches,
        from_start,
        last,
        segment.parent,
        segment.census.rule,
        segment.mirror,
    )
