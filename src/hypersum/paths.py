"""Questions about paths that the standard library answers wrongly for us.

`exists` and its kin say no only if nothing is there, and raise if they can't tell. Those of `os.path`, and
from Python 3.14 those of `Path`, take a forbidden or failing disk for an empty one. So do `glob` and `walk`.

`real_path` follows links without leaving a container. `resolve()` reads every /proc/PID/root as the host's /.
"""

import errno
import os
import re
import stat
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

_MOST_LINKS = 40  # As in the kernel.
_PATH_BYTES = 4096  # The same.
ABSENT = (FileNotFoundError, NotADirectoryError)  # The errors which mean that nothing is there.


def stat_of(path: Path, *, follow_links: bool = True) -> os.stat_result | None:
    """Return the status of what is at the path, or None if nothing is."""
    try:
        return path.stat(follow_symlinks=follow_links)
    except (*ABSENT, ValueError):  # No name has a NUL.
        return None
    except OSError as error:
        # No file has a name that is too long, but one may lie at the end of a path that is.
        if error.errno == errno.ENAMETOOLONG and len(os.fsencode(path)) < _PATH_BYTES:
            return None
        raise


def exists(path: Path, *, follow_links: bool = True) -> bool:
    """Whether anything is at the path. A link to nothing counts only if links aren't followed."""
    return stat_of(path, follow_links=follow_links) is not None


def is_dir(path: Path) -> bool:
    """Whether the path is a folder, or a link to one."""
    return (found := stat_of(path)) is not None and stat.S_ISDIR(found.st_mode)


def is_file(path: Path) -> bool:
    """Whether the path is a regular file, or a link to one."""
    return (found := stat_of(path)) is not None and stat.S_ISREG(found.st_mode)


def is_link(path: Path) -> bool:
    """Whether the path is a symbolic link, wherever it leads."""
    return (found := stat_of(path, follow_links=False)) is not None and stat.S_ISLNK(found.st_mode)


def listed(folder: Path, pattern: str = "*") -> list[Path]:
    """Return by name a folder's entries that match a shell pattern, hidden ones too. It may be absent."""
    try:
        return sorted(path for path in folder.iterdir() if fnmatchcase(path.name, pattern))
    except ABSENT:
        return []


def absolute(path: Path) -> Path:
    """Return a path that needs no working folder, whose name is wrong after `cd /proc/PID/root`."""
    if not path.is_absolute() and _is_misnamed(link := Path("/proc/self/cwd")):
        return link.parent.resolve() / link.name / path
    return path.absolute()


def real_path(path: Path) -> Path:
    """Return what `resolve()` does, but keep each link that only the kernel can follow."""
    real, left, links = Path("/"), list(absolute(path).parts), 0
    while left:
        real /= left.pop(0).replace("//", "/")  # Both are the root.
        if real.name == ".." and real.parent.name != ".." and not _is_misnamed(real.parent):
            real = real.parent.parent
        elif links < _MOST_LINKS and os.path.islink(real) and not _is_misnamed(real):  # noqa: PTH114
            real, left, links = real.parent, [*real.readlink().parts, *left], links + 1
    return real


def _is_misnamed(link: Path) -> bool:
    """Ask the kernel whether this is a link whose text leads to another mount than the link does."""
    try:
        text = link.readlink()
    except OSError:
        return os.path.islink(link)  # noqa: PTH114 (another user's process has such links)
    with suppress(OSError):
        mount = _mount_of(link)
        try:
            return mount != _mount_of(link.parent / text)
        except OSError:
            return True
    return os.path.exists(link.parent / "mountinfo")  # noqa: PTH110 (in doubt, a process's link is kept)


def _mount_of(path: Path) -> list[str]:
    descriptor = os.open(path, os.O_PATH)
    try:
        return re.findall(r"mnt_id:.*", Path(f"/proc/self/fdinfo/{descriptor}").read_text())
    finally:
        os.close(descriptor)


def for_sqlite(path: Path) -> Path:
    """Return the path, unless SQLite would open another file, since it follows links as `resolve()` does."""
    folder = real_path(path).parent
    if folder != (taken := folder.resolve()) and not (exists(taken) and taken.samefile(folder)):
        raise OSError(errno.EXDEV, "SQLite can't open a file in a container from outside: run this inside")
    return path


def unescaped_path(text: str) -> Path:
    """Tables of mounts and exports write a space and its like in octal."""
    raw = re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), os.fsencode(text))
    return Path(os.fsdecode(raw))
