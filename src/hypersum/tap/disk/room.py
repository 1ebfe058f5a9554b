"""Whether a folder's disk is full."""

import errno
import os
from contextlib import ExitStack, suppress
from pathlib import Path

NO_ROOM = errno.ENOSPC, errno.EDQUOT
_BLOCK = b"?" * 4096


def refuses_a_file(folder: Path) -> bool:
    """Whether this user is refused a new file for lack of room. No count of blocks shows a quota, or inodes.

    The trial has no name, so nobody sees it.
    """
    try:
        with ExitStack() as stack:
            stack.callback(os.close, descriptor := os.open(folder, os.O_TMPFILE | os.O_WRONLY, 0o600))
            return os.write(descriptor, _BLOCK) < len(_BLOCK)
    except OSError as error:
        return error.errno in NO_ROOM


def shows_no_room(folder: Path) -> bool:
    """Whether its disk has room for hardly more than that trial, but for what is reserved for root."""
    with suppress(OSError):
        disk = os.statvfs(folder)
        return bool(disk.f_blocks) and disk.f_bavail * disk.f_frsize < 2 * len(_BLOCK)
    return False


def is_full(folder: Path) -> bool:
    """Whether a recorder may be unable to write there. It may be another user's, with less room."""
    return shows_no_room(folder) or refuses_a_file(folder)
