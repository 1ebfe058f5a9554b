"""The state folder, in which a user's watchers keep their ledgers and know of each other.

cluster-C-D            Empty. D is a digest of the cluster C's authority, or token and addresses
ledger-C-T.sqlite      The ledger of the tap whose name has the digest T
ledger-C-T.holds       A second copy of what holds its sign-offs
watcher-C-W.json       The `Claim` of the watcher W
watcher-W.lock         Locked at byte 0 while that runs, and at a tap's byte while it is *blind* for that tap
name                   A random name, by which clusters know this folder's ledgers
watch-N.sqlite         An earlier release's notes, which claim every folder: see `old_notes.py`
ended-watch-N          Empty. A watcher has taken those notes' place, or the operator has ended their claim
ended-mark-M           Empty. The operator has ended the mark with the digest M, which this user can't remove

A watcher is blind while a day may be held by something that the ledger lacks: a folder that it can't read, or
a change that it can't store. A lock shows that even on a full disk. Its time is that of the last scan.
"""

import os
import socket
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from hypersum import paths
from hypersum.protocol.config import ClientConfig
from hypersum.store import durable
from hypersum.tap.disk.byte_locks import lock_byte, lock_within
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.disk.listing import is_folder
from hypersum.tap.disk.mounts import identity_of

JUST_S = 10.0  # Twice the longest pause between scans.
KEPT_SUCCEEDED = 16
_MACHINE_ID = Path("/etc/machine-id")


def state_folder() -> Path:
    """Return the folder in which this user's commands keep what must outlast them."""
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "hypersum"


def host_digest() -> str:
    """Return a name for this machine, which may share its home folder with others."""
    machine = b""
    with suppress(OSError):
        machine = _MACHINE_ID.read_bytes()
    return digest_of((machine, socket.gethostname()))


def signer_id() -> str:
    """Return the name by which clusters know this folder's ledgers. A cloned machine's have another."""
    return digest_of((own_name(), host_digest()))


def own_name() -> str:
    """Return a name for this folder that outlasts a container's host name."""
    with suppress(OSError):
        return digest_of((state_folder() / "name").read_bytes())
    return digest_of((host_digest(), state_folder()))


def digests_of(config: ClientConfig) -> tuple[str, str]:
    """Return two names of a cluster. Either outlasts the replacement of the other."""
    return digest_of(config.ca_certificate), digest_of((config.token, sorted(config.addresses)))


def cluster_of(config: ClientConfig) -> str:
    """Return the name under which this folder knows a cluster. A watcher needs it while that is down, too."""
    return cluster_known_by(*digests_of(config))


def cluster_known_by(authority: str, access: str) -> str:
    """Return the same for a cluster's `digests_of`."""
    for digest in authority, access:
        with suppress(OSError):  # Reading a ledger will say so.
            for path in sorted(paths.listed(state_folder(), f"cluster-*-{digest}")):
                return path.name.split("-")[1]
    return authority


def ledger_path(cluster: str, tap: str) -> Path:
    """Return where a tap's ledger is, or will be."""
    return state_folder() / f"ledger-{cluster}-{digest_of(tap)}.sqlite"


def claim_path(cluster: str, watcher: str) -> Path:
    return state_folder() / f"watcher-{cluster}-{watcher}.json"


def has_ledger(cluster: str, tap: str) -> bool:
    """Return whether a watcher may have begun a ledger for the tap."""
    with suppress(OSError):  # Opening it says why.
        return any(paths.exists(ledger_path(cluster, tap).with_suffix(one)) for one in (".sqlite", ".holds"))
    return True


def has_old_notes() -> bool:
    """Return whether a watcher of an earlier release has left notes: see `old_notes.py`."""
    with suppress(OSError):
        return any(paths.listed(state_folder(), "watch-*"))
    return False


def is_running(watcher: str) -> bool:
    """Return whether a watcher may be running."""
    return _may_be_locked(state_folder() / f"watcher-{watcher}.lock", 0)


def has_just_listed(watcher: str) -> bool:
    """Return whether a watcher runs, and has just told its ledgers of all that it can see."""
    return abs(time.time() - _listed_s(watcher)) < JUST_S and is_running(watcher)


def _listed_s(watcher: str) -> float:
    status = paths.stat_of(state_folder() / f"watcher-{watcher}.lock")
    return status.st_mtime if status else 0


def is_known(watcher: str) -> bool:
    """Return whether a watcher has run with this state folder."""
    return paths.exists(state_folder() / f"watcher-{watcher}.lock")


def _may_be_locked(path: Path, byte: int) -> bool:
    try:
        with path.open("rb") as file:
            return bool(lock_within(file.fileno(), byte))
    except OSError as error:
        return not isinstance(error, paths.ABSENT)


class Claim(msgspec.Struct, frozen=True):
    """A watcher's word that its cluster is to get these folders' files. It stands while that is stopped."""

    folders: frozenset[bytes] = frozenset([b"/"])  # Real paths. One that can't be read may have any.
    client_file: bytes = b""
    taps: frozenset[str] = frozenset()
    places: frozenset[str] = frozenset()  # What the folders are, under any path: see `identity_of`.
    until_archived: bool = False  # Its cluster needs a file until an archive has it.
    # Release 0.10.0 noted none of these.
    tap: str | None = None  # Its `--tap`, or "".
    host: str = ""
    names: frozenset[str] = frozenset()  # By which a cluster knows the folders that it was given.
    is_succeeded: bool = False  # The operator has given its paths to new folders, so no day waits for it.

    @property
    def paths(self) -> list[Path]:
        return [Path(os.fsdecode(folder)) for folder in self.folders]

    def has(self, folder: Path) -> bool:
        """Whether a real folder is, or lies in, one of them."""
        return any(map(folder.is_relative_to, self.paths))

    def overlaps(self, other: "Claim") -> bool:
        """Whether the two have a folder in common."""
        is_nested = any(map(self.has, other.paths)) or any(map(other.has, self.paths))
        return is_nested or not self.places.isdisjoint(other.places)

    def reaches(self, folder: Path) -> bool:
        """Whether it `has` a folder by this path or another, as after a renaming or through a mount."""
        return self.has(folder) or not self.places.isdisjoint(places_of([folder, *folder.parents]))

    def covers(self, other: "Claim") -> bool:
        """Whether it has all the other's folders. In another container the same path may be another one."""
        if not all(map(self.has, other.paths)):
            return False
        return other.places <= self.places | places_of(other.paths)


def places_of(folders: Iterable[Path]) -> frozenset[str]:
    """Return the identities of those that can be asked about."""
    places = set[str]()
    for folder in folders:
        with suppress(OSError):
            places.add(identity_of(folder))
    return frozenset(places)


def _claim_in(path: Path) -> Iterator[tuple[str, str, Claim]]:
    _, cluster, watcher = path.stem.split("-", 2)
    try:
        yield cluster, watcher, msgspec.json.decode(path.read_bytes(), type=Claim)
    except (OSError, ValueError) as error:
        if not isinstance(error, paths.ABSENT):
            yield cluster, watcher, Claim()


def claims() -> Iterator[tuple[str, str, Claim]]:
    """Yield each watcher's cluster, name and claim. Raises OSError if the folder can't be listed."""
    # A claim is written before the one that it replaces is removed. If both are missed, names change.
    before, found = None, list[tuple[str, str, Claim]]()
    while (listed := paths.listed(state_folder(), "watcher-*-*.json")) != before:
        before, found = listed, [one for path in listed for one in _claim_in(path)]
    yield from found
    for path in {one.with_suffix(".sqlite") for one in paths.listed(state_folder(), "watch-*")}:
        if not paths.exists(path.with_name(f"ended-{path.stem}")):
            from hypersum.tap.old_files import digests_in

            yield cluster_known_by(*digests_in(path)), path.stem, Claim()


def rivals(cluster: str) -> Iterator[tuple[str, str, Claim, dict[str, Claim]]]:
    """Yield the `claims` of other clusters, each with those of this one that it overlaps, by watcher.

    A tap that has shared a spool with another cluster goes on sharing it, wherever the spool is moved.
    """
    found = list(claims())
    own = {watcher: claim for other, watcher, claim in found if other == cluster}
    for other, watcher, claim in found:
        if other != cluster:
            yield other, watcher, claim, {name: one for name, one in own.items() if one.overlaps(claim)}


def withdraw(cluster: str, watcher: str) -> None:
    """Remove the claim of a watcher that has stopped."""
    if watcher.startswith("watch-"):
        (state_folder() / f"ended-{watcher}").touch()
    for path in claim_path(cluster, watcher), state_folder() / f"watcher-{watcher}.lock":
        path.unlink(missing_ok=True)


def make_way(cluster: str, stopped: Mapping[str, Claim]) -> None:
    """End the holds of these watchers, whose paths now lead to other folders, as in a container that is new.

    The last few are kept, so that the next watcher can tell the cluster whose place it takes.
    """
    for watcher in (in_order := sorted(stopped, key=_listed_s))[:-KEPT_SUCCEEDED]:
        withdraw(cluster, watcher)
    for watcher in in_order[-KEPT_SUCCEEDED:]:
        with durable.writing(claim_path(cluster, watcher), 0o600) as file:
            file.write(msgspec.json.encode(msgspec.structs.replace(stopped[watcher], is_succeeded=True)))


class Presence:
    """Shows other processes that a watcher runs, and what it claims."""

    def __init__(
        self,
        config: ClientConfig,
        tap: str | None,
        folders: list[Path],
        client_file: Path | None,
        *,
        until_archived: bool = False,
    ) -> None:
        self.cluster, self._config = cluster_of(config), config
        self.watcher = digest_of((host_digest(), self.cluster, tap, sorted(map(bytes, folders))))
        own_file = bytes(client_file.absolute()) if client_file else b""
        own = frozenset(map(bytes, folders))
        self.claim = Claim(
            own, own_file, frozenset(), places_of(folders), until_archived, tap or "", host_digest()
        )
        self._is_written, self._blind = False, set[str]()
        self._lock: int | None = None
        earlier = Claim(own)
        with suppress(OSError):
            earlier = next(
                (claim for _, name, claim in claims() if name == self.watcher and claim != Claim()), earlier
            )
        # The folders that it reached by links stay claimed, though no scan has found them yet.
        self.extend(filter(is_folder, earlier.paths), earlier.taps)

    def extend(self, folders: Iterable[Path], taps: Iterable[str], names: Iterable[str] = ()) -> None:
        """Claim more. If that can't be written, or somebody removes it, the next call writes it again."""
        before, folder = self.claim, state_folder()
        linked = [one for one in folders if not before.has(one)]
        self.claim = claim = msgspec.structs.replace(
            before,
            folders=before.folders | set(map(bytes, linked)),
            taps=before.taps | set(taps),
            places=before.places | places_of(linked),
            names=frozenset(names) or before.names,
        )
        lock = folder / f"watcher-{self.watcher}.lock"
        path = claim_path(self.cluster, self.watcher)
        was_written, self._is_written = self._is_written and claim == before, False
        with suppress(OSError):  # Writing a ledger will say so.
            if self._lock is not None and not paths.exists(lock):
                self.close()
            elif was_written and paths.exists(path):
                self._is_written = True
                return
            durable.make_folder(folder)
            if self._lock is None:
                self._lock = os.open(lock, os.O_RDWR | os.O_CREAT, 0o600)
                lock_byte(self._lock, 0)
                os.utime(self._lock, (0, 0))
            for digest in digests_of(self._config):
                (folder / f"cluster-{self.cluster}-{digest}").touch()
            with durable.writing(path, 0o600) as file:
                file.write(msgspec.json.encode(claim))
            self._is_written = True
            if not paths.exists(folder / "name"):
                with durable.writing(folder / "name", 0o600) as file:
                    file.write(os.urandom(8))
            # A container gets another name each time it is made.
            for cluster, watcher, other in list(claims()):
                is_replaced = (
                    cluster == self.cluster and claim.covers(other) and not watcher.startswith("watch-")
                )
                if is_replaced and watcher != self.watcher and not is_running(watcher):
                    withdraw(cluster, watcher)

    def succeed(self, notes: Iterable[str]) -> None:
        """End the claims of an earlier release's notes, if this watcher's own is there in their place."""
        with suppress(OSError):
            for name in notes if self._is_written else ():
                withdraw(self.cluster, name)

    def show_listed(self) -> None:
        """Call this once a scan's finds are stored, or shown as blindness."""
        if self._lock is not None:
            with suppress(OSError):
                os.utime(self._lock)

    def show_blind(self, tap: str, is_blind: bool) -> None:
        """Show the tap's other watchers whether this one is."""
        if self._lock is not None and is_blind != (tap in self._blind):
            with suppress(OSError):
                lock_byte(self._lock, self._byte_of(tap), is_held=is_blind)
                self._blind ^= {tap}

    def is_another_blind(self, tap: str) -> bool:
        """Return whether one of the tap's other watchers may be."""
        with suppress(OSError):
            locks = paths.listed(state_folder(), "watcher-*.lock")
            others = (path for path in locks if path.stem != f"watcher-{self.watcher}")
            return any(_may_be_locked(path, self._byte_of(tap)) for path in others)
        return False  # The ledger can't be read either, which holds every day.

    def _byte_of(self, tap: str) -> int:
        return 1 + int(digest_of((self.cluster, tap))[:12], 16)

    def close(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
        self._lock, self._is_written, self._blind = None, False, set()
