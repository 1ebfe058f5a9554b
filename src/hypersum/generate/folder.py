"""Writes captures as `DIR/<tap>/<file>`, on several cores. A file appears only once it is whole."""

import multiprocessing
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Protocol, TypeVar

import msgspec

from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File, Kind, Traffic
from hypersum.generate.truth import ARP, Tally, Truth, addresses, every_cell
from hypersum.periods import WHOLE_DAY

F = TypeVar("F")
T = TypeVar("T")


class Named(Protocol):
    @property
    def tap(self) -> str: ...
    @property
    def stem(self) -> str: ...


def path_of(folder: Path, file: Named, compression: Compression = Compression.ZSTD) -> Path:
    return folder / file.tap / (file.stem + compression.suffix)


def write_whole(path: Path, chunks: Iterable[bytes]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    unfinished = path.with_name(f".{path.name}.part")
    try:
        with unfinished.open("wb") as output:
            output.writelines(chunks)
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)


def on_all_cores(write: Callable[[F], T], files: Sequence[F], jobs: int | None) -> Iterator[tuple[F, T]]:
    """Yield each file with what `write` returned for it, in another process."""
    # Callers have threads, which a plain fork would copy in mid-step.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(jobs or len(os.sched_getaffinity(0)), context) as pool:
        yield from zip(files, pool.map(write, files), strict=True)


def write_file(traffic: Traffic, folder: Path, compression: Compression, file: File) -> Truth:
    tally = Tally(traffic)
    write_whole(path_of(folder, file, compression), stream(Network(traffic), file, compression, tally.count))
    tally.truth.files = 1
    return tally.truth


def write_files(traffic: Traffic, files: Sequence[File], folder: Path, *, jobs: int | None = None) -> Truth:
    """Write the files, and return the truth about them."""
    truth = Truth(traffic)
    for _, part in on_all_cores(partial(write_file, traffic, folder, Compression.ZSTD), files, jobs):
        truth.add(part)
    return truth


def write_truth(truth: msgspec.Struct, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(truth)) + b"\n")


def write_cells(traffic: Traffic, files: Sequence[File], path: Path) -> None:
    """Write every cell of every hour as CSV."""
    with path.open("w") as output:
        output.write("hour,src,dst,packets\n")
        for hour, matrices in every_cell(Network(traffic), files):
            if hour == WHOLE_DAY:
                break
            if arp := sum(len(s.kinds[Kind.ARP]) for file in files for s in file.stretches if s.hour == hour):
                output.write(f"{hour},{','.join(ARP)},{arp}\n")
            for matrix in matrices.values():
                for key, packets in zip(*matrix, strict=True):
                    output.write(f"{hour},{','.join(addresses(key))},{packets}\n")
