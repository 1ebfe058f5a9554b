"""Which columns are the two ends of ranges.

Headings such as `first,last` decide. Under those that a link may have too, or none, the rows must bear
a range out. A pair that may be a range, and is not shown to be one, is refused.
"""

from collections.abc import Collection
from itertools import pairwise, permutations

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import cell_at
from hypersum.analysis.lists.tally import Tallied
from hypersum.analysis.lists.words import host_of, is_block, is_mask, is_near, is_whole_block
from hypersum.analysis.notation import Range, Unreadable

MAY_BE_RANGE = (
    "two addresses on a line may be a range: write FIRST-LAST or head the columns first and last, "
    "or else put one on each line or choose @FILE:COLUMN"
)


class _Pair:
    """The rows that have one address in each of two columns."""

    def __init__(self, table: Tallied, first: int, last: int) -> None:
        self.ends, self.line, is_headed = list[Range](), 0, bool(table.heading(last))
        for number, cells in table.grid:
            low, high = host_of(cell_at(cells, first)), host_of(cell := cell_at(cells, last))
            if low and high and (is_headed or not is_mask(cell)):
                self.ends.append((low, high))
                self.line = self.line or number
        self.rise = bool(self.ends) and all(len(a) == len(b) and a <= b for a, b in self.ends)
        self.are_near = all(map(is_near, self.ends))
        self.has_block = any(map(is_whole_block, self.ends))
        self.are_ranges = self.rise and self.has_block  # Links hardly look so.


def headed(table: Tallied, columns: list[int], chosen: int | None) -> dict[int, int]:
    """Return the column of last addresses for each of first addresses."""
    heading, columns = table.heading, [at for at in columns if table.heading(at)]
    firsts = [at for at in columns if headings.is_first(heading(at))]
    lasts = [at for at in columns if headings.is_last(heading(at))]
    names = {at: headings.range_name(heading(at)) for at in (*firsts, *lasts)}
    if sorted(names[at] for at in firsts) == sorted(names[at] for at in lasts):
        firsts, lasts = sorted(firsts, key=names.__getitem__), sorted(lasts, key=names.__getitem__)
    found = dict(zip(firsts, lasts, strict=True)) if len(firsts) == len(lasts) else {}
    for first, last in permutations(columns, 2):
        if found.get(first) != last and _are_borne_out(table, first, last, chosen):
            found[first] = last
    for first, last in permutations(sorted({*columns} - {*found} - {*found.values()}), 2):
        low, high = heading(first), heading(last)
        # A `from` with its own `to` has been judged by its rows.
        starts = headings.may_be_first(low) or (
            headings.is_from(low) and not headings.are_from_and_to(low, high)
        )
        if (chosen in (None, first, last) and starts and headings.may_be_last(high)) or (
            chosen is None and (headings.is_first(low) or headings.is_last(high))
        ):
            raise _may_be_ends(table, first, last)
    return found


def _are_borne_out(table: Tallied, first: int, last: int, chosen: int | None) -> bool:
    names, header = (table.heading(first), table.heading(last)), table.grid.header
    if headings.are_ends(*names):
        return (pair := _Pair(table, first, last)).are_ranges or pair.are_near
    if not headings.are_from_and_to(*names):
        return False
    pair, is_bare = _Pair(table, first, last), len(header) == 2 and headings.is_of_any_address(names[0])
    if (pair.are_ranges and not any(map(headings.is_of_traffic, header))) or (pair.are_near and is_bare):
        return True
    # Rules have ports too, so only a count of traffic shows that rising rows are links.
    may_span = pair.has_block or (pair.rise and any(a[0] == b[0] for a, b in pair.ends))
    is_doubtful = pair.are_ranges or (may_span and not any(map(headings.is_volume, header)))
    if chosen is None or (chosen == first and is_doubtful):
        raise _may_be_links(table, first, last)
    return False


def unexplained(table: Tallied, first: int, last: int, chosen: int | None, *, has_others: bool) -> bool:
    """Whether a table's only two columns of addresses are ranges, though no heading says so."""
    is_headed, is_from = table.heading(first) and table.heading(last), headings.is_from(table.heading(first))
    if is_headed and not is_from and (has_others or chosen is not None):
        return False
    pair = _Pair(table, first, last)
    if pair.are_ranges and not is_headed:
        if chosen is not None:
            raise _may_be_links(table, first, last)
        return True
    if chosen is not None or (has_others and not is_from):  # The user chooses a column.
        return False
    ends = pair.ends
    is_all = 1 < len(ends) == max(table.tallies[at].filled for at in (first, last))
    are_apart = is_all and all(a[1] < b[0] for a, b in pairwise(sorted(ends)))
    # As ranges they would name more addresses, and no more than a site has.
    are_spans = pair.are_near and any(int.from_bytes(b) - int.from_bytes(a) > 1 for a, b in ends)
    are_pairs = (is_all or table.grid.has_arrays) and not is_headed
    has_block = any(is_block(a, b, least_bits=2) or is_block(b, a) for a, b in ends)
    if has_block or (pair.rise and (is_from or are_apart or (are_spans and are_pairs))):
        raise Unreadable(MAY_BE_RANGE, pair.line)
    return False


def require_no_short_end(table: Tallied, first: int, others: Collection[int]) -> None:
    """A range may end in a last octet or a count, in a column that holds no address."""
    low = table.heading(first)
    for at in others:
        tally, high = table.tallies[at], table.heading(at)
        is_pair = headings.are_from_and_to(low, high) or headings.are_ends(low, high)
        if (
            (tally.numbers and (is_pair or headings.is_first(low)))
            or (headings.is_last(high) and headings.is_first(low))
            or (headings.is_last(high) and headings.is_of_addresses(high) and tally.lengths)
        ):
            raise _may_be_ends(table, first, at)


def _may_be_links(table: Tallied, first: int, last: int) -> Unreadable:
    return Unreadable(
        f"a row of {table.names(first, last)} may be a range or a link: "
        "head the columns first and last for ranges, or src and dst for links",
        table.line,
    )


def _may_be_ends(table: Tallied, first: int, last: int) -> Unreadable:
    return Unreadable(
        f"the columns {table.names(first, last)} may give the ends of ranges: "
        "head two columns of whole addresses first and last, or else drop such words from the headings",
        table.line,
    )
