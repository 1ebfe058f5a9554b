"""The record of a run: `history.jsonl`, and in `bodies/` each distinct long answer, stored once.

Every event has a `kind`, and the seconds `start` and `end` on the one monotonic clock that all
clients share. A request has either a `reply` or an `error`.
"""

import copy
import hashlib
import json
import math
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import zstandard

TIMELESS = (
    "stream",
    "send",
    "sign-off",
    "listed",
    "fault",
    "beyond",
    "calm",
    "expect",
    "finished",
    "era-begins",
    "keeping",
)


class Failed(Exception):
    """A request that got no answer, or an error. `status` is 0 if it isn't an HTTP status."""

    def __init__(self, message, status=0):
        super().__init__(message)
        self.status = status


class Recorder:
    def __init__(self, folder: Path):
        self.bodies = folder / "bodies"
        self.bodies.mkdir(parents=True)
        self._file = (folder / "history.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        self.note("begin", unix_s=time.time())

    def now(self):
        return round(time.monotonic() - self._origin, 6)

    def note(self, kind, **fields):
        now = self.now()
        line = json.dumps({"kind": kind, "start": now, "end": now, **fields})
        with self._lock:
            self._file.write(line + "\n")

    @contextmanager
    def request(self, kind, **fields):
        """Record a request. The caller sets `reply` in the event, or raises Failed."""
        event = {"start": self.now(), **fields}
        try:
            yield event
        except Failed as error:
            event.update(error=str(error), status=error.status)
            raise
        finally:
            self.note(kind, **event)

    def keep(self, text: str):
        data = text.encode()
        name = hashlib.sha1(data).hexdigest()
        with self._lock:
            if not (self.bodies / name).exists():
                (self.bodies / name).write_bytes(zstandard.compress(data))
        return name


class History:
    """A finished record. `extra` holds bodies that aren't on disk, for planted errors."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.extra = {}
        self.restored, self.begin_s = False, 0
        self._found = {}
        with (folder / "history.jsonl").open() as file:
            self.events = [json.loads(line) for line in file]

    def eras(self):
        """Split the record where a restore was overridden, since only that may number the receipts anew.

        Reads that overlap it belong to no era. What was sent or published binds every later one.
        """
        begins = [0, *(event["start"] for event in self.of("era-begins"))]
        ends = [*(event["start"] for event in self.of("era-ends")), math.inf]
        for begin, end in zip(begins, ends, strict=False):
            era = copy.copy(self)
            era.restored, era.begin_s, era._found = begin > 0, begin, {}
            era.events = [
                event
                for event in self.events
                if event["kind"] in (*TIMELESS, "era-ends")
                or (event["kind"] == "publish" and event["end"] < end)
                or (event["start"] >= begin and event["end"] < end)
            ]
            yield era, end == math.inf

    def era_of(self, event):
        return sum(other["start"] < event["end"] for other in self.of("era-ends"))

    def of(self, *kinds):
        if kinds not in self._found:
            self._found[kinds] = [event for event in self.events if event["kind"] in kinds]
        return self._found[kinds]

    def answered(self, *kinds):
        return [event for event in self.of(*kinds) if "reply" in event]

    def body(self, name):
        if name in self.extra:
            return self.extra[name]
        return zstandard.decompress((self.folder / "bodies" / name).read_bytes()).decode()
