"""The supervisor of a control node's etcd member. etcd is never started any other way.

Plain etcd loses acknowledged writes when a member returns on an old or empty disk. Here a member
starts only after the other two have committed without it, or else through `etcd_gate`.
"""

import asyncio
import contextlib
import logging
import secrets
import shutil
import subprocess
import time
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
from msgspec import Struct

from hypersum.errors import Corrupt, Unavailable
from hypersum.etcd import process as etcd_process
from hypersum.etcd.gate import Advert, Start, cold_start, should_stop
from hypersum.etcd.log import Tail, read_cluster_id, read_tail
from hypersum.protocol.config import ClusterConfig
from hypersum.protocol.tls import Identity
from hypersum.store.catalog import Catalog
from hypersum.store.etcd import EtcdCatalog, Gateway, Header, Json, parse
from hypersum.store.sqlite import SqliteCatalog

T = TypeVar("T")
log = logging.getLogger(__name__)

ADVERT_ROUTE = "/peer/etcd-advert"
ASK_S = 1.0
QUEUE_S = 60.0  # For a slow control node to accept a connection behind all the workers'.
WRITE_S = 5.0  # A write that a slow disk can finish.
GATE_POLL_S = 0.1
WATCH_POLL_S = 0.5
CATCH_UP_S = 300.0  # For a member to serve once the others do, with a whole snapshot to fetch.
AUDIT_EVERY_S = 600.0
AUDIT_AGAIN_S = 5.0  # If a member didn't answer.
REPORT_EVERY_S = 10.0
MAX_BACKOFF_S = 30.0
PROBE = {"key": b"gate"}


class Answer(Struct):
    header: Header
    count: int = 0


class Status(Struct):
    header: Header
    leader: int = 0


class Listed(Struct, rename={"id": "ID", "peer_urls": "peerURLs"}):
    id: int
    name: str
    peer_urls: list[str]


class Listing(Struct):
    members: tuple[Listed, ...]


def open_catalog(config: ClusterConfig, config_dir: Path, identity: Identity) -> Catalog:
    if config.catalog == "sqlite":
        return SqliteCatalog(config_dir / config.sqlite_path)
    addresses = [etcd_process.client_address(member) for member in config.etcd_members]
    return EtcdCatalog(addresses, identity.peer_context)


class EtcdMember:
    """Any node may make and run one. It does nothing on a node that `config.etcd_members` omits."""

    def __init__(
        self, config: ClusterConfig, config_dir: Path, data_dir: Path, node_id: str, identity: Identity
    ) -> None:
        ids = [member.id for member in config.etcd_members]
        self._idle = node_id not in ids
        self._advert = Advert()
        self.waiting = not self._idle  # While it is, the catalog can't spare another member.
        if self._idle:
            return
        self._config, self._identity = config, identity
        self._program = etcd_process.find_program(config, config_dir)
        self._folder = data_dir / "etcd"
        self._me = ids.index(node_id)
        self._others = [i for i in range(len(ids)) if i != self._me]
        self._addresses = [etcd_process.client_address(member) for member in config.etcd_members]
        self._gateway = Gateway(identity.peer_context)
        self._silent: dict[int, str] = {}  # Why each other supervisor didn't answer.
        self._lasting: dict[int, asyncio.Task[Advert | str]] = {}  # One request to each may outlast ASK_S.
        self._failed = False
        self._backoff_s = 0.0  # Grows with each failure, until etcd is found sound.

    def advert(self) -> bytes:
        return msgspec.json.encode(self._advert)

    async def run(self) -> NoReturn:
        if self._idle:
            await asyncio.Future()
        async with contextlib.aclosing(self), etcd_process.locked(self._folder.with_suffix(".lock")) as lock:
            while True:
                try:
                    await self._run_once(lock)
                except OSError as error:
                    log.error("etcd can't start: %s", error)
                    self._failed = True
                self._advert, self.waiting = Advert(), True
                if self._failed:
                    await asyncio.sleep(ASK_S)

    async def aclose(self) -> None:
        for request in self._lasting.values():
            request.cancel()
        await self._gateway.close()

    async def _run_once(self, lock: int) -> None:
        cold = await self._pass_gate() if self._others else Start(founding=self._config.name)
        start = cold or Start()
        self._advert = Advert("running", invites=start.invites, founding=start.founding)
        if self._failed and not cold:
            log.warning("etcd failed on %s; it gets a new copy from the other two members", self._folder)
            await asyncio.to_thread(self._discard_folder)
        elif start.founding and self._others:
            await self._discard_other_founding(keep=0)
        log.info("starting etcd, %s", "cold" if cold else "behind the other two members")
        flags = etcd_process.flags(
            self._config, self._me, self._folder, self._identity, founding=start.founding
        )
        async with etcd_process.running([self._program, *flags], lock) as process:
            failure = await self._watch(process)
        self._failed = bool(failure)
        if failure:
            log.error("etcd %s", failure)

    async def _discard_other_founding(self, *, keep: int) -> None:
        # A log that can't be read shows no founding, and is left for etcd to judge.
        if await asyncio.to_thread(read_cluster_id, self._folder) not in (0, keep):
            log.warning("%s is from another founding of etcd, and is set aside", self._folder)
            await asyncio.to_thread(self._discard_folder)

    def _discard_folder(self) -> None:
        # The rename makes it all or nothing. The last folder stays, for an operator to look into.
        discarded = self._folder.with_suffix(".discarded")
        shutil.rmtree(discarded, ignore_errors=True)
        with contextlib.suppress(FileNotFoundError):
            self._folder.rename(discarded)

    async def _pass_gate(self) -> Start | None:
        """Return how to start cold, or None to start behind the other two."""
        tail: Tail | None = None
        report_at = time.monotonic() + REPORT_EVERY_S
        # Each warm start moves the leadership, so a member that keeps failing would disturb the others.
        warm_at = time.monotonic() + self._backoff_s
        if self._failed:
            self._backoff_s = min(2 * self._backoff_s + ASK_S, MAX_BACKOFF_S)
        while True:
            adverts = await self._other_adverts()
            alone = not any(advert and advert.state == "waiting" for advert in adverts)
            if alone and time.monotonic() >= warm_at and await self._pass_warm():
                return None
            if self._advert.state == "waiting":
                adverts.insert(self._me, self._advert)
                decision = cold_start(self._me, adverts)
                if isinstance(decision, Start):
                    return decision
                if time.monotonic() > report_at:
                    log.warning(
                        "etcd isn't started: %s", "; ".join([decision.reason, *self._silent.values()])
                    )
                    report_at = time.monotonic() + REPORT_EVERY_S
            else:
                tail = tail or await asyncio.to_thread(read_tail, self._folder)
                cluster_id = await asyncio.to_thread(read_cluster_id, self._folder)
                nonce = secrets.token_hex(8)
                self._advert = Advert("waiting", nonce, tail, self._failed, cluster_id=cluster_id)
            await asyncio.sleep(GATE_POLL_S)

    async def _pass_warm(self) -> bool:
        """Show that the other two hold every write, and that neither remembers our log or our vote."""
        statuses = await asyncio.gather(*(self._status(i) for i in self._others))
        leaders = [
            self._addresses[i]
            for i, status in zip(self._others, statuses, strict=True)
            if status and status.leader == status.header.member_id
        ]
        if not leaders:
            return False
        leader = leaders[0]
        # From here on no cold start may count on us: the proof below must be newer than any "waiting".
        self._advert = Advert()
        try:
            before = await self._post(leader, "kv/put", PROBE, Answer, WRITE_S)
            status = await self._post(leader, "maintenance/status", {}, Status)
            for member in (await self._post(leader, "cluster/member/list", {}, Listing)).members:
                if member.name == f"m{self._me}":
                    await self._claim(leader, member)
                elif status.leader != member.id:
                    # A new leader has no record of how far our log reached, which is what makes etcd
                    # panic on a shorter log, or apply writes that were never committed.
                    await self._post(
                        leader, "maintenance/transfer-leadership", {"targetID": member.id}, Json, WRITE_S
                    )
            after = await self._post(leader, "kv/put", PROBE, Answer, WRITE_S)
        except Unavailable as error:
            log.info("etcd's other members can't commit yet: %s", error)
            return False
        if after.header.raft_term <= before.header.raft_term:
            return False
        await self._discard_other_founding(keep=after.header.cluster_id)
        return True

    async def _claim(self, leader: str, member: Listed) -> None:
        """Take our place among the members, if this machine replaces one that had another address."""
        urls = [etcd_process.peer_url(self._config.etcd_members[self._me])]
        if member.peer_urls != urls:
            await self._post(
                leader, "cluster/member/update", {"ID": member.id, "peerURLs": urls}, Json, WRITE_S
            )

    async def _watch(self, process: subprocess.Popen[bytes]) -> str:
        """Return how etcd failed, or nothing if it should stop for a cold start."""
        led_at = excused_at = audit_at = time.monotonic()
        while process.poll() is None:
            await asyncio.sleep(WATCH_POLL_S)
            status = await self._status(self._me)
            self.waiting = not (
                status and status.leader and (not self.waiting or await self._has_caught_up())
            )
            if not self._others:
                continue
            if status and status.leader:
                led_at = excused_at = time.monotonic()
                if led_at >= audit_at:
                    try:
                        await self._audit()
                        audit_at, self._backoff_s = time.monotonic() + AUDIT_EVERY_S, 0
                    except Corrupt as error:
                        return f"is damaged: {error}"
                    except Unavailable:
                        audit_at = time.monotonic() + AUDIT_AGAIN_S
                continue
            if should_stop(self._advert, await self._other_adverts(), time.monotonic() - led_at):
                return ""
            if not all(
                status and status.leader for status in await asyncio.gather(*map(self._status, self._others))
            ):
                excused_at = time.monotonic()
            if time.monotonic() - excused_at > CATCH_UP_S:
                return "doesn't serve, although the other members do"
        if process.returncode in (-9, -15):  # A kill says nothing against the disk.
            log.warning("etcd was killed by signal %d", -process.returncode)
            return ""
        return f"exited with status {process.returncode}"

    async def _has_caught_up(self) -> bool:
        """A member answers a read only once it has applied all that was committed before."""
        with contextlib.suppress(Unavailable):
            await self._post(self._addresses[self._me], "kv/range", PROBE, Answer)
            return True
        return False

    async def _audit(self) -> None:
        """Raise Corrupt if our copy fails a checksum, or differs from two that agree."""

        async def count(revision: int) -> list[Answer]:
            everything = {"key": b"\0", "range_end": b"\0", "count_only": True, "revision": revision}
            order = (*self._others, self._me)
            return [await self._post(self._addresses[i], "kv/range", everything, Answer) for i in order]

        *theirs, ours = (answer.header.revision for answer in await count(0))
        if ours < min(theirs):
            raise Corrupt("it has missed commits that the other two have made")
        first, second, ours = (answer.count for answer in await count(min(theirs)))
        if first == second != ours:
            raise Corrupt(f"it has {ours} records where the other two have {first}")
        catalog = EtcdCatalog([self._addresses[self._me]], self._identity.peer_context)
        try:
            await catalog.read("")
        finally:
            await catalog.close()

    async def _other_adverts(self) -> list[Advert | None]:
        return await asyncio.gather(*map(self._fresh_advert, self._others))

    async def _fresh_advert(self, member: int) -> Advert | None:
        """A late request keeps its place in the member's queue, and leaves its connection to the next.

        One that starts again at the back each second must wait for the whole queue to drain. A late answer
        is dropped, since the gate may rely only on what was asked during the present wait.
        """
        url = f"https://{self._config.etcd_members[member].address}{ADVERT_ROUTE}"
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
            self._silent.pop(member, None)
            return answer
        self._silent[member] = answer
        return None

    async def _fetch_advert(self, url: str) -> Advert | str:
        """Return the advert, or why there is none."""
        headers = {"Authorization": f"Bearer {self._config.secret}"}
        try:
            async with asyncio.timeout(QUEUE_S):
                return parse(await self._gateway.fetch("GET", url, None, headers), Advert)
        except (Unavailable, TimeoutError) as error:
            return str(error) or f"{url}: no answer"

    async def _status(self, member: int) -> Status | None:
        with contextlib.suppress(Unavailable):
            return await self._post(self._addresses[member], "maintenance/status", {}, Status)
        return None

    async def _post(self, address: str, path: str, body: Json, kind: type[T], timeout_s: float = ASK_S) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                return parse(await self._gateway.post(address, path, msgspec.json.encode(body)), kind)
        except TimeoutError as error:
            raise Unavailable(f"{address}: no answer to {path}") from error
