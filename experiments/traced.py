"""A node that records when each call, computation and write began and ended, and what its machine's CPU did.

    HYPERSUM_TRACE=FILE python -m experiments.traced node --config ...

Start it in place of `hypersum` in the steps of bench/README.md. FILE gets a JSON list a line: the kind of
span, its start and end, the task that it belongs to, and details. It is for one-core nodes.
"""

import asyncio
import contextvars
import functools
import json
import os
import threading
import time
from collections import deque
from pathlib import Path

from hypersum.cli.main import main
from hypersum.node import ingest, sending, storage, transport
from hypersum.protocol import messages
from hypersum.server import node
from hypersum.store import blobs

SAMPLE_S = 0.25
CALLS = messages.Add, messages.Read, messages.Lead, messages.Offer, messages.CountAgain
spans = deque()
task = contextvars.ContextVar("task", default="")


def record(kind, started_s, *details):
    spans.append([kind, round(started_s, 4), round(time.time(), 4), task.get(), *details])


def trace(owner, name, describe, kind=None):
    """Record the calls of a function for which `describe` returns details."""
    function = getattr(owner, name)

    def end(started_s, details, outcome):
        if details is not None:
            record(kind or name, started_s, *details, outcome)

    async def awaited(*args, **options):
        started_s, details, outcome = time.time(), describe(*args, **options), "failed"
        try:
            result = await function(*args, **options)
            outcome = len(result) if isinstance(result, bytes) else "ok"
            return result
        finally:
            end(started_s, details, outcome)

    def blocking(*args, **options):
        started_s, details = time.time(), describe(*args, **options)
        try:
            return function(*args, **options)
        finally:
            end(started_s, details, "")

    wrapper = awaited if asyncio.iscoroutinefunction(function) else blocking
    setattr(owner, name, functools.wraps(function)(wrapper))


def name_of(order):
    return f"{order.lo.hex()}-{order.hi.hex()}-{order.inputs[0].ref.blob[-12:]}"


def describe_task(site, order):
    task.set(name_of(order))
    return order.final, len(order.inputs), len(order.old), len(order.kept)


def describe_call(peers, address, call):
    if isinstance(call, CALLS):
        return type(call).__name__, address, name_of(call.order) if isinstance(call, messages.Add) else ""
    return None


async def compute(self, function, compute=storage.Storage.compute):
    def timed():
        started_s, cpu_s = time.time(), time.thread_time()
        try:
            return function()
        finally:
            record("compute", started_s, round(started_s - queued_s, 4), round(time.thread_time() - cpu_s, 4))

    queued_s = time.time()
    return await compute(self, functools.partial(contextvars.copy_context().run, timed))


def sample(path):
    """Write the spans out, with the machine's and this process's CPU counters."""
    with path.open("a") as file:
        while True:
            time.sleep(SAMPLE_S)
            with Path("/proc/stat").open() as counters:
                record("cpu", time.time(), *map(int, counters.readline().split()[1:9]), *os.times()[:2])
            file.writelines(json.dumps(spans.popleft()) + "\n" for _ in range(len(spans)))
            file.flush()


if __name__ == "__main__":
    trace(node, "perform", describe_task)
    trace(transport.Peers, "call", describe_call)
    trace(storage.Storage, "read_local", lambda *_: (), "read")
    trace(
        sending.Copier, "_put", lambda _, attempt, blob, *rest: (attempt.target.address, blob[-14:]), "copy"
    )
    trace(ingest.Ingest, "upload", lambda _, tap, name, *rest, **options: (name,))
    trace(blobs.Draft, "commit", lambda draft, name, synced=True: (draft.size, synced))
    storage.Storage.compute = compute
    threading.Thread(target=sample, args=[Path(os.environ["HYPERSUM_TRACE"])], daemon=True).start()
    main()
