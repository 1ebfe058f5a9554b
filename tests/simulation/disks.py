"""A node's folder in memory. It outlives the node, and a power loss takes what wasn't synced."""

import io
from contextlib import contextmanager, nullcontext
from pathlib import Path
from types import SimpleNamespace

import xxhash

from hypersum.errors import NotFound
from hypersum.node.label import NEW_DISK_FILE
from hypersum.store.blob_names import PARTIAL, folder_of
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES, trailer


class _Word:
    """The file that declares a disk new."""

    is_given = True
    date = b"4e9"  # No disk is newer, whatever a fault has done to its clock.

    def read_bytes(self):
        if not self.is_given:
            raise FileNotFoundError
        return self.date

    def unlink(self, missing_ok):
        self.is_given = False


class Disk:
    """Stands in for the folder's path as well, as far as a node uses that."""

    def __init__(self, node, judge):
        self.node, self.judge = node, judge
        self.blobs, self.unsynced, self.label = {}, set(), None
        self.quarantine = set()  # Only the names.
        self.word = _Word()  # Whoever puts in a disk, or empties one, gives the operator's word.
        judge.copies.disks[node] = self

    def has_sound(self, name):
        return name in self.blobs and name not in self.unsynced and not self.is_rotten(name)

    def is_rotten(self, name):
        return name in self.blobs and xxhash.xxh3_128_digest(self.blobs[name][0]) != self.blobs[name][1]

    def swap(self, blobs):
        """Have a fault change what is on it."""
        self.judge.copies.taken(self.node, filter(self.has_sound, self.blobs.keys() - blobs.keys()))
        self.blobs = blobs

    def lose(self, *parts):
        """Have a fault take the blobs with any of these in their names."""
        self.swap({name: blob for name, blob in self.blobs.items() if not any(p in name for p in parts)})

    def empty(self):
        self.swap({})
        self.label, self.word, self.quarantine = None, _Word(), set()

    def rot(self):
        self.judge.copies.taken(self.node, list(filter(self.has_sound, self.blobs)))
        for name, (data, checksum) in self.blobs.items():
            self.blobs[name] = bytes(byte ^ 1 for byte in data[:1]) + data[1:], checksum

    def lose_power(self):
        self.swap({name: blob for name, blob in self.blobs.items() if name not in self.unsynced})

    def __truediv__(self, name):
        return self.word if name == NEW_DISK_FILE else self

    with_name = __truediv__

    def stat(self, follow_symlinks):
        raise FileNotFoundError

    def open(self, mode):
        return None

    def mkdir(self, exist_ok):
        pass

    def iterdir(self):
        return []

    def read_bytes(self):
        if self.label is None:
            raise FileNotFoundError
        return self.label

    @contextmanager
    def writing(self):
        yield (file := io.BytesIO())
        self.label = file.getvalue()


class _Payload(io.BytesIO):
    def __init__(self, data, checksum):
        super().__init__(data)
        self.size = len(data)
        self.at = lambda offset, size: data[offset : offset + size]
        self.direct = lambda offset, size: memoryview(self.at(offset, size))
        self.from_disk = lambda offset, size: (data + trailer(checksum))[offset : offset + size]
        self.recorded_trailer = lambda: trailer(checksum)


class _Draft:
    path = Path("draft")  # No other request finds it, and here a shard arrives all at once.

    def __init__(self, disk):
        self._disk, self._data, self.size = disk, b"", 0

    @property
    def checksum(self):
        return xxhash.xxh3_128_digest(self._data)

    def write(self, data):
        self._data += bytes(data)
        self.size = len(self._data)

    write_direct = write

    def read(self, offset, size):
        return self._data[offset : offset + size]

    def open(self):
        return _Payload(self._data, self.checksum)

    def commit(self, name, *, synced=True):
        self._disk.blobs[name] = self._data, self.checksum
        (self._disk.unsynced.discard if synced else self._disk.unsynced.add)(name)
        self._disk.judge.written(self._disk.node, name, self._data, synced)


class MemoryBlobs(Blobs):
    used_bytes = property(
        lambda self: sum(len(data) for data, _ in self.root.blobs.values()), lambda self, _: None
    )

    def prepare(self):
        self.root.lose(f".{PARTIAL}-")

    def draft(self, purpose=None, size=0, cached_bytes=0):
        return nullcontext(_Draft(self.root))

    def put_all(self, blobs, purpose):
        for name, data in blobs.items():
            self.put(name, data)

    def probe(self):
        pass

    def open(self, name):
        if name not in self.root.blobs:
            raise NotFound(f"{name} is not here")
        return _Payload(*self.root.blobs[name])

    def _remove(self, name, destination):
        disk = self.root
        if disk.blobs.pop(name, None):
            disk.quarantine.update([name] if destination else ())
            disk.judge.copies.taken(disk.node, [name]) if destination else disk.judge.deleted(disk.node, name)

    def quarantined_in(self, folder):
        return sorted(name for name in self.root.quarantine if folder_of(name) == folder)

    def evict(self, name):
        pass

    def folders(self):
        return sorted(set(map(folder_of, self.root.blobs)))

    def inventory(self, folder):
        return {
            name: len(data) + TRAILER_BYTES
            for name, (data, _) in self.root.blobs.items()
            if name.startswith(folder)
        }


durable = SimpleNamespace(writing=Disk.writing)
