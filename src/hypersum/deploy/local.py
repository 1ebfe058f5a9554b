"""A cluster on this machine: real node processes, with TLS and tokens, that listen on loopback only."""

import contextlib
import fcntl
import os
import socket
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.deploy import setup
from hypersum.deploy.founding import OwnCalls
from hypersum.deploy.local_processes import (
    HOST,
    POLL_S,
    find_nodes,
    free_ports,
    has_ended,
    spawn,
    stop,
)
from hypersum.deploy.setup import CLIENT_FILE, CONFIG_FILE
from hypersum.errors import HypersumError
from hypersum.etcd import process as etcd_process
from hypersum.node.label import declare_new, has_served, read_label, remedies, word_in
from hypersum.node.tenure import are_one_place, place_of
from hypersum.paths import exists, real_path
from hypersum.protocol import api
from hypersum.protocol.config import (
    DEFAULT_CONTROL,
    CatalogKind,
    ClusterConfig,
    Control,
    Settings,
    load,
    save_secret,
    to_toml,
)
from hypersum.protocol.tls import Identity
from hypersum.store import durable

NODES_FILE = "cluster.json"
STARTED_FILE = "started-with.toml"  # The config of the running nodes, since its own file may be edited.
ZONES = "abc"
PLACE_FILE = "cluster.place"  # Which folder this is, and so whether it has been copied.
MAX_NODES = 4096
STALLED_S = 120.0  # Without one more node coming up.


class LocalNode(Struct, frozen=True):
    """An entry of `cluster.json`."""

    id: str
    pid: int
    address: str
    dir: str
    control: bool
    command: tuple[str, ...]

    @property
    def log(self) -> Path:
        return Path(self.dir + ".log")


class LocalCluster(Struct, frozen=True):
    directory: Path
    config: ClusterConfig
    nodes: tuple[LocalNode, ...]
    status: api.ClusterStatus

    @property
    def client_file(self) -> Path:
        return self.directory / CLIENT_FILE


def up(
    directory: Path,
    nodes: int | None = None,
    catalog: CatalogKind | None = None,
    settings: Settings | None = None,
    control_nodes: int | None = None,
) -> LocalCluster:
    """Start the folder's cluster, or a new one, and return once every node is up.

    What isn't given stays as it was; a new cluster has three nodes on SQLite. Nodes that are already
    running are left alone, unless the config changes. On failure, the nodes started here are stopped.
    """
    directory = real_path(directory)
    durable.make_folder(directory)
    with _exclusive(directory):
        addresses = [node.address for node in read_nodes(directory)]
        count = max(len(addresses) or DEFAULT_CONTROL, control_nodes or 0) if nodes is None else nodes
        if not 1 <= count <= MAX_NODES:
            raise HypersumError(f"--nodes {count}: one machine can run from 1 to {MAX_NODES} nodes")
        if count < len(addresses):
            raise HypersumError(
                f"{directory}: all {len(addresses)} nodes hold data; start them, and drain those to retire"
            )
        if control_nodes not in (None, 3, 5) or count < (control_nodes or 0):
            raise HypersumError(f"--control-nodes {control_nodes}: give 3 or 5, and at least as many nodes")
        earlier = len(addresses)
        _require_disks(directory, [_folder_of(directory, index) for index in range(earlier)])
        addresses += [f"{HOST}:{port}" for port in free_ports(count - len(addresses))]
        config = _configure(directory, addresses, catalog, settings, control_nodes)
        running = {data: pid for pid, data in find_nodes(directory / CONFIG_FILE).items()}
        (directory / "nodes").mkdir(mode=0o700, exist_ok=True)  # Captures are private.
        for index in range(earlier, count):
            declare_new(_folder_of(directory, index))
        started: list[int] = []
        try:
            listed = [_describe(directory, i, addresses, config) for i in range(count)]
            for i, node in enumerate(listed):
                if not (pid := running.get(Path(node.dir))):
                    # Issued here, so that hundreds of nodes don't each import the library for it.
                    Identity(config, directory, Path(node.dir), HOST)
                    started.append(pid := spawn(node.command, node.log))
                listed[i] = replace(node, pid=pid)
            _write_nodes(directory, listed)
            return LocalCluster(directory, config, tuple(listed), _wait_until_up(directory, listed))
        except BaseException:
            stop(started)
            raise


def _folder_of(directory: Path, index: int) -> Path:
    return directory / "nodes" / str(index)


def _require_disks(directory: Path, folders: list[Path]) -> None:
    """Refuse at once to start earlier nodes on empty or copied folders, since they could only wait.

    To start a copy of the whole cluster's folder is the word for the copies that are in it.
    """
    copies, place, noted = [], place_of(directory).encode(), directory / PLACE_FILE
    for folder in folders:
        if not (word_in(folder) or has_served(folder)):
            raise HypersumError(f"{folder} is empty, though its node had a disk: {remedies(folder)}")
        if (tenure := read_label(folder, None).tenure) and not are_one_place(tenure.place, place_of(folder)):
            copies.append(folder)
    if not exists(noted) or noted.read_bytes() != place:
        for folder in copies:
            declare_new(folder)
        with durable.writing(noted) as file:
            file.write(place)
    if copies := [folder for folder in copies if not word_in(folder)]:
        raise HypersumError(f"{copies[0]} is a copy of a node's disk: {remedies(*copies, has_served=True)}")


def down(directory: Path) -> int:
    """Stop the folder's nodes, however they were started, and return how many there were."""
    if not exists(directory / CONFIG_FILE):
        raise HypersumError(f"{directory}: no cluster here; give the folder that `cluster up` was given")
    running = find_nodes(directory / CONFIG_FILE)
    stop(list(running))
    return len(set(running.values()))


def read_nodes(directory: Path) -> list[LocalNode]:
    path = directory / NODES_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[LocalNode])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise HypersumError(f"{path}: can't read the list of nodes: {error}") from error


def read_settings(directory: Path) -> Settings:
    path = directory / CONFIG_FILE
    return load(path, ClusterConfig).settings if exists(path) else Settings()


def _write_nodes(directory: Path, nodes: Sequence[LocalNode]) -> None:
    save_secret(directory / NODES_FILE, msgspec.json.format(msgspec.json.encode(nodes)) + b"\n")


@contextlib.contextmanager
def _exclusive(directory: Path) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def _configure(
    directory: Path,
    addresses: Sequence[str],
    catalog: CatalogKind | None,
    settings: Settings | None,
    control_nodes: int | None,
) -> ClusterConfig:
    """Bring the files up to date. The list of nodes comes first, so a config always has its ports."""
    path = directory / CONFIG_FILE
    old = load(path, ClusterConfig) if exists(path) else None
    had = len(old.control) if old else 0
    if control_nodes and control_nodes < had:
        raise HypersumError(f"{directory}: has {had} control nodes, and their number can't be lowered")
    wanted = addresses[: control_nodes or max(had, DEFAULT_CONTROL)]
    control = [Control(str(i), address) for i, address in enumerate(wanted)]
    if old is None:
        if exists(directory / "nodes"):
            raise HypersumError(
                f"{path}: is missing, but nodes' data is there; put it back, or use a new folder"
            )
        if catalog == "etcd":
            members = len(control) if len(control) >= DEFAULT_CONTROL else 1
            control[:members] = map(_with_etcd, control[:members])
        config = setup.new_cluster(directory, control, catalog or "sqlite", settings or Settings())
        token = config.admin_token
    elif old.control[0].address != addresses[0]:
        raise HypersumError(
            f"{directory}: has no matching {NODES_FILE}; start its nodes with `hypersum node`"
        )
    elif catalog not in (None, old.catalog):
        raise HypersumError(f"{directory}: its catalog is in {old.catalog}; use a new folder for {catalog}")
    else:
        control[:had] = old.control
        if len(old.etcd_members) > 1:
            control[had:] = map(_with_etcd, control[had:])
        config = replace(old, control=tuple(control), settings=settings or old.settings)
        token = setup.admin_token(directory, config)
    if config.catalog == "etcd":
        etcd_process.read_version(etcd_process.find_program(config, directory))
    started = directory / STARTED_FILE
    if not exists(started) or started.read_bytes() != to_toml(config):
        if old:
            down(directory)
        save_secret(started, to_toml(config))
    _write_nodes(directory, [_describe(directory, i, addresses, config) for i in range(len(addresses))])
    if config != old or not exists(directory / CLIENT_FILE):
        setup.save(directory, config, token)
    return config


def _with_etcd(control: Control) -> Control:
    return Control(control.id, control.address, *free_ports(2))


def _describe(directory: Path, index: int, addresses: Sequence[str], config: ClusterConfig) -> LocalNode:
    data = str(_folder_of(directory, index))
    cores = max(1, len(os.sched_getaffinity(0)) // len(addresses))
    command = (
        *(sys.executable, "-P", "-m", "hypersum", "node", "--config", str(directory / CONFIG_FILE)),
        *("--dir", data, "--address", addresses[index], "--id", str(index)),
        *("--zone", ZONES[index % len(ZONES)], "--cores", str(cores)),
    )
    return LocalNode(str(index), 0, addresses[index], data, index < len(config.control), command)


def _wait_until_up(directory: Path, nodes: Sequence[LocalNode]) -> api.ClusterStatus:
    calls, fewest, deadline = OwnCalls(directory), len(nodes) + 1, 0.0
    while True:
        for node in nodes:
            if has_ended(node.pid):
                raise HypersumError(f"node {node.id} stopped: {_last_words(node)} (see {node.log})")
        # The catalog remembers a roster from before the restart, so the ports are tried as well.
        missing = [node for node in nodes if not _listens(node.address)]
        cause = "isn't listening"
        if not missing:
            try:
                status = calls.status()
                heard = {member.id for member in status.roster.members} & status.reports.keys()
                missing = [node for node in nodes if node.id not in heard or node.id in status.roster.down]
                if not missing:  # So no node is left that could know of a lost catalog.
                    return calls.found(status)
                cause = "isn't in the roster"
            except HypersumError as error:
                missing, cause = list(nodes), f"has no coordinator: {error}"
        if len(missing) < fewest:
            fewest, deadline = len(missing), time.monotonic() + STALLED_S
        if time.monotonic() > deadline:
            raise HypersumError(f"node {missing[0].id} {cause} (see {missing[0].log})")
        time.sleep(POLL_S * (1 + len(nodes) / 32))


def _last_words(node: LocalNode) -> str:
    """Return the last line that isn't a log record: the command's own message, or a traceback's end."""
    lines = node.log.read_text(errors="replace").splitlines()[-5:]
    return next((line for line in reversed(lines) if not line.startswith("{")), "killed").removeprefix(
        "hypersum: "
    )


def _listens(address: str) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((HOST, int(address.rpartition(":")[2]))) == 0
