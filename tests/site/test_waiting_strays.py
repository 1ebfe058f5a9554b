"""A few wrong times that fall in an expired day keep no file out, and count once that day is back."""

from collections import Counter

import pytest

from hypersum.errors import Refused
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, wait_for
from tests.site.archives import Site, is_sound

OLD, NEW = "2026-01-01", "2026-03-01"


@pytest.fixture
def site(start_cluster):
    return Site(start_cluster)


def with_strays(strays, seed=0):
    traffic = Traffic(NEW, seed=seed)
    traffic.packets[150:150] = strays
    return traffic.pcap()


def cells(packets):
    traffic = Traffic(OLD, seed=7)
    return Counter(traffic.keys[traffic.packets.index(packet)] for packet in packets)


def come_back(site, place, receipts):
    assert site.outcomes("all", place)[OLD].came_back
    wait_for(lambda: (day := site.call(api.GetDay(OLD))).receipts == receipts or day.doubtful, "the strays")
    site.publish(OLD)


def test_they_count_once_though_their_files_own_day_has_let_it_go(site, tmp_path):
    counted, *strays = Traffic(OLD, seed=7).packets[150:154]
    site.client.upload("west", "before", with_strays([counted], 1))
    expected = site.send(OLD, 1, 2) + cells([counted, *strays])
    site.expire(OLD, tmp_path)
    site.client.upload("west", "before", with_strays([counted], 1))
    assert [site.client.upload("east", "file", with_strays(strays)).new_packets for _ in "12"] == [303, 0]
    site.publish(NEW)
    site.drop_captures(NEW)
    site.restart(lambda _: None)
    site.send(other := "2026-03-02", 1)
    site.drop_captures(other)  # By now, audits have swept what no day keeps.
    come_back(site, tmp_path, 4)
    assert cells_of(site.store, OLD) == expected and is_sound(site.store, OLD)
    site.expire(OLD, tmp_path)
    assert cells_of(tmp_path, OLD) == expected and not site.outcomes("all", tmp_path)[OLD].came_back


def test_those_that_the_day_turns_out_to_have_do_not_count_again(site, tmp_path):
    expected = site.send(OLD, 1, size=20)
    site.expire(OLD, tmp_path)
    site.client.upload("east", "merge", with_strays(Traffic(OLD, 20, 1).packets))
    come_back(site, tmp_path, 2)
    assert cells_of(site.store, OLD) == expected and site.call(api.GetDay(OLD)).doubtful


def test_they_go_with_a_day_that_is_given_up_and_a_file_of_that_day_is_still_refused(site, tmp_path):
    site.send(OLD, 1)
    site.expire(OLD, tmp_path)
    with pytest.raises(Refused, match="expired into an archive"):
        site.client.upload("east", "half", with_strays(Traffic(OLD, seed=7).packets))
    site.client.upload("east", "file", file := with_strays(strays := Traffic(OLD, seed=7).packets[:1]))
    site.call(api.Delete(OLD, give_up=True))
    expected = site.send(OLD, 2)
    assert cells_of(site.store, OLD) == expected
    assert site.client.upload("east", "file", file).new_packets == 1
    site.publish(OLD)
    assert cells_of(site.store, OLD) == expected + cells(strays)
