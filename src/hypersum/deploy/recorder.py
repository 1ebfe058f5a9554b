"""A tap's *recorder*: tcpdump, started so that it counts no frame twice and overwrites no file.

The records of two writers both count, so locks allow one recorder for an interface, and one for a folder.
tcpdump itself holds them, so they last exactly as long as it can write.
"""

import fcntl
import json
import os
import pwd
import secrets
import shlex
import socket
import stat
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from hypersum.errors import HypersumError
from hypersum.paths import is_dir

LOCKS = Path("/run")
BUFFER_KIB = 32 << 10  # For bursts. libpcap's default is 2 MiB.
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
        self._kernel_name()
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

    def run(self) -> NoReturn:
        """Take the locks, and become tcpdump. It raises if another recorder runs."""
        self.check()
        if os.geteuid():
            raise HypersumError(f"recording needs root, which tcpdump then gives up for {self.user}")
        folder = self.folder.stat()
        _hold(self._kernel_name(), f"the interface {self.interface}")
        _hold(f"folder-{folder.st_dev}-{folder.st_ino}", f"into {self.folder}")
        try:
            os.execvpe("tcpdump", self.tcpdump(own_addresses()), os.environ | {"TZ": "UTC"})
        except FileNotFoundError:
            raise HypersumError("tcpdump is not installed: install it, or put it on PATH") from None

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

    def _kernel_name(self) -> str:
        """An interface may have other names too. `any` is refused, since it has a bridged frame twice."""
        try:
            return socket.if_indextoname(socket.if_nametoindex(self.interface))
        except OSError:
            raise HypersumError(f"there is no interface {self.interface!r}: `ip link` lists them") from None


def own_addresses() -> list[str]:
    """Return this machine's addresses on all interfaces, since a mirror may carry another one's traffic."""
    done = subprocess.run(["ip", "-json", "address"], capture_output=True, check=False)
    if done.returncode:
        raise HypersumError(f"`ip address` failed: {done.stderr.decode(errors='replace').strip()}")
    return sorted({own["local"] for link in json.loads(done.stdout) for own in link.get("addr_info", ())})


def _hold(name: str, what: str) -> None:
    # AppArmor closes an inherited file that the profile doesn't allow, and Debian's allows tcpdump any .pcap.
    descriptor = os.open(LOCKS / f"hypersum-{name}.lock.pcap", os.O_RDWR | os.O_CREAT, 0o600)
    os.set_inheritable(descriptor, True)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise HypersumError(f"another writer records {what}, and both would count: stop it first") from None
