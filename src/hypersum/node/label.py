"""A disk's label: which cluster the disk belongs to, which node it is, and the last commit that it saw."""

import os
import re
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest, xxh32_hexdigest

from hypersum.errors import HypersumError
from hypersum.paths import exists
from hypersum.plan.records import Versioned
from hypersum.protocol.view import Tokens
from hypersum.protocol.witness import Proof, Witness
from hypersum.store import durable
from hypersum.store.blobs import Blobs
from hypersum.store.folder import CATALOG_FILE

DISK_FORMAT = 2
LABEL_FILE = "disk.json"
_CHECKSUM = re.compile(rb'(.*),"checksum":"(.{16})"}', re.DOTALL)  # Of all before it. Old labels have none.


class Disk(Struct, frozen=True):
    cluster: str
    incarnation: str
    witness: Witness = Witness("", 0)
    journalled: int = 0  # How far the journal then reached, which a restore must too.
    journalled_in: str = ""  # In which term, since another history has commits with the same numbers.
    down: frozenset[str] = frozenset()  # The nodes that then were, and so took no later part of the journal.
    in_service: int = 0  # How many nodes then were, which paces joins and tells a restore.
    tokens: Tokens | None = None
    of_halts: tuple[
        Tokens, ...
    ] = ()  # Those of halted catalogs that revoked a machine, which no journal has.
    copy_of: str = ""  # A node that was found running on another copy of this disk.
    proof: Proof | None = None  # Of `witness`, at an enrolled site.
    format: int = DISK_FORMAT

    @property
    def written(self) -> Witness:
        return Witness(self.journalled_in, self.journalled)

    def label(self, node: str) -> str:
        """Copies of one disk that run under different ids are different nodes."""
        return f"{self.incarnation}-{xxh32_hexdigest(node.encode(errors='replace'))}"


def incarnation_of(label: str) -> str:
    return label.rpartition("-")[0]


def copy_refusal(folder: Path, node: str) -> HypersumError:
    return HypersumError(
        f"{folder} is a copy of the disk of node {node}, which was running elsewhere: "
        "give this node another --id, or an empty folder"
    )


def read_label(folder: Path, cluster: str) -> Disk:
    try:
        label = (folder / LABEL_FILE).read_bytes()
        if (sealed := _CHECKSUM.fullmatch(label)) and sealed[2] != _checksum(sealed[1]):
            raise ValueError("a flipped bit could halt the cluster, or mislead a restore")
        # The format is read first, since a newer label may have other fields and would pass for damaged.
        if (found := msgspec.json.decode(label, type=Versioned).format) > DISK_FORMAT:
            raise HypersumError(f"{folder} has format {found}, from a newer hypersum: upgrade this one")
        disk = msgspec.json.decode(label, type=Disk)
    except (FileNotFoundError, ValueError, msgspec.DecodeError):
        if exists(folder / CATALOG_FILE) and Blobs(folder).folders():
            raise HypersumError(
                f"{folder} was made by `build`, and a node would delete its matrices: "
                "give this node another folder"
            ) from None
        # New, or damaged: its blobs are checked one by one.
        return Disk(cluster, os.urandom(8).hex())
    if disk.cluster != cluster:
        raise HypersumError(f"{folder} belongs to cluster {disk.cluster}: give this node another folder")
    return replace(disk, format=DISK_FORMAT)


def _checksum(fields: bytes) -> bytes:
    return xxh3_64_hexdigest(fields).encode()


def write_label(folder: Path, disk: Disk) -> None:
    fields = msgspec.json.encode(disk).removesuffix(b"}")
    with durable.writing(folder / LABEL_FILE) as file:
        file.write(b'%s,"checksum":"%s"}' % (fields, _checksum(fields)))
