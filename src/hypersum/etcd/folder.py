"""A member's folder. etcd's own files are never read: the supervisor keeps a record beside them."""

import contextlib
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

import msgspec

from hypersum.errors import Corrupt
from hypersum.etcd.gate import Progress
from hypersum.paths import exists
from hypersum.store import durable
from hypersum.store.catalog import seal, unseal

log = logging.getLogger(__name__)

PROGRESS_FILE = "progress"
UNRECORDED = Progress("unrecorded", revision=1)  # Release 0.4.0 kept no record.


def read_progress(folder: Path) -> Progress:
    # etcd makes this folder in one step, and starts afresh without it.
    return recorded(folder) if exists(folder / "member/wal") else Progress()


def recorded(folder: Path) -> Progress:
    try:
        _, record = unseal(PROGRESS_FILE.encode(), (folder / PROGRESS_FILE).read_bytes())
    except (FileNotFoundError, Corrupt):
        return UNRECORDED
    return msgspec.json.decode(record, type=Progress)


def write_progress(folder: Path, progress: Progress, require_disk: Callable[[], None] = lambda: None) -> None:
    """`require_disk` may raise, to keep the record off another disk that has come to be at that path."""
    require_disk()
    folder.mkdir(mode=0o700, exist_ok=True)
    with durable.writing(folder / PROGRESS_FILE) as file:
        require_disk()  # If the disk changes any later, the file can't get its name.
        file.write(seal(PROGRESS_FILE, msgspec.json.encode(progress)))


def suspect(folder: Path) -> None:
    """Make way for a new folder. The present one is kept until etcd has caught up in that."""
    if exists(kept := folder.with_suffix(".suspect")):
        remove(folder)  # It is an earlier try.
    elif exists(folder):
        folder.rename(kept)


def put_back(folder: Path) -> None:
    """Undo `suspect`, if etcd didn't get as far as making a log in the new folder either."""
    if exists(kept := folder.with_suffix(".suspect")) and not read_progress(folder).founding:
        remove(folder)
        kept.rename(folder)


def give_up_suspect(folder: Path) -> None:
    set_aside(folder.with_suffix(".suspect"))


def set_aside(folder: Path) -> None:
    """Keep the folder for an operator to look into, in place of the last, unless it never served."""
    if exists(folder) and recorded(folder).revision:
        discarded = folder.with_suffix(".discarded")
        log.warning("%s is set aside as %s", folder, discarded)
        remove(discarded)
        folder.rename(discarded)
    else:
        remove(folder)


def remove(folder: Path) -> None:
    # The rename makes it all or nothing.
    doomed = folder.with_suffix(".removed")
    shutil.rmtree(doomed, ignore_errors=True)
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(folder.rename(doomed))
