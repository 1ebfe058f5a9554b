"""A disk's label: which cluster the disk belongs to, which node it is, and the last commit that it saw."""

import os
import re
import shlex
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest, xxh32_hexdigest

from hypersum.errors import HypersumError
from hypersum.paths import ABSENT, exists
from hypersum.plan.records import Versioned
from hypersum.protocol.api.nodes import Tenure
from hypersum.protocol.view import Tokens
from hypersum.protocol.witness import Proof, Witness
from hypersum.store import durable
from hypersum.store.blobs import Blobs
from hypersum.store.folder import CATALOG_FILE

DISK_FORMAT = 2
LABEL_FILE = "disk.json"
NEW_DISK_FILE = "new-disk"  # The operator's word that the folder may replace a known disk, with its date.
UNDATED_S = 1.0  # Release 0.10.0's word is empty, and replaces only the disks which that release listed.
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
    tenure: Tenure | None = None  # A copy's names the folder that it was made from.
    word_s: float = 0  # As in `Title`. Once the folder has served, it outranks every earlier disk.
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


def has_served(folder: Path) -> bool:
    """Whether a node's folder holds a blob, or has followed a cluster."""
    return bool(read_label(folder, None).witness.commit or Blobs(folder).folders())


def word_in(folder: Path) -> float:
    """Return when the folder was declared new, or 0."""
    try:
        return float((folder / NEW_DISK_FILE).read_bytes())
    except ABSENT:
        return 0
    except ValueError:
        return UNDATED_S


def declare_new(folder: Path) -> None:
    """Give the operator's word that the folder is no bare mount point: see journal/empty-disks.md.

    It lies on the very disk that it is about, and replaces no disk that comes after it.
    """
    durable.make_folder(folder)
    with durable.writing(folder / NEW_DISK_FILE) as file:
        file.write(b"%r\n" % time.time())
        os.fchmod(file.fileno(), 0o644)  # Root may give it, and the node's user reads it.


def remedies(*folders: Path, has_served: bool = False) -> str:
    """Return what an operator can do about folders that aren't their nodes' disks, here or elsewhere."""
    words = f"{shlex.join(map(str, folders)) or 'FOLDER'}{' --used' * has_served}"
    fate = "lost, replaced or moved here" if has_served else "lost or replaced"
    where = " on its machine" * (not folders)
    return f"mount its disk, or if that is {fate}, run `hypersum cluster new-disk {words}`{where}"


def read_label(folder: Path, cluster: str | None) -> Disk:
    """Return the folder's label, or a new one. It must be of that cluster, if one is given."""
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
        return Disk(cluster or "", os.urandom(8).hex())
    if cluster not in (None, disk.cluster):
        raise HypersumError(f"{folder} belongs to cluster {disk.cluster}: give this node another folder")
    return replace(disk, format=DISK_FORMAT)


def _checksum(fields: bytes) -> bytes:
    return xxh3_64_hexdigest(fields).encode()


def write_label(folder: Path, disk: Disk, require_disk: Callable[[], None] = lambda: None) -> None:
    """`require_disk` may raise, to keep the label off another disk that has come to be at that path."""
    fields = msgspec.json.encode(disk).removesuffix(b"}")
    with durable.writing(folder / LABEL_FILE) as file:
        require_disk()  # If the disk changes any later, the file can't get its name.
        file.write(b'%s,"checksum":"%s"}' % (fields, _checksum(fields)))
