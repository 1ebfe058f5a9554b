"""Writes captures as `DIR/<tap>/<file>`, on several cores. A file appears only once it is whole."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File, Traffic
from hypersum.generate.truth import ARP, Tally, Truth, addresses, every_cell
from hypersum.periods import WHOLE_DAY


def path_of(folder: Path, file: File, compression: Compression = Compression.ZSTD) -> Path:
    return folder / file.tap / (file.stem + compression.suffix)


def _write_file(traffic: Traffic, folder: Path, compression: Compression, file: File) -> Truth:
    network, path = Network(traffic), path_of(folder, file, compression)
    tally = Tally(traffic)
    path.parent.mkdir(parents=True, exist_ok=True)
    unfinished = path.with_name(f".{path.name}.part")
    try:
        with unfinished.open("wb") as output:
            output.writelines(stream(network, file, compression, tally.count))
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)
    tally.truth.files = 1
    return tally.truth


def write_files(
    traffic: Traffic,
    files: Sequence[File],
    folder: Path,
    *,
    compression: Compression = Compression.ZSTD,
    jobs: int | None = None,
    on_file: Callable[[File], None] = lambda file: None,
) -> Truth:
    """Write the files, and return the truth about them."""
    truth = Truth(traffic)
    folder.mkdir(parents=True, exist_ok=True)
    # Callers have threads, which a plain fork would copy in mid-step.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(jobs or len(os.sched_getaffinity(0)), context) as pool:
        written = pool.map(partial(_write_file, traffic, folder, compression), files)
        for file, part in zip(files, written, strict=True):
            truth.add(part)
            on_file(file)
    return truth


def write_truth(truth: Truth, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(truth)) + b"\n")


def write_cells(truth: Truth, files: Sequence[File], path: Path) -> None:
    """Write every cell of every hour as CSV."""
    with path.open("w") as output:
        output.write("hour,src,dst,packets\n")
        for hour, matrices in every_cell(Network(truth.traffic), files):
            if hour == WHOLE_DAY:
                break
            if truth.unaddressed[hour]:
                output.write(f"{hour},{','.join(ARP)},{truth.unaddressed[hour]}\n")
            for matrix in matrices.values():
                for key, packets in zip(*matrix, strict=True):
                    output.write(f"{hour},{','.join(addresses(key))},{packets}\n")
