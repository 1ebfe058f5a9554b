"""A few wrong times that fall in an expired day keep no file out, and count once that day is back."""

import shutil
from collections import Counter

import pytest

from hypersum.client.health import judge
from hypersum.errors import Refused
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from tests.capture import forms
from tests.client.commands import Traffic, cells_of, wait_for
from tests.site.archives import Site, is_sound, view

OLD, NEW = "2026-01-01", "2026-03-01"
STRAY = Traffic(OLD, seed=7).packets[150]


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


def in_one_second(size):
    return [(STRAY[0], frame) for _, frame in Traffic(OLD, size, 1).packets]


def expire_a_brief_file(site, place, size):
    site.client.upload("east", "brief", forms.pcap(in_one_second(size)))
    site.publish(OLD)
    site.expire(OLD, place)
    return cells_of(place, OLD)


def come_back(site, place):
    assert site.archive(OLD, place).came_back
    assert cells_of(place, OLD) == cells_of(site.store, OLD) and view(place, OLD).manifests[OLD].is_measured


def test_they_count_once_though_their_files_own_day_has_let_it_go(site, tmp_path):
    counted, stray = Traffic(OLD, seed=7).packets[150:152]
    strays = [stray] * 3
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
    come_back(site, tmp_path)
    assert cells_of(site.store, OLD) == expected and is_sound(site.store, OLD)
    site.expire(OLD, tmp_path)
    assert cells_of(tmp_path, OLD) == expected and not site.outcomes("all", tmp_path)[OLD].came_back


def test_those_that_the_day_turns_out_to_have_do_not_count_again(site, tmp_path):
    expected = expire_a_brief_file(site, tmp_path, 20)
    site.client.upload("east", "merge", with_strays(in_one_second(20)))
    come_back(site, tmp_path)
    assert cells_of(site.store, OLD) == expected and site.call(api.GetDay(OLD)).doubtful


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J463: it looks like a packet of that file")
def test_one_counts_though_it_falls_in_the_one_second_of_an_expired_file(site, tmp_path):
    expected = expire_a_brief_file(site, tmp_path, 3000)
    site.client.upload("east", "file", with_strays([STRAY]))
    come_back(site, tmp_path)
    assert cells_of(site.store, OLD) == expected + cells([STRAY])


def test_those_that_could_never_be_compared_are_acknowledged_only_on_the_senders_word(site, tmp_path):
    expected = site.send(OLD, 1, size=3000) + cells(strays := Traffic(OLD, seed=7).packets[150:153])
    site.expire(OLD, tmp_path)
    with pytest.raises(Refused, match="expired into an archive"):
        site.client.upload("tap1", "file", with_strays(strays))
    site.client.upload("tap1", "file", with_strays(strays), separate=True)
    come_back(site, tmp_path)
    assert cells_of(tmp_path, OLD) == expected and not site.call(api.GetDay(OLD)).doubtful


def test_health_shows_the_loss_of_a_file_that_only_they_need_until_it_is_sent_again(site, tmp_path):
    def is_told():
        reasons = judge(site.call(api.GetStatus(all_days=False)), [], 0)
        return any(one.kind == "lost-data" and "east/file" in one.message for one in reasons)

    def lose_captures(folder):
        for captures in list(folder.glob(f"**/blobs/{CAPTURES}")):
            shutil.rmtree(captures)

    expected = site.send(OLD, 1) + cells([STRAY])
    site.expire(OLD, tmp_path)
    site.client.upload("east", "file", with_strays([STRAY]))
    site.publish(NEW)
    site.drop_captures(NEW)
    site.restart(lose_captures)
    wait_for(is_told, "the loss")
    site.client.upload("east", "file", with_strays([STRAY]))
    wait_for(lambda: not is_told(), "its end")
    come_back(site, tmp_path)
    assert cells_of(tmp_path, OLD) == expected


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
