"""Where a result is written. A file appears whole or not at all, and is no more readable than it was."""

import errno
import os
import shutil
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from hypersum.paths import exists, is_file, is_link, real_path
from hypersum.store import durable

_ACL = "system.posix_acl_access"
_OWNER = 0o600


@contextmanager
def writing(path: Path | None, *, like: Sequence[Path] = ()) -> Iterator[BinaryIO]:
    """None is standard output. The file is as private as each of `like` too."""
    if path is None:
        yield sys.stdout.buffer
    elif is_stream(path):
        with path.open("wb") as file:
            yield file
    else:
        olds = [_Rights.of(each) for each in (*like, path) if exists(each)]
        with durable.writing(real_path(path), _OWNER if olds else 0o666) as file:
            if olds:
                _grant(file.fileno(), olds)
            yield file


class _Rights(NamedTuple):
    mode: int  # With an ACL, its group's bits only limit the ACL's entries.
    group: int
    acl: bytes | None

    @classmethod
    def of(cls, path: Path) -> "_Rights":
        status, acl = path.stat(), None
        with _if_there_is_an_acl():
            acl = os.getxattr(path, _ACL)
        return cls(status.st_mode & 0o666, status.st_gid, acl)


def _grant(descriptor: int, olds: Sequence[_Rights]) -> None:
    """Open a private file to those whom all the old ones let in. If they differ in kind, it stays private."""
    with _if_there_is_an_acl():
        os.removexattr(descriptor, _ACL)  # The folder's default.
    mode, group, acl = olds[0]
    for old in olds:
        mode &= old.mode if (old.group, old.acl) == (group, acl) else _OWNER
    if os.fstat(descriptor).st_gid != group:
        try:
            os.fchown(descriptor, -1, group)
        except PermissionError:  # The new group must not get the old one's rights, nor that the others'.
            mode &= _OWNER | (0 if acl else mode >> 3 & 0o6)
    if acl and mode == olds[0].mode:
        os.setxattr(descriptor, _ACL, acl)
    else:
        with suppress(PermissionError):  # Some file systems have no modes.
            os.fchmod(descriptor, mode & _OWNER if acl else mode)


@contextmanager
def _if_there_is_an_acl() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP):
            raise


def is_anothers(link: str, suffix: str) -> bool:
    """Whether a link in a side file's place leads to that of an export which its own link once led to."""
    return link.endswith(suffix)


def beside(export: Path, suffix: str) -> Path:
    """Name a file that goes with an export. Through a link it lies beside the real file.

    Earlier releases put it beside the link, and one that lies there is still found.
    """
    own, real = _names(export, suffix)
    is_stale = is_link(own) and is_anothers(own.readlink().name, suffix)
    return (
        real if exists(real, follow_links=False) or is_stale or not exists(own, follow_links=False) else own
    )


@contextmanager
def under_both_names(export: Path, suffix: str, *, is_wanted: bool) -> Iterator[None]:
    """Let the block replace the file beside a link's real file, and give it the link's name too.

    Only those two names change. Whatever a link in their place leads to may be another export's.
    """
    own, real = _names(export, suffix)
    if is_file(found := beside(export, suffix)) and (found != real or is_link(real)):
        with found.open("rb") as old, durable.writing(real, _OWNER) as file:
            _grant(file.fileno(), [_Rights.of(found)])
            shutil.copyfileobj(old, file)  # A failed export must leave the old one whole.
    elif is_link(real) and not exists(real):
        real.unlink()
    if is_wanted and own != real:
        own.unlink(missing_ok=True)
        own.symlink_to(os.path.relpath(real, real_path(own.parent)))
    try:
        yield
    finally:
        if exists(own, follow_links=False) and not exists(real):
            own.unlink()


def _names(export: Path, suffix: str) -> tuple[Path, Path]:
    own = export.with_name(export.name + suffix)
    return own, Path(f"{real_path(export)}{suffix}") if is_link(export) else own


def is_stream(path: Path) -> bool:
    """Say whether this is a pipe or a device, such as /dev/null, which a rename would destroy."""
    return exists(path) and not is_file(path)
