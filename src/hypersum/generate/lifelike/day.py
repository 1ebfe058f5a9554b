"""A lifelike day's files, and the truth about them, which is counted from the flows and not the packets."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise, starmap
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field

from hypersum.generate.folder import path_of, write_whole
from hypersum.generate.lifelike.incidents import Incident, plant
from hypersum.generate.lifelike.packets import Batch, records_of
from hypersum.generate.lifelike.routine import Routine
from hypersum.generate.lifelike.site import HOME, OFFICE_PACKETS, SLOT_S, SLOTS, Site
from hypersum.generate.lifelike.talks import Flows, flows_of, joined
from hypersum.generate.records import Compression, capture_of, interleave
from hypersum.generate.traffic import tap_name
from hypersum.generate.truth import addresses, by_hour, checksum
from hypersum.periods import HOURS, start_s


class File(NamedTuple):
    tap: str
    stem: str
    tap_number: int
    slots: range
    packets: int  # A rough guess, for showing progress.


class Truth(Struct):
    site: Site
    home: tuple[str, ...] = HOME
    incidents: list[Incident] = []  # The whole day's, in the truth of any part.
    files: int = 0
    packets: list[int] = field(default_factory=by_hour)
    bytes: list[int] = field(default_factory=by_hour)  # On the wire.
    checksums: list[int] = field(default_factory=by_hour)

    def count(self, hour: int, flows: Flows) -> None:
        self.packets[hour] += int(flows.packets.sum())
        self.bytes[hour] += int(flows.wire_bytes.sum())
        for ipv6 in False, True:
            family = flows.take(flows.ipv6 == ipv6)
            self.checksums[hour] += checksum(family.keys(ipv6=ipv6), family.packets)
        self.checksums[hour] %= 2**64

    def add(self, other: "Truth") -> None:
        """Include the truth about other files of the same day."""
        self.files += other.files
        for hour in HOURS:
            self.packets[hour] += other.packets[hour]
            self.bytes[hour] += other.bytes[hour]
            self.checksums[hour] = (self.checksums[hour] + other.checksums[hour]) % 2**64


def plan_files(site: Site, part: int = 0, parts: int = 1) -> list[File]:
    """Return the files of one of `parts` parts of the day, in the order that they end."""
    files = []
    for tap, offices in enumerate(site.offices_by_tap()):
        packets = len(offices) * OFFICE_PACKETS
        count = min(SLOTS, max(1, round(packets / site.file_packets)))
        edges = pairwise(SLOTS * index // count for index in range(count + 1))
        files += [
            File(tap_name(tap), f"{site.day}-{index:04}", tap, range(*slots), packets // count)
            for index, slots in enumerate(edges)
        ]
    return sorted(files, key=lambda file: file.slots.stop)[part::parts]


def flows_in(site: Site, file: File) -> Iterator[tuple[int, Flows]]:
    """Yield each of a file's slots with its flows. Incidents add to the routine, and change none of it."""
    routine = Routine(site, site.offices_by_tap()[file.tap_number])
    planted = joined(incident.talks for incident in plant(site) if incident.tap == file.tap_number)
    planted = planted[np.argsort(planted["start_s"], kind="stable")]
    edges = np.searchsorted(planted["start_s"], SLOT_S * np.arange(SLOTS + 1))
    for slot in file.slots:
        random = site.random("flows", file.tap_number, slot)
        table = joined([routine.slot(slot, random), planted[edges[slot] : edges[slot + 1]]])
        yield slot, flows_of(table, slot, random)


def records_in(site: Site, file: File, slot: int, flows: Flows) -> Iterator[Batch]:
    """Yield the records of a slot's flows, which are the same each time."""
    return records_of(flows, start_s(site.day), site.random("packets", file.tap_number, slot))


def _hour_of(slot: int) -> int:
    return slot * SLOT_S // 3600


def write_file(site: Site, folder: Path, compression: Compression, file: File) -> Truth:
    truth = Truth(site, files=1)

    def records() -> Iterator[memoryview]:
        for slot, flows in flows_in(site, file):
            truth.count(_hour_of(slot), flows)
            yield from starmap(interleave, records_in(site, file, slot, flows))

    write_whole(path_of(folder, file, compression), capture_of(records(), compression))
    return truth


def empty_truth(site: Site) -> Truth:
    return Truth(site, incidents=[incident.truth for incident in plant(site)])


def write_cells(site: Site, files: Sequence[File], path: Path) -> None:
    """Write every cell of every hour as CSV."""
    with path.open("w") as output:
        output.write("hour,src,dst,packets,bytes\n")
        for hour in HOURS:
            packets, wire_bytes = Counter[tuple[int, ...]](), Counter[tuple[int, ...]]()
            for file in files:
                first, end = (edge * 3600 // SLOT_S for edge in (hour, hour + 1))
                slots = range(max(first, file.slots.start), min(end, file.slots.stop))
                for _, flows in flows_in(site, file._replace(slots=slots)) if slots else ():
                    for key, count, size in _rows(flows):
                        packets[key] += count
                        wire_bytes[key] += size
            for key in sorted(packets):
                src, dst = addresses(np.array(key, np.uint64))
                output.write(f"{hour},{src},{dst},{packets[key]},{wire_bytes[key]}\n")


def _rows(flows: Flows) -> Iterator[tuple[tuple[int, ...], int, int]]:
    for ipv6 in False, True:
        family = flows.take(flows.ipv6 == ipv6)
        keys = map(tuple, family.keys(ipv6=ipv6).tolist())
        yield from zip(keys, family.packets.tolist(), family.wire_bytes.tolist(), strict=True)
