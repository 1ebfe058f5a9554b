"""Thinning and removal keep what readers get, whatever other lives, archives and clocks a day has."""

import json
from contextlib import suppress
from unittest.mock import patch

import pytest

from hypersum.archive import aging, copying
from hypersum.archive.choosing import choose
from hypersum.archive.objects import ArchiveFailure, FolderObjects
from hypersum.archive.reading import ENTRIES, Archive, Undecided
from hypersum.archive.runs import for_each_day
from hypersum.archive.thinning import is_thinned
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import cells_of, run
from tests.site.archives import Site, is_sound

DAY = "2026-03-01"


@pytest.fixture
def site(start_cluster):
    return Site(start_cluster)


@pytest.fixture
def home(tmp_path):
    return tmp_path / "home"


def age(site, home, setting):
    site.send_today()
    site.set_policy(**{setting: 1})
    return site.archive(DAY, home)


def add_a_life(site, home, seed):
    site.take_back(DAY, home)
    cells = site.send(DAY, seed)
    site.expire(DAY, home)
    return cells


@pytest.fixture
def first(site, home):
    """The cells of a day that has expired into the home."""
    cells = site.send(DAY, 1)
    site.expire(DAY, home)
    return cells


def test_thinning_keeps_an_earlier_life_that_the_operator_has_chosen(site, home, first):
    life = Archive(home).entry(DAY).life
    add_a_life(site, home, 2)
    choose(Archive(f"{home}#{life}"), DAY)
    assert not age(site, home, "keep_hours_days").thinned
    assert cells_of(home, DAY) == first and is_sound(home, DAY)


@pytest.mark.slow
def test_a_life_that_another_cluster_has_corrected_never_comes_back(start_cluster, site, home, first):
    life = Archive(home).entry(DAY).life
    add_a_life(other := Site(start_cluster), home, 2)
    with pytest.raises(NotFound, match="a later life has other files"):
        site.client.manifest(DAY)
    assert age(other, home, "keep_archived_days").removed
    with pytest.raises(Undecided, match="has replaced its own"):
        cells_of(home, DAY)
    assert cells_of(f"{home}#{life}", DAY) == first


@pytest.mark.slow
def test_thinning_uncovers_no_earlier_life_even_if_it_is_killed(start_cluster, home, first):
    other, lives = Site(start_cluster), []
    for seed in 2, 3, 4:
        add_a_life(other, home, seed)
        lives.append(Archive(home).entry(DAY).life)
    delete = FolderObjects.delete

    def die_at_the_oldest(objects, key):
        if key.startswith(f"{ENTRIES}/{DAY}_{lives[0]}_"):
            raise ArchiveFailure("killed")
        delete(objects, key)

    with patch.object(FolderObjects, "delete", die_at_the_oldest), pytest.raises(ArchiveFailure):
        age(other, home, "keep_hours_days")
    assert other.archive(DAY, home).thinned
    assert [one.life for one in Archive(home).newest(DAY)] == lives[-1:] and is_sound(home, DAY)


def missing_once(site, home, setting, is_kept):
    """Age the day while a kept entry's manifest is not found once, just when blobs are to be deleted."""
    part, missed = Archive.part, []

    def part_or_miss(archive, one):
        is_deleting = any((home / "deleting").glob(f"{DAY}_*"))
        kept = (archive.version(entry) for entry in archive.all_entries()[DAY] if is_deleting)
        if not missed and any(one == own.snapshot.manifest and is_kept(own) for own in kept):
            missed.append(one)
            raise NotFound("a stray 404")
        return part(archive, one)

    with patch.object(Archive, "part", part_or_miss), suppress(HypersumError):
        age(site, home, setting)
    assert missed
    site.archive(DAY, home)


@pytest.mark.parametrize("fault", ["a 404", "a stale listing"])
def test_thinning_deletes_nothing_that_the_new_entry_needs(site, home, first, fault):
    names, before = FolderObjects.names, {path.name for path in (home / ENTRIES).iterdir()}

    def stale(objects, folder):
        is_deleting = folder == ENTRIES and any((home / "deleting").glob(f"{DAY}_*"))
        return [name for name in names(objects, folder) if name in before or not is_deleting]

    if fault == "a 404":
        missing_once(site, home, "keep_hours_days", lambda version: is_thinned(version.snapshot))
    else:
        with patch.object(FolderObjects, "names", stale):
            assert age(site, home, "keep_hours_days").thinned
    assert is_thinned((archive := Archive(home)).version(archive.entry(DAY)).snapshot)
    assert is_sound(home, DAY) and archive.manifest(DAY).files == 1


def test_nor_does_a_removal_take_what_another_site_shares(start_cluster, site, home, first):
    own = Archive(home).entry(DAY).life
    (other := Site(start_cluster)).take_back(DAY, home)
    other.archive(DAY, home)
    with patch.object(aging, "_set_aside_hidden"):  # It would meet the fault first.
        missing_once(site, home, "keep_archived_days", lambda version: version.life != own)
    assert own not in {entry.life for entry in Archive(home).entries_of(DAY)}
    assert cells_of(home, DAY) == first and is_sound(home, DAY)


def test_a_second_archive_is_still_checked_for_a_day_that_the_home_has_removed(site, home, tmp_path):
    site.send(DAY, 1)
    site.archive(DAY, second := tmp_path / "second")
    site.expire(DAY, home)
    assert age(site, home, "keep_archived_days").removed
    assert site.archive(DAY, second, check=True).checked_bytes
    max((second / "days" / DAY).iterdir(), key=lambda path: path.stat().st_size).write_bytes(b"rot")
    assert "checksum" in site.outcomes("all", second, check=True)[DAY].error


def test_a_clock_that_is_far_ahead_of_the_taps_ages_no_day(site, home, first, tmp_path):
    site.send_whole("2026-03-02")
    site.send("2037-01-01", 1)  # Nor does a tap's wrong clock.
    for stray in "2026-06-01", "2026-07-01", "2026-08-01":  # Nor do days that no tap has signed off.
        site.send(stray, 1)
    site.set_policy(keep_hours_days=2, keep_archived_days=3)
    site.archive(DAY, home)
    assert cells_of(home, DAY) == first

    site.send_whole("2026-09-01")  # A day counts once, however far its date has jumped.
    assert site.archive(DAY, home).thinned
    run("token", "create", "wall", "--role", "ask", "--out", wall := tmp_path / "w", "--store", site.store)
    question = json.dumps({"question": "rates", "days": DAY})
    assert f"{DAY} has no hours" in run("ask", question, "--store", wall, code=1).err

    assert not site.archive(DAY, home).removed
    site.send_whole("2026-09-02")
    assert site.archive(DAY, home).removed


@pytest.mark.parametrize("has_taken_it", [False, True])
def test_a_removal_just_before_another_sites_entry_costs_that_no_blob(
    start_cluster, site, home, first, has_taken_it
):
    other, put_entry = Site(start_cluster), Archive.put_entry
    cells = first if has_taken_it and other.take_back(DAY, home) else other.send(DAY, 2)
    site.send_today()
    site.set_policy(keep_archived_days=1)
    due = [site]

    def remove_first(*arguments):
        if due:
            assert due.pop().archive(DAY, home).removed
        return put_entry(*arguments)

    with patch.object(Archive, "put_entry", remove_first):
        other.outcomes(DAY, home)
    other.archive(DAY, home)
    assert not due and cells_of(home, DAY) == cells and is_sound(home, DAY)


def test_a_run_that_cannot_confirm_its_entry_leaves_it_for_the_run_that_relies_on_it(site, home):
    """The archive is slow to fail the first run, and the next lets the day expire meanwhile."""
    cells, present, due = site.send(DAY, 1), Archive.present, [site]

    def fail_late(*arguments):
        if not due:
            return present(*arguments)
        due.pop().expire(DAY, home)
        raise ArchiveFailure("it has timed out")

    with patch.object(Archive, "present", fail_late), suppress(ArchiveFailure):
        site.outcomes(DAY, home)
    assert not due and cells_of(home, DAY) == cells and is_sound(home, DAY)


@pytest.mark.parametrize("setting", ["keep_hours_days", "keep_archived_days"])
def test_no_site_archives_a_day_while_another_deletes_its_blobs(start_cluster, site, home, first, setting):
    (other := Site(start_cluster)).take_back(DAY, home)
    delete_blobs, errors = aging._delete_blobs, []

    def copy_first(*arguments):
        errors.append(other.outcomes(DAY, home)[DAY].error)
        delete_blobs(*arguments)

    with patch.object(aging, "_delete_blobs", copy_first):
        age(site, home, setting)
    other.archive(DAY, home)
    assert is_sound(home, DAY) and "another site is deleting" in errors[0]
    assert cells_of(home, DAY) == first


def test_an_entry_that_a_day_has_expired_into_outlasts_another_sites_mark(site, home):
    """A second run lets the day expire, and the other site begins, before the first has confirmed."""
    cells, put_entry, due = site.send(DAY, 1), Archive.put_entry, [site]

    def put_and_stall(*arguments):
        entry = put_entry(*arguments)
        if due:
            due.pop().expire(DAY, home)
            Archive(home).objects.create(f"deleting/{DAY}_{'0' * 12}", b"")
        return entry

    with patch.object(Archive, "put_entry", put_and_stall):
        assert "another site is deleting" in site.outcomes(DAY, home)[DAY].error
    assert cells_of(site.store, DAY) == cells and is_sound(home, DAY)


def test_no_day_expires_into_a_killed_runs_entry_while_another_site_deletes(start_cluster, site, home, first):
    (other := Site(start_cluster)).take_back(DAY, home)
    delete_blobs, outcomes, listed = aging._delete_blobs, [], Archive(home).objects.names(ENTRIES)

    def copy_first(*arguments):
        if not outcomes:  # Its run has passed the marks before this site left one, and dies with its entry.
            with patch.object(copying, "require_unmarked"), patch.object(copying, "confirmed") as dying:
                dying.side_effect = ArchiveFailure("killed")
                with pytest.raises(ArchiveFailure):
                    other.outcomes(DAY, home)
            assert len(Archive(home).objects.names(ENTRIES)) > len(listed)
            outcomes.append(other.outcomes(DAY, home, expire_here=True)[DAY])
        delete_blobs(*arguments)

    with patch.object(aging, "_delete_blobs", copy_first):
        age(site, home, "keep_archived_days")
    assert not outcomes[0].expired
    assert other.archive(DAY, home).expired
    assert cells_of(home, DAY) == first and is_sound(home, DAY)


@pytest.mark.parametrize("kind", ["retracted", "unaddressed"])
def test_a_day_without_links_fails_no_run(site, home, kind):
    if kind == "retracted":
        site.send(DAY, 1)
        run("retract", DAY, "--tap", "tap1", "--store", site.store)
    else:
        arp = bytes(12) + b"\x08\x06" + bytes(46)
        site.client.upload("east", "file", forms.pcap([(start_s(DAY) + second, arp) for second in range(9)]))
    site.publish(DAY)
    site.expire(DAY, home)
    assert age(site, home, "keep_hours_days").thinned == (kind == "unaddressed")
    assert is_sound(home, DAY)


def test_a_fault_of_the_program_in_one_day_holds_up_no_other():
    outcomes = for_each_day([DAY, "later"], lambda outcome, _: {"later": 0}[outcome.day])
    assert ["KeyError" in one.error for one in outcomes] == [True, False]


def test_a_day_that_another_site_has_archived_too_keeps_its_hours(start_cluster, site, home, first):
    (other := Site(start_cluster)).send(DAY, 1)
    other.archive(DAY, home)
    assert not age(site, home, "keep_hours_days").thinned
    assert cells_of(home, DAY) == cells_of(site.store, DAY) == first


@pytest.mark.xfail(strict=True, raises=ArchiveFailure, reason="G1305: a deletion begins with a mark")
def test_old_days_are_deleted_from_a_home_that_refuses_every_write(site, home, first):
    with (
        patch.object(FolderObjects, "create", side_effect=ArchiveFailure("over its quota")),
        patch.object(FolderObjects, "add_beside", side_effect=ArchiveFailure("over its quota")),
    ):
        assert age(site, home, "keep_archived_days").removed
