"""A restore finds two histories, and a day has expired into an archive in one of them or in both."""

import asyncio
from collections import Counter
from dataclasses import replace as with_fields
from itertools import permutations
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from hypersum.control.calls.delete_and_salvage import Losses
from hypersum.control.restore import merge_histories
from hypersum.control.restore.histories import FoundBatch, History, Past
from hypersum.control.restore.merge_histories import merge
from hypersum.errors import Refused
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.first_close import FirstClose
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout
from hypersum.store.index import DayIndex
from hypersum.work.intake import admit
from tests.records.model import DAYS
from tests.support.records.chains import PACKETS, chain_of
from tests.support.records.forks import join, take_in

DAY = DAYS[0]
KEPT = Day(DAY, last_version=1)


def merged(common, *days):
    """Yield the day for each order of histories that parted after commit 10."""
    shared = FoundBatch(
        "shared", 0, 10, records.encode(Lineage()), Changes({layout.day_key(DAY): records.encode(common)})
    )
    for order in permutations(days):
        pasts = (
            Past(Lineage((Witness("shared", 10),)), Witness(f"term {at}", 30)) for at in range(len(days))
        )
        found = [History({layout.day_key(DAY): records.encode(day)}, next(pasts)) for day in order]
        yield layout.days(merge([with_fields(one, batches=[shared]) for one in found], 100).entries)[DAY]


@pytest.mark.parametrize("expired_in", ["main", "side"])
def test_a_late_file_of_the_other_history_is_named_and_makes_no_small_day(expired_in):
    async def history():
        async with chain_of(200) as world:
            await world.commits.flush()
            common, ends = dict(world.catalog.entries), {}
            for name in "side", "main":
                world.catalog.entries, world.truth, world.cells = dict(common), [set()], [Counter()]
                await world.take_over()
                if name == expired_in:
                    world.index.expire(DAY, "entry")
                else:
                    await world.upload(((0, name),) * 200)
                await world.commits.flush()
                ends[name] = dict(world.catalog.entries)
            await join(world, common, ends)
            is_kept = await take_in(world, world.read)
            day = world.index.day(DAY)
            assert (day.off_site, day.receipts, day.doubtful, is_kept) == ("entry", 0, True, True)
            with pytest.raises(Refused, match="expired into an archive"):
                await admit(world.pieces.segment(PACKETS[:200], []), world.pieces, world.index.offer)

    asyncio.run(history())


@pytest.mark.parametrize("deleted", [15, 20, 25])
def test_an_expiry_outweighs_a_deletion_in_the_other_history(deleted):
    days = replace(KEPT, deleted=20, off_site="v1"), replace(KEPT, deleted=deleted)
    assert [(day.off_site, day.doubtful) for day in merged(KEPT, *days)] == [("v1", False)] * 2


@pytest.mark.parametrize(("other", "doubtful"), [(1, False), (2, True)])
def test_of_two_entries_the_later_stands_and_is_doubted_if_the_other_has_files_of_its_own(other, doubtful):
    days = (Day(DAY, last_version=n, deleted=30 - n, off_site=f"v{n}") for n in (other, 3))
    assert [(day.off_site, day.doubtful) for day in merged(KEPT, *days)] == [("v3", doubtful)] * 2


def test_the_entry_that_stands_keeps_the_digest_of_its_own_files():
    days = (
        Day(DAY, last_version=n, deleted=30 - n).after_expiry(30 - n, f"v{n}", bytes([n])) for n in (2, 3)
    )
    assert [day.off_site_files for day in merged(KEPT, *days)] == [b"\3"] * 2


def test_an_archive_that_was_given_up_after_they_parted_stays_given_up():
    gone = replace(KEPT, deleted=5, off_site="v1")
    assert [day.off_site for day in merged(gone, gone, replace(gone, off_site=""))] == [""] * 2


def test_the_sign_offs_of_a_day_that_was_given_up_do_not_come_back_from_the_other_history():
    gone = replace(KEPT, signed_off=("east",)).after_expiry(5, "v1")
    assert [day.signed_off for day in merged(gone, gone, gone.after_deletion(gone.deleted, 0))] == [()] * 2


@pytest.mark.parametrize("both_expire", [False, True])
def test_an_expiry_takes_neither_a_sign_off_nor_a_doubt_of_the_other_history(both_expire):
    told = replace(KEPT, signed_off=("east",), doubtful=True)
    for day in merged(
        KEPT, KEPT.after_expiry(20, "v1"), told.after_expiry(25, "v1") if both_expire else told
    ):
        assert (day.off_site, day.signed_off, day.doubtful, day.last_deletion) == ("v1", ("east",), True, 0)
        assert not day.lacks_files("east", 0, 0)


@pytest.mark.parametrize("deleted", [15, 25])
def test_a_deletion_in_one_history_is_not_forgotten_for_an_expiry_in_the_other(deleted):
    erased = replace(KEPT, deleted=deleted, lost={"east": (1, 5)})
    for day in merged(KEPT, KEPT.after_expiry(20, "v1"), erased):
        assert (day.last_deletion, day.lost) == (deleted, erased.lost)


def test_packets_from_before_a_withdrawal_in_the_other_history_do_not_end_it():
    resumed = KEPT.withdrawn("east", "5-a").resumed_by("east")
    assert [day.resumed for day in merged(resumed, resumed, resumed.withdrawn("east", "15-b"))] == [()] * 2
    common = replace(resumed, resumed=())
    assert [day.resumed for day in merged(common, common, resumed)] == [("east",)] * 2


def test_a_matrix_that_has_gone_on_from_an_entry_outweighs_that_entry_taken_back():
    def taken_back(receipts):
        manifest = Part(Ref(f"{DAY}/{20 + receipts}-{16 * 'a'}.manifest", (), 0, 1), bytes([receipts]))
        counts = dict.fromkeys(("receipts", "requested", "archived", "expired", "last_version"), receipts)
        snapshots = (Snapshot(manifest, receipts, receipts, 100 * receipts, 1.0),)
        day = replace(gone, off_site="", taken_from="v1", taken_version=1, taken_cutoff=1)
        return replace(day, snapshots=snapshots, expired_at=25, first_received_s=receipts, **counts)

    gone = KEPT.after_expiry(5, "v1")
    assert [day.newest.packets for day in merged(gone, taken_back(1), taken_back(2))] == [200] * 2


@pytest.mark.parametrize("is_wrong", [True, False], ids=["wrong", "given up"])
def test_an_expired_day_that_was_wrong_stays_deleted_though_the_other_history_took_it_back(is_wrong):
    gone = KEPT.after_expiry(5, "v1")
    index = DayIndex(Mock(head=Mock(commit=20)), {DAY: gone}, None)
    losses = Losses(Mock(**{"clock.now_s.return_value": 1.0}), index, None, None, None)
    asyncio.run(losses.delete(api.Delete(DAY, wrong=is_wrong, give_up=not is_wrong)))
    snapshot = Snapshot(Part(Ref(f"{DAY}/21-{16 * 'a'}.manifest", (), 0, 1), b"1"), 1, 1, 100, 1.0)
    counts = dict.fromkeys(("receipts", "requested", "archived", "expired", "taken_cutoff"), 1)
    back = replace(gone, off_site="", taken_from="v1", snapshots=(snapshot,), **counts)
    with patch.object(merge_histories, "orphan_key", wraps=merge_histories.orphan_key) as offered:
        found = [(day.receipts, day.off_site) for day in merged(gone, back, index.day(DAY))]
    assert found == [(0 if is_wrong else 1, "")] * 2
    # What came back was deleted too, so none of it is to be offered again.
    assert not is_wrong or [call.args[3] for call in offered.mock_calls] == [back.taken_cutoff] * 2


def test_a_day_that_was_deleted_and_filled_anew_outlasts_the_other_historys_expiry_of_the_old_one():
    snapshot = Snapshot(Part(Ref(f"{DAY}/21-{16 * 'a'}.manifest", (), 0, 1), b"2"), 2, 1, 100, 1.0)
    anew = replace(
        KEPT.after_deletion(15, 1.0), snapshots=(snapshot,), last_version=2, receipts=1, archived=1
    )
    days = merged(KEPT, KEPT.after_expiry(20, "v1"), anew)
    assert [(day.off_site, day.publication, day.doubtful) for day in days] == [("", snapshot, False)] * 2


# These say which receipts a day has, or what was made or is asked of them. They go where the receipts go.
OF_RECEIPTS = {
    *("receipts", "packets", "snapshots", "requested", "rebuild", "secured", "archived", "expired", "unkept"),
    *("draft", "credits", "shares", "shelved"),
}
OTHERS = {
    **dict.fromkeys(("first_received_s", "last_received_s", "requested_s", "doubted_s"), 1.0),
    **dict.fromkeys(("last_version", "deleted", "recounted_for", "rebuilt", "step", "halvings"), 2),
    **dict.fromkeys(("expired_at", "wrong_version", "taken_version", "taken_cutoff", "retractions"), 2),
    "erased": 1,
    "equals_from": 1,
    "off_site_files": b"files",
    "mended": (b"first", b"copy"),
    "resumed": ("west",),
    **dict.fromkeys(("called_off", "off_site", "taken_from"), "text"),
    "day": DAY,
    "doubtful": True,
    "unasked": True,
    "retracting": True,  # The end of the restore sets it wherever it is needed, and it harms no other day.
    "signed_off": ("east",),
    "signed_s": (("east", 7),),
    "own_taps": ("west",),
    "unlisted_senders": ("north",),
    "missed": ("south",),
    "silences": {"west": 60},
    "writers": {"west": 4},
    "withdrawals": ("west",),
    "withdrawal_ids": (("west", "3-a"),),
    "lost": {"east": (1, 5)},
    "lost_digests": {"east": 7},
    "lost_ends": {b"start": 5},
    "neighbours": (DAYS[1],),
    "first_close": FirstClose(1, 2, False, (), {}, {}),
}


def test_a_day_whose_receipts_fell_into_a_gap_keeps_every_other_field():
    known = {*OF_RECEIPTS, *OTHERS, "undecodable"}  # That one is never stored.
    assert known == set(Day.__struct_fields__), "say what a restore does with a new field"
    assert list(merged(KEPT, Day(**OTHERS, receipts=2, packets=9))) == [Day(**OTHERS)]


def test_what_either_history_knows_of_deletions_and_sign_offs_is_kept():
    first = Day(DAY, deleted=20, lost={}, neighbours=("a",), signed_off=("east",), signed_s=(("east", 7),))
    second = Day(DAY, deleted=21, lost={}, neighbours=("b",), signed_off=("west",), signed_s=(("west", 8),))
    for day in merged(KEPT, first, replace(second, first_close=OTHERS["first_close"])):
        assert (day.neighbours, dict(day.signed_s)) == (("a", "b"), {"east": 7, "west": 8})
        assert day.first_close == OTHERS["first_close"]
