"""Runs each question of `/v1/ask` in a process of its own. See `protocol/asking.py`.

That process shares no interpreter with heartbeats or rounds, gives way to them for the CPU, has a limit of
memory, and ends when its caller goes. See journal/one-call.md.
"""

import asyncio
import os
import resource
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from threading import Event

import msgspec

from hypersum.errors import HypersumError, Unavailable, from_status
from hypersum.protocol import asking
from hypersum.protocol.config import ClientConfig
from hypersum.server.node import Node

AT_ONCE = 2  # For each of a node's processes.
QUEUE_S, LONGEST_S = 30.0, 600.0
LOOK_S = 0.1
NICENESS = 10  # A tenth of a busy core.
FILE_BYTES = 2**30  # Of each temporary file.
_HIDDEN = "HYPERSUM_", "AWS_"  # A node's own variables must not change an answer.


class Answering:
    def __init__(self, node: Node) -> None:
        self._node, self._threads = node, ThreadPoolExecutor(AT_ONCE, "question")
        self._places = asyncio.Semaphore(AT_ONCE)
        # A token's further questions wait here first, so that another's is soon at the front.
        self._own = defaultdict[bytes, asyncio.Semaphore](lambda: asyncio.Semaphore(AT_ONCE))

    async def answer(self, question: bytes, grant: bytes) -> bytes:
        node, ended = self._node, Event()
        addresses = node.me.address, *(one.address for one in node.config.control)
        secret = asking.pass_for(grant, node.config.secret)
        client = ClientConfig(tuple(dict.fromkeys(addresses)), secret, node.identity.ca_pem.decode())
        errand = msgspec.json.encode(asking.Errand(client, msgspec.Raw(question)))
        async with AsyncExitStack() as stack:
            try:
                async with asyncio.timeout(QUEUE_S):
                    for turns in self._own[grant], self._places:
                        await stack.enter_async_context(turns)
            except TimeoutError:
                raise Unavailable(
                    f"node {node.me.id} has too many questions: ask again, on any node"
                ) from None
            stack.callback(ended.set)
            try:
                async with asyncio.timeout(LONGEST_S):
                    return await asyncio.wrap_future(self._threads.submit(_run, errand, ended))
            except TimeoutError:
                raise HypersumError(f"the question has taken over {LONGEST_S:g} s: select less") from None
            except OSError as error:
                raise Unavailable(f"node {node.me.id} can't take questions: {error}") from None


def _run(errand: bytes, ended: Event) -> bytes:
    command = [sys.executable, "-P", "-m", asking.PROGRAM, str(os.getpid())]
    variables = {name: value for name, value in os.environ.items() if not name.startswith(_HIDDEN)}
    variables |= {"OPENBLAS_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "2"}
    with (
        tempfile.TemporaryDirectory(prefix="hypersum-question-") as folder,
        tempfile.TemporaryFile() as given,
    ):
        variables |= dict.fromkeys(("TMPDIR", "XDG_CACHE_HOME", "XDG_STATE_HOME"), folder)
        given.write(errand)
        given.seek(0)
        with subprocess.Popen(
            command, stdin=given, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=variables, cwd=folder
        ) as process:
            try:
                _confine(process.pid)
                while not ended.is_set():
                    with suppress(subprocess.TimeoutExpired):
                        return _reply(*process.communicate(timeout=LOOK_S), process.returncode)
            finally:
                process.kill()
    raise Unavailable("the reader has gone")


def _confine(pid: int) -> None:
    """It has only begun to start, so it has no threads yet, and next to no memory."""
    os.setpriority(os.PRIO_PROCESS, pid, os.getpriority(os.PRIO_PROCESS, 0) + NICENESS)
    for kind, most in (resource.RLIMIT_DATA, asking.MEMORY_BYTES), (resource.RLIMIT_FSIZE, FILE_BYTES):
        limit = min(one for one in (most, *resource.getrlimit(kind)) if one >= 0)
        resource.prlimit(pid, kind, (limit, limit))
    with suppress(OSError):  # If the machine runs out of memory, the kernel ends this first.
        Path(f"/proc/{pid}/oom_score_adj").write_text("1000")


def _reply(output: bytes, errors: bytes, code: int) -> bytes:
    if code:
        said = errors.decode(errors="replace").strip().rpartition("\n")[2][:300]
        raise Unavailable(f"the question's process ended with status {code} ({said or 'it was killed'})")
    status, _, body = output.partition(b" ")
    if status != b"200":
        raise from_status(int(status), body.decode())
    return body
