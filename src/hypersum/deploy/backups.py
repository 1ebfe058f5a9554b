"""The file that `cluster backup` writes. One that is damaged, or from another cluster, is refused."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct

from hypersum.control.restore.histories import Past
from hypersum.control.state.machine import LINEAGE, speaks_truly
from hypersum.control.state.tables import TAPS, TOKENS, revoked_key, under
from hypersum.errors import Corrupt, HypersumError
from hypersum.paths import exists, is_file, real_path
from hypersum.protocol.api import Tap
from hypersum.protocol.config import save_secret
from hypersum.protocol.view import Grant
from hypersum.store import layout
from hypersum.store.catalog import HEAD
from hypersum.store.journal import Batch

MAGIC = b"hypersum backup "
VERSION = b"1"


class BackupFile(Struct):
    authority: str  # The cluster's certificate, which identifies it.
    records: dict[str, bytes]


def write(path: Path, records: dict[str, bytes], authority: str) -> None:
    if exists(path) and not is_file(path):
        raise HypersumError(f"{path}: exists, and isn't a plain file; name another")
    if exists(path) and path.stat().st_size:
        with path.open("rb") as file:  # It may be the client file, or the only copy of the cluster's key.
            if file.read(len(MAGIC)) != MAGIC:
                raise HypersumError(f"{path}: exists, and isn't a backup; name another file")
        with suppress(Corrupt):
            if not _continues(records, read(path, authority)):
                raise HypersumError(
                    f"{path}: is kept, since it has changes that the catalog lacks; "
                    "restore the catalog from it, or name another file"
                )
    body = msgspec.msgpack.encode(BackupFile(authority, records))
    packed = zstandard.ZstdCompressor(write_checksum=True).compress(body)
    save_secret(real_path(path), MAGIC + VERSION + b"\n" + packed)  # A link stays one.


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


def read(path: Path, authority: str) -> dict[str, bytes]:
    with path.open("rb") as file:
        if file.read(len(MAGIC)) != MAGIC:
            raise HypersumError(f"{path}: isn't a file from `hypersum cluster backup`")
        if file.read(len(VERSION) + 1) != VERSION + b"\n":
            raise HypersumError(f"{path}: was written by a newer hypersum; upgrade to read it")
        try:
            body = zstandard.ZstdDecompressor().decompressobj().decompress(file.read())
            backup = msgspec.msgpack.decode(body, type=BackupFile)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise Corrupt(f"{path}: is damaged ({error}); use another backup, or none") from error
    if backup.authority.split() != authority.split():
        raise HypersumError(f"{path}: is a backup of another cluster")
    return backup.records
