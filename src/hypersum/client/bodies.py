"""What an upload sends. A body can be read again from its start, for each retry."""

import os
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import BinaryIO

from hypersum.errors import HypersumError

CHUNK_BYTES = 1 << 18  # Small enough to be still in the core's cache when it is encrypted.
HEAD_BYTES = 4096


class Overwritten(HypersumError):
    """A file was replaced in place while it was being sent."""


@dataclass(frozen=True)
class Body:
    chunks: Callable[[], Iterable[bytes]]
    size: int | None = None  # None is sent chunked.


def file_body(file: BinaryIO) -> Body:
    """Return a regular file's bytes up to its present size, however it grows."""
    size = os.fstat(file.fileno()).st_size
    head = os.pread(file.fileno(), min(size, HEAD_BYTES), 0)

    def chunks() -> Iterator[bytes]:
        for offset in range(0, size, CHUNK_BYTES):
            wanted = min(CHUNK_BYTES, size - offset)
            chunk = os.pread(file.fileno(), wanted, offset)
            # tcpdump reuses a name by truncating. The start of one capture and the end of another
            # could pass for a third, so the last chunk is held back unless the start is unchanged.
            is_last = offset + wanted == size
            if len(chunk) < wanted or (is_last and os.pread(file.fileno(), len(head), 0) != head):
                raise Overwritten("it was overwritten while it was being sent: send it again")
            yield chunk

    return Body(chunks, size)


@contextmanager
def stream_body(stream: BinaryIO) -> Iterator[Body]:
    """Return a pipe's bytes as they come. A temporary file keeps them, since a pipe can't repeat."""
    with tempfile.TemporaryFile() as spool:

        def chunks() -> Iterator[bytes]:
            spool.seek(0)
            while chunk := spool.read(CHUNK_BYTES):
                yield chunk
            while chunk := stream.read(CHUNK_BYTES):
                spool.write(chunk)
                yield chunk

        yield Body(chunks)
