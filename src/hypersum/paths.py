"""Follows links without leaving a container. `resolve()` reads every /proc/PID/root as the host's own /."""

import errno
import os
import re
from contextlib import suppress
from pathlib import Path

_MOST_LINKS = 40  # As in the kernel.
_PROCESS_LINK = re.compile(r"(.*/\d+)/(root|cwd|fd/\d+)")  # /proc may be mounted anywhere.
_WORKING_FOLDER = Path("/proc/self/cwd")


def real_path(path: Path) -> Path:
    """Return what `resolve()` does, but keep each link that only the kernel can follow."""
    if not path.is_absolute() and _is_misnamed(_WORKING_FOLDER):
        path = _WORKING_FOLDER / path
    real, left, links = Path("/"), list(path.absolute().parts), 0
    while left:
        real /= left.pop(0).replace("//", "/")  # Both are the root.
        if real.name == ".." and real.parent.name != ".." and not _leads_into_container(real.parent):
            real = real.parent.parent
        elif links < _MOST_LINKS and os.path.islink(real) and not _leads_into_container(real):  # noqa: PTH114
            real, left, links = real.parent, [*real.readlink().parts, *left], links + 1
    return real


def _leads_into_container(link: Path) -> bool:
    match = _PROCESS_LINK.fullmatch(str(link))
    if not match or not os.path.exists(f"{match[1]}/mountinfo"):  # noqa: PTH110
        return False
    try:
        is_here = Path(match[1], "ns/mnt").samefile("/proc/self/ns/mnt")
    except OSError:
        return True
    return not is_here or (match[2] == "cwd" and _is_misnamed(link))


def _is_misnamed(link: Path) -> bool:
    """Return whether a working folder's name leads elsewhere, as after `cd /proc/PID/root`."""
    with suppress(OSError):
        mount = _mount_of(link)
        try:
            return mount != _mount_of(link.readlink())
        except (FileNotFoundError, NotADirectoryError):
            return True
    return False


def _mount_of(path: Path) -> list[str]:
    descriptor = os.open(path, os.O_PATH)
    try:
        return re.findall(r"mnt_id:.*", Path(f"/proc/self/fdinfo/{descriptor}").read_text())
    finally:
        os.close(descriptor)


def for_sqlite(path: Path) -> Path:
    """Return the path, unless SQLite would open another file, since it follows links as `resolve()` does."""
    folder = real_path(path).parent
    if folder != (taken := folder.resolve()) and not (taken.exists() and taken.samefile(folder)):
        raise OSError(errno.EXDEV, "SQLite can't open a file in a container from outside: run this inside")
    return path
