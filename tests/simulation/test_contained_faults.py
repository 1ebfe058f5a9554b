"""A fault stays with its caller or in its day, and a long list or a large loss ends no term."""

import asyncio
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import pytest

from hypersum.control.audit import findings
from hypersum.control.rounds.compactor import Compactor
from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.rounds.tabler import Tabler
from hypersum.control.state.tables import TOKENS
from hypersum.errors import HypersumError, InvariantError
from hypersum.plan.ledger import Ledger
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store import layout
from hypersum.store.catalog import MAX_COMMIT_KEYS
from hypersum.work import round as rounds
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.network import Records
from tests.simulation.restores import Restored
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import lose
from tests.support.simulation.restores import restored

OTHER_DAY = "2027-01-05"
FILES = [file_of(stream, start_s=0, packets=5) for stream in range(12)]
DAYS = [file_of(20 + day, start_s=86400 * day, packets=9) for day in range(1, 6)]


async def started():
    cluster = Cluster([*FILES, *DAYS], "abc", Settings(audit_every_s=1))
    await cluster.start_all()
    return cluster, cluster.host(await cluster.coordinator()).node.election.coordinator


async def term_of(cluster):
    return (await cluster.ask(api.GetStatus())).term


@pytest.mark.parametrize("place", [(Rounds, "_consider"), (Tabler, "_is_due"), (Runner, "run")], ids=str)
def test_a_day_that_keeps_failing_is_named_and_can_be_given_up_while_others_go_on(place):
    usual = getattr(*place)

    def failing(self, one, *more):
        if getattr(one.day, "day", one.day) == DAY:
            raise OverflowError("planted")
        return usual(self, one, *more)

    async def scenario():
        cluster, _ = await started()
        term = await term_of(cluster)
        cluster.judge.require = lambda *_: None  # It knows of no reason to give a day up.
        await cluster.send(DAYS[0])
        with pytest.raises(HypersumError, match=r"is known to be lost|not been counted"):
            await cluster.ask_once(api.Delete(OTHER_DAY, give_up=True))
        with patch.object(*place, failing), patch("logging.Logger.error"):
            await cluster.send(FILES[0])
            await asyncio.wait_for(cluster.publish(api.Publish, OTHER_DAY), 60)
            await asyncio.sleep(30)
            stuck, sound = (await cluster.ask(api.GetStatus())).days
            assert (
                stuck.alarm and "planted" in stuck.waiting_for and (sound.version, sound.alarm) == (1, False)
            )
            await cluster.ask(api.Delete(DAY, give_up=True))
            await asyncio.sleep(5)
            assert [day.day for day in (await cluster.ask(api.GetStatus())).days] == [OTHER_DAY]
        assert await term_of(cluster) == term

    simulate(scenario(), 0)


@pytest.mark.parametrize("kind", ["day", "receipt", "retracted", "day, and a restore"])
def test_a_record_that_cannot_be_decoded_stops_only_its_day_and_costs_it_no_blob(kind):
    key = {"receipt": layout.receipt_key(DAY, 1), "retracted": f"retracted/{DAY}/a/1"}.get(kind, f"day/{DAY}")

    async def scenario():
        cluster = Restored([*FILES, *DAYS], "abc", Settings(audit_every_s=1))
        await cluster.start_all()
        await cluster.send(FILES[0])
        await asyncio.sleep(20)
        judge = MagicMock(broken=[], tally=Counter())  # The real one would decode the record too.
        with patch.object(Records, "commit", unjudged), patch.object(cluster, "judge", judge):
            await run_on(cluster)

    def unjudged(records, *change, commit=Records.commit):
        records.on_commit = lambda _: None
        return commit(records, *change)

    async def published(cluster, day):
        goal = await cluster.ask(api.Publish(day))
        async with asyncio.timeout(60):
            while not goal.is_reached(status := await cluster.ask(api.GetDay(day, goal))):
                pass
        return status.version

    async def run_on(cluster):
        def blobs():
            names = {name for disk in cluster.disks.values() for name in disk.blobs}
            return {name for name in names if not name.startswith(("journal", OTHER_DAY))}

        leader, before = await cluster.coordinator(), blobs()
        commits = cluster.host(leader).node.election.coordinator.term.commits
        commits.stage({key: {"day": DAY, "packets": "many", "last_version": 7}})
        await cluster.ask(api.SetTap("tap", listed=True))  # Its answer waits for the journal.
        if "restore" in kind:
            await cluster.lose_the_catalog({})
            await restored(cluster)
        else:
            await cluster.crash(leader, 3)
        await cluster.send(DAYS[0])
        term = await term_of(cluster)
        await published(cluster, OTHER_DAY)
        with pytest.raises(HypersumError, match="can't be decoded"):
            await cluster.ask(api.ListReceipts(DAY))
        with suppress(InvariantError):
            await cluster.ask(api.Rebuild(DAY))
        await asyncio.sleep(40)
        stuck, sound = (await cluster.ask(api.GetStatus())).days
        assert stuck.alarm and "can't be decoded" in stuck.waiting_for
        assert (sound.version, sound.alarm) == (1, False) and before <= blobs()
        assert await term_of(cluster) == term
        await cluster.ask(api.Delete(DAY, give_up=True))
        await cluster.crash(await cluster.coordinator(), 3)
        assert (await cluster.send(FILES[0])).new_packets == 5
        assert await published(cluster, DAY) == (8 if "day" in kind else 1)

    simulate(scenario(), 0)


def test_more_taps_than_a_commit_has_keys_are_listed_in_one_term():
    async def scenario():
        cluster, coordinator = await started()
        term, taps = await term_of(cluster), [api.Tap(f"t{at}", True, 0) for at in range(MAX_COMMIT_KEYS + 1)]
        coordinator.term.handle(api.TakeTaps(tuple(taps)))
        assert len(await cluster.ask(api.ListTaps())) == len(taps) and await term_of(cluster) == term

    simulate(scenario(), 0)


def test_a_round_lists_no_more_compactions_than_fit_in_its_commit():
    async def scenario():
        _, coordinator = await started()
        one = SimpleNamespace(indexes=[0], receipt=SimpleNamespace(segment=SimpleNamespace(upload="")))
        (compactor := coordinator.rounds.compactor)._ready[DAY] = dict.fromkeys(range(4800), one)
        with (
            patch("hypersum.control.rounds.compactor.renewed", return_value=one),
            patch.object(Compactor, "_is_intact", return_value=True),
        ):
            assert 0 < len(compactor.ready(DAY, Ledger(), 1)) < MAX_COMMIT_KEYS // 2
        compactor._ready.clear()

    simulate(scenario(), 0)


def test_asking_what_is_lost_goes_through_neither_the_losses_nor_the_receipts_again():
    async def scenario():
        cluster, coordinator = await started()
        for file in FILES:
            await cluster.send(file)
        await lose(cluster, (receipts := cluster.judge.receipts(DAY))[0].segment.upload)
        redundancy, day = coordinator.janitor.redundancy, coordinator.index.day(DAY)
        redundancy.usage(day)
        with (
            patch.object(findings, "_stripes", wraps=findings._stripes) as sets,
            patch.object(Ledger, "share_out", autospec=True, side_effect=Ledger.share_out) as passes,
        ):
            assert [redundancy.is_lost(DAY, one) for one in receipts] == [True] + [False] * (len(FILES) - 1)
            assert not sets.call_count
            assert redundancy.usage(day).lost_count == 1 and not passes.call_count

    simulate(scenario(), 0)


def test_an_open_day_is_not_read_again_for_each_round_after_four_larger_days():
    async def scenario():
        cluster, _ = await started()
        for file in DAYS:
            await cluster.send(file)
            await cluster.publish(api.Publish, *file.days)
        with patch("hypersum.control.rounds.runner.read_contents", wraps=rounds.read_contents) as reads:
            await cluster.send(FILES[0])
            await asyncio.sleep(10)
            await cluster.send(FILES[1])
            await asyncio.sleep(10)
        assert cluster.judge.day(DAY).included == 2 and not reads.call_count

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="N1206: only a day's records have stand-ins")
def test_a_tokens_record_that_cannot_be_decoded_stops_no_coordinator():
    async def scenario():
        cluster, coordinator = await started()
        coordinator.term.commits.stage({f"{TOKENS}odd": "no grant"})
        await cluster.ask(api.SetTap("tap", listed=True))
        await cluster.crash(await cluster.coordinator(), 3)
        async with asyncio.timeout(120):
            await cluster.ask(api.GetStatus())

    simulate(scenario(), 0)
