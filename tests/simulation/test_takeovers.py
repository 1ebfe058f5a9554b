"""A change of coordinator waits once for each thing that is silent, and no longer. All times are virtual."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from hypersum.capture.census import ONLY_PACKETS
from hypersum.control import ready_lists
from hypersum.control.election import GONE_STALE_S
from hypersum.control.nodes.heartbeat import SLOW_HEARTBEAT_S
from hypersum.control.nodes.pulse import SETTLING_S
from hypersum.control.state.slowness import PROBING_S
from hypersum.etcd.absence import KNOCK_S
from hypersum.node.ingest import Ingest
from hypersum.node.recounting import LOOK_S, NodePieces
from hypersum.node.relay import GREETING_S
from hypersum.node.sending import STALL_S
from hypersum.node.storage import Storage
from hypersum.node.team_heartbeats import ECHO_S
from hypersum.plan import bands
from hypersum.plan.receipt import Recount
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Heartbeat
from hypersum.protocol.uploads import OpenUpload
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits
from tests.rounds.memory import SteadyLoop
from tests.simulation.captures import file_of
from tests.simulation.judge import now_s
from tests.simulation.loop import DAY, simulate
from tests.simulation.network import MemoryCatalog
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.links import coordinators, links, started, until


@pytest.fixture
def large_heartbeats():
    with (
        patch("hypersum.control.nodes.heartbeat.ECHOES_A_SECOND", 1),
        patch.object(bands.teams_of, "__defaults__", (6,)),
    ):
        yield


async def replace_coordinator(cluster, gone, *, silent=True):
    """Return the next one as soon as it has loaded."""
    for member in gone:
        cluster.host(member).kill(silent=silent)
    await until(lambda: coordinators(cluster).keys() - gone, 20)
    [successor] = coordinators(cluster).keys() - gone
    return coordinators(cluster)[successor]


@pytest.mark.parametrize("silent", [False, True])
def test_a_standby_does_not_wait_for_a_heartbeat_to_be_late(large_heartbeats, silent):
    async def scenario():
        cluster = await started(6)
        [first] = coordinators(cluster)
        follower = next(cluster.host(m).node.follower for m in cluster.members if m != first)
        beat = follower.heartbeat
        await until(lambda: follower.heartbeat is not beat, 5)
        began_s = now_s()
        await replace_coordinator(cluster, {first}, silent=silent)
        assert GONE_STALE_S / 2 < now_s() - began_s < SLOW_HEARTBEAT_S + GONE_STALE_S

    simulate(scenario(), 0)


def test_a_coordinator_that_one_standby_cannot_reach_keeps_its_term(large_heartbeats):
    async def scenario():
        cluster = await started(6)
        [first] = before = coordinators(cluster)
        standby = next(member for member in cluster.members if member != first)
        cluster.network.cut |= links([standby], [first]) | links([first], [standby])
        await asyncio.sleep(60)
        assert coordinators(cluster) == before

    simulate(scenario(), 0)


def test_a_new_term_reads_the_catalog_once_and_no_node_works_out_its_layout_again():
    async def read(catalog, prefix, read=MemoryCatalog.read):
        prefixes.extend([prefix] * (catalog in winners and prefix != HEAD))
        return await read(catalog, prefix)

    async def take_over(catalog, *rest, take_over=Commits.take_over):
        commits = await take_over(catalog, *rest)
        winners.append(catalog)
        return commits

    async def scenario():
        cluster = await started(6)
        follower = cluster.host(cluster.members[-1]).node.follower
        layout, term_id = follower.layout, follower.term_id
        with patch.object(MemoryCatalog, "read", read), patch.object(Commits, "take_over", take_over):
            coordinator = await replace_coordinator(cluster, set(coordinators(cluster)))
        assert winners and not prefixes and len(coordinator.state.members) == 6
        await until(lambda: follower.term_id != term_id, 5)
        assert follower.layout is layout

    prefixes, winners = [], []
    simulate(scenario(), 0)


def test_the_first_heartbeat_does_not_wait_for_the_relays_of_a_silent_zone(large_heartbeats):
    async def scenario():
        cluster = await started(18)
        [first] = coordinators(cluster)
        layout = coordinators(cluster)[first].state.layout
        zone = {member for member in cluster.members if member.zone == first.zone}
        relays = {cluster.host(member).node.follower.heartbeat.via for member in cluster.members}
        assert layout.has_relays and relays & {member.address for member in zone}
        coordinator = await replace_coordinator(cluster, zone)
        began_s = now_s()
        await until(lambda: coordinator.heartbeats.beats, 20)
        assert now_s() - began_s < ECHO_S + 2 * GREETING_S
        assert coordinator.state.quiet | coordinator.state.down == {member.id for member in zone}
        assert not await cluster.ask(api.ListDays())

    simulate(scenario(), 0)


@pytest.mark.parametrize("silent", [False, True])
def test_a_new_term_answers_only_once_its_own_node_knows_whom_not_to_call(large_heartbeats, silent):
    async def scenario():
        cluster = await started(18)
        [first], worker = coordinators(cluster), cluster.members[-1]
        coordinator = await replace_coordinator(cluster, {first, worker}, silent=silent)
        began_s, follower = now_s(), coordinator.term.follower
        await cluster.host(cluster.members[int(follower.me.id)]).process.spawn(
            coordinator.answer(api.GetStamp())
        )
        assert worker.id in follower.asked_last
        assert now_s() - began_s < ECHO_S * silent + 2 * GREETING_S

    simulate(scenario(), 0)


def test_the_nodes_go_on_standing_back_while_a_new_term_opens(large_heartbeats):
    async def scenario():
        cluster = await started(18)
        [(first, coordinator)], follower = (
            coordinators(cluster).items(),
            cluster.host(cluster.members[5]).node.follower,
        )
        upload = OpenUpload("tap", (4,), nonce=b"large")
        await cluster.on(host := cluster.host(first), host.node.ingest.open(upload, b""))
        await until(lambda: follower.stands_back, 5)
        await asyncio.sleep(SLOW_HEARTBEAT_S)
        replacing = asyncio.ensure_future(replace_coordinator(cluster, {first, cluster.members[-1]}))
        while not replacing.done() or replacing.result().heartbeats.beats < 3:
            assert follower.stands_back
            await asyncio.sleep(0.01)
        assert follower.term_id != coordinator.term.witness.term_id

    simulate(scenario(), 0)


def test_a_copy_goes_to_a_spare_as_soon_as_its_node_has_missed_a_heartbeat():
    async def scenario():
        cluster = await started(6)
        node, silent, spare = cluster.host(cluster.members[3]).node, *cluster.members[4:]
        cluster.dropped |= links([node.me], [silent])
        slots = {"silent": silent, "spare": spare}
        copying = node.storage.copier.spread("2027-01-04/1-a.tile", b"tile", slots, count=1, zone_limit=1)
        copying, began_s = cluster.host(node.me).process.spawn(copying), now_s()
        await asyncio.sleep(0.1)
        node.peers.quiet = frozenset([silent.address])
        assert await copying == ["spare"] and now_s() - began_s < STALL_S / 2

    simulate(scenario(), 0)


def delay_calls_to(cluster, member, callers):
    """As a link does that is full. Its commits go on, since its own etcd member leads."""

    def request(sender, address, *rest, request=cluster.network.request):
        inbox, hang_up = request(sender, address, *rest)
        if address == member.address and sender in {caller.address for caller in callers}:
            inbox.get = partial(get_late, inbox)
        return inbox, hang_up

    async def get_late(inbox):
        del inbox.get  # Only a reply's first part waits.
        await asyncio.sleep(0.6)
        return await inbox.get()

    cluster.network.request = request


@pytest.mark.parametrize("fault", ["its link", "its loop", "the standbys' way to it"])
def test_a_coordinator_that_commits_goes_only_if_its_machine_is_late_for_all(fault):
    async def knock(_):
        return await asyncio.sleep(KNOCK_S, fault != "its loop")

    async def scenario():
        cluster = await started(9)
        [first] = before = coordinators(cluster)
        standbys = [member for member in cluster.members[:3] if member != first]
        for standby in standbys:
            pulse = cluster.host(standby).node.election.pulse
            pulse._knock, pulse.take_lead_from = knock, lambda node: asyncio.sleep(0, relieved.add(node))
        delay_calls_to(cluster, first, standbys if fault == "the standbys' way to it" else cluster.members)
        await asyncio.sleep(3 if fault == "its link" else 60)
        assert (coordinators(cluster).keys() <= {*standbys}) == (fault == "its link")
        assert (len(coordinators(cluster)), relieved) == (
            1,
            {first.id} - {m.id for m in coordinators(cluster)},
        )
        assert fault == "its link" or coordinators(cluster) == before
        [state] = (coordinator.state for coordinator in coordinators(cluster).values())
        await until(lambda: first.id not in state.down, 5)
        assert set(state.slow) == relieved  # It has no probes, so nothing else says so.
        await until(lambda: not state.slow, PROBING_S + 2)

    relieved = set()
    simulate(scenario(), 0)


def test_a_load_that_follows_the_coordinator_does_not_depose_each_in_turn():
    def request(sender, address, *rest):
        inbox, hang_up = real(sender, address, *rest)
        if address in {member.address for member in coordinators(cluster)}:
            inbox.get = partial(get_late, inbox)
        return inbox, hang_up

    async def get_late(inbox):
        del inbox.get
        await asyncio.sleep(0.6)
        return await inbox.get()

    async def scenario():
        nonlocal cluster, real
        cluster = await started(9)
        [first] = coordinators(cluster).values()
        for member in cluster.members[:3]:
            cluster.host(member).node.election.pulse._knock = lambda _: asyncio.sleep(KNOCK_S, True)
        real, cluster.network.request = cluster.network.request, request
        await asyncio.sleep(SETTLING_S)
        [last] = coordinators(cluster).values()
        assert 0 < last.term.commits.head.term - first.term.commits.head.term <= 3  # One for each standby.

    cluster = real = None
    simulate(scenario(), 0)


def test_a_recount_that_overtakes_the_news_of_a_silent_holder_does_not_call_it():
    async def read():
        return chunks.pop() if chunks else b""

    async def scenario():
        cluster = Cluster([file], "abc" * 12, Settings(), piece_bytes=len(file.data) // 4)
        await cluster.start_all()
        [(first, coordinator)] = coordinators(cluster).items()
        host = cluster.host(first)
        cluster.judge.sent[file.name].add(file.data)
        await cluster.on(host, host.node.ingest.upload(file.tap, file.name, read, len(file.data)))
        segment = cluster.judge.receipts(DAY)[0].segment
        holder = cluster.members[int(segment.pieces[0].leaves[0].ref.holders[0])]
        for member in cluster.members[3:]:
            handlers = cluster.host(member).node.handlers
            handlers[Heartbeat] = partial(answer_late, handlers[Heartbeat])
        cluster.host(holder).kill(silent=True)
        while holder.id not in coordinator.term.follower.quiet:
            await asyncio.sleep(0.001)
        began_s = now_s()
        [piece] = await cluster.on(host, host.node.pieces.count([Recount(segment, 0)], f"{DAY}/1-again"))
        assert piece.census.end == segment.pieces[0].census.end and now_s() - began_s < LOOK_S

    async def answer_late(answer, beat):
        await asyncio.sleep(0.1)
        return await answer(beat)

    file = file_of(0, start_s=0, packets=100)
    chunks = [file.data]
    simulate(scenario(), 0, SteadyLoop())


def test_a_silent_nodes_leaves_are_made_again_before_their_round_begins_and_only_once():
    async def count(pieces, jobs, prefix, count=NodePieces.count):
        counted.extend(job.index for job in jobs if job.kinds == ONLY_PACKETS)
        return await count(pieces, jobs, prefix)

    async def offer_late(ingest, offer, *rest, offer_now=Ingest._offer):
        holder = offer.segment.pieces[1].leaves[0].ref.holders[0]
        pieces = enumerate(offer.segment.pieces)
        lost.extend(at for at, piece in pieces if piece.leaves and piece.leaves[0].ref.holders == (holder,))
        cluster.host(cluster.members[int(holder)]).kill(silent=True)
        await until(lambda: holder in coordinator.state.quiet, 5)
        return await offer_now(ingest, offer, *rest)

    async def read():
        return chunks.pop() if chunks else b""

    async def scenario():
        nonlocal cluster, coordinator
        cluster = Cluster([file], "abc" * 12, Settings(), piece_bytes=len(file.data) // 4)
        await cluster.start_all()
        [(first, coordinator)] = coordinators(cluster).items()
        sender = cluster.host(first)
        cluster.judge.sent[file.name].add(file.data)
        with patch.object(Ingest, "_offer", offer_late), patch.object(NodePieces, "count", count):
            upload = sender.node.ingest.upload
            await cluster.on(sender, upload(file.tap, file.name, read, len(file.data)))
            await asyncio.sleep(0.1)
            assert lost and counted == lost and not coordinator.rounds.is_running(DAY)
            await cluster.publish(api.Publish, DAY)
        assert counted == lost and (await cluster.ask(api.GetDay(DAY))).packets == 100

    cluster = coordinator = None
    file = file_of(0, start_s=0, packets=100)
    counted, lost, chunks = [], [], [file.data]
    simulate(scenario(), 0)


def test_a_new_term_fetches_only_the_lists_of_receipts_that_its_standby_has_not_seen():
    async def part(storage, part, read=Storage.part):
        if storage.follower.me.control and ".receipts-" in part.ref.blob:
            fetched.append((storage.follower.me.id, part.digest))
        return await read(storage, part)

    async def scenario():
        cluster = await started(18, files, tile_cells=16, fan_in=3)
        for file in files:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(3 * ready_lists.EVERY_S)
        [(first, coordinator)] = coordinators(cluster).items()
        assert coordinator.index.day(DAY).archived == len(files)
        followed = [pair for pair in fetched if pair[0] != first.id]
        assert len({node for node, _ in followed}) == 2 and len(set(followed)) == len(followed)
        fetched.clear()
        ledger = await (await replace_coordinator(cluster, {first})).index.ledger(DAY)
        assert ledger.receipts == (await coordinator.index.ledger(DAY)).receipts and not fetched

    files, fetched = [file_of(stream, start_s=100 * stream, packets=40) for stream in range(4)], []
    with patch("hypersum.store.index.ARCHIVE_RECEIPTS", 1), patch.object(Storage, "part", part):
        simulate(scenario(), 0)
