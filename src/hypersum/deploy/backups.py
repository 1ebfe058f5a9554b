"""The file that `cluster backup` writes. One that is damaged, or from another cluster, is refused."""

from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.protocol.config import save_secret

MAGIC = b"hypersum backup "
VERSION = b"1"


class BackupFile(Struct):
    authority: str  # The cluster's certificate, which identifies it.
    records: dict[str, bytes]


def write(path: Path, records: dict[str, bytes], authority: str) -> None:
    if path.is_file():
        with path.open("rb") as file:  # It may be the client file, or the only copy of the cluster's key.
            if file.read(len(MAGIC)) not in (MAGIC, b""):
                raise HypersumError(f"{path}: exists, and isn't a backup; name another file")
    body = msgspec.msgpack.encode(BackupFile(authority, records))
    save_secret(path, MAGIC + VERSION + b"\n" + zstandard.ZstdCompressor(write_checksum=True).compress(body))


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
            raise HypersumError(f"{path}: is damaged ({error}); use another backup, or none") from error
    if backup.authority.split() != authority.split():
        raise HypersumError(f"{path}: is a backup of another cluster")
    return backup.records
