"""A node's folder in memory. It outlives the node, and a power loss takes what wasn't synced."""

import io
from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

import xxhash

from hypersum.errors import NotFound
from hypersum.store.blobs import TRAILER_BYTES, Blobs, trailer


class Disk:
    """Stands in for the folder's path as well, as far as a node uses that."""

    def __init__(self, node, judge):
        self.node, self.judge = node, judge
        self.blobs, self.unsynced, self.label = {}, set(), None

    def lose_power(self):
        self.blobs = {name: blob for name, blob in self.blobs.items() if name not in self.unsynced}

    def __truediv__(self, name):
        return self

    with_name = __truediv__

    def exists(self):
        return False

    def open(self, mode):
        return None

    def mkdir(self, exist_ok):
        pass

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
        self.recorded_trailer = lambda: trailer(checksum)


class _Draft:
    def __init__(self, disk):
        self._disk, self._data, self.size = disk, b"", 0

    @property
    def checksum(self):
        return xxhash.xxh3_128_digest(self._data)

    def write(self, data):
        self._data += bytes(data)
        self.size = len(self._data)

    def read(self, offset, size):
        return self._data[offset : offset + size]

    def open(self):
        return _Payload(self._data, self.checksum)

    def commit(self, name, *, synced=True):
        self._disk.blobs[name] = self._data, self.checksum
        (self._disk.unsynced.discard if synced else self._disk.unsynced.add)(name)
        self._disk.judge.written(self._disk.node, name, self._data, synced)


class MemoryBlobs(Blobs):
    def prepare(self):
        pass

    def draft(self, cached_bytes=0):
        return nullcontext(_Draft(self.root))

    def open(self, name):
        if name not in self.root.blobs:
            raise NotFound(f"{name} is not here")
        return _Payload(*self.root.blobs[name])

    def _remove(self, name, destination):
        if self.root.blobs.pop(name, None) and not destination:
            self.root.judge.deleted(self.root.node, name)

    def days(self):
        return sorted({name[:10] for name in self.root.blobs})

    def inventory(self, day):
        return {
            name: len(data) + TRAILER_BYTES
            for name, (data, _) in self.root.blobs.items()
            if name.startswith(day)
        }


durable = SimpleNamespace(writing=Disk.writing)
