"""Which columns of a list hold addresses, their lengths and their ranges' ends. Every row has a say.

A heading decides only if it has one meaning. Otherwise values that leave any doubt are a reason to refuse.
An address outside the columns that are read needs a heading over it, or the user's choice of a column.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise, permutations

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import Grid, cell_at
from hypersum.analysis.lists.words import (
    DHCP_HOSTS,
    LIKE_LENGTH,
    NOTHING,
    ODD_LENGTH,
    SHORT_MASK,
    host_of,
    is_block,
    is_mask,
    is_near,
    is_whole_block,
    mentions_address,
    starts_network,
    starts_with_address,
    words_in,
)
from hypersum.analysis.notation import Range, Unreadable, parse_range, prefix_range

LENGTH = re.compile(r"/?\s*([0-9]{1,3})(?:\.0)?").fullmatch  # A column with gaps is often saved as floats.
MAY_BE_RANGE = (
    "two addresses on a line may be a range: write FIRST-LAST or head the columns first and last, "
    "or else put one on each line or choose @FILE:COLUMN"
)
LISTED_COLUMNS = 8
# The least number that hints at a network's size. Counts of packets are often smaller, and fit by chance.
LEAST_SIZE, LEAST_SIZE_OF_COUNT = 4, 128
_PLAIN = re.compile(r"(?!0|255)[0-9]{1,3}(?:\.[0-9]{1,3}){3}(?<!\.0)").fullmatch  # No mask.


@dataclass
class _Tally:
    """A column's cells, by kind."""

    filled: int = 0
    addresses: int = 0  # Those that start with one, masks too.
    masks: int = 0
    sure_masks: int = 0  # Which can't be addresses.
    numbers: int = 0  # Those that start as one does.
    lengths: int = 0
    slashes: int = 0
    odd_lengths: int = 0
    blanks: int = 0  # Those that say that they are empty.
    has_mention: bool = False  # Of an address, amid text.
    has_size: bool = False  # That a network could have.
    line: int = 0  # Of the first that holds addresses and nothing else.

    def add(self, cell: str, line: int) -> None:
        self.filled += 1
        if self.line and _PLAIN(cell):  # Most are, and a list can have a million.
            self.addresses += 1
        elif starts_with_address(cell):
            self.addresses += 1
            self.masks += bool(is_mask(cell) or SHORT_MASK(cell))
            self.sure_masks += is_mask(cell) and cell not in DHCP_HOSTS
            if not self.line:
                with suppress(Unreadable):
                    self.line = line * all(map(parse_range, words_in(cell)))
        elif NOTHING(cell):
            self.blanks += 1
        elif ODD_LENGTH(cell):
            self.odd_lengths += 1
        else:
            self.numbers += cell.lstrip("/+- ")[:1].isdigit()
            self.has_mention = self.has_mention or mentions_address(cell)
            self.has_size = self.has_size or _size(cell, bytes(4)) >= LEAST_SIZE
            if LIKE_LENGTH(cell):
                self.lengths += 1
                self.slashes += cell.startswith("/")


class Columns:
    def __init__(self, grid: Grid, chosen: str | None, of_text: Collection[str] = ()) -> None:
        """Columns whose headings are in `of_text` hold no addresses, if any other does."""
        self._grid, self._tallies = grid, defaultdict[int, _Tally](_Tally)
        self._line, self._of_text, width = 0, of_text, 0
        for number, cells in grid:
            self._line, width = self._line or number, max(width, len(cells))
            for at, cell in enumerate(cells) if len(cells) > 1 else ():  # A lone cell is read as it is.
                if cell:
                    self._tallies[at].add(cell, number)
        self.is_empty = not width
        found = [at for at in sorted(self._tallies) if self._holds_addresses(at)]
        found = [at for at in found if grid.heading(at).lower() not in of_text] or found
        self._is_headed = any(headings.is_of_addresses(grid.heading(at)) for at in found)
        masks = [at for at in found if self._holds_masks(at)]
        masks = masks if masks != found else masks[1:]
        self._all = sorted({*found} - {*masks})
        self.others = sorted({*self._tallies} - {*found})
        self._chosen = None if chosen is None else self._named(chosen, width)
        self.lasts = self._headed_ranges()  # For the column of a range's first addresses.
        self._all = sorted({*self._all} - {*self.lasts.values()})
        self.read = self._all if self._chosen is None else [self._chosen]
        self._are_apart = len(self._all) < 2 or not any(self._pairs())
        is_unexplained = (
            chosen is None and len(self._all) == 2 and not (self._are_apart or masks or self.lasts)
        )
        self._require_no_doubtful_range(chosen is not None)
        if is_unexplained and self._are_ranges():
            self.lasts, self._all, self._are_apart = {self._all[0]: self._all[1]}, self._all[:1], True
            self.read = self._all
        self.lengths = defaultdict[int, list[int]](list)  # For a column of addresses.
        for at in (*masks, *self._of_lengths()):
            for owner in self._owners(at):
                self.lengths[owner].append(at)
        self.others = sorted(set(self.others).difference(*self.lengths.values()))
        self._require_no_extent_left()
        if chosen is None and not self._are_apart:
            self._require_no_choice()
        if chosen is None:
            self._require_no_stray()

    def is_named(self, at: int) -> bool:
        return self._is_headed and bool(self._grid.heading(at))

    def means_hosts(self, at: int) -> bool | None:
        """Whether an address inside its row's network means itself alone. None if no heading tells."""
        heading, has_hosts = self._grid.heading(at), any(map(headings.is_of_hosts, self._grid.header))
        if headings.is_of_networks(heading):
            return None if has_hosts and not headings.is_of_networks(heading, alone=True) else False
        return has_hosts or None

    def _holds_addresses(self, at: int) -> bool:
        """A column of text under a heading may mention some, but has no cell with addresses alone."""
        tally = self._tallies[at]
        return bool(tally.line) or tally.addresses >= (tally.filled / 2 if self._grid.heading(at) else 1)

    def _holds_masks(self, at: int) -> bool:
        tally = self._tallies[at]
        if tally.masks < tally.addresses:
            return False
        heading = self._grid.heading(at)
        return headings.is_length(heading) or (tally.sure_masks > 0 and bool(heading))

    def _of_lengths(self) -> list[int]:
        """Return the columns of prefix lengths. Raises if numbers may or may not be that."""
        found, doubtful = list[int](), dict[int, Counter[str]]()
        read = [at for at in self.read if at not in self.lasts]
        for at in self.others if read else ():
            tally, heading = self._tallies[at], self._grid.heading(at)
            if tally.slashes == tally.filled or (tally.filled > tally.blanks and headings.is_length(heading)):
                found.append(at)
            elif heading.lower() in self._of_text:
                continue
            elif (
                tally.has_size
                or (tally.numbers and headings.may_be_size(heading))
                or (tally.lengths and self._may_be_lengths(at))
            ):
                doubtful[at] = Counter()
        lines = dict[int, int]()  # For each column, the first whose number fits as a length.
        for number, cells in self._grid if doubtful else ():
            host = host_of(next(filter(None, (cell_at(cells, at) for at in read)), ""))
            for at, count in doubtful.items() if host else ():
                count["rows"] += bool(cell := cell_at(cells, at))
                count["sizes"] += bool(size := _size(cell, host))
                is_count = at < read[0] or self.is_named(at)
                count["large"] += size >= (LEAST_SIZE_OF_COUNT if is_count else LEAST_SIZE)
                length = LIKE_LENGTH(cell)
                count["words"] += bool(cell) and not (length or cell[0].isdigit())
                if length and (bits := int(length[1])) <= 8 * len(host):
                    count["fit"] += 1
                    count["networks"] += prefix_range(host, bits)[0] == host
                    if starts_network(host, bits):
                        lines.setdefault(at, number)
        for at, count in doubtful.items():
            doubts = count["fit"] if self._is_likely(at) else at in lines and count["networks"]
            doubts *= self._may_be_lengths(at)
            is_size = headings.may_be_size(self._grid.heading(at))
            is_all = count["large"] and count["sizes"] + count["networks"] >= count["rows"]
            sizes = count["sizes" if is_all or is_size else "large"]
            # Under a heading, words show that it isn't one of numbers. Otherwise they are other hosts' names.
            rows = count["rows"] + count["words"] * (
                1 if self.is_named(at) and not self._is_likely(at) else -1
            )
            if self._is_likely(at) and count["networks"] == count["rows"] > sizes * is_size:
                found.append(at)
            elif sizes and 2 * (sizes + doubts) >= rows and (is_size or sizes > doubts):
                raise Unreadable(
                    f"column {self._name(at)} may give numbers of addresses: write ADDRESS/LENGTH "
                    "or FIRST-LAST, head it prefix_length if it has lengths, or drop it",
                    self._line,
                )
            elif doubts and 2 * (doubts + sizes) >= rows:
                raise Unreadable(
                    f"the numbers in column {self._name(at)} may be prefix lengths: write ADDRESS/LENGTH, "
                    "or give the columns headings such as address,prefix_length or address,count",
                    lines.get(at, self._line),
                )
        return found

    def _may_be_lengths(self, at: int) -> bool:
        heading = self._grid.heading(at)
        is_after = at > min(self.read) and not headings.is_count(heading)
        return self._is_likely(at) or headings.may_be_size(heading) or is_after

    def _is_likely(self, at: int) -> bool:
        return headings.may_be_length(self._grid.heading(at)) or bool(self._tallies[at].slashes)

    def _owners(self, at: int) -> list[int]:
        """Return the columns of addresses that a column of lengths or masks is about."""
        heading = self._grid.heading
        found = [own for own in self._all if not headings.is_router(heading(own))] or self._all
        if side := headings.sides(heading(at)):
            found = [own for own in found if headings.sides(heading(own)) & side] or [
                own for own in found if not headings.sides(heading(own))
            ]
        if len(found) < 2 or self._are_apart:
            return found
        if at - 1 in found and (at - 2 not in found or self._is_only_network(at - 1, found)):
            return [at - 1]
        if set(found) & set(self.read):
            raise Unreadable(
                f"column {self._name(at)} may give the lengths of {self._names(found)}: write ADDRESS/LENGTH",
                self._line,
            )
        return found

    def _is_only_network(self, at: int, among: list[int]) -> bool:
        return [own for own in among if headings.is_of_networks(self._grid.heading(own))] == [at]

    def _headed_ranges(self) -> dict[int, int]:
        heading = self._grid.heading
        firsts = [at for at in self._all if headings.is_first(heading(at))]
        lasts = [at for at in self._all if headings.is_last(heading(at))]
        names = {at: headings.range_name(heading(at)) for at in (*firsts, *lasts)}
        if sorted(names[at] for at in firsts) == sorted(names[at] for at in lasts):
            firsts, lasts = sorted(firsts, key=names.__getitem__), sorted(lasts, key=names.__getitem__)
        known = dict(zip(firsts, lasts, strict=True)) if len(firsts) == len(lasts) else {}
        pairs = permutations((at for at in self._all if heading(at)), 2)
        return known | {a: b for a, b in pairs if known.get(a) != b and self._are_shown_as_ends(a, b)}

    def _are_shown_as_ends(self, first: int, last: int) -> bool:
        """Headings that a link or a path may have too make a range only if the values bear them out."""
        names = self._grid.heading(first), self._grid.heading(last)
        is_from = headings.are_from_and_to(*names)
        if not (is_from or headings.are_ends(*names)):
            return False
        rows = ((host_of(cell_at(cells, first)), host_of(cell_at(cells, last))) for _, cells in self._grid)
        # Whether a row rises, is a whole block, and stays within a site.
        kinds = {
            (len(a) == len(b) and a <= b, is_whole_block((a, b)), is_near((a, b))) for a, b in rows if a and b
        }
        are_rising, has_block = all(kind[0] for kind in kinds), any(kind[1] for kind in kinds)
        are_near = all(kind[2] for kind in kinds)
        if not is_from:
            return has_block or are_near
        if any(map(headings.is_of_traffic, self._grid.header)):
            has_block = are_near = False
        is_bare = len(self._grid.header) == 2 and headings.is_of_any_address(names[0])
        if (are_rising and has_block) or (are_near and is_bare):
            return True
        if self._chosen is None or (self._chosen == first and (has_block or are_near)):
            raise Unreadable(
                f"a row of {self._names([first, last])} may be a range or a link: "
                "head the columns first and last for ranges, or src and dst for links",
                self._line,
            )
        return False

    def _require_no_doubtful_range(self, is_chosen: bool) -> None:
        """Columns that are headed as a range's ends are never read as separate addresses."""
        heading, loose = self._grid.heading, [at for at in self._all if at not in self.lasts]
        for first, last in permutations(loose, 2):
            if {first, last} & {*self.read} and (
                (headings.may_be_first(heading(first)) and headings.may_be_last(heading(last)))
                or (not is_chosen and (headings.is_first(heading(first)) or headings.is_last(heading(last))))
            ):
                raise self._may_be_ends(first, last)

    def _require_no_extent_left(self) -> None:
        """No column is passed over that may say how far an entry reaches."""
        heading = self._grid.heading
        for own in (own for own in self.read if own not in self.lasts and own not in self.lengths):
            for at in self.others:
                tally = self._tallies[at]
                if tally.odd_lengths:
                    raise Unreadable(
                        f"column {self._name(at)} may be a length or a mask: write ADDRESS/LENGTH", self._line
                    )
                is_last = headings.is_last(heading(at))
                if (headings.is_first(heading(own)) and (is_last or tally.numbers)) or (
                    is_last and tally.lengths and headings.is_of_addresses(heading(at))
                ):
                    raise self._may_be_ends(own, at)

    def _is_text(self, at: int) -> bool:
        """Whether it is known that the addresses in a column's text are no entries."""
        heading = self._grid.heading(at)
        if self._of_text and (heading or at > min(self.read, default=0)):  # A label.
            return True
        # Between spaces, the words of a title look like headings.
        is_sure = self._grid.has_arrays or (self._is_headed and not self._grid.is_spaced)
        return is_sure and bool(heading) and not headings.is_of_addresses(heading)

    def _require_no_stray(self) -> None:
        unexplained = [
            at
            for at in self.others
            if (self._tallies[at].has_mention or self._tallies[at].addresses) and not self._is_text(at)
        ]
        for number, cells in self._grid if unexplained and self.read else ():
            for at in unexplained if len(cells) > 1 else ():
                if mentions_address(cell := cell_at(cells, at)):
                    raise Unreadable(
                        f"{cell[:80]!r} has an address amid text, which may be an entry or a note: "
                        "drop the text, or leave the cell out by choosing a column, as in @FILE:COLUMN",
                        number,
                    )

    def _may_be_ends(self, first: int, last: int) -> Unreadable:
        return Unreadable(
            f"the columns {self._names([first, last])} may give the ends of ranges: "
            "head two columns of whole addresses first and last, or else drop such words from the headings",
            self._line,
        )

    def _pairs(self) -> Iterator[tuple[int, list[str]]]:
        """Yield the rows that fill several columns of addresses, other than with an address and its mask."""
        for number, cells in self._grid:
            own = [cell for at in self._all if (cell := cell_at(cells, at))] if len(cells) > 1 else []
            if len(own) > 2 or (len(own) == 2 and (self.is_named(self._all[-1]) or not is_mask(own[1]))):
                yield number, own

    def _require_no_choice(self) -> None:
        mixed = [own for at in self._all if (own := self._tallies[at]).addresses <= own.filled / 2]
        if self.others or (mixed and self._grid.header):
            raise Unreadable(
                f"the columns {self._names(self._all)} all hold addresses: choose one, as in @FILE:COLUMN",
                (mixed and mixed[0].line) or next(self._pairs())[0],
            )

    def _are_ranges(self) -> bool:
        """Whether two columns, which their headings don't explain, are the ends of ranges."""
        first, second = map(self._grid.heading, self._all)
        ends, line = list[Range](), 0
        for number, (low, high) in self._pairs():
            if not (a := host_of(low)) or not (b := host_of(high)):
                return False
            ends.append((a, b))
            line = line or number
        are_rising = all(len(a) == len(b) and a <= b for a, b in ends)
        if (
            are_rising
            and any(map(is_whole_block, ends))
            and (headings.is_from(first) or not (first and second))
        ):
            return True
        if self.others and not headings.is_from(first):
            return False
        has_block = any(is_block(a, b, least_bits=2) or is_block(b, a) for a, b in ends)
        # As ranges they would name more addresses, and no more than a site has.
        are_near = all(map(is_near, ends)) and any(int.from_bytes(b) - int.from_bytes(a) > 1 for a, b in ends)
        are_apart = all(a[1] < b[0] for a, b in pairwise(sorted(ends)))
        is_all = 1 < len(ends) == max(self._tallies[at].filled for at in self._all)
        are_pairs = (is_all or self._grid.has_arrays) and not (first and second)
        if has_block or (
            are_rising and (headings.is_from(first) or (are_apart and is_all) or (are_near and are_pairs))
        ):
            raise Unreadable(MAY_BE_RANGE, line)
        return False

    def _named(self, column: str, width: int) -> int:
        if (count := self._grid.header.count(column)) > 1:
            raise Unreadable(f"{count} columns are headed {column!r}: give a number from 1", self._line)
        if count:
            return self._grid.header.index(column)
        if re.fullmatch("[1-9][0-9]{0,3}", column) and (int(column) <= width or self.is_empty):
            return int(column) - 1
        raise Unreadable(
            f"there is no column {column!r}: give its heading, or its number from 1 to {width or 1}",
            self._line or 1,
        )

    def _name(self, at: int) -> str:
        return self._grid.heading(at)[:40] or str(at + 1)

    def _names(self, columns: list[int]) -> str:
        return ", ".join(map(self._name, columns[:LISTED_COLUMNS])) + ", ..." * (
            len(columns) > LISTED_COLUMNS
        )


def _size(cell: str, host: bytes) -> int:
    """Return the number if a network that starts there has so many addresses, or usable ones, or else 0."""
    found = cell[:1].isdigit() and re.fullmatch(r"([0-9]{1,39})(?:\.0)?", cell.replace(",", ""))
    size = int(found[1]) if found else 0
    is_prefix = size and any(not n & (n - 1) and not host[-1] % min(n, 256) for n in (size, size + 2))
    return size if is_prefix or not (size % 256 or host[-1]) else 0
