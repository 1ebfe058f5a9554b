"""Run readers' jobs on threads of their own, behind uploads and rounds. See `protocol.jobs`."""

import asyncio
import os
import re
from collections import Counter, defaultdict
from collections.abc import Coroutine, Iterator, Sequence
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from contextlib import AsyncExitStack, contextmanager, nullcontext, suppress
from functools import cached_property, partial
from itertools import islice
from math import inf
from time import monotonic, sleep
from typing import Any, BinaryIO, TypeVar, get_args

from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.node.precedence import MAX_REST_S
from hypersum.node.roots import prompt_teams, working_teams
from hypersum.node.storage import SLOW_READ_S, stretches
from hypersum.node.transport import first_answer, outcome
from hypersum.plan import records
from hypersum.plan.archived import ARCHIVE, is_archived
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.jobs import JOBS_PER_CORE, JobRunner, Queue, Runnable, is_notice, result_of
from hypersum.protocol.messages import PieceSource, Read, ReadAll
from hypersum.server import scratch
from hypersum.server.answering import Answering
from hypersum.server.archived import Archived
from hypersum.server.node import Node
from hypersum.server.turns import Turns
from hypersum.server.waiting_room import WaitingRoom
from hypersum.store.blob_names import PARTIAL, SCRATCH

T = TypeVar("T")

TURN_S = 0.01  # How long a job works before it looks for an upload or a round again.
CLOSE_S = 6.0  # The longest that a lone question waits for one publication, which may be a rebuild's.
QUICK_S = 1.0  # A job that has worked no longer waits only as a lone question does, whoever else is there.
LOOK_S = 0.1  # How often a job that stands back looks whether it may go on.
SCRATCH_S = 3600  # What a reader hasn't deleted by then, it has abandoned.
MAX_JOBS = 1024  # Each has a thread. All but a few wait for a core, or for their teams.
NARROW_SCANS = 4  # At once.
SWEEPS = 12  # At once, of each kind. Each holds a few megabytes, and at most about 40.


class Jobs:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.queues = {queue: Turns(SWEEPS) for queue in get_args(Queue)}
        self.queues |= {"core": Turns(JOBS_PER_CORE * node.me.cores), "rows": Turns(NARROW_SCANS)}
        self.sites: set[_Site] = set()
        self._room = WaitingRoom()
        self._threads = ThreadPoolExecutor(MAX_JOBS, "job")
        self._close_began_s = self._close_seen_s = -inf

    @cached_property
    def archived(self) -> Archived:
        return Archived(self.node.follower)

    @cached_property
    def answering(self) -> Answering:
        return Answering(self.node)

    def is_closing(self) -> bool:
        """Whether a publication has been awaited for a short time. A node with no task serves others'."""
        if not ((beat := self.node.storage.follower.heartbeat) and beat.closing):
            self._close_seen_s = -inf
            return False
        if (now_s := monotonic()) > self._close_seen_s + 2 * MAX_REST_S:
            self._close_began_s = now_s
        self._close_seen_s = now_s
        return now_s < self._close_began_s + CLOSE_S

    async def run_for_reader(self, query: str, job: bytes, is_steady: bool = False) -> bytes:
        async with nullcontext() if is_notice(job) else self._room.place(query):
            return await self.run(query, job, is_steady)

    async def run(self, query: str, job: bytes, is_steady: bool = False) -> bytes:
        if (run_job := self.node.run_job) is None:
            raise Unavailable(f"node {self.node.me.id} runs no readers' jobs")
        if not re.fullmatch("[0-9a-f]{16}", query):
            raise HypersumError("a job's query is named by 16 hexadecimal digits")
        if len(self.sites) == MAX_JOBS:  # In a queue, a job could wait for the lead that waits for it.
            raise Unavailable(f"node {self.node.me.id} has {MAX_JOBS:,} readers' jobs already")
        self.sites.add(site := _Site(self, query, is_steady))
        try:
            return await asyncio.wrap_future(self._threads.submit(site.run, run_job, job))
        finally:
            self.sites.remove(site)
            site.abandon()
            await site.resting.aclose()


class _Site:
    """A `JobSite`. It is made on the event loop, and used on the job's thread."""

    def __init__(self, jobs: Jobs, query: str, is_steady: bool) -> None:
        self._jobs, self._node, self._storage, self.query = jobs, jobs.node, jobs.node.storage, query
        self._loop = asyncio.get_running_loop()
        self._prefix = f"{SCRATCH}/0-{query}.{PARTIAL}-"  # A node deletes partials when it starts.
        self._turn_ends_s, self._is_steady = 0.0, is_steady
        self._quick_until_s = inf  # Until it begins, it may be waiting for an equal job.
        self._has_core = self._needs_core = False  # It needs one only if it doesn't give way itself.
        self._room_bytes: int | None = None
        self._found: dict[str, int] = {}  # The scratch that was there when the room was reckoned.
        self.resting = AsyncExitStack()
        self.abandoned = self._forgets = False
        self._kept: list[str] = []
        self._started: set[Future[Any]] = set()
        self.me = jobs.node.me.id

    def abandon(self) -> None:
        """End the jobs that it has sent to other nodes too. One that forgets may yet have to tell them."""
        self.abandoned = True
        for future in () if self._forgets else [*self._started]:
            future.cancel()

    def run(self, run_job: JobRunner, job: bytes) -> bytes:
        """Nobody would learn of the scratch of a job that fails, or whose reader has gone."""
        reply = None
        try:
            return (reply := run_job(job, self))
        except CancelledError:
            raise Unavailable("the reader has gone") from None
        except OSError as error:  # As when a disk has turned read-only. Another node then does the job.
            cause = f"node {self._node.me.id} can't use its disk ({error.strerror or error})"
            raise DiskFull(f"{cause}: see `hypersum health`") from None
        finally:
            for blob in self._kept if reply is None or self.abandoned else ():
                with suppress(OSError):  # It must not hide the job's own error.
                    self._storage.blobs.delete(blob)

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    def _require_reader(self) -> None:
        if self.abandoned and not self._forgets:
            raise Unavailable("the reader has gone")

    @property
    def teams(self) -> list[dict[str, int]]:
        return working_teams(self._storage.follower)

    @property
    def prompt_teams(self) -> list[dict[str, int]]:
        return prompt_teams(self._storage.follower)

    @property
    def is_crowded(self) -> bool:
        return any(site.query != self.query for site in [*self._jobs.sites])

    @contextmanager
    def turn(self, queue: Queue) -> Iterator[None]:
        asked_s, self._needs_core = monotonic(), queue == "core" and not self._gives_way
        with self._jobs.queues[queue].taken(self.query, self._require_reader):
            self._needs_core, self._has_core = False, queue == "core"
            self._quick_until_s += monotonic() - asked_s
            self._begin()
            try:
                yield
            finally:
                self._has_core = False

    def _begin(self) -> None:
        self._quick_until_s = min(self._quick_until_s, monotonic() + QUICK_S)

    @property
    def _is_in_the_way(self) -> bool:
        return self._has_core and any(site._needs_core for site in [*self._jobs.sites])

    @property
    def _gives_way(self) -> bool:
        """Whether it waits from a close's first signs. Its jobs on other nodes then do so too.

        Quick questions that waited would pile up, and so be the crowd that makes the next ones wait.
        """
        return self._is_steady or (monotonic() >= self._quick_until_s and self.is_crowded)

    def stand_back(self) -> None:
        """The coordinator's credit limits the wait: see `node/standing_back.py`."""
        follower = self._storage.follower
        while self._jobs.is_closing() or (
            follower.stands_back and self._gives_way and not self._is_in_the_way
        ):
            self._require_reader()
            stood_s = monotonic()
            sleep(LOOK_S)
            self._quick_until_s += monotonic() - stood_s

    def pause(self) -> None:
        self._require_reader()
        if monotonic() > self._turn_ends_s:
            self._wait(self.resting.aclose())
            self.stand_back()
            self._wait(self.resting.enter_async_context(self._storage.precedence.giving_way()))
            self._turn_ends_s = monotonic() + TURN_S

    @contextmanager
    def open(self, source: PieceSource | bytes) -> Iterator[tuple[BinaryIO, bytes | None]]:
        if isinstance(source, bytes) or not (source.stretches and source.stored.stripes):
            raise HypersumError("a job names no stored piece")
        stack = AsyncExitStack()
        try:
            yield self._wait(stack.enter_async_context(self._node.pieces.open(source, whole=True)))
        finally:
            self._wait(stack.aclose())

    def _fetch(self, call: Read) -> bytes:
        return self._fetch_all([call])[0]

    def _fetch_all(self, calls: Sequence[Read]) -> list[bytes]:
        async def fetch(call: Read) -> None:
            async def ask(member: Member) -> bytes:
                if member.id in follower.down:  # It may have the blob, whatever the others say.
                    raise Unavailable(f"{call.ref.blob}: the nodes that may have it are down")
                return await follower.peers.call(member.endpoint, call)

            asks = (partial(ask, member) for member in self._storage.sources(call.ref))
            found[call] = await first_answer(asks, SLOW_READ_S)

        async def fetch_from(member: Member | None, own: Sequence[Read]) -> None:
            """One node's share comes in one call. If that fails or is slow, each tries its holders."""

            async def together() -> None:
                assert member
                found.update(
                    zip(own, await follower.peers.call(member.endpoint, ReadAll(tuple(own))), strict=True)
                )

            async def singly() -> None:
                await asyncio.gather(*map(fetch, own))

            is_batch = len(own) > 1 and member and member.id not in follower.down
            await first_answer([together, singly] if is_batch else [singly], SLOW_READ_S)

        async def fetch_rest() -> None:
            shares = self._by_holder([call for call in calls if call not in found])
            await asyncio.gather(*(fetch_from(*share) for share in shares.items()))

        follower, found = self._storage.follower, dict[Read, bytes]()
        self._require_reader()
        if archived := [call for call in calls if is_archived(call.ref)]:
            found.update(zip(archived, self._from_archive(archived), strict=True))
        for call in (call for call in calls if call not in found):
            with suppress(NotFound, Corrupt):
                found[call] = self._storage.read_local(call)
        if any(call not in found for call in calls):
            self._wait(fetch_rest())
        return [found[call] for call in calls]

    def _from_archive(self, calls: Sequence[Read]) -> list[bytes]:
        """It may take long, so it ends when the reader goes."""

        async def read() -> list[bytes]:
            return await self._jobs.archived.read_all(calls)

        reading = asyncio.run_coroutine_threadsafe(read(), self._loop)
        self._started.add(reading)
        reading.add_done_callback(self._started.discard)
        return reading.result()

    def _by_holder(self, calls: Sequence[Read]) -> dict[Member | None, list[Read]]:
        """Give each read to the holder that has the most of them, so that few nodes are called."""
        absent, shares = (
            self._storage.follower.down | self._storage.follower.quiet,
            defaultdict[Member | None, list[Read]](list),
        )
        holders = [self._storage.sources(call.ref)[: len(call.ref.holders)] for call in calls]
        counts = Counter(member.id for own in holders for member in own if member.id not in absent)
        for call, own in zip(calls, holders, strict=True):
            shares[max(own, key=lambda member: (counts[member.id], member in shares), default=None)].append(
                call
            )
        return shares

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self._fetch(Read(ref, (lo, hi)))

    def slices(self, wanted: Sequence[tuple[Ref, bytes, bytes]]) -> list[bytes]:
        return self._fetch_all([Read(ref, (lo, hi)) for ref, lo, hi in wanted])

    def read(self, ref: Ref) -> bytes:
        return b"".join(map(self._fetch, stretches(ref)))

    def part(self, part: Part) -> bytes:
        return self.parts([part])[0]

    def parts(self, parts: Sequence[Part]) -> list[bytes]:
        def checked(part: Part, data: bytes) -> bytes:
            try:
                return records.checked(part, data)
            except Corrupt:  # Each holder then checks its copy, and one that is damaged steps aside.
                return records.checked(part, b"".join(map(self._fetch, stretches(part.ref, verified=True))))

        reads = [stretches(part.ref) for part in parts]
        found = iter(self._fetch_all([read for own in reads for read in own]))
        return [
            checked(part, b"".join(islice(found, len(own)))) for part, own in zip(parts, reads, strict=True)
        ]

    def node_of(self, holder: str) -> str:
        if holder.startswith(ARCHIVE) and (number := holder.removeprefix(ARCHIVE)).isdigit():
            team = next((list(team) for team in self.teams if self.me in team), [self.me])
            return team[int(number) % len(team)]  # Each is as near to the archive.
        member = self._storage.follower.layout.member(holder)
        return member.id if member else holder

    def ask(self, node: str, job: Runnable[T]) -> T | HypersumError:
        return self.start(node, job, None).result()

    def start(self, node: str, job: Runnable[T], core: int | None) -> Future[T | HypersumError]:
        async def post(body: bytes) -> T | HypersumError:
            member, is_steady = follower.layout.members.get(node), self._gives_way
            if node == self.me and (not member or member.cores == 1):
                return result_of(job, await outcome(partial(self._jobs.run, self.query, body, is_steady)))
            # A lead may not have heard yet that a node is back, which has had jobs from others.
            if not member or (node in follower.down and not self._forgets):
                raise Unavailable(f"node {node} is down")
            options = [f"core={core}"] * (core is not None) + ["steady"] * is_steady
            route = f"/peer/jobs/{self.query}?{'&'.join(options)}"
            async with follower.peers.line(member.endpoint, hasty=True) as line:
                reply = follower.peers.exchange(line, "POST", route, body)
                return result_of(job, b"".join([chunk async for chunk in reply]))

        self._require_reader()
        self._begin()
        follower = self._storage.follower
        self._started.add(future := asyncio.run_coroutine_threadsafe(post(job.encoded()), self._loop))
        future.add_done_callback(self._started.discard)
        return future

    def keep(self, data: bytes) -> Ref:
        blobs, me = self._storage.blobs, self._node.me.id
        if self._room_bytes is None:  # Scratch leaves at least as much for uploads as it takes.
            self._found = blobs.inventory(SCRATCH)
            self._room_bytes = (self._storage.scratch_room() - sum(self._found.values())) // 2
        self._room_bytes -= len(data)
        if self._room_bytes < 0:
            scratch.drop_abandoned(blobs, self._prefix)
            self._room_bytes += sum(map(self._found.pop, self._found.keys() - blobs.inventory(SCRATCH)))
        if self._room_bytes < 0:
            raise DiskFull(f"node {me} has no room for so large a result: select less, or free some space")
        blobs.put(blob := self._prefix + os.urandom(8).hex(), data, synced=False)
        self._kept.append(blob)
        self._loop.call_soon_threadsafe(
            self._loop.call_later, SCRATCH_S, self._loop.run_in_executor, None, blobs.delete, blob
        )
        return Ref(blob, (me,), 0, len(data))

    def renew(self) -> None:
        scratch.renew(self._storage.blobs, self._prefix)

    def forget(self) -> None:
        self._forgets = True
        for site in [*self._jobs.sites]:
            if site.query == self.query:
                site.abandon()
        for blob in self._storage.blobs.inventory(SCRATCH):
            if blob.startswith(self._prefix):
                self._storage.blobs.delete(blob)
