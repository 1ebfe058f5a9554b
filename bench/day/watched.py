"""A node that shows its requests in a file, ten times a second: python -m bench.day.watched node ...

The file is beside the node's folder. `spending.Sampler` reads it, to say what an idle machine waits for.
The node's log gains what its memory held at each new peak, and on a control node who gave way to whom.
"""

import ctypes
import logging
import math
import os
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from hypersum.cli.main import main
from hypersum.node import memory
from hypersum.node.follower import Follower
from hypersum.node.transport import Peers
from hypersum.protocol.messages import Echo, Heartbeat

log = logging.getLogger(__name__)

SHOW_S = 0.1
BUCKETS_A_DOUBLING = 2
PEAK_STEP_BYTES = 32 << 20
PRECEDENCE = "strained", "hold", "stands_back", "table_waits", "closing"


class Requests(msgspec.Struct):
    """All are by kind. A bucket is a rounded logarithm of a request's seconds."""

    asking: dict[str, int] = {}  # The node's own calls that are under way.
    serving: dict[str, int] = {}
    served: dict[str, dict[int, int]] = {}  # How many have ended, by bucket.


def file_of(folder: Path) -> Path:
    return folder.with_name(f"{folder.name}.requests")


def seconds_of(bucket: int) -> float:
    return 2 ** (bucket / BUCKETS_A_DOUBLING)


def _kind(method: str, route: str) -> str:
    words = route.partition("?")[0].split("/")[2:] or [""]
    name = "shards" if "shards" in words else words[0]
    return name if method == "POST" else f"{method} {name}"


def _allocated_bytes() -> int:
    """Return what malloc has handed out and not got back."""

    class Info(ctypes.Structure):
        _fields_ = (("counts", ctypes.c_size_t * 10),)

    if not (ask := getattr(ctypes.CDLL(None), "mallinfo2", None)):
        return 0
    ask.restype = Info
    return int((counts := ask().counts)[4] + counts[7])  # In mappings of their own, and in the heap.


def _log_precedence() -> None:
    on_heartbeat, last = Follower.on_heartbeat, dict[str, int]()

    async def noting(follower: Follower, beat: Heartbeat) -> Echo:
        if follower.me.control and (now := {name: int(getattr(beat, name)) for name in PRECEDENCE}) != last:
            last.update(now)
            log.info("precedence", extra={"fields": now})
        return await on_heartbeat(follower, beat)

    Follower.on_heartbeat = noting


def _watch(file: Path) -> None:
    asking, serving, served = Counter[str](), Counter[str](), defaultdict[str, Counter[int]](Counter)
    exchange, handle = Peers.exchange, web.Application._handle

    async def ask(
        peers: Peers, line: Any, method: str, route: str, *body: Any
    ) -> AsyncGenerator[bytes, None]:
        asking[kind := _kind(method, route)] += 1
        try:
            async with aclosing(exchange(peers, line, method, route, *body)) as chunks:
                async for chunk in chunks:
                    yield chunk
        finally:
            asking[kind] -= 1

    async def serve(app: web.Application, request: web.Request) -> web.StreamResponse:
        serving[kind := _kind(request.method, request.path)] += 1
        began_s = time.perf_counter()
        try:
            return await handle(app, request)
        finally:
            serving[kind] -= 1
            served[kind][round(BUCKETS_A_DOUBLING * math.log2(time.perf_counter() - began_s))] += 1

    def show() -> None:
        descriptor = os.open(file, os.O_WRONLY | os.O_CREAT)
        peak = memory.ROOMY_BYTES
        while True:
            with suppress(OSError):
                if (size := memory.resident_bytes()) > peak + PEAK_STEP_BYTES:
                    peak, held = size, {"resident_MiB": size >> 20, "allocated_MiB": _allocated_bytes() >> 20}
                    held["connections"] = len(memory.connections)
                    log.info("peak", extra={"fields": held | {"serving": +serving.copy()}})
            os.pwrite(descriptor, msgspec.json.encode(Requests(asking, serving, served)) + b"\n", 0)
            time.sleep(SHOW_S)

    Peers.exchange, web.Application._handle = ask, serve
    threading.Thread(target=show, daemon=True).start()


if __name__ == "__main__":
    _watch(file_of(Path(sys.argv[sys.argv.index("--dir") + 1])))
    _log_precedence()
    main()
