"""Puts a file's days together again, since a run that it shares with another may go through them all."""

from collections.abc import Sequence

from msgspec.structs import replace

from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Piece, join_hours, pack
from hypersum.plan.strays import Strays


def rejoined(parts: Sequence[Segment]) -> Segment:
    """Undo `Segment.by_day`, for some of one upload's days."""
    first, *others = parts
    if not others:
        return first
    pieces = [_piece(each) for each in zip(*(part.pieces for part in parts), strict=True)]
    recounts = [{(one.offset, one.skip, one.holes): one for one in part.trimmed} for part in parts]
    in_all = (how for how in recounts[0] if all(how in own for own in recounts))
    return replace(
        first,
        packed=pack(pieces, first.census.sample),
        trimmed=tuple(_piece([own[how] for own in recounts]) for how in in_all),
        comparisons=tuple(dict.fromkeys(fact for part in parts for fact in part.comparisons)),
        commons=tuple(dict.fromkeys(fact for part in parts for fact in part.commons)),
        strays=Strays(
            tuple(sorted({hour for part in parts for hour in part.strays.hours})),
            tuple(sorted({day for part in parts for day in part.strays.days})),
        ),
    )


def _piece(parts: Sequence[Piece]) -> Piece:
    census = replace(parts[0].census, hours=join_hours(hour for part in parts for hour in part.census.hours))
    leaves = dict.fromkeys(leaf for part in parts for leaf in (*part.leaves, *part.measures))
    return replace(parts[0], census=census).with_leaves(sorted(leaves, key=lambda leaf: leaf.epoch_hour))
