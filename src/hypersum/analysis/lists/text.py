"""Cuts a text file into rows of cells, and finds its separator, title, headings and remarks."""

import csv
import io
import re
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain, dropwhile, islice, pairwise

from hypersum.analysis.lists.cells import (
    UNADDRESSED,
    Grid,
    Row,
    addresses_in,
    closed_up,
    holds_address,
    is_entries,
    is_indicator,
    is_number,
    mentions_address,
)
from hypersum.analysis.shared.notation import Unreadable, armed

SPACES = "spaces"
# In the order in which they are tried. A cell often holds a comma, and seldom a tab.
SEPARATORS = {"\t": "tabs", ";": "semicolons", "|": "bars", ",": "commas"}
SAMPLED_LINES = 1000

_PIECE = 1 << 16
_MOST_MARKS = 8  # Of one line, that are tried as the start of its remark.
# These two search a whole piece, so that the lines of most pieces need no look of their own.
_MAY_HAVE_REMARK_LINE = re.compile(r"\n[ \t]*[#/;!]").search
_MAY_HAVE_LATE_REMARK = re.compile(r"[#/;](?<=\s.)").search
_REMARK = re.compile(r"[ \t]*(?:#|//|;(?: |$)|!)")
_LATE_REMARK = re.compile(r"\s(?:#|//|;)")
_ANY_REMARK = re.compile(r"#|(?<!:)//|\s;|;$")
_LOOSE_REMARK = re.compile(r"(?<!\S)(?:#(?![0-9]+:?\s)|//)|(?:#|//)\s|\s;").match
_MARKUP = re.compile(r"\s*<[!?a-zA-Z]").match
_URL = re.compile(r"\s*\w+://\S+\s*").fullmatch
_HAS_LABELS = re.compile(r"\w\.[^\W\d_]{2}").search
_NUMERIC = re.compile(r"[0-9]\S*").fullmatch
_ONE_WORD = re.compile(r"[0-9a-fA-F.:]+(?:/[0-9]+)?").fullmatch


def grid_of_text(text: str) -> Grid:
    """Return the rows from the first that has an address, and what stands above it.

    A title comes before the headings. Neither is one word that starts with a digit, as a mistyped address is.
    """
    if _MARKUP(text) and "</" in text:
        raise Unreadable("it is a web page or XML, and so holds no address list: check how it was fetched")
    separator = _separator(text)

    def all_rows() -> Iterator[Row]:
        return _table_rows(text, separator) if separator else _spaced_rows(text)

    above = deque[Row](maxlen=SAMPLED_LINES)
    start, first = 0, list[str]()
    for line, cells in all_rows():
        if any(map(mentions_address, cells)):
            start, first = line, cells
            break
        above.append((line, cells))
    if not first:  # Headings alone are an empty list, if the user names one of them.
        lines = ((number, line) for number, line in enumerate(_lines(text), 1) if not _REMARK.match(line))
        cut = ((n, [cell.strip().strip('"') for cell in re.split("[\t;|,]", line)]) for n, line in lines)
        text_rows = list(islice((row for row in cut if any(row[1])), SAMPLED_LINES if above else 0))
        return Grid(lambda: iter(()), SPACES, text_rows=text_rows)

    def rows() -> Iterator[Row]:
        return dropwhile(lambda row: row[0] < start, all_rows())

    if not separator:
        mistyped = [row for row in above if _NUMERIC(" ".join(row[1]))]
        names = [row for row in above if row not in mistyped and all(map(_may_be_name, row[1]))]
        heading = [" ".join(cells) for _, cells in above][-1:]
        return Grid(rows, SPACES, heading, mistyped, titles=list(above), doubtful_titles=names)
    remarks = [
        _uncommented(line, separator) for line in islice(_lines(text), start - 1) if _REMARK.match(line)
    ]
    return Grid(rows, SEPARATORS[separator], *_headings(above, remarks, first))


def _may_be_name(word: str) -> bool:
    return bool(is_indicator(word := armed(word)) or _HAS_LABELS(word))


def _headings(
    above: Iterable[Row], remarks: list[list[str]], first: list[str]
) -> tuple[list[str], list[Row]]:
    """Return the headings, and the rows of data that come before the `first` with an address.

    The headings are the fullest row above it, or else the last remark that is as wide as it.
    """
    place = next((at for at, cell in enumerate(first) if holds_address(cell)), 0)
    rows = [(line, [cell.strip() for cell in cells]) for line, cells in above if len(cells) > max(place, 1)]
    rows = [(line, cells) for line, cells in rows if cells[place] and UNADDRESSED not in cells]
    numeric = [row for row in rows if _NUMERIC(row[1][place])]
    named = [row for row in rows if row not in numeric]
    named = named or [(0, [cell.strip() for cell in row]) for row in remarks if len(row) == len(first)][-1:]
    named = [row for row in named if not any(map(is_number, row[1]))]
    lines = {line for line, _ in rows}
    named.sort(key=lambda row: -row[0] if row[0] - 1 not in lines else 0)  # A blank line ends a title.
    line, headings = max(named, key=lambda row: sum(map(bool, row[1])), default=(0, []))
    return headings, [row for row in (rows if headings else numeric) if row[0] > line]


def _uncommented(remark: str, separator: str) -> list[str]:
    """Return a remark's cells. Zeek writes its headings after `#fields`, and their types below them."""
    if remark.startswith("#types\t") or mentions_address(remark):
        return []
    return _cells(remark.removeprefix("#fields\t").lstrip("#/! "), separator)


def _separator(text: str) -> str:
    """Return the mark that parts an entry from another cell, or nothing if none does.

    If several do, as in `web,10.0.0.1;10.0.0.2`, one that the line above has too comes first.
    """
    marks = [mark for mark in SEPARATORS if mark in text]
    if "\t" in marks and any(map(_is_spaced, islice(_lines(text), SAMPLED_LINES))):
        marks.remove("\t")  # Tabs only line the words up, as in /etc/hosts.
    marked = re.compile(f"[{''.join(marks)}]").search if marks else None
    lines = filter(marked, _lines(text)) if marked else ()
    pairs = (pair for pair in pairwise(chain([""], lines)) if mentions_address(pair[1]))
    for above, line in islice(pairs, SAMPLED_LINES):
        for mark in () if _REMARK.match(line) else sorted(marks, key=lambda mark: mark not in above):
            cells = _without_remark(_cells(line, mark))
            if len(cells) > 1 and any(map(_is_value, cells)):
                return mark
    return ""


def _is_value(cell: str) -> bool:
    return is_entries(cell) or bool(_URL(cell) and addresses_in(cell))


def _is_spaced(line: str) -> bool:
    """Whether the line has an entry and then words, with no tab."""
    words = [] if "\t" in line else _spaced_words(line)
    return len(words) > 1 and bool(_ONE_WORD(words[0])) and holds_address(words[0])


def _spaced_words(line: str) -> list[str]:
    """Before the line's first address, a mark amid a word, or in a number such as `#5`, begins no remark."""
    starts = [mark.start() for mark in islice(_ANY_REMARK.finditer(line), _MOST_MARKS)]
    if starts and mentions_address(line):
        starts = [start for start in starts if _LOOSE_REMARK(line, start) or mentions_address(line[:start])]
    return closed_up(line[: min(starts, default=None)]).split()


def _cells(line: str, separator: str) -> list[str]:
    return next(csv.reader([line[:_PIECE]], delimiter=separator, skipinitialspace=True), [])


def _table_rows(text: str, separator: str) -> Iterator[Row]:
    start, may_have_remark = 1, False  # The first line of the row that is being read.

    def lines_of(piece: str) -> Iterable[str]:
        nonlocal may_have_remark
        may_have_remark = any(mark in piece for mark in "#/;") and bool(_MAY_HAVE_LATE_REMARK(piece))
        lines = io.StringIO(piece)
        return map(blank_if_remark, lines) if _MAY_HAVE_REMARK_LINE(f"\n{piece}") else lines

    def blank_if_remark(line: str) -> str:
        is_in_cell = reader.line_num >= start  # A quoted cell goes on, so no remark can begin.
        return "\n" if not is_in_cell and _is_remark(line, start, separator) else line

    lines = chain.from_iterable(map(lines_of, _pieces(text)))
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            if any(cells):
                is_marked = may_have_remark and _LATE_REMARK.search("".join(cells))
                yield start, _without_remark(cells) if is_marked else cells
            start = reader.line_num + 1
    except csv.Error as error:
        raise Unreadable(
            f"a quoted cell is not closed where it should be, or is too long ({error})", start
        ) from None


def _spaced_rows(text: str) -> Iterator[Row]:
    for number, line in enumerate(_lines(text), 1):
        if _ONE_WORD(line):
            yield number, [line]
            continue
        if (line := line.strip()).startswith('"') and line.endswith('"'):  # A spreadsheet's only column.
            line = line[1:-1]
        if not _is_remark(line, number, "") and (words := _spaced_words(line)):
            yield number, words


def _is_remark(line: str, number: int, separator: str) -> bool:
    """Whether the whole line is one. A mark that could as well be part of a row is refused."""
    if not _REMARK.match(line):
        return False
    word = line.split()[0][:40]
    if word.startswith("!") and mentions_address(line.replace("!", " ")):
        raise Unreadable(
            "'!' may start a remark, or make an exception: write '# ' in its place, "
            "or move the exception to --exclude",
            number,
        )
    if separator and re.match(r"#+[^#\s]", line):
        cells = _cells(line.lstrip("#"), separator)
        if not holds_address(cells[0]) and any(map(is_entries, cells[1:])):
            raise Unreadable(
                f"{word!r} may start a row or a remark: quote its cell, or write '# ' first", number
            )
    return True


def _without_remark(cells: list[str]) -> list[str]:
    """In a table a remark starts only after an address or a later number, since text may hold any mark."""
    for at, cell in enumerate(cells):
        if (mark := _LATE_REMARK.search(cell)) and "\n" not in cell:
            before = cell[: mark.start()].strip()
            parts_entries = mark[0].endswith(";") and holds_address(cell[mark.end() :])
            ends_number = is_number(before) and any(map(holds_address, cells[:at]))
            if (ends_number or holds_address(before)) and not parts_entries:
                return [*cells[:at], before]
    return cells


def _lines(text: str) -> Iterator[str]:
    return chain.from_iterable(piece.removesuffix("\n").split("\n") for piece in _pieces(text))


def _pieces(text: str) -> Iterator[str]:
    """Yield some whole lines at a time, so that a long feed is in memory only once."""
    start = 0
    while start < len(text):
        end = text.find("\n", start + _PIECE) + 1 or len(text)
        yield text[start:end]
        start = end
