"""The coordinator does nothing else during a step of an offer's judging, and is deposed if one takes long."""

import io
import sys

import numpy as np
import pytest

from hypersum.capture.pieces import count_piece
from hypersum.plan.admission import Offer, judge, judge_by_day
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Piece, pack
from tests.capture.forms import bulk

REAL_S = 1_799_000_000 + np.arange(100)


def segment(number, seconds):
    data = bulk(seconds, np.full(len(seconds), number))
    census = count_piece(io.BytesIO(data), None, last=True, on_leaf=lambda _: None, sample_stride=2**20)
    name = str(number)
    return Segment(name, "tap", name, 0, pack([Piece(0, len(data), census, ())]), path=name.encode())


def longest_step(days, files, *, lacks_half):
    """Return the most lines of Python between two yields, for a file with the times of some counted ones."""
    seconds, ledgers = np.r_[np.arange(days) * 86400, REAL_S], {}

    def offered(offer):
        parts = offer.segment.by_day()
        return offer, {name: (Day(name), ledgers.setdefault(name, Ledger()), own) for name, own in parts}

    for number in range(files):
        for name, receipt in judge(
            *offered(Offer(segment(number, seconds), separate=True)), 1
        ).receipts.items():
            ledgers[name].append(receipt)
    assert [len(ledger.receipts) for ledger in ledgers.values()] == [files] * (days + 1)
    for name in list(ledgers)[: days // 2 * lacks_half]:
        del ledgers[name]
    lines, steps, before = [0], judge_by_day(*offered(Offer(segment(files, seconds))), 1), sys.gettrace()

    def count(*_):
        lines[-1] += 1
        return count

    sys.settrace(count)
    try:
        for _ in steps:
            lines.append(0)
    finally:
        sys.settrace(before)
    return max(lines)


@pytest.mark.parametrize("lacks_half", [False, True])
def test_a_step_grows_no_faster_than_the_days_and_hardly_with_the_files_beside_it(lacks_half):
    usual = longest_step(40, 2, lacks_half=lacks_half)
    assert longest_step(160, 2, lacks_half=lacks_half) < 5 * usual
    assert longest_step(40, 16, lacks_half=lacks_half) < 2 * usual
