"""A machine's captures and the truth about them. They are generated once, and kept for later runs."""

import zlib
from pathlib import Path

import msgspec
import zstandard

from bench.day.job import Capture, Machine
from hypersum.generate.flows import Network
from hypersum.generate.folder import path_of
from hypersum.generate.records import Compression, stream
from hypersum.generate.truth import Tally, Truth

CACHED_BYTES = 2 * 2**30


def path(machine: Machine, capture: Capture) -> Path:
    name = zlib.crc32(repr((machine.job.traffic, capture)).encode())
    return path_of(machine.folder / "captures" / f"{name:08x}", capture.file, capture.compression)


def _truth_path(machine: Machine, capture: Capture) -> Path:
    return path(machine, capture).parent.with_name("truth.json")


def generate(machine: Machine, capture: Capture) -> None:
    if (done := _truth_path(machine, capture)).exists():
        return
    traffic, target = machine.job.traffic, path(machine, capture)
    target.parent.mkdir(parents=True, exist_ok=True)
    tally, is_zstd = Tally(traffic), capture.compression == Compression.ZSTD
    chunks = stream(
        Network(traffic), capture.file, Compression.NONE if is_zstd else capture.compression, tally.count
    )
    packer = zstandard.ZstdCompressor(level=capture.level, write_checksum=True)
    with target.open("wb") as file, packer.stream_writer(file) if is_zstd else file as output:
        for chunk in chunks:
            output.write(chunk)
    tally.truth.files = 1
    done.write_bytes(msgspec.json.encode(tally.truth))


def truth(machine: Machine, captures: list[Capture]) -> Truth:
    total = Truth(machine.job.traffic)
    for capture in captures:
        total.add(msgspec.json.decode(_truth_path(machine, capture).read_bytes(), type=Truth))
    return total


def cache(target: Path) -> None:
    """Read a file into memory, where a tap that has just written it has it."""
    if target.stat().st_size <= CACHED_BYTES:
        buffer = bytearray(2**20)
        with target.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass
