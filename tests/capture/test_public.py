"""Public captures with tshark's answers, from the folder that HYPERSUM_CAPTURES names."""

import json
import os
from collections import Counter
from itertools import cycle
from pathlib import Path

import pytest

from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from hypersum.analysis.view import View
from hypersum.build import build
from hypersum.capture.files import find_captures
from hypersum.errors import Refused
from hypersum.periods import HOURS, day_of, start_s
from tests.capture.counting import Trickle, count, pairs

FOLDER = Path(os.environ.get("HYPERSUM_CAPTURES", ""))
ANSWERS = sorted(FOLDER.rglob("*.expected.json")) if FOLDER.name else []
CAPTURES = [path.with_name(path.name.removesuffix(".expected.json")) for path in ANSWERS]
REFUSED = {"usb.pcap": r"link type 288 \(USB", "wifi-radiotap.pcap": r"link type 127 \(802.11"}
READABLE = [path for path in CAPTURES if path.name not in REFUSED]

pytestmark = pytest.mark.skipif(not FOLDER.name, reason="HYPERSUM_CAPTURES is not set")


def check(path, cells):
    """`cells` maps (epoch hour, source, destination) to packets."""
    expected = json.loads(Path(f"{path}.expected.json").read_text())
    addressed, hours = Counter(), Counter()
    for (hour, src, dst), packets in cells.items():
        hours[f"{day_of(hour)}T{hour % 24:02}"] += packets
        if src != "unaddressed":
            addressed[src, dst] += packets
    assert addressed == {(src, dst): packets for src, dst, packets in expected["cells"]}
    assert hours.total() == expected["packets"] == addressed.total() + expected["unaddressed"]
    # Untimed packets join an hour that timed ones have.
    assert hours.keys() == expected["hours"].keys()
    assert hours >= Counter(expected["hours"])
    assert (hours - Counter(expected["hours"])).total() == expected["untimed"]
    return expected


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
