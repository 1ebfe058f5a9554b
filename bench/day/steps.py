"""One machine's part in each step of a run. All machines go through the same steps together."""

import json
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import chain, pairwise
from pathlib import Path

from bench.day import analysts, faults, files, floor, reports, senders, spending
from bench.day.job import MIXES, Capture, Machine
from bench.day.meeting import Go, Meeting, sleep_until
from bench.day.node import Meter, OwnNode
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster, api
from hypersum.deploy.founding import found
from hypersum.errors import HypersumError
from hypersum.generate import check

PLAIN_STEPS = ("start", "restart", "stop", "steady", "live", "tiny", "publish", "rebuild", "verify", "bytes")
CONDITIONS = ("", *faults.FAULTS, "restart", "readers", "heavy")
FLOOR_TRIES = 3
AHEAD_S = {"slow": 10.0, "repair": 10.0, "readers": 3.0, "heavy": 3.0, "live": 10.0}  # Before the close.
READERS = 30
QUARTERS = 4
SERIES = {"live": "equal", "tiny": "late"}  # These steps take the next files of that mix.


def parse(step: str) -> tuple[str, str, str]:
    name, first, second, *_ = *step.split(":"), "", ""
    if not (
        name in (*PLAIN_STEPS, "wait", "until")
        or (name in ("floor", "close") and first in MIXES and second in CONDITIONS)
        or (name == "backlog" and first in ("", "sparse"))
        or (name == "ask" and first in ("", "crowd"))
    ):
        raise HypersumError(f"{step!r} is not a step: bench/README.md lists them")
    return name, first, second


def advance(counts: Counter[str], step: str) -> None:
    """Count the closes of each mix that a cluster has had, and the machines that it has lost."""
    name, mix, condition = parse(step)
    if name == "start":
        counts.clear()
    if name == "close" or name in SERIES:
        counts[SERIES.get(name, mix)] += 1
    counts["lost"] += faults.LOST_MACHINES * (condition == "repair")


class Run:
    def __init__(self, machine: Machine, node: OwnNode, report_file: Path, timeout_s: float) -> None:
        self._machine, self._job, self._node, self._timeout_s = machine, machine.job, node, timeout_s
        self._report_file, self._day = report_file, machine.job.traffic.day
        self._reports: list[reports.Report] = []
        self._counts_file = machine.folder / "counts.json"  # A step that a power cut ends isn't in it.
        self._counts = Counter(
            json.loads(self._counts_file.read_text()) if self._counts_file.exists() else {}
        )

    def _wanted(self, steps: Sequence[str]) -> list[list[Capture]]:
        counts, wanted = self._counts.copy(), []
        for step in steps:
            wanted.append(self._captures_of(step, counts))
            advance(counts, step)
        return wanted

    def run(self, steps: Sequence[str], later_steps: list[str]) -> None:
        # A day that is published takes late files into new versions by itself, but only in its own time.
        steps = [part for step in steps for part in ((step, "publish") if step == "tiny" else (step,))]
        wanted, is_tap = self._wanted(steps), self._machine.is_tap
        maker = files.Maker(self._machine, [*chain(*wanted)], [*chain(*self._wanted(later_steps * is_tap))])
        # A tap that sends no backlog has time during it, for the files of all closes but the first.
        has_time = "backlog" in steps and self._job.backlog_from == "nodes" and is_tap
        self._speed_ms = spending.loop_ms()
        self._meeting = Meeting(self._machine, self._report_file)
        maker.wait([*chain(*wanted[: steps.index("backlog") + 2 if has_time else None])])
        self._meeting.gather()
        self._meeting.release()
        for self._step, self._captures in zip(steps, wanted, strict=True):
            name, *arguments = parse(self._step)
            with maker.paused(self._captures):
                getattr(self, f"_{name}")(*filter(None, arguments))
            advance(self._counts, self._step)
            self._counts_file.write_text(json.dumps(self._counts))

    def _captures_of(self, step: str, counts: Counter[str]) -> list[Capture]:
        (name, mix, _), job, index = parse(step), self._job, self._machine.index
        if name in ("backlog", "steady"):
            return job.backlog(index, mix)
        if not self._machine.is_tap or name not in ("floor", "close", *SERIES):
            return []
        if name == "tiny":
            return job.tiny_files(index, counts["late"])
        mix = SERIES.get(name, mix)
        return [job.last_file(index, mix, 0 if name == "floor" else counts[mix])]

    @property
    def _nodes(self) -> range:
        """Those that aren't lost for good."""
        return self._job.nodes[: len(self._job.nodes) - self._counts["lost"]]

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
            self._meeting.note(reports.Began(self._job, self._step, go.at_s, coordinator, go.lost))
        meter = Meter(machine, self._node)
        shares_host = bool(self._job.worker_hosts) and machine.index in self._job.workers
        sampler = spending.Sampler(machine.data, self._node, self._speed_ms, shares_host=shares_host)
        yield go
        self._meeting.gather(self._reports)
        if machine.is_client:  # Judging a run in progress would take this machine's core from its closes.
            print(f"{time.strftime('%T')} {self._step} took {time.time() - go.at_s:.1f} s", flush=True)
        self._reports = [reports.Ended(time.time())] * machine.is_client
        self._meeting.release()
        used = meter.read(with_log=self._step.startswith("close")), sampler.read(machine.index)
        self._meeting.gather([*used, *self._reports])
        self._reports = []

    def _cluster(self) -> Cluster:
        return Cluster(self._machine.client_file)

    def _stop(self) -> None:
        self._node.kill()

    def _start(self) -> None:
        self._node.wipe()
        self._node.log.unlink(missing_ok=True)
        self._counts.clear()
        self._report_file.unlink(missing_ok=True)
        self._restart()
        if self._machine.is_client:
            found(self._machine.config, self._timeout_s)
            with self._cluster() as cluster:
                for tap in self._job.taps:
                    cluster.call(api.SetTap(self._job.last_file(tap, "equal", 0).file.tap, listed=True))

    def _restart(self) -> None:
        self._node.kill()
        with self._together():
            if self._machine.index in self._nodes:
                self._node.start()
            self._await_nodes()

    def _await_nodes(self) -> None:
        if not self._machine.is_client:
            return
        give_up_s = time.time() + self._timeout_s
        with self._cluster() as cluster:
            while time.time() < give_up_s:
                roster = cluster.call(api.GetStatus(), patience_s=self._timeout_s).roster
                up = sum(member.id not in roster.down for member in roster.members)
                if up >= len(set(self._nodes) - self._meeting.check_lost()):
                    return
                time.sleep(0.5)
        raise HypersumError(f"the nodes are not all up after {self._timeout_s:g} s: {sorted(roster.down)}")

    def _wait(self, seconds: str) -> None:
        self._until(str(time.time() + float(seconds)))

    def _until(self, at_s: str) -> None:
        with self._together():
            if self._machine.is_client:
                sleep_until(float(at_s))

    def _floor(self, _: str) -> None:
        machine, job = self._machine, self._job

        def address(index: int) -> floor.Address:
            return machine.host(index), machine.port_of(index) + floor.PORT_OFFSET

        with ExitStack() as stack:
            if machine.is_node:
                stack.enter_context(floor.receiving(address(machine.index), machine.folder))
            if machine.is_tap:
                files.cache(path := files.path(machine, *self._captures))
            for attempt in range(FLOOR_TRIES):
                with self._together() as go, self._recording_failure():
                    if machine.is_tap:
                        first = (job.taps.index(machine.index) + attempt) * floor.SPREAD
                        nodes = [index for index in job.nodes if index not in go.lost]
                        sleep_until(go.at_s)
                        floor.send(
                            path, [address(nodes[(first + n) % len(nodes)]) for n in range(floor.SPREAD)]
                        )
                        self._reports.append(reports.Probed(machine.index, time.time() - go.at_s))

    def _send(self, captures: Sequence[Capture], at_s: float, *options: str) -> None:
        is_backlog = self._step.startswith(("backlog", "steady"))
        if captures:
            with self._recording_failure():
                options = "--timeout", str(self._timeout_s), *options
                self._reports += senders.send(self._machine, captures, at_s, options, is_backlog=is_backlog)

    def _await_day(self, what: str, is_reached: Callable[[api.DayStatus], bool]) -> None:
        give_up_s = time.time() + self._timeout_s
        with self._cluster() as cluster:
            while self._machine.is_client and not is_reached(cluster.call(api.GetDay(self._day))):
                if time.time() > give_up_s:
                    raise HypersumError(f"{what} after {self._timeout_s:g} s")
                time.sleep(0.25)

    def _offered(self) -> list[reports.Offered]:
        return [files.offered(self._machine, self._captures)] if self._captures else []

    def _live(self) -> None:
        """Close files that `send --watch` has followed while they were written."""
        machine, job, offered = self._machine, self._job, self._offered()
        with ExitStack() as stack, self._cluster() as cluster:
            self._meeting.gather()
            before = cluster.call(api.GetDay(self._day)).packets if machine.is_client else 0
            self._meeting.release()
            if machine.is_tap:
                close_file = stack.enter_context(senders.watching(machine, *self._captures))
            written = before + len(job.taps) * (job.file_packets - senders.HELD_PACKETS)
            self._await_day("the open files are not counted", lambda day: day.packets >= written)
            with self._together(AHEAD_S["live"]) as go:
                if machine.is_tap:
                    with self._recording_failure():
                        self._reports.append(close_file(go.at_s))
                self._publish_after(job.taps, go.at_s)
                self._reports += offered

    def _backlog(self, kind: str = "") -> None:
        offered = self._offered()
        with self._together() as go:
            self._send(self._captures, go.at_s)
            self._reports += offered
            if self._step.startswith("backlog"):
                self._stand_in(kind)

    def _stand_in(self, kind: str) -> None:
        """Share out the backlog of lost machines. Whatever they had sent of it counts once."""
        machine, job = self._machine, self._job
        self._meeting.gather(self._reports)
        self._reports, lost = [], self._meeting.release().lost
        if machine.index in (left := [index for index in job.backlog_senders if index not in lost]):
            orphans = [capture for index in lost for capture in job.backlog(index, kind)]
            if own := orphans[left.index(machine.index) :: len(left)]:
                files.Maker(machine, own, ()).wait(own)
                self._send(own, 0)
                self._reports.append(files.offered(machine, own))

    _tiny = _backlog

    def _steady(self) -> None:
        """Send the backlog in its order, about a file from each sender for a round. Each quarter is a row."""
        job, own = self._job, self._captures
        turns = -(-job.traffic.packets // (job.traffic.file_packets * len(job.backlog_senders) * QUARTERS))
        edges = [len(own) * turn // (turns * QUARTERS) for turn in range(turns * QUARTERS + 1)]
        for first in range(0, turns * QUARTERS, turns):
            with self._together():
                for start, stop in pairwise(edges[first : first + turns + 1]):
                    self._send(own[start:stop], 0)
                    self._meeting.gather()
                    self._await_day("the files are not added up", lambda day: day.included == day.receipts)
                    self._meeting.release()
                self._reports.append(files.offered(self._machine, own[edges[first] : edges[first + turns]]))

    def _close(self, _: str, condition: str = "") -> None:
        machine, offered, is_fault = self._machine, self._offered(), condition in faults.FAULTS
        for capture in self._captures:
            files.cache(files.path(machine, capture))
        if condition == "restart":
            self._node.kill()
        with (
            self._together(AHEAD_S.get(condition, 0), finds_coordinator=is_fault) as go,
            ExitStack() as stack,
        ):
            self._begin(condition, go, stack)
            self._send(self._captures, go.at_s, "--done", self._day)
            self._publish_after(self._job.taps, go.at_s)
            self._meeting.release()  # Failed nodes stay away until the answers are in.
            self._reports += offered
        if condition not in ("", "repair", "readers", "heavy"):
            self._await_nodes()

    def _begin(self, condition: str, go: Go, stack: ExitStack) -> None:
        """Bring about a close's condition on this machine, until the stack is closed."""
        machine, lost = self._machine, self._counts["lost"]
        failing = faults.failing(self._job, condition, go.coordinator, self._counts.total() + 1, lost)
        if machine.index in failing:
            self._fail(condition, go, stack)
        if condition == "repair" and machine.is_client:
            self._beside(stack, lambda: faults.repair(machine, failing, self._timeout_s))
        if condition == "restart":
            sleep_until(go.at_s)
            if machine.index in self._nodes:
                self._node.start()
            if machine.is_client:
                self._beside(stack, self._first_answers)
        hosts = self._job.analysts or self._job.nodes[::-1]
        for reader in range(READERS * (condition in ("readers", "heavy"))):
            if hosts[reader % len(hosts)] == machine.index:
                reading = analysts.reading(machine, is_heavy=condition == "heavy")
                self._reports.append(stack.enter_context(reading))

    def _fail(self, how: str, go: Go, stack: ExitStack) -> None:
        if how == "cut":
            return self._beside(stack, lambda: faults.watch_cut(self._machine, go.at_s))
        if how == "repair":
            self._node.wipe()
        else:
            sleep_until(0 if how == "slow" else go.at_s + self._job.fault_after_s)
            stack.enter_context(self._node.failed(how))
        self._reports.append(reports.Faulted(self._machine.index, at_s=time.time()))

    def _beside(self, stack: ExitStack, function: Callable[[], reports.Report]) -> None:
        def report() -> None:
            with self._recording_failure():
                self._reports.append(function())

        stack.callback(stack.enter_context(ThreadPoolExecutor(1)).submit(report).result)

    def _first_answers(self) -> reports.Recovered:
        with Cluster(self._machine.client_file, patience_s=self._timeout_s) as cluster:
            view, answers = analysts.ask(cluster, self._job.traffic)
            return reports.Recovered(time.time(), view.manifests[self._day].version, answers)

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
                view, answers = analysts.ask(reader, self._job.traffic)
                times = requested_s, published_s, time.time()
            manifest = view.manifests[self._day]
            self._reports.append(reports.Published(*times, manifest.version, answers, manifest.timeline))

    def _publish(self) -> None:
        with self._together() as go:
            self._publish_after(range(0), go.at_s)

    def _rebuild(self) -> None:
        with self._together() as go:
            self._publish_after(range(0), go.at_s, rebuild=True)

    def _ask(self, who: str = "") -> None:
        crowd = (self._job.analysts or self._job.taps)[:READERS]
        with self._together() as go:
            if self._machine.index in (crowd if who else [self._job.client]):
                commands = analysts.packet_commands(self._machine)
                sleep_until(go.at_s)
                self._reports += analysts.run_commands(self._machine, commands, self._timeout_s)

    def _bytes(self) -> None:
        with self._together():
            if self._machine.is_client:
                commands = analysts.byte_commands(self._day)
                self._reports += analysts.run_commands(self._machine, commands, self._timeout_s)

    def _verify(self) -> None:
        """Read this machine's share of the newest version's tiles."""
        machine = self._machine
        with self._together() as go, self._recording_failure(), self._cluster() as cluster:
            view = View.open(cluster, Selection((self._day,)))
            left = [index for index in range(self._job.client + 1) if index not in go.lost]
            sums = check.sum_tiles(cluster, view.manifests[self._day], left.index(machine.index), len(left))
            answers = check.ask(view, self._job.traffic) if machine.is_client else None
            stored = self._node.stored_bytes() if machine.is_node else {}
            if machine.is_client:
                (usage,) = cluster.call(api.GetStatus()).usage
                stored = {
                    "captures by `usage`": usage.capture_bytes,
                    "matrices by `usage`": usage.matrix_bytes,
                }
            self._reports.append(reports.Verified(view.totals().cells, sums, answers, stored))
