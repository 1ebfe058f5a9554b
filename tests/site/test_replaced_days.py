"""Which of a day's lives readers get: by the operator's word, by proof, or none."""

import itertools
import json
import re
import shutil
from datetime import date, timedelta
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.archive.choosing import choose, set_aside_wrong
from hypersum.archive.entries import Entry
from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import Archive, Undecided
from hypersum.errors import HypersumError, NotFound
from hypersum.plan import records
from hypersum.plan.manifest import FORMAT_VERSION
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, run, wait_for
from tests.site.archives import Site, view
from tests.support.site.archive_damage import lose, tile_blobs

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


@pytest.fixture(scope="module")
def new(start_module_cluster):
    return Site(start_module_cluster)


@pytest.fixture
def day():
    return str(date(2026, 9, 30) + timedelta(next(NUMBERS)))


def first_life(place, day):
    return f"{place}#{min(Archive(place).entries_of(day), key=lambda entry: entry.written_ms).life}"


def correct(site, day, *places):
    """Archive a day with a wrong file, delete it, and send it again without. Return the cells of both."""
    wrong = site.send(day, 1, 2)
    for place in places:
        site.archive(day, place)
    site.call(api.Delete(day, wrong=True))
    return wrong, site.send(day, 1)


def is_refused(place, day):
    with pytest.raises(Undecided):
        cells_of(place, day)
    return [(one.version, one.packets) for one in Archive(place).days() if one.day == day] == [(0, None)]


def test_a_day_that_has_just_been_mended_is_deleted_as_a_whole_one(site, day, tmp_path):
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    site.drop_captures(day)
    lose(site, day, sorted(tile_blobs(site, day))[:1])
    site.take_back(day, tmp_path)
    with pytest.raises(HypersumError, match="stays"):
        site.call(api.Delete(day))
    site.call(api.Delete(day, wrong=True))
    right = site.send(day, 1)
    assert site.archive(day, tmp_path).set_aside and cells_of(tmp_path, day) == right


def test_a_deleted_day_gives_way_to_its_replacement_for_readers_and_new_sites(site, new, day, tmp_path):
    wrong, right = correct(site, day, tmp_path)
    assert cells_of(tmp_path, day) == wrong  # No run has told it yet.
    site.restart(lambda _: None)
    assert [len(site.archive(day, tmp_path).set_aside) for _ in "12"] == [1, 0]
    site.expire(day, tmp_path)
    new.take_back(day, tmp_path)
    new.archive(day, tmp_path)
    assert cells_of(tmp_path, day) == cells_of(new.store, day) == right
    assert not view(tmp_path, day).manifests[day].other_lives
    assert cells_of(first_life(tmp_path, day), day) == wrong


def test_so_does_an_earlier_version_that_the_cluster_no_longer_keeps(start_cluster, day, tmp_path):
    site = Site(lambda count, **settings: start_cluster(count, keep_versions_s=0, **settings))
    site.send(day, 1, 2)
    version = site.archive(day, tmp_path).version
    site.send(day, 3)

    def is_pruned():
        try:
            site.call(api.FindManifest(day, version))
        except NotFound:
            return True

    wait_for(is_pruned, "the first version's end")
    site.call(api.Delete(day, wrong=True))
    right = site.send(day, 1)
    site.archive(day, tmp_path)
    assert cells_of(tmp_path, day) == right


def test_and_the_life_that_a_deleted_day_had_been_taken_from(site, new, day, tmp_path):
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    new.take_back(day, tmp_path)
    new.call(api.Delete(day, wrong=True))
    right = new.send(day, 1)
    new.archive(day, tmp_path)
    assert cells_of(tmp_path, day) == right


def test_a_second_archive_that_has_missed_the_replacement_gives_no_deleted_day(site, new, day, tmp_path):
    _, right = correct(site, day, second := tmp_path / "second")
    site.expire(day, home := tmp_path / "home")
    assert site.outcomes(day, second)[day].error and is_refused(second, day)
    with pytest.raises(HypersumError, match="has replaced its own"):
        new.take_back(day, second)
    site.take_back(day, home)
    site.archive(day, second)
    assert cells_of(second, day) == right


def test_nor_does_one_whose_run_is_cut_short(site, day, tmp_path):
    correct(site, day, tmp_path)
    with patch.object(Archive, "put_blob", side_effect=ArchiveFailure), pytest.raises(ArchiveFailure):
        site.archive(day, tmp_path)
    assert is_refused(tmp_path, day)


def test_a_site_that_goes_back_to_before_the_deletion_revives_nothing(site, day, tmp_path):
    site.send(day, 1, 2)
    site.archive(day, place := tmp_path / "archive")
    go_back = site.image(tmp_path / "image")
    _, right = correct(site, day)
    site.archive(day, place)
    go_back()
    site.call(api.SignOff("tap1", day))
    site.drop_captures(day)
    outcome = site.archive(day, place, expire_here=True)
    assert outcome.stays and outcome.outdated and cells_of(place, day) == right
    site.send(day, 3)
    assert site.archive(day, place).undecided and is_refused(place, day)


def test_a_deletion_says_nothing_of_files_that_the_site_had_forgotten(site, day, tmp_path):
    site.send(day, 1)
    go_back = site.image(tmp_path / "image")
    site.send(day, 2)
    site.archive(day, place := tmp_path / "archive")
    go_back()
    site.send(day, 3)  # It has the number and the total of the archive's.
    site.call(api.Delete(day, wrong=True))
    site.send(day, 1)
    assert site.archive(day, place).undecided and is_refused(place, day)


def test_a_day_that_is_deleted_to_make_room_stays_in_the_archive_and_comes_back(site, day, tmp_path):
    site.send(day, 1)
    site.archive(day, stale := tmp_path / "stale")
    whole = site.send(day, 1, 2)
    site.archive(day, place := tmp_path / "archive")
    site.call(api.Delete(day, unarchived=True))
    site.archive(day, place, check=True)
    assert cells_of(place, day) == whole
    site.take_back(day, stale)
    assert not site.archive(day, place).set_aside and is_refused(place, day)


@pytest.mark.parametrize("word", ["a sign-off", "publish", "none"])
def test_a_late_file_replaces_such_a_day_only_if_it_is_chosen(start_cluster, day, tmp_path, word):
    site = Site(lambda count, **settings: start_cluster(count, publish_after_s=0, **settings))
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    site.call(api.Delete(day, unarchived=True))
    site.call(api.SetTap("tap3", True))
    site.client.upload("tap3", "late", (late := Traffic(day, 10, 3)).pcap())
    wait_for(site.client.days, "the day falls due")
    assert site.archive(day, tmp_path).undecided and is_refused(tmp_path, day)
    if word == "none":
        site.expire(day, tmp_path)
        site.take_back(day, f"{tmp_path}#{Archive(tmp_path).newest(day)[-1].life}")
        assert site.archive(day, tmp_path).undecided
    else:
        site.call(api.Publish(day) if word == "publish" else api.SignOff("tap3", day))
        assert site.archive(day, tmp_path).undecided and is_refused(tmp_path, day)
        choose(Archive(f"{tmp_path}#{Archive(tmp_path).newest(day)[-1].life}"), day)
        assert not site.archive(day, tmp_path).undecided and cells_of(tmp_path, day) == late.cells()


@pytest.mark.parametrize("loss", ["tiles", "the home"])
@pytest.mark.parametrize("refilled", [(1,), (1, 2)], ids=["partly", "wholly"])
def test_a_lost_day_that_is_refilled_hides_no_file(site, day, tmp_path, loss, refilled):
    whole = site.send(day, 1, 2)
    site.archive(day, place := tmp_path / "archive")
    if loss == "tiles":
        site.drop_captures(day)
        lose(site, day, tile_blobs(site, day))
    else:
        site.expire(day, tmp_path / "home")
    site.call(api.Delete(day, give_up=loss == "the home", unarchived=True))
    site.send(day, *refilled)
    assert not site.archive(day, place).set_aside
    assert is_refused(place, day) if refilled == (1,) else cells_of(place, day) == whole


def test_readers_need_no_word_where_one_life_has_every_file_and_nothing_was_deleted(site, new, day, tmp_path):
    go_back = site.image(tmp_path / "image")
    whole = site.send(day, 1, 2)
    site.archive(day, place := tmp_path / "archive")
    go_back()
    for one in site, new:
        one.send(day, 1)
        assert not one.archive(day, place).undecided
    assert cells_of(place, day) == whole and len(view(place, day).manifests[day].other_lives) == 2


def test_what_an_earlier_release_replaced_is_refused_until_the_operator_chooses(site, new, day, tmp_path):
    wrong, right = correct(site, day, tmp_path)
    site.archive(day, tmp_path)
    shutil.rmtree(tmp_path / "verdicts")  # It wrote just the same, but for these.
    deleted, replacement = (f"{tmp_path}#{entry.life}" for entry in Archive(tmp_path).newest(day))
    assert "--choose" in run("top", day, "--store", tmp_path, code=1).err
    listed = run("days", "--json", "--store", tmp_path)
    [row] = json.loads(listed.out)
    assert (row["version"], row["packets"]) == (0, None) and replacement in row["caveats"][0]["text"]
    for command in "days", "status":
        assert run(command, "--store", tmp_path).out.split()[-3:] == [day, "0", "-"]
    new.take_back(day, replacement)
    assert new.archive(day, tmp_path).undecided and is_refused(tmp_path, day)
    assert replacement in run("archive", day, "--choose", "--store", tmp_path, code=1).err
    for life, cells in (deleted, wrong), (replacement, right):
        run("archive", day, "--choose", "--store", life)
        assert cells_of(tmp_path, day) == cells and not view(tmp_path, day).manifests[day].other_lives


def test_a_choice_undoes_a_deletion_and_no_later_run_undoes_the_choice(site, day, tmp_path):
    whole, _ = correct(site, day, tmp_path)
    site.expire(day, tmp_path)
    choose(Archive(first_life(tmp_path, day)), day)
    site.archive(day, tmp_path)
    assert cells_of(tmp_path, day) == whole
    with pytest.raises(HypersumError, match="set aside"):
        site.take_back(day, tmp_path)
    site.call(api.Delete(day, give_up=True))
    site.take_back(day, tmp_path)
    cells = whole + site.send(day, 3)
    site.archive(day, tmp_path)
    assert cells_of(tmp_path, day) == cells


def test_a_smaller_version_of_the_same_life_stands_if_it_names_what_it_replaces(site, day, tmp_path):
    """So a command that takes a file out of a day need only discard its earlier versions."""
    _, right = correct(site, day, tmp_path)
    site.archive(day, tmp_path)
    shutil.rmtree(tmp_path / "verdicts")
    old, small = (archive := Archive(tmp_path)).newest(day)
    version = replace(archive.version(small), life=old.life)
    archive.put_entry(version, f"{old.life}.1", [old, small])
    (tmp_path / "versions" / small.name).unlink()
    held = api.HeldDay(
        day, version=version, wrong=(api.Wrong(archive.version(old).snapshot.manifest.digest, 1),)
    )
    set_aside_wrong(archive := Archive(tmp_path), held, archive.entries_of(day))
    assert cells_of(tmp_path, day) == right


def manifest_format_for_earlier_releases(place, day):
    """They parse each name so, read the life with the most packets, and refuse a format above 3."""
    archive, pattern = Archive(place), rf"({day})_([0-9a-f]+-[0-9.]+)_v([0-9]+)_([0-9]+)_([0-9]+)_([0-9a-f]+)"
    names = filter(None, (re.fullmatch(pattern, name) for name in archive.objects.names("versions")))
    entries = (Entry(m[1], m[2], *map(int, m.group(3, 4, 5)), m[6]) for m in names)
    largest = max((one for one in entries if one.life.startswith(archive.life)), key=lambda one: one.packets)
    return records.unpack(archive.part(archive.version(largest).snapshot.manifest), records.Versioned).format


def test_earlier_releases_meet_a_fence_on_just_the_days_that_have_verdicts(site, day, tmp_path):
    """Without one they get the day's own manifest, which they read if it is of their time."""
    site.send(other := "2026-09-01", 1)
    site.archive(other, tmp_path)
    correct(site, day, tmp_path)
    assert manifest_format_for_earlier_releases(tmp_path, day) == FORMAT_VERSION
    site.archive(day, tmp_path)
    life = first_life(tmp_path, day)
    for address in tmp_path, life.rpartition("-")[0]:
        assert manifest_format_for_earlier_releases(address, day) > FORMAT_VERSION
    assert manifest_format_for_earlier_releases(life, day) == FORMAT_VERSION
    assert manifest_format_for_earlier_releases(tmp_path, other) == FORMAT_VERSION


@pytest.mark.parametrize("way", ["at once", "by way of another life", "into a new site"])
def test_a_deleted_day_that_comes_back_from_a_stale_archive_does_not_win(site, new, day, tmp_path, way):
    _, right = correct(site, day, home := tmp_path / "home", stale := tmp_path / "stale")
    site.archive(day, home)
    if way == "into a new site":
        (site := new).take_back(day, home)
        site.archive(day, home)
    else:
        site.call(api.Delete(day, unarchived=True))
        with pytest.raises(HypersumError, match="deleted as wrong"):
            site.take_back(day, stale)
        site.take_back(day, first_life(stale, day) if way == "by way of another life" else home)
    if way == "by way of another life":
        site.archive(day, stale)
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, first_life(stale, day) if way == "at once" else stale)
    if way == "into a new site":
        assert "set aside as wrong" in site.outcomes(day, home)[day].error and cells_of(home, day) == right
    else:
        assert site.archive(day, home).undecided and is_refused(home, day)


@pytest.mark.parametrize("gone", ["deleted for room", "expired and given up"])
def test_a_second_archive_learns_of_a_replacement_that_has_left_the_cluster(site, day, tmp_path, gone):
    _, right = correct(site, day, second := tmp_path / "second")
    (site.archive if gone == "deleted for room" else site.expire)(day, home := tmp_path / "home")
    site.call(api.Delete(day, unarchived=True, give_up=gone != "deleted for room"))
    assert site.archive(day, second).undecided and is_refused(second, day)
    site.take_back(day, home)
    site.archive(day, second)
    assert cells_of(second, day) == right


def test_to_name_a_life_in_a_stale_archive_rejects_none_of_its_later_files(site, day, tmp_path):
    site.send(day, 1)
    site.archive(day, stale := tmp_path / "stale")
    site.send(day, 2)
    site.archive(day, home := tmp_path / "home")
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, first_life(stale, day))
    for step in site.archive, site.expire, site.archive:
        step(day, home)
        assert is_refused(home, day)


@pytest.mark.parametrize("step", ["an unlisted tap's sign-off", "a rebuild"])
def test_no_routine_step_lets_a_late_file_replace_a_whole_day(start_cluster, day, tmp_path, step):
    site = Site(lambda count, **settings: start_cluster(count, publish_after_s=0, **settings))
    site.send(day, 1, 2)
    site.archive(day, tmp_path)
    site.call(api.Delete(day, unarchived=True))
    site.client.upload("tap1", "late", Traffic(day, 10, 3).pcap())
    wait_for(site.client.days, "the day falls due")
    site.client.rebuild(day) if step == "a rebuild" else site.call(api.SignOff("tap1", day))
    assert site.archive(day, tmp_path).undecided and is_refused(tmp_path, day)


@pytest.mark.parametrize("lost", ["a retraction", "a late file"])
def test_a_site_that_has_gone_back_reads_no_life_that_its_archive_passes_over(site, day, tmp_path, lost):
    site.send(day, 1, 2)
    go_back = site.image(tmp_path / "image")
    if lost == "a retraction":
        run("retract", day, "--tap", "tap2", "--store", site.store)
    site.send(day, *[3] * (lost == "a late file"))
    site.archive(day, place := tmp_path / "archive", expire_here=True)
    right = cells_of(place, day)
    go_back()
    assert "`delete --wrong` the day and take it back" in site.archive(day, place).warning
    site.expire(day, place)
    with pytest.raises(NotFound, match="readers get other files"):
        cells_of(site.store, day)
    run("delete", day, "--wrong", "--store", site.store)
    assert not site.archive(day, place).warning and cells_of(place, day) == right
    site.take_back(day, place)
    assert not site.archive(day, place).warning and cells_of(site.store, day) == cells_of(place, day) == right
