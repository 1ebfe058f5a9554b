"""How `send --remove-sent` tells its user's watchers of the files that it removes, so that they miss none.

There is one list for each cluster, once a watcher has begun it. Losing it only leaves days to `send --done`.
"""

import hashlib
import os
from collections.abc import Iterator
from contextlib import suppress
from io import FileIO
from pathlib import Path

import msgspec

from hypersum.tap.disk.files import Stamp
from hypersum.tap.state import state_folder
from hypersum.tap.unsent_files import Sight, length_of

MOST_BYTES = 2**23  # Some 40,000 files. Then it begins again.


class _Line(msgspec.Struct, array_like=True):
    tap: bytes
    first_us: int
    path: bytes
    stamp: Stamp
    codec: str
    length: int
    head: str = ""
    has_room: bool = False


class SentByHand:
    def __init__(self, cluster_id: str) -> None:
        self._path = state_folder() / f"removed-{hashlib.sha256(cluster_id.encode()).hexdigest()[:16]}"
        self._offset = 0

    def tell(self, tap: str, path: Path, stamp: Stamp) -> None:
        """Call this before an acknowledged file is removed."""
        with suppress(OSError), FileIO(os.open(self._path, os.O_WRONLY | os.O_APPEND), "w") as file:
            sight = Sight.of(tap, path, stamp)
            length = length_of(sight) if sight.codec else stamp.size
            if length and Stamp.of(path.stat()) == stamp:
                if os.fstat(file.fileno()).st_size > MOST_BYTES:
                    file.truncate(0)
                whole = bytes(path.absolute())
                line = _Line(
                    os.fsencode(tap),
                    sight.key[1],
                    whole,
                    stamp,
                    sight.codec,
                    length,
                    sight.head,
                    sight.has_room,
                )
                file.write(b"\n" + msgspec.json.encode(line))
                os.fsync(file.fileno())

    def news(self) -> Iterator[tuple[Sight, int]]:
        """Yield the files that have been told of, each with its content's length. Some may come again."""
        with suppress(OSError), self._path.open("ab+") as file:
            if (size := file.tell()) == (offset := self._offset):
                return
            self._offset, start = size, offset if offset < size else 0
            for line in os.pread(file.fileno(), size - start, start).splitlines():
                with suppress(msgspec.DecodeError, UnicodeError):
                    told = msgspec.json.decode(line, type=_Line)
                    key, path = (os.fsdecode(told.tap), told.first_us), Path(os.fsdecode(told.path))
                    sight = Sight(key, path, told.stamp, told.codec, told.head, has_room=told.has_room)
                    yield sight, told.length
