"""A day that can't be taken back leaves the disks to the taps, and to the days that can."""

import re
from unittest.mock import Mock, patch

import numpy as np
import pytest

from hypersum.archive import taking_back
from hypersum.archive.reading import Archive
from hypersum.archive.room import Room
from hypersum.client.cluster import Cluster
from hypersum.errors import DiskFull, HypersumError
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.capture.forms import bulk
from tests.client.commands import cells_of, wait_for
from tests.site.archives import Site
from tests.support.site.archive_damage import lose, tile_blobs

LARGE, SMALL = "2026-08-01", "2026-08-02"


@pytest.fixture(scope="module")
def archived(start_module_cluster, tmp_path_factory):
    site, place = Site(start_module_cluster), tmp_path_factory.mktemp("room") / "archive"
    sources = np.random.default_rng(0).integers(2**24, size=300_000)
    site.client.upload("east", "large", bulk(start_s(LARGE) + np.zeros_like(sources), sources))
    site.publish(LARGE)
    cells = site.send(SMALL, 1)
    site.archive(LARGE, place)
    site.archive(SMALL, place)
    return place, cells


def blobs_of(site, day):
    return list(site.cluster.directory.glob(f"nodes/*/blobs/{day}/*"))


def test_a_day_that_does_not_fit_is_not_begun(archived, start_cluster):
    def put_blob(client, blob, data, place, put=Cluster.put_blob):
        assert not blob.startswith(LARGE)
        return put(client, blob, data, place)

    place, cells = archived
    size = sum(path.stat().st_size for path in (place / "days" / LARGE).iterdir())
    site = Site(lambda nodes, **settings: start_cluster(nodes, disk_bytes=size * 3 // 4, **settings))
    with patch("hypersum.archive.room.ROOM_S", 0), patch.object(Cluster, "put_blob", put_blob):
        large, _ = taking_back.take_days_back(site.client, "all", Archive(place))
        wait_for(lambda: not next(taking_back.take_days_back(site.client, SMALL, Archive(place))).error, "it")
    assert "add nodes" in large.error and cells_of(site.store, SMALL) == cells


def test_nor_is_a_mending(archived, start_cluster):
    place, _ = archived
    size = sum(path.stat().st_size for path in (place / "days" / LARGE).iterdir())
    site = Site(lambda nodes, **settings: start_cluster(nodes, disk_bytes=size * 3 // 2, **settings))
    site.take_back(LARGE, place)
    lose(site, LARGE, {min(tile_blobs(site, LARGE))})
    with (
        patch("hypersum.archive.room.ROOM_S", 0),
        patch.object(Cluster, "put_blob", side_effect=AssertionError),
        pytest.raises(HypersumError, match="add nodes"),
    ):
        site.take_back(LARGE, place)


def test_what_a_failed_day_has_stored_goes_at_once(archived, start_cluster):
    def fail(*given, store=taking_back._Writer.snapshot):
        store(*given)
        raise DiskFull("one disk is full")

    site = Site(start_cluster)
    with patch.object(taking_back._Writer, "snapshot", fail), pytest.raises(HypersumError, match="one disk"):
        site.take_back(SMALL, archived[0])
    wait_for(lambda: not blobs_of(site, SMALL), "their deletion")


@pytest.mark.parametrize(
    ("disks", "fitting_mb"),
    [
        ("a/1:1000 a/2:1 a/3:1", 1),
        ("a/1:1000 a/2:1000 a/3:10 a/4:20", 30),
        ("a/1:90 a/2:90 a/3:90 a/4:90", 120),
        ("a/1:1000 a/1:1000 a/1:1000 a/2:10 a/3:10", 10),
        ("a/1:1000 a/2:1000 a/3:1000 b/4:10 b/5:10", 20),
        ("a/1:1000 a/1:1000 a/2:10 a/2:10", 20),
        ("a/1:50 a/1:70", 50),
    ],
)
def test_a_day_is_begun_only_if_its_copies_fit_on_different_disks_machines_and_zones(disks, fitting_mb):
    """Each disk is given as zone/machine:MB (O706)."""
    members, reports = [], {}
    for node, disk in enumerate(disks.split()):
        zone, machine, free_mb = re.split("[/:]", disk)
        members.append(api.Member(str(node), f"{machine}:{node}", zone, 1))
        free = int(free_mb) * 10**6
        reports[str(node)] = api.NodeReport("disk", "boot", 0, free, False, (), 0, 0, 0, 0, spare_bytes=free)
    status = Mock(
        reports=reports, roster=api.Roster(tuple(members), frozenset()), copies=min(3, len(members))
    )
    room = Room(Mock(call=Mock(return_value=status)))
    with patch("hypersum.archive.room.ROOM_S", 0):
        with room.taking(fitting_mb * 10**6):
            pass
        with pytest.raises(DiskFull), room.taking(fitting_mb * 10**6 + 1):
            pass
