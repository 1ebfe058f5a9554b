"""A list's text as headings and rows of cells. The rows can be read any number of times."""

import csv
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain, islice, pairwise

from hypersum.analysis.lists.headings import is_of_addresses, may_head_entries
from hypersum.analysis.lists.places import Places
from hypersum.analysis.lists.remarks import Remark
from hypersum.analysis.lists.words import (
    BARE,
    NOTHING,
    first_word,
    mentions_address,
    starts_with_address,
    words_in,
)
from hypersum.analysis.notation import Unreadable, is_like_address

Row = tuple[int, list[str]]  # A line's number, and its cells.
Title = tuple[int, str, list[str]]  # A line before the first address: its number, text and cells.
Document = tuple[int, Iterable[tuple[str, str]], Iterable[list[str]]]

MAX_TITLES = 1000
VOTING_LINES = 1000  # They choose the separator. A later line that has another is read whole, or refused.

_BATCH = re.compile(r"(?s).{1,65536}[^\n]*\n?")
# A semicolon glued to a word separates cells, as in a spreadsheet. After a space it starts a remark.
_REMARK = re.compile(r"#|(?<!:)//|(?<=\s);")
_FAILED_FORMULA = re.compile(r"#(?:N/?[AV]|[A-Z/0]+[!?])\s*").fullmatch
_RULE = re.compile(r"[\s|+:,;]*[-=]{3}[-=\s|+:,;]*").fullmatch
_DATE = re.compile(r"[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{4}").fullmatch
_MISTYPED = re.compile(r"[0-9]{1,3}(?:\.[0-9a-zA-Z.*/]+|/[0-9]{1,2})|\w*(?:\.[0-9]+){3}").fullmatch
_HOST_NAME = re.compile(r"(?:[\w-]+\.)+([a-zA-Z]{2,})").fullmatch


class Grid:
    header: list[str]
    is_spaced = False  # Then a cell is a word, and an empty one leaves no trace.
    has_arrays = False  # Then two addresses in a row were put together on purpose.
    loose_extent = ""  # A key or a heading that means an extent, and belongs to no column.

    def __iter__(self) -> Iterator[Row]:
        raise NotImplementedError

    def documents(self) -> Iterator[Document]:
        """Where rows are picked out of a larger whole: its line, all its named texts, and its rows."""
        return iter(())

    def other_readings(self) -> Iterator[tuple[int, "Rows"]]:
        """Each line that may be headings too, and its rows under them."""
        return iter(())

    def heading(self, at: int) -> str:
        return cell_at(self.header, at)


class Rows(Grid):
    def __init__(self, header: list[str], rows: list[Row], *, is_spaced: bool) -> None:
        self.header, self._rows, self.is_spaced = header, rows, is_spaced

    def __iter__(self) -> Iterator[Row]:
        return iter(self._rows)


def cell_at(cells: list[str], at: int) -> str:
    return cells[at] if at < len(cells) else ""


class Text(Grid):
    def __init__(self, text: str, column: str | None, has_labels: bool) -> None:
        self._text, self._separator, self.has_labels = text, _separator_of(text), has_labels
        self.is_spaced, self.header, self._start = self._separator == " ", [], 0
        self.is_tabbed = self._separator == "\t"
        self.places: Places | None = None  # Of headings that are lined up, if one of them picks a column.
        self._remarks = dict[int, str]()  # By line, those that have been passed.
        titles = list[Title]()
        for number, line, cells in self._rows():
            if any(map(starts_with_address, cells)):
                self._start = number
                self._take_header(titles, cells, column)
                return
            if mentions_address(line) or _is_mistyped(cells):
                raise Unreadable(
                    f"{line.strip()[:80]!r} is not an address: correct it, or put # before it", number
                )
            titles.append((number, line, cells))
            if len(titles) > MAX_TITLES:
                break
        if titles:  # It may be a heading, or a failed download.
            number, _, cells = titles[-1]
            word = next(filter(None, cells))[:80]
            raise Unreadable(f"{word!r} is not an address, and no line before it has one", number)

    def __iter__(self) -> Iterator[Row]:
        return ((number, cells) for number, _, cells in self._rows())

    def rows_with_text(self) -> Iterator[tuple[int, str, list[str]]]:
        """The same, each with its line. Where places count, that is without its remark."""
        return ((n, _before_remark(line) if self.places else line, cells) for n, line, cells in self._rows())

    def other_readings(self) -> Iterator[tuple[int, Rows]]:
        """A remark heads the rows up to the next such, but the first ones may head them all."""
        remarks, rows = sorted(self._remarks.items(), reverse=True), list[Row]()
        doubted = dict[int, dict[tuple[str, ...], int]]()  # Their lines, by their first row and their names.
        for number, cells in self if remarks else ():
            while remarks and remarks[-1][0] < number and cells[1:] and any(map(starts_with_address, cells)):
                line, text = remarks.pop()
                if names := Remark(text, self._separator, cells).doubted_names():
                    doubted.setdefault(len(rows), {})[names] = line
            if doubted:
                rows.append((number, cells))
            elif not remarks:
                break
        for start, stop in pairwise([*doubted, len(rows)]):
            for names, line in doubted[start].items():
                if [*filter(None, names)] != [*filter(None, self.header)]:
                    yield line, Rows([*names], rows[start:stop] if start else rows, is_spaced=self.is_spaced)

    def _take_header(self, titles: list[Title], first: list[str], column: str | None) -> None:
        at = next(at for at, cell in enumerate(first) if starts_with_address(cell))
        for number, _, cells in titles:
            host = _HOST_NAME(cell_at(cells, at))
            if host and not is_of_addresses(host[1]) and not (self.is_spaced and len(cells) > len(first)):
                raise Unreadable(
                    f"{host[0][:80]!r} is not an address: correct it, or put # before it", number
                )
        has_others = any(len(cells) >= len(first) and cell_at(cells, at) for _, _, cells in titles)
        for number, line in islice(reversed(self._remarks.items()), MAX_TITLES if first[1:] else 0):
            remark = Remark(line, self._separator, first)
            if remark.is_headings(column, has_others=has_others, has_labels=self.has_labels):
                names = remark.names + [""] * (len(first) - len(remark.names))
                titles = sorted([*titles, (number, "  ".join(names), names)])
                break
        # Rows without an address may stand between the headings and the first row that has one.
        wide = [title for title in titles if len(title[2]) >= len(first)] or titles
        if named := [title for title in wide if is_of_addresses(cell_at(title[2], at))] or wide:
            number, line, self.header = named[-1]
            self._require_no_entry(titles[titles.index(named[-1]) :], first)
            if self.is_spaced and len(aligned := re.split(r"\s\s+", line.strip())) >= max(len(first), 2):
                self.header = aligned
            if self.is_spaced and (self.has_labels or column in self.header):
                places = Places(self._remarks.get(number, line), self.header)
                self.places = places if places.are_lined_up else None
            if may_head_entries(self.heading(at)):
                self._remarks = {later: text for later, text in self._remarks.items() if later > number}

    def _require_no_entry(self, rows: list[Title], first: list[str]) -> None:
        """Judge the headings, and the rows between them and the first address, as later rows are."""
        for at in (at for at, cell in enumerate(first) if starts_with_address(cell)):
            for number, _, cells in rows:
                cell = cell_at(cells, at)
                is_row = number > rows[0][0] and len(cells) == len(first) > 1 and not self.is_spaced
                if (is_row and not NOTHING(cell)) or (_MISTYPED(cell) and not _DATE(cell)):
                    raise Unreadable(
                        f"{cell[:80]!r} is not an address: correct it, or put # before it", number
                    )

    def _rows(self) -> Iterator[tuple[int, str, list[str]]]:
        separator, lines = self._separator, islice(_lines(self._text), max(self._start - 1, 0), None)
        for number, line in lines:
            if BARE(line) and not line.startswith("//"):  # Most lines are, and a list can have a million.
                yield number, line, [line]
                continue
            try:
                if _is_remark(line, separator):
                    self._remarks[number] = line
                    continue
                if _RULE(line):
                    continue
                cells = self._words(line) if self.is_spaced else self._cells(line, lines)
            except Unreadable as error:
                raise Unreadable(error.args[0], number) from None
            is_exported = cells[:1] == ["unaddressed"] and not mentions_address(line)
            if any(cells) and not is_exported:
                yield number, line, cells

    def _words(self, line: str) -> list[str]:
        words = words_in(kept := _before_remark(line))
        if len(words) < len(self.header) == len(kept.split()) and re.search(r"\s\s-\s\s", kept):
            raise Unreadable("the dash may join a range or be an empty cell: write FIRST-LAST, or use commas")
        if self.places and len(words) > len(self.header):  # A cell may have a space, as in `New York`.
            return self.places.cells(kept) or words
        return words

    def _cells(self, line: str, later: Iterator[tuple[int, str]]) -> list[str]:
        cells = [
            _in_one_line(cell) if "\n" in cell else cell.strip()
            for cell in _split(line, self._separator, later)
        ]
        if not _REMARK.search(line):
            return cells
        is_whole = len(cells) == len(self.header) > 1  # Then no remark has swallowed a separator.
        has_address = False
        for at, cell in enumerate(cells):
            kept = _REMARK.split(cell, 1)[0].strip()
            is_address = starts_with_address(kept)
            has_address |= is_address
            # In any other text, and before the address, # is a character like any other.
            begins = not kept and (at == len(cells) - 1 or (not is_whole and re.match(r"#\s|//", cell)))
            if self.has_labels and (is_whole or (at == 1 and not self.header and re.match(r"#\S", cell))):
                begins = False
            if kept != cell and has_address and (is_address or begins) and not _FAILED_FORMULA(cell):
                cells[at] = _before_remark(cell).strip()
                if not is_whole:
                    _require_real_remark(self._separator.join([cell, *cells[at + 1 :]]))
                    return cells[: at + 1]
            elif is_address and self._separator == ";" and not is_whole and f"{cell} ;" in line:
                _before_remark(line[line.index(f"{cell} ;") :])
        return cells


def _is_mistyped(cells: list[str]) -> bool:
    if len(cells) == 1 and " " not in cells[0] and cells[0][:1].isdigit() and not _DATE(cells[0]):
        return not re.fullmatch(r"[0-9]{4}-[0-9]{2}-[0-9]{2}.*", cells[0])
    return bool(_MISTYPED(cells[0])) and not _DATE(cells[0])


def _separator_of(text: str) -> str:
    lines = (_REMARK.split(line, 1)[0] if line[:1] in "#/" else line for _, line in _lines(text))
    votes = Counter[str]()
    for line in islice(filter(re.compile(r"[.:]").search, lines), VOTING_LINES):
        words = [first_word(part) for part in re.split(r"[\s,;|]", line)]
        if not (address := next(filter(is_like_address, (word.partition("#")[0] for word in words)), "")):
            continue
        before, _, after = line.partition(address)
        kept = re.sub(r'"[^"]*"', '""', before + address + _REMARK.split(after, 1)[0].rstrip())
        if mark := re.search(r"(?<=.)[\t;|,]", kept):
            first = kept[: mark.start()].split()
            is_named = first[1:] and is_like_address(first[0]) and first[1][:1].isalpha()
            votes[" " if is_named else mark[0]] += 1
    return votes.most_common(1)[0][0] if votes else " "


def _is_remark(line: str, separator: str) -> bool:
    if (bare := line.lstrip()).startswith(("#", "//")):
        first, *rest = re.split(r"[\s,;|]" if separator == " " else re.escape(separator), bare)
        if separator != " " and _FAILED_FORMULA(first):
            return False
        # Between spaces, a row can't be told from a sentence, so only a number or a path counts.
        is_word = re.match(r"//\S+/" if separator == " " else r"(?:#|//)[^\s#/]", first)
        is_number = _FAILED_FORMULA(first) or re.match(
            rf"#[0-9]|#+[,;|{re.escape(separator.strip(' '))}]", bare
        )
        has_entry = any(
            starts_with_address(cell.strip(' "')) or mentions_address(first_word(cell)) for cell in rest
        )
        if ((is_word and has_entry) or (is_number and mentions_address(bare))) and not mentions_address(
            first
        ):
            raise Unreadable(
                f"{first[:80]} may be a cell or start a remark: quote it, or write # and a space before it"
            )
        return True
    if line.startswith(";"):
        is_remark = separator != ";" or (line.startswith("; ") and ";" not in line[1:])
        after = line.lstrip('; "' if separator == ";" else ';"')
        if is_remark and is_like_address(re.split(r"""[\s,;|"']""", after)[0]):
            raise Unreadable("the semicolon may start a remark or a cell: write # or drop it")
        return is_remark
    return False


def _before_remark(text: str) -> str:
    kept, *remark = _REMARK.split(text, 1)
    if kept.strip() and remark and text[len(kept)] == ";" and starts_with_address(remark[0].strip()):
        raise Unreadable("the semicolon may start a remark or a cell: write # or a comma")
    _require_real_remark(text)
    return kept


def _require_real_remark(text: str) -> None:
    """A `#` may also give a number, as in `192.0.2.1#53`, or be a spreadsheet's `#N/A`."""
    if not (mark := _REMARK.search(text)) or not mentions_address(rest := text[mark.start() :]):
        return
    word, is_glued = first_word(rest), text[: mark.start()][-1:].strip()
    if _FAILED_FORMULA(word) or re.match("#+[,;|]|#[0-9]" if is_glued else "#+[,;|]", rest):
        raise Unreadable(f"{word[:80]} may be a cell or start a remark: drop it, or write # between spaces")


def _in_one_line(cell: str) -> str:
    """A remark among addresses ends with its line."""
    lines = cell.split("\n")
    if starts_with_address(" ".join(_REMARK.split(line, 1)[0] for line in lines).strip()):
        lines = list(map(_before_remark, lines))
    return " ".join(lines).strip()


def _split(line: str, separator: str, later: Iterator[tuple[int, str]]) -> list[str]:
    if '"' not in line:
        return line.split(separator)
    # A quoted cell may go on in the next lines, but a remark's stray quote must not swallow them.
    runs_on = line.count('"') % 2 == 1 and not re.search(r"(?:#|//)\s|\s[#;]", line[: line.rindex('"')])
    parts = chain([line], (f"\n{more}" for _, more in later) if runs_on else ())
    try:
        return next(csv.reader(parts, delimiter=separator, skipinitialspace=True, strict=runs_on))
    except csv.Error as error:
        raise Unreadable(f"a quoted cell is not closed properly ({error})") from None


def _lines(text: str) -> Iterator[tuple[int, str]]:
    batches = (batch[0].replace("\r\n", "\n").replace("\r", "\n") for batch in _BATCH.finditer(text))
    return enumerate(chain.from_iterable(batch.removesuffix("\n").split("\n") for batch in batches), 1)
