"""Named bytes in a folder or an S3 bucket. Each appears whole or not at all, and none is ever replaced."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path

from hypersum.errors import NotFound, Unavailable
from hypersum.store import durable

# A `Path` has dropped the second slash.
_URL = re.compile(r"([A-Za-z][A-Za-z0-9+]*):/+([^/]*)/?(.*)")


class ArchiveFailure(Unavailable):
    """The folder or bucket itself fails, so no other day would fare better."""


def is_url(address: object) -> bool:
    return bool(_URL.fullmatch(str(address)))


class FolderObjects:
    def __init__(self, address: str) -> None:
        self._root = Path(address).absolute()
        self.address = str(self._root)
        # The folder above it must exist, or a disk that isn't mounted would pass for an empty archive.
        if not address or not self._root.parent.is_dir() or self._root.is_file():
            raise ArchiveFailure(f"{address}: give a folder, a new one in an existing folder, or s3://BUCKET")

    @contextmanager
    def _at(self, key: str) -> Iterator[Path]:
        try:
            yield self._root / key
        except FileNotFoundError:
            raise NotFound(f"{self.address} lacks {key}") from None
        except OSError as error:
            raise ArchiveFailure(f"{self.address}: {key}: {error.strerror}") from error

    def names(self, folder: str) -> list[str]:
        with suppress(NotFound), self._at(folder) as path:
            return [one.name for one in path.iterdir() if not one.name.startswith(".")]
        return []

    def read(self, key: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._at(key) as path, path.open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def create(self, key: str, data: bytes) -> None:
        with self._at(key) as path:
            if not path.exists():  # Two runs that pass this together have the same bytes to write.
                durable.make_folder(path.parent)
                with durable.writing(path) as file:
                    file.write(data)
                with path.open("rb") as file:  # So that it is read back from the disk.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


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
        endpoint = os.environ.get("AWS_ENDPOINT_URL")
        if endpoint is not None and not re.fullmatch(r"https?://[\w.:\[\]-]+(/\S*)?", endpoint):
            raise ArchiveFailure(f"AWS_ENDPOINT_URL is {endpoint!r}, but must be like https://HOST:PORT")
        with self._failures(""):
            self._store = S3Store(
                bucket,
                prefix=prefix.strip("/") or None,
                access_key_id=key,
                secret_access_key=secret,
                client_options={"allow_http": True, "timeout": timedelta(minutes=10)},
                retry_config={"max_retries": 20, "retry_timeout": timedelta(seconds=30)},
            )

    @contextmanager
    def _failures(self, key: str) -> Iterator[None]:
        from obstore.exceptions import BaseError

        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            if isinstance(error, FileNotFoundError) and key:
                raise NotFound(f"{self.address} lacks {key}") from None
            said = re.search("<Message>(.*?)</Message>", str(error))  # The server's own words.
            cause = said[1] if said else str(error).partition("\n")[0]
            raise ArchiveFailure(f"{self.address}: {cause}") from error

    def names(self, folder: str) -> list[str]:
        with self._failures(""):
            return [one["path"].rpartition("/")[2] for one in self._store.list(folder).collect()]

    def read(self, key: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._failures(key):
            if size is None:
                return bytes(self._store.get(key).bytes())
            return bytes(self._store.get_range(key, start=offset, length=size)) if size else b""

    def create(self, key: str, data: bytes) -> None:
        from obstore.exceptions import AlreadyExistsError

        with self._failures(""), suppress(AlreadyExistsError):
            self._store.put(key, data, mode="create", use_multipart=False)
