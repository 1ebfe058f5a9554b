"""The file that `packets` writes: it replaces no capture, and has the format that its name promises."""

import io
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, cast

from hypersum.analysis.export.output import writing
from hypersum.capture.compression import codec_of
from hypersum.capture.evidence import APPLICATION
from hypersum.capture.formats import MAX_SNIFF_BYTES, format_of
from hypersum.capture.records import USUAL_SNAP_LENGTH
from hypersum.errors import HypersumError
from hypersum.paths import is_file
from hypersum.store.folder import Folder
from hypersum.store.source import Source

_INTERFACE, _PACKET = 1, 6  # Kinds of pcapng block.
_NANOSECOND_MAGIC, _ETHERNET = 0xA1B23C4D, 1


@contextmanager
def packet_file(path: Path | None, source: Source) -> Iterator[BinaryIO]:
    """Yield a file that takes pcapng. None is standard output."""
    ending = path.suffix.lower() if path else ""
    if ending in (".erf", ".gz", ".zst", ".xz", ".bz2", ".lz4"):
        raise HypersumError(f"{path}: packets aren't written in that form: name it FILE.pcapng or FILE.pcap")
    if path and is_file(path) and _is_a_capture(path, source):
        raise HypersumError(
            f"{path} is a capture, which would be lost: write to another file, or remove it first"
        )
    with writing(path) as file:
        if ending not in (".pcap", ".cap"):
            yield file
            return
        with _AsPcap(file, path) as converted:
            yield cast(BinaryIO, converted)


def _is_a_capture(path: Path, source: Source) -> bool:
    """An earlier pcapng result may be replaced, unless `build` has since read it. A pcap has no such mark."""
    with path.open("rb") as file:
        head = file.read(MAX_SNIFF_BYTES)
    if not head or (format_of(head) is None and not codec_of(head)):
        return False
    if APPLICATION not in head[:64]:
        return True
    for info in source.days() if isinstance(source, Folder) else ():
        for receipt in source.receipts(info.day):
            with suppress(OSError):
                if receipt.segment.path and path.samefile(os.fsdecode(receipt.segment.path)):
                    return True
    return False


class _AsPcap(io.RawIOBase):
    """Rewrites the blocks of `PcapngWriter` as classic pcap, which has one link type and no comments."""

    def __init__(self, file: BinaryIO, path: Path | None) -> None:
        self._file, self._path, self._pending = file, path, bytearray()
        self._link: int | None = None

    def write(self, data: Any) -> int:
        self._pending += data
        while len(self._pending) >= 8:
            kind, size = struct.unpack_from("<II", self._pending)
            if len(self._pending) < size:
                break
            if kind == _INTERFACE:
                self._begin(*struct.unpack_from("<H", self._pending, 8))
            elif kind == _PACKET:
                high, low, kept, wire = struct.unpack_from("<4I", self._pending, 12)
                second, nanoseconds = divmod(high << 32 | low, 10**9)
                if second >> 32:
                    raise HypersumError(f"{self._path}: pcap ends in the year 2106: name it FILE.pcapng")
                self._file.write(
                    struct.pack("<4I", second, nanoseconds, kept, wire) + self._pending[28 : 28 + kept]
                )
            del self._pending[:size]
        return len(data)

    def close(self) -> None:
        if self._link is None:
            self._begin(_ETHERNET)
        super().close()

    def _begin(self, link: int) -> None:
        if self._link is None:
            self._link = link
            self._file.write(struct.pack("<IHH8xII", _NANOSECOND_MAGIC, 2, 4, USUAL_SNAP_LENGTH, link))
        elif link != self._link:
            raise HypersumError(
                f"{self._path}: pcap holds one link type, and these have several: use .pcapng"
            )
