"""The claims that watchers *post* among the files, where whoever could remove one looks.

A watched folder has a hidden one, in which any user may post:

C-U.claim          The `Post` of the user U for the cluster C. It claims all below the watched folder
C-U.sent           Which of those files C has. It is filled only once somebody has `asked`
C-U.claim.ended-V  The time of a claim that the user V has ended, but may not remove. It binds only V
K-locked.claim     A `Post` that another watcher has made for a cluster whose name begins with K
A-U-T.holds        What holds the sign-offs of the tap T: see `posted_holds.py`
asked              Empty
name               A random name, by which a cluster knows the folder

A list of sent files is a series of digests, each of which is true by itself. So it is written in place, which
needs no room on a full disk. No file is kept open, since that would keep the disk from being unmounted.

A watcher that can't write there shows its claim and its digests as locks on the folder. Whoever sees those
and can write posts the claim for it, so that it stands while that watcher is stopped.
A folder below is *marked* with the `Post` in an extended attribute, for a container that sees nothing above
it. Unlike a hidden folder, that takes no room, and lets an emptied folder be removed.
"""

import errno
import os
import resource
import stat
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from heapq import nlargest
from pathlib import Path

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from hypersum import paths
from hypersum.store import durable
from hypersum.tap.disk.byte_locks import NUMBERS, Board
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.disk.mounts import identity_of
from hypersum.tap.disk.room import NO_ROOM
from hypersum.tap.file import File

TOUCH_S = 10  # A running watcher renews its claim's time so often.
STOPPED_S = 60
LOCKED_PROOFS = 1024  # On one folder at a time. The kernel walks all its locks to take or find one.
TURN_S = 10  # For each share of the rest. An idle watcher looks twice in that time.
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_DIGEST_BYTES, _SPARE_BYTES = 8, 4096
KEY_DIGITS = 14  # So much of a cluster's name fits into a lock.
_CLAIMS_FROM = NUMBERS // 2  # Lower numbers are proofs.
_ATTRIBUTE, _MARK, _LOCKED = "user.hypersum.", ".mark", "-locked.claim"
_UNWRITABLE = errno.EROFS, errno.EACCES, errno.EPERM, *NO_ROOM


class Post(msgspec.Struct, frozen=True, omit_defaults=True):
    """A watcher's word that its cluster is to get a folder's files."""

    cluster: str
    digests: tuple[str, str]  # Another state folder may have another name for it.
    watcher: str
    client_file: bytes
    until_archived: bool
    marking: str = ""  # In a mark, a name for the run that made it, since a mark has no time to renew.


def proof_of(file: File, *, is_archived: bool = False) -> bytes:
    """Return what a list has if its cluster has this content, or if that cluster's archive has it too."""
    return xxh3_64_digest(b"%d %d %d %d %d %s" % (*file.stamp, is_archived, os.fsencode(file.path.name)))


def key_of(cluster: str) -> str:
    """Return what all kinds of claim know a cluster by."""
    return cluster[:KEY_DIGITS]


def _claim_number(post: Post) -> int:
    return _CLAIMS_FROM + 2 * int(key_of(post.cluster), 16) + post.until_archived


def _proof_number(cluster: str, proof: bytes) -> int:
    return xxh3_64_intdigest(key_of(cluster).encode() + proof) % _CLAIMS_FROM


def posted_in(folder: Path) -> list[tuple[Path, Post]]:
    """Return a folder's claims, each with a name in its hidden one. Raises OSError if one can't be read.

    A claim that is only locked is posted too, if that can be done. Without a hidden folder it becomes a mark.
    """
    found = dict(_written_in(folder))
    posters = {key_of(post.cluster) for path, post in found.items() if not path.name.endswith(_LOCKED)}
    for path, post in _locked_in(folder).items():
        if post.cluster not in posters and found.get(path) != post and not _mark_for(folder, post):
            found[path] = post
            with suppress(OSError):
                _make_board(folder)
                _ending_of(path).unlink(missing_ok=True)
                _publish(path, msgspec.json.encode(post))
    return [*found.items(), *_marks_of(folder)]


def _mark_for(folder: Path, post: Post) -> bool:
    """Return whether a folder that has no hidden one has a mark for another watcher's lock."""
    if paths.exists(folder / POSTS):
        return False
    is_marked = any(replace(one, marking="") == post for _, one in _marks_of(folder))
    return is_marked or _mark(folder, _ATTRIBUTE + post.cluster, _new_mark(post))


def _new_mark(post: Post) -> bytes:
    return msgspec.json.encode(replace(post, marking=os.urandom(8).hex()))


def _written_in(folder: Path) -> Iterator[tuple[Path, Post]]:
    for path in paths.listed(folder / POSTS, "*.claim"):
        with suppress(*paths.ABSENT):  # An operator has just ended it.
            if not _is_ended(path):
                yield path, _decoded(path.read_bytes(), str(path))


def _decoded(data: bytes, origin: str) -> Post:
    try:
        return msgspec.json.decode(data, type=Post)
    except ValueError:
        raise OSError(f"{origin} is damaged: start its watcher again, or remove it") from None


def _locked_in(folder: Path) -> dict[Path, Post]:
    """A folder above the watched one may be closed to this user."""
    with suppress(PermissionError, *paths.ABSENT), closing(Board(folder)) as board:
        claims = (divmod(one - _CLAIMS_FROM, 2) for one in sorted(board.between(_CLAIMS_FROM, NUMBERS)))
        found = (Post(f"{key:0{KEY_DIGITS}x}", ("", ""), "", b"", bool(waits)) for key, waits in claims)
        return {folder / POSTS / (post.cluster + _LOCKED): post for post in found}
    return {}


def _marks_of(folder: Path) -> Iterator[tuple[Path, Post]]:
    try:
        for name in (name for name in os.listxattr(folder) if name.startswith(_ATTRIBUTE)):
            post = _decoded(os.getxattr(folder, name), f"the attribute {name} of {folder}")
            yield folder / POSTS / (name.removeprefix(_ATTRIBUTE) + _MARK), post
    except (PermissionError, *paths.ABSENT):
        pass
    except OSError as error:
        if error.errno not in (errno.ENOTSUP, errno.ENODATA):
            raise


def is_mark(claim: Path) -> bool:
    return claim.suffix == _MARK


def proofs_beside(claim: Path) -> set[bytes]:
    """Return what its cluster is known to have, and have its watcher keep that current."""
    with suppress(OSError):
        if is_mark(claim):  # Its watcher posts wherever it finds a hidden folder.
            _make_board(claim.parents[1])
        os.close(os.open(claim.with_name("asked"), os.O_CREAT | os.O_EXCL, 0o644))
    with suppress(OSError):
        data = claim.with_suffix(".sent").read_bytes()
        return {data[at : at + _DIGEST_BYTES] for at in range(0, len(data), _DIGEST_BYTES)}
    return set()


def locked_proofs(claim: Path, cluster: str, sought: Iterable[bytes]) -> set[bytes]:
    """Return those that its watcher shows as locks."""
    with suppress(OSError), closing(Board(claim.parents[1])) as board:
        if any(board.between(0, _CLAIMS_FROM)):
            return {proof for proof in sought if board.has(_proof_number(cluster, proof))}
    return set()


def is_renewed(claim: Path, post: Post) -> bool:
    """Return whether its watcher has just been running."""
    if any(one.cluster == key_of(post.cluster) for one in _locked_in(claim.parents[1]).values()):
        return True
    status = None if claim.name.endswith(_LOCKED) else paths.stat_of(claim)
    return bool(status and time.time() - status.st_mtime < STOPPED_S)


def take_down(claim: Path) -> None:
    """End a claim. Another user's is ended only for this one, and until its watcher renews it.

    Raises OSError for a mark that this user can't remove.
    """
    if is_mark(claim):
        return os.removexattr(claim.parents[1], _ATTRIBUTE + claim.stem)
    try:
        for path in claim, claim.with_suffix(".sent"):
            path.unlink(missing_ok=True)
    except PermissionError:
        with suppress(*paths.ABSENT):
            _publish(_ending_of(claim), b"%d" % claim.stat().st_mtime_ns)


def _ending_of(claim: Path) -> Path:
    return claim.with_name(f"{claim.name}.ended-{os.geteuid()}")


def _is_ended(claim: Path) -> bool:
    """Anybody may write beside it, so only this user's own word counts."""
    status = paths.stat_of(ending := _ending_of(claim), follow_links=False)
    is_own = bool(status and status.st_uid == os.geteuid())
    return is_own and ending.read_bytes() == b"%d" % claim.stat().st_mtime_ns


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
        self._told: dict[Path, Sequence[bytes]] = {}
        self._boards: dict[Path, Board] = {}  # Of the folders that it can't write to.
        self._marked: dict[Path, tuple[object, bool]] = {}  # With their stamps, and whether that worked.
        self._mark, self._looked_s = _new_mark(post), 0.0
        self.unposted: dict[Path, str] = {}  # The folders in which its claim wouldn't outlast it, and why.

    def close(self) -> None:
        self._unlock(list(self._boards))

    def mark(self, stamps: Mapping[Path, object]) -> list[Path]:
        """Mark these inner folders, and again when they change. Return those that take no mark."""
        before, now_s = self._marked, time.monotonic()
        self._marked = {
            folder: old
            if (old := before.get(folder)) and old[0] == stamp
            else (stamp, _mark(folder, _ATTRIBUTE + self._post.cluster, self._mark))
            for folder, stamp in stamps.items()
        }
        if is_due := now_s >= self._looked_s + TOUCH_S:
            self._looked_s = now_s
        for folder, (_, is_marked) in self._marked.items():
            if is_marked and (is_due or folder not in before):  # A reader may have just this folder.
                with suppress(OSError):
                    posted_in(folder)
        return [folder for folder, (_, is_able) in self._marked.items() if not is_able]

    def keep_up(
        self, watched: Collection[Path], inner: Iterable[Path], proofs_in: Callable[[Path], Sequence[bytes]]
    ) -> None:
        """Post in each of these real folders, and say there what has been sent, if anybody has asked."""
        unwritable = dict[Path, set[str]]()  # With the names in their hidden ones.
        before, unposted = self.unposted, dict[Path, str]()
        for folder in {*watched, *inner}:
            names = set[str]()
            try:
                names = {path.name for path in paths.listed(folder / POSTS)}
                self._renew(folder, names)
                if "asked" in names:
                    self._tell(folder, proofs_in(folder), names)
                elif self._name.replace(".claim", ".sent") not in names:  # It takes its room now.
                    self._tell(folder, (), names)
            except paths.ABSENT:
                pass  # Scans report a missing folder.
            except OSError as error:
                if error.errno in _UNWRITABLE:
                    unwritable[folder] = names
                if not (self._is_posted(names) or self._is_marked(folder)):
                    unposted[folder] = str(error.strerror)
                elif folder in before and (names or folder in watched):  # Inner marks may be thousands.
                    self._on_note(f"{folder}: another watcher has posted this one's claim there")
        self.unposted = unposted
        if unposted and not before:
            folder = min(unposted)
            self._on_note(
                f"{folder / POSTS}: {unposted[folder]}, so this watcher's claim is NOT posted. If another "
                "cluster's watcher has --remove-sent there, files can be lost to this cluster: have that "
                "run beside this one on one machine, until this one says that its claim is posted"
            )
        locked = self._to_lock(unwritable, watched)
        self._unlock(self._boards.keys() - locked)
        for folder in locked:
            self._lock(folder, _in_turn(proofs_in(folder)) if "asked" in unwritable[folder] else ())

    def _is_posted(self, names: set[str]) -> bool:
        return self._name in names or key_of(self._post.cluster) + _LOCKED in names

    def _is_marked(self, folder: Path) -> bool:
        with suppress(OSError):
            return any(key_of(one.cluster) == key_of(self._post.cluster) for _, one in _marks_of(folder))
        return False

    def _to_lock(self, folders: Mapping[Path, set[str]], watched: Collection[Path]) -> Collection[Path]:
        """Each takes a descriptor, and uploads need those too.

        A watcher that sees only an inner folder makes a hidden one there, which then comes before the rest.
        """

        def need(folder: Path) -> tuple[bool, bool, bool, int]:
            names, changed_ns = folders[folder], 0
            with suppress(OSError):
                changed_ns = folder.stat().st_mtime_ns
            return folder in watched, bool(names) and not self._is_posted(names), "asked" in names, changed_ns

        most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        return folders if len(folders) <= most else nlargest(most, folders, need)

    def _lock(self, folder: Path, proofs: Iterable[bytes]) -> None:
        with suppress(OSError):
            if folder in self._boards and not self._boards[folder].is_in_place():
                self._unlock([folder])
            if folder not in self._boards:
                self._boards[folder] = Board(folder)
            numbers = {_proof_number(self._post.cluster, proof) for proof in proofs}
            self._boards[folder].show({_claim_number(self._post), *numbers})

    def _unlock(self, folders: Iterable[Path]) -> None:
        for folder in folders:
            self._boards.pop(folder).close()

    def _renew(self, folder: Path, names: set[str]) -> None:
        board, now_s = folder / POSTS, time.monotonic()
        if self._name not in names or folder not in self._touched_s:
            _make_board(folder)
            data, own = msgspec.json.encode(self._post), board / self._name
            if self._name not in names or own.read_bytes() != data:  # A full disk mustn't fail a restart.
                _publish(own, data)
            if "name" not in names:
                _publish(board / "name", os.urandom(8))
        elif now_s < self._touched_s[folder] + TOUCH_S:
            return
        os.utime(board / self._name, follow_symlinks=False)
        self._touched_s[folder] = now_s
        with suppress(OSError):  # Whoever removes files says so.
            posted_in(folder)

    def _tell(self, folder: Path, proofs: Sequence[bytes], names: set[str]) -> None:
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
        for folder in *self._marked, *self._touched_s:
            with suppress(OSError):
                os.removexattr(folder, _ATTRIBUTE + self._post.cluster)


def _turn() -> int:
    return int(time.monotonic()) // TURN_S


def _in_turn(proofs: Sequence[bytes]) -> Sequence[bytes]:
    """Return those to lock now.

    The first stay, since a short file is sent again before it goes. The rest take turns, in case those never
    go. Shares overlap by one, so that a file's two proofs come together in some share.
    """
    share = LOCKED_PROOFS // 2
    firsts = range(share - 1, max(share, len(proofs) - 1), share - 1)
    first = firsts[_turn() % len(firsts)]
    return [*proofs[:share], *proofs[first : first + share]]


def _mark(folder: Path, name: str, data: bytes) -> bool:
    """Return whether the folder has the mark. Setting it changes the folder's stamp."""
    try:
        if name not in os.listxattr(folder) or os.getxattr(folder, name) != data:
            os.setxattr(folder, name, data)
    except OSError:
        return False
    return True


def _make_board(folder: Path) -> None:
    with suppress(FileExistsError):
        (board := folder / POSTS).mkdir()
        board.chmod(0o777 | stat.S_ISVTX)  # Another cluster's watcher may be allowed only to read.
        durable.sync_folder(folder)


def _publish(path: Path, data: bytes) -> None:
    with durable.writing(path) as file:
        os.fchmod(file.fileno(), 0o644)  # Whatever the umask.
        file.write(data)
