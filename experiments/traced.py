"""A node that records when each call, computation and write began and ended, and what its machine's CPU did.

    HYPERSUM_TRACE=FILE python -m experiments.traced node --config ...

Start it in place of `hypersum` in the steps of bench/README.md. FILE gets a JSON list a line: the kind of
span, its start and end, the task that it belongs to, and details. It is for one-core nodes.
`{pid}` in FILE stands for the process. HYPERSUM_SET changes constants, as in `control.rounds.GATHER_S=1e9`.
HYPERSUM_DELAYS="CALL_S CONNECTION_S" makes each request, and each new connection, wait so much longer.
"""

import asyncio
import contextvars
import functools
import importlib
import json
import os
import threading
import time
from collections import deque
from pathlib import Path

import aiohttp

from hypersum.cli.main import main
from hypersum.node import sending, storage, transport
from hypersum.protocol import messages
from hypersum.server import node
from hypersum.store import blob_names, drafts
from hypersum.work import adding

SAMPLE_S = 0.25
UNTRACED = messages.Heartbeat, messages.HeartbeatTeam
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


def kind_of(order):
    if order.final:
        return "append" if order.kept else "write"
    return "partials" if blob_names.PARTIAL in order.inputs[0].ref.blob else "leaves"


def name_of(order):
    first = order.inputs[0].ref.blob[-12:] if order.inputs else ""
    return f"{kind_of(order)} {order.lo.hex()}-{order.hi.hex()}-{first}"


def describe_task(site, orders, *rest, **options):
    task.set(name_of(orders[0]))
    return kind_of(orders[0]), len(orders[0].inputs), [len(order.old) for order in orders]


def describe_call(peers, address, call):
    if isinstance(call, UNTRACED):
        return None
    kind = type(call).__name__
    if isinstance(call, messages.Read):
        kind += f" {'here' if address.endswith(peers._address) else 'for'} {task.get().partition(' ')[0]}"
    return kind, address, name_of(call.orders[0]) if isinstance(call, messages.Add) else ""


async def compute(self, function, compute=storage.Storage.compute):
    def timed():
        started_s, cpu_s = time.time(), time.thread_time()
        try:
            return function()
        finally:
            used_s, name = time.thread_time() - cpu_s, getattr(function, "func", function).__name__
            record("compute", started_s, round(started_s - queued_s, 4), round(used_s, 4), name)

    queued_s = time.time()
    return await compute(self, functools.partial(contextvars.copy_context().run, timed))


def delay(owner, name, wait_s):
    function = getattr(owner, name)

    async def delayed(*args, **options):
        await asyncio.sleep(wait_s)
        return await function(*args, **options)

    setattr(owner, name, delayed)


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
    if delays := os.environ.get("HYPERSUM_DELAYS"):
        call_s, connection_s = map(float, delays.split())
        delay(aiohttp.ClientResponse, "start", call_s / 2)
        delay(aiohttp.ClientRequest, "send", call_s / 2)
        delay(aiohttp.TCPConnector, "_create_connection", connection_s)
    trace(node, "perform_together", describe_task, "perform")
    trace(
        adding,
        "_write",
        lambda _, order, *rest: ([tile.cells for tile in order.old],) if order.final else None,
    )
    trace(transport.Peers, "call", describe_call)
    trace(storage.Storage, "read_local", lambda *_: (), "read")
    trace(
        sending.Copier, "_put", lambda _, attempt, blob, data, *rest: (attempt.target.id, len(data)), "copy"
    )
    trace(
        aiohttp.TCPConnector,
        "_create_connection",
        lambda _, request, *rest: (request.url.path.split("/")[2],),
        "connect",
    )
    trace(drafts.Draft, "commit", lambda draft, name, synced=True: (draft.size, synced))
    storage.Storage.compute = compute
    for change in os.environ.get("HYPERSUM_SET", "").split():
        module, _, name = change.partition("=")[0].rpartition(".")
        setattr(importlib.import_module(f"hypersum.{module}"), name, json.loads(change.partition("=")[2]))
    path = Path(os.environ["HYPERSUM_TRACE"].format(pid=os.getpid()))
    threading.Thread(target=sample, args=[path], daemon=True).start()
    main()
