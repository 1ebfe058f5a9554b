"""The cluster of `control_plane`: real control nodes, leads and relays, and workers that only keep sizes.

Keys are spread evenly, and a task's output has a fixed share of its new input cells.
"""

import asyncio
import random
from collections import defaultdict
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hypersum.capture.census import Census, HourCount
from hypersum.control import coordinator
from hypersum.control.election import Election
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import TOP, Row, Rows, SectionSummary, Summary
from hypersum.node.follower import ECHO_S, Follower
from hypersum.node.storage import Storage
from hypersum.node.transport import peer_route
from hypersum.periods import start_s
from hypersum.plan import records, snapshot
from hypersum.plan.bands import Shape
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.receipt import LeafEntry, Receipt, Ref, Stored
from hypersum.plan.task import OLD, Result
from hypersum.protocol import api, messages
from hypersum.protocol.config import ClusterConfig, Control
from hypersum.protocol.messages import GetBulletin
from hypersum.protocol.placement import GROUP, stripe_name
from hypersum.store.blobs import new_owner
from hypersum.work.band import drive
from tests.simulation.loop import DAY, Process
from tests.simulation.network import Host, MemoryCatalog, MemoryPeers, Records

DAY_PACKETS = 60 * 10**9
LEAF_CELLS_A_PACKET = 0.4  # Both orientations.
KEPT_SHARE = 0.62  # Four levels then leave about 2 billion cells in each orientation.
CELLS_A_SECOND = 10**7
SPACE = 2**64
REPORT = api.NodeReport("0" * 16, "0" * 16, 2**32, 2**36, False, (), 0, 2e9, 2**29, 100.0)
_RANKING = tuple((rank.to_bytes(4), 10**6 - rank) for rank in range(TOP))
_ROW = Row(bytes(4), 1, 1)
_SECTION = SectionSummary(1, 0, 0, _RANKING, _ROW, Rows(_RANKING, _RANKING, (1,) * 24), _ROW)


def _key(at: int) -> bytes:
    return Section.SRC4.prefix + at.to_bytes(8)


def _place(key: bytes) -> int:
    return SPACE if key == LAST else int.from_bytes(key[1:])


def _marks(lo: int, hi: int, cells: int) -> list[bytes]:
    return sorted(_key(random.randrange(lo, hi)) for _ in range(max(1, cells // Shape().sample_stride)))


class _ControlNode(Storage):
    def __init__(self, fleet: "Fleet", me: api.Member) -> None:
        self.fleet, self.me, self.process, handlers = fleet, me, Process(me.address), {}
        peers = MemoryPeers(fleet.network, me.address, handlers)
        follower = Follower(fleet.config, me, Path("/nonexistent"), peers, lambda: REPORT)
        super().__init__(None, follower, fleet.config.settings)
        self.election = Election(MemoryCatalog(fleet.network, me.address, fleet.records), self, "token")
        handlers.update(dict.fromkeys(coordinator.CALLS, self.election.answer))
        handlers.update({GetBulletin: follower.on_get_bulletin, messages.PulseTeam: follower.on_pulse_team})
        fleet.network.hosts[me.address] = Host(self.process, handlers)
        self.process.spawn(self.election.run())
        self.process.spawn(peers.watch())

    async def save(self, blob, data, *, durable):
        self.fleet.blobs[blob] = data
        return self.fleet.keep(self.fleet.workers[0], blob, len(data), 3, sender=self.me)

    async def part(self, part):
        self.fleet.network.note(self.fleet.workers[0].address, self.me.address, "read", part.ref.size)
        return records.checked(part, self.fleet.blobs[part.ref.blob][part.ref.offset :][: part.ref.size])


class Fleet:
    def __init__(self, network, nodes: int, receipts: int) -> None:
        self.network, self.records = network, Records(Process("catalog"))
        self.config = ClusterConfig("bench", "", "", (Control("0", "host0:7000"),), "sqlite")
        self.workers, self.members, self.blobs = [], {}, {}
        self._receipts, self._made, self._dead = receipts, [], set()
        self._positions, self._disks, self._known, self._news_sizes = {}, defaultdict(dict), {}, {}
        self._free = Process("stand-ins")  # What this one does is charged to nobody.
        for _ in range(nodes):
            self.add_worker()

    def _member(self, *, control: bool) -> api.Member:
        n = len(self.members)
        member = api.Member(str(n), f"host{n}:7000", "abc"[n % 3], 1, control, f"10.0.{n // 256}.{n % 256}")
        self.members[member.id] = member
        return member

    def add_worker(self) -> api.Member:
        me = self._member(control=False)
        self._positions[me.id] = len(self.workers)
        self.workers.append(me)
        handlers = {messages.PulseTeam: self._pulse, messages.Relay: self._relay, messages.Lead: self._lead}
        self.network.hosts[me.address] = Host(
            Process(me.address), {kind: partial(handler, me) for kind, handler in handlers.items()}
        )
        return me

    @property
    def coordinator(self) -> coordinator.Coordinator:
        return self.leader.election.coordinator

    async def elect(self) -> None:
        self.leader = _ControlNode(self, self._member(control=True))
        while not (self.coordinator and self.coordinator.heartbeat.beats):
            await asyncio.sleep(0.01)

    async def fail_over(self) -> None:
        self.network.hosts[self.leader.me.address].kill(silent=False)
        self._dead.add(self.leader.me.id)
        await self.elect()

    def lose_zone(self) -> None:
        for worker in self.workers:
            if worker.zone == "b":
                self._dead.add(worker.id)
                self.network.hosts[worker.address].kill(silent=False)

    async def give_up(self) -> None:
        state = self.coordinator.state
        state.settings = replace(state.settings, give_up_node_s=0)
        while any(state.members[node].state == "in" for node in self._dead):
            await asyncio.sleep(0.5)
        await self.coordinator.heartbeat.fresh()

    def ask(self, worker: api.Member, call: api.Call) -> asyncio.Task:
        peers = MemoryPeers(self.network, worker.address, {})
        return self._free.spawn(peers.call(self.leader.me.address, call))

    def _group(self, node: api.Member, count: int) -> list[api.Member]:
        at = self._positions[node.id]
        start = min(at - at % GROUP, len(self.workers) - GROUP)
        return [self.workers[start + (at - start + step) % GROUP] for step in range(count)]

    def keep(self, node: api.Member, blob: str, size: int, copies: int, sender=None) -> Ref:
        for holder in (holders := self._group(node, copies)):
            self._disks[holder.id][blob] = size
            if sender:
                self.network.note(sender.address, holder.address, "put", size)
        return Ref(blob, tuple(holder.id for holder in holders), 0, size)

    def new_receipts(self, count: int) -> list[tuple[api.Member, str, Receipt]]:
        made, packets = [], DAY_PACKETS // self._receipts
        for number in range(len(self._made), len(self._made) + count):
            node, upload = random.choice(self.workers), new_owner(self.coordinator.state.witness.commit)
            hour = start_s(DAY) // 3600 + min(23, 24 * number // self._receipts)
            cells, blob = int(packets * LEAF_CELLS_A_PACKET), f"{DAY}/{upload}.capture"
            pack = self.keep(node, f"{DAY}/{upload}.noted-00000000", cells, 3)
            whole, stripes = self.keep(node, blob, 50 * packets, 1), self._group(node, GROUP)[1:]
            for index, holder in enumerate(stripes):
                self._disks[holder.id][stripe_name(blob, index)] = whole.size // 4
            counted = HourCount(hour, packets, random.getrandbits(64), ((0, 10),), hour * 3600, hour * 3600)
            digest = random.randbytes(16)
            receipt = Receipt(
                tap=f"tap{number % 40:02}",
                name=f"{number:016}.pcap.zst",
                received_s=start_s(DAY),
                census=Census(digest, 80 * packets, digest, packets, False, hour, 0, (counted,), {}),
                leaves=(LeafEntry(hour, pack, cells, tuple(_marks(0, SPACE, cells))),),
                stored=Stored(whole, digest, tuple(holder.id for holder in stripes)),
                packs=(pack,),
                days=(DAY,),
            )
            self._made.append(receipt)
            made.append((node, upload, receipt))
        self._totals = snapshot.expected_totals(self._made)
        return made

    async def _pulse(self, me: api.Member, call: messages.PulseTeam) -> dict[str, messages.Echo]:
        """Only the relay really fetches a new bulletin. What its team would fetch is counted."""
        name, echoes = call.pulse.bulletin, {}
        if (known := self._known.get(me.id, "")) != name:
            peers = MemoryPeers(self.network, me.address, {})
            await peers.post(call.pulse.via, peer_route(GetBulletin), records.encode(GetBulletin(known)))
        size, echo = len(records.encode(call.pulse)), messages.Echo(REPORT, 0)
        for node, address in call.team.items():
            if node not in self._dead:
                known, self._known[node], echoes[node] = self._known.get(node, ""), name, echo
                if (known, name) not in self._news_sizes:
                    news = await self._free.spawn(self.leader.follower.on_get_bulletin(GetBulletin(known)))
                    self._news_sizes[known, name] = len(records.encode(news)) if known != name else 0
                self.network.note(me.address, address, "pulse", size + self._news_sizes[known, name])
                self.network.note(address, me.address, "pulse", len(records.encode(echo)))
        await asyncio.sleep(ECHO_S / 100)
        return echoes

    async def _relay(self, me: api.Member, call: messages.Relay) -> list[bytes | None]:
        replies = []
        for address, route, body in call.calls:
            node = address.removeprefix("node").removesuffix(":7000")
            answers = {
                peer_route(messages.ListFolders): [DAY],
                peer_route(messages.Inventory): self._disks[node],
                peer_route(messages.Repair): 0,
            }
            replies.append(None if node in self._dead else records.encode(answers.get(route)))
            self.network.note(me.address, address, route, len(body) + len(replies[-1] or b""))
        return replies

    async def _lead(self, me: api.Member, call: messages.Lead) -> snapshot.BandResult:
        async def dispatch(worker, order):
            encoded, node = records.encode(order), self.members[worker]
            reply = await self._free.spawn(self._add(node, order))
            self.network.note(me.address, node.address, "add", len(encoded) + len(reply))
            return records.decode(reply, Result)

        band = call.band
        result = await drive(band, dispatch, frozenset)
        if band.lo != FIRST:
            return result
        pages = {}
        for period, page in result.pages.items():  # The first band holds the totals that are checked.
            packets, fingerprint = self._totals[period]
            total = replace(_SECTION, packets=packets, fingerprint=fingerprint)
            pages[period] = Page(Summary({Section.SRC4: total, Section.DST4: total}), page.tiles)
        return replace(result, pages=pages)

    async def _add(self, node: api.Member, order) -> bytes:
        lo, hi, inputs, cells = _place(order.lo), _place(order.hi), 0, 0.0
        for piece in order.inputs:
            start, end = (0, SPACE) if ".noted" in piece.ref.blob else (_place(piece.lo), _place(piece.hi))
            share = piece.ref.size * (min(hi, end) - max(lo, start)) // (end - start)
            inputs, cells = inputs + share, cells + share * (1 if piece.covers == OLD else KEPT_SHARE)
            holder = node.id if node.id in piece.ref.holders else random.choice(piece.ref.holders)
            self.network.note(self.members[holder].address, node.address, "read", 0)
        await asyncio.sleep(inputs / CELLS_A_SECOND)
        blob, size = f"{DAY}/{order.round_id}.tile-{random.randbytes(6).hex()}-0", int(cells)
        ref = self.keep(node, blob, size, 3) if order.final else Ref(blob, (node.id,), 0, size)
        result = Result(
            tiles=(TileEntry(order.lo, order.hi, ref, size),),
            summary=Summary({Section.SRC4: _SECTION}) if order.final else None,
            marks=tuple((key, order.sample_stride) for key in _marks(lo, hi, size)),
        )
        return records.encode(result)
