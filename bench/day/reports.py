"""What machines write down, one JSON line at a time. Times are seconds since 1970."""

import zlib
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.day.job import Job, Machine
from hypersum.generate.check import Answers, Sums
from hypersum.generate.truth import Truth

BACKLOG = -1  # In place of a close's number.


class Prepared(Struct, tag=True):
    job: Job
    machine: int
    seconds: float
    cpu_s: float
    truths: dict[int, Truth]  # By close.


class Sent(Struct, tag=True):
    close: int
    first_byte_s: float
    last_byte_s: float
    acknowledged_s: float
    files: int
    size: int
    duplicates: int


class Published(Struct, tag=True):
    step: str  # offer, close or rebuild
    close: int
    fault: str
    started_s: float
    requested_s: float
    published_s: float
    answered_s: float
    version: int
    answers: Answers
    timeline: dict[str, float]


class Faulted(Struct, tag=True):
    close: int
    node: str
    why: str
    failed_s: float
    restored_s: float


class Queried(Struct, tag=True):
    latencies_ms: list[int]  # Each is for a whole set of `Answers`.
    errors: list[str]  # The first few.
    seen: dict[int, set[tuple[int, int]]]  # The different answers that each version gave, `in_brief`.


class Load(Struct, tag=True):
    """Nodes' own figures since they last started."""

    at_s: float
    step: str
    nodes: int
    median_memory_bytes: int
    most_memory_bytes_a_core: int
    median_cpu_s: float
    most_cpu_s: float
    most_used_bytes: int
    used_bytes: int
    each: list[tuple[int, int]] = []  # Peak MiB and CPU seconds, in order of id. Only `verify` lists them.


class Verified(Struct, tag=True):
    machine: int
    version: int
    manifest_cells: int
    seconds: float
    sums: list[Sums]
    answers: Answers | None  # From the judge, with every sampled row and column.


class Failed(Struct, tag=True):
    machine: int
    step: str
    error: str


Report = Prepared | Sent | Published | Faulted | Queried | Load | Verified | Failed


def in_brief(answers: Answers) -> tuple[int, int]:
    """Return the total and a checksum of the rest, which keeps a reader's report small."""
    return answers.packets, zlib.crc32(msgspec.json.encode(answers))


def write(machine: Machine, report: Report) -> None:
    with Path(machine.reports, f"machine-{machine.index}.jsonl").open("ab", buffering=0) as output:
        output.write(msgspec.json.encode(report) + b"\n")


def read(folder: Path) -> list[Report]:
    """Return the reports of every machine under the folder."""
    decoder = msgspec.json.Decoder(Report)
    return [
        found for path in folder.rglob("machine-*.jsonl") for found in decoder.decode_lines(path.read_bytes())
    ]
