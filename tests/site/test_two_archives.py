"""Each archive names its own branches, so only a day's files tell which entries of two are alike."""

import itertools
from contextlib import nullcontext
from unittest.mock import patch

import pytest

from hypersum.archive.reading import Archive
from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.client.commands import cells_of
from tests.site.archives import Site, view
from tests.support.site.archive_damage import bytes_in

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


@pytest.fixture
def day():
    return f"2026-07-{next(NUMBERS):02}"


def lives_in(place, day):
    return [cells_of(f"{place}#{entry.life}", day) for entry in Archive(place).newest(day)]


@pytest.mark.parametrize("home_has_it", [True, False])
def test_a_day_from_a_second_archive_hides_no_life_that_it_lacks(site, day, tmp_path, home_has_it):
    home, second = tmp_path / "home", tmp_path / "second"
    first = site.send(day, 1)
    go_back = site.image(tmp_path / "image")
    larger = first + site.send(day, 2, size=2000)
    site.archive(day, home)
    go_back()
    own = first + site.send(day, 3) + site.send(day, 4)
    for place in second, *[home] * home_has_it:
        site.archive(day, place)
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, second)
    site.archive(day, home)
    assert lives_in(home, day) == [larger, own]


def fork_with_equal_totals(site, day, folder):
    """Return the cells of two versions 2, of which `second` has one. The cluster has the other."""
    first = site.send(day, 1)
    go_back = site.image(folder / "image")
    lost = first + site.send(day, 2)
    site.archive(day, folder / "second")
    go_back()
    return lost, first + site.send(day, 3)


def test_nor_is_it_entered_with_another_matrix_of_as_many_packets(site, day, tmp_path):
    lost, other = fork_with_equal_totals(site, day, tmp_path)
    site.archive(day, home := tmp_path / "home")
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, tmp_path / "second")
    site.archive(day, home)
    assert lives_in(home, day) == [lost, other]


@pytest.mark.parametrize("release", ["this one", "0.8.0"])
def test_nor_does_an_expired_day_come_back_as_such_a_matrix(site, day, tmp_path, release):
    _, own = fork_with_equal_totals(site, day, tmp_path)
    with (
        patch("hypersum.archive.expiring._files_of", return_value=b"")
        if release == "0.8.0"
        else nullcontext()
    ):
        site.expire(day, tmp_path / "home")
    with pytest.raises(HypersumError, match="nothing shows" if release == "0.8.0" else "this address lacks"):
        site.take_back(day, tmp_path / "second")
    with pytest.raises(HypersumError, match="into another archive"):
        site.archive(day, tmp_path / "second")
    site.take_back(day, tmp_path / "home")
    assert cells_of(site.store, day) == own


def test_but_it_comes_back_from_a_second_archive_that_has_only_missed_a_sign_off(site, day, tmp_path):
    cells = site.send(day, 1)
    site.archive(day, second := tmp_path / "second")
    site.call(api.SignOff("tap1", day))
    site.expire(day, home := tmp_path / "home")
    assert Archive(home).newest(day)[0].digest != Archive(second).newest(day)[0].digest
    site.take_back(day, second)
    assert cells_of(site.store, day) == cells


def test_and_on_the_operators_word_if_an_earlier_release_let_it_expire(site, day, tmp_path):
    cells = site.send(day, 1)
    site.archive(day, second := tmp_path / "second")
    site.call(api.SignOff("tap1", day))
    with patch("hypersum.archive.expiring._files_of", return_value=b""):
        site.expire(day, tmp_path / "home")
    outcome = site.outcomes(f"{day}..2026-12-31", second)[day]
    assert outcome.elsewhere and not (outcome.error or outcome.copied_bytes)
    with pytest.raises(HypersumError, match=(life := f"{second}#{Archive(second).entry(day).life}")):
        site.take_back(day, second)
    assert site.take_back(day, life).version == 2  # No number may name two matrices.
    assert cells_of(site.store, day) == cells and site.signed_off(day) == ("tap1",)


@pytest.mark.parametrize("since", ["a sign-off", "a withdrawal"])
def test_a_new_cluster_hides_the_first_archives_life_unless_that_has_a_caveat(
    site, start_cluster, day, tmp_path, since
):
    first, second = tmp_path / "first", tmp_path / "second"
    site.send(day, 1)
    site.archive(day, second)
    site.call(api.SignOff("tap1", day))
    if since == "a withdrawal":
        site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, first)
    (new := Site(start_cluster)).take_back(day, second)
    new.archive(day, first)
    assert len(view(first, day).manifests[day].other_lives) == (since == "a withdrawal")
    assert bytes_in(first, day) == bytes_in(site.store, day)
