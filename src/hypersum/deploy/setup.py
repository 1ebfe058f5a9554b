"""A new cluster's files: its settings, secrets and authority, and what several machines need to run it."""

import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path

from hypersum.deploy import service
from hypersum.errors import HypersumError
from hypersum.protocol.config import (
    MAX_CONTROL,
    CatalogKind,
    ClientConfig,
    ClusterConfig,
    Control,
    Settings,
    host_of,
    save_secret,
    to_toml,
)
from hypersum.store import durable

CONFIG_FILE = "cluster.toml"
CLIENT_FILE = "client.toml"
UNIT_FILE = "hypersum.service"
ALERTS = Path(__file__).with_name("alerts.yml")


def new_cluster(
    directory: Path, control: Sequence[Control], catalog: CatalogKind, settings: Settings
) -> ClusterConfig:
    """Draw the secrets and write the authority. The cluster exists once `save` has run."""
    from hypersum.protocol.tls_issue import Authority

    config = ClusterConfig(
        name="hypersum-" + secrets.token_hex(6),
        secret=secrets.token_hex(32),
        admin_token=secrets.token_hex(32),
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


def save(directory: Path, config: ClusterConfig, admin_token: str) -> None:
    """Write the admin's client file, and then the settings."""
    addresses = tuple(control.address for control in config.control)
    client = ClientConfig(addresses, admin_token, (directory / config.ca_certificate).read_text())
    save_secret(directory / CLIENT_FILE, to_toml(client))
    save_secret(directory / CONFIG_FILE, to_toml(config))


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
    if (directory / CONFIG_FILE).exists():
        raise HypersumError(f"{directory}: already holds a cluster's secrets; choose another folder")
    addresses = [host if host.rpartition(":")[2].isdigit() else f"{host}:{port}" for host in hosts]
    if len(addresses) not in (1, MAX_CONTROL) or len(set(map(host_of, addresses))) < len(addresses):
        raise HypersumError(
            "--control: name three different machines, or one if the catalog may stop with it"
        )
    if any(len({int(a.rpartition(":")[2]), etcd_client_port, etcd_peer_port}) < 3 for a in addresses):
        raise HypersumError("a node's port and etcd's two ports must all differ")
    control = [Control(address, address, etcd_client_port, etcd_peer_port) for address in addresses]
    config = new_cluster(directory, control, "etcd", settings)
    ipv6 = all(address.startswith("[") for address in addresses)
    (directory / UNIT_FILE).write_text(service.unit(program, port, ipv6=ipv6))
    shutil.copy(ALERTS, directory)
    save(directory, config, config.admin_token)
    return config
