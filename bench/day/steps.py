"""One machine's part in each step. Machines meet only through the cluster and the clock."""

import os
import statistics
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.day import faults, reports
from bench.day.job import Machine
from bench.day.reports import BACKLOG
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from hypersum.client.cluster import Cluster
from hypersum.cluster import api
from hypersum.errors import HypersumError, Unavailable
from hypersum.generate import check
from hypersum.generate.flows import Network
from hypersum.generate.folder import path_of, write_files
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File, plan_files
from hypersum.generate.truth import truth_of

JUDGE_POLL_S = 0.05
SENDER_POLL_S = 0.25  # Forty ask, all on the same tick, so that they start together.
LOOK_AHEAD_S = 3.0  # Before a close, when machines ask who coordinates and how many receipts there are.
READER_PAUSE_S = 0.25
READER_ERRORS = 5  # One is enough to fail the run.


@dataclass(frozen=True)
class Closing:
    """How a step's closes are run."""

    timeout_s: float
    fault_after_s: float = 0
    down_s: float = 0


def sleep_until(at_s: float) -> None:
    time.sleep(max(0, at_s - time.time()))


@contextmanager
def recording_failure(machine: Machine, step: str) -> Iterator[None]:
    """Let later closes go ahead after one has failed. The judge then fails the run."""
    try:
        yield
    except (HypersumError, OSError) as error:
        reports.write(machine, reports.Failed(machine.index, step, str(error)))
        print(f"FAILED {step}: {error}", flush=True)


def _together(machine: Machine, step: str, roles: Sequence[Callable[[], None]]) -> None:
    def play(role: Callable[[], None]) -> None:
        with recording_failure(machine, step):
            role()

    with ThreadPoolExecutor(len(roles) + 1) as pool:
        list(pool.map(play, roles))


def prepare(machine: Machine, jobs: int) -> None:
    job, started_s = machine.job, time.time()
    backlog = job.backlog(machine.index)
    if job.stream:
        truths = {BACKLOG: truth_of(Network(job.traffic), backlog)}
    else:
        truths = {BACKLOG: write_files(job.traffic, backlog, machine.captures, jobs=jobs)}
    for close, file in job.last_files(machine.index).items():
        folder, compression = machine.last_captures, job.compression(close)
        truths[close] = write_files(job.traffic, [file], folder, compression=compression, jobs=1)
    os.sync()  # Otherwise the nodes' first fsyncs would wait for these files.
    machine.save()
    seconds, cpu_s = time.time() - started_s, sum(os.times()[:4])
    reports.write(machine, reports.Prepared(job, machine.index, seconds, cpu_s, truths))


class _NearbyCluster(Cluster):
    """Offers its upload to one node first, so that this machine knows who holds the file."""

    def __init__(self, client_file: str, address: str) -> None:
        super().__init__(client_file)
        self._first = [address]

    def call(self, call: api.Call[Any], **options: Any) -> Any:
        if isinstance(call, api.Reserve) and self._first:
            return self._first.pop()
        return super().call(call, **options)


def _send(
    machine: Machine,
    cluster: Cluster,
    close: int,
    files: Sequence[tuple[float, File]],
    timeout_s: float,
    jobs: int = 1,
) -> None:
    """Upload each file, no earlier than its time."""
    job, sent_s = machine.job, [0.0]
    network = Network(job.traffic)

    def upload(due: tuple[float, File]) -> tuple[float, int, bool]:
        (at_s, file), size = due, 0
        if close == BACKLOG:
            path = path_of(machine.captures, file, Compression.ZSTD)
        else:
            path = path_of(machine.last_captures, file, job.compression(close))

        def on_sent(total: int) -> None:
            nonlocal size
            size, sent_s[0] = total, time.time()

        body = partial(stream, network, file) if job.stream and close == BACKLOG else path
        sleep_until(at_s)
        started_s = time.time()
        ack = cluster.upload(file.tap, path.name, body, timeout_s=timeout_s, on_sent=on_sent)
        if ack.packets != file.packets:
            raise HypersumError(f"{path}: {ack.packets} packets were acknowledged, of {file.packets}")
        return started_s, size, ack.duplicate

    with cluster, ThreadPoolExecutor(jobs) as pool:
        starts, sizes, duplicates = zip(*pool.map(upload, files), strict=True)
    report = reports.Sent(close, min(starts), sent_s[0], time.time(), len(files), sum(sizes), sum(duplicates))
    reports.write(machine, report)


def _await_receipts(cluster: Cluster, day: str, receipts: int, timeout_s: float, poll_s: float) -> None:
    give_up_s = time.time() + timeout_s
    while (held := cluster.call(api.GetDay(day), patience_s=timeout_s).receipts) < receipts:
        if time.time() > give_up_s:
            raise Unavailable(f"{day} has {held} of {receipts} receipts after {timeout_s:g} s")
        time.sleep(poll_s - time.time() % poll_s)


def _ask(machine: Machine, cluster: Cluster, samples: int | None = 1) -> tuple[View, check.Answers]:
    traffic = machine.job.traffic
    view = View.open(cluster, Selection((traffic.day,)))
    return view, check.ask(view, traffic, samples)


def _publish(
    machine: Machine,
    step: str,
    at_s: float,
    receipts: int,
    timeout_s: float,
    close: int = BACKLOG,
    fault: str = "none",
) -> None:
    """Wait for the day's receipts, publish it, and read the answers with a new client."""
    day = machine.job.traffic.day
    sleep_until(at_s)
    started_s = time.time()
    with Cluster(machine.client_file) as cluster:
        _await_receipts(cluster, day, receipts, timeout_s, JUDGE_POLL_S)
        requested_s = time.time()
        (cluster.rebuild if step == "rebuild" else cluster.publish)(day, timeout_s)
        published_s = time.time()
        with Cluster(machine.client_file) as reader:
            view, answers = _ask(machine, reader)
            times = started_s, requested_s, published_s, time.time()
        manifest = view.manifests[day]
        report = reports.Published(step, close, fault, *times, manifest.version, answers, manifest.timeline)
        reports.write(machine, report)
        print(f"{step} {times[-1] - started_s:.1f}s", flush=True)
        _record_load(machine, cluster, step)


def _record_load(machine: Machine, cluster: Cluster, step: str) -> None:
    status = cluster.call(api.GetStatus())
    nodes, cores = status.reports, {member.id: member.cores for member in status.roster.members}
    each = [(node.memory_bytes >> 20, round(node.cpu_s)) for _, node in sorted(nodes.items())]
    load = reports.Load(
        at_s=time.time(),
        step=step,
        nodes=len(nodes),
        median_memory_bytes=statistics.median_low(node.memory_bytes for node in nodes.values()),
        most_memory_bytes_a_core=max(node.memory_bytes // cores.get(name, 1) for name, node in nodes.items()),
        median_cpu_s=statistics.median(node.cpu_s for node in nodes.values()),
        most_cpu_s=max(node.cpu_s for node in nodes.values()),
        most_used_bytes=max(node.used_bytes for node in nodes.values()),
        used_bytes=sum(node.used_bytes for node in nodes.values()),
        each=each if step == "verify" else [],
    )
    reports.write(machine, load)


def offer(
    machine: Machine, at_s: float, *, spread_s: float, jobs: int, then_close: bool, timeout_s: float
) -> None:
    """Send the backlog. With `then_close`, close 0 starts the moment that all of it is acknowledged."""
    job = machine.job
    day_files = len(plan_files(job.traffic)) if then_close or machine.index == job.judge else 0
    due = [(at_s + spread_s * f.stretches[-1].end_us / 86_400e6, f) for f in job.backlog(machine.index)]
    last = job.last_files(machine.index).get(0) if then_close else None
    patience_s = timeout_s + spread_s

    def send_backlog() -> None:
        if due:
            _send(machine, Cluster(machine.client_file), BACKLOG, due, timeout_s, jobs)
        if last:
            cluster = Cluster(machine.client_file)
            _await_receipts(cluster, job.traffic.day, day_files, patience_s, SENDER_POLL_S)
            _send(machine, cluster, 0, [(0, last)], timeout_s)

    roles = [send_backlog]
    if machine.index == job.judge:
        receipts, close = (day_files + job.senders, 0) if then_close else (day_files, BACKLOG)
        roles.append(partial(_publish, machine, "offer", at_s, receipts, patience_s, close))
    _together(machine, "offer", roles)


def _close_once(
    machine: Machine, close: int, at_s: float, fault: str, last: File | None, how: Closing
) -> None:
    job, folder = machine.job, Path(machine.folder)
    holds = fault in faults.OF_COORDINATOR and machine.index == job.holder(close)

    def break_node(why: str) -> None:
        failed_s, restored_s = faults.fail(folder, fault, how.down_s)
        address = faults.OwnNode.load(folder).address
        reports.write(machine, reports.Faulted(close, address, why, failed_s, restored_s))

    def send_last(file: File) -> None:
        sleep_until(at_s - LOOK_AHEAD_S)
        if holds:
            cluster: Cluster = _NearbyCluster(machine.client_file, faults.OwnNode.load(folder).address)
        else:
            cluster = Cluster(machine.client_file)
        _send(machine, cluster, close, [(at_s, file)], how.timeout_s)
        if holds:
            break_node("holder")

    def fail_if_chosen() -> None:
        why = "bystander" if machine.index in faults.bystanders(job, close, fault) else None
        if fault in faults.OF_COORDINATOR and machine.index < job.controls:
            sleep_until(at_s - LOOK_AHEAD_S)
            with Cluster(machine.client_file) as cluster:
                status = cluster.call(api.GetStatus())
            addresses = {member.id: member.address for member in status.roster.members}
            why = (
                "coordinator"
                if addresses[status.coordinator] == faults.OwnNode.load(folder).address
                else None
            )
        if why:
            sleep_until(at_s + (-faults.SLOW_AHEAD_S if fault == "slow" else how.fault_after_s))
            break_node(why)

    def judge() -> None:
        sleep_until(at_s - LOOK_AHEAD_S)
        with Cluster(machine.client_file) as cluster:
            before = cluster.call(api.GetDay(job.traffic.day)).receipts
        _publish(machine, "close", at_s, before + job.senders, how.timeout_s, close, fault)

    roles: list[Callable[[], None]] = [partial(send_last, last)] if last else []
    roles += [fail_if_chosen] * (fault != "none") + [judge] * (machine.index == job.judge)
    if roles and time.time() > at_s:
        with recording_failure(machine, f"close {close}"):
            raise HypersumError(f"this machine was {time.time() - at_s:.1f} s late: allow more time")
    _together(machine, f"close {close}", roles)


def _keep_reading(machine: Machine, at_s: float, stop: threading.Event) -> None:
    report = reports.Queried([], [], {})
    sleep_until(at_s)
    with Cluster(machine.client_file) as cluster:
        while not stop.wait(READER_PAUSE_S):
            started_s = time.time()
            try:
                view, answers = _ask(machine, cluster)
            except HypersumError as error:
                report.errors = [*report.errors, str(error)][:READER_ERRORS]
                continue
            report.latencies_ms.append(round((time.time() - started_s) * 1000))
            version = view.manifests[machine.job.traffic.day].version
            report.seen.setdefault(version, set()).add(reports.in_brief(answers))
    reports.write(machine, report)


def close(
    machine: Machine, schedule: Sequence[tuple[int, float, str]], end_s: float, readers: int, how: Closing
) -> None:
    """Run each (close, time, fault). Readers query from just before the first until `end_s`."""
    job, stop = machine.job, threading.Event()
    last_files = job.last_files(machine.index)
    # Readers keep off the judge's machine, where they would slow its clock rather than the cluster.
    mine = sum((job.judge - 1 - reader) % max(1, job.judge) == machine.index for reader in range(readers))

    def close_all() -> None:
        try:
            for number, at_s, fault in schedule:
                _close_once(machine, number, at_s, fault, last_files.get(number), how)
            if mine:
                sleep_until(end_s)
        finally:
            stop.set()

    read = partial(_keep_reading, machine, schedule[0][1] - LOOK_AHEAD_S, stop)
    _together(machine, "close", [close_all, *[read] * mine])


def rebuild(machine: Machine, timeout_s: float) -> None:
    if machine.index == machine.job.judge:
        _publish(machine, "rebuild", time.time(), 0, timeout_s)


def verify(machine: Machine) -> None:
    """Read this machine's share of the newest version's tiles."""
    job, started_s = machine.job, time.time()
    with Cluster(machine.client_file) as cluster:
        view = View.open(cluster, Selection((job.traffic.day,)))
        manifest = view.manifests[job.traffic.day]
        sums = check.sum_tiles(cluster, manifest, machine.index, job.machines)
        answers = check.ask(view, job.traffic) if machine.index == job.judge else None
        cells, seconds = view.totals().cells, time.time() - started_s
        reports.write(
            machine, reports.Verified(machine.index, manifest.version, cells, seconds, sums, answers)
        )
        if answers:
            _record_load(machine, cluster, "verify")
