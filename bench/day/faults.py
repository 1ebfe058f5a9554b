"""Which machines fail in a close, and the watching of faults that outlast it or come from outside."""

import random
import socket
import time
from collections.abc import Sequence

from bench.day import reports
from bench.day.job import Job, Machine
from bench.day.meeting import PORT_OFFSET, sleep_until
from hypersum.client.cluster import Cluster, api
from hypersum.errors import HypersumError

FAULTS = ("kill", "pause", "zone", "slow", "cut", "repair")
SLOW_MACHINES = 3
LOST_MACHINES = 2
CUT_WITHIN_S = 10
PROBE_S = 1.0
CUT_PROBES = 4  # Fewer in a row may only be a busy machine's.


def failing(job: Job, condition: str, coordinator: int, close: int, lost: int = 0) -> Sequence[int]:
    """Return the machines that fail in a close. Any node holds pieces, so the holder is drawn too."""
    nodes = job.nodes[: len(job.nodes) - lost]
    if condition in ("zone", "cut"):
        return [index for index in nodes if job.zone(index) == job.zone(coordinator)]
    if condition == "repair":
        return nodes[-LOST_MACHINES:]
    workers, share = nodes[job.controls :], round(len(job.nodes) / 100)
    count = max(share, SLOW_MACHINES) if condition == "slow" else share + 1
    drawn = random.Random(f"{job.traffic.seed} {close}").sample(workers, min(count, len(workers)))
    return {"kill": [coordinator, *drawn], "pause": [coordinator, *drawn], "slow": drawn}.get(condition, [])


def _reaches_client(machine: Machine) -> bool:
    try:
        socket.create_connection(
            (machine.host(machine.job.client), machine.port + PORT_OFFSET), PROBE_S
        ).close()
    except ConnectionRefusedError:
        pass  # Nothing listens once all have met, and the refusal is an answer.
    except OSError:
        return False
    return True


def watch_cut(machine: Machine, at_s: float) -> reports.Faulted:
    """Return once a partition has cut this machine off, and has healed."""
    sleep_until(at_s)
    reached_s, misses = at_s, 0
    while True:
        asked_s = time.time()
        if not _reaches_client(machine):
            misses += 1
        elif misses >= CUT_PROBES:
            return reports.Faulted(machine.index, (reached_s, asked_s))
        elif asked_s > at_s + CUT_WITHIN_S:
            raise HypersumError("no partition has cut this machine off")
        else:
            reached_s, misses = asked_s, 0
        sleep_until(asked_s + PROBE_S / 4)


def repair(machine: Machine, lost: Sequence[int], timeout_s: float) -> reports.Repaired:
    """Say that machines are gone for good, as an operator would, and wait for all copies to be made."""
    started_s, missing = time.time(), 0
    with Cluster(machine.client_file) as cluster:
        while time.time() < started_s + timeout_s:
            drained = [cluster.call(api.Drain(machine.address(index))) for index in lost]
            usage = cluster.call(api.GetStatus()).usage
            missing = max(missing, sum(day.missing_copies for day in usage))
            if all(drained) and all(day.audited and not day.missing_copies and not day.lost for day in usage):
                return reports.Repaired(time.time() - started_s, missing)
            time.sleep(2)
    raise HypersumError(f"copies are still missing after {timeout_s:g} s: {usage}")
