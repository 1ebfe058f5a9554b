"""What stands between a miscount and a publication: coverage that can't overlap, and the snapshot's check."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hypersum.capture.census import HourCount
from hypersum.errors import InvariantError
from hypersum.matrix.cells import fingerprint
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import Summary
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records, snapshot
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import Ref
from hypersum.plan.task import OLD, Input, refuse_overlap
from tests.matrix.oracle import to_cells, to_chunks, transposed

REF = Ref("day/blob", ("0",), 0, 1)
A, B, C = (Section.SRC4.prefix + bytes([10, 0, 0, 1, 10, 0, 0, host]) for host in (2, 3, 4))
HOURS = {3: Counter({A: 2, B: 1}), 4: Counter({B: 1, C: 2})}


def page(by_source, by_destination=None, cuts=(FIRST, B, LAST)):
    summary = summarize(to_chunks({**by_source, **transposed(by_destination or by_source)}))
    return Page(summary, tuple(TileEntry(lo, hi, REF, 1) for lo, hi in pairwise(cuts)))


def receipt(hour, cells):
    counted = HourCount(hour, cells.total(), fingerprint(to_cells(cells, Section.SRC4)), ((0, 1),), 0, 0)
    return Receipt(VOID.segment, 0, 0, (counted,), (2,))


PAGES = {hour: page(cells) for hour, cells in HOURS.items()} | {WHOLE_DAY: page(HOURS[3] + HOURS[4])}
RECEIPTS = [receipt(hour, cells) for hour, cells in HOURS.items()]


def with_tiles(*bounds):
    return replace(PAGES[3], tiles=tuple(TileEntry(lo, hi, REF, 1) for lo, hi in bounds))


@pytest.mark.parametrize(
    ("changed", "complaint"),
    [
        pytest.param({3: with_tiles((FIRST, A), (B, LAST))}, "hour 3: .* gap", id="gap"),
        pytest.param({3: with_tiles((FIRST, B), (A, LAST))}, "hour 3: .* overlap", id="overlap"),
        pytest.param({3: with_tiles((A, LAST))}, "hour 3: .* gap", id="no start"),
        pytest.param({3: with_tiles((FIRST, C))}, "hour 3: .* gap", id="no end"),
        pytest.param({3: page(HOURS[3] + Counter({B: 1}))}, "hour 3: packets", id="double count"),
        pytest.param({3: page({A: 1, B: 2})}, "hour 3: packets", id="packet in another cell"),
        pytest.param({3: page(HOURS[3], {A: 1, B: 2})}, "hour 3: packets", id="only by destination"),
        pytest.param(
            {3: page({A: 2}), 4: page({B: 2, C: 2})}, "hour 3: packets", id="packet in another hour"
        ),
        pytest.param({3: PAGES[4], 4: PAGES[3]}, "hour 3: packets", id="hours swapped"),
        pytest.param({WHOLE_DAY: PAGES[3]}, "day: packets", id="day lacks an hour"),
        pytest.param({5: PAGES[3]}, "receipts have periods", id="hour of no receipt"),
    ],
)
def test_a_snapshot_that_does_not_add_up_is_refused(changed, complaint):
    snapshot.check("day", PAGES, RECEIPTS)
    with pytest.raises(InvariantError, match=complaint):
        snapshot.check("day", PAGES | changed, RECEIPTS)


def test_a_snapshot_that_lacks_a_receipt_is_refused():
    with pytest.raises(InvariantError, match="hour 4: packets"):
        snapshot.check("day", PAGES, [*RECEIPTS, receipt(4, Counter({A: 1}))])


@pytest.mark.parametrize("covers", [OLD, (2, 3), (3, 6), (0, 9)])
def test_pieces_that_share_a_contribution_and_a_key_are_refused(covers):
    pieces = [Input(FIRST, B, REF, OLD), Input(B, LAST, REF, OLD), Input(FIRST, LAST, REF, (1, 4))]
    refuse_overlap([*pieces, Input(A, C, REF, (4, 6))])
    with pytest.raises(InvariantError, match="twice"):
        refuse_overlap([Input(A, C, REF, covers), *pieces])


@pytest.mark.parametrize("tiles", [1, 2000])
def test_a_page_reads_back_and_a_long_one_is_compressed(tiles):
    refs = (Ref(f"2027-01-04/round.tile-{at // 4}", ("@1.0", "@1.1", "@1.2"), 0, 9) for at in range(tiles))
    page = Page(Summary(), tuple(TileEntry(b"", b"\xff", ref, 1) for ref in refs))
    assert records.unpack(packed := records.pack(page), Page) == page
    assert (len(packed) < len(records.encode(page)) / 5) == (tiles > 1)
