"""A finding's details are those of its incident, though the host has other traffic and the taps overlap."""

import numpy as np
import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from tests.support.analysis.commands import read
from tests.support.analysis.hunts import DAYS, HOME, news
from tests.support.analysis.network import HOUR, SYN, UDP, Network, ip, times

WEB, MAIL, DOWN, SPLIT, WHOLE, RAMP, LOGIN = (f"10.0.0.{number}" for number in range(1, 8))
BOTS = ip("61.0.0.1", 6000, 257)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    net = Network()
    for net.day in DAYS[-2:]:
        net.calls(
            times(0, 24 * HOUR, 24_000), np.resize(ip("60.0.0.1", 300), 24_000), WEB, 443, sent=1, got=9
        )
        net.calls(times(0, 24 * HOUR, 288), "70.0.0.1", DOWN, 443)
        net.calls(times(0, 24 * HOUR, 24), "70.0.0.1", LOGIN, 22)
        for tap in "east", "west":
            net.calls(times(0, 24 * HOUR, 24), "70.0.0.1", f"10.1.0.{ord(tap[0])}", 443, tap=tap)
    for tap in "east", "west":  # A tap's hours lie together, so these rows must be sorted to be compared.
        net.calls(times(2 * HOUR, 2 * HOUR, 600), "64.0.0.2", "10.0.0.22", 22, tap=tap)
    net.drop(DOWN, 10 * HOUR, 16 * HOUR)
    net.calls(times(11 * HOUR, HOUR, 720), WEB, ip("63.0.0.1", 720, 65537), 23, answer=None)
    when = times(5 * HOUR, 120, 6000)
    for at, tap in enumerate(["east", "west"]):  # Each carries a half.
        for victim in SPLIT, WHOLE:
            net.packets(when[at::2], BOTS[at::2], victim, 50001, 443, SYN, tap=tap)
    net.packets(when, BOTS, WHOLE, 50001, 443, SYN)
    net.calls(7 * HOUR + 1190, "70.0.0.2", LOGIN, 22)  # A visit in the minute before the flood.
    net.packets(times(7 * HOUR + 1200, 60, 6000), BOTS, LOGIN, 123, 40000, proto=UDP)
    net.packets(times(9 * HOUR - 120, 120, 1000), BOTS[:1000], RAMP, 50001, 443, SYN)
    net.packets(times(9 * HOUR + 600, 60, 6000), BOTS, RAMP, 50001, 443, SYN)
    for ends in (MAIL, "64.0.0.1"), ("64.0.0.1", MAIL):
        net.calls(15 * HOUR, *ends, 25, sent=2000 * (ends[0] == MAIL), got=600, sizes=(1500, 60))
    return net.publish(tmp_path_factory.mktemp("details"))


@pytest.fixture(scope="module")
def found(folder):
    return {one.address: one for one in news(open_source(folder), site=HOME)}


def test_a_busy_server_that_scans_is_the_caller_and_its_visitors_are_no_part_of_it(found):
    one = found[WEB]
    assert (one.kind, one.direction, one.caller) == ("scan", "outbound", "address")
    assert (one.services, one.rate) == (["tcp/23"], 0.2)


def test_taps_that_each_saw_a_half_did_not_see_it_twice(found):
    assert found[SPLIT].taps == ["east", "west"] and "counted" not in found[SPLIT].why


def test_a_tap_that_saw_both_halves_again_did(found):
    assert "the taps east, edge and west saw the same traffic" in found[WHOLE].why
    assert "about 6,000 packets and 360,000 bytes may be counted 2 times" in found[WHOLE].why


def test_taps_are_compared_hour_by_hour(found):
    assert "east and west saw the same traffic, so about 2,400 packets and 252,000" in found["64.0.0.2"].why


def test_a_visitor_is_neither_the_caller_nor_the_start_of_a_flood_of_datagrams(found):
    assert (found[LOGIN].caller, found[LOGIN].start[11:16]) == (None, "07:20")
    assert "all its packets of hour 7 on udp/123 came from 6,000 sources" in found[LOGIN].why


def test_a_flood_that_grows_starts_in_its_first_hour(found):
    assert (found[RAMP].hours, found[RAMP].start[11:16]) == ([8, 9], "08:58")


def test_ends_that_call_each_other_are_not_said_to_lack_handshakes(found):
    assert found[MAIL].caller is None and "handshakes don't tell which end called" in found[MAIL].why


def test_the_command_of_a_silence_shows_its_hours_in_order(folder, found):
    host = read(folder, found[DOWN].command.removeprefix("hypersum "))
    assert [hour["sent"] for hour in host["hours"]] == [48] * 10 + [0] * 6 + [48] * 8


def test_a_usual_minute_is_not_claimed_of_days_that_have_lost_theirs(folder, found, monkeypatch):
    def lack(view, *columns):
        return (
            "gone"
            if columns == ("quiet minutes",) and DAYS[-1] not in view.selection.days
            else whole(view, *columns)
        )

    whole = View.lack
    monkeypatch.setattr(View, "lack", lack)
    (flood,) = (one for one in news(open_source(folder), site=HOME) if one.address == SPLIT)
    assert "on earlier days, going by the hours where minutes have gone;" in flood.why
    assert "on earlier days;" in found[SPLIT].why
