"""A node's disk as part of the cluster's blob store: its own blobs, and other nodes' copies."""

import asyncio
import os
import random
import shutil
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import cached_property, partial
from heapq import nsmallest
from itertools import chain, islice
from typing import NamedTuple, TypeVar

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hypersum.errors import Corrupt, DiskFull, NotFound, Unavailable
from hypersum.node.fetching import Fetcher, receive
from hypersum.node.follower import Follower
from hypersum.node.lanes import Lane
from hypersum.node.precedence import POLL_S, Precedence
from hypersum.node.sending import Copier
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Read, ReadAll, SaveBlob
from hypersum.protocol.placement import GROUP_SLOTS, Layout
from hypersum.store.blob_names import JOURNAL, folder_of, purpose_of
from hypersum.store.blobs import Blobs
from hypersum.store.cache import Cache
from hypersum.store.drafts import Draft
from hypersum.store.room import Purpose, volume_of

T = TypeVar("T")
SLOW_READ_S = 0.7
HURRIED_READ_S, MODEST_BYTES_PER_S = 0.1, 20e6  # In a close, it is the first and the bytes at that rate.
MAX_READ_BYTES = 2**28
STRETCH_BYTES = 2**24  # A longer read is asked for in several calls.
MAX_OFFSET = 2**61
GROUP_TRIES = 3
TINY_CLUSTER = 4  # It has too few nodes left for all copies after the loss of two.
# Uploads stop this far short of full, which leaves room for repairs, and for the rounds that publish them.
RESERVE_SHARE, MAX_RESERVE_BYTES = 0.15, 2**32
# Before a day's captures can go, its matrices need room to be made and repaired. They grow with the site.
MATRIX_ROOM_SHARE = 0.05  # Of what a node holds.
# The share of the reserve that each purpose must leave. An upload also needs all of it free to start.
RESERVE_LEFT: dict[Purpose, float] = {
    "cache": 2,
    "spare": 1,
    "upload": 0.5,
    "spool": 0.5,
    "read": 0.5,
    "repair": 0.5,
    "matrix": 0.25,  # The repair of the one that lets the next captures go. All others must leave it room.
    "count": 0.25,
    "round": 0.05,
    "journal": 0,
}
CACHE_YIELDS_AT = 1.5  # Reserves. Below that the cache shrinks, so that a writer seldom has to wait for it.
CATALOG_RESERVE = 0.25  # Of a control node's, which is kept free: its catalog stops on a full disk.


def reserve_bytes(total: int) -> float:
    return min(total * RESERVE_SHARE, MAX_RESERVE_BYTES)


def stretches(ref: Ref, *, verified: bool = False) -> list[Read]:
    """Return the calls that read it. The first has the node check the whole blob, if that is wanted."""
    end, starts = ref.offset + ref.size, range(ref.offset, ref.offset + max(1, ref.size), STRETCH_BYTES)
    refs = (replace(ref, offset=at, size=min(STRETCH_BYTES, end - at)) for at in starts)
    return [Read(one, verified=verified and one.offset == ref.offset) for one in refs]


async def read_stretch(
    call: Callable[[Read], Awaitable[bytes]], ref: Ref, *, verified: bool = False
) -> bytes:
    return b"".join([await call(read) for read in stretches(ref, verified=verified)])


class Limits(NamedTuple):
    on_volume: int
    in_quota: int | None
    reserve: float
    volume_bytes: int

    @property
    def free(self) -> int:
        return self.on_volume if self.in_quota is None else min(self.on_volume, self.in_quota)

    @property
    def room(self) -> tuple[int, int]:
        return max(0, self.free), max(0, self.free) - int(self.reserve)


class Storage:
    """The `Site` of a node."""

    def __init__(self, blobs: Blobs, follower: Follower, settings: Settings) -> None:
        self.blobs, self.follower, self.settings = blobs, follower, settings
        blobs.claims.check = self._check_claim
        self.cache = Cache(blobs.root / "indexes", blobs.claims, blobs.calls)
        self.boot = os.urandom(8).hex()  # New at each start of the node.
        self.precedence = Precedence()
        self._ranked: dict[str, tuple[Layout, list[str]]] = {}  # By folder.
        self.copier, self.fetcher = (
            Copier(follower.peers, self.is_hurried),
            Fetcher(blobs, follower),
        )
        self._computing, self._computations = asyncio.Semaphore(follower.me.cores), 0
        self.use_cores(follower.me.cores)

    def use_cores(self, cores: int) -> None:
        """The table and the indexes stand still for a close, and while this process computes for a round."""
        self._cores = ThreadPoolExecutor(cores, "compute")
        self.table_lane = Lane(cores, lambda: self.follower.table_waits, lambda: self._computations > 0)
        self.index_lane = Lane(1, lambda: self.follower.stands_back, lambda: self._computations > 0)

    @cached_property
    def volume(self) -> str:
        return volume_of(self.blobs.root, self.follower.me.machine)

    def limits(self, *, claimed: bool = False, purpose: Purpose = "upload") -> Limits:
        """Return the bytes that may yet be taken, with or without those `claimed`.

        Nothing is deleted until the journal is written. So it passes a quota, and shares the catalog's room.
        What the cache takes counts as free, since it goes as soon as a claim needs it.
        """
        (total, _, free), claims = shutil.disk_usage(self.blobs.root), self.blobs.claims
        is_journal = purpose == "journal"
        free += claims.held_bytes * (not claimed) - claims.unwritten_bytes + claims.cached_bytes
        if self.follower.me.control:
            free -= int(CATALOG_RESERVE * reserve_bytes(total) / (1 + is_journal))
        if (quota := self.settings.disk_bytes) and not is_journal:
            # In this order, since a draft that is committed is added to one before it leaves the other.
            taken = claimed * claims.held_bytes + self.blobs.used_bytes
            return Limits(free, quota - taken, self._reserve(min(total, quota), purpose), total)
        return Limits(free, None, self._reserve(total, purpose), total)

    def _reserve(self, total: int, purpose: Purpose) -> float:
        """It grows with the matrices, except for the work that lets captures go."""
        least, held, beat = reserve_bytes(total), self.blobs.used_bytes, self.follower.heartbeat
        if RESERVE_LEFT[purpose] <= RESERVE_LEFT["matrix"]:
            return least
        copies = beat.repair_share * held if beat else 0
        for_matrix = min(copies + least * RESERVE_LEFT["matrix"], total * RESERVE_SHARE)
        if purpose == "repair":  # The same loss calls for these, so they must leave all of that.
            for_matrix /= RESERVE_LEFT[purpose]
        for_bytes = beat.owed_share * held if beat and purpose not in ("repair", "read") else 0
        return max(least, MATRIX_ROOM_SHARE * held, for_matrix, for_bytes)

    def room(self, *, claimed: bool = False) -> tuple[int, int]:
        """Return the free bytes, and how many of them uploads may take, which is negative if it is full.

        Claims pass within seconds, so a disk isn't called full for them.
        """
        return self.limits(claimed=claimed).room

    def scratch_room(self) -> int:
        """Return its spare bytes as a control node would count them, which may share its file system."""
        limits = self.limits()
        catalog = 0 if self.follower.me.control else int(CATALOG_RESERVE * reserve_bytes(limits.volume_bytes))
        return limits._replace(on_volume=limits.on_volume - catalog).room[1]

    def _space(self, *, claimed: bool, purpose: Purpose = "upload") -> tuple[int, float]:
        limits = self.limits(claimed=claimed, purpose=purpose)
        return limits.free, limits.reserve

    def _check_claim(self, size: int, purpose: Purpose) -> None:
        free, reserve = self._space(claimed=True, purpose=purpose)
        # If a whole file stood in the way of its own shards, the disk would never fill, and no room be made.
        is_full = free + size + self.blobs.claims.spooled_bytes <= reserve
        if free <= reserve * RESERVE_LEFT[purpose] or (purpose == "upload" and is_full):
            raise self._full()
        if self.blobs.claims.cached_bytes > free - reserve * RESERVE_LEFT[purpose]:
            if purpose == "cache":
                raise self._full()
            self.cache.shrink(free - reserve * CACHE_YIELDS_AT)

    def tidy_cache(self) -> None:
        free, reserve = self._space(claimed=True)
        self.cache.tidy(free - reserve * CACHE_YIELDS_AT)

    def require_room(self, size: int = 0, purpose: Purpose = "spare") -> None:
        """Refuse early what could not be claimed later. This takes no room."""
        free, reserve = self._space(claimed=True, purpose=purpose)
        if free - size <= reserve * RESERVE_LEFT[purpose]:
            raise self._full()

    def spool_room(self) -> float:
        free, reserve = self._space(claimed=True)
        return free - reserve * RESERVE_LEFT["spool"]

    def _full(self) -> DiskFull:
        return DiskFull(
            f"node {self.follower.me.id} is full: add nodes, or free space with `hypersum delete`"
        )

    async def compute(self, function: Callable[[], T]) -> T:
        self._computations += 1
        try:
            async with self._computing:
                await self.after_walks()
                return await asyncio.wrap_future(self._cores.submit(function))
        finally:
            self._computations -= 1

    async def after_walks(self) -> None:
        """Beside a round's tasks, a walk took five times as long. So they give way to it.

        In a backlog there is always a walk, and no file gains by a quick one.
        """
        if not ((beat := self.follower.heartbeat) and beat.strained):
            await self.precedence.after_walks()

    async def give_way(self) -> None:
        """Wait until the adding of a table may go on. A close's round may come before any heartbeat."""
        while self.follower.table_waits:
            await asyncio.sleep(5 * POLL_S)
        if self.precedence.is_held:
            await self.precedence.after_round()

    def read_local(self, call: Read) -> bytes:
        if call.verified:
            self.blobs.verify(call.ref.blob)
        most_bytes = MAX_READ_BYTES if call.keys is None else MAX_OFFSET
        if not 0 <= call.ref.size <= most_bytes or not 0 <= call.ref.offset <= MAX_OFFSET:
            raise NotFound(f"{call.ref.blob} has no such stretch")
        if call.keys is None:
            return self.blobs.read(call.ref)
        try:
            return self.blobs.slice(call.ref, *call.keys)
        except Corrupt:
            # The request may be what is wrong, so only the blob's own checksum condemns it.
            self.blobs.verify(call.ref.blob)
            raise

    async def on_read(self, call: Read) -> bytes:
        return await asyncio.to_thread(self.read_local, call)

    async def on_read_all(self, call: ReadAll) -> list[bytes]:
        return await asyncio.to_thread(lambda: list(map(self.read_local, call.reads)))

    def sources(self, ref: Ref) -> list[Member]:
        """Return where to read: here if possible, and else any holder, so that they share the readers."""
        me, down, quiet = self.follower.me.id, self.follower.down, self.follower.quiet
        members, count = self.follower.layout.candidates(ref, ()), len(ref.holders)
        likely = sorted(members[:count], key=lambda m: (m.id in quiet, m.id != me, random.random()))
        return sorted([*likely, *members[count:]], key=lambda member: member.id in down)

    def patience_s(self, size: int) -> float:
        """Return when a read of up to so many bytes asks another holder too."""
        return (
            min(SLOW_READ_S, HURRIED_READ_S + size / MODEST_BYTES_PER_S) if self.is_hurried() else SLOW_READ_S
        )

    def is_hurried(self) -> bool:
        return self.precedence.is_held or self.follower.stands_back

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        call, peers = Read(ref, (lo, hi)), self.follower.peers
        return await first_answer(
            (partial(peers.call, m.endpoint, call) for m in self.sources(ref)), self.patience_s(ref.size)
        )

    async def part(self, part: Part) -> bytes:
        async def read(member: Member) -> bytes:
            return records.checked(
                part, await read_stretch(partial(self.follower.peers.call, member.endpoint), part.ref)
            )

        return await first_answer(
            (partial(read, member) for member in self.sources(part.ref)), self.patience_s(part.ref.size)
        )

    async def fetch(self, blob: str, size: int, nodes: Sequence[str], purpose: Purpose) -> None:
        """Copy a whole blob to this disk, from any of the nodes that has it sound."""
        members = self.follower.layout.members
        sources = [members[node] for node in random.sample(nodes, len(nodes)) if node in members]
        with ExitStack() as stack:
            draft = await self.fetcher.fetch(stack, blob, size, sources, purpose)
            await asyncio.to_thread(draft.commit, blob)

    @asynccontextmanager
    async def receiving(self, blob: str, chunks: AsyncIterator[bytes]) -> AsyncIterator[Draft]:
        """Yield a copy that another node has sent, for the caller to commit."""
        with self.blobs.draft(purpose_of(blob)) as draft:
            await receive(draft, chunks)
            yield draft

    def _slots(self, folder: str, group: str) -> dict[str, Member]:
        """Return a group's slots that are up, best first: here, and then in turn from each other zone.

        Each node starts at its own place, so that they share the copies evenly, and each folder too.
        Nodes that lag are passed over in a rebuild, whose every level they would hold up, and for the
        journal, which every acknowledgement waits for.
        """
        follower, me = self.follower, self.follower.me
        rebuilds = follower.heartbeat and follower.heartbeat.rebuilding
        lagging = self.copier.lagging() - {me.id} if rebuilds or folder == JOURNAL else ()
        zones = defaultdict[str, list[tuple[str, Member]]](list)
        for pair in sorted(follower.layout.slots(group).items(), key=lambda pair: pair[1].id):
            zones[pair[1].zone].append(pair)
        turn, ranks = sum(member.id < me.id for _, member in zones[me.zone]), {}
        for zone, pairs in zones.items():
            own = [pair for pair in pairs if pair[1].id == me.id]
            others = deque(pair for pair in pairs if pair not in own)
            others.rotate(-turn - xxh3_64_intdigest(f"{folder} {zone}".encode()) % max(1, len(others)))
            place = 0
            for slot, member in *own, *others:
                if member.id not in follower.down:
                    hindered = member.id in follower.full, member.id in follower.quiet, member.id in lagging
                    ranks[slot, member] = *hindered, place, zone < me.zone, zone
                    place += not any(hindered)
        return dict(sorted(ranks, key=ranks.__getitem__))

    def _groups(self, folder: str) -> Iterator[dict[str, Member]]:
        """Yield the slots of the groups to try: one with this node if any will do, and else any.

        A day's blobs go to the same slots each time, so that a tile's additions lie beside it.
        """
        follower, layout = self.follower, self.follower.layout
        own, hindered, second_best = layout.groups_of(follower.me.id), follower.full | follower.quiet, []

        def order(group: str) -> int:
            return xxh3_64_intdigest(f"{folder} {follower.me.disk} {group}".encode())

        def others() -> Iterator[str]:
            # A coordinator has no group of its own, and would rank them all for each batch of the journal.
            if (ranked := self._ranked.get(folder)) is None or ranked[0] is not layout:
                ranked = layout, nsmallest(8 * GROUP_TRIES, layout.groups.keys() - own, key=order)
                self._ranked = {f: r for f, r in self._ranked.items() if r[0] is layout} | {folder: ranked}
            yield from ranked[1]

        for slots in map(partial(self._slots, folder), chain(sorted(own, key=order), others())):
            if layout.choose([s for s, member in slots.items() if member.id not in hindered], layout.copies):
                yield slots
            else:
                second_best.append(slots)
        yield from sorted(
            second_best, key=lambda slots: (not layout.choose(list(slots), layout.copies), -len(slots))
        )

    def usual_holders(self, folder: str) -> list[Member]:
        """Return who gets the copies that this node saves there, unless one of them fails."""
        return list(next(self._groups(folder), {}).values())[: self.follower.layout.copies]

    async def _put(self, blob: str, data: bytes, target: Member) -> bool:
        """Write a copy here, if this is the target."""
        if target.id != self.follower.me.id:
            return False
        try:
            await asyncio.to_thread(self.blobs.put, blob, data)
        except OSError as error:  # This disk is failing, which mustn't stop a publication.
            raise Unavailable(f"node {target.id} can't write: {error}") from error
        return True

    def _demands(self, layout: Layout, folder: str, unable: Set[str] = frozenset()) -> tuple[int, int]:
        """Return how many copies a blob must get now, and how many one zone may take.

        Publication goes on with fewer machines or zones than are promised, since tiles can be added up again.
        The journal can't be, so only a tiny cluster writes it with fewer copies. The audits make up the rest.
        Nodes that are `unable` to write count as absent.
        """
        absent = self.follower.down | unable
        up = (member.zone for member in layout.ring if member.id not in absent)
        first = list(islice(up, max(1, layout.copies)))  # Mostly they settle it, however long the ring is.
        strict = (folder == JOURNAL or unable) and len(layout.ring) > TINY_CLUSTER
        count = layout.copies if strict else max(1, len(first))
        one_zone = not layout.zoned or all(zone == first[0] for zone in chain(first, up))
        return count, count if one_zone else layout.zone_limit(layout.copies, striped=False)

    def _could_be_off(self, nodes: Set[str]) -> bool:
        """Whether the cluster would run without them. A restore allows only for what it could then write."""
        follower, absent = self.follower, self.follower.down | nodes
        serving = sum(m.control and m.id not in absent for m in follower.layout.members.values())
        return 2 * serving > follower.control_count

    async def _spread(self, blob: str, data: bytes, unable: Set[str]) -> tuple[dict[str, Member], int]:
        """Return the slots that took a copy, and how many had to."""
        count, limit = self._demands(self.follower.layout, folder := folder_of(blob), unable)
        holders, put = dict[str, Member](), partial(self._put, blob, data)
        for slots, machine_limit in self._tries(folder, count, limit, unable):
            done = await self.copier.spread(
                blob, data, slots, count=count, zone_limit=limit, machine_limit=machine_limit, shortcut=put
            )
            if len(holders := {slot: slots[slot] for slot in done}) == count:
                break
        return holders, count

    def _tries(
        self, folder: str, count: int, zone_limit: int, unable: Set[str]
    ) -> Iterator[tuple[dict[str, Member], int]]:
        """Yield slots to write to, and how many copies a machine may take. That rises as tries fail."""
        layout = self.follower.layout
        tries = GROUP_TRIES if len(layout.ring) > GROUP_SLOTS else 1

        def offers(most: int) -> Iterator[tuple[dict[str, Member], int]]:
            for group in self._groups(folder):
                slots = {slot: member for slot, member in group.items() if member.id not in unable}
                if most == layout.machine_limits[-1]:
                    yield slots, most
                # With the set that is known to fit first, the copier doesn't have to search for one.
                elif len(fitting := layout.fitting(slots, count, zone_limit, most)) == count:
                    yield {slot: slots[slot] for slot in fitting} | slots, most

        for most in layout.machine_limits:
            yield from islice(offers(most), tries)

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        """A full disk may still take it. One that hasn't must stop no more than a node that is off would."""
        if not durable:
            return Ref(blob, (await self._save_one(blob, data),), 0, len(data))
        holders, count = await self._spread(blob, data, frozenset())
        unable = self.follower.full - self.follower.down - {member.id for member in holders.values()}
        if len(holders) < count and unable and self._could_be_off(unable):
            demands = partial(self._demands, self.follower.layout, folder_of(blob))
            if demands(unable) != demands():
                holders, count = await self._spread(blob, data, unable)
        if len(holders) == count:
            return Ref(blob, tuple(holders), 0, len(data))
        message = f"only {len(holders)} of {count} copies of {blob} could be stored"
        if unable:
            raise DiskFull(f"{message}, since disks are full or failing: see `hypersum health`")
        raise Unavailable(message)

    async def on_save_blob(self, call: SaveBlob) -> Ref:
        self.require_room(len(call.data))
        return await self.save(call.blob, call.data, durable=True)

    async def save_through(self, place: int, call: SaveBlob) -> Ref:
        """Have the node that this number chooses save a blob, so that copies don't gather around this one."""
        follower = self.follower
        up = deque(member for member in follower.layout.ring if member.id not in follower.down)
        up.rotate(-place)
        for member in sorted(up, key=lambda member: member.id in follower.full)[:GROUP_TRIES]:
            with suppress(Unavailable):
                return await follower.peers.call(member.endpoint, call)
        return await self.on_save_blob(call)

    async def copy_among(self, layout: Layout, blob: str, data: bytes) -> bool:
        """Make as many copies on these nodes as a cluster of only them would. Return whether that worked."""
        follower = self.follower
        unable = follower.full if self._could_be_off(follower.full) else frozenset[str]()
        count, limit = self._demands(layout, folder_of(blob), unable)
        up = (member for member in layout.ring if member.id not in follower.down)
        nodes = {m.id: m for m in sorted(up, key=lambda m: (m.id in follower.full, m.id in follower.quiet))}
        done = await self.copier.spread(
            blob, data, nodes, count=count, zone_limit=limit, shortcut=partial(self._put, blob, data)
        )
        return len(done) == count

    async def _save_one(self, blob: str, data: bytes) -> str:
        """Return the node that took it, which is this one unless its disk is full or failing."""
        me = self.follower.me.id
        with suppress(OSError, DiskFull):
            await asyncio.to_thread(self.blobs.put, blob, data, synced=False)
            return me
        for slots in islice(self._groups(folder_of(blob)), GROUP_TRIES):
            others = {slot: member for slot, member in slots.items() if member.id != me}
            for slot in await self.copier.spread(blob, data, others, count=1, zone_limit=1):
                return others[slot].id
        raise DiskFull(f"no node has room for {blob}: add nodes, or free space with `hypersum delete`")
