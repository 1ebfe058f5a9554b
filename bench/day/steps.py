"""One machine's part in each step of a run. All machines go through the same steps together."""

import json
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.day import files, floor, reports, senders
from bench.day.job import MIXES, ZONES, Capture, Job, Machine
from bench.day.meeting import Go, Meeting, sleep_until
from bench.day.node import Meter, OwnNode
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from hypersum.client.cluster import Cluster, api  # Release 0.4.0 has `api` elsewhere, and is driven too.
from hypersum.errors import HypersumError
from hypersum.generate import check

STEPS = (
    "start",
    "restart",
    "stop",
    "floor",
    "backlog",
    "close",
    "live",
    "publish",
    "rebuild",
    "verify",
    "wait",
    "until",
)
CONDITIONS = ("", "kill", "pause", "zone", "slow", "readers")
FLOOR_TRIES = 3
FAULT_AFTER_S = 1.5  # Into a close, when its uploads are under way.
AHEAD_S = {"slow": 10.0, "readers": 3.0, "live": 10.0}  # These begin before the close.
SLOW_MACHINES = 3
READERS = 30
READER_PAUSE_S = 0.25
READER_ERRORS = 5  # One is enough to fail the run.


def parse(step: str) -> tuple[str, str, str]:
    name, first, second, *_ = *step.split(":"), "", ""
    if name not in STEPS or (name in ("floor", "close") and (first not in MIXES or second not in CONDITIONS)):
        raise HypersumError(f"{step!r} is not a step: bench/README.md lists them")
    return name, first, second


def failing(job: Job, condition: str, coordinator: int, close: int) -> Sequence[int]:
    """Return the machines that fail in a close. Any node holds pieces, so the holder is drawn too."""
    if condition == "zone":
        return job.nodes[coordinator % ZONES :: ZONES]
    workers, share = job.nodes[job.controls :], round(len(job.nodes) / 100)
    count = max(share, SLOW_MACHINES) if condition == "slow" else share + 1
    drawn = random.Random(f"{job.traffic.seed} {close}").sample(workers, min(count, len(workers)))
    return {"kill": [coordinator, *drawn], "pause": [coordinator, *drawn], "slow": drawn}.get(condition, [])


class Run:
    def __init__(self, machine: Machine, node: OwnNode, report_file: Path, timeout_s: float) -> None:
        self._machine, self._job, self._node, self._timeout_s = machine, machine.job, node, timeout_s
        self._report_file, self._day = report_file, machine.job.traffic.day
        self._reports: list[reports.Report] = []
        self._closes_file = machine.folder / "closes.json"  # How many of each mix the cluster has had.
        self._closes = Counter(
            json.loads(self._closes_file.read_text()) if self._closes_file.exists() else {}
        )
        self._own = self._job.backlog(machine.index)

    def run(self, steps: Sequence[str]) -> None:
        self._steps = [parse(step) for step in steps]
        # A tap that sends no backlog has time during it, for the files of all closes but the first.
        names = [name for name, *_ in self._steps]
        has_time = not self._own and names.count("backlog") == 1 and names[0] == "start"
        self._generate(self._steps[: names.index("backlog") + 2] if has_time else self._steps)
        self._meeting = Meeting(self._machine, self._report_file)
        for self._step in steps:
            name, *arguments = parse(self._step)
            getattr(self, f"_{name}")(*filter(None, arguments))
            self._closes_file.write_text(json.dumps(self._closes))

    def _generate(self, steps: Sequence[tuple[str, str, str]]) -> None:
        closes = self._closes.copy()
        for name, mix, _ in steps:
            if name == "start":
                closes.clear()
            if name == "live":
                name, mix = "close", "equal"
            wanted = self._own if name == "backlog" else []
            if name in ("floor", "close") and self._machine.is_tap:
                wanted = [self._job.last_file(self._machine.index, mix, closes[mix] * (name == "close"))]
            closes[mix] += name == "close"
            for capture in wanted:
                files.generate(self._machine, capture)
        os.sync()  # Otherwise the nodes' first fsyncs would wait for these files.

    @contextmanager
    def _recording_failure(self) -> Iterator[None]:
        """Let later steps go ahead after one has failed. The judge then fails the run."""
        try:
            yield
        except (HypersumError, OSError) as error:
            self._reports.append(reports.Failed(self._machine.index, str(error)))

    @contextmanager
    def _together(self, ahead_s: float = 0, *, finds_coordinator: bool = False) -> Iterator[Go]:
        """Wait for all machines, and afterwards hand in this one's reports."""
        machine, coordinator = self._machine, -1
        self._meeting.gather()
        if machine.is_client and finds_coordinator:
            with self._cluster() as cluster:
                address = cluster.call(api.GetStatus()).coordinator
            coordinator = [machine.address(index) for index in self._job.nodes].index(address)
        go = self._meeting.release(ahead_s + 0.1 + len(self._job.nodes) / 2000, coordinator)
        if machine.is_client:
            self._meeting.note(reports.Began(self._job, self._step, go.at_s))
        meter = Meter(machine, self._node)
        yield go
        self._meeting.gather(self._reports)
        self._reports = [reports.Ended(time.time())] * machine.is_client
        self._meeting.release()
        self._meeting.gather([meter.read(with_log=self._step.startswith("close")), *self._reports])
        self._reports = []

    def _cluster(self) -> Cluster:
        return Cluster(self._machine.client_file)

    def _stop(self) -> None:
        self._node.kill()

    def _start(self) -> None:
        self._node.kill()
        self._node.wipe()
        self._closes.clear()
        self._report_file.unlink(missing_ok=True)
        self._restart()
        if self._machine.is_client:
            with self._cluster() as cluster:
                for tap in self._job.taps:
                    cluster.call(api.SetTap(self._job.last_file(tap, "equal", 0).file.tap, listed=True))

    def _restart(self) -> None:
        self._node.kill()
        with self._together():
            if self._machine.is_node:
                self._node.start()
            self._await_nodes()

    def _await_nodes(self) -> None:
        if not self._machine.is_client:
            return
        give_up_s = time.time() + self._timeout_s
        with self._cluster() as cluster:
            while time.time() < give_up_s:
                roster = cluster.call(api.GetStatus(), patience_s=self._timeout_s).roster
                if len(roster.members) == len(self._job.nodes) and not roster.down:
                    return
                time.sleep(0.5)
        raise HypersumError(f"the nodes are not all up after {self._timeout_s:g} s")

    def _wait(self, seconds: str) -> None:
        self._until(str(time.time() + float(seconds)))

    def _until(self, at_s: str) -> None:
        with self._together():
            if self._machine.is_client:
                sleep_until(float(at_s))

    def _floor(self, mix: str) -> None:
        machine, job = self._machine, self._job
        port = machine.port + floor.PORT_OFFSET
        with ExitStack() as stack:
            if machine.is_node:
                stack.enter_context(floor.receiving((machine.host(machine.index), port), machine.folder))
            if machine.is_tap:
                files.cache(path := files.path(machine, job.last_file(machine.index, mix, 0)))
            for attempt in range(FLOOR_TRIES):
                with self._together() as go, self._recording_failure():
                    if machine.is_tap:
                        first = (job.taps.index(machine.index) + attempt) * floor.SPREAD
                        hosts = (machine.host((first + n) % len(job.nodes)) for n in range(floor.SPREAD))
                        sleep_until(go.at_s)
                        floor.send(path, [(host, port) for host in hosts])
                        self._reports.append(reports.Probed(machine.index, time.time() - go.at_s))

    def _send(self, captures: Sequence[Capture], at_s: float, *options: str) -> None:
        with self._recording_failure():
            self._reports.append(senders.send(self._machine, captures, at_s, self._timeout_s, options))

    def _live(self) -> None:
        """Close files that `send --watch` has followed while they were written."""
        machine, job, number = self._machine, self._job, self._closes["equal"]
        self._closes["equal"] += 1
        with ExitStack() as stack, self._cluster() as cluster:
            before = cluster.call(api.GetDay(self._day)).packets if machine.is_client else 0
            self._meeting.release()
            if machine.is_tap:
                capture = job.last_file(machine.index, "equal", number)
                close_file = stack.enter_context(senders.watching(machine, capture))
            written = before + len(job.taps) * (job.traffic.file_packets - senders.HELD_PACKETS)
            give_up_s = time.time() + self._timeout_s
            while machine.is_client and cluster.call(api.GetDay(self._day)).packets < written:
                if time.time() > give_up_s:
                    raise HypersumError(f"the open files are not counted after {self._timeout_s:g} s")
                time.sleep(0.5)
            with self._together(AHEAD_S["live"]) as go:
                if machine.is_tap:
                    with self._recording_failure():
                        self._reports.append(close_file(go.at_s))
                self._publish_after(job.taps, go.at_s)
                if machine.is_tap:
                    self._reports.append(reports.Offered(files.truth(machine, [capture])))

    def _backlog(self) -> None:
        offered = [reports.Offered(files.truth(self._machine, self._own))] if self._own else []
        with self._together() as go:
            if self._own:
                self._send(self._own, go.at_s)
            elif self._steps[0][0] == "start":
                self._generate(self._steps)
            self._reports += offered

    def _close(self, mix: str, condition: str = "") -> None:
        machine, job = self._machine, self._job
        if machine.is_tap:
            capture = job.last_file(machine.index, mix, self._closes[mix])
            files.cache(files.path(machine, capture))
        self._closes[mix] += 1
        is_fault = condition not in ("", "readers")
        with (
            self._together(AHEAD_S.get(condition, 0), finds_coordinator=is_fault) as go,
            ExitStack() as stack,
        ):
            if machine.index in failing(job, condition, go.coordinator, self._closes.total()):
                sleep_until(0 if condition == "slow" else go.at_s + FAULT_AFTER_S)
                stack.enter_context(self._node.failed(condition))
                self._reports.append(reports.Faulted(machine.index))
            hosts = job.analysts or job.nodes[::-1]
            for reader in range(READERS * (condition == "readers")):
                if hosts[reader % len(hosts)] == machine.index:
                    stack.enter_context(self._reading())
            if machine.is_tap:
                self._send([capture], go.at_s, "--done", self._day)
            self._publish_after(job.taps, go.at_s)
            self._meeting.release()  # Failed nodes stay away until the answers are in.
            if machine.is_tap:
                self._reports.append(reports.Offered(files.truth(machine, [capture])))
        if is_fault:
            self._await_nodes()

    def _ask(self, cluster: Cluster, samples: int | None = 1) -> tuple[View, check.Answers]:
        view = View.open(cluster, Selection((self._day,)))
        return view, check.ask(view, self._job.traffic, samples)

    def _publish_after(self, taps: range, at_s: float, *, rebuild: bool = False) -> None:
        """Have the day published once those taps have ended, and read the answers with a new client."""
        if not self._machine.is_client:
            return self._meeting.gather(among=taps)
        with self._cluster() as cluster, self._recording_failure():
            sleep_until(at_s)
            self._meeting.gather(among=taps)
            requested_s = time.time()
            (cluster.rebuild if rebuild else cluster.publish)(self._day, self._timeout_s)
            published_s = time.time()
            with self._cluster() as reader:
                view, answers = self._ask(reader)
                times = requested_s, published_s, time.time()
            manifest = view.manifests[self._day]
            self._reports.append(reports.Published(*times, manifest.version, answers, manifest.timeline))

    def _publish(self) -> None:
        with self._together() as go:
            self._publish_after(range(0), go.at_s)

    def _rebuild(self) -> None:
        with self._together() as go:
            self._publish_after(range(0), go.at_s, rebuild=True)

    @contextmanager
    def _reading(self) -> Iterator[None]:
        report, stop = reports.Queried([], [], {}), threading.Event()

        def read() -> None:
            with self._cluster() as cluster:
                while not stop.wait(READER_PAUSE_S):
                    started_s = time.time()
                    try:
                        view, answers = self._ask(cluster)
                    except HypersumError as error:
                        report.errors = [*report.errors, str(error)][:READER_ERRORS]
                        continue
                    report.latencies_ms.append(round((time.time() - started_s) * 1000))
                    version = view.manifests[self._day].version
                    report.seen.setdefault(version, set()).add(reports.in_brief(answers))

        (thread := threading.Thread(target=read)).start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
            self._reports.append(report)

    def _verify(self) -> None:
        """Read this machine's share of the newest version's tiles."""
        machine = self._machine
        with self._together(), self._recording_failure(), self._cluster() as cluster:
            view = View.open(cluster, Selection((self._day,)))
            sums = check.sum_tiles(cluster, view.manifests[self._day], machine.index, self._job.client + 1)
            answers = check.ask(view, self._job.traffic) if machine.is_client else None
            self._reports.append(
                reports.Verified(view.totals().cells, sums, answers, self._node.stored_bytes())
            )
