"""`delete` in a cluster that has archives: for room, or because the day is wrong."""

import re
import shutil
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from hypersum.archive import copying
from hypersum.archive.choosing import choose, withdraw
from hypersum.archive.leaving import withdraw_wrong
from hypersum.archive.objects import ArchiveFailure, FolderObjects
from hypersum.archive.reading import Archive, Undecided
from hypersum.control.state import archive_records
from hypersum.errors import HypersumError, Refused
from hypersum.plan import records
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, run
from tests.site.archives import Site, is_sound, undecided_lives
from tests.support.site.archive_damage import lose, tile_blobs

DAY, NEXT = "2026-05-01", "2026-05-02"


@pytest.fixture
def site(start_cluster):
    return Site(lambda count, **settings: start_cluster(count, **settings | {"keep_days": 1}))


@pytest.fixture
def home(tmp_path):
    return tmp_path / "home"


def delete(site, *words, code=0, days=DAY):
    return run("delete", days, *words, "--store", site.store, code=code)


def cron(site, place, days="all"):
    return run("archive", days, "--to", place, "--store", site.store)


def is_kept(site, day=DAY):
    return site.call(api.GetDay(day)).receipts > 0


def life_of(place, at=0):
    return f"{place}#{sorted(Archive(place).entries_of(DAY), key=lambda one: one.written_ms)[at].life}"


def test_a_day_that_is_deleted_for_room_expires_so_no_late_file_takes_its_place(site, home):
    whole = site.send(DAY, 1, 2)
    site.send(NEXT, 1)
    site.archive(DAY, home, expire_here=True)
    whole += site.send(DAY, 3)  # No run has copied this.
    assert f"lacks {NEXT}" in delete(site, "--yes", days=f"{DAY}..{NEXT}", code=1).err
    assert "would expire" in delete(site, "--dry-run").out and is_kept(site)
    with pytest.raises(HypersumError, match="read back"):
        site.call(api.Delete(DAY))
    assert f"expired into {home}" in delete(site).out
    assert not is_kept(site) and is_kept(site, NEXT)
    with pytest.raises(Refused, match="expired"):
        site.send(DAY, 4)
    site.call(api.SignOff("tap4", DAY))
    cron(site, home)
    assert cells_of(home, DAY) == cells_of(site.store, DAY) == whole
    site.take_back(DAY, home)
    whole += site.send(DAY, 4)
    cron(site, home)
    assert cells_of(home, DAY) == whole


def test_it_is_read_back_first(site, home):
    cells = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    disk = home.rename(home.with_name("disk"))
    home.mkdir()
    assert "mounted" in delete(site, code=1).err and is_kept(site) and not list(home.iterdir())
    disk.rename(home)
    tile = min((home / "days" / DAY).glob("*.tile-*"))
    tile.write_bytes(bytes(tile.stat().st_size))
    delete(site)
    assert cells_of(home, DAY) == cells and is_sound(home, DAY)


def test_without_a_home_or_before_its_end_it_stays(today, site, home):
    site.send(DAY, 1)
    site.send(today, 1)
    cron(site, home)
    site.restart(lambda _: None)
    assert "--expire-here" in delete(site, code=1).err and is_kept(site)
    site.archive(DAY, home, expire_here=True)
    assert "hasn't ended" in delete(site, days=today, code=1).err and is_kept(site, today)
    delete(site, "--unarchived", days=today)
    assert not is_kept(site, today) and not site.archive(DAY, home).set_aside and cells_of(home, today)


@pytest.mark.parametrize("is_taken_back", [False, True])
def test_a_plain_run_puts_back_the_blobs_that_an_entry_has_lost(site, home, is_taken_back):
    cells = site.send(DAY, 1)
    site.archive(DAY, home)
    if is_taken_back:
        delete(site, "--unarchived")
        site.take_back(DAY, home)
        site.archive(DAY, home)
    min((home / "days" / DAY).glob("*.tile-*")).unlink()
    assert site.archive(DAY, home).copied_bytes
    assert cells_of(home, DAY) == cells and is_sound(home, DAY)
    assert not site.archive(DAY, home).copied_bytes


@pytest.mark.parametrize("state", ["kept", "expired", "thinned"])
def test_a_wrong_day_leaves_the_home_at_once_and_another_archive_at_its_next_run(site, home, tmp_path, state):
    site.send(DAY, 1, 2)
    site.archive(DAY, second := tmp_path / "second")
    site.archive(DAY, home, expire_here=True)
    site.send_today()
    if state != "kept":
        delete(site)
    if state == "thinned":
        site.set_policy(keep_hours_days=1)
        assert site.archive(DAY, home).thinned
    delete(site, "--wrong")
    assert "set aside" in cron(site, second).out
    for place in home, second:
        with pytest.raises(Undecided, match="withdrawn"):
            cells_of(place, DAY)
        assert not cron(site, place).err
    right = site.send(DAY, 1)
    for place in home, second:
        assert not cron(site, place).err and cells_of(place, DAY) == right


@pytest.mark.parametrize("has_home", [False, True])
def test_it_leaves_at_once_every_archive_that_the_command_can_reach(site, home, tmp_path, has_home):
    cells = site.send(DAY, 1)
    run("archive", "all", "--to", home, *["--expire-here"] * has_home, "--store", site.store)
    run("archive", "all", "--to", tmp_path / "mis/typed", "--store", site.store, code=1)
    for place in (second := tmp_path / "second"), (away := tmp_path / "away"):
        cron(site, place)
    site.restart(lambda _: None)
    disk = away.rename(tmp_path / "disk")
    away.mkdir()
    [line] = delete(site, "--wrong").err.splitlines()
    assert f"{away} may serve" in line and not list(away.iterdir()) and cells_of(disk, DAY) == cells
    assert Archive(home).is_withdrawn(DAY) and Archive(second).is_withdrawn(DAY)
    cron(site, disk.rename(away))
    assert Archive(away).is_withdrawn(DAY)


def test_it_names_a_later_version_that_a_site_which_has_gone_back_never_had(site, home, tmp_path):
    """That may be the right one, which the operator is about to take back."""
    cells = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    go_back = site.image(tmp_path / "image")
    cells += site.send(DAY, 2)
    cron(site, home)
    go_back()
    assert f"(600 packets) still stands for {DAY}" in delete(site, "--wrong").err
    site.take_back(DAY, home)
    assert cells_of(site.store, DAY) == cells


def test_a_new_site_gets_a_home_and_the_right_days_and_is_told_what_its_deletion_leaves(
    start_cluster, site, home, tmp_path
):
    cells = site.send(DAY, 1)
    site.send(NEXT, 1)
    cron(site, home)
    delete(site, "--wrong", days=NEXT)
    new = Site(start_cluster)
    run("archive", "all", "--to", tmp_path / "own", "--expire-here", "--store", new.store)
    assert new.call(api.GetHome()).place == str(tmp_path / "own")
    back = run("archive", "all", "--from", home, "--store", new.store)
    assert f"{NEXT} has been withdrawn" in back.err and "already" not in back.out
    run("archive", NEXT, "--from", home, "--store", new.store, code=1)
    assert "came from an archive that wasn't told" in delete(new, "--wrong").err
    assert cells_of(home, DAY) == cells
    cron(new, home)
    assert Archive(home).is_withdrawn(DAY)


def test_but_it_writes_in_no_other_users_folder(site, home):
    site.send(DAY, 1)
    cron(site, home)
    site.call(api.Delete(DAY, wrong=True))
    with patch("os.geteuid", return_value=home.stat().st_uid + 1):
        assert "another user" in str(withdraw_wrong(site.client, None, [DAY]).failures[str(home)])
    assert not (home / "verdicts").exists()


def test_the_command_fails_until_the_home_has_heard_and_names_what_ends_that(site, home):
    site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    disk = home.rename(home.with_name("disk"))
    assert "until `hypersum archive` has run" in delete(site, "--wrong", code=1).err and not is_kept(site)
    disk.rename(home)
    assert f"archive {DAY} --withdraw" in delete(site, "--wrong", code=1).err
    cron(site, home)
    assert Archive(home).is_withdrawn(DAY)


@pytest.mark.parametrize("why", ["lacks", "mounted", "hasn't ended", "stray", "in its place"])
def test_a_dry_run_is_refused_as_the_command_is(today, site, home, why):
    day = {"hasn't ended": today, "stray": "1970-01-01"}.get(why, DAY)
    if why == "stray":
        site.client.upload("tap1", "file", with_a_stray(Traffic(DAY, 300, 1).pcap()))
        site.publish(day)
    else:
        site.send(day, 1)
    site.send(NEXT, 1)
    site.archive(NEXT if why == "lacks" else day, home, expire_here=True)
    if why == "mounted":
        shutil.rmtree(home / "id")
    if why == "in its place":
        withdraw(Archive(home), DAY)
    before = sorted(home.rglob("*"))
    assert why in delete(site, "--dry-run", days=day, code=1).err and sorted(home.rglob("*")) == before
    delete(site, days=day, code=1)
    assert is_kept(site, day)


def with_a_stray(pcap):
    return pcap[:24] + bytes(4) + pcap[28:]


def test_announcements_that_stayed_go_with_their_day(site, home):
    site.send(DAY, 1)
    with patch.object(FolderObjects, "delete", side_effect=ArchiveFailure("these keys can't delete")):
        site.archive(DAY, home, expire_here=True)
    assert Archive(home).announced()
    delete(site)
    site.send_today()
    site.set_policy(keep_archived_days=1)
    assert site.archive(DAY, home).removed and not list(home.glob(f"*/{DAY}_*"))


def test_of_a_choice_and_a_deletion_the_later_stands(site, home):
    cells = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    withdraw(Archive(home), DAY)
    for _ in range(2):
        choose(Archive(life_of(home)), DAY)
        cron(site, home)
        assert cells_of(home, DAY) == cells
        if not is_kept(site):
            site.take_back(DAY, home)
        delete(site, "--wrong")
        with pytest.raises(Undecided, match="withdrawn"):
            cells_of(home, DAY)


@pytest.mark.parametrize("chooses", [False, True])
def test_the_advice_of_a_refused_take_back_ends_with_the_whole_day(site, home, chooses):
    whole = site.send(DAY, 1, 2)
    site.archive(DAY, home, expire_here=True)
    delete(site, "--unarchived")
    late = site.send(DAY, 3, size=10)
    cron(site, home)
    if chooses:
        choose(Archive(life_of(home)), DAY)
    advice = run("archive", DAY, "--from", life_of(home), "--store", site.store, code=1).err
    for step in re.findall("`([^`]+)`", advice):
        run(*step.split(), DAY, "--store", site.store)
        cron(site, home)
        with suppress(*[Undecided] * (step == "publish" and not chooses)):
            assert cells_of(home, DAY) == whole
    site.take_back(DAY, home)
    cron(site, home)
    assert cells_of(home, DAY) == cells_of(site.store, DAY) == whole
    site.send(DAY, 3, size=10)
    assert not cron(site, home).err and cells_of(home, DAY) == whole + late


def test_each_run_and_health_name_a_refused_day_that_the_cluster_no_longer_has(site, home):
    site.send(NEXT, 1)
    for seed in 1, 2:
        site.send(DAY, seed)
        site.archive(DAY, home, expire_here=True)
        delete(site, "--unarchived")
    for days in "all", NEXT:
        assert f"{DAY} has several lives" in cron(site, home, days).err
        assert DAY in site.call(api.GetStatus()).archive_troubles[str(home)]
    choose(Archive(undecided_lives(home, DAY)[0]), DAY)
    assert not cron(site, home).err and not site.call(api.GetStatus()).archive_troubles


def test_a_day_that_an_earlier_release_took_back_gives_way_to_its_correction(site, home):
    def without_source(call, ask=site.client.call, **options):
        return ask(replace(call, source=b"") if isinstance(call, api.TakeBack) else call, **options)

    site.send(DAY, 1, 2)
    site.archive(DAY, home)
    site.call(api.Delete(DAY, unarchived=True))
    with patch.object(site.client, "call", without_source):
        site.take_back(DAY, home)
    cron(site, home)
    delete(site, "--wrong")
    right = site.send(DAY, 1)
    assert not cron(site, home).err and cells_of(home, DAY) == right


def test_no_run_copies_to_an_address_that_names_a_life(site, home):
    site.send(DAY, 1)
    site.archive(DAY, home)
    assert "leave out #" in run("archive", DAY, "--to", life_of(home), "--store", site.store, code=1).err


def test_a_day_that_seems_lost_needs_a_word_too(site, home):
    """Its nodes may only be off."""
    site.send(NEXT, 1)
    site.archive(NEXT, home, expire_here=True)
    site.send(DAY, 1)
    site.drop_captures(DAY)
    lose(site, DAY, tile_blobs(site, DAY))
    assert "--unarchived" in delete(site, code=1).err and is_kept(site)


def test_a_wrong_range_takes_its_expired_days_too(site, home):
    for day in DAY, NEXT:
        site.send(day, 1)
    site.outcomes("all", home, expire_here=True)
    delete(site)
    assert "2 days" in delete(site, "--wrong", "--yes", days=f"{DAY}..{NEXT}").out
    assert [one.version for one in Archive(home).days()] == [0, 0] and not site.client.days()


def test_a_day_that_the_homes_own_rule_has_removed_holds_up_no_deletion(site, home):
    site.send(DAY, 1)
    site.expire(DAY, home)
    shutil.rmtree(home / "versions")
    cells = site.send(NEXT, 1)
    site.archive(NEXT, home, age_rule_days=1)
    delete(site, days=NEXT)
    assert cells_of(home, NEXT) == cells


def test_a_day_that_is_taken_back_by_name_after_a_mistake_stays(site, home):
    cells = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    delete(site)
    site.take_back(DAY, home)
    cron(site, home)
    delete(site, "--wrong")
    site.take_back(DAY, life_of(home, -1))
    for step in (), (), ("--unarchived",):
        delete(site, *step) if step else None
        assert not cron(site, home).err and cells_of(home, DAY) == cells


def test_the_advice_for_a_life_that_was_passed_over_keeps_the_chosen_one(site, home):
    right = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    delete(site)
    site.take_back(DAY, home)
    site.send(DAY, 2)
    cron(site, home)
    choose(Archive(life_of(home)), DAY)
    assert "`delete --wrong` the day and take it back" in cron(site, home).err
    for step in lambda: delete(site, "--wrong"), lambda: site.take_back(DAY, home):
        step()
        assert not cron(site, home).err and cells_of(home, DAY) == right
    delete(site, "--wrong")
    assert Archive(home).is_withdrawn(DAY)


@pytest.mark.parametrize("killed", ["before a later run", "last"])
def test_an_entry_that_was_never_written_costs_no_chosen_life(site, home, killed):
    class Killed(BaseException):
        pass

    right = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    delete(site)
    site.take_back(DAY, home)
    for seed in 2, 3:
        site.send(DAY, seed)
        if (seed == 3) == (killed == "last"):
            with patch.object(Archive, "put_entry", side_effect=Killed), pytest.raises(Killed):
                site.archive(DAY, home)
        else:
            cron(site, home)
    assert Archive(home).announced()
    choose(Archive(life_of(home)), DAY)
    delete(site, "--wrong")
    assert cells_of(home, DAY) == right
    assert not cron(site, home).err and cells_of(home, DAY) == right


def archive_a_wrong_life(site, home):
    """Return the cells of the life that it has come from."""
    right = site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    delete(site)
    site.take_back(DAY, home)
    site.send(DAY, 2)
    cron(site, home)
    return right


@pytest.mark.parametrize("is_killed", [False, True], ids=["ends", "killed"])
@pytest.mark.parametrize("moment", ["announcing", "put_entry"])
@pytest.mark.parametrize("chooses", ["before the run", "during it"])
def test_nor_does_a_run_that_the_deletion_overtakes(site, home, chooses, moment, is_killed):
    class Killed(BaseException):
        pass

    def overtaken(*arguments):
        chooses == "during it" and choose(Archive(life_of(home)), DAY)
        delete(site, "--wrong")
        assert cells_of(home, DAY) == right
        return step(*arguments)

    right = archive_a_wrong_life(site, home)
    chooses == "before the run" and choose(Archive(life_of(home)), DAY)
    site.send(DAY, 3)
    with patch.object(Archive, "put_entry", Mock(side_effect=Killed) if is_killed else Archive.put_entry):
        step = getattr(Archive, moment)
        with patch.object(Archive, moment, overtaken), suppress(Killed):
            site.archive(DAY, home)
    assert len(Archive(home).entries_of(DAY)) == 3 - is_killed and cells_of(home, DAY) == right
    assert not cron(site, home).err and cells_of(home, DAY) == right


def test_nor_does_a_deletion_that_is_killed_between_its_verdicts(site, home):
    class Killed(BaseException):
        pass

    def put_and_die(*arguments, put_verdict=Archive.put_verdict):
        put_verdict(*arguments)
        raise Killed

    right = archive_a_wrong_life(site, home)
    choose(Archive(life_of(home)), DAY)
    site.call(api.Delete(DAY, wrong=True))
    with patch.object(Archive, "put_verdict", put_and_die), pytest.raises(Killed):
        withdraw_wrong(site.client, site.call(api.GetHome()), [DAY])
    assert not cron(site, home).err and cells_of(home, DAY) == right


def test_a_run_that_a_deletion_overtakes_sets_its_own_entry_aside(site, home):
    site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    site.send(DAY, 2)
    put_entry = Archive.put_entry

    def delete_first(*arguments):
        delete(site, "--wrong")
        return put_entry(*arguments)

    with patch.object(Archive, "put_entry", delete_first):
        site.archive(DAY, home)
    assert Archive(home).is_withdrawn(DAY)
    for path in (home / "verdicts").glob("*_withdrawn"):  # Release 0.10.0 passes over these.
        path.unlink()
    with pytest.raises(Undecided):
        cells_of(home, DAY)


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("moment", ["after its last blob", "just before its entry"])
def test_nor_does_the_home_serve_that_day_if_the_run_is_killed_after_writing_its_entry(
    site, home, moment, is_archived
):
    class Killed(BaseException):
        pass

    def put_and_die(*arguments, put_entry=Archive.put_entry):
        moment == "just before its entry" and delete(site, "--wrong")
        put_entry(*arguments)
        raise Killed

    def copy_and_delete(*arguments, refs_of=copying.refs_of):
        for ref in refs_of(*arguments):
            Archive(home).put_blob(ref.blob, site.client.whole_blob(ref, lambda data: data), mends=False)
        moment == "after its last blob" and delete(site, "--wrong")
        return []

    site.send(first := DAY if is_archived else "2020-01-01", 1)
    site.archive(first, home, expire_here=True)
    site.send(DAY, 2)
    with (
        patch.object(Archive, "put_entry", put_and_die),
        patch.object(copying, "refs_of", copy_and_delete),
        pytest.raises(Killed),
    ):
        site.archive(DAY, home)
    assert len(Archive(home).entries_of(DAY)) == 1 + is_archived
    with pytest.raises(Undecided, match="withdrawn as wrong"):
        cells_of(home, DAY)
    cells = site.send(DAY, 3)
    site.archive(DAY, home)
    assert cells_of(home, DAY) == cells


def test_a_list_in_cold_storage_fails_only_a_run_that_must_read_it(site, home):
    site.send(DAY, 1)
    site.archive(DAY, home, expire_here=True)
    for path in list((home / "days" / DAY).glob("*.pages*")):
        path.unlink()
        path.symlink_to(path.name)  # Unlike a file's mode, a loop stops root too.
    assert not cron(site, home).err
    assert "stays" in delete(site, code=1).err and is_kept(site)


def day_of_versions(*digests, **fields):
    parts = (Part(Ref("", (), 0, 0), digest) for digest in digests)
    return Day(DAY, 1, snapshots=tuple(Snapshot(part, 1, 1, 1, 0.0) for part in parts), **fields)


def versions_with(**record):
    term = SimpleNamespace(now_s=lambda: 5, commits=SimpleNamespace(stage=lambda _: None))
    return archive_records.Versions(term, {archive_records.VERSIONS + DAY: records.encode(record)})


@pytest.mark.parametrize(
    ("is_vouched", "deleted", "wrong"), [(True, 7, [b"a", b"b"]), (False, 7, [b"a"]), (True, 9, [b"a"])]
)
def test_what_an_operator_replaced_under_0_10_stays_replaced(is_vouched, deleted, wrong):
    versions = versions_with(since=7, replaced=[b"a"], discarded=[b"b"], is_vouched=is_vouched)
    day = day_of_versions(b"c", deleted=deleted)
    assert [one.digest for one in versions.wrong(day)] == wrong
    versions.note_deleted(day, is_wrong=False)
    assert [one.digest for one in versions.wrong(Day(DAY, deleted=11))] == wrong


def test_an_archived_version_is_named_however_many_the_day_keeps():
    digests = [bytes([number]) for number in range(200)]
    (versions := versions_with()).give(day_of_versions(digests[0]))
    versions.note_deleted(day_of_versions(*digests), is_wrong=True)
    assert digests[0] in [one.digest for one in versions.wrong(Day(DAY, deleted=3))]
