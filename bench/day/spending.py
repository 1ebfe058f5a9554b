"""Samples what this machine's time goes to: computing, sending, its disk, its host, or waiting."""

import os
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec

from bench.day import senders, watched
from bench.day.node import OwnNode
from bench.day.reports import Sample, Spent

SAMPLE_S = 0.1
MOST_SAMPLES = 128  # Past that, neighbours are joined.
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
# A machine with only these under way has nothing to do.
ALWAYS = ("heartbeat", "ping", "advert", "await-ready", "find-manifest")


def _process_ms(pid: int | None) -> int:
    """Return a running process's CPU time, or 0."""
    with suppress(OSError):
        return (
            sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) * TICK_MS
        )
    return 0


def loop_ms() -> float:
    """Return what a fixed loop takes at best, by which machines' speeds are compared."""
    times = []
    for _ in range(5):
        began_s = time.thread_time()
        sorted(number * 2654435761 % 2**32 for number in range(50_000))
        times.append((time.thread_time() - began_s) * 1000)
    return min(times)


def _wait(requests: watched.Requests, *, is_sending: bool) -> str:
    """Name what an idle node waits for: its own calls, or else the callers' data, or else work."""
    for words, counts in ("waits for others: ", requests.asking), ("waits while serving: ", requests.serving):
        if kinds := [k for k, count in counts.items() if count and not any(w in k.lower() for w in ALWAYS)]:
            return words + max(kinds, key=counts.__getitem__)
    return "its sender waits for nodes" if is_sending else "has no work"


class Sampler:
    """Runs from its making until `read`."""

    def __init__(self, folder: Path, node: OwnNode, speed_ms: float, *, shares_host: bool) -> None:
        self._shares_host = shares_host
        self._file, self._node, self._speed_ms = watched.file_of(folder), node, speed_ms
        self._processes: dict[tuple[str, int | None], int] = {}  # The CPU of each, when it was last seen.
        self._samples: list[Sample] = []
        self._requests = watched.Requests()
        self._first = self._look()
        self._is_read = threading.Event()
        self._thread = threading.Thread(target=self._sample, daemon=True)
        self._thread.start()

    def _look(self) -> watched.Requests:
        with suppress(OSError, msgspec.DecodeError), self._file.open("rb") as file:  # It may be half written.
            self._requests = msgspec.json.decode(file.readline(), type=watched.Requests)
        return self._requests

    def _counters(self) -> Counter[str]:
        with Path("/proc/stat").open() as file:
            ticks = [int(word) * TICK_MS for word in file.readline().split()[1:9]]
        idle, disk, stolen = ticks[3], ticks[4], ticks[7]
        found: Counter[str] = Counter()
        sending = [("the sender", pid) for pid in list(senders.running)]
        for key in ("the node", self._node.pid), ("the benchmark", os.getpid()), *sending:
            self._processes[key] = max(_process_ms(key[1]), self._processes.get(key, 0))
        for (name, _), ms in self._processes.items():
            found[f"{name} computes"] += ms
        if self._shares_host:  # Its neighbours' work can't be told from its own, so all programs are one.
            found = Counter({"its host computes": ticks[0] + ticks[1]})
        # What is left of a busy core is the kernel's network and any tunnel.
        found["sending"] = sum(ticks) - idle - disk - stolen - found.total()
        found.update({"idle": idle, "waits for its disk": disk, "taken by its host": stolen})
        return found

    def _sample(self) -> None:
        before, ended, joined, turn = self._counters(), self._ended(), 1, 0
        while not self._is_read.wait(SAMPLE_S):
            now, requests = self._counters(), self._look()
            spent = Counter({name: now[name] - before[name] for name in now})
            idle_ms = spent.pop("idle")
            spent[_wait(requests, is_sending=bool(senders.running))] += idle_ms
            sample = Sample(time.time(), dict(spent), list((ended_now := self._ended()) - ended))
            before, ended = now, ended_now
            self._samples.append(_join(self._samples.pop(), sample) if turn % joined else sample)
            turn += 1
            if turn == MOST_SAMPLES * joined:
                self._samples = list(map(_join, self._samples[::2], self._samples[1::2]))
                joined *= 2

    def _ended(self) -> Counter[str]:
        return Counter({kind: sum(buckets.values()) for kind, buckets in self._requests.served.items()})

    def read(self, machine: int) -> Spent:
        self._is_read.set()
        self._thread.join()
        served = {
            kind: Counter(buckets) - Counter(self._first.served.get(kind, {}))
            for kind, buckets in self._look().served.items()
        }
        samples = [Sample(s.until_s, {k: ms for k, ms in s.ms.items() if ms}, s.ended) for s in self._samples]
        return Spent(machine, self._speed_ms, samples, {kind: dict(n) for kind, n in served.items() if n})


def _join(first: Sample, second: Sample) -> Sample:
    total = Counter(first.ms)
    total.update(second.ms)
    return Sample(second.until_s, dict(total), sorted({*first.ended, *second.ended}))
