"""What machines report. The client's file has a JSON list of reports a line. Times are seconds since 1970."""

import zlib
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from bench.day.job import Job
from hypersum.generate.check import Answers, Sums
from hypersum.generate.truth import Truth


class Began(Struct, tag=True):
    """The reports that follow are of this step."""

    job: Job
    step: str
    at_s: float
    coordinator: int  # Its machine, if the step needs to know.
    lost: tuple[int, ...] = ()  # The machines that have left the run so far.


class Sent(Struct, tag=True):
    machine: int
    file: str  # The last that was acknowledged.
    size: int
    acknowledged_s: float
    cpu_s: float = 0
    memory_bytes: int = 0
    files: int = 1
    threads: int = 0  # How many different ones the sender had at its acknowledgements.


class Offered(Struct, tag=True):
    truth: Truth
    listed: tuple[int, int]  # Packets with a listed address at either end, and such ends.
    wire_bytes: dict[str, int]  # What each command of the step `bytes` should find.


class Probed(Struct, tag=True):
    """One tap's time in one try of the floor."""

    machine: int
    seconds: float


class Published(Struct, tag=True):
    requested_s: float
    published_s: float
    answered_s: float
    version: int
    answers: Answers
    timeline: dict[str, float]


class Faulted(Struct, tag=True):
    machine: int
    cut_s: tuple[float, float] | None = None  # From when until when it couldn't reach the client.
    at_s: float = 0  # When a fault of the run's own making began.


class Recovered(Struct, tag=True):
    """The first answers after all nodes were started again."""

    answered_s: float
    version: int
    answers: Answers


class Repaired(Struct, tag=True):
    seconds: float  # From the machines' loss.
    missing_copies: int  # The most that the cluster reported.


class Asked(Struct, tag=True):
    """One of an analyst's commands."""

    command: str
    seconds: float
    answer: Any


class Queried(Struct, tag=True):
    latencies_ms: list[int]  # Each is for a whole set of `Answers`.
    errors: list[str]  # The first few.
    seen: dict[int, set[tuple[int, int]]]  # The different answers that each version gave, `in_brief`.


class Used(Struct, tag=True):
    """What a machine used in a step, by the kernel's counters."""

    machine: int
    cpu_s: float  # With the kernel and any tunnel.
    sent_bytes: int
    node_cpu_s: float
    written_bytes: int  # By its node, as are the rest.
    memory_bytes: int  # The step's peak, without mapped files.
    warnings: dict[str, int]
    terms: int  # How often it became the coordinator.
    log: list[str]  # Only in a close.
    stolen_s: float = 0  # For which a virtual machine's host ran something else.


class Sample(Struct, array_like=True):
    """A stretch of a machine's time, since the sample before."""

    until_s: float
    ms: dict[str, int]  # By what they went to.
    ended: list[str]  # The kinds of request that its node finished serving.


class Spent(Struct, tag=True):
    """What a machine's time went to in a step."""

    machine: int
    speed_ms: float  # What a fixed loop takes there.
    samples: list[Sample]
    served: dict[str, dict[int, int]]  # As in `watched.Requests`.


class Verified(Struct, tag=True):
    manifest_cells: int
    sums: list[Sums]
    answers: Answers | None  # From the client, with every sampled row and column.
    stored_bytes: dict[str, int]  # By the node's folder.


class Failed(Struct, tag=True):
    machine: int
    error: str


class Lost(Struct, tag=True):
    """A worker's machine has left the run, by no step's doing."""

    machine: int


class Ended(Struct, tag=True):
    at_s: float


Result = Sent | Offered | Probed | Published | Faulted | Recovered | Repaired | Asked | Queried | Verified
Report = Began | Result | Used | Spent | Failed | Lost | Ended


def in_brief(answers: Answers) -> tuple[int, int]:
    """Return the total and a checksum of the rest, which keeps a reader's report small."""
    return answers.packets, zlib.crc32(msgspec.json.encode(answers))


def append(path: Path, lines: list[bytes]) -> None:
    with path.open("ab") as output:
        output.writelines(line for line in lines if line != b"[]\n")


def read(path: Path) -> list[Report]:
    lines = msgspec.json.Decoder(list[Report]).decode_lines(path.read_bytes())
    return [report for line in lines for report in line]
