"""Damage in an archive is found, holds up no other day, and is never mended on a guess."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.analysis.reader.measured import lack_of, table_of
from hypersum.archive.objects import FolderObjects
from hypersum.archive.reading import Archive
from hypersum.archive.taking_back import take_days_back
from hypersum.deploy import local_processes
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from hypersum.plan.pages import tiles_of
from hypersum.protocol import api
from tests.capture.forms import bulk, bulk_cells
from tests.client.commands import Traffic, cells_of, wait_for
from tests.site.archives import Site, is_sound
from tests.support.site.archive_damage import bytes_in, lose, tile_blobs


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


def tile_of(place, day):
    return min((place / "days" / day).glob("*.tile-*"))


@pytest.mark.parametrize(("day", "expires"), [("2026-04-01", True), ("2026-04-02", False)])
def test_a_check_reads_the_days_that_only_the_archive_has(site, tmp_path, day, expires):
    site.send(day, 1)
    site.archive(day, tmp_path)
    site.expire(day, tmp_path) if expires else site.call(api.Delete(day, unarchived=True))
    assert site.archive(day, tmp_path, check=True).checked_bytes
    (tile := tile_of(tmp_path, day)).unlink()
    assert tile.name in site.outcomes(day, tmp_path, check=True)[day].error


def test_verify_finds_damage_that_no_reader_meets_but_that_keeps_a_day_from_coming_back(site, tmp_path):
    site.send(day := "2026-04-03", 1)
    site.archive(day, tmp_path)
    data = bytearray((tile := tile_of(tmp_path, day)).read_bytes())
    data[-10] ^= 1
    tile.write_bytes(data)
    assert not is_sound(tmp_path, day)


def test_a_mended_copy_is_mended_again_though_the_first_has_gone(site, tmp_path):
    site.send(day := "2026-04-04", 1)
    site.archive(day, tmp_path)
    (tile := tile_of(tmp_path, day)).write_bytes(b"")
    site.archive(day, tmp_path, check=True)
    tile.unlink()
    next((tmp_path / "mended").iterdir()).write_bytes(b"")
    site.archive(day, tmp_path, check=True)
    assert is_sound(tmp_path, day)


def test_a_file_that_cannot_be_read_fails_only_its_day(site, tmp_path):
    bad, good = "2026-04-05", "2026-04-06"
    site.send(bad, 1)
    site.archive(bad, tmp_path)
    (tile := tile_of(tmp_path, bad)).unlink()
    tile.symlink_to(tile.name)  # Unlike a file's mode, a loop stops root too.
    cells = site.send(good, 1)
    outcomes = site.outcomes(f"{bad}..{good}", tmp_path, check=True)
    assert tile.name in outcomes[bad].error and not (tmp_path / "mended").exists()
    assert cells_of(tmp_path, good) == cells


def test_a_damaged_entry_of_one_life_hides_no_other_day(site, tmp_path):
    for seed in 1, 2:
        site.send(day := "2026-04-07", seed, size=100 * seed)
        site.archive(day, tmp_path)
        site.call(api.Delete(day, wrong=seed == 1, unarchived=True))
    next((tmp_path / "versions").glob("*_100_*")).write_bytes(b"")
    assert [(one.day, one.packets) for one in Archive(tmp_path).days()] == [(day, 200)]


def test_a_version_that_was_archived_before_its_bytes_says_so(site, tmp_path):
    site.send(day := "2026-04-08", 1)
    site.archive(day, tmp_path)
    version = (archive := Archive(tmp_path)).version(entry := archive.newest(day)[0])
    archive.put_entry(replace(version, snapshot=replace(version.snapshot, table=None)), entry.life, [entry])
    assert "archived without them" in lack_of(Archive(tmp_path).manifest(day))


@pytest.mark.parametrize(("day", "came_back"), [("2026-04-09", False), ("2026-04-10", True)])
def test_a_day_with_a_lost_tile_is_mended_and_keeps_its_late_file(site, tmp_path, day, came_back):
    def lose_the_tiles(folder):
        for path in (path for blob in blobs for path in folder.rglob(blob)):
            path.unlink()

    site.send(day, 1)
    site.archive(day, older := tmp_path / "older")
    cells = site.send(day, 1, 2)
    site.archive(day, place := tmp_path / "archive")
    site.drop_captures(day)
    if came_back:
        site.expire(day, place)
        site.take_back(day, place)
    blobs = tile_blobs(site, day)
    site.restart(lose_the_tiles)
    site.client.upload("tap3", "late", (late := Traffic(day, seed=3)).pcap())
    wait_for(lambda: any(one.is_lost for one in site.call(api.ListVersions())), "the loss is known")
    with pytest.raises(
        HypersumError, match=f"lost part of its version 2.* version 1 .*delete {day} --unarchived`"
    ):
        site.take_back(day, older)
    assert site.take_back(day, place).copied_bytes
    site.send(day, 1)
    assert cells_of(site.store, day) == cells + late.cells() and is_sound(site.store, day)


@pytest.mark.parametrize(("day", "came_back"), [("2026-04-11", False), ("2026-04-12", True)])
def test_a_later_version_is_mended_with_the_tiles_of_an_earlier_one(site, tmp_path, day, came_back):
    seconds, sources = start_s(day) + np.r_[np.zeros(200_000, int), 80_000, 80_001], np.arange(200_002)
    site.client.upload("east", "first", bulk(seconds[:-2], sources[:-2]))
    site.publish(day)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    if came_back:
        site.expire(day, tmp_path)
        site.take_back(day, tmp_path)
    earlier = tile_blobs(site, day)
    site.client.upload("east", "late", bulk(seconds[-2:], sources[-2:]))
    site.publish(day)
    site.drop_captures(day)
    lose(site, day, earlier & tile_blobs(site, day))
    assert site.take_back(day, tmp_path).version == 3
    assert cells_of(site.store, day) == bulk_cells(seconds, sources) and is_sound(site.store, day)


def test_a_mended_day_is_mended_again_even_if_it_loses_its_manifest(site, tmp_path):
    cells = site.send(day := "2026-04-13", 1)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    for version in 2, 3, 4:
        lose(site, day, {*tile_blobs(site, day), site.call(api.FindManifest(day)).ref.blob})
        assert site.take_back(day, tmp_path).version == version
    assert cells_of(site.store, day) == cells and is_sound(site.store, day)


def test_a_day_that_came_back_and_gained_a_file_is_mended_if_it_loses_a_list_of_tiles(
    start_cluster, tmp_path
):
    def lists():
        return {part.ref.blob for part in site.client.manifest(day).tile_lists()}

    site, day = Site(start_cluster), "2026-04-14"  # A day that stays lost would mislead the other tests.
    seconds, sources = start_s(day) + np.r_[np.zeros(200_000, int), 80_000, 80_001], np.arange(200_002)
    site.client.upload("east", "first", bulk(seconds[:-2], sources[:-2]))
    site.publish(day)
    site.archive(day, tmp_path)
    site.expire(day, tmp_path)
    site.take_back(day, tmp_path)
    rewritten = lists()
    site.client.upload("east", "late", bulk(seconds[-2:], sources[-2:]))
    site.publish(day)
    site.drop_captures(day)
    lose(site, day, rewritten & lists())
    site.take_back(day, tmp_path)
    assert cells_of(site.store, day) == bulk_cells(seconds, sources) and is_sound(site.store, day)


def blobs_of_bytes(site, day):
    lists = map(site.client.part, table_of(site.client, site.client.manifest(day)).tile_lists())
    return {ref.blob for data in lists for tile in tiles_of(data) for ref in tile.refs}


def test_an_archive_keeps_the_bytes_that_the_cluster_gives_up(site, tmp_path):
    site.send(day := "2026-04-15", 1)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    total = bytes_in(site.store, day)
    lose(site, day, blobs_of_bytes(site, day))
    site.drop_captures(day)
    assert not site.archive(day, tmp_path).copied_bytes
    site.call(api.SignOff("tap1", day))
    site.expire(day, tmp_path)
    site.take_back(day, tmp_path)
    assert total and bytes_in(tmp_path, day) == bytes_in(site.store, day) == total


def is_mended(site, day, place):
    """Until an audit has found the loss, it fails and says so."""
    [outcome] = take_days_back(site.client, day, Archive(place))
    assert not outcome.error or "doesn't yet know it to be lost" in outcome.error
    return outcome.copied_bytes


def test_lost_bytes_are_mended_though_they_lack_a_late_file(site, tmp_path):
    site.send(day := "2026-04-16", 1)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    total = bytes_in(site.store, day)
    lose(site, day, blobs_of_bytes(site, day))
    site.client.upload("tap2", "late", Traffic(day, seed=2).pcap())
    site.client.publish(day)
    wait_for(lambda: is_mended(site, day, tmp_path), "the mending")
    wait_for(lambda: site.client.manifest(day).is_whole, "the late file's bytes")
    assert bytes_in(site.store, day) > total


@pytest.mark.parametrize("lost", ["bytes", "bytes that were given up", "packets"])
def test_a_failed_mending_advises_no_deletion_that_gains_nothing(start_cluster, tmp_path, lost):
    site, day = Site(start_cluster), "2026-04-24"
    site.send(day, 1)
    site.archive(day, place := tmp_path / "archive")
    site.drop_captures(day)
    lose(site, day, blobs := (tile_blobs if lost == "packets" else blobs_of_bytes)(site, day))
    (place / "days" / min(blobs)).unlink()
    if lost != "packets":
        wait_for(lambda: site.call(api.ListVersions())[0].lost_only_bytes, "the packets' listing")
    if "given up" in lost:
        site.drop_captures(day)
    with pytest.raises(HypersumError, match="another archive") as failure:
        site.take_back(day, place)
    assert f"delete {day} --unarchived`" not in (text := str(failure.value))
    assert ("bytes and services" in text) == (lost != "packets")
    assert (f"delete {day} --captures" in text) == (lost == "bytes")


def test_a_day_that_has_lost_tiles_together_with_a_kept_capture_is_mended(site, tmp_path):
    cells = site.send(day := "2026-04-17", 1)
    site.archive(day, tmp_path)
    [receipt] = site.client.receipts(day)
    lose(site, day, {*tile_blobs(site, day), f"{receipt.segment.upload}.*"})
    site.client.upload("tap2", "late", (late := Traffic(day, seed=2)).pcap())
    assert site.take_back(day, tmp_path).copied_bytes
    site.publish(day)
    site.drop_captures(day)
    assert cells_of(site.store, day) == cells + late.cells() and is_sound(site.store, day)


def lose_bytes_with_a_capture(site, day):
    """The leaves are left, so the cluster makes the packets' matrix again."""
    blobs = {*blobs_of_bytes(site, day), f"{site.client.receipts(day)[0].segment.upload}.piece-*"}
    site.restart(lambda folder: [path.unlink() for blob in blobs for path in folder.rglob(blob)])
    wait_for(lambda: not site.client.manifest(day).is_whole, "the new version")


@pytest.mark.parametrize(("day", "is_late"), [("2026-04-19", False), ("2026-04-20", True)])
def test_bytes_that_were_lost_with_a_capture_are_mended(site, tmp_path, day, is_late):
    cells = site.send(day, 1)
    site.archive(day, tmp_path)
    total = bytes_in(site.store, day)
    lose_bytes_with_a_capture(site, day)
    if is_late:
        site.client.upload("tap2", "late", (late := Traffic(day, seed=2)).pcap())
        site.client.publish(day)
        cells += late.cells()
        total += sum(hour.bytes for hour in site.client.receipts(day)[1].hours)
    wait_for(lambda: is_mended(site, day, tmp_path), "the mending")
    assert not site.take_back(day, tmp_path).copied_bytes
    site.drop_captures(day)
    site.archive(day, tmp_path)
    assert bytes_in(tmp_path, day) == bytes_in(site.store, day) == total
    assert cells_of(site.store, day) == cells


def test_an_archive_keeps_the_bytes_of_a_day_that_was_made_again_without_them(site, tmp_path):
    site.send(day := "2026-04-21", 1)
    site.archive(day, tmp_path)
    total = bytes_in(site.store, day)
    lose_bytes_with_a_capture(site, day)
    site.drop_captures(day)
    site.archive(day, tmp_path)
    (tmp_path / "days" / min(tile_blobs(site, day))).unlink()
    site.archive(day, tmp_path, check=True)
    assert total and bytes_in(tmp_path, day) == total
    site.take_back(day, tmp_path)
    assert bytes_in(site.store, day) == total


def test_a_check_names_damage_to_bytes_that_only_the_archive_has(site, tmp_path):
    cells = site.send(day := "2026-04-22", 1)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    lose(site, day, blobs := blobs_of_bytes(site, day))
    site.drop_captures(day)
    (tile := tmp_path / "days" / min(blobs)).unlink()
    assert tile.name in site.outcomes(day, tmp_path, check=True)[day].error
    site.expire(day, tmp_path)
    assert cells_of(tmp_path, day) == cells and is_sound(tmp_path, day)


@pytest.mark.parametrize("blobs_of", [tile_blobs, blobs_of_bytes])
def test_a_day_whose_last_copy_of_a_tile_is_on_a_silent_node_is_not_said_to_be_there(
    start_cluster, tmp_path, blobs_of
):
    site, day = Site(lambda _, **settings: start_cluster(3, **settings)), "2026-04-23"
    site.send(day, 1)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    blob = min(blobs_of(site, day))
    local_processes.stop([site.cluster.nodes[2].pid])
    for path in list(site.cluster.directory.rglob(blob)):
        path.unlink()
    try:
        site.take_back(day, tmp_path)
    except HypersumError as error:
        assert "silent" in str(error)
    else:
        assert is_sound(site.store, day)


def test_verify_reads_each_blob_of_tiles_once(site, tmp_path):
    site.send(day := "2026-04-18", 1)
    site.archive(day, tmp_path)
    with patch.object(FolderObjects, "read", autospec=True, side_effect=FolderObjects.read) as read:
        assert is_sound(tmp_path, day)
    keys = [call.args[1] for call in read.mock_calls]
    assert {keys.count(f"days/{blob}") for blob in tile_blobs(site, day) | blobs_of_bytes(site, day)} == {1}
