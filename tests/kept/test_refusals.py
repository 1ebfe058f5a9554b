"""A question that can't be answered as it was meant says so, and destroys nothing."""

import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

import hypersum
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.tap import OfTaps, _Sums
from hypersum.analysis.kept.windows import parse_sizes
from hypersum.build import build
from hypersum.errors import HypersumError, NotFound
from tests.kept.conftest import FILES, write
from tests.kept.traffic import DAY, NEXT_DAY
from tests.support.analysis.commands import run


def test_a_part_of_the_packets_never_replaces_an_earlier_result(tmp_path):
    build([write(tmp_path / "in")], store := tmp_path / "store", jobs=1)
    run(store, line := f"packets {DAY} --out {tmp_path}/evidence.pcapng")
    whole = (tmp_path / "evidence.pcapng").read_bytes()
    (tmp_path / "in/west/x.pcap").unlink()
    with pytest.raises(NotFound, match="is left as it was"):
        run(store, line)
    assert (tmp_path / "evidence.pcapng").read_bytes() == whole
    with pytest.raises(NotFound, match="may lack some"):
        run(store, f"packets {DAY} --port 7 --out {tmp_path}/part.pcapng")
    assert (tmp_path / "part.pcapng").exists()
    assert "part.pcapng may lack some" in (tmp_path / "part.pcapng.caveats.txt").read_text()


@pytest.mark.parametrize("time", ["09:01-09:02", "09:00-10:00", "09:02.5", f"{DAY}T09:01-09:02", NEXT_DAY])
def test_a_time_that_would_be_taken_for_another_is_refused(time):
    with pytest.raises(HypersumError, match=r"stretch of time|not a time|outside the selected days"):
        Conditions.parse([DAY], start=time)


@pytest.mark.parametrize(
    ("day", "start", "end"),
    [
        (DAY, "23:50", f"{NEXT_DAY}T00:02"),
        (NEXT_DAY, f"{DAY}T23:50", "00:02"),
        (DAY, f"{DAY}T18:50-05:00", f"{DAY}T19:02-05:00"),
        (NEXT_DAY, "01:50+02:00", "02:02+02:00"),
    ],
)
def test_a_stretch_across_midnight_is_whole_or_refused(folder, tmp_path, day, start, end):
    advice = f"outside the selected days: select {DAY}..{NEXT_DAY}"
    for command in "drill --by src", f"packets --out {tmp_path}/part.pcapng":
        with pytest.raises(HypersumError, match=advice):
            run(folder, f"{command} {day} --from {start} --to {end}")
    with pytest.raises(HypersumError, match=advice):
        hypersum.open(folder).day(day).drill("tap", start=start, end=end)
    assert not (tmp_path / "part.pcapng").exists()
    first, last = f"{DAY}T23:50", f"{NEXT_DAY}T00:02"
    rows = hypersum.open(folder).day(f"{DAY}..{NEXT_DAY}").drill("tap", start=first, end=last)
    expected = sum(first <= p.time < last for own in FILES.values() for p in own)
    assert sum(row["packets"] for row in rows) == expected


def test_clock_times_across_midnight_are_refused_with_what_to_select():
    with pytest.raises(HypersumError, match="across midnight in UTC, select both days"):
        Conditions.parse([DAY], start="23:50", end="00:10")


def test_a_time_of_day_keeps_its_zone():
    """Such a time has no offset until it has a date, so its text lacks one."""
    found = Conditions.parse(["2027-01-04"], start=datetime.time(14, tzinfo=ZoneInfo("America/New_York")))
    assert found == Conditions.parse(["2027-01-04"], start="19:00")


def test_a_stretch_may_end_with_its_day():
    assert Conditions.parse([DAY], end=f"{NEXT_DAY}T00:00") == Conditions.parse([DAY], end="24:00")


@pytest.mark.parametrize("time", ["11:30+02:30", f"{DAY}T04:00-05:00", "9:00:00.0", "09:00Z"])
def test_offsets_and_fractions_are_read(time):
    assert Conditions.parse([DAY], start=time) == Conditions.parse([DAY], start="9")


@pytest.mark.parametrize("name", ["port", "proto"])
def test_an_empty_list_does_not_select_every_packet(folder, name):
    with pytest.raises(HypersumError, match=f"{name} is empty"):
        hypersum.open(folder).day(DAY).drill("src", **{name: []})


@pytest.mark.usefixtures("older_days")
def test_a_tap_s_expired_captures_are_no_damage(folder, monkeypatch):
    def expired(*_):
        raise NotFound("some selected packets are in captures that have expired")

    monkeypatch.setattr(_Sums, "_hour", expired)
    monkeypatch.setattr(OfTaps, "is_kept", lambda *_: False)
    with pytest.raises(NotFound, match="no damage"):
        run(folder, f"verify {DAY} --deep --tap east")


def test_numbers_may_come_from_numpy():
    number = np.int64(17)
    assert Conditions.parse([DAY], proto=number, port=number) == Conditions.parse([DAY], proto=17, port=17)
    assert parse_sizes(number) == parse_sizes(np.array([17])) == [17]
    with pytest.raises(HypersumError, match="use ports"):
        Conditions.parse([DAY], port=53.5)
