"""What each machine does in a run. All of them work it out alone, from the same arguments."""

import random
from functools import cache
from itertools import chain, repeat
from pathlib import Path

import msgspec
from msgspec import Struct

from hypersum.generate.records import Compression
from hypersum.generate.traffic import File, Traffic, late_files, plan_files

LAST_MINUTES = 5
SPARE_FROM = 500


@cache
def _turns(machines: int) -> list[int]:
    """Taps lie anywhere. Neighbours would all be in the same few placement groups."""
    return random.Random(machines).sample(range(machines), machines)


class Job(Struct, frozen=True):
    traffic: Traffic  # The backlog. Every close adds its own last files.
    backlog_files: int
    machines: int
    senders: int
    closes: int
    gzip_closes: int  # They follow the others. Their last files are an hour long.
    last_packets: int
    controls: int  # The first machines run the control nodes.
    stream: bool  # The backlog is generated as it is sent.

    @property
    def judge(self) -> int:
        """The machine that publishes and reads the answers."""
        return self.machines - 1

    def receipts(self, closes: int) -> int:
        """Return how many the day has after so many closes."""
        return self.backlog_files + closes * self.senders

    @property
    def spared(self) -> int:
        """In a large cluster the control machines send nothing, as their nodes take no bulk work."""
        return self.controls * (self.machines >= SPARE_FROM)

    def backlog(self, machine: int) -> list[File]:
        if machine < self.spared:
            return []
        return plan_files(self.traffic, machine - self.spared, self.machines - self.spared)

    def sender(self, close: int, place: int) -> int:
        """Machines take turns, so that none has many last files to make."""
        turns = _turns(self.machines - self.spared)
        return self.spared + turns[(close * self.senders + place) % len(turns)]

    def last_files(self, machine: int) -> dict[int, File]:
        """Return the machine's last files, by close."""
        shapes = chain(
            repeat((self.last_packets, LAST_MINUTES), self.closes * self.senders),
            repeat((self.last_packets * 60 // LAST_MINUTES, 60), self.gzip_closes * self.senders),
        )
        places = ((divmod(n, self.senders), file) for n, file in enumerate(late_files(self.traffic, shapes)))
        return {close: file for (close, place), file in places if self.sender(close, place) == machine}

    def compression(self, close: int) -> Compression:
        return Compression.ZSTD if close < self.closes else Compression.GZIP

    def holder(self, close: int) -> int | None:
        """Return a sender whose node is no control node, and so can fail along with the coordinator."""
        senders = (self.sender(close, place) for place in range(self.senders))
        return next((machine for machine in senders if machine >= self.controls), None)


class Machine(Struct, frozen=True):
    """What `prepare` was told, kept for the later steps."""

    job: Job
    index: int
    folder: str
    client_file: str
    reports: str  # A folder.

    @property
    def captures(self) -> Path:
        return Path(self.folder) / "captures"

    @property
    def last_captures(self) -> Path:
        return Path(self.folder) / "last"

    def save(self) -> None:
        Path(self.folder, "machine.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, folder: Path) -> "Machine":
        return msgspec.json.decode((folder / "machine.json").read_bytes(), type=cls)
