"""The two settings files: `cluster.toml`, which every node shares, and `client.toml`."""

import math
import re
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.store import durable

T = TypeVar("T")

CatalogKind = Literal["sqlite", "etcd"]
DEFAULT_CONTROL = 3
DIGEST = "sha256:"
CONTROL_COUNTS = (1, 3, 5)  # The catalog survives the loss of none, one or two of them.


class Control(Struct, frozen=True, forbid_unknown_fields=True):
    """A node that can coordinate, and that runs an etcd member if it has ports for one."""

    id: str
    address: str  # host:port
    etcd_client_port: int = 0
    etcd_peer_port: int = 0

    def __post_init__(self) -> None:
        host_of(self.address)


class Settings(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What an operator may tune."""

    keep_captures_s: float = 7 * 86400  # After publication, while disks have room.
    keep_versions_s: float = 3600  # After a newer version replaces one.
    keep_snapshots_s: float = 120  # After a newer snapshot replaces one.
    publish_after_s: float = 3600  # From the end of a day, if its taps don't sign off.
    give_up_node_s: float = 300  # Silence after which a node's copies are made again elsewhere.
    audit_every_s: float = 30
    repair_bytes_per_s: float = 100e6  # For each node.
    scrub_bytes_per_s: float = 2e6  # For each node.
    # A node's quota, which leaves room for other programs. It is off, at 0, since a node usually has its
    # disk to itself. Set it on a disk that is shared: see journal/bad-disks.md.
    disk_bytes: int = 0
    data_stripes: int = 4  # 1 keeps three copies, as clusters under six nodes do. Any other means 4+2.
    tile_cells: int = 2_000_000
    fan_in: int = 32
    # Lets `hypersum archive` remove days so long after their end: at 30, a large site's 30 months need a
    # projected 10 TB of disks and not 301. It is off, at 0, since the archive then has the only copy. Set it
    # once the archive is as safe as the cluster: see journal/archive.md and journal/reading-through.md.
    keep_days: float = 0
    # The same runs thin expired days in the home archive, and delete them there. Both give up data for
    # room, so they are off until an operator has a budget to keep: see journal/reading-through.md.
    keep_hours_days: float = 0
    keep_archived_days: float = 0

    def __post_init__(self) -> None:
        least = {"data_stripes": 1, "tile_cells": 1, "fan_in": 2}
        least |= {"repair_bytes_per_s": 1, "scrub_bytes_per_s": 1}
        for name, value in msgspec.structs.asdict(self).items():
            if not least.get(name, 0) <= value < math.inf:
                raise ValueError(f"{name} is {value}, but must be finite and at least {least.get(name, 0)}")
        for name in "keep_hours_days", "keep_archived_days":
            if getattr(self, name) and not 0 < self.keep_days <= getattr(self, name):
                raise ValueError(f"{name} needs keep_days, which must be above 0 and no greater than it")
        if self.keep_hours_days > self.keep_archived_days > 0:
            raise ValueError("keep_hours_days must be no greater than keep_archived_days")

    def shared(self) -> "Settings":
        """Leave out what each node may choose for itself. The catalog holds the rest."""
        return msgspec.structs.replace(self, disk_bytes=0, scrub_bytes_per_s=Settings().scrub_bytes_per_s)

    def changed(self, assignments: Iterable[str]) -> "Settings":
        """Return a copy with each `name=value` applied."""
        values = msgspec.structs.asdict(self)
        try:
            for assignment in assignments:
                name, _, values[name] = assignment.partition("=")
            return msgspec.convert(values, Settings, strict=False)
        except msgspec.ValidationError as error:
            raise HypersumError(f"{error}; the settings are {', '.join(self.__struct_fields__)}") from error


class ClusterConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """Paths are relative to the file's folder."""

    name: str  # Unique, so that a disk from another cluster is refused.
    secret: str  # The token that nodes show each other.
    admin_token: str  # The first admin token, or `DIGEST` and its digest. It can be revoked like any other.
    control: tuple[Control, ...]
    catalog: CatalogKind
    ca_certificate: str = "ca.pem"
    ca_key: str = "ca.key"
    sqlite_path: str = "catalog.sqlite"
    etcd_program: str = "etcd"
    etcd_quota_bytes: int = 8 * 2**30  # The most that etcd's makers advise.
    settings: Settings = Settings()

    def __post_init__(self) -> None:
        if not self.control or len({control.id for control in self.control}) < len(self.control):
            raise ValueError("there must be a control node, and each needs an id of its own")
        if self.catalog == "etcd" and len(self.etcd_members) not in CONTROL_COUNTS:
            raise ValueError("one, three or five control nodes must have etcd ports")
        if self.admin_token.startswith(DIGEST) and not re.fullmatch(
            DIGEST + "[0-9a-f]{64}", self.admin_token
        ):
            raise ValueError(f"admin_token must have 64 small hexadecimal digits after {DIGEST}")
        if self.etcd_quota_bytes < 2**20:
            raise ValueError(f"etcd_quota_bytes is {self.etcd_quota_bytes}, but must be at least {2**20}")

    @property
    def etcd_members(self) -> tuple[Control, ...]:
        return tuple(control for control in self.control if self.catalog == "etcd" and control.etcd_peer_port)

    @property
    def quorum(self) -> int:
        """How many control nodes the catalog needs."""
        return len(self.etcd_members) // 2 + 1


class ClientConfig(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    addresses: tuple[str, ...]  # host:port of some nodes; usually the control nodes.
    token: str
    ca_certificate: str  # The PEM text, so that the file stands alone.
    proxy: str | tuple[str, ...] = ()  # host:port of CONNECT proxies, any of which reaches every node.
    tap: str = ""  # The one that its token is bound to. Only `tap units` reads it, and it allows nothing.


def load(path: Path, kind: type[T]) -> T:
    try:
        return msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), kind)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise HypersumError(f"{path}: can't read the settings: {error}") from error


def to_toml(config: ClusterConfig | ClientConfig) -> bytes:
    import tomli_w

    return tomli_w.dumps(msgspec.to_builtins(config), multiline_strings=True).encode()


def save_secret(path: Path, data: bytes) -> None:
    """Replace a file that only its owner may read."""
    with durable.writing(path, 0o600) as file:
        file.write(data)


def host_of(address: str) -> str:
    """Return the host of `host:port`. An IPv6 host keeps its brackets."""
    match = re.fullmatch(r"([A-Za-z0-9_.-]+|\[[0-9A-Fa-f:.]+\]):([0-9]{1,5})", address)
    if not match or not 0 < int(match[2]) < 2**16:
        raise HypersumError(f"{address}: an address must be HOST:PORT, with an IPv6 host in brackets")
    return match[1]
