"""Records of full-size files that have no bytes behind them, for the benchmarks of the control plane."""

import random
import time

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.capture.sample import SAMPLE_MARKS, US, Mark, Sample, packed_marks
from hypersum.matrix.keys import Section
from hypersum.plan.bands import Shape
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import CAPTURES, LeafEntry, Piece, Ref, Stored, Stripe, pack
from hypersum.protocol.cutting import cut
from hypersum.protocol.uploads import Lease

FILE_PACKETS = 5_200_000
BYTES_A_PACKET = 50
LEAF_CELLS_A_PACKET = 0.4  # Both orientations.
SPACE = 2**64


def marks(lo: int, hi: int, cells: int) -> list[bytes]:
    """Return samples of so many cells, whose keys are spread evenly."""
    places = (random.randrange(lo, hi) for _ in range(max(1, cells // Shape().sample_stride)))
    return sorted(Section.SRC4.prefix + at.to_bytes(8) for at in places)


def runs_of(packets: int) -> tuple[int, ...]:
    return tuple(map(len, cut(packets * BYTES_A_PACKET)))


def segment_of(lease: Lease, tap: str, packets: int, epoch_hour: int) -> Segment:
    """Return the record of a file that has been stored where its lease says."""
    prefix, stripes, pieces, offset = f"{CAPTURES}/{lease.upload}", [], [], 0
    sizes = [size for run in cut(packets * BYTES_A_PACKET) for size in run]
    sample = sample_of(epoch_hour)
    for placement in (placement for some in lease.placements for placement in some):
        own = tuple(sizes[len(pieces) :][: placement.pieces])
        slots = tuple(target.slot for target in placement.targets)
        checksums = tuple(random.randbytes(16) for _ in slots[: 1 if len(own) == 1 else None])
        stripes.append(Stripe(f"{prefix}.stripe-{len(pieces)}", slots, own, checksums))
        for size, target in zip(own, placement.targets, strict=False):
            pieces.append(_piece(f"{prefix}.%s-{len(pieces)}", target.node, offset, size, sample))
            offset += size
    name = f"{lease.upload}.pcap.zst"
    return Segment(lease.upload, tap, name, time.time(), pack(pieces, sample), Stored(tuple(stripes)))


def sample_of(epoch_hour: int) -> Sample:
    """Return that of a file which covers five minutes of an hour, and shares no packet with another."""
    first_us = (epoch_hour * 3600 + random.randrange(12) * 300) * US
    times = range(first_us, first_us + 300 * US)
    ranks = sorted(random.sample(range(SAMPLE_MARKS * 2**32 // FILE_PACKETS), SAMPLE_MARKS))
    found = (Mark(rank, 1, 0, random.choice(times)) for rank in ranks)
    return Sample(times[0], times[-1], True, packed_marks(found))


def _piece(name: str, node: str, offset: int, size: int, sample: Sample) -> Piece:
    first, end = offset // BYTES_A_PACKET, (offset + size) // BYTES_A_PACKET
    first_s, last_s = sample.first_us // US, sample.last_us // US
    cells, hour = int((end - first) * LEAF_CELLS_A_PACKET), first_s // 3600
    # With a leaf's cells for its packets, a lead can state the totals that the coordinator checks.
    counted, head = HourCount(hour, cells, 0, ((0, 3),), first_s, last_s), random.randbytes(16 * (not first))
    census = PieceCensus(first, end, random.randbytes(16), head, head, (counted,), {}, False, {})
    leaf = LeafEntry(hour, Ref(name % "leaves", (node,), 0, cells), cells, tuple(marks(0, SPACE, cells)))
    return Piece(offset, size, census, (leaf,), Ref(name % "carry", (node,), 0, 2**19))
