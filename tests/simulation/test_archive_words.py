"""A restore keeps what each of its histories has noted for archives."""

from types import SimpleNamespace

import pytest

from hypersum.archive.entries import Entry
from hypersum.control.state import archive_records
from hypersum.plan import records
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.restores import FILES, publish
from tests.support.simulation.side_histories import forked, packets


async def archived(cluster):
    """Return the digest of the version that a run would now copy."""
    [day] = await cluster.ask(api.ListVersions(only=DAY))
    return day.version.snapshot.manifest.digest


async def wrong(cluster):
    [day] = await cluster.ask(api.ListVersions(only=DAY))
    return {one.digest for one in day.wrong if not one.is_undone}


async def both(first, own, other):
    """Return the cluster and the versions of each step, after one history has done `own`."""
    (cluster, fork), digests = await forked(), {}
    await fork.true_history(FILES[:1], api.SetHome(api.Home("old", "/old")))
    for name, then in ("true", fork.side_history), ("side", fork.restore):
        for step in own if name == first else other:
            if step == "archive":
                digests[name == first, len(digests)] = await archived(cluster)
            elif step == "expire":
                index = cluster.host(await cluster.coordinator()).node.election.coordinator.index
                index.expire(DAY, Entry(DAY, "ab-0", index.day(DAY).last_version, 1, 5, "cd").name)
                await cluster.ask(api.SetTap("other", listed=True))  # Its answer waits for the journal.
            else:
                await (cluster.ask(step) if isinstance(step, api.Call) else publish(cluster, [step], DAY))
        await then()
    return cluster, digests


def of(digests, is_own):
    return [digest for (own, _), digest in digests.items() if own == is_own]


@pytest.mark.parametrize("deletes", ["true", "side"])
@pytest.mark.parametrize("other", [["archive"], [FILES[1], "archive"]], ids=["unchanged", "with a late file"])
def test_a_wrong_day_stays_wrong_with_what_the_other_history_has_made_of_it(deletes, other):
    async def scenario():
        own = ["archive", api.Delete(DAY, wrong=True), FILES[2], "archive"]
        cluster, digests = await both(deletes, own, other)
        bad, right = of(digests, True)
        assert {bad, *of(digests, False)} <= await wrong(cluster) and right not in await wrong(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("deletes", ["true", "side"])
def test_a_word_on_a_later_life_is_none_on_the_first(deletes):
    async def scenario():
        own = [api.Delete(DAY, unarchived=True), FILES[2], "archive", api.Delete(DAY, wrong=True)]
        cluster, digests = await both(deletes, own, [FILES[1], "archive"])
        assert await wrong(cluster) == {*of(digests, True)}

    simulate(scenario(), 0)


@pytest.mark.parametrize("deletes", ["true", "side"])
@pytest.mark.parametrize(("corrected", "late"), [(0, 0), (0, 1), (1, 1)])
def test_a_wrong_day_does_not_stay_expired_so_its_correction_counts(deletes, corrected, late):
    async def scenario():
        own = [api.Delete(DAY, wrong=True), *FILES[2 : 2 + corrected]]
        cluster, _ = await both(deletes, own, [*FILES[1 : 1 + late], "expire"])
        await publish(cluster, FILES[3:4])
        assert await packets(cluster) == 5 + 5 * corrected and bytes.fromhex("cd") in await wrong(cluster)
        assert (await cluster.ask(api.GetDay(DAY))).doubtful == bool(late)  # It is only in a wrong version.

    simulate(scenario(), 0)


@pytest.mark.parametrize("first", ["true", "side"])
def test_a_later_deletion_names_the_versions_of_both_and_the_archives_of_both_are_known(first):
    def run_to(place):
        return api.NoteRun(place, ended=True, trouble="", was_opened=True)

    async def scenario():
        home = api.Home("new", "/new")
        own, other = (
            [FILES[1], "archive", run_to("/a"), api.SetHome(home)],
            [FILES[2], "archive", run_to("/b")],
        )
        cluster, digests = await both(first, own, other)
        await publish(cluster, [], DAY)
        await cluster.ask(api.Delete(DAY, wrong=True))
        assert {*digests.values()} <= await wrong(cluster)
        assert await cluster.ask(api.GetHome()) == home
        assert sorted(await cluster.ask(api.ListArchives())) == ["/a", "/b"]

    simulate(scenario(), 0)


def test_a_version_that_the_deleting_history_has_then_taken_back_is_not_wrong():
    def record(*steps):
        staged = {}
        term = SimpleNamespace(now_s=lambda: 5, commits=SimpleNamespace(stage=staged.update))
        versions = archive_records.Versions(term, {})
        for step in steps:
            step(versions)
        return records.encode(staged[archive_records.VERSIONS + DAY])

    first, later, empty = day_of_versions(b"1"), day_of_versions(b"1", b"2"), Day(DAY, deleted=9)
    lost = record(lambda versions: versions.give(later))
    old = record(
        lambda versions: versions.note_deleted(first, is_wrong=True),
        lambda versions: versions.take_back(empty, b"2", is_named=False),
    )
    joined = archive_records.joined_versions([(lost, later), (old, empty)], (None, first), empty)
    words = archive_records.Versions(None, {archive_records.VERSIONS + DAY: joined}).wrong(empty)
    assert {one.digest: one.is_undone for one in words} == {b"1": False, b"2": True}


def day_of_versions(*digests):
    parts = (Part(Ref("", (), 0, 0), digest) for digest in digests)
    return Day(DAY, 1, snapshots=tuple(Snapshot(part, 1, 1, 1, 0.0) for part in parts))
