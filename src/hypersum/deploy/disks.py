"""A machine with several disks as one service: a node for each, and one more for the catalog.

Each node is a process of its own, so a disk that fails or hangs stops no other. This process never touches
a disk. It starts a node again whenever that ends. See journal/many-disks.md.
"""

import logging
import os
import select
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

from hypersum.deploy.service import notify_ready
from hypersum.errors import HypersumError
from hypersum.etcd.process import TETHER
from hypersum.protocol.api.nodes import Member, Role
from hypersum.protocol.config import ClusterConfig
from hypersum.store import durable

log = logging.getLogger(__name__)

GONE = Path("-")  # In the place of a disk that has been taken out, so that the later ones keep their ports.
PLACE_FILE = "place"
LAST_PORT = 65535
POLL_S, STOP_S = 0.2, 10.0
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 30.0  # Before a node is started again.


@dataclass(frozen=True)
class Part:
    """One node of a service."""

    place: int  # It has the service's nth port, from 0.
    folder: Path
    address: str
    id: str
    cores: int
    role: Role


def parts_of(config: ClusterConfig, me: Member, folders: Sequence[Path], catalog: Path | None) -> list[Part]:
    """Return the nodes that share out `me`. The first has its address and id, and the rest the next ports."""
    if me.control and not catalog:
        raise HypersumError(
            f"{me.address} is a control node, whose catalog must outlast any one of these disks: "
            "add --catalog-dir, with a folder on another"
        )
    if catalog and not me.control:
        raise HypersumError(f"{me.address} is no control node, and keeps no catalog: leave out --catalog-dir")
    if len(folders) < 2 or {*folders} == {GONE}:
        raise HypersumError(
            "a service needs two disks or more: give --dir for each, or leave out --catalog-dir"
        )
    every = [*filter(None, [catalog]), *folders]
    present = {place: folder.absolute() for place, folder in enumerate(every) if folder != GONE}
    if (most := Counter(present.values()).most_common(1)[0])[1] > 1:
        raise HypersumError(f"{most[0]} is given twice: each node needs a folder of its own")
    host, _, first = me.address.rpartition(":")
    of_etcd = {port for one in config.control for port in (one.etcd_client_port, one.etcd_peer_port)}
    later = (port for port in count(int(first) + 1) if port not in of_etcd)
    if (ports := [int(first), *(next(later) for _ in every[1:])])[-1] > LAST_PORT:
        raise HypersumError(f"--address {me.address}: {len(every)} nodes need a lower port")
    addresses = [f"{host}:{port}" for port in ports]
    if taken := [one for one in config.control if one.address in addresses[1:]]:
        raise HypersumError(f"a disk would have the address of control node {taken[0].id}: give another port")
    each, spare = divmod(me.cores, len(present))
    return [
        Part(
            place,
            folder,
            addresses[place],
            addresses[place] if me.id == me.address else me.id + f"-{place}" * bool(place),
            max(1, each + (at >= len(present) - spare)),
            "catalog" if catalog and not place else "disk",
        )
        for at, (place, folder) in enumerate(present.items())
    ]


def keep_place(folder: Path, place: int) -> None:
    """Refuse a folder that has served at another place. It would take another disk's id and address."""
    with suppress(FileNotFoundError, ValueError):
        if (before := int((folder / PLACE_FILE).read_bytes())) != place:
            raise HypersumError(
                f"{folder} was this service's folder number {before + 1}, and is now number {place + 1}: "
                f"keep their order, with `--dir -` for a disk that has gone. "
                f"To move it, delete its file `{PLACE_FILE}`"
            )
        return
    durable.make_folder(folder)
    with suppress(OSError), durable.writing(folder / PLACE_FILE) as file:  # A full disk serves all the same.
        file.write(b"%d\n" % place)


@dataclass
class _Child:
    part: Part
    words: Sequence[str]  # Of its command, after those that name it.
    process: subprocess.Popen[bytes] | None = None
    has_listened: bool = False
    has_ended: bool = False
    due_s: float = 0
    pause_s: float = SHORTEST_PAUSE_S
    told: socket.socket = field(default_factory=lambda: socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))

    def __post_init__(self) -> None:
        self.told.bind(
            ""
        )  # The kernel names it. The node says there that it listens, as it would to systemd.

    def fileno(self) -> int:
        return self.told.fileno()

    def keep_running(self) -> None:
        part, now_s = self.part, time.monotonic()
        if self.process and (status := self.process.poll()) is not None:
            if now_s > self.due_s + LONGEST_PAUSE_S:
                self.pause_s = SHORTEST_PAUSE_S
            log.error(
                "the node of %s ended with %d, and starts again in %g s", part.folder, status, self.pause_s
            )
            self.process, self.has_ended, self.due_s = None, True, now_s + self.pause_s
            self.pause_s = min(2 * self.pause_s, LONGEST_PAUSE_S)
        if not self.process and now_s >= self.due_s:
            own = "--dir", part.folder, "--address", part.address, "--id", part.id, "--cores", part.cores
            node = sys.executable, "-m", "hypersum", "node", *own, "--part", f"{part.role}:{part.place}"
            command = sys.executable, "-c", TETHER, os.getpid(), *node, *self.words
            told = {"NOTIFY_SOCKET": "@" + self.told.getsockname()[1:].decode()}
            self.process = subprocess.Popen(list(map(str, command)), env=os.environ | told)
            self.due_s = now_s


def serve(parts: Sequence[Part], words: Sequence[str]) -> None:
    """Keep these nodes running until SIGTERM or SIGINT. Each gets the `words` as further options.

    The service is ready once its catalog's node and a disk's listen. It fails if either can't at first.
    """
    children, signals = [_Child(part, words) for part in parts], list[int]()
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda number, _: signals.append(number))
    kinds = [[one for one in children if one.part.role == role] for role in {part.role for part in parts}]
    try:
        while not signals:
            for child in children:
                child.keep_running()
            for child in select.select(children, [], [], POLL_S)[0]:
                child.has_listened = bool(child.told.recv(64))
            if not (awaited := [kind for kind in kinds if not any(one.has_listened for one in kind)]):
                notify_ready()
            for kind in (kind for kind in awaited if all(one.has_ended for one in kind) and not signals):
                folders = ", ".join(str(one.part.folder) for one in kind)
                raise HypersumError(f"no node could start on {folders}: the lines above say why")
    finally:
        _stop([child.process for child in children if child.process])


def _stop(processes: Sequence[subprocess.Popen[bytes]]) -> None:
    """One that waits for a hung disk is left to its tether."""
    for process in processes:
        process.terminate()
    give_up_s = time.monotonic() + STOP_S
    for process in processes:
        with suppress(subprocess.TimeoutExpired):
            process.wait(max(0, give_up_s - time.monotonic()))
