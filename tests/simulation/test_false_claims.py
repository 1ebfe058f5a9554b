"""At an enrolled site, one worker's unproven word halts nothing, and one disk's proof of a loss does."""

import asyncio
import time
from functools import partial
from unittest.mock import patch

import pytest
from msgspec import json
from msgspec.structs import replace

from hypersum.client import health
from hypersum.control.state import events
from hypersum.node.label import Disk
from hypersum.node.signing import Signing
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Echo, HeartbeatTeam, Join, TeamEchoes
from hypersum.protocol.witness import Witness, journal_blob, witness_of
from hypersum.store.blob_names import JOURNAL, new_owner
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head
from tests.simulation.loop import simulate
from tests.simulation.restores import Restored
from tests.support.placement.teams import enroll_in_teams_of_three
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import FILES
from tests.support.simulation.side_histories import create
from tests.support.simulation.witnesses import override, start

MADE_UP = Witness("madeup", 10**6)


async def enrolled(absent=0):
    cluster = Restored(FILES, "a" * 9, Settings(), piece_bytes=1024)
    cluster.members = cluster.members[: 9 - absent]
    enroll_in_teams_of_three()
    await cluster.start_all()
    await asyncio.sleep(2)
    return cluster


async def term_of(cluster):
    return cluster.host(await cluster.coordinator()).node.election.coordinator.term


async def status_after_restart(cluster, change=lambda: None):
    await stop(cluster, cluster.members, 5)
    change()
    await start(cluster, cluster.members)
    await asyncio.sleep(5)
    return await cluster.ask(api.GetStatus())


def claim(cluster, member, proof=None):
    follower = cluster.host(member).node.follower
    follower.memory.disk = replace(follower.memory.disk, witness=MADE_UP, proof=proof)


@pytest.mark.parametrize("proof", ["none", "its own", "another commit's", "an altered one"])
def test_a_worker_that_claims_a_commit_which_nobody_made_halts_nothing(proof):
    async def scenario():
        cluster = await enrolled()
        follower = cluster.host(liar := cluster.members[3]).node.follower
        proofs = {
            "its own": follower.signing.proof(MADE_UP),
            "another commit's": follower.memory.disk.proof,
            "an altered one": replace(follower.memory.disk.proof, witness=MADE_UP),
        }
        claim(cluster, liar, proofs.get(proof))
        await asyncio.sleep(10)
        status = await cluster.ask(api.GetStatus())
        assert not status.halted and status.roster.down == {liar.id}
        assert "unproven-loss" in [reason.kind for reason in health.judge(status, [], time.time())]
        await create(cluster, "ana")

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J309: a witness from 0.7.0 has the same label")
def test_nor_does_one_whose_key_has_never_followed_the_catalog():
    async def scenario():
        cluster = await enrolled(absent=1)
        cluster.start(liar := list(cluster.disks)[-1])
        claim(cluster, liar)
        await asyncio.sleep(10)
        assert not (await cluster.ask(api.GetStatus())).halted

    simulate(scenario(), 0)


@pytest.mark.parametrize("second", ["machine", "operator"])
def test_an_unproven_claim_halts_the_cluster_with_a_second_word(second):
    async def scenario():
        claim(cluster := await enrolled(), cluster.members[3])
        await asyncio.sleep(3)
        if second == "machine":
            claim(cluster, cluster.members[4])
        else:
            await asyncio.gather(cluster.ask(api.Restore(trust_unsigned=True)), return_exceptions=True)
        await asyncio.sleep(3)
        assert "gone backwards" in (await cluster.ask(api.GetStatus())).halted
        await override(cluster)
        await asyncio.sleep(5)
        status = await cluster.ask(api.GetStatus())
        assert not status.halted and not status.roster.down

    simulate(scenario(), 0)


def test_a_worker_cannot_have_other_nodes_make_its_claim():
    async def scenario():
        cluster = await enrolled()
        liar, *others = (cluster.host(member) for member in cluster.members[3:])
        signing = liar.node.follower.signing
        blob = journal_blob(new_owner(MADE_UP.commit), "batch", MADE_UP.term_id)
        for host in others:
            host.node.blobs.put(blob, signing.journal_blob(b"", MADE_UP))
            await cluster.on(host, host.node.follower.remember(MADE_UP, signing.proof(MADE_UP)))
        status = await status_after_restart(cluster)
        assert not status.halted and not status.roster.down

    simulate(scenario(), 0)


@pytest.mark.parametrize("sign", ["a heartbeat", "an acknowledgement", "a blob of the journal"])
def test_one_workers_proof_of_a_lost_commit_halts_the_cluster(sign):
    async def scenario():
        cluster = await enrolled()
        all_go_back = image_of(cluster, *cluster.members)
        last_kept = decode_head(cluster.stored.get(HEAD)).commit
        if sign != "a heartbeat":
            for member in cluster.members:
                cluster.host(member).node.follower.memory.note = lambda *_: None
        workers = list(cluster.disks.values())[3:]
        for file in FILES[:4]:
            await cluster.send(file)
        if sign == "a blob of the journal":
            journal = ((d, b) for d in workers for b in d.blobs if b.startswith(JOURNAL))
            disk, blob = next((d, b) for d, b in journal if witness_of(b).commit > last_kept)
            keep = partial(lambda kept: disk.swap(disk.blobs | kept), {blob: disk.blobs[blob]})
        else:
            disk = next(d for d in workers if json.decode(d.label, type=Disk).witness.commit > last_kept)
            keep = partial(setattr, disk, "label", disk.label)
        status = await status_after_restart(cluster, lambda: (all_go_back(), keep()))
        assert f"node {disk.node} saw commit" in status.halted

    simulate(scenario(), 0)


def test_so_does_a_label_from_before_proofs_however_late_its_disk_returns():
    async def scenario():
        with patch.object(Signing, "proof", lambda *_: None):
            *others, witness = (cluster := await enrolled()).members
            go_back = image_of(cluster, *others)
            await create(cluster, "ana")
            await asyncio.sleep(2)
            await stop(cluster, cluster.members, 5)
        go_back()
        await start(cluster, others)
        await create(cluster, "later")
        await start(cluster, [witness])
        assert f"node {witness.id} saw commit" in (await cluster.ask(api.GetStatus())).halted

    simulate(scenario(), 0)


@pytest.mark.parametrize("lie", ["altered", "sealed by itself", "replayed", "unchanged"])
def test_a_relay_cannot_report_for_other_nodes(lie):
    def forged(echo):
        return replace(echo, report=replace(echo.report, full=True, clock_s=echo.report.clock_s + 1e6))

    async def lying(follower, earlier, call):
        echoes = (await follower.on_heartbeat_team(replace(call, digests=()))).changed
        own = {follower.me.id: echoes.pop(follower.me.id)}
        if lie == "unchanged":
            return TeamEchoes(own, dict.fromkeys(echoes, 0.0))
        for node, (echo, digest) in echoes.items():
            false = {
                "altered": forged(echo),
                "sealed by itself": follower.signing.sealed(forged(echo), node, call.heartbeat),
                "replayed": earlier.setdefault(node, echo),
            }
            own[node] = false[lie], digest
        return TeamEchoes(own)

    async def scenario():
        term = await term_of(cluster := await enrolled())
        nodes, is_full = [cluster.host(member).node for member in cluster.members], True
        for node in nodes:
            node.follower._report = lambda own=node.follower._report: replace(own(), full=is_full)
        await asyncio.sleep(2)
        for team in term.state.layout.teams(term.state.members):
            relay = nodes[int(min(team, key=lambda node: term.state.members[node].control))]
            relay.handlers[HeartbeatTeam] = partial(lying, relay.follower, {})
        await asyncio.sleep(0.5)
        is_full = False
        await asyncio.sleep(3)
        for _ in range(20):
            await asyncio.sleep(0.5)
            assert not term.state.full and not term.state.down and abs(term.now_s() - time.time()) < 5

    simulate(scenario(), 0)


def test_one_key_has_one_vote_on_the_time_and_none_on_the_settings():
    async def scenario():
        term = await term_of(await enrolled())
        state, settings = term.state, term.state.settings
        false = {"clock_s": time.time() + 1e6, "settings": replace(settings, keep_captures_s=1)}
        for name in map("false{}".format, range(20)):
            member = replace(state.members["3"], id=name, machine=name, disk=name)
            term.handle(events.Joined(Join(member, restarted=True)))
            term.handle(events.Echoed(name, Echo(replace(state.reports["3"], disk=name, **false), 0)))
        term.handle(events.BeatEnded(3, False))
        assert abs(term.now_s() - time.time()) < 5
        assert state.settings == settings

    simulate(scenario(), 0)
