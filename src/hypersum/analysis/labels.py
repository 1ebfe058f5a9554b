"""Names for addresses, from tables of prefixes and from MaxMind-format databases. Thread-safe."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from hypersum.analysis.lists.headings import LABELS
from hypersum.analysis.lists.reader import Table
from hypersum.analysis.lists.words import words_in
from hypersum.analysis.notation import (
    V4,
    Unreadable,
    address_text,
    is_like_address,
    parse_range,
    prefix_length,
    prefixes,
)
from hypersum.errors import HypersumError

# The fields of a report that hold an address, and those that their labels get.
LABEL_FIELDS = {"address": "label", "src": "src_label", "dst": "dst_label", "peer": "peer_label"}

_MAXMIND_MARK = b"\xab\xcd\xefMaxMind.com"
_MAXMIND_TAIL_BYTES = 128 << 10  # The format puts its mark within this much of the end.


class Labels:
    """In each file the longest prefix wins. What several files say is joined."""

    def __init__(self, paths: Iterable[Path]) -> None:
        self._files = [_Database(path) if _is_database(path) else _Prefixes(path) for path in paths]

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


class _Prefixes:
    def __init__(self, path: Path) -> None:
        table = Table.open(str(path), of_text=LABELS)
        others, named = table.columns.others, table.label_column(table.grid)
        if table.columns.width and not others:
            raise HypersumError(
                f"{path}: labels need a prefix and a name on each line, as in 10.1.0.0/16,lab"
            )
        if table.grid.is_spaced and named == [len(table.grid.header) - 1]:  # A name may have spaces.
            named = [at for at in others if at >= named[0]]
        names: dict[tuple[int, int], dict[int, str]] = {}
        for (first, last), cells in table:
            words = (cells[at].strip() for at in named or others if at < len(cells))
            if len(cells) == 1:  # Its separator is not the file's.
                words = (word for word in words_in(cells[0]) if not is_like_address(word))
            name = " ".join(filter(None, words))
            for address, bits in prefixes(first, last) if name else ():
                known = names.setdefault((len(address), bits), {})
                number = int.from_bytes(address) >> 8 * len(address) - bits
                known[number] = name if known.get(number, name) == name else f"{known[number]}; {name}"
        self._names = sorted(names.items(), reverse=True)

    def find(self, address: bytes, bits: int) -> str | None:
        number, size = int.from_bytes(address), len(address)
        for (width, length), known in self._names:
            if width == size and length <= bits and (name := known.get(number >> 8 * size - length)):
                return name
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

    def find(self, address: bytes, bits: int) -> str | None:
        if self._only_ipv4 and len(address) != V4:
            return None
        try:
            record, length = self._reader.get_with_prefix_len(address_text(address))
        except self._damaged as error:
            raise HypersumError(f"{self._path}: {error}: download it again") from None
        return _describe(record) if record and length <= bits else None


def _describe(record: Any) -> str:
    """Name the network and the place in MaxMind's own layouts, and list the plain values of any other."""
    if not isinstance(record, Mapping):
        return str(record)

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
    return " ".join(map(str, filter(None, known if any(known) else plain)))


def _is_database(path: Path) -> bool:
    if not path.is_file():  # A pipe can be read only once.
        return False
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - _MAXMIND_TAIL_BYTES, 0))
        return _MAXMIND_MARK in file.read() or path.suffix == ".mmdb"
