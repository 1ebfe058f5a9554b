"""A restore finds two histories, of which one has corrected a day that has expired."""

import asyncio
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from hypersum.control.calls.delete_and_salvage import Losses
from hypersum.control.restore import merge_histories
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.store.index import DayIndex
from tests.records.test_merged_expiry import DAY, KEPT, merged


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
