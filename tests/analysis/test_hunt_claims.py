"""`hunt` says only what packets between addresses can show: not who called, nor that a time was quiet."""

import json

import pytest

from hypersum.analysis.hunt.site import Site
from hypersum.analysis.shared.addresses import Addresses
from hypersum.periods import HOURS
from tests.analysis.stores import publish
from tests.support.analysis.commands import read, run
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, news, on_the_last_day

HOST, PEER = "10.2.0.1", "203.0.113.50"
CROWD = [(40 << 24) + 65537 * n for n in range(1000)]
EVE, DAY = "2026-06-01", "2026-06-02"


def both_ways(peers, sent, received):
    return [cells(HOST, peers, sent), cells(peers, HOST, received)]


@pytest.mark.parametrize(
    ("kind", "talks"),
    [
        ("flood", {9: both_ways(CROWD, 11, 12)}),  # It may have tried a login on each.
        ("scan", {9: [cells(HOST, CROWD, 1)]}),  # The taps may see only its answers to a flood.
        ("beacon", {hour: both_ways(PEER, 3, 3) for hour in HOURS}),  # It may refuse a prober.
        ("transfer", {9: both_ways(PEER, 9000, 9000)}),
        ("contact", {9: both_ways("192.0.2.7", 10, 10)}),  # That may be a failed login at the host.
        ("contact", {9: [cells("192.0.2.7", CROWD, 1)]}),  # Nothing of the site takes part.
    ],
)
def test_what_either_end_may_have_begun_has_no_direction(kind, talks):
    site = Site(HOME.home, watch=Addresses.parse(["192.0.2.7"]))
    (found,) = (one for one in news(on_the_last_day(talks, DAYS[-2:]), site=site) if one.kind == kind)
    assert found.direction is None
    assert "which end called" in found.why
    if found.peer:  # Its command shows both ways, and so on which side the ports are fixed.
        both = found.command.split()[4]
        assert f"--src {both} --dst {both}" in found.command and {*both.split(",")} >= {found.peer, HOST}


@pytest.mark.parametrize(
    ("talks", "direction"),
    [
        (both_ways(PEER, 70_000, 9000), "outbound"),
        (both_ways(PEER, 9000, 70_000), "inbound"),
        (both_ways("10.3.0.1", 9000, 9000), "internal"),
        ([cells("192.0.2.7", PEER, 70_000)], "external"),
        (both_ways([ip("10.64.0.0") + 257 * n for n in range(300)], 1, 1), "internal"),
    ],
)
def test_a_transfers_way_and_a_shared_side_are_known(talks, direction):
    assert [one.direction for one in news(on_the_last_day({9: talks}, DAYS[-2:]), site=HOME)] == [direction]


def test_no_findings_never_pass_for_a_quiet_time_that_is_missing(tmp_path):
    talk = {(HOST, PEER): 20, (PEER, HOST): 20}
    store = publish(tmp_path, {(day, h): talk for day in (EVE, DAY) for h in HOURS if h not in (5, 6)})
    assert run(store, f"hunt {DAY} --hour 9").stderr.endswith("no findings\n")
    assert run(store, f"host {HOST} {DAY} --hour 9").exit_code == 0
    assert [run(store, f"{line} {DAY} --hour 5").exit_code for line in ("hunt", f"host {HOST}")] == [3, 3]
    caveats = json.loads(run(store, f"hunt {DAY} --hour 5 --json").stdout)["caveats"]
    assert [(caveat["day"], caveat["kind"]) for caveat in caveats] == [(DAY, "gaps"), (EVE, "gaps")]


def test_a_first_day_has_a_short_list_with_the_strongest_of_each_kind_and_the_largest_host(tmp_path):
    traffic = {(DAY, hour): {("10.7.0.1", "10.8.0.1"): 90_000 + hour**2} for hour in HOURS}
    for n in range(8):
        traffic[DAY, n] |= {(f"10.1.{n}.1", f"20.{n}.{peer}.1"): 1 for peer in range(100 + 20 * n)}
        traffic[DAY, n] |= {(f"30.{n}.{peer}.1", f"10.2.{n}.1"): 100 + 20 * n for peer in range(20)}
        traffic[DAY, n] |= {(f"10.3.{n}.1", f"40.{n}.0.1"): 9000 * (1 + n)}
    store = publish(tmp_path, traffic)
    found = [(one["kind"], one["address"]) for one in read(store, f"hunt {DAY}")]
    kinds = {"scan": 1, "flood": 2, "transfer": 3}
    strongest = {(kind, f"10.{net}.{n}.1") for kind, net in kinds.items() for n in (6, 7)}
    assert {*found[:6]} == strongest
    assert found[6:] == [("largest", host) for host in ("10.2.0.1", "10.8.0.1", "10.7.0.1")]
    assert "no earlier day to compare with" in run(store, f"hunt {DAY}").stderr
