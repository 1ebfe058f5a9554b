"""Reads what a page sends. A mistake names its field, so that the page can show it there."""

import csv
import io
import re
from collections.abc import Callable, Collection, Mapping
from ipaddress import IPv4Network, IPv6Network, ip_address, summarize_address_range
from typing import TypeVar

from hypersum.analysis.lists.reader import AmbiguousList, passed_over
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import ONLY_IPV6, meanings, parse_range, range_text
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.analysis.shared.times import MAX_DAYS, Hours, parse_hours, parse_since, parse_time
from hypersum.errors import HypersumError, Unavailable
from hypersum.periods import HOURS

T = TypeVar("T")
Query = Mapping[str, str]
Prefix = IPv4Network | IPv6Network

_ENDS = "src", "dst", "either", "exclude", "not_src", "not_dst"
SO_FAR = "so-far"
_FIELDS = {f"--{name}": name.capitalize() for name in ("from", "to", "hour", "proto", "port", "by")}
_FIELDS |= {"--count": "Count", "--service": "Service"}
_FIELDS |= {"--so-far": f"version={SO_FAR}", "--skip-missing": "skip_missing=true"}
_RANGES = "A range is written as 7d, 36h, 2027-01-03..2027-01-05 or 2027-01-04T22..2027-01-05T01"
_NUMBER = re.compile("[0-9]{1,18}").fullmatch


class FieldError(HypersumError):
    """`offers` maps each choice of columns that may settle it to what that would select."""

    def __init__(self, field: str, message: str, offers: Mapping[str, str] | None = None) -> None:
        super().__init__(message)
        self.field, self.offers = field, offers or {}


def read(query: Query, field: str, parse: Callable[[str], T]) -> T | None:
    """Return a field's value, or None if it is blank."""
    if not (text := query.get(field, "")).strip():
        return None
    try:
        # Pasted lines stay as they are, since a table's first cell may be empty.
        return parse(text if "\n" in text else text.strip())
    except Unavailable:  # No mistake of the reader's, and the page asks again.
        raise
    except AmbiguousList as error:  # The page has a button for each choice.
        raise FieldError(field, error.problem if error.offers else str(error), error.offers) from None
    except (HypersumError, ValueError) as error:
        raise FieldError(field, in_a_pages_words(error)) from None


def in_a_pages_words(error: Exception | str) -> str:
    """Return a message without its options, which a page has fields for. A quoted command keeps its own."""
    message = re.sub(r"\A--[a-z-]+ (?=['\"])", "", str(error))
    message = message.replace("select DAYT22..DAYT01", "type DAYT22..DAYT01 in the field beside the day")
    return re.sub(r"`[^`]*`|(?<!\S)--[a-z-]+", lambda found: _FIELDS.get(found[0], found[0]), message)


def list_notes(query: Query) -> list[str]:
    return [note for end in _ENDS for note in passed_over(query.get(end, ""))]


def selection_of(query: Query, side: str = "") -> Selection:
    """`side` starts the names of the day and the version, for a page that shows two."""
    version = query.get(f"{side}version", "")
    so_far = version == SO_FAR
    sets = [read(query, end, lambda text: Addresses.parse([text])) for end in _ENDS]
    # As in `diff --against 7d`. A pin of the other side is told the first side as `before`.
    first = query if side else {"day": query["before"]} if query.get("before") else None
    before = selection_of(first).start if first else None
    days = _days_of(query, f"{side}day", so_far, before)
    read(query, "hour", lambda text: Selection((), parse_hours(text)).during(days))
    read(query, "new_since", lambda text: parse_since(text, (max(days), HOURS[-1])))
    named = versions_of(version).get(min(days)) or None
    return Selection(
        days=(),
        hours=read(query, "hour", parse_hours) or tuple(HOURS),
        filter=Filter(*sets[:4]).outside(*sets[4:]),
        so_far=so_far,
        version=int(version) if _NUMBER(version) else named if len(days) == 1 else None,
        new_since=read(query, "new_since", str),
        skip_missing=is_set(query, "skip_missing"),
    ).during(days)


def _days_of(query: Query, field: str, so_far: bool, before: tuple[str, int] | None) -> dict[str, Hours]:
    try:
        return parse_time(query.get(field, ""), so_far=so_far, before=before)
    except HypersumError as error:
        raise FieldError(field, f"{error}. {_RANGES}") from None


def versions_of(text: str) -> dict[str, int]:
    """Read the versions of several days, as in `DAY..DAY:1,DAY:2`. 0 is a missing day. The last counts."""
    versions, count = dict[str, int](), 0
    for part in () if text in ("", SO_FAR) or _NUMBER(text) else text.split(","):
        days, _, number = part.partition(":")
        if not _NUMBER(number) or count > 2 * MAX_DAYS:
            raise HypersumError(
                f"{part[:40]!r} is not a version: use a number, so-far, or DAY:N for each day"
            )
        versions |= (own := dict.fromkeys(parse_time(days), int(number)))
        count += len(own)
    return versions


def is_set(query: Query, field: str) -> bool:
    if (text := query.get(field, "")) not in ("", "0", "false", "1", "true"):
        raise FieldError(field, f"{field} is true or false, and not {text[:40]!r}")
    return text in ("1", "true")


def one_of(query: Query, field: str, choices: Collection[T]) -> T | None:
    """Return a field's word, or None if it is blank."""
    if (text := query.get(field, "")) and text not in choices:
        raise FieldError(field, f"{field} is {' or '.join(map(str, choices))}, and not {text[:40]!r}")
    return next((choice for choice in choices if choice == text), None)


def taps_of(text: str, known: Collection[str]) -> tuple[str, ...]:
    """Read names as CSV. A space never divides them, or `east west` would be two taps on a day without it."""
    try:
        cells = [cell for row in csv.reader(io.StringIO(text, None), skipinitialspace=True) for cell in row]
    except csv.Error as error:
        raise HypersumError(f"these are not names of taps: {error}") from None
    names = {cell if cell in known else cell.strip() for cell in cells} - {""}
    if text in known and names != {text}:
        if all(name in known for name in names):
            raise HypersumError(f"{text!r} may be one tap or several: put each name in double quotes")
        return (text,)
    return tuple(sorted(names))


def prefix_of(text: str) -> Prefix:
    """Read one address or prefix, in any notation that a filter takes. A mapped one stays IPv6."""
    ranges = tuple(Addresses.parse([text]).ranges())
    if len(ranges) == 2 and ranges == meanings(range_text(*ranges[1])):
        ranges = ranges[1:]
    prefixes = _prefixes(Addresses.of(ranges))
    if len(prefixes) != 1:
        raise HypersumError(f"{text[:80]!r} is not one address or prefix: put it in a filter instead")
    return prefixes[0]


def addresses_of(prefix: Prefix) -> Addresses:
    return Addresses.of([(prefix[0].packed, prefix[-1].packed)])


def narrowed(chosen: Addresses | None, to: str) -> str:
    """Return what a filter's field should hold to keep only its part in a prefix. Empty if it has none."""
    window = Addresses.of([parse_range(to)])
    return ", ".join(map(_exact_text, _prefixes(window if chosen is None else chosen & window)))


def _exact_text(prefix: Prefix) -> str:
    """Return text that selects this prefix alone. A mapped one would otherwise select its IPv4 form too."""
    first, last = prefix[0].packed, prefix[-1].packed
    address, slash, length = range_text(first, last).partition("/")
    return address + (ONLY_IPV6 if len(meanings(address + slash + length)) > 1 else "") + slash + length


def _prefixes(addresses: Addresses) -> list[Prefix]:
    return [part for ends in addresses.ranges() for part in summarize_address_range(*map(ip_address, ends))]
