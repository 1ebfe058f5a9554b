"""Names for addresses, from tables of prefixes and from MaxMind-format databases. Thread-safe."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from hypersum.analysis.lists.reader import Table, split_choice
from hypersum.analysis.lists.text import SPACES
from hypersum.analysis.shared.notation import (
    V4,
    V6,
    Embedding,
    Unreadable,
    address_text,
    parse_range,
    prefix_length,
    prefix_range,
    prefixes,
    range_text,
)
from hypersum.errors import HypersumError
from hypersum.paths import is_file

# The fields of a report that hold an address, and those that their labels get.
LABEL_FIELDS = {"address": "label", "src": "src_label", "dst": "dst_label", "peer": "peer_label"}

NamedPrefix = tuple[int, int, int, str]  # Its family's width, its first address, its length and its name.
_Entry = tuple[int, tuple[str, ...]]  # How many addresses it has, and its names.
_Pieces = dict[tuple[int, int], dict[int, _Entry]]  # By width and length, and then by prefix.

_FIELDS = {None: slice(None), "asn": slice(2), "country": slice(3, None)}  # Of what `_describe` knows.
_NAME_HEADING = re.compile(r"(?:name|label|descr?|description|org|organi[sz]ation|owner)\Z", re.IGNORECASE)
_MAXMIND_MARK = b"\xab\xcd\xefMaxMind.com"
_MAXMIND_TAIL_BYTES = 128 << 10  # The format puts its mark within this much of the end.


class Labels:
    """In each file the narrowest entry wins. What several files say is joined."""

    def __init__(self, paths: Iterable[Path]) -> None:
        self.paths = list(paths)
        self._files = [
            _Database(path) if _is_database(path) else _Prefixes(path, "--labels") for path in self.paths
        ]

    def __bool__(self) -> bool:
        return bool(self._files)

    def find(self, address: bytes, bits: int) -> str | None:
        """A prefix is labelled only by an entry that holds all of it."""
        return "; ".join(filter(None, (file.find(address, bits) for file in self._files))) or None

    def of(self, text: str | None) -> str | None:
        """Label an address or a prefix as a report writes it. Any other text has no label."""
        try:
            first, last = parse_range(text or "")
        except Unreadable:
            return None
        bits = prefix_length(first, last)
        return None if bits is None else self.find(first, bits)

    def added_to_columns(self, columns: dict[str, list[Any]]) -> dict[str, list[Any]]:
        labelled = {}
        for name, values in columns.items():
            labelled[name] = values
            if self and name in LABEL_FIELDS:
                labelled[LABEL_FIELDS[name]] = list(map(self.of, values))
        return labelled

    def added_to(self, report: object) -> Any:
        """Return a report as lists and dictionaries, with a label after each field in LABEL_FIELDS."""

        def walk(value: Any) -> Any:
            if isinstance(value, list | tuple):
                return [walk(item) for item in value]
            if not isinstance(value, dict):
                return value
            labelled = {}
            for name, item in value.items():
                labelled[name] = walk(item)
                if name in LABEL_FIELDS:
                    labelled[LABEL_FIELDS[name]] = self.of(item)
            return labelled

        plain = msgspec.to_builtins(report)
        return walk(plain) if self else plain


def named_prefixes(file: str) -> tuple[list[NamedPrefix], tuple[Embedding, ...]]:
    """Return all that a file names, and the IPv6 addresses that it names by the IPv4 one inside them.

    After a database's name, `:asn` or `:country` keeps only that.
    """
    name, field = split_choice(file)
    if not _is_database(path := Path(name).expanduser()):
        return sorted(_Prefixes(Path(file).expanduser()).entries()), ()
    if field not in _FIELDS:
        raise HypersumError(f"{file}: a database is grouped by :asn, by :country, or by its whole labels")
    return _Database(path).entries(field)


class _Prefixes:
    def __init__(self, path: Path, option: str = "") -> None:
        table = Table.open(str(path), of_labels=True, option=option)
        headings = [] if table.grid.form == SPACES else table.grid.headings
        named = _name_column(headings, table.choice.places)
        names: _Pieces = {}
        has_entries = False
        for (first, last), cells in table:
            has_entries = True
            if named is not None and any(cells[len(headings) :]):
                raise HypersumError(
                    f"{path}: the row of {range_text(first, last)} has more cells than there are headings: "
                    "quote a cell that holds the separator"
                )
            words = cells if named is None else cells[named : named + 1]
            name = " ".join(filter(None, map(str.strip, words)))
            entry = int.from_bytes(last) - int.from_bytes(first) + 1, (name,)
            for address, bits in prefixes(first, last) if name else ():
                known = names.setdefault((len(address), bits), {})
                number = int.from_bytes(address) >> 8 * len(address) - bits
                known[number] = _narrowest([known[number], entry]) if number in known else entry
        if has_entries and not names:
            raise HypersumError(
                f"{path}: labels need a prefix and a name on each line, as in 10.1.0.0/16,lab"
            )
        self._names = [(key, _winners(names, *key)) for key in sorted(names, reverse=True)]

    def entries(self) -> Iterator[NamedPrefix]:
        for (width, bits), known in self._names:
            yield from ((width, number << 8 * width - bits, bits, name) for number, name in known.items())

    def find(self, address: bytes, bits: int) -> str | None:
        number, size = int.from_bytes(address), len(address)
        for (width, length), known in self._names:
            if width == size and length <= bits and (name := known.get(number >> 8 * size - length)):
                return name
        return None


def _narrowest(entries: Sequence[_Entry]) -> _Entry:
    """Those of one size share the place."""
    least = min(size for size, _ in entries)
    return least, tuple(dict.fromkeys(name for size, own in entries if size == least for name in own))


def _winners(pieces: _Pieces, width: int, bits: int) -> dict[int, str]:
    """Name the pieces of one length. A range is cut into prefixes, which may lie inside a narrower entry."""
    wider = [
        (bits - length, known) for (own, length), known in pieces.items() if own == width and length < bits
    ]
    names = {}
    for number, entry in pieces[width, bits].items():
        is_piece = entry[0] > 1 << 8 * width - bits
        around = [known[number >> by] for by, known in wider if number >> by in known] if is_piece else []
        tied = _narrowest([*around, entry])[1]
        names[number] = "; ".join(sorted(tied) if is_piece else tied)
    return names


def _name_column(headings: list[str], taken: Sequence[int]) -> int | None:
    """Return the first column that is headed `name` or the like, or else one such as `Site name`."""
    for matches in _NAME_HEADING.fullmatch, _NAME_HEADING.search:
        for at, heading in enumerate(headings):
            if at not in taken and matches(heading):
                return at
    return None


class _Database:
    def __init__(self, path: Path) -> None:
        import maxminddb

        self._path, self._damaged = path, maxminddb.InvalidDatabaseError
        try:
            self._reader = maxminddb.open_database(path)
        except self._damaged as error:
            raise HypersumError(f"{path}: {error}: download it again") from None
        self._only_ipv4 = self._reader.metadata().ip_version == 4

    def entries(self, field: str | None) -> tuple[list[NamedPrefix], tuple[Embedding, ...]]:
        named, own, lowest = [], set[int](), None
        try:
            for network, record in self._reader:
                width, first = network.max_prefixlen // 8, int(network.network_address)
                if width == V6:
                    own.add(first)
                elif not lowest or first < lowest[0]:
                    lowest = first, network.prefixlen
                if name := record and _describe(record, field):
                    named.append((width, first, network.prefixlen, name))
            embeddings = tuple(self._embeddings(own, lowest[1])) if lowest and not self._only_ipv4 else ()
        except self._damaged as error:
            raise HypersumError(f"{self._path}: {error}: download it again") from None
        if not named:
            raise HypersumError(f"{self._path} gives no address {f'its {field}' if field else 'a name'}")
        return sorted(named), embeddings

    def _embeddings(self, own: set[int], lowest_bits: int) -> Iterator[Embedding]:
        """Yield the prefixes that lead to its IPv4 tree, which iterating walks only once.

        Look-ups step through all of IPv6. A record that is none of its `own` is the lowest IPv4 network's.
        """
        at = 0
        while at < 1 << 8 * V6:
            record, bits = self._reader.get_with_prefix_len(address_text(address := at.to_bytes(V6)))
            if record is not None and at not in own and 0 <= bits - lowest_bits <= 8 * (V6 - V4):
                bits -= lowest_bits
                yield prefix_range(address, bits)[0], bits
            at = int.from_bytes(prefix_range(address, bits)[1]) + 1

    def find(self, address: bytes, bits: int) -> str | None:
        if self._only_ipv4 and len(address) != V4:
            return None
        try:
            record, length = self._reader.get_with_prefix_len(address_text(address))
        except self._damaged as error:
            raise HypersumError(f"{self._path}: {error}: download it again") from None
        return _describe(record) if record and length <= bits else None


def _describe(record: Any, only: str | None = None) -> str:
    """Name the network and the place in MaxMind's own layouts, and list the plain values of any other."""
    if not isinstance(record, Mapping):
        return "" if only else str(record)

    def field(*path: str) -> object:
        value: Any = record
        for name in path:
            value = value.get(name) if isinstance(value, Mapping) else None
        return value

    number = field("autonomous_system_number")
    known: Sequence[object] = [
        number and f"AS{number}",
        field("autonomous_system_organization"),
        field("city", "names", "en"),
        field("country", "iso_code") or field("registered_country", "iso_code"),
    ]
    plain = [value for value in record.values() if type(value) in (str, int)]
    return " ".join(map(str, filter(None, known[_FIELDS[only]] if only or any(known) else plain)))


def _is_database(path: Path) -> bool:
    if not is_file(path):  # A pipe can be read only once.
        return False
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - _MAXMIND_TAIL_BYTES, 0))
        return _MAXMIND_MARK in file.read() or path.suffix == ".mmdb"
