"""One machine's part in a series of closes. Each starts a set time after the last one was published."""

import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.day import faults, reports
from bench.day.job import Machine
from bench.day.steps import ask, publish, recording_failure, send, sleep_until, together
from hypersum.client.bodies import file_body
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError, Unavailable
from hypersum.generate.folder import path_of
from hypersum.generate.traffic import File
from hypersum.protocol import api

LOOK_AHEAD_S = 2.0  # Before a close, when machines ask who coordinates.
POLL_S = 2.0
CACHED_BYTES = 2**29
READER_PAUSE_S = 0.25
READER_ERRORS = 5  # One is enough to fail the run.


@dataclass(frozen=True)
class Closing:
    """How a step's closes are run."""

    earliest_s: float
    gap_s: float
    timeout_s: float
    fault_after_s: float
    down_s: float


class _NearbyCluster(Cluster):
    """Offers its upload to one node first, so that this machine knows who holds the file."""

    def __init__(self, client_file: str, address: str) -> None:
        super().__init__(client_file)
        self._first = [address]

    def call(self, call: api.Call[Any], **options: Any) -> Any:
        if isinstance(call, api.Reserve) and self._first:
            return self._first.pop()
        return super().call(call, **options)


def _published_s(machine: Machine, receipts: int, how: Closing) -> float:
    """Wait for the version that has so many receipts, and return when it was made."""
    job, seen, give_up_s = machine.job, -1, 0.0
    with Cluster(machine.client_file) as cluster:
        while (published := cluster.call(api.GetDay(job.traffic.day)).published) < receipts:
            if published > seen:
                seen, give_up_s = published, time.time() + how.timeout_s
            elif time.time() > give_up_s:
                raise Unavailable(f"only {published} of {receipts} receipts are published")
            # Asking seldom keeps a thousand machines from slowing the closes that come before theirs.
            closes_left = (receipts - max(published, job.backlog_files)) // job.senders
            time.sleep(max(POLL_S, how.gap_s * (closes_left - 1)))
        return cluster.manifest(job.traffic.day).created_s


def _close_once(
    machine: Machine, close: int, after_s: float, fault: str, last: File | None, how: Closing
) -> None:
    job, folder = machine.job, Path(machine.folder)
    holds = fault in faults.OF_COORDINATOR and machine.index == job.holder(close)
    stands_by = fault != "none" and machine.index in faults.bystanders(job, close, fault)
    may_coordinate = fault in faults.OF_COORDINATOR and machine.index < job.controls

    def break_node(why: str) -> None:
        failed_s, restored_s = faults.fail(folder, fault, how.down_s)
        address = faults.OwnNode.load(folder).address
        reports.write(machine, reports.Faulted(close, address, why, failed_s, restored_s))

    def send_last(file: File) -> None:
        # A tap that has just written a file has it in memory.
        with path_of(machine.last_captures, file, job.compression(close)).open("rb") as opened:
            if ((body := file_body(opened)).size or 0) < CACHED_BYTES:
                sum(map(len, body.chunks()))
        if holds:
            cluster: Cluster = _NearbyCluster(machine.client_file, faults.OwnNode.load(folder).address)
        else:
            cluster = Cluster(machine.client_file)
        send(machine, cluster, close, [(at_s, file)], how.timeout_s)
        if holds:
            break_node("holder")

    def fail_if_chosen() -> None:
        why = "bystander" if stands_by else None
        if may_coordinate:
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
        publish(machine, "close", at_s, job.receipts(close + 1), how.timeout_s, close, fault)

    roles: list[Callable[[], None]] = [partial(send_last, last)] if last else []
    roles += [fail_if_chosen] * (stands_by or may_coordinate) + [judge] * (machine.index == job.judge)
    if not roles:
        return
    at_s = max(how.earliest_s, _published_s(machine, job.receipts(close), how) + after_s)
    if time.time() > at_s:
        with recording_failure(machine, f"close {close}"):
            raise HypersumError(f"this machine was {time.time() - at_s:.1f} s late: allow more time")
    together(machine, f"close {close}", roles)


def _keep_reading(machine: Machine, stop: threading.Event) -> None:
    report = reports.Queried([], [], {})
    with Cluster(machine.client_file) as cluster:
        while not stop.wait(READER_PAUSE_S):
            started_s = time.time()
            try:
                view, answers = ask(machine, cluster)
            except HypersumError as error:
                report.errors = [*report.errors, str(error)][:READER_ERRORS]
                continue
            report.latencies_ms.append(round((time.time() - started_s) * 1000))
            version = view.manifests[machine.job.traffic.day].version
            report.seen.setdefault(version, set()).add(reports.in_brief(answers))
    reports.write(machine, report)


def close(machine: Machine, schedule: Mapping[int, str], readers: int, how: Closing) -> None:
    """Run each close, with its fault. Readers query from before the first until after the last."""
    job, stop = machine.job, threading.Event()
    last_files = job.last_files(machine.index)
    # Readers keep off the judge's machine, where they would slow its clock rather than the cluster.
    mine = sum((job.judge - 1 - reader) % max(1, job.judge) == machine.index for reader in range(readers))

    def close_all() -> None:
        try:
            for number, fault in schedule.items():
                after_s = how.gap_s + how.down_s * (schedule.get(number - 1, "none") != "none")
                after_s += faults.SLOW_AHEAD_S * (fault == "slow")
                _close_once(machine, number, after_s, fault, last_files.get(number), how)
            if mine:
                _published_s(machine, job.receipts(max(schedule) + 1), how)
        finally:
            stop.set()

    def read() -> None:
        _published_s(machine, job.receipts(min(schedule)), how)
        _keep_reading(machine, stop)

    together(machine, "close", [close_all, *[read] * mine])
