"""Public captures with tshark's answers, from the folder that HYPERSUM_CAPTURES names."""

from collections import Counter
from itertools import cycle

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import Refused
from hypersum.periods import HOURS, start_s
from hypersum.tap.disk.listing import find_captures
from tests.capture.counting import Trickle, count, pairs
from tests.support.capture.public import ANSWERS, CAPTURES, FOLDER, READABLE, REFUSED, check

pytestmark = pytest.mark.skipif(not FOLDER.name, reason="HYPERSUM_CAPTURES is not set")


def test_the_folder_has_captures_and_all_are_found():
    captures, skipped = find_captures([CAPTURES[0].parent])
    assert sorted(captures) == sorted(CAPTURES)
    assert sorted(path for path, _ in skipped) == ANSWERS


@pytest.mark.parametrize("path", READABLE, ids=lambda path: path.name)
def test_counts_match(path):
    with path.open("rb") as file:
        counted = count(file)
    assert counted.census.cut_short == check(path, counted.cells)["cut_short"]
    assert count(Trickle(path.read_bytes(), cycle([1, 7, 50, 3, 900])), threads=2) == counted


@pytest.mark.parametrize("path", sorted(set(CAPTURES) - set(READABLE)), ids=lambda path: path.name)
def test_other_links_are_refused_by_name_and_number(path):
    with pytest.raises(Refused, match=REFUSED[path.name]):
        count(path.read_bytes())


@pytest.mark.parametrize("path", READABLE, ids=lambda path: path.name)
def test_build_publishes_the_same_counts(path, tmp_path):
    acks = []
    result = build([path], tmp_path, jobs=1, on_file=acks.append)
    cells = Counter()
    for day in result.days:
        for hour in HOURS:
            view = View.open(open_source(tmp_path), Selection.parse(day.day, hour=str(hour)))
            for chunk in view.cells():
                cells.update({(start_s(day.day) // 3600 + hour, *key): n for key, n in pairs(chunk)})
    assert [ack.cut_short for ack in acks] == [check(path, cells)["cut_short"]]
