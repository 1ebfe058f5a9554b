"""The folders that this machine may serve to NFS writers, who keep no file open on it.

A writer outlasts a restart of its server, during which nothing is exported. So a folder stays among them
until this process ends.
"""

import os
import re
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from math import inf
from pathlib import Path

from hypersum.paths import ABSENT, listed, unescaped_path

PORT = 2049
LOOK_S = 0.5  # Listing the sockets takes milliseconds, which is too long for every file.
_LISTENING = "0A"


class Server:
    def __init__(self, root: Path = Path("/")) -> None:
        self._root, self._looked_s = root, -inf
        self._folders = frozenset[Path]()

    def folders(self) -> frozenset[Path]:
        """A server that runs though no table has an export is another container's, or outside the kernel."""
        if (now_s := time.monotonic()) - self._looked_s >= LOOK_S:
            try:
                exports = list(self._exports())
            except OSError:  # A table that can't be read may have any folder.
                exports = [(Path("/"), True)] * (self._runs_in_the_kernel() or self._listens())
            if exports:
                # Links in their paths aren't followed, since that asks the export's disk, which may hang.
                self._folders |= {folder for folder, is_writable in exports if is_writable}
            elif self._runs_in_the_kernel() or self._listens():
                self._folders |= {Path("/")}
            self._looked_s = now_s
        return self._folders

    def _text(self, name: str | Path) -> str:
        with suppress(*ABSENT):
            return os.fsdecode((self._root / name).read_bytes())
        return ""

    def _exports(self) -> Iterator[tuple[Path, bool]]:
        """Yield those that are in force, and those that will be once the server has started."""
        names: list[str | Path] = ["var/lib/nfs/etab", "etc/exports"]
        names += listed(self._root / "etc/exports.d", "*.exports")
        for name in names:
            text = re.sub(r"(?<!\S)#.*", "", self._text(name)).replace("\\\n", " ")
            for quoted, plain, options in re.findall(r'(?m)^[ \t]*(?:"(/[^"\n]*)"|(/\S*))(.*)', text):
                yield unescaped_path(quoted or plain), bool(re.search(r"\brw\b", options))

    def _runs_in_the_kernel(self) -> bool:
        """Both numbers are of the whole machine. Older kernels hide the first from a container."""
        with suppress(OSError):
            threads = re.search(r"(?m)^th (\d+)", self._text("proc/net/rpc/nfsd"))
            found = threads or re.match(r"(\d+)", self._text("sys/module/nfsd/refcnt"))
            return bool(found and int(found[1]))
        return True  # They exist only where the server is loaded.

    def _listens(self) -> bool:
        for name in "proc/net/tcp", "proc/net/tcp6":
            with suppress(OSError), (self._root / name).open() as table:
                for _, address, _, state, *_ in map(str.split, islice(table, 1, None)):
                    if state != _LISTENING:
                        break  # Those come first.
                    if address.endswith(f":{PORT:04X}"):
                        return True
        return False


SERVER = Server()
