"""Named bytes in a folder or an S3 bucket. Each appears whole or not at all, and none is replaced."""

import os
import re
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import cache
from pathlib import Path
from typing import Any

from hypersum import paths
from hypersum.archive.servers import Server
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.store import durable
from hypersum.store.direct import ALIGNMENT, aligned, bypassing_cache

# A `Path` has dropped the second slash.
_URL = re.compile(r"([A-Za-z][A-Za-z0-9+]*):/+([^/]*)/?(.*)")
SILENT_S = 15  # A request is made again after so long without a byte, or a write after so long for each MiB.
RETRY_S, LONGEST_S = 3 * SILENT_S, 600
CONFLICT_PAUSES_S = (0.05, 0.2, 1, 3, 10, 0)  # After each write that the bucket asks to have repeated.
# The library reads HTTPS_PROXY unless it is given a proxy, so it gets one that applies to no host.
_NO_PROXY = {"proxy_url": "http://127.0.0.1:0", "proxy_excludes": "*,0.0.0.0/0,::/0"}


class ArchiveFailure(Unavailable):
    """The folder or bucket itself fails, so no other day would fare better."""


def is_url(address: object) -> bool:
    return bool(_URL.fullmatch(str(address)))


def place_of(address: str) -> str:
    """Return the place of an archive that perhaps can't be opened."""
    if not (url := _URL.fullmatch(address)):
        return os.path.realpath(address)
    address = "{}://{}/{}".format(*url.groups()).rstrip("/")
    with suppress(HypersumError):
        return Server.of(os.environ).place(address)
    return address


def require_place(place: str) -> str:
    """Return the address of a place. Raise NotFound if this machine has been given no way to it."""
    try:
        address = place.partition(" ")[0] if is_url(place) else place
        found = BucketObjects(address).place if is_url(place) else paths.is_dir(Path(place)) and place
    except (ArchiveFailure, OSError) as error:
        raise NotFound(str(error)) from None
    if found != place:
        other = f"its AWS_ variables lead to {found}" if found else "it has no such folder"
        raise NotFound(f"the archive is {place}, and {other}")
    return address


class FolderObjects:
    def __init__(self, address: str) -> None:
        self._root = Path(address).absolute()
        self.address, self.place = str(self._root), place_of(address)
        # The folder above it must exist, or a disk that isn't mounted would pass for an empty archive.
        with self._at("") as root:
            is_fit = paths.is_dir(root) or (
                paths.is_dir(root.parent) and not paths.exists(root, follow_links=False)
            )
        if not (address and is_fit):
            raise ArchiveFailure(f"{address}: give a folder, a new one in an existing folder, or s3://BUCKET")

    @contextmanager
    def _at(self, key: str, failure: type[Unavailable] = ArchiveFailure) -> Iterator[Path]:
        try:
            yield self._root / key
        except FileNotFoundError:
            raise NotFound(f"{self.address} lacks {key}") from None
        except OSError as error:
            raise failure(f"{self.address}: {key}: {error.strerror}") from error

    def names(self, folder: str) -> list[str]:
        with self._at(folder) as path:
            if not paths.exists(path, follow_links=False):  # A link to nothing may lead to an absent disk.
                return []
            try:
                return [one.name for one in path.iterdir() if not one.name.startswith(".")]
            except FileNotFoundError:
                raise ArchiveFailure(f"{path} leads nowhere: check that its disk is mounted") from None

    def read(self, key: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._at(key, Unavailable) as path, path.open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def view(self, key: str) -> Any:
        """Read a whole object past the page cache."""
        with self._at(key, Unavailable) as path, path.open("rb", buffering=0) as file:
            room, at = aligned(size := os.fstat(file.fileno()).st_size), 0
            with bypassing_cache(file.fileno()):
                while at < size and (count := file.readinto(room[at:])):
                    at += count
            return room[:at]

    def create(self, key: str, data: bytes) -> None:
        with self._at(key) as path:
            if not paths.exists(path):  # Two runs that pass this together have the same bytes to write.
                durable.make_folder(path.parent)
                with durable.writing(path) as file:
                    # A view is of aligned memory, so its whole blocks need not pass through the page cache.
                    direct = len(data) // ALIGNMENT * ALIGNMENT if isinstance(data, memoryview) else 0
                    with bypassing_cache(file.fileno()):
                        direct = os.write(file.fileno(), data[:direct])
                    file.write(data[direct:])
                with path.open("rb") as file:  # So that it is read back from the disk.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def add_beside(self, key: str) -> None:
        """Create an empty object among others. It makes no folder, so none lands in a bare mount point."""
        with self._at(key) as path:
            if not paths.exists(path):
                path.touch()

    def delete(self, key: str) -> None:
        with self._at(key) as path:
            path.unlink(missing_ok=True)

    def sync(self, folders: Iterable[str]) -> None:
        """Make their names durable, which a run that was killed may not have done."""
        for folder in *folders, "", "..":
            with suppress(NotFound), self._at(folder) as path:
                durable.sync_folder(path)


class BucketObjects:
    def __init__(self, address: str) -> None:
        from obstore.store import S3Store

        scheme, bucket, prefix = _URL.findall(address)[0]
        self.address = f"{scheme}://{bucket}/{prefix}".rstrip("/")
        if scheme != "s3" or not re.fullmatch(r"[\w.-]+", bucket, re.ASCII):
            raise ArchiveFailure(f"{self.address}: an archive is a folder, or s3://BUCKET/PREFIX")
        key, secret = map(os.environ.get, ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"))
        if not (key and secret):  # The library would ask a cloud's metadata address for them.
            raise ArchiveFailure(f"{self.address}: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        try:
            server = Server.of(os.environ)
        except HypersumError as error:
            raise ArchiveFailure(f"{self.address}: {error}") from None
        self.place = server.place(self.address)
        proxy = {"proxy_url": url} if (url := os.environ.get("AWS_PROXY_URL")) else _NO_PROXY

        @cache
        def store(silent_s: int) -> S3Store:
            limits = {"timeout": timedelta(seconds=LONGEST_S), "read_timeout": timedelta(seconds=silent_s)}
            return S3Store(
                bucket,
                prefix=prefix.strip("/") or None,
                access_key_id=key,
                secret_access_key=secret,
                client_options={"allow_http": True, **limits, **proxy},  # type: ignore[arg-type]
                retry_config={"max_retries": 20, "retry_timeout": timedelta(seconds=RETRY_S)},
                **server.settings,  # type: ignore[arg-type]
            )

        with self._failures(""):
            self._store, self._store_with = store(SILENT_S), store
        self._silence = ""  # Why a write was given up. Those that are queued would each wait as long.

    @contextmanager
    def _failures(self, key: str) -> Iterator[None]:
        """Only a reading has a key. Its failure may be that of the one object."""
        from obstore.exceptions import BaseError

        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            said = re.search("<Message>(.*?)</Message>", str(error))  # The server's own words.
            cause = said[1] if said else str(error).partition("\n")[0]
            if not key or "<Code>NoSuchBucket</Code>" in str(error):
                raise ArchiveFailure(f"{self.address}: {cause}") from error
            if isinstance(error, FileNotFoundError):
                raise NotFound(f"{self.address} lacks {key}") from None
            if "<Code>InvalidRange</Code>" in str(error):
                raise Corrupt(f"{self.address}: {key} is cut short") from error
            raise Unavailable(f"{self.address}: {key}: {cause}") from error

    def names(self, folder: str) -> list[str]:
        with self._failures(""):
            return [one["path"].rpartition("/")[2] for one in self._store.list(folder).collect()]

    def read(self, key: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._failures(key):
            if size is None:
                return bytes(self._store.get(key).bytes())
            return bytes(self._store.get_range(key, start=offset, length=size)) if size else b""

    def view(self, key: str) -> Any:
        with self._failures(key):
            return memoryview(self._store.get(key).bytes())

    def create(self, key: str, data: bytes) -> None:
        from obstore.exceptions import AlreadyExistsError

        def put(silent_s: int) -> None:
            with self._failures(""):
                for pause_s in CONFLICT_PAUSES_S:
                    with suppress(AlreadyExistsError):
                        self._store_with(silent_s).put(key, data, mode="create", use_multipart=False)
                        return
                    # The library says that of a 409 too, by which S3 asks for the write to be repeated.
                    with suppress(FileNotFoundError):
                        self._store.head(key)
                        return
                    time.sleep(pause_s)
            raise ArchiveFailure(f"{self.address} keeps refusing {key} as a conflict, though it lacks it")

        if self._silence:
            raise ArchiveFailure(self._silence)
        # The library can't tell a slow write from a silent one, and repeats none that has timed out.
        started_s, first_s = time.monotonic(), min(SILENT_S << (len(data) >> 20).bit_length(), LONGEST_S)
        try:
            put(first_s)
        except ArchiveFailure:
            if time.monotonic() - started_s < first_s:
                raise
            try:
                with self._failures(""), suppress(FileNotFoundError):
                    self._store.head(key)  # A slow link lets this through.
                put(LONGEST_S)
            except ArchiveFailure as error:
                self._silence = str(error)
                raise

    def add_beside(self, key: str) -> None:
        self.create(key, b"")

    def delete(self, key: str) -> None:
        with suppress(NotFound), self._failures(key):
            self._store.delete(key)

    def sync(self, folders: Iterable[str]) -> None:
        """A bucket shows an object only once that is durable."""
