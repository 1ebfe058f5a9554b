"""The claims that watchers *post* among the files, where whoever could remove one looks.

A watched folder has a hidden one, in which any user may post:

C-U.claim    The `Post` of the user U for the cluster C. It claims all below the watched folder
C-U.sent     Which of those files C has. It is filled only once somebody has `asked`
asked        Empty
name         A random name, by which a cluster knows the folder

A list of sent files is a series of digests, each of which is true by itself. So it is written in place, which
needs no room on a full disk. No file is kept open, since that would keep the disk from being unmounted.
"""

import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from hypersum import paths
from hypersum.errors import HypersumError
from hypersum.store import durable
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.disk.mounts import identity_of
from hypersum.tap.file import File

TOUCH_S = 10  # A running watcher renews its claim's time so often.
STOPPED_S = 60
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_DIGEST_BYTES, _SPARE_BYTES = 8, 4096


class Post(msgspec.Struct, frozen=True):
    """A watcher's word that its cluster is to get a folder's files."""

    cluster: str
    digests: tuple[str, str]  # Another state folder may have another name for it.
    watcher: str
    client_file: bytes
    until_archived: bool


def proof_of(file: File, *, is_archived: bool = False) -> bytes:
    """Return what a list has if its cluster has this content, or if that cluster's archive has it too."""
    return xxh3_64_digest(b"%d %d %d %d %d %s" % (*file.stamp, is_archived, os.fsencode(file.path.name)))


def posted_in(folder: Path) -> Iterator[tuple[Path, Post]]:
    """Yield the claims in one folder. Raises OSError if any can't be read."""
    for path in paths.listed(folder / POSTS, "*.claim"):
        try:
            yield path, msgspec.json.decode(path.read_bytes(), type=Post)
        except paths.ABSENT:
            pass  # An operator has just ended it.
        except ValueError:
            raise OSError(f"{path} is damaged: start its watcher again, or remove it") from None


def proofs_beside(claim: Path) -> set[bytes]:
    """Return what its cluster is known to have, and have its watcher keep that current."""
    with suppress(OSError):
        os.close(os.open(claim.with_name("asked"), os.O_CREAT | os.O_EXCL, 0o644))
    with suppress(OSError):
        data = claim.with_suffix(".sent").read_bytes()
        return {data[at : at + _DIGEST_BYTES] for at in range(0, len(data), _DIGEST_BYTES)}
    return set()


def is_renewed(claim: Path) -> bool:
    """Return whether its watcher has just been running."""
    return bool((status := paths.stat_of(claim)) and time.time() - status.st_mtime < STOPPED_S)


def take_down(claim: Path) -> None:
    for path in claim, claim.with_suffix(".sent"):
        try:
            path.unlink(missing_ok=True)
        except PermissionError:
            raise HypersumError(f"{path} is another user's: remove it as that user, or as root") from None


def name_of(folder: Path, home: str) -> str:
    """Return the name by which a cluster knows a watched folder. A copy of the folder has another.

    One that could be given none has two, joined by a slash. Its numbers may be a cloned disk's too, so they
    hold only for one state folder, which is `home`, or for one run of the kernel, which containers share.
    """
    with suppress(OSError):
        return digest_of(((folder / POSTS / "name").read_bytes(), folder.stat().st_ino))
    scopes, place = [home], str(folder)
    with suppress(OSError):
        place = identity_of(folder)
        scopes.append(_BOOT_ID.read_text())
    return "/".join(digest_of((scope, place)) for scope in scopes)


class Poster:
    """Keeps one watcher's claim posted."""

    def __init__(self, post: Post, on_note: Callable[[str], None]) -> None:
        self._post, self._on_note, self._name = post, on_note, f"{post.cluster}-{os.geteuid()}.claim"
        self._touched_s: dict[Path, float] = {}  # By real folder, if this process has posted there.
        self._told: dict[Path, set[bytes]] = {}
        self._has_failed = False

    def keep_up(self, folders: Iterable[Path], proofs_in: Callable[[Path], set[bytes]]) -> None:
        """Post in each of these real folders, and say there what has been sent, if anybody has asked."""
        for folder in folders:
            try:
                names = {path.name for path in paths.listed(folder / POSTS)}
                self._renew(folder, names)
                if "asked" in names:
                    self._tell(folder, proofs_in(folder), names)
                elif self._name.replace(".claim", ".sent") not in names:  # It takes its room now.
                    self._tell(folder, set(), names)
            except paths.ABSENT:
                pass  # Scans report a missing folder.
            except OSError as error:
                if not self._has_failed:
                    self._on_note(
                        f"{folder / POSTS}: {error.strerror}: until it can be written, only watchers with "
                        "this state folder know which files this cluster needs"
                    )
                self._has_failed = True

    def _renew(self, folder: Path, names: set[str]) -> None:
        board, now_s = folder / POSTS, time.monotonic()
        if self._name not in names or folder not in self._touched_s:
            with suppress(FileExistsError):
                board.mkdir()
                board.chmod(0o777 | stat.S_ISVTX)  # Another cluster's watcher may be allowed only to read.
                durable.sync_folder(folder)
            data, own = msgspec.json.encode(self._post), board / self._name
            if self._name not in names or own.read_bytes() != data:  # A full disk mustn't fail a restart.
                _publish(own, data)
            if "name" not in names:
                _publish(board / "name", os.urandom(8))
        elif now_s < self._touched_s[folder] + TOUCH_S:
            return
        self._touched_s[folder] = now_s
        os.utime(board / self._name, follow_symlinks=False)

    def _tell(self, folder: Path, proofs: set[bytes], names: set[str]) -> None:
        path = (folder / POSTS / self._name).with_suffix(".sent")
        told = self._told.get(folder)
        if (proofs is not told and proofs != told) or path.name not in names:
            with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW), "r+b", 0) as file:  # noqa: PTH123
                os.fchmod(file.fileno(), 0o644)
                data, size = b"".join(sorted(proofs)), os.fstat(file.fileno()).st_size
                if file.write(data.ljust(max(size, len(data) + _SPARE_BYTES), b"\0")) >= len(data):
                    self._told[folder] = proofs
        else:
            self._told[folder] = proofs

    def take_down(self) -> None:
        """End the claim, on the operator's word."""
        for folder in self._touched_s:
            take_down(folder / POSTS / self._name)


def _publish(path: Path, data: bytes) -> None:
    with durable.writing(path) as file:
        os.fchmod(file.fileno(), 0o644)  # Whatever the umask.
        file.write(data)
