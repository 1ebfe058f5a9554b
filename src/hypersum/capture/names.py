"""What a file and its tap are called in records, whatever bytes their paths hold."""

import os
from collections.abc import Iterable
from pathlib import Path


def text_of(path: Path | str) -> str:
    """Return a path as valid Unicode."""
    return os.fsencode(path).decode(errors="replace")


def name_of(path: Path) -> str:
    return "".join(c if c >= " " and c != "\x7f" else "\ufffd" for c in text_of(path.name))


def tap_of(path: Path) -> str:
    return tap_in(Path(os.path.abspath(path)).parent)  # noqa: PTH100


def tap_in(folder: Path) -> str:
    """Return the tap of a folder's files. Links aren't followed: their names are the user's choice."""
    return name_of(Path(os.path.abspath(folder))) or "root"  # noqa: PTH100


def unlikely_tap(paths: Iterable[Path]) -> str | None:
    """Return a note if some of these files get a date or a number as their tap, for want of `--tap`.

    Recorders make such folders for their days or threads, and one sensor would then pass for many.
    """
    for folder in dict.fromkeys(path.parent for path in paths if path != Path("-")):
        if not any(map(str.isalpha, tap := tap_in(folder))):
            return (
                f"{text_of(folder)}: its files count as the tap {tap}, after their folder: "
                "if that is a date or a thread, give each sensor's folder by itself, with --tap NAME"
            )
    return None
