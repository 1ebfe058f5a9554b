"""The cluster of `control_plane`: real control nodes, leads and relays, and workers that only keep sizes.

Keys are spread evenly, and a task's output has a fixed share of its new input cells.
"""

import asyncio
import random
import time
from collections import Counter, defaultdict
from functools import partial
from itertools import groupby
from pathlib import Path
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from bench.made_up import SPACE, marks, runs_of, segment_of
from hypersum.control import coordinator
from hypersum.control.audit.settled_lists import CountCopies, ListBlobs, SettledLists
from hypersum.control.election import Election
from hypersum.format1.migration import Migration
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Row, Rows, SectionSummary, Summary
from hypersum.node import reach
from hypersum.node.follower import Follower
from hypersum.node.funnel import Funnel
from hypersum.node.precedence import Precedence
from hypersum.node.reach import Way
from hypersum.node.recounting import NodePieces
from hypersum.node.storage import Storage
from hypersum.node.team_heartbeats import ECHO_S
from hypersum.node.transport import peer_route
from hypersum.periods import WHOLE_DAY, day_of, start_s
from hypersum.plan import records, snapshot
from hypersum.plan.admission import Offer
from hypersum.plan.bands import Band, Worker, pack_leaves
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.manifest import Manifest, Page, Part, Period, TileEntry
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.protocol import api, messages, repairs
from hypersum.protocol.config import ClusterConfig, Control
from hypersum.protocol.placement import COPIES
from hypersum.protocol.uploads import OpenUpload
from hypersum.store.blob_names import folder_of, new_owner, section_of
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES
from hypersum.work.band import drive, store
from hypersum.work.pages import read_tiles
from tests.simulation.loop import DAY, Process
from tests.simulation.network import Host, MemoryCatalog, MemoryPeers, Records

KEPT_SHARE = 0.62  # Four levels then leave about 2 billion cells in each orientation.
CELLS_A_SECOND = 10**7
DISK_BYTES = 2**39
MANY_LEAVES = 10_000  # With more, only the first band reads each by itself. All would take an hour.
REPORT = api.NodeReport("", "0" * 16, 0, DISK_BYTES, False, (), 0, 2e9, 2**29, 100.0, spare_bytes=DISK_BYTES)
_RANKING = tuple((rank.to_bytes(4), 10**6 - rank) for rank in range(100))
_ROW = Row(bytes(4), 1, 1)
_SECTION = SectionSummary(0, 0, 0, _RANKING, _ROW, Rows(_RANKING, _RANKING, (1,) * 24), _ROW)


def _place(key: bytes) -> int:
    return SPACE if key == LAST else int.from_bytes(key[1:])


async def _with_joined_leaves(band: Band) -> Band:
    leaves = []
    for hour, own in groupby(replace(band).leaves, lambda leaf: leaf.epoch_hour):
        own = list(own)
        cells, samples = sum(leaf.cells for leaf in own), sorted(key for leaf in own for key in leaf.samples)
        leaves.append(LeafEntry(hour, replace(own[0].ref, size=cells), cells, tuple(samples)))
    packed, [samples] = pack_leaves(leaves, [band.lo])
    return replace(band, packed_leaves=packed, samples=tuple(samples), origins=bytes(len(leaves)))


def _follower(fleet: "Fleet", me: api.Member, handlers: dict) -> Follower:
    def report() -> api.NodeReport:
        return replace(REPORT, disk=follower.me.disk, clock_s=time.time(), settings=fleet.config.settings)

    peers = MemoryPeers(fleet.network, me.address, handlers)
    return (follower := Follower(fleet.config, me, Path("/nonexistent"), peers, report))


class _ControlNode(Storage):
    def __init__(self, fleet: "Fleet", me: api.Member) -> None:
        self.fleet, self.me, self.process, handlers = fleet, me, Process(me.address), {}
        super().__init__(
            Blobs(Path("/nonexistent")), follower := _follower(fleet, me, handlers), fleet.config.settings
        )
        catalog = MemoryCatalog(fleet.network, me.address, fleet.records)
        pieces, is_gone = NodePieces(self, None, None), lambda _: asyncio.sleep(0, False)
        self.election = Election(catalog, self, pieces, "token", Migration, is_gone)
        handlers |= dict.fromkeys(coordinator.CALLS, self.election.answer)
        handlers |= {messages.GetView: follower.on_get_view, messages.Relay: partial(fleet.relay, me)}
        lists = SettledLists(self)
        handlers |= {ListBlobs: lists.on_list_blobs, CountCopies: lists.on_count_copies}
        handlers[messages.HeartbeatTeam] = follower.on_heartbeat_team
        handlers[messages.Ping] = partial(reach.on_ping, follower.peers)
        handlers[messages.Canvass] = partial(reach.on_canvass, follower.peers, me.address)
        fleet.network.hosts[me.address] = Host(self.process, handlers)
        self.process.spawn(self.election.run())
        self.process.spawn(follower.peers.watch())

    async def save(self, blob, data, *, durable):
        self.fleet.blobs[blob], layout = data, self.follower.layout
        slots = layout.choose(list(next(self._groups(folder_of(blob)))), layout.copies)
        for slot in slots:
            self.fleet.network.note(self.me.address, layout.member(slot).address, "put", len(data))
        return self.fleet.keep(blob, len(data), slots)

    async def copy_among(self, layout, blob, data):
        return True  # Such extra copies of the journal are made once, while the nodes join.

    async def part(self, part):
        await asyncio.sleep(0.001)
        self.fleet.network.note(self.sources(part.ref)[0].address, self.me.address, "read", part.ref.size)
        return records.checked(part, self.fleet.blobs[part.ref.blob][part.ref.offset :][: part.ref.size])


class _LeadSite:
    def __init__(self, fleet: "Fleet", me: api.Member) -> None:
        self.fleet, self.me = fleet, me

    async def save(self, blob, data, *, durable):
        self.fleet.blobs[blob] = data
        return self.fleet.keep(blob, len(data), self.fleet._slots(self.me))

    async def part(self, part):
        return self.fleet.blobs[part.ref.blob][part.ref.offset :][: part.ref.size]


class _ListerSite(_LeadSite):
    """A worker's storage and its follower, as far as `SettledLists` needs them."""

    def __init__(self, fleet: "Fleet", me: api.Member) -> None:
        super().__init__(fleet, me)
        self.follower, self.precedence = self, Precedence()
        self.peers = MemoryPeers(fleet.network, me.address, {messages.Relay: partial(fleet.relay, me)})

    def __getattr__(self, name: str):
        return getattr(self.fleet.leader.follower, name)


class Fleet:
    def __init__(self, network, nodes: int, taps: int = 40) -> None:
        self.taps = [f"tap{number:02}" for number in range(taps)]
        self.network, self.records = network, Records(Process("catalog"))
        self.config = ClusterConfig("bench", "", "", (Control("0", "host0:7000"),), "sqlite")
        self.workers, self.members, self.blobs, self.dead = [], {}, {}, set()
        self._disks, self._used, self._verified = defaultdict(dict), Counter(), defaultdict(set)
        self._known, self._news_sizes, self._sent = {}, {}, 0
        self._relays, self._funnels, self._pieces = {}, {}, {}
        self.repairs = 0  # Copies that nodes have been told to make or read.
        self._free = Process("stand-ins")  # What this one does is charged to nobody.
        # It is told each heartbeat, to show what keeping up with the cluster view costs a real worker.
        self.onlooker = Process("onlooker")
        self._onlooker = _follower(self, api.Member("onlooker", "onlooker:7000", "a", 1), {})
        for _ in range(nodes):
            self.add_worker()

    def _member(self, *, control: bool) -> api.Member:
        n = len(self.members)
        ip, disk = f"10.0.{n // 256}.{n % 256}", f"{random.getrandbits(64):016x}-00000000"
        self.members[str(n)] = api.Member(str(n), f"host{n}:7000", "abc"[n % 3], 1, control, ip, disk)
        return self.members[str(n)]

    def add_worker(self) -> api.Member:
        self.workers.append(me := self._member(control=False))
        handlers = {messages.HeartbeatTeam: self._beat, messages.Relay: self.relay, messages.Lead: self._lead}
        handlers |= {messages.Heartbeat: self._echo, messages.Ping: lambda *_: asyncio.sleep(0, b"")}
        handlers[messages.Canvass] = lambda *_: asyncio.sleep(0, False)  # Its links work both ways.
        handlers |= {
            messages.Inventory: self._inventory,
            messages.ShowCopies: lambda *_: asyncio.sleep(0.002),
        }
        handlers[messages.Forward] = lambda me, call: self._funnel_of(me).on_forward(call)  # As a collector.
        lists = SettledLists(_ListerSite(self, me))
        handlers[ListBlobs] = lambda _, call: lists.on_list_blobs(call)
        handlers[CountCopies] = lambda _, call: lists.on_count_copies(call)
        self.network.hosts[me.address] = Host(
            Process(me.address), {kind: partial(handler, me) for kind, handler in handlers.items()}
        )
        return me

    @property
    def coordinator(self) -> coordinator.Coordinator:
        return self.leader.election.coordinator

    async def elect(self) -> None:
        self.leader = _ControlNode(self, self._member(control=True))
        while not (self.coordinator and self.coordinator.heartbeats.beats):
            await asyncio.sleep(0.01)

    def fill(self, size: int) -> None:
        """Count so many bytes of earlier days, evenly spread. They are in no record."""
        self._used.update(dict.fromkeys(self.members, size // len(self.members)))

    async def add_old_days(self, days: int, blobs: int) -> None:
        """Give the catalog days that all taps have signed off, and whose captures have expired."""
        index, layout = self.coordinator.index, self.leader.follower.layout
        places = [tuple(layout.choose(list(layout.slots(group)), COPIES)) for group in layout.groups]

        def store(blob: str, data: bytes) -> Part:
            self.blobs[blob] = data
            return Part(self.keep(blob, len(data), random.choice(places)), records.digest(data))

        for name in (day_of(start_s(DAY) // 3600 - 24 * age) for age in range(days, 0, -1)):
            prefix, signed = f"{name}/{new_owner(1)}", tuple(sorted(self.taps))
            refs = (self.keep(f"{prefix}.tile-{n}", 1000, random.choice(places)) for n in range(blobs))
            page = Page(Summary({}), tuple(TileEntry(FIRST, LAST, ref, 1) for ref in refs))
            periods = {WHOLE_DAY: Period(1, 1, 0, store(f"{prefix}.pages", records.pack(page)))}
            manifest = Manifest(name, 1, 1, 0, periods, (), {}, (), {})
            root = Snapshot(store(f"{prefix}.manifest", records.encode(manifest)), 1, 1, 1, 0)
            day = Day(name, 1, 1, snapshots=(root,), last_version=1, secured=((1, 0),), expired=1)
            index.put(replace(day, signed_off=signed))
        await index.commits.flush()

    def kill(self, members) -> None:
        for member in members:
            self.dead.add(member.id)
            self.network.hosts[member.address].kill(silent=False)

    def ask(self, worker: api.Member, call: api.Call) -> asyncio.Task:
        peers = MemoryPeers(self.network, worker.address, {})
        return self._free.spawn(peers.call(self.leader.me.address, call))

    def _funnel(self, call: api.Call) -> asyncio.Task:
        """Have the relay of some team put a call in a batch."""
        relay = random.choice([relay for relay in self._relays.values() if relay.id not in self.dead])
        return self._free.spawn(self._funnel_of(relay).ask(call, patience_s=0))

    def _funnel_of(self, relay: api.Member) -> Funnel:
        if relay not in self._funnels:
            peers = MemoryPeers(self.network, relay.address, handlers := {})
            follower = SimpleNamespace(me=relay, peers=peers, way=Way(peers, list), term_id="")
            follower.has_followed = lambda _: True
            self._funnels[relay] = follower, Funnel(follower)
            handlers[messages.Forward] = self._funnels[relay][1].on_forward
        follower, funnel = self._funnels[relay]
        follower.heartbeat = replace(self.leader.follower.heartbeat, via=self.leader.me.address)
        return funnel

    def keep(self, blob: str, size: int, holders) -> Ref:
        for member in map(self.leader.follower.layout.member, holders):
            self._store(member.id, blob, size)
        return Ref(blob, tuple(holders), 0, size)

    def _store(self, node: str, blob: str, size: int) -> None:
        size = max(1, size)  # An audit takes an empty file for one that can't be read.
        self._used[node] += size - self._disks[node].get(blob, 0)
        self._disks[node][blob] = size

    async def upload(self, packets: int, hour: int, hold_s: float = 0) -> None:
        """Have the coordinator place a file's stripes, and record it `hold_s` later."""
        node, tap, self._sent = self._anyone(), self.taps[self._sent % len(self.taps)], self._sent + 1
        lease = await self._funnel(messages.Place("", OpenUpload(tap, runs_of(packets))))
        await asyncio.sleep(hold_s)
        segment = segment_of(lease, tap, packets, start_s(DAY) // 3600 + hour)
        placements = (placement for some in lease.placements for placement in some)
        for stripe, placement in zip(segment.stored.stripes, placements, strict=True):
            for index, target in enumerate(placement.targets):
                self._store(target.node, stripe.shard(index), max(stripe.sizes))
        places = ((stripe.blob, index) for stripe, index, *_ in segment.stored.spans(0, segment.stored.size))
        self._pieces.update(zip(places, map(records.encode, segment.pieces), strict=True))
        for ref in (ref for piece in segment.pieces for ref in (piece.leaves[0].ref, piece.carry)):
            self._store(ref.holders[0], ref.blob, ref.size)
        assert (await self._funnel(messages.Admit(node.id, Offer(segment)))).verdict.ack

    def _anyone(self) -> api.Member:
        return next(w for w in iter(partial(random.choice, self.workers), None) if w.id not in self.dead)

    async def _beat(self, me: api.Member, call: messages.HeartbeatTeam) -> messages.TeamEchoes:
        """Only the relay really fetches a new view. What its team would fetch is counted."""
        beat, self._relays[me.id] = call.heartbeat, me
        for node in self._relays.keys() & call.team.keys() - {me.id}:
            del self._relays[node]
        if (known := self._known.get(me.id, ("", 0))) != (beat.witness.term_id, beat.view):
            peers = MemoryPeers(self.network, me.address, {})
            await peers.post(
                beat.via, peer_route(messages.GetView), records.encode(messages.GetView(known[1]))
            )
        if self.workers[0].id in call.team:
            self.onlooker.spawn(self._look_on(beat))
        await asyncio.sleep(ECHO_S / 100)
        return call.reply_with(await self._free.spawn(self._echoes(me, call)), {})

    async def _echo(self, me: api.Member, beat: messages.Heartbeat) -> messages.Echo:
        """The first nodes have their heartbeats from the coordinator itself."""
        return (await self._echoes(me, messages.HeartbeatTeam(beat, {me.id: me.endpoint})))[me.id]

    async def _look_on(self, beat: messages.Heartbeat) -> None:
        await self._onlooker.on_heartbeat(beat)
        self._onlooker.layout.groups_of(self._onlooker.layout.ring[0].id)  # As its next task would.

    async def _echoes(self, me: api.Member, call: messages.HeartbeatTeam) -> dict[str, messages.Echo]:
        beat, echoes, now_s = call.heartbeat, {}, time.time()
        view, size = (beat.witness.term_id, beat.view), len(records.encode(beat))
        for node in call.team.keys() - self.dead - {self.leader.me.id}:
            member, used = self.members[node], self._used[node]
            known, self._known[node] = self._known.get(node, ("", 0)), view
            if (known, view) not in self._news_sizes:
                news = await self.leader.follower.on_get_view(messages.GetView(known[1]))
                self._news_sizes[known, view] = len(records.encode(news)) if known != view else 0
            report = replace(REPORT, disk=member.disk, used_bytes=used, spare_bytes=DISK_BYTES - used)
            echoes[node] = messages.Echo(replace(report, clock_s=now_s), 0)
            size_both_ways = size + self._news_sizes[known, view] + len(records.encode(echoes[node]))
            self.network.note(me.address, member.address, "heartbeat", size_both_ways)
        return echoes

    async def relay(self, me: api.Member, call: messages.Relay) -> list[bytes | None]:
        return await self._free.spawn(self._relay(me, call))

    async def _relay(self, me: api.Member, call: messages.Relay) -> list[bytes | None]:
        kinds = repairs.ListSections, repairs.Survey, repairs.Remove, repairs.Repair
        kinds += messages.AddOwn, messages.CountPieces, messages.HasBlobs, messages.Inventory
        kinds, replies = {peer_route(kind): kind for kind in kinds}, []
        for endpoint, route, body in call.calls:
            address = endpoint.rpartition("@")[2]
            node, asked = (
                address.removeprefix("host").removesuffix(":7000"),
                records.decode(body, kinds[route]),
            )
            replies.append(None if node in self.dead else records.encode(self._answer(node, asked)))
            self.network.note(me.address, address, route, len(body) + len(replies[-1] or b""))
        return replies

    def _answer(self, node: str, call: api.Call) -> object:
        disk = self._disks[node]
        match call:
            case repairs.ListSections():
                return call.wanted(map(section_of, disk))
            case repairs.Survey(sections=wanted):
                wanted = wanted and set(wanted)
                sizes = disk if wanted is None else {b: n for b, n in disk.items() if section_of(b) in wanted}
                return repairs.Stock(sizes, frozenset(self._verified[node] & sizes.keys()))
            case messages.AddOwn():
                sizes = [sum(one.ref.size for one in order.inputs) for order in call.orders]
                refs = (Ref(f"{DAY}/{random.randbytes(8).hex()}.leaves", (node,), 0, size) for size in sizes)
                return [Result((TileEntry(FIRST, LAST, ref, ref.size),)) for ref in refs]
            case messages.CountPieces():
                firsts = (next(job.source.stored.spans(*job.source.stretches[-1][:2])) for job in call.jobs)
                return [msgspec.Raw(self._pieces[stripe.blob, index]) for stripe, index, *_ in firsts]
            case messages.HasBlobs():
                return disk.keys() >= set(call.blobs)
            case messages.Inventory(folder=folder):
                return {b: size + TRAILER_BYTES for b, size in disk.items() if folder_of(b) == folder}
            case repairs.Remove():
                self._used[node] -= sum(disk.pop(blob, 0) for blob in call.blobs)
            case repairs.Repair():
                self.repairs += len(call.wants)
                for want in call.wants:
                    self._store(node, want.blob, want.size)
                    self._verified[node].add(want.blob)
        return None

    async def _lead(self, me: api.Member, call: messages.Lead) -> bytes:
        return records.pack(await self._drive(me, records.unpack(call.band, Band)))

    async def _drive(self, me: api.Member, band: Band) -> snapshot.BandResult:
        async def dispatch(worker, order):
            encoded, node = records.encode(order), self.members[worker]
            reply = await self._free.spawn(self._add(node, order))
            self.network.note(me.address, node.address, "add", len(encoded) + len(reply))
            return records.decode(reply, Result)

        if band.lo != FIRST and len(band.origins) > MANY_LEAVES:
            band = await self._free.spawn(_with_joined_leaves(band))
        site, layout = _LeadSite(self, me), self.leader.follower.layout
        tiles = {n: await read_tiles(site, (page.tiles for page in own)) for n, own in band.pages.items()}
        band = band.with_tiles(tiles, lambda holder: Worker(layout.member(holder).id, 1))
        result = await drive(band, dispatch, frozenset)
        if band.lo != FIRST:
            return await store(site, band, result)
        totals, pages = await self._free.spawn(self._totals(band)), {}
        for period, page in result.pages.items():  # The first band holds the totals that are checked.
            total = replace(_SECTION, packets=totals[period])
            pages[period] = Page(Summary({Section.SRC4: total, Section.DST4: total}), page.tiles)
        return await store(site, band, replace(result, pages=pages))

    async def _inventory(self, me: api.Member, call: messages.Inventory) -> object:
        return self._answer(me.id, call)

    async def _totals(self, band) -> Counter[int]:
        index = self.coordinator.index
        day = index.day(DAY)
        included = 0 if day.rebuild > day.last_version else day.included
        earlier = snapshot.expected_totals(index.loaded(DAY).receipts[:included], {})
        totals = Counter({period: packets for period, (packets, _) in earlier.items()})
        for leaf in band.leaves:
            totals[leaf.epoch_hour % 24] += leaf.cells
            totals[WHOLE_DAY] += leaf.cells
        return totals

    async def _add(self, node: api.Member, order) -> bytes:
        lo, hi, inputs, layout = _place(order.lo), _place(order.hi), 0, self.leader.follower.layout
        for one in order.inputs:
            start, end = (0, SPACE) if ".leaves" in one.ref.blob else (_place(one.lo), _place(one.hi))
            inputs += one.ref.size * (min(hi, end) - max(lo, start)) // (end - start)
            self.network.note(layout.member(one.ref.holders[0]).address, node.address, "read", 0)
        await asyncio.sleep(inputs / CELLS_A_SECOND)
        size = int(inputs * KEPT_SHARE)
        for tile in () if order.kept else order.old:
            start, end = _place(tile.lo), _place(tile.hi)
            size += tile.cells * (min(hi, end) - max(lo, start)) // (end - start)
        blob = f"{DAY}/{order.round_id}.tile-{random.randbytes(6).hex()}"
        ref = self.keep(blob, size, self._slots(node)) if order.final else Ref(blob, (node.id,), 0, size)
        share = replace(ref, size=size // max(1, len(order.old)))
        grown = (
            replace(
                tile, cells=tile.cells + share.size, additions=(*tile.additions[: max(0, kept - 1)], share)
            )
            for tile, kept in zip(order.old, order.kept, strict=False)
        )
        tiles = tuple(grown) or (TileEntry(order.lo, order.hi, ref, size),)
        result = Result(
            tiles=tiles,
            summaries=(Summary({Section.SRC4: _SECTION}),) * len(tiles) * order.final,
            marks=tuple((key, order.sample_stride) for key in marks(lo, hi, 0 if order.final else size)),
        )
        return records.encode(result)

    def _slots(self, node: api.Member) -> list[str]:
        layout = self.leader.follower.layout
        slots = layout.slots((layout.groups_of(node.id) or [next(iter(layout.groups))])[0])
        live = (slot for slot, member in slots.items() if member.id not in self.dead)
        return layout.choose(sorted(live, key=lambda slot: slots[slot].id != node.id), COPIES)
