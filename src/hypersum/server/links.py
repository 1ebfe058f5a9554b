"""How a node's front and its children reach each other, and the little memory that they share.

All of it is made before they fork, so that every process has it.
"""

import asyncio
import multiprocessing
import os
import socket
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from time import monotonic
from typing import TypeVar

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.transport import PROTOCOL_HEADER, Peers
from hypersum.protocol import api, messages
from hypersum.protocol.view import View
from hypersum.protocol.witness import NO_COMMIT, Proof, Witness
from hypersum.server.node import BACKLOG, ROUTINE_S, Node
from hypersum.server.rights import CALLER_HEADER, certificate_of
from hypersum.store.blobs import Blobs
from hypersum.store.room import SUMS

T = TypeVar("T")
_forking = multiprocessing.get_context("fork")

FOLLOW_S = 0.7  # How long an echo waits for the children's reports. A late child's last one stands.
STALL_S = 2.5  # A child that leaves a heartbeat unanswered for longer is passed over.
POLL_S = 0.02
PASSED_HEADERS = "Authorization", PROTOCOL_HEADER, api.DISK_HEADER


class Remember(api.Call[None], frozen=True):
    witness: Witness
    proof: Proof | None
    written: Witness


class Condemn(api.Call[None], frozen=True):
    """Tell the front, which makes the inventories, of blobs that a child has found to be no copies."""

    blobs: frozenset[str]


class CountAcknowledged(api.Call[int], frozen=True):
    """Return the packets that a child has acknowledged."""


class ProcessLink(Peers):
    """Calls to one of this node's processes, over a socket that is bound before they fork."""

    def __init__(self, node: Node) -> None:
        super().__init__("", node.config.secret, node.identity.peer_context, {})
        self.listener = socket.socket(socket.AF_UNIX)
        # Its name goes at once, so only these processes can reach it, and a crash leaves nothing behind.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:  # A full disk mustn't stop a start.
            self.listener.bind(f"{folder}/link")
            self._path = f"/proc/self/fd/{os.open(f'{folder}/link', os.O_PATH)}"
        self.listener.listen(BACKLOG)
        self.address = node.me.address

    def _connector(self) -> aiohttp.BaseConnector:
        return aiohttp.UnixConnector(self._path, limit=0, keepalive_timeout=300)

    async def ask(self, call: api.Call[T]) -> T:
        return await self.call(self.address, call)

    async def pass_on(self, request: web.Request, body: bytes) -> web.StreamResponse:
        """Relay the reply as it comes, so that the caller hears a stalled process's silence."""
        url = request.rel_url.raw_path_qs
        headers = {name: request.headers[name] for name in PASSED_HEADERS if name in request.headers}
        if (certificate := certificate_of(request)) is not None:
            headers[CALLER_HEADER] = certificate.hex()
        async with self._open_session().request(
            request.method, f"http://node{url}", data=body, headers=headers
        ) as reply:
            kind = {"Content-Type": reply.headers["Content-Type"]}
            if reply.content_length is not None:
                return web.Response(status=reply.status, headers=kind, body=await reply.read())
            response = web.StreamResponse(status=reply.status, headers=kind)
            await response.prepare(request)
            async for chunk in reply.content.iter_any():
                await response.write(chunk)
            return response


class Child:
    """The front's view of a child."""

    def __init__(self, node: Node) -> None:
        self.link = ProcessLink(node)
        self.dealing, self.dealt = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.pid = self.jobs = self.acknowledged_packets = 0
        self.report: api.NodeReport | None = None
        self.supervised_s = _forking.RawValue("d", inf)  # When the front last looked after it.
        self._unanswered_since_s = _forking.RawValue("d", inf)  # The other children see it too.

    @property
    def stalled(self) -> bool:
        return bool(monotonic() - self._unanswered_since_s.value > STALL_S)

    @property
    def uploads(self) -> tuple[api.Upload, ...]:
        return self.report.uploads if self.report and not self.stalled else ()

    def take_dealt(self) -> Iterator[socket.socket]:
        with suppress(BlockingIOError):
            while descriptors := socket.recv_fds(self.dealt, 1, 1)[1]:
                yield socket.socket(fileno=descriptors[0])

    async def follow(self, heartbeat: messages.Heartbeat) -> None:
        self._unanswered_since_s.value = min(self._unanswered_since_s.value, monotonic())
        with suppress(HypersumError):
            self.report, self._unanswered_since_s.value = (await self.link.ask(heartbeat)).report, inf


def awake(children: Sequence[Child]) -> Sequence[Child]:
    """If all seem stalled, all are tried, or no heartbeat could come in to show otherwise."""
    return [child for child in children if not child.stalled] or children


class LinkedFollower(Follower):
    """The front's passes each heartbeat on to the children's. Only the front's writes the disk's label."""

    children: Sequence[Child] = ()
    front: ProcessLink | None = None

    def share_tokens(self) -> None:
        """The front's echo speaks for a late child too, so that one must be able to tell that it is late."""
        self._fronts_tokens = _forking.RawValue("q")
        self._revoked_at = _forking.RawValue("q", -1)  # The commit at which the front last saw a token go.

    def _tokens_hash(self) -> int:
        return hash(frozenset(self._grants))  # Forked processes hash alike.

    def _is_late(self) -> bool:
        return bool(self.front and self._fronts_tokens.value != self._tokens_hash())

    def _knows_all_tokens(self) -> bool:
        return not self._is_late() and super()._knows_all_tokens()

    def token(self, secret: str, digest: bytes | None = None) -> api.Token:
        if self.epoch() <= self._revoked_at.value and self._is_late():
            raise Unavailable(f"node {self.me.id} has yet to hear which token was revoked: try again")
        return super().token(secret, digest)

    def _is_listed_elsewhere(self, view: View) -> bool:
        """A child gets only what the front has followed, and knows of no word that came after its fork."""
        return not self.front and super()._is_listed_elsewhere(view)

    def _follow(self, heartbeat: messages.Heartbeat, view: View) -> None:
        before = self._grants
        super()._follow(heartbeat, view)
        if self.children and before is not self._grants and before.keys() - self._grants.keys():
            self._revoked_at.value = heartbeat.witness.commit

    async def on_heartbeat(self, heartbeat: messages.Heartbeat) -> messages.Echo:
        echo = await super().on_heartbeat(heartbeat)
        if not self.children or self.heartbeat is not heartbeat:
            return echo
        self._fronts_tokens.value = self._tokens_hash()
        heartbeat = replace(heartbeat, via=self.me.address)
        tasks = {child: asyncio.create_task(child.follow(heartbeat)) for child in self.children}
        await asyncio.wait([tasks[child] for child in awake(self.children)], timeout=FOLLOW_S)
        return replace(echo, report=self._report())

    async def remember(
        self, witness: Witness, proof: Proof | None = None, written: Witness = NO_COMMIT
    ) -> None:
        told = witness, proof, written
        await (self.front.ask(Remember(*told)) if self.front else super().remember(*told))


class SharedBlobs(Blobs):
    def __init__(self, root: Path) -> None:
        self._used, self._hung_s = _forking.RawValue("q"), _forking.RawValue("d", -inf)
        super().__init__(root)
        self._lock = _forking.Lock()  # type: ignore[assignment]

    def share_claims(self, children: int) -> Callable[[int], None]:
        """Return what each child must call with its number, from 1."""
        self.claims.share(sums := _forking.RawArray("q", SUMS * (children + 1)), 0)
        return partial(self.claims.share, sums)

    def tell_if_hung(self) -> None:
        """Each child calls this every `ROUTINE_S`, since a call that hangs there is the whole node's."""
        if self.calls.are_hung:
            self._hung_s.value = monotonic()

    @property
    def is_hung(self) -> bool:
        return self.calls.are_hung or monotonic() - self._hung_s.value < 2 * ROUTINE_S

    @property
    def used_bytes(self) -> int:
        return int(self._used.value)

    @used_bytes.setter
    def used_bytes(self, size: int) -> None:
        self._used.value = size
