"""A cluster of three publishes with a node off, and the day's receipts stay on all three."""

import asyncio
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store import index, layout
from hypersum.store.catalog import MAX_COMMIT_BYTES
from hypersum.store.commits import Commits
from tests.simulation.captures import File, file_of, spliced
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.rounds.stored_table import table_in
from tests.support.simulation.days import is_readable
from tests.support.simulation.few_copies import restart_all, stop_the_third
from tests.support.simulation.lost_data import FILES, failing_rounds, lose_the_last_file
from tests.support.simulation.tables import failing_steps, recounts


async def published_without_a_node():
    cluster = Cluster(FILES, "abc", Settings(audit_every_s=1, keep_snapshots_s=0, keep_versions_s=0))
    await cluster.start_all()
    for file in FILES:
        await cluster.send(file)
    while cluster.judge.day(DAY).archived < len(FILES):
        await asyncio.sleep(1)
    await stop_the_third(cluster)
    for kind in api.Publish, api.Rebuild:
        await asyncio.wait_for(cluster.publish(kind, DAY), 30)
    await asyncio.sleep(30)
    return cluster


def test_a_version_with_two_copies_is_made_again_after_both_are_lost(monkeypatch):
    async def scenario():
        cluster = await published_without_a_node()
        restart_all(cluster, loses_both=True)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert is_readable(cluster) and cluster.judge.covered(DAY) == FILES and not cluster.judge.broken

    monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    simulate(scenario(), 0)


def test_the_snapshot_that_lists_the_receipts_goes_once_the_version_has_all_its_copies(monkeypatch):
    async def scenario():
        cluster = await published_without_a_node()
        assert [snapshot.version for snapshot in cluster.judge.day(DAY).snapshots] == [0, 2]
        cluster.start(cluster.members[2])
        await asyncio.sleep(30)
        assert len(cluster.judge.day(DAY).snapshots) == 1 and not cluster.judge.at_risk()

    monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    simulate(scenario(), 0)


@pytest.mark.parametrize("loses_both", [False, True])
def test_a_day_whose_captures_have_expired_publishes_a_late_file_with_a_node_off(loses_both):
    async def scenario():
        cluster = Cluster(FILES, "abc", Settings(audit_every_s=1, keep_snapshots_s=0, keep_versions_s=0))
        await cluster.start_all()
        await cluster.send(FILES[0])
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        with failing_rounds():
            await cluster.send(FILES[1])
            await stop_the_third(cluster)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        await asyncio.sleep(30)
        assert [snapshot.version for snapshot in cluster.judge.day(DAY).snapshots] == [1, 2]
        for member in cluster.members[:2] if loses_both else ():
            cluster.host(member).kill(silent=False)
            cluster.disks[member].lose(DAY, "captures")
            cluster.start(member)
        cluster.start(cluster.members[2])
        await asyncio.sleep(90)
        assert [snapshot.version for snapshot in cluster.judge.day(DAY).snapshots] == [2 + loses_both]
        assert is_readable(cluster) and cluster.judge.covered(DAY) == FILES[:2]
        assert not cluster.judge.broken and not cluster.judge.at_risk()

    simulate(scenario(), 0)


def alike_files(early_tap="tap0"):
    """Return a short copy, tap1's file that begins like it, and tap0's whole file. Both have 60."""
    own, other = (file_of(stream, start_s=0, packets=60, cells=5) for stream in range(2))
    other = spliced(own, 20, other)
    return File(early_tap, own.packets[:20]), File("tap1", other.packets[:60]), File("tap0", own.packets)


def assert_each_tap_has_its_own(cluster):
    judge, newest = cluster.judge, cluster.judge.day(DAY).newest
    taps = records.decode_manifest(judge._read(newest.manifest.ref), newest.manifest.ref).taps
    assert [sum(taps[tap].packets) for tap in ("tap0", "tap1")] == [60, 60]
    listed = next(records.each_listed(judge._read(judge.lists_of(newest)[0])))
    assert listed.tap == "tap1" and (newest.left_out or judge.receipts(DAY)[0].tap == "tap1")
    assert not judge.broken


@pytest.mark.parametrize("loses_both", [False, True])
@pytest.mark.parametrize("early_copy", ["new", "archived", "expired", "tap1's"])
def test_a_day_whose_taps_files_begin_alike_publishes_with_a_node_off(monkeypatch, early_copy, loses_both):
    async def scenario():
        *early, whole = alike_files("tap1" if early_copy == "tap1's" else "tap0")
        late = [File("late", file_of(stream, start_s=0, packets=5).packets) for stream in (5, 6)]
        await (cluster := Cluster([*early, whole, *late], "abc", Settings(audit_every_s=1))).start_all()
        with failing_rounds():
            for file in early:
                await cluster.send(file)
        if early_copy in ("archived", "expired"):
            await cluster.publish(api.Publish, DAY)
        if early_copy == "expired":
            await cluster.ask(api.Delete(DAY, captures_only=True))
        with failing_rounds():
            await cluster.send(whole)
            await stop_the_third(cluster)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert_each_tap_has_its_own(cluster)
        restart_all(cluster, loses_both)
        for file in late:
            await cluster.send(file)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
            assert_each_tap_has_its_own(cluster)
            await asyncio.wait_for(cluster.all_copies_are_back(), 90)
        assert not cluster.judge.day(DAY).credits

    if early_copy == "archived":
        monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    simulate(scenario(), 0)


async def whole_table(cluster):
    """Return each tap's packets in the day's table, once that has all its receipts."""
    async with asyncio.timeout(120):
        while not (newest := cluster.judge.day(DAY).newest).is_whole:
            await asyncio.sleep(1)
    found = Counter()
    for key, values in table_in(newest.table.root, cluster.judge._read)[0].items():
        found[key.tap] += values.packets
    return found


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("state", ["open", "published", "expired"])
def test_the_table_follows_a_credit_and_reads_only_the_file_that_moved_it(monkeypatch, state, is_killed):
    async def scenario():
        *early, whole = alike_files()
        other, late = (File(tap, file_of(n, start_s=0, packets=5).packets) for n, tap in enumerate("xy", 5))
        cluster = Cluster([*early, other, whole, late], "abc", Settings(audit_every_s=1))
        await cluster.start_all()
        for file in early:
            await cluster.send(file)
        await (asyncio.sleep(60) if state == "open" else cluster.publish(api.Publish, DAY))
        assert await whole_table(cluster) == {"tap0": 20, "tap1": 40}
        if state == "expired":
            await cluster.ask(api.Delete(DAY, captures_only=True))
        with failing_steps():
            for file in other, whole:
                await cluster.send(file)
            await (asyncio.sleep(60) if state == "open" else cluster.publish(api.Publish, DAY))
            if is_killed:
                restart_all(cluster, loses_both=False)
        with recounts() as counted:
            assert await whole_table(cluster) == {"tap0": 60, "tap1": 60, "x": 5}
            await cluster.send(late)
            await cluster.publish(api.Publish, DAY)
            assert await whole_table(cluster) == {"tap0": 60, "tap1": 60, "x": 5, "y": 5}
        assert_each_tap_has_its_own(cluster)
        assert is_killed or len(counted) == 2

    monkeypatch.setattr("hypersum.control.rounds.tabler.step_of", lambda *_: 1)  # It would stop short of it.
    simulate(scenario(), 0)


def test_each_tap_has_its_own_packets_after_a_salvage_if_their_files_begin_alike():
    async def scenario():
        files = [*alike_files(), File("late", file_of(5, start_s=0, packets=5).packets)]
        await (cluster := Cluster(files, "abc", Settings(audit_every_s=1))).start_all()
        with failing_rounds():
            for file in files:
                await cluster.send(file)
            await lose_the_last_file(cluster)
        await cluster.ask(api.Salvage(DAY))
        assert_each_tap_has_its_own(cluster)
        await cluster.send(files[-1])
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert_each_tap_has_its_own(cluster)

    simulate(scenario(), 0)


async def without_an_early_copy_and_a_node(late):
    short, _, whole = alike_files()
    settings = Settings(audit_every_s=1, give_up_node_s=20)  # Until then the copy may be on the silent node.
    await (cluster := Cluster([short, whole, late], "abc", settings)).start_all()
    with failing_rounds():
        for file in short, whole:
            await cluster.send(file)
        cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(10)
        await stop_the_third(cluster)
    with suppress(TimeoutError):
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
    return cluster


@pytest.mark.parametrize("loses_both", [False, True])
def test_a_day_whose_early_copy_is_lost_publishes_with_a_node_off(monkeypatch, loses_both):
    async def scenario():
        late = File("late", file_of(5, start_s=0, packets=5).packets)
        judge = (cluster := await without_an_early_copy_and_a_node(late)).judge
        assert judge.day(DAY).publication and [r.packets for r in judge.receipts(DAY)] == [0, 60]
        restart_all(cluster, loses_both)
        await cluster.send(late)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert [r.packets for r in judge.receipts(DAY)] == [0, 60, 5] and is_readable(cluster)
        assert judge.day(DAY).packets == judge.day(DAY).publication.packets == 65 and not judge.broken
        await asyncio.sleep(30)
        assert not list(cluster.stored.under(layout.shares_prefix(DAY)))

    monkeypatch.setattr(layout, "SHARES_A_KEY", 1)
    simulate(scenario(), 0)


def test_shares_that_have_had_all_their_copies_hold_up_no_later_round():
    async def scenario():
        late = File("late", file_of(5, start_s=0, packets=5).packets)
        judge = (cluster := await without_an_early_copy_and_a_node(late)).judge
        cluster.start(cluster.members[2])
        await asyncio.sleep(30)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        with failing_rounds():
            await cluster.send(late)
            await stop_the_third(cluster)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert [r.packets for r in judge.receipts(DAY)] == [0, 60, 5] and is_readable(cluster)

    simulate(scenario(), 0)


def test_a_snapshot_with_two_copies_can_change_the_shares_of_any_number_of_receipts(monkeypatch):
    async def scenario():
        judge = (await published_without_a_node()).judge
        found.append((judge.day(DAY).newest, judge.receipts(DAY)[0]))

    monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    found, count = [], 20_000
    simulate(scenario(), 0)
    [(snapshot, old)] = found
    snapshot, new = replace(snapshot, version=1, cutoff=count), replace(old, rules=(99,))
    commits = Commits(None, None)
    days = index.DayIndex(commits, {DAY: Day(DAY, receipts=count)}, None)
    days._ledgers[DAY] = SimpleNamespace(receipts=[old] * count)
    assert snapshot.weak and not days.archives(DAY, snapshot, [new] * count)
    days.point(DAY, snapshot, [new] * count)

    catalog = Changes(
        dict.fromkeys((layout.receipt_key(DAY, n + 1) for n in range(count)), records.encode(old))
    )
    for at, (encoded, deletes, shared) in enumerate(staged := commits._staged, 1):
        puts = encoded | {key: records.encode(value) for key, value in shared.items()}
        assert sum(map(len, puts.values())) < MAX_COMMIT_BYTES // 100
        assert (layout.day_key(DAY) in puts) == (at == len(staged))  # So a crash before it changes nothing.
        catalog = catalog.then(Changes(puts, tuple(deletes)))
    receipts = layout.each_receipt(layout.days(catalog.puts)[DAY], [], catalog.puts)
    assert [receipt.rules for receipt in receipts] == [new.rules] * count
