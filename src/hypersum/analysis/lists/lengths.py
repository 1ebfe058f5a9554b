"""Which columns of numbers are prefix lengths.

Headings such as `prefix_length` or `packets` decide. Under any other, or none, numbers that fit half
of their addresses as lengths or as networks' sizes are refused, and so are those that may all end ranges.
"""

import re
from collections.abc import Collection
from dataclasses import dataclass

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import cell_at
from hypersum.analysis.lists.tally import Tallied
from hypersum.analysis.lists.words import LIKE_LENGTH, NOTHING, WHOLE_NUMBER, host_of, starts_network
from hypersum.analysis.notation import V4, Unreadable, prefix_range

# The least number that hints at a network's size. Counts of packets are often smaller, and fit by chance.
LEAST_SIZE, LEAST_SIZE_OF_COUNT = 4, 128
_ENDING = re.compile(r"[x*.]*([0-9]{1,3}(?:\.[0-9]{1,3}){0,2})(?:[\s,;]+[.0-9]+)*").fullmatch
_HEXTET = re.compile(r":?([0-9a-fA-F]{1,4})").fullmatch
_SPAN = re.compile(
    r"\.?([0-9]{1,3})\s*(?:[-~\N{EN DASH}]|\.\.+|to)\s*\.?([0-9]{1,3})(?:$|\s*[,;]| [.0-9]+-)"
).match


@dataclass
class _Fit:
    """How many of a column's cells fit their addresses."""

    least_size: int
    rows: int = 0
    words: int = 0  # Those that are no numbers.
    sizes: int = 0
    large: int = 0  # Those sizes that hint at a network.
    lengths: int = 0  # Those that are small enough to be one.
    networks: int = 0  # Those lengths that leave no host bits.
    line: int = 0  # Of the first such.
    octets: int = 0  # Those that may be the last octet of a range, even of one address.
    endings: int = 0  # The same, or its last two or three.
    spans: int = 0  # Those that may be the last octets of both its ends, as in `10-50`.
    rises: bool = False  # One such range has several addresses.

    def add(self, cell: str, host: bytes, line: int) -> None:
        number = LIKE_LENGTH(cell)
        if len(host) == V4 and (found := _ENDING(number[1] if number else cell)):
            last = [int(octet) for octet in found[1].split(".")]
            if max(last) <= 255 and (own := list(host[-len(last) :])) <= last:
                self.octets += len(last) == 1
                self.endings += 1
                self.rises |= own < last
        elif len(host) != V4 and (found := _HEXTET(cell)) and int.from_bytes(host[-2:]) <= int(found[1], 16):
            self.endings += 1
            self.rises |= int.from_bytes(host[-2:]) < int(found[1], 16)
        elif (found := _SPAN(cell)) and host[-1] in (0, int(found[1])):
            self.spans += int(found[1]) < int(found[2]) <= 255
        cell = cell if number else cell.split()[0]  # As in `256 hosts` or `/24 (256)`.
        size, length = _size(cell, host), LIKE_LENGTH(cell)
        self.rows += 1
        self.words += not (length or cell[0].isdigit())
        self.sizes += size > 0
        self.large += size >= (self.least_size if host[-1] else LEAST_SIZE)  # A host hardly ends in .0.
        if length and (bits := int(length[1])) <= 8 * len(host):
            self.lengths += 1
            self.networks += prefix_range(host, bits)[0] == host
            self.line = self.line or line * starts_network(host, bits)


def among(table: Tallied, others: Collection[int], read: list[int], *, is_headed: bool) -> list[int]:
    """Return those of `others` that give lengths for the columns `read`. Raises if one may or may not."""
    found, fits = list[int](), dict[int, _Fit]()
    for at in others if read else ():
        tally, heading = table.tallies[at], table.heading(at)
        if (at, heading) == (0, "#"):  # The rows' numbers.
            continue
        if tally.slashes == tally.filled or (tally.filled > tally.blanks and headings.is_length(heading)):
            found.append(at)
        elif (
            tally.numbers or tally.lengths or headings.is_extent(heading) or headings.is_span(heading)
        ) and (tally.slashes or not headings.is_measure(heading)):
            fits[at] = _Fit(LEAST_SIZE_OF_COUNT if at < read[0] or (is_headed and heading) else LEAST_SIZE)
    for number, cells in table.grid if fits else ():
        host = host_of(next(filter(None, (cell_at(cells, at) for at in read)), ""))
        for at, fit in fits.items() if host else ():
            if (cell := cell_at(cells, at)) and not (NOTHING(cell) and headings.is_span(table.heading(at))):
                fit.add(cell, host, number)
    found += [at for at, fit in fits.items() if _are_lengths(table, at, fit, min(read), is_headed)]
    if fits and not any(table.grid.header):
        _require_no_run(table, fits, min(read))
    return found


def _require_no_run(table: Tallied, fits: dict[int, _Fit], address_at: int) -> None:
    """Two numbers that rise from each address may name more hosts, as in `192.0.2.1, 2, 3`."""
    second, line = address_at + 2, 0
    for number, cells in table.grid if {address_at + 1, second} <= fits.keys() else ():
        if (host := host_of(cell_at(cells, address_at))) and cell_at(cells, second):
            low, high = (WHOLE_NUMBER(cells[at]) for at in (address_at + 1, second))
            if not (low and high and len(host) == V4 and host[-1] < int(low[1]) < int(high[1]) <= 255):
                return
            line = line or number
    if line:
        raise Unreadable(
            "the numbers after the address may be last octets: write each address whole, "
            "or give the columns headings such as address,hits,port",
            line,
        )


def _are_lengths(table: Tallied, at: int, fit: _Fit, address_at: int, is_headed: bool) -> bool:
    heading = table.heading(at)
    is_likely = headings.may_be_length(heading) or table.tallies[at].slashes
    is_size = headings.may_be_size(heading)
    is_count = headings.is_count(heading) and not (is_likely or is_size)
    do_all_fit = fit.large and fit.sizes + fit.networks >= fit.rows
    sizes = fit.sizes if is_size or do_all_fit else fit.large
    if is_likely and fit.networks == fit.rows > sizes * is_size:
        return True
    # `uniq -c` puts a count before the address, so a nameless number there must fit in every row.
    is_weighed = at > address_at or heading or fit.networks == fit.rows - fit.words
    may_be_lengths = fit.line and (is_size or (is_weighed and not is_count))
    lengths = fit.lengths if is_likely else fit.networks if may_be_lengths else 0
    # Under a heading, words show that it isn't one of numbers. Otherwise they are other hosts' names.
    rows = fit.rows + (fit.words if is_headed and heading and not is_likely else -fit.words)
    if not (sizes or lengths) or 2 * (sizes + lengths) < rows + is_count:  # A tie goes to a heading.
        may_end = heading and at == address_at + 1 and not (is_count or heading.lower().endswith("count"))
        is_end = headings.may_be_last(heading) and 2 * fit.endings >= fit.rows - fit.words
        if (
            fit.spans
            or (fit.rows and headings.is_span(heading))
            or (fit.rises and (is_end or (may_end and fit.octets == fit.rows)))
        ):
            raise Unreadable(
                f"column {table.names(at)} may give the ends of ranges: write FIRST-LAST, "
                "or head it hits if it counts something else",
                table.line,
            )
        return False
    if sizes and (is_size or sizes > lengths):
        raise Unreadable(
            f"column {table.names(at)} may give numbers of addresses: write ADDRESS/LENGTH or FIRST-LAST, "
            "head it prefix_length if it has lengths, or hits if it counts something else",
            table.line,
        )
    raise Unreadable(
        f"the numbers in column {table.names(at)} may be prefix lengths: write ADDRESS/LENGTH, "
        "or give the columns headings such as address,prefix_length or address,hits",
        fit.line or table.line,
    )


def _size(cell: str, host: bytes) -> int:
    """Return the number if a network that starts there has so many addresses, or usable ones, or else 0."""
    found = WHOLE_NUMBER(cell.replace(",", ""))
    size = int(found[1]) if found else 0
    is_prefix = size and any(not n & (n - 1) and not host[-1] % min(n, 256) for n in (size, size + 2))
    return size if is_prefix or not (size % 256 or host[-1]) else 0
