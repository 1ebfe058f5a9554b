"""What every answer should be, worked out from the packets that the taps wrote.

The only things taken from the cluster are the order in which it numbered each day's receipts, and their
taps. What a receipt adds is decided here: those of its segments that no earlier receipt has added.
"""

import ipaddress
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cache

UNADDRESSED = "unaddressed,"


@dataclass(frozen=True)
class File:
    """A capture: the first `length` segments of a stream."""

    family: str  # Streams of one family start with the same packet.
    segments: list
    length: int

    @property
    def last(self):
        return self.segments[self.length - 1]

    @property
    def sizes(self):
        """The packets of each of its segments, by key."""
        ends = [0, *(segment["packets"] for segment in self.segments)]
        return {self.segments[at]["key"]: ends[at + 1] - ends[at] for at in range(self.length)}

    @property
    def days(self):
        return sorted({hour[:10] for segment in self.segments[: self.length] for hour in segment["cells"]})

    @property
    def times_us(self):
        """Its packets by their times. Those are drawn at random, so a time stands for a packet."""
        times = Counter()
        for segment in self.segments[: self.length]:
            for time_us, count in segment["runs"]:
                times[time_us] += count
        return times


def files_of(history):
    return {
        segment["id"]: File(event["family"], event["segments"], length)
        for event in history.of("stream")
        for length, segment in enumerate(event["segments"], 1)
    }


@cache
def inside(address, prefix):
    return address not in ("unaddressed", "") and ipaddress.ip_address(address) in ipaddress.ip_network(
        prefix
    )


def selects(cell, src, dst):
    row, column = cell.split(",")
    return (not src or inside(row, src)) and (not dst or inside(column, dst))


class Day:
    def __init__(self, name, order, taps, files):
        self.name, self.order, self._taps = name, order, taps
        self.added = []  # For each receipt: hour -> cells.
        self.windows = []  # For each receipt: hour -> indexes.
        self._number = {}  # A segment's key -> the receipt that adds it.
        for number, receipt in enumerate(order, 1):
            cells, windows = defaultdict(Counter), defaultdict(set)
            for segment in file.segments[: file.length] if (file := files.get(receipt)) else ():
                if self._number.setdefault(segment["key"], number) == number:
                    for hour in self._hours(segment):
                        cells[int(hour[11:])].update(segment["cells"][hour])
                        windows[int(hour[11:])].update(segment["windows"][hour])
            self.added.append(cells)
            self.windows.append(windows)

    def _hours(self, segment):
        return [hour for hour in segment["cells"] if hour.startswith(self.name)]

    def needs(self, file):
        """Return the least cutoff that holds all of the file's packets of this day, or None."""
        numbers = [self._number.get(s["key"]) for s in file.segments[: file.length] if self._hours(s)]
        return None if None in numbers else max(numbers, default=0)

    def packets(self, cutoff):
        return sum(cells.total() for hours in self.added[:cutoff] for cells in hours.values())

    def growing(self, hour=None, src=None, dst=None):
        """Yield each cutoff with its total and its cells, which are updated in place."""
        matrix, total = Counter(), 0
        yield 0, total, matrix
        for cutoff, hours in enumerate(self.added, 1):
            for cells in hours.values() if hour is None else [hours.get(hour, {})]:
                for cell, count in cells.items():
                    if not (src or dst) or selects(cell, src, dst):
                        matrix[cell] += count
                        total += count
            yield cutoff, total, matrix

    def matrix(self, cutoff, hour=None, src=None, dst=None):
        return next(cells for number, _, cells in self.growing(hour, src, dst) if number == cutoff)

    def profiles(self, address):
        """Yield each cutoff with the address's packets and peers, both ways, for the day and each hour."""
        ways = [self.growing(h, **{end: address}) for h in (None, *range(24)) for end in ("src", "dst")]
        for now in zip(*ways, strict=True):
            values = [value for _, total, cells in now for value in (total, len(cells))]
            yield now[0][0], [values[at : at + 4] for at in range(0, len(values), 4)]

    def taps(self, cutoff):
        packets = defaultdict(lambda: [0] * 24)
        for tap, hours in zip(self._taps[:cutoff], self.added, strict=False):
            for hour, cells in hours.items():
                packets[tap][hour] += cells.total()
        return dict(packets)


def sizes(matrix):
    """Return a matrix's packets, addressed cells and unaddressed packets."""
    return [matrix.total(), len(matrix) - (UNADDRESSED in matrix), matrix.get(UNADDRESSED, 0)]


def changes(matrix, against):
    cells = (matrix.keys() | against.keys()) - {UNADDRESSED}
    return {cell: (matrix[cell], against[cell]) for cell in cells if matrix[cell] != against[cell]}


def rankings(matrix):
    ranks = {by: Counter() for by in ("fan-out", "fan-in", "src-packets", "dst-packets", "links")}
    for cell, count in matrix.items():
        if cell != UNADDRESSED:
            src, dst = cell.split(",")
            ranks["fan-out"][src] += 1
            ranks["fan-in"][dst] += 1
            ranks["src-packets"][src] += count
            ranks["dst-packets"][dst] += count
            ranks["links"][cell] = count
    return ranks


def statistics(matrix):
    ranks = rankings(matrix)
    largest = {by: max(values.values(), default=0) for by, values in ranks.items()}
    return {
        "n_packets": ranks["links"].total(),
        "n_links": len(ranks["links"]),
        "max_packets": largest["links"],
        "n_sources": len(ranks["fan-out"]),
        "max_source_packets": largest["src-packets"],
        "max_fan_out": largest["fan-out"],
        "n_destinations": len(ranks["fan-in"]),
        "max_destination_packets": largest["dst-packets"],
        "max_fan_in": largest["fan-in"],
    }


def parse_csv(text):
    """Return the cells of an export. Raises ValueError if it isn't one line a cell."""
    header, *lines = text.splitlines() or [""]
    if header != "src,dst,packets":
        raise ValueError(f"the header is {header!r}")
    matrix = Counter()
    for line in lines:
        cell, count = line.rsplit(",", 1)
        cell = UNADDRESSED if cell.startswith(UNADDRESSED) else cell  # The taps write one such reason.
        if cell in matrix or int(count) <= 0:
            raise ValueError(f"{line} is repeated or empty")
        matrix[cell] = int(count)
    return matrix


def is_outlived(error):
    """Whether a read says that the version which it opened may no longer be kept."""
    return "expired" in error or "in case its version has been replaced" in error
