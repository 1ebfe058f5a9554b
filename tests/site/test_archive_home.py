"""Which archive a day may expire into, and which days stay."""

import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from hypersum.archive.objects import ArchiveFailure, BucketObjects, FolderObjects
from hypersum.archive.reading import Archive
from hypersum.capture.sample import US
from hypersum.errors import PartlyCounted, Refused
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.capture import wire
from tests.client.commands import Traffic, cells_of, run, wait_for, write
from tests.cluster.plain import reply_to
from tests.site.archives import Site, is_sound
from tests.support.client.links import HOUR_US, NOON_US, link
from tests.support.client.live import Tap

OLD, FIRST, SECOND = "2026-01-01", "2026-03-01", "2026-03-02"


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
        site.archive(day, place, expire_here=day == FIRST)
        site.drop_captures(day)
        mount = unmount(place)
        with pytest.raises(ArchiveFailure, match="mounted"):
            site.archive(day, place)
        assert not list(place.iterdir()) and cells_of(site.store, day) == cells
        mount()
        assert site.archive(day, place).expired and cells_of(place, day) == cells


@pytest.mark.parametrize(("within", "marker"), [("", ""), ("archive", ""), ("archive", "NOT_MOUNTED")])
def test_only_the_operators_word_makes_a_home(site, tmp_path, within, marker):
    (point := tmp_path / "mount").mkdir()
    (point / marker).touch()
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
        site.archive(FIRST, place, expire_here=True)
    assert gone and cells_of(site.store, FIRST) == cells


def test_a_second_archive_takes_copies_and_neither_fails_nor_takes_a_last_copy(site, tmp_path):
    home, clone, other, late = (tmp_path / name for name in ("home", "clone", "other", "late"))
    cells = site.send(FIRST, 1)
    site.archive(FIRST, home, expire_here=True)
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


def test_a_day_that_comes_back_from_a_second_archives_earlier_entry_hides_nothing_of_the_home(site, tmp_path):
    site.send(FIRST, 1)
    site.archive(FIRST, home := tmp_path / "home")
    second = Archive(shutil.copytree(home, tmp_path / "second"))
    version = second.version(entry := second.newest(FIRST)[0])
    shutil.rmtree(tmp_path / "second" / "versions")
    early = replace(version, snapshot=replace(version.snapshot, table=None))
    second.put_entry(early, entry.life, [], entry.written_ms - 1)
    site.expire(FIRST, home)
    site.take_back(FIRST, second.address)
    for _ in range(2):
        site.archive(FIRST, home)
        manifest = Archive(home).manifest(FIRST)
        assert manifest.is_whole and not manifest.other_lives
        site.take_back(FIRST, home)
        assert site.client.manifest(FIRST).is_whole


def test_one_url_on_two_servers_is_two_places(monkeypatch):
    def place(port):
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{port}")
        return BucketObjects("s3://traffic/site1").place

    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "unused")
    assert place("28001") == place("28001/") != place("28002")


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
    outcomes = site.outcomes("all", tmp_path / "archive", expire_here=True)
    assert send_with_a_stray(SECOND).new_packets == 300
    assert outcomes[FIRST].expired and "stray" in outcomes["1970-01-01"].stays


def with_a_time_in_an_expired_day(site, place):
    site.send(OLD, 1)
    site.expire(OLD, place)
    traffic = Traffic(FIRST)
    traffic.packets[150] = Traffic(OLD).packets[150]
    return traffic


@pytest.mark.xfail(strict=True, raises=Refused, reason="P303: a real day that has expired takes no packet")
def test_a_file_with_a_wrong_time_in_a_real_expired_day_is_acknowledged(site, tmp_path):
    traffic = with_a_time_in_an_expired_day(site, tmp_path / "archive")
    assert site.client.upload("east", "file", traffic.pcap()).new_packets == 300


def test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back(site, tmp_path):
    traffic = with_a_time_in_an_expired_day(site, place := tmp_path / "archive")
    file = write(tmp_path / "east" / "1.pcap", traffic.pcap())
    for _ in range(2):
        assert f"times in {OLD}" in run("send", file, "--remove-sent", "--store", site.store, code=1).err
    mostly_old = Traffic(OLD, seed=5)
    mostly_old.packets[150] = Traffic(FIRST, seed=5).packets[150]
    with pytest.raises(Refused, match="read it there"):
        site.client.upload("east", "old", mostly_old.pcap())
    assert site.client.publish(FIRST).packets == 299 and is_sound(site.store, FIRST)
    site.drop_captures(FIRST)
    site.take_back(OLD, place)
    assert [site.client.upload("east", "file", file.read_bytes()).new_packets for _ in range(2)] == [1, 0]
    assert [site.client.publish(day).packets for day in (OLD, FIRST)] == [301, 299]


def test_a_plain_put_of_such_a_file_is_not_told_that_nothing_was_counted(site, tmp_path):
    file = with_a_time_in_an_expired_day(site, tmp_path / "archive").pcap()
    status, text = reply_to(site.cluster, "PUT", "/v1/captures/east/file", file)
    assert status == 424 and b"file: it is counted" in text
    assert site.client.publish(FIRST).packets == 299


def test_strays_amid_a_capture_that_is_gone_count(site):
    old, today = link(span_s=3000), link(1000, start_us=NOON_US + 240 * HOUR_US, seed=2)
    [day] = site.client.upload("east", "old", wire.pcap(old)).days
    site.publish(day)
    site.drop_captures(day)
    file = wire.pcap([*today[:500], *link(span_s=3000, seed=1)[1000:1030:10], *today[500:]])
    days = site.client.upload("east", "file", file).days
    assert [site.client.publish(one).packets for one in days] == [len(old) + 3, 1000]


def test_an_early_copys_overlap_does_not_keep_its_files_strays_out(site, tmp_path):
    with_a_time_in_an_expired_day(site, archive := tmp_path / "archive")
    main = link(6000, start_us=start_s(FIRST) * US, span_s=3000)
    stray = main[0]._replace(time_us=start_s(OLD) * US + 1)
    for packets in main[:3300], main[2700:4000]:
        site.client.upload("east", "file", wire.pcap(packets))
    with pytest.raises(PartlyCounted):
        site.client.upload("east", "file", file := wire.pcap([*main[2700:], stray]))
    assert site.client.publish(FIRST).packets == 6600
    site.drop_captures(FIRST)
    site.take_back(OLD, archive)
    assert site.client.upload("east", "file", file).new_packets == 1


@pytest.mark.parametrize("first", [120, 200])
def test_a_watcher_gets_such_a_file_counted_and_keeps_it(site, tmp_path, first):
    traffic = with_a_time_in_an_expired_day(site, tmp_path / "archive")
    with closing(tap := Tap(tmp_path / "east", site.cluster, FIRST)), closing(tap.watcher):
        tap.open("1.pcap")
        for count in first, 250, 280, 300:
            tap.grow(traffic.pcap(count))
            tap.wait(100)
        tap.open("2.pcap")
        wait_for(lambda: tap.wait(100) or tap.lines, "the closed file's outcome")
        tap.wait(1000)
    assert "1.pcap" in tap.names() and len(site.client.receipts(FIRST)) <= 2
    assert site.client.publish(FIRST).packets == 299
