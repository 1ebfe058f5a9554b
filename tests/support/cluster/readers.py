"""A real node that is started afresh, raw readers of its replies, and its peak memory."""

import asyncio
import os
import signal
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from hypersum.analysis.jobs.key_spans import section_end
from hypersum.analysis.jobs.reductions import Take
from hypersum.analysis.jobs.scan import Recipe, Scan
from hypersum.analysis.jobs.scanning import Scans
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import HOST, spawn
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import encode
from hypersum.node.transport import PROTOCOL_HEADER
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import PROTOCOL

BLOB = f"2027-01-04/{2**60}-{'0' * 16}.tile"  # No commit is that late, so it is never taken for garbage.
PAGE_BYTES = 2**20
WHOLE = Section.SRC4.prefix, section_end(Section.SRC4)


def random_tile(cells: int) -> bytes:
    return encode([count_keys(Section.SRC4, np.random.default_rng(0).integers(0, 2**56, cells, np.uint64))])


def request(path: str, token: str, body: bytes | None = None) -> bytes:
    head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: node\r\n"
    head += f"{PROTOCOL_HEADER}: {PROTOCOL}\r\n"
    head += f"Authorization: Bearer {token}\r\nContent-Length: {len(body or b'')}\r\n\r\n"
    return head.encode() + (body or b"")


def scan_of(tile: Ref) -> Scans:
    return Scans(Recipe(Section.SRC4, Take()), (Scan((WHOLE,), ((tile,),)),))


def requests(tile: Ref, token: str) -> dict[str, bytes]:
    path = f"/v1/blobs/{tile.blob}?offset={tile.offset}&size="
    return {
        "page": request(f"{path}{PAGE_BYTES}", token),
        "tile": request(f"{path}{tile.size}&lo={FIRST.hex()}&hi={LAST.hex()}", token),
        "scan": request(f"/v1/jobs/{0:016}", token, scan_of(tile).encoded()),
    }


def peak_mib(pid: int) -> int:
    """Return the sum of the peaks of a node's processes."""
    pids = [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    statuses = (Path(f"/proc/{one}/status").read_text() for one in pids)
    return sum(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) // 1024


class Reader:
    """One connection. Its small window leaves what it hasn't read with the node, as a real network would."""

    async def connect(self, cluster: local.LocalCluster) -> "Reader":
        context = ssl.create_default_context(cafile=cluster.directory / cluster.config.ca_certificate)
        (raw := socket.socket()).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        raw.setblocking(False)
        port = int(cluster.nodes[0].address.rpartition(":")[2])
        await asyncio.get_running_loop().sock_connect(raw, (HOST, port))
        self._stream, self._writer = await asyncio.open_connection(
            sock=raw, ssl=context, server_hostname=HOST
        )
        return self

    async def ask(self, message: bytes) -> bool:
        """Return whether it is granted, as soon as the reply starts."""
        self._writer.write(message)
        self._head = (await self._stream.readuntil(b"\r\n\r\n")).lower()
        return self._head.split()[1] == b"200"

    async def body(self, bytes_per_s: float = 0):
        """Yield the rest of the reply."""
        length = self._head.partition(b"content-length: ")[2].partition(b"\r")[0]
        while size := int(length) if length else int(await self._stream.readline(), 16):
            for at in range(0, size, 2**16):
                yield (piece := await self._stream.readexactly(min(2**16, size - at)))
                if bytes_per_s:
                    await asyncio.sleep(len(piece) / bytes_per_s)
            if length:
                return
            await self._stream.readline()
        await self._stream.readline()

    async def fetch(self, message: bytes, bytes_per_s: float = 0) -> int:
        """Read a whole reply, and return how often it was refused first."""
        refusals = 0
        while True:
            granted = await self.ask(message)
            async for _ in self.body(bytes_per_s):
                pass
            if granted:
                return refusals
            refusals += 1
            await asyncio.sleep(1)

    def close(self) -> None:
        self._writer.transport.abort()


def with_cores(command, cores):
    at = command.index("--cores") + 1
    return [*command[:at], str(cores), *command[at + 1 :]]


@contextmanager
def fresh_node(cluster: local.LocalCluster, cores: list[int]) -> Iterator[int]:
    [node] = cluster.nodes
    pinned = "/usr/bin/env", "taskset", "-c", ",".join(map(str, cores))
    pid = spawn([*pinned, *with_cores(node.command, len(cores))], node.log)
    try:
        with Cluster(cluster.client_file) as client:
            client.call(api.ListDays())
        yield pid
    finally:
        os.kill(pid, signal.SIGTERM)
        os.waitpid(pid, 0)
