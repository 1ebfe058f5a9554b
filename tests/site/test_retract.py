"""Retractions on a real node: with watchers, through restores, and in archives."""

import itertools
import subprocess
from collections import Counter
from datetime import date, timedelta

import pytest

import hypersum
from hypersum.archive.reading import Archive, Undecided
from hypersum.client.cluster import Cluster
from hypersum.errors import Copy, HypersumError, Refused
from hypersum.protocol import api
from tests.client.commands import COMMAND, Traffic, cells_of, json_lines, run, wait_for, write
from tests.site.archives import Site, is_sound, view

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


@pytest.fixture
def day():
    return str(date(2026, 9, 30) + timedelta(next(NUMBERS)))


def retract(site, day, **options):
    [done] = hypersum.open(site.store).retract(day, **options)
    return done


def cells(day, *seeds):
    return sum((Traffic(day, 300, seed).cells() for seed in seeds), Counter())


def holds(place, day, *seeds):
    return cells_of(place, day) == cells(day, *seeds) and is_sound(place, day)


def is_turned_away(site, day, seed):
    with pytest.raises(Copy, match="retracted"):
        site.client.upload(f"tap{seed}", "again", Traffic(day, 300, seed).pcap())
    return True


def test_a_published_day_gets_a_version_without_it_and_then_the_right_file(site, day):
    site.send(day, 1, 2)
    assert "published as version 2" in run("retract", day, "--file=tap2/file", "--store", site.store).out
    site.publish(day)
    assert holds(site.store, day, 1) and is_turned_away(site, day, 2)
    assert site.call(api.GetDay(day)).packets == 300
    [report] = json_lines(run("verify", day, "--deep", "--json", "--store", site.store))
    assert report["bytes"] == sum(len(frame) for _, frame in Traffic(day, 300, 1).packets)
    site.client.upload("tap9", "file", Traffic(day, 300, 2).pcap())
    site.publish(day)
    assert holds(site.store, day, 1, 2)
    assert view(site.store, day).manifests[day].taps.keys() == {"tap1", "tap9"}


@pytest.mark.filterwarnings("ignore:.*may be incomplete")
def test_an_open_day_stays_open(site, day):
    for seed in 1, 2:
        site.client.upload(f"tap{seed}", "file", Traffic(day, 300, seed).pcap())
    wait_for(lambda: site.call(api.GetDay(day)).included == 2, "it is added up")
    store = hypersum.open(site.store)
    store.day(day, so_far=True, with_bytes=True)
    assert retract(site, day, tap="tap2").version == 0
    store.day(day, so_far=True, with_bytes=True)
    [report] = json_lines(run("verify", day, "--so-far", "--deep", "--json", "--store", site.store))
    assert (report["version"], report["packets"]) == (0, 300)
    assert report["bytes"] == sum(len(frame) for _, frame in Traffic(day, 300, 1).packets)
    site.send(day, 3)
    assert holds(site.store, day, 1, 3) and site.call(api.GetDay(day)).version == 1


def test_only_whole_taps_go_from_a_day_whose_captures_have_expired(site, day, tmp_path):
    site.client.upload("tap2", "second", Traffic(day, 300, 3).pcap())
    site.client.upload("early", "file", Traffic(day, 300, 1).pcap(150))
    site.send(day, 1, 2, 4)
    site.expire(day, tmp_path)
    with pytest.raises(HypersumError, match="expired into an archive"):
        retract(site, day, tap="tap2")
    site.take_back(day, tmp_path)
    for cause, options in ("only that whole --tap", {"file": "second"}), ("tap1/file", {"tap": "early"}):
        with pytest.raises(HypersumError, match=cause):
            retract(site, day, **options)
    with pytest.raises(HypersumError, match=r"tap2/second from an archive.*--equal-too"):
        retract(site, day, tap="tap2")
    assert holds(site.store, day, 1, 2, 3, 4) and not site.call(api.ListRetracted(day))
    retract(site, day, tap="tap2", equal_too=True)
    assert holds(site.store, day, 1, 4) and site.client.manifest(day).is_whole
    site.send(day, 5)
    retract(site, day, tap="tap4", equal_too=True)
    site.expire(day, tmp_path)
    assert holds(tmp_path, day, 1, 5) and view(tmp_path, day).manifests[day].is_whole


@pytest.mark.parametrize(("gone", "stays"), ["ab", "ba"])
def test_a_beginning_goes_with_the_tap_that_has_its_credit_once_captures_have_expired(site, day, gone, stays):
    own = {"a": Traffic(day, 200), "b": Traffic(day, 300, seed=1)}
    own["b"].packets[:50], own["b"].keys[:50] = own["a"].packets[:50], own["a"].keys[:50]
    for number, (tap, packets) in enumerate([("a", 50), ("b", 300), ("a", 200)]):
        site.client.upload(tap, f"file{number}", own[tap].pcap(packets))
        site.publish(day)
    site.drop_captures(day)
    retract(site, day, tap=gone)
    assert cells_of(site.store, day) == own[stays].cells() and is_sound(site.store, day)


def test_send_leaves_it_out_keeps_it_and_signs_off(site, day, tmp_path):
    files = [write(tmp_path / f"east/{seed}.pcap", Traffic(day, 300, seed).pcap()) for seed in (1, 2)]
    run("send", files[1], "--store", site.store)
    retract(site, day, file=files[1])
    done = run("send", tmp_path / "east", "--remove-sent", "--done", day, "--store", site.store)
    assert "retracted" in done.err + done.out and [file.exists() for file in files] == [False, True]
    site.publish(day)
    assert holds(site.store, day, 1) and site.signed_off(day) == ("east",)


@pytest.mark.parametrize("name", ["live.pcap", "renamed.pcap"])
def test_a_followed_file_goes_with_its_appends_and_cannot_come_back(site, day, tmp_path, name):
    wrong, path = Traffic(day, 900, 2), write(tmp_path / "west/live.pcap", b"")
    site.client.upload("tap1", "file", Traffic(day, 300, 1).pcap())
    words = "send", path.parent, "--watch", "--store", site.store
    with path.open("wb", 0) as file, (log := tmp_path / "log").open("w") as err:
        watcher = subprocess.Popen([*COMMAND, *map(str, words)], stderr=err, stdout=err)
        try:
            for count in 300, 600:
                file.write(wrong.pcap(count)[file.tell() :])
                wait_for(lambda n=count: site.call(api.GetDay(day)).packets == 300 + n, "it is followed")
                path = path.rename(path.with_name(name))
            assert [one.packets for one in retract(site, day, file=name).files] == [600]
            file.write(wrong.pcap()[file.tell() :])
            wait_for(lambda: "has been retracted" in log.read_text(), "its watcher is told")
        finally:
            watcher.terminate()
            watcher.wait()
    with pytest.raises(Refused, match="give it another name"):
        site.client.upload("west", name, wrong.pcap())
    site.publish(day)
    assert holds(site.store, day, 1)


def test_it_outlasts_a_restore_from_an_older_backup(site, day, tmp_path):
    site.send(day, 1, 2)
    run("cluster", "backup", backup := tmp_path / "backup", "--store", site.store)
    retract(site, day, tap="tap2")
    site.restart(lambda folder: [path.unlink() for path in folder.glob("catalog.sqlite*")])
    run("cluster", "restore", backup, "--store", site.store)
    site.publish(day)
    assert holds(site.store, day, 1) and is_turned_away(site, day, 2)


def test_the_only_copy_of_a_file_that_its_true_tap_has_removed_can_be_saved(site, day, tmp_path):
    site.send(day, 1, 2)
    path, store = write(tmp_path / "true/x.pcap", Traffic(day, 300, 2).pcap()), ("--store", site.store)
    run("send", path, "--remove-sent", *store)
    site.restart(lambda folder: [path.unlink() for path in folder.glob("catalog.sqlite*")])
    run("cluster", "restore", *store)
    assert "true/x.pcap" in run("retract", day, "--tap=tap2", *store, code=1).err and not path.exists()
    run("packets", day, "--tap=tap2", "--out", path, *store)
    retract(site, day, tap="tap2", equal_too=True)
    run("send", path, *store)
    site.publish(day)
    assert holds(site.store, day, 1, 2) and view(site.store, day).manifests[day].taps.keys() == {
        "tap1",
        "true",
    }


def test_the_new_version_wins_in_the_archive_and_at_a_new_site(site, start_cluster, day, tmp_path):
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    retract(site, day, tap="tap2")
    site.publish(day)
    assert not site.archive(day, tmp_path).warning
    assert len({entry.life for entry in Archive(tmp_path).entries_of(day)}) == 1 and holds(tmp_path, day, 1)
    assert "retracted" in {note.kind for note in view(tmp_path, day).notes()}
    with pytest.raises(HypersumError, match="is an archive"):
        hypersum.open(tmp_path).retract(day, tap="tap1")
    (new := Site(start_cluster)).take_back(day, tmp_path)
    assert is_turned_away(new, day, 2)
    new.send(day, 3)
    new.archive(day, tmp_path)
    assert holds(tmp_path, day, 1, 3)


def test_an_archive_that_missed_it_cannot_give_the_file_back_unawares(site, day, tmp_path):
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    retract(site, day, tap="tap2")
    site.call(api.Delete(day, unarchived=True))
    with pytest.raises(HypersumError, match="--undo"):
        site.take_back(day, tmp_path)
    retract(site, day, tap="tap2", undo=True)
    site.take_back(day, tmp_path)
    assert holds(site.store, day, 1, 2)


def test_a_site_that_goes_back_to_before_it_cannot_put_it_into_the_archive_again(site, day, tmp_path):
    place = tmp_path / "archive"
    site.send(day, 1, 2)
    go_back = site.image(tmp_path / "image")
    retract(site, day, tap="tap2")
    site.archive(day, place)
    go_back()
    site.client.rebuild(day)
    site.client.rebuild(day)
    site.archive(day, place)
    assert holds(place, day, 1)


def test_a_wrong_day_with_no_replacement_is_withdrawn_from_an_archive(site, day, tmp_path):
    site.send(day, 1)
    site.expire(day, tmp_path)
    run("archive", day, "--withdraw", "--store", tmp_path)
    with pytest.raises(Undecided, match="withdrawn"):
        cells_of(tmp_path, day)
    with pytest.raises(HypersumError):
        site.take_back(day, tmp_path)
    assert not site.archive(day, tmp_path).warning
    assert [(one.version, one.packets) for one in Archive(tmp_path).days()] == [(0, None)]
    run("archive", day, "--choose", "--store", f"{tmp_path}#{Archive(tmp_path).entries_of(day)[0].life}")
    assert holds(tmp_path, day, 1)
    run("archive", day, "--withdraw", "--store", tmp_path)
    site.call(api.Delete(day, give_up=True))
    site.send(day, 2)
    site.archive(day, tmp_path)
    assert holds(tmp_path, day, 2)


def test_a_request_may_name_all_the_files_of_a_large_tap(cluster):
    ids = tuple(f"{at:032x}-{at:032x}" for at in range(50_000))
    with Cluster(cluster.client_file) as client, pytest.raises(HypersumError, match="have changed since"):
        client.call(api.Retract("2020-02-02", ids, dry_run=True))
