"""Follows links without leaving a container. `resolve()` reads every /proc/PID/root as the host's own /."""

import errno
import os
import re
from pathlib import Path

_MOST_LINKS = 40  # As in the kernel.
_PROCESS_LINK = re.compile(r"(/proc/\d+)(/task/\d+)?/(root|cwd|fd/\d+)")


def real_path(path: Path) -> Path:
    """Return what `resolve()` does, but keep each link that only the kernel can follow."""
    real, left, links = Path("/"), list(path.absolute().parts), 0
    while left:
        real /= left.pop(0).replace("//", "/")  # Both are the root.
        if real.name == ".." and real.parent.name != ".." and not _leads_into_container(real.parent):
            real = real.parent.parent
        elif links < _MOST_LINKS and os.path.islink(real) and not _leads_into_container(real):  # noqa: PTH114
            real, left, links = real.parent, [*real.readlink().parts, *left], links + 1
    return real


def _leads_into_container(link: Path) -> bool:
    if not (match := _PROCESS_LINK.fullmatch(str(link))):
        return False
    try:
        return not Path(match[1], "ns/mnt").samefile("/proc/self/ns/mnt")
    except OSError:
        return True


def for_sqlite(path: Path) -> Path:
    """Return the path, unless SQLite would open another file, since it follows links as `resolve()` does."""
    folder = real_path(path).parent
    if folder != (taken := folder.resolve()) and not (taken.exists() and taken.samefile(folder)):
        raise OSError(errno.EXDEV, "SQLite can't open a file in a container from outside: run this inside")
    return path
