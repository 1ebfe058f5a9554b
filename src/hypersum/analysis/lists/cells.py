"""What one cell of a list is: entries, a bare number, or text."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from hypersum.analysis.shared.notation import Unreadable, armed, is_like_address, parse_range

Row = tuple[int, list[str]]  # Its line, and its cells.

UNADDRESSED = "unaddressed"  # The source of an export's first rows, whose packets have no addresses.
OR_PATH = "/..."  # See `addresses_in`.
# What tables write for an empty cell.
is_blank = re.compile(r"[-\N{EN DASH}\N{EM DASH}]*|none|null|#?n/?a|" + UNADDRESSED, re.IGNORECASE).fullmatch
# It may be a length, a count or a last octet: `24`, `/24`, `24.0`, `(24)`, `1,024`, `.20` or `0xffffff00`.
is_number = re.compile(
    r"[-+/.(\[' ]*(?:[0-9]+(?:[,.' ][0-9]{3})*(?:[.,][0-9]+)?(?:e[-+]?[0-9]+)?|0x[0-9a-f]+)[)\]]?(?:\n|\Z)",
    re.IGNORECASE,
).match

_WORD = re.compile(r"""[^\s,;|"']+""")
_SPACED_RANGE = re.compile(
    r"(?<=[0-9a-fA-F:])\s*[-\N{EN DASH}\N{EM DASH}]\s*(?=[0-9]+\.[0-9]+\.|\w{0,4}:\w*:)"
)
_DOTTED = re.compile(r"(?<![0-9])[0-9]{1,3}(?:\.[0-9xXO?*]{1,4}){3}")
_SHORT_PREFIX = re.compile(r"[0-9]{1,3}(?:\.[0-9]{1,3})?/[0-9]{1,2}")
_HOST_NAME = re.compile(r"[\w.-]+\.[a-zA-Z]{2,}\.?")
# What a feed lists beside addresses: a host name, a URL or a hash.
is_indicator = re.compile(rf"{_HOST_NAME.pattern}|\w+://\S+|[0-9a-fA-F]{{32,}}").fullmatch
_MASK = re.compile(r"(?:0+|255)(?:\.[0-9]+){3}|(?:128|192|224|240|248|252|254)\.0\.0\.0")
_NO_ADDRESS = rf"(?!(?!{_MASK.pattern})(?:[0-9]+\.){{3}}|[0-9a-fA-F]+:[0-9a-fA-F]*:)"  # A slash may part two.
_SPACED_LENGTH = re.compile(rf"(?<=[0-9a-fA-F:]) */ *(?=[0-9]){_NO_ADDRESS}")
_STIX_TEST = r"ipv[46]-addr:value\s*(?:=|ISSUBSET)\s*'([^']+)'"
_STIX_PATTERN = re.compile(rf"\[\s*{_STIX_TEST}(?:[\s\]]+OR[\s\[]+{_STIX_TEST})*\s*\]")
_OCTET = r"(?:25[0-5]|2[0-4][0-9]|[01]?[0-9]?[0-9])"
# With its length or its range's end. Dotted numbers in a longer name, such as a reverse one, are no address.
_V4_INSIDE = re.compile(
    rf"(?<![^\W_])(?<!\w\.)({_OCTET}(?:\.(?:{_OCTET}|\*)){{3}})"
    rf"(?:/{_NO_ADDRESS}[0-9.]*[0-9]|(?:-[0-9.]*[0-9])?(?![^\W_]|\.\w))"
)
_V6_INSIDE = re.compile(
    r"(?<![^\W_])((?:[0-9a-f]{1,4}|(?=::))(?::[0-9a-f]{0,4}){2,7}(?:(?:\.[0-9]+){3})?)(?<![0-9a-f]:)"
    rf"(?:/{_NO_ADDRESS}[0-9]+|(?:-[0-9a-f]*:[0-9a-f:]+)?(?![^\W_]))",
    re.IGNORECASE,
)
_URL_START = re.compile(r"://(?:[^\s/]*@)?\[?\Z").search
_URL_START_CHARACTERS = 200  # With a user's name and password.
_WORD_END = re.compile(r"""[.:]?(?:[\s,;|"'`()\]}<>]|\Z)""").match
_BAR_PORT = re.compile(r"\|[0-9]{1,5}\Z")  # As MISP writes it.


@dataclass(frozen=True)
class Grid:
    """A list that has been cut into cells. `rows` leaves out titles, headings and remarks."""

    rows: Callable[[], Iterator[Row]]
    form: str  # How messages name it, such as "semicolons".
    headings: list[str] = field(default_factory=list)
    early_rows: list[Row] = field(default_factory=list)  # Above the first address, but no title or headings.
    text_rows: list[Row] = field(default_factory=list)  # All its rows, if none has an address.
    titles: list[Row] = field(default_factory=list)  # In one column, all the rows above the first address.
    doubtful_titles: list[Row] = field(default_factory=list)  # Each may as well be a host name, as `ip.src`.


def closed_up(text: str) -> str:
    """Return the text without the spaces inside `FIRST - LAST` and `ADDRESS / LENGTH`."""
    return _SPACED_LENGTH.sub("/", _SPACED_RANGE.sub("-", text))


def holds_address(cell: str) -> bool:
    """Whether the cell, or a line of it, starts with an address, however mistyped."""
    if "\n" in cell:
        return any(map(holds_address, cell.split("\n")))
    word = _WORD.search(cell)
    if not word or _HOST_NAME.fullmatch(word[0]):  # A reverse name starts as an address does.
        return False
    return is_like_address(word[0]) or word[0].lstrip("[") in ("ipv4-addr:value", "ipv6-addr:value")


def mentions_address(cell: str) -> bool:
    """Whether anything in the cell looks like an address, even inside a URL or cut short as in `10/8`."""
    is_dotted = _DOTTED.search(armed(cell)) or _SHORT_PREFIX.fullmatch(cell)
    return bool(is_dotted or any(map(is_like_address, _WORD.findall(cell))) or addresses_in(cell))


def addresses_in(text: str) -> list[str]:
    """Return the entries that stand anywhere in a text.

    A number after a slash is a path in a URL, and a length if it ends its word. Any other may be either,
    and the entry ends in `OR_PATH`.
    """
    found = []

    def take(match: re.Match[str]) -> str:
        if ":" in match[1] and not (is_entries(match[1]) and any(map(str.isdigit, match[1]))):
            return match[0]
        if _URL_START(match.string, max(match.start() - _URL_START_CHARACTERS, 0), match.start()):
            found.append(match[1])
        else:
            found.append(match[0] + OR_PATH * ("/" in match[0] and not _WORD_END(match.string, match.end())))
        return " "

    if "." in text or ":" in text:
        _V4_INSIDE.sub(take, _V6_INSIDE.sub(take, closed_up(armed(text))))
    return found


def is_mask(word: str) -> bool:
    """Whether it is written as a netmask or a wildcard mask. The two that DHCP sends from and to are not."""
    return bool(_MASK.fullmatch(word)) and word not in ("0.0.0.0", "255.255.255.255")


def words_of(cell: str, *, typed: bool = False) -> list[str]:
    """Return a cell's entries as text. Commas, semicolons and lines part them, and spaces too if `typed`."""
    if _STIX_PATTERN.fullmatch(cell):
        return re.findall(_STIX_TEST, cell)
    parts = re.split(r"""[\s,;"']+""" if typed else "[,;\n]", closed_up(cell))
    words = [_BAR_PORT.sub("", word) for part in parts if (word := part.strip())]
    for before, word in pairwise(words):
        if is_mask(word) and not set(before) & set("/-:"):
            raise Unreadable(f"{word} may be a mask: write {before}/{word}, or add /32 for a host")
    return words


def is_entries(cell: str) -> bool:
    """Whether the cell holds entries and nothing else."""
    try:
        return bool([parse_range(word) for word in words_of(cell.strip())])
    except Unreadable:
        return False
