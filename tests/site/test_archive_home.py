"""Which archive a day may expire into, and which days stay."""

import shutil

import pytest

from hypersum.archive.objects import ArchiveFailure, FolderObjects
from hypersum.errors import Refused
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, run
from tests.site.archives import Site

FIRST, SECOND = "2026-03-01", "2026-03-02"


@pytest.fixture
def site(start_cluster):
    return Site(start_cluster)


def unmount(place):
    """Leave a bare mount point, and return a function that mounts the disk again."""
    disk = place.rename(place.with_name("disk"))
    place.mkdir()

    def mount():
        shutil.rmtree(place)
        disk.rename(place)

    return mount


def test_no_day_expires_into_the_mount_point_of_an_archive_that_is_away(site, tmp_path):
    place = tmp_path / "archive"
    for day in FIRST, SECOND:  # No earlier expiry vouches for the first.
        cells = site.send(day, 1)
        site.archive(day, place)
        site.drop_captures(day)
        mount = unmount(place)
        with pytest.raises(ArchiveFailure, match="mounted"):
            site.archive(day, place)
        assert not list(place.iterdir()) and cells_of(site.store, day) == cells
        mount()
        assert site.archive(day, place).expired and cells_of(place, day) == cells


@pytest.mark.parametrize("within", ["", "archive"])
def test_an_archive_that_was_begun_in_an_empty_folder_needs_the_operators_word(site, tmp_path, within):
    (point := tmp_path / "mount").mkdir()
    site.send(FIRST, 1)
    site.drop_captures(FIRST)
    for _ in range(2):
        outcome = site.archive(FIRST, point / within)
        assert not outcome.expired and "--expire-here" in outcome.stays
    done = run("archive", "all", "--to", point / within, "--expire-here", "--store", site.store)
    assert "expired from the cluster" in done.out


def test_a_disk_that_goes_during_the_run_lets_no_day_expire(site, tmp_path, monkeypatch):
    place, create, gone = tmp_path / "archive", FolderObjects.create, []

    def unmount_before_the_entry(objects, key, data):
        gone.extend([unmount(place)] if key.startswith("versions/") else [])
        create(objects, key, data)

    cells = site.send(FIRST, 1)
    site.drop_captures(FIRST)
    monkeypatch.setattr(FolderObjects, "create", unmount_before_the_entry)
    with pytest.raises(ArchiveFailure, match="mounted"):
        site.archive(FIRST, place)
    assert gone and cells_of(site.store, FIRST) == cells


def test_a_second_archive_takes_copies_and_neither_fails_nor_takes_a_last_copy(site, tmp_path):
    home, clone, other, late = (tmp_path / name for name in ("home", "clone", "other", "late"))
    cells = site.send(FIRST, 1)
    site.archive(FIRST, home)
    shutil.copytree(home, clone)
    site.drop_captures(FIRST)
    site.restart(lambda _: None)
    for place in clone, other:
        assert f"only into {home}" in site.archive(FIRST, place).stays
    assert site.archive(FIRST, home).expired
    assert not site.archive(FIRST, other).copied_bytes
    assert site.outcomes("all", late)[FIRST].elsewhere
    site.take_back(FIRST, other)
    assert cells_of(site.store, FIRST) == cells


def test_an_archive_that_has_lost_an_expired_day_says_so_in_each_run_and_takes_no_more(site, tmp_path):
    site.send(FIRST, 1)
    site.expire(FIRST, place := tmp_path / "archive")
    shutil.rmtree(place / "versions")
    site.send(SECOND, 1)
    site.drop_captures(SECOND)
    outcomes = site.outcomes(SECOND, place)
    assert not outcomes[SECOND].expired and outcomes[SECOND].copied_bytes
    assert "has lost" in outcomes[FIRST].error
    site.call(api.Delete(FIRST, give_up=True))
    assert site.archive(SECOND, place).expired


def test_a_day_of_stray_times_stays_and_so_refuses_no_later_file(site, tmp_path):
    def send_with_a_stray(day):
        traffic = Traffic(day)
        traffic.packets[150] = 5000, traffic.packets[150][1]
        return site.client.upload("east", day, traffic.pcap())

    send_with_a_stray(FIRST)
    for day in "1970-01-01", FIRST:
        site.publish(day)
        site.drop_captures(day)
    outcomes = site.outcomes("all", tmp_path / "archive")
    assert send_with_a_stray(SECOND).new_packets == 300
    assert outcomes[FIRST].expired and "stray" in outcomes["1970-01-01"].stays


@pytest.mark.xfail(strict=True, raises=Refused, reason="P303: a real day that has expired takes no packet")
def test_a_wrong_time_that_falls_in_a_real_expired_day_does_not_keep_its_file_out(site, tmp_path):
    site.send(old := "2026-01-01", 1)
    site.expire(old, tmp_path / "archive")
    traffic = Traffic(FIRST)
    traffic.packets[150] = Traffic(old).packets[150]
    assert site.client.upload("east", "file", traffic.pcap()).new_packets == 300


def test_an_expired_day_acknowledges_no_stray_until_it_is_back(site, tmp_path):
    site.send(old := "2026-01-01", 1)
    site.expire(old, place := tmp_path / "archive")
    traffic = Traffic(FIRST)
    traffic.packets[150] = Traffic(old).packets[150]
    with pytest.raises(Refused, match="expired into an archive"):
        site.client.upload("east", "file", traffic.pcap())
    site.take_back(old, place)
    assert site.client.upload("east", "file", traffic.pcap()).new_packets == 300
    assert site.client.publish(old).packets == 301
