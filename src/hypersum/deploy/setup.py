"""A new cluster's files: its settings, secrets and authority, and what several machines need to run it."""

import secrets
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from hypersum.deploy import service
from hypersum.errors import HypersumError
from hypersum.etcd import process as etcd_process
from hypersum.paths import exists
from hypersum.protocol.api import Member
from hypersum.protocol.config import (
    CONTROL_COUNTS,
    DIGEST,
    CatalogKind,
    ClientConfig,
    ClusterConfig,
    Control,
    Settings,
    host_of,
    load,
    save_secret,
    to_toml,
)
from hypersum.protocol.tls import Identity
from hypersum.protocol.tokens import new_secret, token_digest
from hypersum.store import durable

CONFIG_FILE = "cluster.toml"
CLIENT_FILE = "client.toml"
UNIT_FILE = "hypersum.service"
UNFOUNDED_FILE = "unfounded"
ALERTS, DASHBOARDS = map(Path(__file__).with_name, ("alerts.yml", "dashboards"))


def new_cluster(
    directory: Path, control: Sequence[Control], catalog: CatalogKind, settings: Settings
) -> ClusterConfig:
    """Draw the secrets and write the authority. The cluster exists once `save` has run."""
    from hypersum.protocol.tls_issue import Authority

    config = ClusterConfig(
        name="hypersum-" + secrets.token_hex(6),
        secret=secrets.token_hex(32),
        admin_token=new_secret("admin"),
        control=tuple(control),
        catalog=catalog,
        settings=settings,
    )
    certificate, key = Authority.create(config.name).to_pem()
    durable.make_folder(directory)
    save_secret(directory / config.ca_key, key)
    save_secret(directory / config.ca_certificate, certificate)
    (directory / config.ca_certificate).chmod(0o644)
    return config


def save(directory: Path, config: ClusterConfig, token: str) -> None:
    """Write the admin's client file, and then the settings."""
    addresses = tuple(control.address for control in config.control)
    client = ClientConfig(addresses, token, (directory / config.ca_certificate).read_text())
    save_secret(directory / CLIENT_FILE, to_toml(client))
    save_secret(directory / CONFIG_FILE, to_toml(config))


def admin_token(directory: Path, config: ClusterConfig) -> str:
    """Return the token in the admin's client file, which may have replaced the first."""
    client = directory / CLIENT_FILE
    if exists(client):
        return load(client, ClientConfig).token
    if config.admin_token.startswith(DIGEST):
        raise HypersumError(f"{client}: is missing; put an admin's client file there")
    return config.admin_token


def init(
    directory: Path,
    hosts: Sequence[str],
    *,
    port: int,
    etcd_client_port: int,
    etcd_peer_port: int,
    program: str,
    settings: Settings,
) -> ClusterConfig:
    """Write the files for a cluster whose control nodes are `hosts`, each HOST or HOST:PORT."""
    if exists(directory / CONFIG_FILE):
        raise HypersumError(f"{directory}: already holds a cluster's secrets; choose another folder")
    control = _with_control((), hosts, port, etcd_client_port, etcd_peer_port)
    config = new_cluster(directory, control, "etcd", settings)
    ipv6 = all(entry.address.startswith("[") for entry in control)
    (directory / UNIT_FILE).write_text(service.unit(program, port, ipv6=ipv6))
    shutil.copy(ALERTS, directory)
    shutil.copytree(DASHBOARDS, directory / DASHBOARDS.name, dirs_exist_ok=True)
    (directory / UNFOUNDED_FILE).write_text("`hypersum cluster found` needs this file, and removes it.\n")
    # Every machine gets this file, and none needs the token itself.
    token, config = (
        config.admin_token,
        replace(config, admin_token=DIGEST + token_digest(config.admin_token).hex()),
    )
    save(directory, config, token)
    return config


def check_files(config: ClusterConfig, directory: Path, me: Member, also_named: Sequence[str]) -> None:
    """Raise what a node would at its start, for its key or its etcd. Its data folder isn't touched."""
    with tempfile.TemporaryDirectory() as folder:
        Identity(config, directory, Path(folder), host_of(me.address), also_named)
    if any(control.id == me.id for control in config.etcd_members):
        etcd_process.read_version(etcd_process.find_program(config, directory))


def grow(directory: Path, hosts: Sequence[str]) -> ClusterConfig:
    """Add two control nodes to the files of a cluster that has three, on the ports of its first."""
    old = load(directory / CONFIG_FILE, ClusterConfig)
    if (len(old.etcd_members), len(hosts)) != (3, 2):
        raise HypersumError(
            f"a cluster grows from three etcd members to five; this one has {len(old.etcd_members)},"
            f" and --control names {len(hosts)} more"
        )
    first = old.control[0]
    ports = _port_of(first.address), first.etcd_client_port, first.etcd_peer_port
    config = replace(old, control=_with_control(old.control, hosts, *ports))
    save(directory, config, admin_token(directory, config))
    return config


def _with_control(
    old: Sequence[Control], hosts: Sequence[str], port: int, etcd_client_port: int, etcd_peer_port: int
) -> tuple[Control, ...]:
    addresses = [host if host.rpartition(":")[2].isdigit() else f"{host}:{port}" for host in hosts]
    control = (*old, *(Control(address, address, etcd_client_port, etcd_peer_port) for address in addresses))
    if len(control) not in CONTROL_COUNTS or len({host_of(entry.address) for entry in control}) < len(
        control
    ):
        raise HypersumError(
            "--control: name five or three different machines in all, or one if the catalog may stop with it"
        )
    if any(len({_port_of(address), etcd_client_port, etcd_peer_port}) < 3 for address in addresses):
        raise HypersumError("a node's port and etcd's two ports must all differ")
    return control


def _port_of(address: str) -> int:
    return int(address.rpartition(":")[2])
