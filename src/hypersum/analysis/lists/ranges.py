"""Which columns are the two ends of ranges.

Headings such as `first,last` decide. Under those that a link may have too, or none, the rows must bear
a range out. Any other pair whose rows may be ranges is refused, whether or not a column is chosen,
unless its headings say that they are two machines. So an unknown word in a heading loses nothing.
"""

from collections.abc import Collection, Iterable
from itertools import chain, pairwise, product

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import cell_at
from hypersum.analysis.lists.tally import Tallied
from hypersum.analysis.lists.words import first_word, host_of, is_block, is_mask, is_near, is_whole_block
from hypersum.analysis.notation import Range, Unreadable

MAY_BE_RANGE = (
    "two addresses on a line may be a range: write FIRST-LAST or head the columns first and last, "
    "or else put one on each line or choose @FILE:COLUMN"
)


class _Pair:
    """The rows that have one address in each of two columns."""

    def __init__(self, ends: list[Range], line: int) -> None:
        self.ends, self.line = ends, line
        rising = [(a, b) for a, b in ends if len(a) == len(b) and a <= b]
        self.rise = bool(ends) and len(rising) == len(ends)
        self.are_near = all(map(is_near, ends))
        self.has_block = any(map(is_whole_block, ends))
        self.are_ranges = self.rise and self.has_block  # Links hardly look so.
        # A list that is kept by hand has mistakes, and one must not turn its ranges into links.
        inside = [
            a < b for a, b in rising if _is_within_a_slash_8(a, b)
        ]  # From 10/8, nearly every link rises.
        self.may_span = 4 * len(rising) > 3 * len(ends) and 2 * len(inside) >= len(ends) and any(inside)

    def may_be_ranges(self, header: list[str]) -> bool:
        """Rules have ports too, so only a count of traffic shows that rising rows are links.

        A report of each range's traffic has one as well, but its rows never overlap.
        """
        if any(map(headings.is_volume, header)):
            is_report = self.are_apart or any(is_block(*own) for own in self.ends)
            return self.are_ranges or (self.rise and self.may_span and is_report)
        return self.has_block or self.may_span

    @property
    def are_apart(self) -> bool:
        return len(self.ends) > 1 and all(a[1] < b[0] for a, b in pairwise(sorted(self.ends)))


def _is_within_a_slash_8(first: bytes, last: bytes) -> bool:
    """Whether a range between them would be no larger."""
    return int.from_bytes(last) - int.from_bytes(first) < 1 << 8 * (len(first) - 1)


def _pairs(table: Tallied, columns: Iterable[tuple[int, int]]) -> dict[tuple[int, int], _Pair]:
    """One pass serves them all, since a table can have thousands of columns."""
    ends, lines = {pair: list[Range]() for pair in columns}, dict[tuple[int, int], int]()
    for number, cells in table.grid if ends else ():
        for first, last in ends:
            if (low := cell_at(cells, first)) and (high := cell_at(cells, last)):
                own = host_of(first_word(low)), host_of(first_word(high))
                if all(own) and (table.heading(last) or not is_mask(high)):
                    ends[first, last].append(own)
                    lines.setdefault((first, last), number)
    return {pair: _Pair(own, lines.get(pair, 0)) for pair, own in ends.items()}


def _pair(table: Tallied, first: int, last: int) -> _Pair:
    return _pairs(table, [(first, last)])[first, last]


def headed(table: Tallied, columns: list[int], chosen: int | None) -> dict[int, int]:
    """Return the column of last addresses for each of first addresses."""
    heading, columns = table.heading, [at for at in columns if table.heading(at)]
    firsts = [at for at in columns if headings.is_first(heading(at))]
    lasts = [at for at in columns if headings.is_last(heading(at))]
    names = {at: headings.range_name(heading(at)) for at in (*firsts, *lasts)}
    if sorted(names[at] for at in firsts) == sorted(names[at] for at in lasts):
        firsts, lasts = sorted(firsts, key=names.__getitem__), sorted(lasts, key=names.__getitem__)
    found = dict(zip(firsts, lasts, strict=True)) if len(firsts) == len(lasts) else {}
    starts = [at for at in columns if headings.may_be_first(heading(at)) or "from" in heading(at).lower()]
    for first, last in product(starts, columns):
        if last not in (first, found.get(first)) and _are_borne_out(table, first, last, chosen):
            found[first] = last
    left = {*columns} - {*found} - {*found.values()}
    for first, last in product(starts, columns):
        low, high = heading(first), heading(last)
        # A `from` with its own `to` has been judged by its rows.
        is_hinted = headings.may_be_ends(low, high) and not headings.are_from_and_to(low, high)
        if is_hinted and first != last and {first, last} <= left and chosen in (None, first, last):
            raise _may_be_ends(table, first, last)
    for first, last in chain(product(firsts, columns), product(columns, lasts)):  # An end without its other.
        if first != last and {first, last} <= left and chosen in (None, first):
            raise _may_be_ends(table, first, last)
    return found


def _are_borne_out(table: Tallied, first: int, last: int, chosen: int | None) -> bool:
    names, header = (table.heading(first), table.heading(last)), table.grid.header
    if headings.are_ends(*names):
        return (pair := _pair(table, first, last)).are_ranges or pair.are_near
    if not headings.are_from_and_to(*names):
        return False
    pair, is_bare = _pair(table, first, last), len(header) == 2 and headings.is_of_any_address(names[0])
    if (pair.are_ranges and not any(map(headings.is_of_traffic, header))) or (pair.are_near and is_bare):
        return True
    if chosen is None:
        raise _may_be_links(table, first, last)
    return False


def unexplained(table: Tallied, first: int, last: int, *, has_others: bool) -> bool:
    """Whether a table's only two columns of addresses are ranges, though no heading says so."""
    is_headed, is_from = table.heading(first) and table.heading(last), headings.is_from(table.heading(first))
    if is_headed and not is_from and has_others:
        return False
    pair = _pair(table, first, last)
    if pair.are_ranges and not is_headed:
        return True
    if has_others and not is_from:  # The user chooses a column.
        return False
    ends = pair.ends
    is_all = 1 < len(ends) == max(table.tallies[at].filled for at in (first, last))
    are_apart = is_all and pair.are_apart
    # As ranges they would name more addresses, and no more than a site has.
    are_spans = pair.are_near and any(int.from_bytes(b) - int.from_bytes(a) > 1 for a, b in ends)
    are_pairs = (is_all or table.grid.has_arrays) and not is_headed
    has_block = any(is_block(a, b, least_bits=2) or is_block(b, a) for a, b in ends)
    if has_block or (pair.rise and (is_from or are_apart or (are_spans and are_pairs))):
        raise Unreadable(MAY_BE_RANGE, pair.line)
    return False


def require_no_range(table: Tallied, columns: list[tuple[int, int]], *, is_list: bool) -> None:
    """No first address is read without what may be its last.

    If `is_list`, a single row is a line of addresses or an object of names, and may well be sorted.
    """
    columns = [pair for pair in columns if not headings.are_unrelated(*map(table.heading, pair))]
    for (first, last), pair in _pairs(table, columns).items():
        if pair.has_block if is_list and len(pair.ends) == 1 else pair.may_be_ranges(table.grid.header):
            raise _may_be_links(table, first, last)


def require_no_short_end(table: Tallied, first: int, others: Collection[int]) -> None:
    """A range may end in a last octet or a count, in a column that holds no address."""
    low = table.heading(first)
    for at in others:
        tally, high = table.tallies[at], table.heading(at)
        is_pair = headings.may_be_ends(low, high) or headings.are_from_and_to(low, high)
        if (
            (tally.numbers and (is_pair or headings.is_first(low)))
            or (tally.lengths and headings.may_be_first(low) and not headings.is_measure(high))
            or (headings.is_last(high) and headings.is_first(low))
            or (headings.is_last(high) and headings.is_of_addresses(high) and tally.lengths)
        ):
            raise _may_be_ends(table, first, at)


def _may_be_links(table: Tallied, first: int, last: int) -> Unreadable:
    return Unreadable(
        f"a row of {table.names(first, last)} may be a range or a link: "
        "head the columns first and last for ranges, or src and dst for two machines",
        table.line,
    )


def _may_be_ends(table: Tallied, first: int, last: int) -> Unreadable:
    return Unreadable(
        f"the columns {table.names(first, last)} may give the ends of ranges: "
        "head two columns of whole addresses first and last, or else drop such words from the headings",
        table.line,
    )
