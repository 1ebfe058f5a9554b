"""The catalog in etcd, through its JSON gateway.

Every request may be repeated, so one that is slow is sent again to the next member while the first
attempt stays open. A paused member or leader then costs a fraction of a second beyond the election.
"""

import asyncio
import itertools
import re
import ssl
from collections.abc import Callable, Mapping, Sequence
from math import inf
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from hypersum.errors import Corrupt, HypersumError, Unavailable
from hypersum.plan.changes import size_of
from hypersum.store.catalog import HEAD, key_range, seal, sealed_puts, unseal
from hypersum.store.gaps import Gaps

T = TypeVar("T")

NAMESPACE = b"catalog/"
HEDGE_S, LONGEST_HEDGE_S = 0.25, 2.0  # A repeat costs all members a write, and the loser its connection.
RETRY_S = 0.05  # After a quick refusal, as during an election.
DEADLINE_S = 4.0
# A large request gets more time before it is repeated, or the repeats would be what slows it.
SLOWEST_BYTES_PER_S = 2e6
# etcd limits a page only by its keys, so each page's limit follows from the size of the records in the last.
PAGE_BYTES = 2 * 2**20
FIRST_PAGE_KEYS = 128
MAX_PAGE_KEYS = 4096
# Deleting a key that never exists goes through the log, changes nothing, and works over the quota too.
BARRIER = "kv/deleterange", {"key": b"unused"}

Json = dict[str, Any]


class Gateway:
    """Single attempts. Bytes travel as base64 and 64-bit numbers as text; zero and false are left out."""

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None

    async def fetch(self, method: str, url: str, body: bytes | None, headers: Mapping[str, str]) -> bytes:
        # The deadline is the caller's.
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._ssl_context), timeout=aiohttp.ClientTimeout()
        )
        try:
            async with self._session.request(method, url, data=body, headers=headers) as response:
                data = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"{url}: {error or type(error).__name__}") from error
        if response.status != 200:
            raise Unavailable(f"{url}: {data[:300].decode(errors='replace').strip()}")
        return data

    async def post(self, address: str, path: str, body: bytes) -> bytes:
        # Without this header, a member that has no leader holds the request for seven seconds.
        headers = {"Grpc-Metadata-hasleader": "true"}
        return await self.fetch("POST", f"https://{address}/v3/{path}", body, headers)

    async def close(self) -> None:
        if self._session:
            await self._session.close()


class Header(Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class EtcdReply(Struct):
    header: Header
    count: int = 0


class Pair(Struct):
    key: bytes
    value: bytes = b""
    create_revision: int = 0


class Range(Struct):
    kvs: tuple[Pair, ...] = ()
    count: int = 0


class Response(Struct):
    response_range: Range = msgspec.field(default_factory=Range)


class Txn(Struct):
    succeeded: bool = False
    responses: tuple[Response, ...] = ()


def parse(data: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=kind, strict=False)
    except msgspec.DecodeError as error:
        raise Unavailable(f"etcd's reply can't be read: {error}") from error


class Fetched(Struct):
    records: dict[str, bytes]
    remaining: int  # The keys from this batch's first to the end of the range.
    succeeded: bool = False


def _range_batch(found: Range) -> Fetched:
    return Fetched(dict(unseal(pair.key[len(NAMESPACE) :], pair.value) for pair in found.kvs), found.count)


def _parse_range(data: bytes) -> Fetched:
    return _range_batch(parse(data, Range))


def _parse_txn(data: bytes) -> Fetched:
    txn = parse(data, Txn)
    batch = _range_batch(txn.responses[0].response_range)
    return Fetched(batch.records, batch.remaining, txn.succeeded)


def _span(prefix: str) -> Json:
    lo, hi = key_range(prefix)
    return {"key": NAMESPACE + lo, "range_end": NAMESPACE + hi}


class EtcdCatalog:
    def __init__(
        self,
        addresses: Sequence[str],
        ssl_context: ssl.SSLContext,
        is_slow: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._addresses = list(addresses)  # The last to answer comes first.
        self._is_slow = is_slow
        self._gateway, self._gaps = Gateway(ssl_context), Gaps()

    async def read(self, prefix: str) -> dict[str, bytes]:
        return await self._read(_span(prefix), inf)

    async def read_from(self, start: str, enough_bytes: int) -> dict[str, bytes]:
        """For each page, etcd goes through all the keys that are left in its range. So that is kept short:
        it ends with the day, then the month, the year and the kind of the key at which it starts.
        """
        found, key = dict[str, bytes](), NAMESPACE + start.encode()
        for length in *reversed([match.end() for match in re.finditer("[/-]", start)]), 0:
            if (wanted := enough_bytes - size_of(found)) > 0:
                span = _span(start[:length]) | {"key": key}
                found, key = found | await self._read(span, wanted), span["range_end"]
        return found

    async def _read(self, span: Json, enough_bytes: float) -> dict[str, bytes]:
        for _ in self._addresses:
            if (records := await self._read_pages(span, enough_bytes)) is not None:
                return records
        raise Corrupt("etcd's members hold different keys")

    async def _read_pages(self, span: Json, enough_bytes: float) -> dict[str, bytes] | None:
        """Return None if pages came from members that disagree, as when one has a damaged key."""
        # A plain read can be stale after a pause, before etcd 3.5.28. One at the barrier's revision can't.
        barrier, _ = await self._hedged(*BARRIER, lambda data: parse(data, EtcdReply))
        span = span | {"revision": barrier.header.revision, "limit": FIRST_PAGE_KEYS}
        records: dict[str, bytes] = {}
        totals = set()
        while True:
            page, _ = await self._hedged("kv/range", span, _parse_range, PAGE_BYTES)
            totals.add(len(records) + page.remaining)
            records |= page.records
            enough_bytes -= (size := size_of(page.records))
            if len(page.records) >= page.remaining or enough_bytes <= 0:
                return records if len(totals) == 1 else None
            span["limit"] = max(1, min(MAX_PAGE_KEYS, PAGE_BYTES * len(page.records) // size))
            span["key"] = NAMESPACE + next(reversed(records)).encode() + b"\0"

    async def commit(
        self, *, old_head: bytes | None, new_head: bytes, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> bool:
        head = {"key": NAMESPACE + HEAD.encode()}
        expected: Json = {"target": "CREATE", "create_revision": 0}
        if old_head is not None:
            expected = {"target": "VALUE", "value": seal(HEAD, old_head)}
        request = {
            "compare": [head | expected],
            "success": [
                *({"request_delete_range": _span(prefix)} for prefix in deletes),
                *(
                    {"request_put": {"key": NAMESPACE + key, "value": value}}
                    for key, value in sealed_puts(new_head, puts, deletes)
                ),
            ],
            "failure": [{"request_range": head}],
        }
        if self._is_slow(self._addresses[0]):
            self.pass_over()
        batch, attempts = await self._hedged("kv/txn", request, _parse_txn)
        if batch.succeeded or batch.records == {HEAD: new_head}:
            return True
        if attempts > 1:
            raise Unavailable("the catalog has moved on, and an earlier attempt may have been committed")
        return False

    def pass_over(self) -> None:
        self._addresses.append(self._addresses.pop(0))

    async def close(self) -> None:
        await self._gateway.close()

    async def _hedged(
        self, path: str, request: Json, decode: Callable[[bytes], T], reply_bytes: int = 0
    ) -> tuple[T, int]:
        """Return the first good answer, and how many attempts were started."""
        body = msgspec.json.encode(request)
        transfer_s = (len(body) + reply_bytes) / SLOWEST_BYTES_PER_S
        loop = asyncio.get_running_loop()
        deadline = loop.time() + DEADLINE_S + 3 * transfer_s
        pending: set[asyncio.Task[tuple[str, T]]] = set()
        cause: HypersumError = Unavailable("no answer")

        async def attempt(address: str) -> tuple[str, T]:
            began_s, answer = loop.time(), decode(await self._gateway.post(address, path, body))
            self._gaps.note(min(hedge_s, loop.time() - began_s - transfer_s), loop.time())
            return address, answer

        hedge_s = min(LONGEST_HEDGE_S, max(HEDGE_S, self._gaps.patience_s(loop.time())))
        try:
            for attempts, address in enumerate(itertools.cycle(tuple(self._addresses)), 1):
                pending.add(asyncio.create_task(attempt(address)))
                due_s = loop.time() + hedge_s + transfer_s
                done, _ = await asyncio.wait(
                    pending, timeout=hedge_s + transfer_s, return_when=asyncio.FIRST_COMPLETED
                )
                deadline += max(0, loop.time() - due_s)  # This process stood still, which isn't etcd's fault.
                for task in done:
                    pending.remove(task)
                    try:
                        winner, answer = task.result()
                    except (Unavailable, Corrupt) as error:
                        cause = error
                    else:
                        self._addresses.sort(key=winner.__ne__)
                        return answer, attempts
                no_other_copy = isinstance(cause, Corrupt) and len(self._addresses) == 1
                if no_other_copy or loop.time() > deadline:
                    break
                if done:
                    await asyncio.sleep(RETRY_S)
        finally:
            for task in pending:
                task.cancel()
            await asyncio.gather(*pending, return_exceptions=True)
        raise type(cause)(f"the catalog (etcd) is not serving: {cause}")
