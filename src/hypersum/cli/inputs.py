"""Keeps a command's output from replacing a file that the command reads."""

from collections.abc import Iterator, Mapping
from pathlib import Path

from hypersum.errors import HypersumError
from hypersum.paths import exists, is_dir, is_file, real_path


def require_inputs_kept(options: Mapping[str, object]) -> None:
    """Refuse an `out` that is a file of another option, or has one where its caveats or its rest would go."""
    from hypersum.analysis.export.notes import notes_of
    from hypersum.analysis.export.pairs import rest_of

    if (out := options["out"]) == "-" or not (path := Path(str(out))).name:
        return
    for written in filter(is_file, (path, notes_of(path), rest_of(path))):
        for name, value in options.items():
            if any(_holds(read, written) for read in _paths(name, value)):
                option = f"--{name.replace('_', '-')}"
                raise HypersumError(f"{written} is read by {option}, and would be lost: give another --out")


def _paths(name: str, value: object) -> Iterator[Path]:
    """Yield what an option reads: a path, a table of groups, or a list that is given as `@FILE`."""
    from hypersum.analysis.lists.reader import split_choice

    for item in value if isinstance(value, list | tuple) else [value]:
        if isinstance(item, Path):
            yield item
        elif isinstance(item, str) and name.startswith("group"):
            yield Path(split_choice(item)[0]).expanduser()
        elif isinstance(item, str) and name != "out" and item.startswith("@"):
            yield Path(split_choice(item[1:])[0]).expanduser()


def _holds(read: Path, file: Path) -> bool:
    """Whether it is that file, or a store's folder that needs it. Users keep their own files there too."""
    from hypersum.archive import reading as archive
    from hypersum.store.folder import CATALOG_FILE

    if not is_dir(read):
        return exists(read) and read.samefile(file)
    own = CATALOG_FILE, f"{CATALOG_FILE}-wal", "blobs", archive.ENTRIES, archive.BLOBS, archive.MENDED
    return any(real_path(file).is_relative_to(real_path(read / name)) for name in own)
