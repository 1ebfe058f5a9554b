"""A tap's *recorder*: tcpdump, run so that it counts no frame twice, overwrites no file and outlasts a
full disk.

The records of two writers both count, so locks allow one recorder for an interface, and one for a folder.
tcpdump holds them too, so they last as long as it can write.
"""

import fcntl
import os
import pwd
import secrets
import shlex
import socket
import stat
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path

from hypersum.deploy import own_addresses
from hypersum.deploy.pauses import Moment, write_pause
from hypersum.deploy.tcpdump import Tcpdump
from hypersum.errors import HypersumError
from hypersum.paths import is_dir
from hypersum.tap.disk import room

LOCKS = Path("/run")
BUFFER_KIB = 32 << 10  # For bursts. libpcap's default is 2 MiB.
LOOK_S = 0.25  # Between looks at whether tcpdump writes,
ROOM_S = 0.05  # and at whether there is room again.
LOOKS_FOR_SOCKETS = 20  # After so many of the first, it looks at which addresses upload.
MOST_ADDRESSES = 64  # In the filter. The kernel refuses one with 200 of IPv6.
# A filter that reads past a frame's end drops the frame, even under `not`. So these first make sure that it
# is long enough for its ports. Uploads always are, and have no IP options.
OWN_IPV4, OWN_IPV6 = "greater 40 and ip host {} and ip[0] & 15 = 5", "greater 60 and ip6 host {}"


@dataclass(frozen=True)
class Recorder:
    """What to capture, and where to."""

    interface: str
    folder: Path
    user: str  # Owns the files. Linux tells only the owner whether one is still open.
    ports: tuple[int, ...]  # That this machine's uploads go to.
    snap_bytes: int
    rotate_s: int

    def check(self) -> None:
        """Raise unless this machine has the interface, the folder and the user."""
        self._index()
        if not is_dir(self.folder):
            raise HypersumError(f"{self.folder}: there is no such folder: mount its disk, or make it")
        try:
            uid = pwd.getpwnam(self.user).pw_uid
        except KeyError:
            raise HypersumError(f"there is no user {self.user!r}: make it, or give --user") from None
        # tcpdump makes its first file as root, so it would seem to work, and then end at every rotation.
        folder = self.folder.stat()
        if folder.st_uid != uid or ~folder.st_mode & stat.S_IRWXU:
            remedy = shlex.join(["install", "-d", "-o", self.user, "-m", "700", str(self.folder)])
            raise HypersumError(
                f"{self.folder}: it must be {self.user}'s, and writable: mount its disk, or run `{remedy}`"
            )
        with self._as_user():
            if not os.access(self.folder, os.W_OK | os.X_OK, effective_ids=True):
                raise HypersumError(
                    f"{self.folder}: {self.user} can't write there: open the folders above it to that user, "
                    "or mount its disk for writing"
                )

    def run(self, on_note: Callable[[str], None]) -> int:
        """Record until tcpdump ends of itself, and return its status. It raises if another recorder runs."""
        self.check()
        if os.geteuid():
            raise HypersumError(f"recording needs root, which tcpdump then gives up for {self.user}")
        folder, network = self.folder.stat(), Path("/proc/self/ns/net").stat()
        locks = (
            _hold(f"interface-{network.st_ino}-{self._index()}", f"the interface {self.interface}"),
            # Release 0.10.0 locks the name alone, which other networks may have too.
            _hold(socket.if_indextoname(self._index()), f"the interface {self.interface}", fcntl.LOCK_SH),
            _hold(f"folder-{folder.st_dev}-{folder.st_ino}", f"into {self.folder}"),
        )
        uploading = list(own_addresses.connected_to(self.ports))
        now, missed_since = partial(Moment.now, self._index()), None
        while True:
            self._wait_for_room(on_note)
            self.check()
            addresses = [*dict.fromkeys((*uploading, *own_addresses.assigned()))][:MOST_ADDRESSES]
            words = self.tcpdump(addresses)
            ending = words[words.index("-w") + 1].rpartition("-")[2]
            tcpdump = Tcpdump(words, self.folder, ending, locks, on_note, now)
            try:
                tcpdump.begin()
                if missed_since and self._tell_of_pause(missed_since, now(), on_note):
                    missed_since = None
                cause = self._follow(tcpdump, addresses, uploading)
            finally:
                status = tcpdump.end()
            if not (cause or tcpdump.lacked_room):
                return status
            missed_since = missed_since or tcpdump.written
            on_note(f"{self.folder}: {cause or 'no file could be begun'}, so tcpdump is started again")
            time.sleep(LOOK_S)

    def _tell_of_pause(self, since: Moment, until: Moment, on_note: Callable[[str], None]) -> bool:
        """Return whether that worked. Otherwise the disk is full again, and the pause goes on."""
        path = self.folder / f"{self.interface}-pause-{secrets.token_hex(6)}.pcapng"
        try:
            with self._as_user():
                write_pause(path, since, until)
        except OSError as error:
            on_note(f"{path}: {error.strerror}, so readers are not yet told of the missing packets")
            return False
        return True

    def _follow(self, tcpdump: Tcpdump, addresses: Sequence[str], uploading: list[str]) -> str:
        """Return why it must be started again, or "" once it has ended. `uploading` gains any new address."""
        for look in count(1):
            if not (is_writing := tcpdump.is_writing()):
                return "" if is_writing is None else "packets could not be written, and are lost"
            if room.shows_no_room(self.folder) and self._is_full():
                return "its disk has filled"
            if look % LOOKS_FOR_SOCKETS == 0:
                own = [*dict.fromkeys(own_addresses.connected_to(self.ports))][:MOST_ADDRESSES]
                if new := [address for address in own if address not in addresses]:
                    uploading[:] = [*dict.fromkeys((*own, *uploading))][:MOST_ADDRESSES]
                    return f"uploads come from {new[0]}, which the filter lacks"
            time.sleep(LOOK_S)
        return ""

    def _wait_for_room(self, on_note: Callable[[str], None]) -> None:
        """On a full disk tcpdump would only make empty files, until the folder can't grow either."""
        if self._is_full():
            began_s = time.monotonic()
            on_note(f"{self.folder}: its disk is full, so NOTHING IS RECORDED until there is room")
            # By this empty file the watcher knows that the one before it is finished, and may make room.
            empty = self.folder / f"{self.interface}-{secrets.token_hex(6)}.pcap"
            while self._is_full():
                with suppress(OSError), self._as_user():
                    empty.open("xb").close()
                time.sleep(ROOM_S)
            on_note(f"{self.folder}: there is room again, after {time.monotonic() - began_s:.0f} s")

    def _is_full(self) -> bool:
        with self._as_user():
            return room.refuses_a_file(self.folder)

    @contextmanager
    def _as_user(self) -> Iterator[None]:
        """Root has blocks and rights that tcpdump gives up."""
        if os.geteuid() or not (user := pwd.getpwnam(self.user)).pw_uid:
            yield
            return
        group, groups = os.getegid(), os.getgroups()
        try:
            os.initgroups(user.pw_name, user.pw_gid)
            os.setegid(user.pw_gid)
            os.seteuid(user.pw_uid)
            yield
        finally:
            os.seteuid(0)
            os.setegid(group)
            os.setgroups(groups)

    def tcpdump(self, addresses: Iterable[str]) -> list[str]:
        """Return a command for one run of tcpdump, which leaves out the uploads from these addresses.

        tcpdump overwrites a file whose name it uses again. One run never does, since it begins a file only
        `rotate_s` after the time in the last one's name, even if the clock goes back. A random word in the
        names keeps the runs apart.
        """
        start = str(self.folder / self.interface).replace("%", "%%")
        hosts = " or ".join(f"({(OWN_IPV6 if ':' in own else OWN_IPV4).format(own)})" for own in addresses)
        ports = " or ".join(f"tcp port {port}" for port in self.ports)
        return [
            *("tcpdump", "-i", self.interface, "-Z", self.user, "-s", str(self.snap_bytes)),
            *("-B", str(BUFFER_KIB), "-U", "-G", str(self.rotate_s)),
            *("-w", f"{start}-%Y%m%dT%H%M%SZ-{secrets.token_hex(6)}.pcap"),
            # By the port alone, anybody's traffic could hide there.
            *([f"not (({hosts}) and ({ports}))"] if hosts else []),
        ]

    def _index(self) -> int:
        """An interface may have other names, or be renamed. `any` is refused, as it repeats frames."""
        try:
            return socket.if_nametoindex(self.interface)
        except OSError:
            raise HypersumError(f"there is no interface {self.interface!r}: `ip link` lists them") from None


def _hold(name: str, what: str, kind: int = fcntl.LOCK_EX) -> int:
    # AppArmor closes an inherited file that the profile doesn't allow, and Debian's allows tcpdump any .pcap.
    descriptor = os.open(LOCKS / f"hypersum-{name}.lock.pcap", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        raise HypersumError(f"another writer records {what}, and both would count: stop it first") from None
    return descriptor
