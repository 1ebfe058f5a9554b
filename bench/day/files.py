"""A machine's captures and the truth about them. They are generated once, and kept for later runs."""

import functools
import os
import threading
import zlib
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec
import zstandard

from bench.day.analysts import ByteTally, ListTally
from bench.day.job import Capture, Machine
from bench.day.reports import Offered
from hypersum.generate.flows import Flows, Network
from hypersum.generate.folder import path_of
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import Stretch
from hypersum.generate.truth import Tally, Truth

CACHED_BYTES = 2 * 2**30
_network = functools.cache(Network)


def path(machine: Machine, capture: Capture) -> Path:
    name = zlib.crc32(repr((machine.job.traffic, capture)).encode())
    return path_of(machine.folder / "captures" / f"{name:08x}", capture.file, capture.compression)


def _truth_path(machine: Machine, capture: Capture) -> Path:
    return path(machine, capture).parent.with_name("offered.json")


def _is_made(machine: Machine, capture: Capture) -> bool:
    return _truth_path(machine, capture).exists()


def _generate(machine: Machine, capture: Capture, may_run: threading.Event) -> None:
    network, target = _network(machine.job.traffic), path(machine, capture)
    target.parent.mkdir(parents=True, exist_ok=True)
    tally, listed, sizes = Tally(network.traffic), ListTally(network.traffic), ByteTally()

    def count(batch: Stretch, drawn: list[Flows]) -> None:
        may_run.wait()
        tally.count(batch, drawn)
        listed.count(drawn)

    is_zstd = capture.compression == Compression.ZSTD
    compression = Compression.NONE if is_zstd else capture.compression
    chunks = stream(network, capture.file, compression, count, sizes.count)
    packer = zstandard.ZstdCompressor(level=capture.level, write_checksum=True)
    with target.open("wb") as file, packer.stream_writer(file) if is_zstd else file as output:
        for chunk in chunks:
            output.write(chunk)
    tally.truth.files = 1
    (done := _truth_path(machine, capture).with_suffix(".part")).write_bytes(
        msgspec.json.encode(Offered(tally.truth, (listed.packets, listed.ends), sizes.totals))
    )
    done.replace(_truth_path(machine, capture))


class Maker:
    """Generates captures in their order, in a thread that can be paused while this machine is timed."""

    def __init__(self, machine: Machine, captures: Sequence[Capture], spare: Sequence[Capture]) -> None:
        """Nothing waits for the `spare` ones, which are a later run's."""
        self._machine, self._captures, self._may_run = machine, captures, threading.Event()
        self._may_run.set()
        self._thread = threading.Thread(target=self._make, args=[[*captures, *spare]], daemon=True)
        self._thread.start()

    def _make(self, captures: Sequence[Capture]) -> None:
        for capture in captures:
            if not _is_made(self._machine, capture):
                _generate(self._machine, capture, self._may_run)

    def wait(self, captures: Sequence[Capture]) -> None:
        while self._thread.is_alive() and not self._has(captures):
            self._thread.join(0.5)
        os.sync()  # Otherwise the nodes' first fsyncs would wait for these files.

    def _has(self, captures: Sequence[Capture]) -> bool:
        return all(_is_made(self._machine, capture) for capture in captures)

    @contextmanager
    def paused(self, captures: Sequence[Capture]) -> Iterator[None]:
        """Make nothing while these are sent. If they aren't ready, make all, so that no later step waits."""
        if not self._has(captures):
            self.wait(self._captures)
        if captures:
            self._may_run.clear()
        yield
        self._may_run.set()


def offered(machine: Machine, captures: Sequence[Capture]) -> Offered:
    total, packets, ends = Truth(machine.job.traffic), 0, 0
    wire_bytes: Counter[str] = Counter()
    for capture in captures:
        found = msgspec.json.decode(_truth_path(machine, capture).read_bytes(), type=Offered)
        total.add(found.truth)
        wire_bytes.update(found.wire_bytes)
        packets, ends = packets + found.listed[0], ends + found.listed[1]
    return Offered(total, (packets, ends), wire_bytes)


def cache(target: Path) -> None:
    """Read a file into memory, where a tap that has just written it has it."""
    if target.stat().st_size <= CACHED_BYTES:
        buffer = bytearray(2**20)
        with target.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass
