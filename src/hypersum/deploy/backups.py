"""The file that `cluster backup` writes, and its way from and to the cluster, a part at a time.

One that is damaged, or from another cluster, is refused.
"""

import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from hypersum.client.requester import Requester
from hypersum.control.restore.histories import Past
from hypersum.control.state.machine import LINEAGE, speaks_truly
from hypersum.control.state.tables import TAPS, TOKENS, revoked_key, under
from hypersum.errors import BackupMissing, Corrupt, HypersumError
from hypersum.paths import exists, is_file, real_path
from hypersum.plan.changes import Changes, in_turn
from hypersum.protocol import api
from hypersum.protocol.api import BackupPart, Tap
from hypersum.protocol.view import Grant
from hypersum.store import durable, layout
from hypersum.store.catalog import HEAD
from hypersum.store.journal import Batch
from hypersum.store.parts import PART_BYTES, pages_of

T = TypeVar("T")

MAGIC = b"hypersum backup "
VERSION = b"2"
LENGTH_BYTES = 4  # Before each frame.
RESTORE_PATIENCE_S = 3600.0  # Several times what a catalog of etcd's whole quota takes.


class _Whole(Struct):
    """All of a file of version 1, and the first frame of a later one."""

    authority: str  # The cluster's certificate, which identifies it.
    records: dict[str, bytes] = {}


def write(path: Path, parts: Iterable[BackupPart], authority: str) -> int:
    """Return how many records it has saved."""
    if exists(path) and not is_file(path):
        raise HypersumError(f"{path}: exists, and isn't a plain file; name another")
    old = None
    if exists(path) and path.stat().st_size:
        with path.open("rb") as found:  # It may be the client file, or the only copy of the cluster's key.
            if found.read(len(MAGIC)) != MAGIC:
                raise HypersumError(f"{path}: exists, and isn't a backup; name another file")
        with suppress(Corrupt):
            old = _without_receipts(read(path, authority))
    saved_records, compressor = 0, zstandard.ZstdCompressor(write_checksum=True)
    with durable.writing(real_path(path), 0o600) as file:  # A link stays one.

        def put(frame: Struct) -> None:
            packed = compressor.compress(msgspec.msgpack.encode(frame))
            file.write(len(packed).to_bytes(LENGTH_BYTES) + packed)

        def saved(part: BackupPart) -> BackupPart:
            nonlocal saved_records
            put(part)
            saved_records += len(part.puts)
            return part

        file.write(MAGIC + VERSION + b"\n")
        put(_Whole(authority))
        new = _without_receipts(map(saved, parts))
        if old is not None and not _continues(new, old):
            raise HypersumError(
                f"{path}: is kept, since it has changes that the catalog lacks; "
                "restore the catalog from it, or name another file"
            )
    return saved_records


def _without_receipts(parts: Iterable[BackupPart]) -> Mapping[str, bytes]:
    return in_turn(layout.without_receipts(Changes(part.puts, part.deletes)) for part in parts).puts


def _continues(new: Mapping[str, bytes], old: Mapping[str, bytes]) -> bool:
    """Whether a catalog has all that an earlier one had. A day's record outlasts even its deletion."""
    if not speaks_truly(old):
        return True
    if any(key.startswith(layout.DAYS) and key not in new for key in old):
        return False
    if HEAD not in old:
        return _has_taps_and_tokens(new, old)
    days, (past, earlier) = layout.days(new), (Past.of(Batch.of_catalog(r, r[LINEAGE])) for r in (new, old))
    # A restore that gave nodes up has forgotten the earlier commits, whether or not it found them.
    return past.includes(earlier.head) and all(
        (days[name].deleted, days[name].receipts) >= (day.deleted, day.receipts)
        for name, day in layout.days(old).items()
    )


def _has_taps_and_tokens(new: Mapping[str, bytes], old: Mapping[str, bytes]) -> bool:
    """No disk of format 1 has these, so a catalog that was restored without its backup lacks them."""
    listed = [{tap.name for tap in under(entries, TAPS, Tap) if tap.listed} for entries in (new, old)]
    digests = [{grant.digest for grant in under(entries, TOKENS, Grant)} for entries in (new, old)]
    return listed[0] >= listed[1] and all(revoked_key(digest) in new for digest in digests[1] - digests[0])


def read(path: Path, authority: str) -> Iterator[BackupPart]:
    """Yield its parts. Damage shows only when its place is reached."""

    def decode(packed: bytes, kind: type[T]) -> T:
        try:
            body = (unpacker := zstandard.ZstdDecompressor().decompressobj()).decompress(packed)
            if not unpacker.eof:
                raise zstandard.ZstdError("it is cut short")
            return msgspec.msgpack.decode(body, type=kind)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise Corrupt(f"{path}: is damaged ({error}); use another backup, or none") from error

    with path.open("rb") as file:

        def frame() -> bytes:
            return file.read(int.from_bytes(file.read(LENGTH_BYTES)))

        if file.read(len(MAGIC)) != MAGIC:
            raise HypersumError(f"{path}: isn't a file from `hypersum cluster backup`")
        if (version := file.read(len(VERSION) + 1)) not in (VERSION + b"\n", b"1\n"):
            raise HypersumError(f"{path}: was written by a newer hypersum; upgrade to read it")
        first = decode(file.read() if version == b"1\n" else frame(), _Whole)
        if first.authority.split() != authority.split():
            raise HypersumError(f"{path}: is a backup of another cluster")
        if version == b"1\n":
            yield from map(BackupPart, pages_of(first.records, PART_BYTES))
            yield BackupPart({}, is_last=True)
            return
        while not (part := decode(frame(), BackupPart)).is_last:
            yield part
        yield part


def check(path: Path, authority: str) -> None:
    for _ in read(path, authority):
        pass


def taken_from(cluster: Requester) -> Iterator[BackupPart]:
    id_ = os.urandom(8).hex()
    for number in count():
        yield (part := cluster.call(api.ReadBackup(id_, number)))
        if part.is_last:
            return


def restore(cluster: Requester, call: api.Restore, path: Path | None) -> list[api.DayStatus]:
    """Only the coordinator that has got the backup's parts has them, so its successor gets them again."""
    id_, sent = os.urandom(8).hex(), 0
    while True:
        for sent, part in enumerate(read(path, cluster.config.ca_certificate) if path else (), 1):
            cluster.call(api.SendBackup(id_, sent - 1, part))
        try:
            return cluster.call(replace(call, backup_id=id_, backup_parts=sent), busy_s=RESTORE_PATIENCE_S)
        except BackupMissing:
            continue
