"""The entries of a list. It selects what its grammar says, or is refused with the line and the way on."""

import logging
import re
import shlex
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from itertools import chain, islice
from operator import itemgetter
from pathlib import Path

from hypersum.analysis.lists.cells import (
    OR_PATH,
    UNADDRESSED,
    Grid,
    Row,
    addresses_in,
    holds_address,
    is_blank,
    is_entries,
    is_indicator,
    is_number,
    mentions_address,
    words_of,
)
from hypersum.analysis.lists.choice import (
    HOST,
    INSIDE,
    NETWORK,
    PLAIN,
    SKIP,
    Choice,
    Undecided,
    extent_beside,
    survey,
)
from hypersum.analysis.lists.documents import JSON, grid_of_json, is_json
from hypersum.analysis.lists.plain import PlainRows, plain_entry
from hypersum.analysis.lists.text import SPACES, grid_of_text
from hypersum.analysis.shared.notation import (
    V4,
    Range,
    Unreadable,
    address_text,
    armed,
    meanings,
    parse_range,
)
from hypersum.errors import HypersumError
from hypersum.paths import exists

MAX_LIST_BYTES = 128 << 20  # A feed of a million rows.

_warn: Callable[[str], None] = logging.getLogger(__name__).warning

_BATCH_ROWS = 128
_INVISIBLE = re.compile("[\u200b-\u200f\u202a-\u202e\u2060\ufeff]")
_CHOICE_LINE = re.compile(r":(?!:)([^\r\n]+)")
_ONE_WORD = re.compile(r"[0-9a-fA-F.:/]+").fullmatch
_TYPED_REMARK = re.compile(r"\s(?:#|//).*")
_WHOLE_NUMBER = re.compile(r"/?\s*([0-9]{1,10})(?:\.0)?").fullmatch  # A column with gaps is saved as floats.


class AmbiguousList(HypersumError):
    """A list needs a choice of columns. `offers` maps each likely one to what it would select."""

    def __init__(self, message: str, problem: str = "", offers: dict[str, str] | None = None) -> None:
        super().__init__(message)
        self.problem, self.offers = problem, offers or {}  # The message is these two, in words.


def entries(items: Iterable[str], *, files: bool = False) -> Iterator[Range]:
    """Read typed words, or pasted lines as a file's. `@FILE` needs `files`, which a server must not pass."""
    for item in items:
        if files and item.startswith("@"):
            yield from map(itemgetter(0), Table.open(item[1:]))
        elif _ONE_WORD(item):
            yield from meanings(item)
        elif _is_pasted(item):
            yield from map(itemgetter(0), Table.pasted(item, _warn if files else lambda _: None))
        else:  # An unset shell variable must not quietly select nothing.
            for word in words_of(_TYPED_REMARK.sub("", _INVISIBLE.sub("", item)), typed=True) or [item]:
                yield from meanings(word)


def _is_pasted(item: str) -> bool:
    return bool(re.search(r"[\t\r\n]", item) and item.strip())


def passed_over(text: str) -> list[str]:
    """Return the note on pasted lines, which `entries` gives only to a caller with `files`."""
    notes: list[str] = []
    if _is_pasted(text):
        table = Table.pasted(text, notes.append)
        if table.choice.skips == SKIP or table.grid.doubtful_titles:
            deque(table, maxlen=0)
    return notes


class Table:
    """A list. Iterate for each entry and the other cells of its row."""

    def __init__(
        self,
        text: str,
        name: str,
        choice: str | None,
        typed_as: str,
        *,
        of_labels: bool = False,
        option: str = "",
        on_note: Callable[[str], None] = _warn,
    ) -> None:
        """`typed_as` is what the user writes before `:CHOICE`. It is empty for pasted lines.

        Advice puts the `option` before that.
        """
        self._name, self._typed_as, self._of_labels, self._option = name, typed_as, of_labels, option
        self._on_note, self._passed, self._first_passed = on_note, 0, ""  # Addresses inside skipped text.
        self._line, self._is_chosen = 0, choice is not None
        text = text if text.isascii() else _INVISIBLE.sub("", text)
        text = text.replace("\r\n", "\n").replace("\r", "\n")
        with self._explaining():
            self.grid: Grid = grid_of_json(text) if is_json(text) else grid_of_text(text)
            if self.grid.text_rows:
                self.grid = _empty_table(self.grid, choice)
            elif choice:
                self.grid = _under_chosen_title(self.grid, choice)
            first = next(self.grid.rows(), (0, []))[1]
            is_empty = not (first or self.grid.headings)
            self.choice = (
                self._only_column() if choice is None or is_empty else Choice.parse(choice, self.grid)
            )
            self._width = max(len(first), len(self.grid.headings) if self.grid.form != SPACES else 0)
            if first and (last := max((*self.choice.places, self.choice.extent))) >= self._width:
                raise Undecided(f"there is no column {last + 1}", [])

    @classmethod
    def open(cls, name: str, *, of_labels: bool = False, option: str = "") -> "Table":
        """Read `FILE` or `FILE:CHOICE`."""
        name, choice = split_choice(name)
        path, typed_as = Path(name).expanduser(), name if of_labels else f"@{name}"
        return cls(read_text(path), str(path), choice, typed_as, of_labels=of_labels, option=option)

    @classmethod
    def pasted(cls, text: str, on_note: Callable[[str], None] = _warn) -> "Table":
        """Read lines, of which the first may be `:CHOICE`."""
        if line := _CHOICE_LINE.match(text):
            return cls(text[line.end() :], "the list", line[1].strip(), "", on_note=on_note)
        return cls(text, "the list", None, "", on_note=on_note)

    def __iter__(self) -> Iterator[tuple[Range, Sequence[str]]]:
        """The entry's own cells are blank in the row that comes with it."""
        with self._explaining():
            if first := next(found := self._all_entries(), None):
                yield from chain([first], found)
            elif (row := next(self.grid.rows(), None)) and not _is_a_list(self.grid.rows(), self.choice):
                self._line = 0
                raise _no_list(row[1])
        if (titles := self.grid.doubtful_titles) and not (self.choice.is_named or self.choice.skips):
            more = f" and {len(titles) - 1:,} more" * (len(titles) > 1)
            self._on_note(
                f"{self._where(titles[0][0])}: took {titles[0][1][0][:80]!r}{more} for a heading: "
                f"names select nothing, and the choice :1={SKIP} leaves them out without this note"
            )
        if passed := self._passed:
            self._passed = 0
            self._on_note(
                f"{self._first_passed}{f', and {passed - 1:,} more' * (passed > 1)}: "
                f"={INSIDE} takes such addresses, and ={PLAIN} leaves them out without this note"
            )

    def _all_entries(self) -> Iterator[tuple[Range, Sequence[str]]]:
        rows = chain(self.grid.early_rows, self.grid.rows())
        width = 1 if self.grid.form == SPACES else self._width
        plain = PlainRows(self.grid, self.choice, width, is_chosen=self._is_chosen)
        while batch := list(islice(rows, _BATCH_ROWS)):
            quick = plain.read([*map(itemgetter(1), batch)])
            for (line, cells), (entry, others) in zip(batch, quick, strict=False):
                if entry:
                    yield entry, others
                elif not plain.is_skipped(cells):
                    self._line = line
                    yield from self._entries([cell.strip() for cell in cells])

    def _only_column(self) -> Choice:
        """Return the first column that has an address. Each row is then checked for a rival."""
        for line, cells in self.grid.rows():
            self._line = line
            for at, cell in enumerate(cells[:1] if self.grid.form == SPACES else cells):
                if holds_address(cell):
                    return Choice((at,))
            if self.grid.form == SPACES and any(map(holds_address, cells)):
                raise Undecided("without a choice, only the first word between spaces is an entry", cells)
            if self.grid.form != JSON and (text := next(filter(addresses_in, cells), None)):
                raise self._inside(Choice(()), text, cells)
            if self.grid.form != JSON:
                cell = next(filter(mentions_address, cells))
                raise Unreadable(f"{cell[:80]!r} is not an address: correct it, or write '# ' before a title")
        for line, cells in self.grid.rows():  # Only JSON has any here.
            if text := next(filter(addresses_in, cells), None):
                self._line = line
                raise self._inside(Choice(()), text, cells)
        self._line = 0
        if next(self.grid.rows(), None):
            raise _no_list(self.grid.headings)
        return Choice((0,))

    def _entries(self, cells: list[str]) -> Iterator[tuple[Range, Sequence[str]]]:
        """Read any row, with every check."""
        choice = self.choice
        places = choice.places or tuple(
            at for at, cell in enumerate(cells) if holds_address(cell) or addresses_in(cell)
        )
        if not any(cells):
            return
        if self.grid.form == SPACES and len(places) > 1:
            words_of(",".join(addresses_in(" ".join(cells))))  # It refuses a mask after an address.
        if max(places, default=0) >= len(cells) and not any(map(mentions_address, cells)):  # A footer.
            self._pass_over(" ".join(cells), cells)
            return
        if self._is_chosen:
            cells = self._fitted(cells)
        else:
            self._require_no_rival(cells)
        used = {*places, choice.extent} if choice.joint else set(places)
        others = ["" if at in used else cell for at, cell in enumerate(cells)]
        for at in places:
            for word in self._words(cells, at):
                for entry in meanings(self._meant(word, cells, at)):
                    yield entry, others

    def _require_no_rival(self, cells: list[str]) -> None:
        """Without a choice, no other cell may be an address, a mask or a bare number."""
        (place,) = self.choice.places
        if self.grid.form == SPACES and len(cells) > 1:
            raise Undecided("it has more words than an entry, and they are no remark", cells)
        own = "".join(cells[place : place + 1])
        # Beside a prefix of a file of labels, a number can only be part of the name.
        minds_numbers = not is_blank(own) and not (self._of_labels and "/" in own)
        # An address amid text is a note only under a heading, in a row that has its entry.
        is_rival = holds_address if self.grid.headings and not is_blank(own) else mentions_address
        for cell in cells[:place] + cells[place + 1 :]:
            if is_rival(cell) or holds_address(cell):
                raise Undecided(f"another column has an address or a mask too, {cell[:40]!r}", cells)
            if minds_numbers and is_number(cell):
                raise Undecided(f"the number {cell[:40]!r} may say how far an entry reaches", cells)
        if place >= len(cells):
            raise Unreadable(f"{' '.join(cells)[:80]!r} has no cell in the column of addresses")

    def _fitted(self, cells: list[str]) -> list[str]:
        """A cell too many or too few may have moved the chosen one, unless that is the first."""
        choice = self.choice
        if self.grid.form == SPACES or not choice.places:
            return cells
        if not any((*choice.places, choice.extent)):
            own, rest = cells[: self._width], cells[self._width :]
            is_cut = not holds_address(own[0]) and any(map(addresses_in, rest))  # As `NAME|ADDRESS` may be.
            return ["|".join([own[0] or "-", *rest]), *own[1:]] if is_cut else cells
        if len(cells) < self._width or any(cells[self._width :]):
            raise Unreadable(
                f"this row has {len(cells)} cells and the table has {self._width}, so its cells may have "
                "moved: add the missing ones, or quote a cell that holds the separator"
            )
        return cells

    def _words(self, cells: list[str], at: int) -> list[str]:
        """Return a cell's entries as text, each with what the chosen column of extents adds."""
        choice, cell = self.choice, cells[at]
        if is_blank(cell):
            return []
        kept = []
        for part in filter(str.strip, re.split("[,;\n]", cell)):
            if inside := _inside_text(part):
                if not choice.skips:
                    raise self._inside(choice, part, cells)
                if not self._passed:
                    self._first_passed = (
                        f"{self._where(self._line)}: passed over the address in {part[:80]!r}"
                    )
                self._passed += len(inside) * (choice.skips == SKIP)
                kept += inside if choice.skips == INSIDE else []
            elif holds_address(part):
                kept.append(part)
            else:
                self._pass_over(part, cells)
        words = kept if _ONE_WORD(cell) else words_of("\n".join(kept))
        if not choice.joint:
            return words
        extent = "".join(cells[choice.extent : choice.extent + 1])
        return [_extended(word, choice.joint, "" if is_blank(extent) else extent) for word in words]

    def _pass_over(self, text: str, cells: list[str]) -> None:
        """Refuse text that stands for an entry, unless the user has said to skip it."""
        if self.choice.places and not self.choice.skips:
            offer = replace(self.choice, skips=SKIP).text(self.grid)
            raise Undecided(
                f"{text[:80]!r} is not an address", cells, {offer: "only the cells that are addresses"}
            )

    def _inside(self, choice: Choice, text: str, cells: list[str]) -> Undecided:
        results = {INSIDE: "the addresses inside text too", PLAIN: "only the cells that are addresses"}
        offers = {replace(choice, skips=word).text(self.grid): result for word, result in results.items()}
        return Undecided(f"{text[:80]!r} is not an address, but has one inside", cells, offers)

    def _meant(self, word: str, cells: list[str], at: int) -> str:
        """Return the word, or only its address if the user has said that it means a host."""
        choice = self.choice
        address, slash, _ = word.partition("/")
        if choice.meaning == HOST:
            return address
        if choice.meaning == NETWORK:
            return word.removesuffix(OR_PATH)
        if word.endswith(OR_PATH):
            raise self._host_or_network(word, cells)
        is_alone = self._width == 1 and not self.grid.headings
        if choice.meaning or (is_alone and (choice.skips != INSIDE or is_entries(cells[at]))):
            return word
        first, last = parse_range(word)
        if slash and parse_range(address)[0] != first:
            raise self._host_or_network(word, cells)
        is_bare = first == last and not slash and self._is_chosen and choice.places and not choice.joint
        if is_bare and (other := extent_beside(at, cells, self.grid)) is not None:
            raise Undecided(f"column {other + 1} may say how far {word} reaches", cells)
        return word

    def _host_or_network(self, word: str, cells: list[str]) -> Undecided:
        offers = {
            replace(self.choice, meaning=meaning).text(self.grid): result
            for meaning, result in ((HOST, "each host"), (NETWORK, "their whole networks"))
        }
        return Undecided(f"{word} may be one host or its network", cells, offers)

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        """Give a refusal the list's name and the line, and a table in doubt its columns and choices."""
        try:
            try:
                yield
            except Undecided as doubt:
                columns, offers = survey(
                    self.grid, doubt.cells
                )  # It may meet a row that can't be read at all.
                problem = ". ".join(filter(None, [f"{self._where(self._line)}: {doubt}", columns]))
                offers = doubt.offers or offers
                raise AmbiguousList(f"{problem}. {self._advice(offers)}", problem, offers) from None
        except Unreadable as error:
            message, line = (*error.args, self._line)[:2]
            raise HypersumError(f"{self._where(line)}: {message}") from None

    def _where(self, line: int) -> str:
        return f"{self._name}, line {line}" if line else self._name

    def _advice(self, offers: dict[str, str]) -> str:
        by_hand = "ut only the wanted entries in the list, one on each line"
        if not offers:
            return f"P{by_hand}"
        verb = "Write" if self._typed_as else "Start the list with the line"
        option = self._option and f"{self._option} "
        quoted = shlex.quote if self._typed_as else str
        ways = [
            f"{option}{quoted(f'{self._typed_as}:{text}')} for {result}" for text, result in offers.items()
        ]
        return f"{verb} {', or '.join(ways)}" + (f". Or p{by_hand}" if self.grid.form == SPACES else "")


def _inside_text(part: str) -> list[str]:
    """Return the addresses of a cell that has text beside them. A mistyped entry is no such cell."""
    if plain_entry(part) or is_entries(part):
        return []
    found = words_of(",".join(addresses_in(part)))
    return [] if found == words_of(armed(part)) else found


def _is_a_list(rows: Iterable[Row], choice: Choice) -> bool:
    """Whether text with no address has the chosen heading, or only what a feed lists and the user skips.

    An error page has neither.
    """
    if choice.is_named or not choice.skips:
        return choice.is_named
    chosen = (cell.strip() for _, row in rows for at, cell in enumerate(row) if at in (choice.places or [at]))
    listed = (is_indicator(armed(c)) or (" " not in c and addresses_in(c)) for c in chosen if not is_blank(c))
    return bool(next(listed, None)) and all(listed)


def _empty_table(grid: Grid, choice: str | None) -> Grid:
    """Return text with no address as a table, or refuse it. Only the choice can make a line its headings."""
    for at, (_, headings) in enumerate(grid.text_rows if choice else ()):
        table = Grid(grid.rows, "separators", headings)
        with suppress(Undecided):
            if _is_a_list(grid.text_rows, Choice.parse(choice or "", table)):
                return replace(
                    table, early_rows=[r for r in grid.text_rows[at + 1 :] if UNADDRESSED not in r[1]]
                )
    raise _no_list(grid.text_rows[0][1])


def _under_chosen_title(grid: Grid, choice: str) -> Grid:
    """In one column, the line that the choice names is the heading, and the lines below it are data."""
    for line, cells in reversed(grid.titles):
        table = replace(grid, headings=[" ".join(cells)])
        with suppress(Undecided):
            Choice.parse(choice, table)
            return replace(table, early_rows=[r for r in grid.titles if r[0] > line or r in grid.early_rows])
    return grid


def _no_list(cells: list[str]) -> Unreadable:
    return Unreadable(
        f"it holds no address, prefix or range to select, but {', '.join(filter(None, cells))[:80]!r}: "
        "if it is an empty table, choose its column of addresses by its heading"
    )


def _extended(word: str, joint: str, extent: str) -> str:
    """Return an entry with its last address, length or count. One that has a length already must agree."""
    first, last = own = parse_range(word)
    is_whole = first != last or "/" in word
    if not extent:
        if is_whole:
            return word
        raise Unreadable(f"nothing says how far {word} reaches: fill its row in, or write it with a length")
    start, number = address_text(first) if is_whole else word, _WHOLE_NUMBER(extent)
    if joint == "..":
        joined = f"{start}-{extent}"
    elif joint == "/" or len(first) != V4:  # Registries count IPv4 addresses, and give IPv6 a length.
        joined = f"{start}/{number[1] if number else extent}"
    elif number and 0 < int(number[1]) <= 2**32 - int.from_bytes(first):
        joined = f"{start}-{address_text((int.from_bytes(first) + int(number[1]) - 1).to_bytes(V4))}"
    else:
        raise Unreadable(f"{extent[:40]!r} is not a number of addresses that can follow {word}")
    if is_whole and parse_range(joined) != own:
        raise Unreadable(f"{word} doesn't agree with its row's {extent[:40]}")
    return word if is_whole else joined


def split_choice(name: str) -> tuple[str, str | None]:
    """Part `FILE:CHOICE`. A file whose own name has a colon needs no quoting."""
    file_name, colon, choice = name.rpartition(":")
    if not colon or exists(Path(name).expanduser()):
        return name, None
    return file_name, choice


def read_text(path: Path) -> str:
    """Return a file's text, in whichever of the usual encodings it was saved."""
    text, rest, size = "", list[bytes](), 0
    with path.open("rb") as file:
        for chunk in iter(lambda: file.read(1 << 20), b""):
            if (size := size + len(chunk)) > MAX_LIST_BYTES:
                raise HypersumError(f"{path}: a list is limited to {MAX_LIST_BYTES >> 20} MiB: use prefixes")
            if rest or not chunk.isascii():
                rest.append(chunk)
            else:
                text += chunk.decode()  # It grows in place, so a long feed is in memory only once.
    if rest:
        from ftfy import guess_bytes

        try:
            text = guess_bytes(b"".join([text.encode(), *rest]))[0].removeprefix("\N{BYTE ORDER MARK}")
        except UnicodeDecodeError as error:
            raise HypersumError(f"{path}: {error}: save it as UTF-8") from None
    if "\0" in text:
        raise HypersumError(f"{path}: this is not text: unpack it, or save it as UTF-8")
    return text
