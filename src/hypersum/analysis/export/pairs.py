"""A matrix and its rest file, replaced so that one whole export can be read at every moment.

The new rest is stored under a hidden name, and the old one moves to another. Then the matrix is replaced,
and the new rest takes its name. So other tools never see two files that don't belong together, and
a matrix that a kill has left alone finds its rest among the hidden files.
"""

import glob
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from hashlib import file_digest
from pathlib import Path
from typing import BinaryIO

from hypersum.analysis.export.output import beside, is_stream, under_both_names, writing
from hypersum.analysis.export.provenance import REST_SUFFIX
from hypersum.errors import HypersumError
from hypersum.paths import exists, listed, real_path
from hypersum.store import durable

_TOKEN_BYTES = 4


def rest_of(matrix: Path) -> Path:
    return beside(matrix, REST_SUFFIX)


@contextmanager
def writing_pair(out: Path | None, *, has_rest: bool) -> Iterator[tuple[BinaryIO, BinaryIO | None]]:
    """Yield the two files. A stream has no rest."""
    if out is None or is_stream(out):
        with writing(out) as file:
            yield file, None
        return
    with under_both_names(out, REST_SUFFIX, is_wanted=has_rest), _replacing(out, has_rest=has_rest) as files:
        yield files


@contextmanager
def _replacing(out: Path, *, has_rest: bool) -> Iterator[tuple[BinaryIO, BinaryIO | None]]:
    rest = real_path(rest_of(out)) if has_rest else rest_of(out)
    if is_stream(rest):
        raise HypersumError(f"{rest_of(out)} is not a file, so it can't be replaced: export to another name")
    stem = durable.hidden_stem(rest)
    old, new = (rest.with_name(f"{stem}.{os.urandom(_TOKEN_BYTES).hex()}.{age}") for age in ("old", "new"))
    written = None
    try:
        with writing(out) as file:
            with writing(new, like=(out, rest)) if has_rest else nullcontext() as second:
                yield file, second
            file.flush()
            os.fsync(file.fileno())  # A full disk must show before anything is replaced.
            written = os.fstat(file.fileno())
            with suppress(FileNotFoundError):
                rest.rename(old)
    finally:
        if written and exists(out) and os.path.samestat(out.stat(), written):
            if has_rest:
                new.rename(rest)
                durable.sync_folder(rest.parent)
            for hidden in _hidden(rest):  # Those of killed exports too.
                hidden.unlink(missing_ok=True)
        else:
            new.unlink(missing_ok=True)
            if exists(old, follow_links=False):
                old.rename(rest)


def find_rest(matrix: Path, digest: str) -> Path:
    """Return where the matrix's rest should be. One without a digest is older than any hidden new rest."""
    if exists(rest := rest_of(matrix)):
        return rest
    found = filter(exists, [*_hidden(real_path(rest)), Path(f"{matrix}{REST_SUFFIX}")])
    return next(
        (own for own in found if (digest_of(own) == digest if digest else own.suffix == ".old")), rest
    )


def is_leftover(path: Path) -> bool:
    """Whether it has a name that an export gives a file only while it runs."""
    return bool(re.fullmatch(rf"(?s)\..+\.[0-9a-f]{{{2 * _TOKEN_BYTES}}}\.(?:old|new|tmp)", path.name))


def digest_of(path: Path) -> str:
    with path.open("rb") as file:
        return file_digest(file, "sha256").hexdigest()


def _hidden(rest: Path) -> list[Path]:
    pattern = f"{glob.escape(durable.hidden_stem(rest))}.{'[0-9a-f]' * 2 * _TOKEN_BYTES}"
    return [path for age in ("old", "new") for path in listed(rest.parent, f"{pattern}.{age}")]
