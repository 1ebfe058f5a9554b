"""FILE.caveats.txt, which says what may be missing from an export whose format has no place for that."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from hypersum.analysis.export.output import beside, is_stream, under_both_names, writing
from hypersum.analysis.reader.caveats import Caveat, spans_text
from hypersum.errors import HypersumError
from hypersum.paths import exists, is_file

SUFFIX = ".caveats.txt"
_DETAIL = "  "  # Begins a line that only spells out the caveat above it.


def notes_of(export: Path) -> Path:
    return beside(export, SUFFIX)


@contextmanager
def noting(out: Path | None, caveats: Sequence[Caveat]) -> Iterator[None]:
    """Put the caveats beside the file that the block writes, or remove those of an earlier export.

    New ones come before the export and old ones go after it, so a kill never leaves it without any.
    """
    if out is None or is_stream(out):
        yield
        return
    with under_both_names(out, SUFFIX, is_wanted=bool(caveats)), _replacing(out, caveats):
        yield


@contextmanager
def _replacing(out: Path, caveats: Sequence[Caveat]) -> Iterator[None]:
    path = notes_of(out)
    if not caveats:
        yield
        if is_file(path):
            path.unlink()
        return
    if is_stream(path):
        raise HypersumError(f"{path} is not a file, so it can't be replaced: export to another name")

    def write(data: bytes) -> None:
        with writing(path, like=(out,)) as file:
            file.write(data)

    before = path.read_bytes() if exists(path) else None
    write("".join(f"{line}\n" for caveat in caveats for line in _lines(caveat)).encode())
    try:
        yield
    except BaseException:
        path.unlink() if before is None else write(before)
        raise


def _lines(caveat: Caveat) -> Iterator[str]:
    """The recipient can't ask the store, so every tap and gap is listed."""
    yield " ".join(caveat.text.splitlines())
    for tap in caveat.taps:
        yield f"{_DETAIL}{tap} {spans_text((caveat.gaps or caveat.overlaps).get(tap, ()))}".rstrip()


def read_notes(export: Path) -> list[str]:
    """Return the caveats that lie beside an export, if any."""
    return parse_notes(path.read_bytes()) if is_file(path := notes_of(export)) else []


def parse_notes(data: bytes) -> list[str]:
    lines = data.decode("utf-8", "replace").splitlines()
    return [line for line in lines if line and not line.startswith(_DETAIL)]
