"""Asking the control nodes: their supervisors for adverts, and their etcd members through etcd's API."""

import asyncio
import contextlib
import ssl
from typing import TypeVar

import msgspec
from msgspec import Struct

from hypersum.errors import Unavailable
from hypersum.etcd.gate import Advert, Reminder
from hypersum.etcd.process import client_address
from hypersum.node.transport import peer_headers
from hypersum.protocol.config import ClusterConfig, Control
from hypersum.store.etcd import Gateway, Header, Json, parse

T = TypeVar("T")

ADVERT_ROUTE = "/peer/etcd-advert"
ASK_S = 1.0
WRITE_S = 5.0  # A write that a slow disk can finish.
QUEUE_S = 60.0  # For a slow control node to accept a connection behind all the workers'.


class Status(Struct, rename="camel"):
    header: Header
    leader: int = 0
    is_learner: bool = False  # It copies the log, and has no vote.
    db_size: int = 0
    errors: tuple[str, ...] = ()


class ListedMember(
    Struct,
    rename={"id": "ID", "peer_urls": "peerURLs", "client_urls": "clientURLs", "is_learner": "isLearner"},
):
    id: int
    peer_urls: list[str]
    name: str = ""  # A member that was added has neither of these until it first serves.
    client_urls: tuple[str, ...] = ()
    is_learner: bool = False

    @property
    def addresses(self) -> list[str]:
        return [url.removeprefix("https://") for url in self.client_urls]


class Listing(Struct):
    members: tuple[ListedMember, ...]


class Members:
    """The members that the settings name, as member `me` sees them."""

    def __init__(
        self, config: ClusterConfig, me: int, ssl_context: ssl.SSLContext, node_context: ssl.SSLContext
    ) -> None:
        self.config, self.me, self.ssl_context = config, me, ssl_context
        self.other_addresses = [client_address(member) for member in config.etcd_members]
        self.own_address = self.other_addresses.pop(me)
        self.added: tuple[Control, ...] = ()  # Those that only a caller's settings name, as during a grow.
        self.moved: dict[int, Control] = {}  # Replacements that etcd lists, and the settings don't yet.
        self.silent: dict[int, str] = {}  # Why each other supervisor didn't answer.
        self._gateway, self._nodes = Gateway(ssl_context), Gateway(node_context)
        self._lasting: dict[int, asyncio.Task[Advert | str]] = {}  # One request to each may outlast ASK_S.

    async def aclose(self) -> None:
        for request in self._lasting.values():
            request.cancel()
        await self._gateway.close()
        await self._nodes.close()

    async def post(self, address: str, path: str, body: Json, kind: type[T], timeout_s: float = ASK_S) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                return parse(await self._gateway.post(address, path, msgspec.json.encode(body)), kind)
        except TimeoutError as error:
            raise Unavailable(f"{address}: no answer to {path}") from error

    async def status(self, address: str) -> Status | None:
        with contextlib.suppress(Unavailable):
            return await self.post(address, "maintenance/status", {}, Status)
        return None

    async def serving(self, addresses: list[str]) -> dict[str, Status]:
        """Return the status of those that vote, and have a leader."""
        statuses = zip(addresses, await asyncio.gather(*map(self.status, addresses)), strict=True)
        return {at: status for at, status in statuses if status and status.leader and not status.is_learner}

    async def listed(self, via: str) -> tuple[ListedMember, ...]:
        """Return etcd's own members. They may be more than the settings name."""
        return (await self.post(via, "cluster/member/list", {}, Listing)).members

    async def answers(self, member: ListedMember) -> bool:
        statuses = await asyncio.gather(*map(self.status, member.addresses))
        return any(status and status.header.member_id == member.id for status in statuses)

    async def remove(self, via: str, member: ListedMember) -> None:
        await self.post(via, "cluster/member/remove", {"ID": member.id}, Json, WRITE_S)

    async def adverts(self, mine: Advert, count: int = 0) -> list[Advert | None]:
        """Return those of the members that the settings name, or of the first `count`."""
        others = (i for i in range(count or len(self.config.etcd_members)) if i != self.me)
        adverts = await asyncio.gather(*map(self._fresh_advert, others))
        return [*adverts[: self.me], mine, *adverts[self.me :]]

    async def _fresh_advert(self, member: int) -> Advert | None:
        """A late request keeps its place in the member's queue, and leaves its connection to the next.

        One that starts again at the back each second must wait for the whole queue to drain. A late answer
        is dropped, since the gate may rely only on what was asked during the present wait.
        """
        if member >= len(known := (*self.config.etcd_members, *self.added)):
            self.silent[member] = f"control node {member}, which a grow has added, hasn't called"
            return None
        url = f"https://{self.moved.get(member, known[member]).address}{ADVERT_ROUTE}"
        request = asyncio.create_task(self._fetch_advert(url))
        if member not in self._lasting or self._lasting[member].done():
            self._lasting[member] = request
        try:
            done, _ = await asyncio.wait([request], timeout=ASK_S)
        finally:
            if request is not self._lasting[member]:
                request.cancel()
        answer = request.result() if done else f"{url}: no answer"
        if isinstance(answer, Advert):
            self.silent.pop(member, None)
            return answer
        self.silent[member] = answer
        return None

    async def _fetch_advert(self, url: str) -> Advert | str:
        """Return the advert, or why there is none."""
        headers = peer_headers(self.config.secret)
        body = msgspec.json.encode(Reminder(members=self.config.etcd_members))
        try:
            async with asyncio.timeout(QUEUE_S):
                return parse(await self._nodes.fetch("POST", url, body, headers), Advert)
        except (Unavailable, TimeoutError) as error:
            return str(error) or f"{url}: no answer"
