"""Uploads for `bench.coordinator`: records of any size, which all have the leaves of one small real capture.

Counts and fingerprints add up, so real rounds add those leaves and check them. Only the captures' bytes are
missing: a node's `NotedBlobs` lists the names that have been noted for it, as if it had them.
"""

import io
import os
import random
import struct
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cache
from hashlib import blake2b
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hypersum.capture.census import WITH_TABLE, Kind, PieceCensus, Span
from hypersum.capture.pieces import count_piece
from hypersum.capture.sample import SAMPLE_MARKS, US, Sample
from hypersum.node.appends import summed
from hypersum.periods import start_s
from hypersum.plan.bands import Shape
from hypersum.plan.receipt import Batch, Parent, Segment
from hypersum.plan.stored import CAPTURES, Excerpt, LeafEntry, Piece, Ref, Stored, Stripe, pack
from hypersum.protocol.uploads import Placement, stripe_blob
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES

DAY = "2026-01-04"
FIRST_S = start_s(DAY) + 12 * 3600  # All packets are in this hour.
PIECE_PACKETS, LINKS = 7250, 8  # A thread of the large site captures so many in three seconds.
MARKS = np.dtype([("rank", "<u4"), ("content", "<u4"), ("number", "<u4"), ("time_us", "<u8")])
STAMPED = "-stamped"  # Ends the name of each blob of leaves.


@cache
def _model() -> tuple[PieceCensus, list]:
    """Return the census and the leaves of the real capture."""
    data, leaves = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101), []
    for number in range(PIECE_PACKETS):
        frame = struct.pack("!BBHIBBHIIHHI", 0x45, 0, 28, 0, 64, 17, 0, 1, 2 + number % LINKS, 9999, 53, 0)
        data += struct.pack("<4I", FIRST_S, number, len(frame), len(frame)) + frame
    stream, stride = io.BufferedReader(io.BytesIO(data)), Shape().sample_stride
    census = count_piece(
        stream, None, last=True, on_leaf=leaves.append, sample_stride=stride, kinds=WITH_TABLE
    )
    return census, leaves


@cache
def _leaves(repeats: int) -> list:
    """Return the leaves of so many models."""
    return summed(_model()[1] * repeats, Shape().sample_stride)


def _identity(file: str, packets: int) -> bytes:
    return blake2b(f"{file} {packets}".encode(), digest_size=16).digest()


def _census(file: str, first: int, repeats: int, times_us: tuple[int, int]) -> PieceCensus:
    """Return that of the model's packets, so many times over, as a part of a file."""
    model, end = _model()[0], first + repeats * PIECE_PACKETS
    [hour], (first_us, last_us) = model.hours, times_us
    sums = "packets", "fingerprint", "bytes", "bytes_fingerprint", "rows_print", "taps_print"
    scaled = {name: (getattr(hour, name) or 0) * repeats % 2**64 for name in (*sums, "destinations_print")}
    hour = replace(hour, **scaled, first_s=first_us // US, last_s=last_us // US, span=Span(*times_us))
    head, start = (b"" if first else _identity(file, packets) for packets in (1, 100))
    facts = {"identity": _identity(file, end), "head": head, "start": start, "before_last": os.urandom(16)}
    return replace(model, first=first, end=end, hours=(hour,), sample=Sample(*times_us, True, None), **facts)


def _sample(first: int, packets: int, first_us: int, last_us: int) -> Sample:
    marks = np.frombuffer(bytearray(random.randbytes(SAMPLE_MARKS * MARKS.itemsize)), MARKS)
    marks["rank"] = np.sort(marks["rank"] // (packets // SAMPLE_MARKS))
    marks["number"] = first + marks["number"] % packets
    marks["time_us"] = first_us + marks["time_us"] % (last_us - first_us)
    return Sample(first_us, last_us, True, marks.tobytes())


def parent_of(file: str, packets: int, latest_s: int) -> Parent:
    """Return the parent of the append that follows a file's first so many packets."""
    identity, runs = _identity(file, packets), ((FIRST_S // 3600, FIRST_S // 3600, packets),)
    ends = _identity(file, 1), _identity(file, 100), packets, identity, latest_s
    return Parent(*ends, ((DAY, identity),), bytes(40), runs)


class Stamper:
    """Makes segments, and notes their blobs for the nodes, each of which has a file in `folder`."""

    def __init__(self, folder: Path) -> None:
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        self._notes = cache(lambda node: os.open(folder / node, flags))

    def segment(
        self,
        upload: str,
        tap: str,
        file: str,
        stripes: Sequence[tuple[Placement, tuple[int, ...]]],
        times_us: tuple[int, int],
        parent: Parent | None = None,
        repeats: int = 1,
    ) -> Segment:
        """Each of its `stripes` has a placement and its pieces' sizes, and each piece `repeats` models."""
        blobs, stored, pieces = defaultdict[str, list[str]](list), [], []
        first = at = parent.packets if parent else 0
        for placement, sizes in stripes:
            slots, nodes = zip(*((target.slot, target.node) for target in placement.targets), strict=True)
            checksums = tuple(random.randbytes(16) for _ in slots) if len(sizes) > 1 else (bytes(16),) * 3
            stored.append(
                one := Stripe(stripe_blob(upload, len(pieces), len(sizes)), slots, sizes, checksums)
            )
            for index, node in enumerate(nodes):
                blobs[node].append(f"{one.shard(index)} {max(sizes)}\n")
            for size, node in zip(sizes, nodes, strict=False):
                census, leaves = _census(file, at, repeats, times_us), []
                for number, leaf in enumerate(_leaves(repeats)):
                    kind = "table" if leaf.kind is Kind.TABLE else "leaves"
                    blob = f"{CAPTURES}/{upload}.{kind}-{len(pieces)}-{repeats}-{number}{STAMPED}"
                    ref = Ref(blob, (node,), 0, len(leaf.data))
                    leaves.append(LeafEntry(leaf.epoch_hour, ref, leaf.cells, leaf.samples, leaf.kind))
                    blobs[node].append(f"{blob} {ref.size}\n")
                offset = pieces[-1].offset + pieces[-1].size if pieces else 0
                pieces.append(Piece(offset, size, census, ()).with_leaves(leaves))
                at = census.end
        for node, lines in blobs.items():
            os.write(self._notes(node), "".join(lines).encode())
        packed = pack(pieces, _sample(first, at - first, *times_us))
        return Segment(upload, tap, file, time.time(), packed, Stored(tuple(stored)), parent=parent)

    def batch(self, tap: str, appends: Mapping[str, tuple], placement: Placement, size: int) -> list[Segment]:
        """Return a bundle's segments. By upload, `appends` has each one's file, with its time and parent."""
        owner, (_, (times_us, _)) = next(iter(appends.items()))
        count, found = len(appends), []
        whole = self.segment(owner, tap, "", [(placement, (count * size,))], times_us, None, count)
        batch = Batch(count, whole.pieces[0].all_leaves)
        for at, (upload, (file, (times_us, parent))) in enumerate(appends.items()):
            piece = Piece(0, size, _census(file, parent.packets, 1, times_us), ())
            packed = pack([piece], _sample(parent.packets, PIECE_PACKETS, *times_us))
            stored = replace(whole.stored, excerpt=Excerpt(owner, at * size, size, bytes(16)))
            found.append(Segment(upload, tap, file, time.time(), packed, stored, parent=parent, batch=batch))
        return found


class NotedBlobs(Blobs):
    """A real disk, which also has the blobs that a `Stamper` has noted for it."""

    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self._notes, self._noted = (root.parent / "notes" / root.name).open("a+"), dict[str, int]()

    def _open_model(self, repeats: str, number: str):
        if not (path := self.root / f"model-{repeats}-{number}").exists():
            draft = path.with_suffix(f".{os.urandom(4).hex()}")
            draft.write_bytes(_leaves(int(repeats))[int(number)].data + bytes(TRAILER_BYTES))
            draft.rename(path)
        return self._open(path)

    def folders(self) -> list[str]:
        return sorted({*super().folders(), CAPTURES})

    def inventory(self, folder: str) -> dict[str, int]:
        if folder != CAPTURES:
            return super().inventory(folder)
        with self._lock:
            self._noted |= {name: int(size) + TRAILER_BYTES for name, size in map(str.split, self._notes)}
            return dict(self._noted)

    def open(self, name: str):
        if name.endswith(STAMPED):
            return self._open_model(*name.split("-")[-3:-1])
        if name in self._noted or (name.startswith(CAPTURES) and name in self.inventory(CAPTURES)):
            return self._open_model("1", "0")  # Its bytes are never read.
        return super().open(name)

    def delete(self, name: str) -> None:
        if not self._noted.pop(name, None):
            super().delete(name)
