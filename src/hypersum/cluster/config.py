"""The two settings files: `cluster.toml`, which every node shares, and `client.toml`."""

import tomllib
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

from hypersum.errors import HypersumError

T = TypeVar("T")


class Control(Struct, frozen=True, forbid_unknown_fields=True):
    """A node that can coordinate, and that runs an etcd member if the catalog is etcd."""

    id: str
    address: str  # host:port
    etcd_client_port: int = 0
    etcd_peer_port: int = 0


class Settings(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What an operator may tune."""

    keep_captures_s: float = 7 * 86400  # After publication, while disks have room.
    keep_versions_s: float = 3600  # After a newer version replaces one.
    keep_snapshots_s: float = 120  # After a newer snapshot replaces one.
    publish_after_s: float = 3600  # From the end of a day, if its taps don't sign off.
    give_up_node_s: float = 300  # Silence after which a node's copies are made again elsewhere.
    audit_every_s: float = 30
    repair_bytes_per_s: float = 50e6  # For each node.
    scrub_bytes_per_s: float = 2e6  # For each node.
    disk_bytes: int = 0  # A node's quota. 0 means the whole file system.
    data_stripes: int = 4  # 1 keeps three whole copies, as clusters under six nodes always do.
    tile_cells: int = 2_000_000
    fan_in: int = 32


class ClusterConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """Paths are relative to the file's folder."""

    name: str  # Unique, so that a disk from another cluster is refused.
    secret: str  # The token that nodes show each other.
    admin_token: str  # The first admin token. It can be revoked like any other.
    control: tuple[Control, ...]
    catalog: Literal["sqlite", "etcd"]
    ca_certificate: str = "ca.pem"
    ca_key: str = "ca.key"
    sqlite_path: str = "catalog.sqlite"
    etcd_program: str = "etcd"
    settings: Settings = Settings()


class ClientConfig(Struct, frozen=True, forbid_unknown_fields=True):
    addresses: tuple[str, ...]  # host:port of some nodes; usually the control nodes.
    token: str
    ca_certificate: str  # The PEM text, so that the file stands alone.


def load(path: Path, kind: type[T]) -> T:
    try:
        return msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), kind)
    except (OSError, ValueError) as error:
        raise HypersumError(f"{path}: can't read the settings: {error}") from error
