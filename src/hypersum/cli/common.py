"""Options and output that commands share. Users' text is printed as text: it can't drive a terminal."""

import json
import math
import sys
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from itertools import chain, repeat
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from hypersum.errors import HypersumError
from hypersum.paths import is_dir

if TYPE_CHECKING:
    from hypersum.analysis.reader.caveats import Caveat
    from hypersum.client.cluster import Cluster

STORE_VARIABLE = "HYPERSUM_STORE"
EMPTY_AND_INCOMPLETE = 3  # An exit status: see `found_nothing`.
YOUNG_OBJECTS = 100_000  # Between collections. With Python's 700, they take a tenth of a command's start.

Store = Annotated[
    Path,
    typer.Option("--store", envvar=STORE_VARIABLE, help="A client file, a `build` folder or an archive."),
]
DayOrRange = Annotated[str, typer.Argument(metavar="DAY[..DAY]", help="A day, or every day in a range.")]
Json = Annotated[bool, typer.Option("--json", help="Print JSON.")]
Day = Annotated[str, typer.Argument(metavar="DAY", help="YYYY-MM-DD in UTC, today or yesterday.")]
AlsoNamed = Annotated[
    list[str] | None,
    typer.Option(metavar="NAME", help="A further name for certificates, such as a load balancer's."),
]

told_caveats: "list[Caveat]" = []  # Of the views that the running command has opened.
told_lacks: list[str] = []  # The texts of those among them that say that selected packets may be missing.


def connect(store: Path, patience_s: float = math.inf) -> "Cluster":
    """Return the cluster that a client file names. `patience_s` can only shorten the usual wait."""
    from hypersum.client.cluster import Cluster
    from hypersum.client.requester import PATIENCE_S

    return Cluster(store, patience_s=min(patience_s, PATIENCE_S))


def require_folder_for(path: Path) -> None:
    """The error from writing would name a temporary file."""
    if not is_dir(path.parent):
        raise HypersumError(f"{path}: the folder {path.parent} doesn't exist: make it first")


def output_path(out: str) -> Path | None:
    """Return None for standard output."""
    if out in ("-", "/dev/stdout"):
        return None
    require_folder_for(Path(out))
    return Path(out)


def printable(text: str) -> str:
    """Spell out control characters, line breaks and the undecodable bytes of file names."""
    return text if text.isprintable() else "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def note(message: str) -> None:
    """Print one line on standard error."""
    sys.stderr.write(printable(message) + "\n")


def found_nothing(*, as_json: bool = False) -> None:
    """End the command with status 3 if packets of the selected time may be missing, and otherwise return.

    Call it when an answer is empty and its output has no place for caveats, since it would then pass for a
    quiet time. With `as_json`, call it before printing the empty list, whose place the caveats take.
    """
    if not told_lacks:
        return
    if as_json:
        print(msgspec.json.encode({"caveats": _doubts(None)}).decode())
    note("hypersum: nothing was found, but that time may be incomplete, so it needn't have been quiet")
    raise typer.Exit(EMPTY_AND_INCOMPLETE)


def print_json(value: object) -> None:
    """Print one line of JSON at once, so that a script can follow a long command."""
    sys.stdout.write(_with_caveats(msgspec.json.encode(value), getattr(value, "day", None)).decode() + "\n")
    sys.stdout.flush()


def print_json_list(batches: Iterable[Sequence[object]]) -> None:
    """Print one list that may not fit in memory. No batch may be empty."""
    items = (b"," * bool(at) + msgspec.json.encode(batch)[1:-1] for at, batch in enumerate(batches))
    print_json_chunks(chain([b"[" + next(items, b"")], items, [b"]\n"]))


def print_json_chunks(chunks: Iterable[bytes]) -> None:
    """Print an encoded list of objects."""
    chunks, head = iter(chunks), b""
    while len(head) < len(b"[{}") and (chunk := next(chunks, None)) is not None:
        head += chunk
    if head.startswith(b"[]"):
        found_nothing(as_json=True)
    sys.stdout.buffer.write(_with_caveats(head, None))
    sys.stdout.buffer.writelines(chunks)


def _doubts(day: object) -> "list[Caveat]":
    """Return the caveats that JSON holds: those of one day and of the skipped, or with None those of all."""
    doubts = (caveat for caveat in told_caveats if caveat.is_doubt)
    return [caveat for caveat in doubts if day in (None, caveat.day) or caveat.kind == "missing"]


def _with_caveats(encoded: bytes, day: object) -> bytes:
    """Give an object, or a list's first, the caveats of the command's days, or those of its own `day`.

    A list stays a list, and a whole day's JSON has no such field, so scripts read both as before.
    """
    if not (own := _doubts(day)) or not encoded.startswith((b'{"', b'[{"')):
        return encoded
    # They come last, so that no other field moves. Latin-1 has a character for each byte.
    end = json.JSONDecoder().raw_decode(encoded.decode("latin-1"), encoded.index(b"{"))[1] - 1
    return b'%b,"caveats":%b%b' % (encoded[:end], msgspec.json.encode(own), encoded[end:])


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, never cut or wrapped. Numbers get separators and go to the right."""
    print_columns(headers, list(zip(*rows, strict=True)) or [()] * len(headers))


def print_columns(headers: Sequence[str], columns: Sequence[Sequence[object]]) -> None:
    aligned = []
    for header, values in zip(headers, columns, strict=True):
        kinds = set(map(type, values))
        plain = kinds == {str} and "".join(map(str, values)).isprintable()
        cells = [header, *map(str if plain else "{:,}".format if kinds == {int} else _cell, values)]
        align = str.rjust if kinds & {int, float} else str.ljust
        aligned.append(map(align, cells, repeat(max(map(len, cells)))))
    print("\n".join(map(str.rstrip, map("  ".join, zip(*aligned, strict=True)))))


def _cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int):
        return f"{value:,}"
    if isinstance(value, float):
        return f"{value:,.2f}"
    return "-" if value is None else printable(str(value))


def count_text(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"


def time_text(time_s: float) -> str | None:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M:%SZ}" if time_s else None


def size_text(size: float) -> str:
    """Return a number of bytes in decimal units."""
    power = min((len(str(int(size))) - 1) // 3, 5)
    return f"{size / 1000**power:.1f} {' kMGTP'[power]}B" if power else f"{size:.0f} B"
