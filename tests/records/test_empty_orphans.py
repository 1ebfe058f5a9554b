"""A receipt of format 1 that added nothing has no day, so a restore has nowhere to offer it."""

import asyncio
from unittest.mock import Mock, patch

from msgspec.structs import replace

from hypersum.control.restore.reoffer import Orphans, orphan_key
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import VOID, OldDigest
from hypersum.store import layout

DAY = "2027-01-04"


def test_a_restore_passes_over_a_side_historys_old_receipt_that_added_nothing():
    segment = replace(
        VOID.segment, upload="1-a", tap="east", name="a.pcap", old=OldDigest(b"all", 9, b"head")
    )
    value = records.encode(replace(VOID, segment=segment, epoch=5))
    key = orphan_key(f"{layout.receipts_prefix(DAY)}1", value, since=0, had=0)
    with patch.object(Orphans, "_admit") as admit:
        assert asyncio.run(Orphans(Mock(), Mock(day=Day), None)._offer({key: value})) == {}
    admit.assert_not_called()
