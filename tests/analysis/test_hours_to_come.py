"""A packet from a fast clock makes no later hour look silent."""

import pytest
from msgspec.structs import replace

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.query.taps import taps
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.periods import start_s
from tests.analysis.stores import pcap

DAY = "2027-01-04"


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """Three taps have sent everything up to 10:20."""
    folder = tmp_path_factory.mktemp("day")
    for number, tap in enumerate(["east", "north", "west"]):
        packets = [(start_s(DAY) + 6 * n, f"10.{number}.0.{n * n % 89}", "10.9.0.1", 1) for n in range(6200)]
        packets += [(start_s(DAY) + 23 * 3600 + 1800, "10.2.0.1", "10.9.0.1", 1)] * (tap == "west")
        (folder / "in" / tap).mkdir(parents=True)
        (folder / "in" / tap / "a.pcap").write_bytes(pcap(packets))
    build([folder / "in"], folder / "store", jobs=1)
    return open_source(folder / "store")


def view_at(source, monkeypatch, hours, **options):
    made = replace(source.manifest(DAY), version=0, created_s=start_s(DAY) + 3600 * hours)
    monkeypatch.setattr(source, "manifest", lambda *_, **__: made)
    return View.open(source, Selection.parse(DAY, so_far=True, **options))


@pytest.mark.parametrize("hours", [10.34, -1])
def test_nothing_is_absent_in_hours_yet_to_come(source, monkeypatch, hours):
    view = view_at(source, monkeypatch, hours)
    assert [f for f in hunt(view) if f.value < f.baseline and max(f.hours) > hours] == []
    assert [report.gaps for report in taps(view)] == [[], [], []]


def test_those_hours_are_silent_once_they_have_passed(source, monkeypatch):
    found = hunt(view_at(source, monkeypatch, 23.9))
    assert sorted(f.address for f in found if f.kind == "quiet-tap") == ["east", "north", "west"]


def test_a_tap_s_packets_and_gaps_are_those_of_the_selected_hours(source, monkeypatch):
    east, *_ = taps(view_at(source, monkeypatch, 23.9, hour="9,12-13"))
    assert (east.packets, east.gaps) == (600, [(12 * 3600, 14 * 3600)])
