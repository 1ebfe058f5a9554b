"""Services that move, hosts that pick a new server daily, and the internet's scanners are no news."""

import numpy as np
import pytest

from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, store_of

HOST, OTHER = "10.1.0.5", "10.1.0.6"


@pytest.mark.parametrize(
    ("caller", "called", "is_news"),
    [(HOST, "198.51.100.9", False), (HOST, "198.51.101.9", True), (OTHER, "198.51.100.9", True)],
)
def test_a_service_that_moves_within_its_subnet_is_no_beacon_of_its_own_clients(caller, called, is_news):
    def traffic(day, hour):
        yield cells(*((caller, called) if day == DAYS[-1] else (HOST, "198.51.100.1")), 12)

    silent = [("change", HOST)] * (caller != HOST)
    assert named(news(store_of(traffic), site=HOME)) == [("beacon", caller, called)] * is_news + silent


@pytest.mark.parametrize("changes_at", [0, 6])
def test_a_host_that_picks_a_new_server_each_day_hides_no_other_host_s_beacon(changes_at):
    def traffic(day, hour):
        yield cells(HOST, f"198.18.{DAYS.index(day) + (hour >= changes_at)}.1", 4)
        if day == DAYS[-1] and hour >= 11:
            yield cells(OTHER, "203.0.113.7", 100 + 10 * (hour % 3))

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", OTHER, "203.0.113.7")]


@pytest.mark.parametrize(("today", "is_news"), [(3000, False), (9000, True)])
def test_an_outside_scanner_must_be_far_wider_than_any_before_it(today, is_news):
    widths = [500, 500, 3000, 500, 500, 500, 500, today]

    def traffic(day, hour):
        if hour == 9:
            yield cells(f"198.18.{(at := DAYS.index(day))}.1", ip("10.2.0.0") + np.arange(widths[at]), 1)

    assert named(news(store_of(traffic), site=HOME)) == [("scan", "198.18.7.1")] * is_news
