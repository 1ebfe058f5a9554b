"""What an analyst tells a hunt: the site's addresses, the findings to dismiss, and the feed to watch."""

import csv
import io
import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import date
from pathlib import Path
from typing import NamedTuple, get_args

from hypersum.analysis.hunt.findings import Direction, Finding, Kind
from hypersum.analysis.lists.reader import read_text
from hypersum.analysis.lists.text import SEPARATORS
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import Range, parse_range
from hypersum.errors import HypersumError

COLUMNS = ["kind", "address", "peer", "until"]
MAX_KNOWN = 10_000
# These can't be the internet's, so they are inside unless the analyst says what is.
PRIVATE = ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7")
# A row begins with one word, so the mark after that is the table's separator.
_AFTER_A_KIND = re.compile(rf"""(?:^|(?<=\r)) *"?[\w-]+"? *([{"".join(SEPARATORS)}])""", re.MULTILINE)


class Dismissal(NamedTuple):
    address: Range | str  # A name for a tap.
    peer: Range | str | None  # Or a direction.
    until: date  # Its last day.


@dataclass(frozen=True)
class Known:
    """The findings that have been looked into."""

    by_kind: dict[str, list[Dismissal]] = field(default_factory=dict)

    @classmethod
    def read(cls, path: Path) -> "Known":
        """Read rows of `kind,address,peer,until`. The last two may be empty, and remarks may follow."""
        found, number = defaultdict[str, list[Dismissal]](list), 0
        try:
            text = read_text(path.expanduser())
        except OSError as error:
            raise HypersumError(f"{path}: {error.strerror}") from error
        mark = _AFTER_A_KIND.search(text)
        rows = csv.reader(io.StringIO(text, None), delimiter=mark[1] if mark else ",", skipinitialspace=True)
        try:
            for number, row in enumerate(rows, 1):
                cells = [cell.strip() for cell in [*row, *[""] * len(COLUMNS)]][: len(COLUMNS)]
                is_heading = all(
                    cell.lower() in (name, "") for cell, name in zip(cells, COLUMNS, strict=True)
                )
                if number > MAX_KNOWN:
                    raise HypersumError(f"the file may have {MAX_KNOWN:,} rows: use prefixes")
                if not is_heading and not cells[0].startswith("#"):
                    found[cells[0].lower()].append(_dismissal(*cells))
        except csv.Error as error:
            raise HypersumError(f"{path}, line {rows.line_num}: {error}") from None
        except HypersumError as error:
            raise HypersumError(f"{path}, row {number}: {error}") from None
        return cls(dict(found))

    def dismisses(self, finding: Finding) -> bool:
        day, rows = date.fromisoformat(finding.day), self.by_kind.get(finding.kind, [])
        if finding.kind == "quiet-tap" or not rows:
            return any(row.address == finding.address and day <= row.until for row in rows)
        address, peer = parse_range(finding.address), finding.peer and parse_range(finding.peer)
        return any(
            day <= row.until
            and _holds(row.address, address)
            and (row.peer in (None, finding.direction) or _holds(row.peer, peer))
            for row in rows
        )


@dataclass(frozen=True)
class Site:
    home: Addresses | None = None
    known: Known = field(default_factory=Known)
    watch: Addresses | None = None
    edition: int = 0  # How often its files have changed.

    @property
    def inside(self) -> Addresses:
        return Addresses.parse(PRIVATE) if self.home is None else self.home


def _dismissal(kind: str, address: str, peer: str, until: str) -> Dismissal:
    if (kind := kind.lower()) not in get_args(Kind):
        kinds = ", ".join(get_args(Kind))
        raise HypersumError(
            f"{kind[:80]!r} is no kind of finding: write {','.join(COLUMNS)}, with one of {kinds}"
        )
    direction = peer.lower() if peer.lower() in get_args(Direction) else None
    if peer and not direction and kind not in ("transfer", "beacon", "contact", "guessing"):
        raise HypersumError(
            f"a {kind} has no peer: the third column may hold a direction, and the fourth a date"
        )
    try:
        last = date.fromisoformat(until) if until else date.max
    except ValueError:
        raise HypersumError(f"{until[:80]!r} is not a date: write it as 2027-01-31") from None
    other = direction or (parse_range(peer) if peer else None)
    return Dismissal(address if kind == "quiet-tap" else parse_range(address), other, last)


def _holds(outer: Range | str, inner: Range | str | None) -> bool:
    if not isinstance(outer, tuple) or not isinstance(inner, tuple):
        return False
    return len(outer[0]) == len(inner[0]) and outer[0] <= inner[0] and inner[1] <= outer[1]
