"""One machine's part in each step. Machines meet only through the cluster and the clock."""

import os
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from bench.day import reports
from bench.day.job import Machine
from bench.day.reports import BACKLOG
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError, Unavailable
from hypersum.generate import check
from hypersum.generate.flows import Network
from hypersum.generate.folder import path_of, write_files
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File
from hypersum.generate.truth import truth_of
from hypersum.protocol import api

JUDGE_POLL_S = 0.05
SENDER_POLL_S = 0.25  # Forty ask, all on the same tick, so that they start together.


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


def together(machine: Machine, step: str, roles: Sequence[Callable[[], None]]) -> None:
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


def send(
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


def ask(machine: Machine, cluster: Cluster, samples: int | None = 1) -> tuple[View, check.Answers]:
    traffic = machine.job.traffic
    view = View.open(cluster, Selection((traffic.day,)))
    return view, check.ask(view, traffic, samples)


def publish(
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
            view, answers = ask(machine, reader)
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
    due = [(at_s + spread_s * f.stretches[-1].end_us / 86_400e6, f) for f in job.backlog(machine.index)]
    last = job.last_files(machine.index).get(0) if then_close else None
    patience_s = timeout_s + spread_s

    def send_backlog() -> None:
        if due:
            send(machine, Cluster(machine.client_file), BACKLOG, due, timeout_s, jobs)
        if last:
            cluster = Cluster(machine.client_file)
            _await_receipts(cluster, job.traffic.day, job.backlog_files, patience_s, SENDER_POLL_S)
            send(machine, cluster, 0, [(0, last)], timeout_s)

    roles = [send_backlog]
    if machine.index == job.judge:
        receipts, close = (job.receipts(1), 0) if then_close else (job.backlog_files, BACKLOG)
        roles.append(partial(publish, machine, "offer", at_s, receipts, patience_s, close))
    together(machine, "offer", roles)


def rebuild(machine: Machine, timeout_s: float) -> None:
    if machine.index == machine.job.judge:
        publish(machine, "rebuild", time.time(), 0, timeout_s)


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
