"""A site that is seeded from an archive waits for the taps that the last one waited for."""

import shutil

import pytest

import hypersum
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, run, wait_for
from tests.site.archives import Site, view

FIRST, SECOND, THIRD = "2026-11-01", "2026-11-02", "2026-11-03"


def taps_of(site):
    return {tap.name: (tap.silence_s, tap.writers) for tap in site.call(api.ListTaps()) if tap.listed}


def seed(site, place):
    hypersum.open(site.store).take_back("all", source=place)
    return taps_of(site)


def test_a_seeded_site_names_the_tap_that_has_yet_to_reach_it(start_cluster, tmp_path):
    old = Site(start_cluster)
    old.call(api.SetTap("east", True, ("west",), silence_s=60, writers=4))
    old.send(FIRST, 1)  # Its tap is only heard.
    old.archive(FIRST, tmp_path)
    new = Site(lambda count, **settings: start_cluster(count, publish_after_s=0, **settings))
    new.client.upload("west", "early", Traffic(THIRD).pcap())
    told = [run("archive", "all", "--from", tmp_path, "--store", new.store).err for _ in "12"]
    assert "east, west" in told[0] and not told[1]
    assert taps_of(new) == {"east": (60, 4), "west": (60, 4)}
    new.call(api.SignOff("east", SECOND))
    new.client.upload("east", "file", Traffic(SECOND).pcap())
    wait_for(lambda: SECOND in (one.day for one in new.client.days()), "the day falls due")
    assert view(new.store, SECOND).manifests[SECOND].unsigned_taps == ("west",)


def test_the_latest_word_on_a_tap_stands_wherever_it_is_found(start_cluster, tmp_path):
    old, new, home, stale = Site(start_cluster), Site(start_cluster), tmp_path / "home", tmp_path / "stale"
    old.call(api.SetTap("east", True, ("west", "north"), writers=2))
    old.send(FIRST, 1)
    old.archive(FIRST, stale)
    go_back = old.image(tmp_path / "image")
    old.call(api.SetTap("west", False))
    old.archive(FIRST, home)
    go_back()
    old.archive(FIRST, home)
    new.call(api.SetTap("east", True, silence_s=5))
    assert seed(new, stale) == {"east": (5, 2), "west": (0, 2), "north": (0, 2)}
    new.call(api.SetTap("north", False))
    assert seed(new, home) == seed(new, stale) == {"east": (5, 2)}
    assert seed(old, home) == {"east": (0, 2), "north": (0, 2)}


@pytest.mark.parametrize("release", ["this one", "an earlier one"])
def test_an_archive_without_a_list_gives_the_taps_of_its_last_day(start_cluster, tmp_path, release):
    old, new = Site(start_cluster), Site(start_cluster)
    old.call(api.SetTap("east", True, ("west", "gone"), silence_s=60))
    old.send(FIRST, 1)
    old.call(api.SetTap("gone", False))
    old.call(api.SignOff("east", SECOND))
    old.send(SECOND, 1)
    old.call(api.SetTap("west", False))
    old.outcomes("all", tmp_path)
    if release == "this one":
        assert seed(new, tmp_path) == {"east": (60, 0)}
    else:
        shutil.rmtree(tmp_path / "taps")
        new.send(THIRD, 1)
        new.archive(THIRD, tmp_path)  # Its own list is empty.
        assert seed(new, tmp_path) == {"east": (60, 0), "west": (60, 0)}
        assert seed(old, tmp_path) == {"east": (60, 0)}


def test_a_damaged_list_is_named_holds_up_no_day_and_is_written_again(start_cluster, tmp_path):
    old, new = Site(start_cluster), Site(start_cluster)
    old.call(api.SetTap("east", True))
    cells = old.send(FIRST, 1)
    old.archive(FIRST, tmp_path)
    [path] = (tmp_path / "taps").iterdir()
    path.write_bytes(b"[]")
    assert path.name in run("archive", "all", "--from", tmp_path, "--store", new.store, code=1).err
    assert cells_of(new.store, FIRST) == cells
    old.archive(FIRST, tmp_path)
    assert seed(new, tmp_path) == {"east": (0, 0)}


def test_a_damaged_old_list_hides_no_other_and_a_check_names_it(start_cluster, tmp_path):
    old, new = Site(start_cluster), Site(start_cluster)
    old.call(api.SetTap("east", True))
    old.send(FIRST, 1)
    old.archive(FIRST, tmp_path)
    [path] = (tmp_path / "taps").iterdir()
    old.call(api.SetTap("west", True))
    old.archive(FIRST, tmp_path)
    path.write_bytes(b"[]")
    assert path.name in run("archive", "all", "--to", tmp_path, "--check", "--store", old.store, code=1).err
    assert path.name in run("archive", "all", "--from", tmp_path, "--store", new.store, code=1).err
    assert set(taps_of(new)) == {"east", "west"}


def test_more_taps_come_back_than_one_commit_holds(start_cluster, tmp_path):
    old, new, names = Site(start_cluster), Site(start_cluster), [f"t{number}" for number in range(10_100)]
    old.send(FIRST, 1)
    for at in range(0, len(names), 1000):
        old.call(api.SetTap(names[at], True, tuple(names[at + 1 : at + 1000])))
    old.archive(FIRST, tmp_path)
    assert set(seed(new, tmp_path)) == set(names)
