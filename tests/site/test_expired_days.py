"""A day that goes into an archive and comes back is the same day, with all that was said of it."""

import itertools
import shutil
from datetime import date, timedelta
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.archive.copying import all_sound, copy_days
from hypersum.archive.reading import Archive
from hypersum.build import build
from hypersum.errors import HypersumError, NotFound
from hypersum.node.label import read_label
from hypersum.protocol import api
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head
from tests.client.commands import Traffic, cells_of, run, wait_for, write
from tests.site.archives import Site, undecided_lives, view

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


@pytest.fixture
def day():
    return str(date(2026, 4, 30) + timedelta(next(NUMBERS)))


def manifest(place, day):
    return view(place, day).manifests[day]


def by_watcher(day):
    """The sign-off of a watcher that has sent each file once, before any deletion."""
    return api.SignOff("tap1", day, ended=True, since=-1, resent=0, resent_packets=0)


def send_and_sign(site, day):
    cells = site.send(day, 1)
    site.call(api.SignOff("tap1", day))
    return cells + site.send(day, 2)


def test_an_expired_day_takes_sign_offs_and_withdrawals_and_its_archive_gets_them(site, day, tmp_path):
    send_and_sign(site, day)
    site.expire(day, place := tmp_path / "archive")
    shutil.copytree(place, stale := tmp_path / "stale")
    site.call(api.WithdrawSignOff("tap1", day))
    site.call(api.SignOff("tap2", day))
    assert [bool(site.archive(day, place).copied_bytes) for _ in "12"] == [True, False]
    assert manifest(place, day).unsigned_taps == ("tap1",)
    assert day not in (one.day for one in site.call(api.GetStatus(all_days=True)).days)
    site.take_back(day, stale)
    assert site.signed_off(day) == ("tap2",) and manifest(site.store, day).unsigned_taps == ("tap1",)
    with pytest.raises(NotFound, match="withdrawn"):
        site.call(by_watcher(day))
    site.send(day, 3)
    assert manifest(site.store, day).unsigned_taps == ("tap1",)


@pytest.mark.parametrize("expires", [False, True], ids=["deleted", "expired elsewhere"])
def test_an_entry_from_before_a_withdrawal_does_not_undo_it(site, day, tmp_path, expires):
    send_and_sign(site, day)
    site.archive(day, stale := tmp_path / "stale")
    site.call(api.WithdrawSignOff("tap1", day))
    site.expire(day, tmp_path / "home") if expires else site.call(api.Delete(day, unarchived=True))
    site.take_back(day, stale)
    assert not site.signed_off(day) and manifest(site.store, day).unsigned_taps == ("tap1",)


def test_a_watcher_signs_off_a_day_that_came_back_but_not_one_that_was_given_up(site, day, tmp_path):
    site.send(day, 1)
    site.expire(day, tmp_path)
    site.take_back(day, tmp_path)
    site.call(by_watcher(day))
    assert site.signed_off(day) == ("tap1",)
    site.expire(day, tmp_path)
    site.call(api.Delete(day, give_up=True))
    with pytest.raises(NotFound, match="deleted"):
        site.call(by_watcher(day))
    assert not site.signed_off(day)


def test_a_sign_off_of_an_expired_day_lifts_the_caveat_for_every_reader(site, day, tmp_path):
    send_and_sign(site, day)
    site.call(api.WithdrawSignOff("tap1", day))
    site.call(api.SignOff("tap2", day))
    site.send(day, 3)
    site.call(api.WithdrawSignOff("tap2", day))
    site.expire(day, place := tmp_path / "archive")
    shutil.copytree(place, stale := tmp_path / "stale")
    assert manifest(place, day).unsigned_taps == ("tap1", "tap2")
    for tap, left in ("tap1", ("tap2",)), ("tap2", ()):
        site.call(api.SignOff(tap, day))
        site.archive(day, place)
        assert manifest(place, day).unsigned_taps == left
    site.take_back(day, stale)
    assert not manifest(site.store, day).unsigned_taps
    site.call(api.WithdrawSignOff("tap1", day))
    assert manifest(site.store, day).unsigned_taps == ("tap1",)
    site.archive(day, place)
    assert manifest(place, day).unsigned_taps == ("tap1",)


def test_a_site_that_went_back_erases_no_archived_withdrawal_or_doubt(site, day, tmp_path):
    def caveats(store):
        return (found := manifest(store, day)).unsigned_taps, found.doubtful

    send_and_sign(site, day)
    go_back = site.image(tmp_path / "image")
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, place := tmp_path / "archive")
    entry = (archive := Archive(place)).entry(day)
    archive.put_entry(replace(archive.version(entry), doubtful=True), entry.life, [entry])  # A restore's.
    go_back()
    assert not site.archive(day, place).copied_bytes
    site.send(day, 3)
    site.archive(day, place)
    assert caveats(place) == (("tap1",), True)
    assert [site.take_back(day, place).took_caveats for _ in "12"] == [True, False]
    assert caveats(site.store) == (("tap1",), True)
    site.call(api.SignOff("tap1", day))
    site.archive(day, place)
    assert caveats(place) == ((), True)


@pytest.mark.parametrize("caveat", ["a withdrawal of 0.7.0", "a doubt until nodes return"])
def test_a_site_that_went_back_erases_no_caveat_that_has_no_id(site, day, tmp_path, caveat):
    send_and_sign(site, day)
    site.archive(day, tmp_path)
    version = (archive := Archive(tmp_path)).version(entry := archive.entry(day))
    if "doubt" in caveat:
        version = replace(version, doubtful=True, until_heard=("7-1",))
    else:
        version = replace(version, signed_off=(), snapshot=replace(version.snapshot, withdrawn=("tap1",)))
    archive.put_entry(version, entry.life, [entry])
    site.archive(day, tmp_path)
    site.send(day, 3)
    site.archive(day, tmp_path)
    assert site.take_back(day, tmp_path).took_caveats
    for store in tmp_path, site.store:
        found = manifest(store, day)
        assert (found.doubtful, found.unsigned_taps) == (
            (True, ()) if "doubt" in caveat else (False, ("tap1",))
        )
    site.call(api.SignOff("tap1", day))
    site.archive(day, tmp_path)
    assert not manifest(tmp_path, day).unsigned_taps


def archive_a_withdrawal_as_0_7_did(place, day):
    version = (archive := Archive(place)).version(entry := archive.entry(day))
    snapshot = replace(version.snapshot, withdrawn=("tap1",))
    version = replace(version, signed_off=(), withdrawals={}, ended={}, snapshot=snapshot)
    return archive.put_entry(version, entry.life, [entry])


@pytest.mark.parametrize("publishes", [True, False])
def test_a_site_that_went_back_to_between_two_withdrawals_of_0_7_keeps_the_second(
    site, day, tmp_path, publishes
):
    send_and_sign(site, day)
    site.call(api.WithdrawSignOff("tap1", day))
    site.call(api.SignOff("tap1", day))
    site.send(day, 3) if publishes else None
    site.archive(day, tmp_path)
    archive_a_withdrawal_as_0_7_did(tmp_path, day)
    site.send(day, 4) if publishes else None
    site.archive(day, tmp_path)
    assert manifest(tmp_path, day).unsigned_taps == ("tap1",)
    assert site.take_back(day, tmp_path).took_caveats
    site.call(api.SignOff("tap1", day))
    site.archive(day, tmp_path)
    assert not manifest(tmp_path, day).unsigned_taps


def test_a_sign_off_that_came_back_with_the_day_ends_no_withdrawal_of_0_7(site, day, tmp_path):
    send_and_sign(site, day)
    site.archive(day, older := tmp_path / "older")
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, older)
    site.send(day, 3)  # Its capture keeps the day from expiring.
    site.archive(day, place := tmp_path / "archive")
    archive_a_withdrawal_as_0_7_did(place, day)
    site.send(day, 4)
    site.archive(day, place)
    assert manifest(place, day).unsigned_taps == ("tap1",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O421: it seems older than the sign-off")
def test_nor_does_one_that_only_seems_later_since_a_slow_clock_dated_the_entry(site, day, tmp_path):
    send_and_sign(site, day)
    site.call(api.WithdrawSignOff("tap1", day))
    site.call(api.SignOff("tap1", day))
    site.send(day, 3)
    site.archive(day, tmp_path)
    entry = archive_a_withdrawal_as_0_7_did(tmp_path, day)
    first, second = sorted((tmp_path / "versions").glob(f"{day}_*"))
    first.unlink()
    second.rename(second.with_name(entry._replace(written_ms=entry.written_ms - 3600_000).name))
    site.send(day, 4)
    site.archive(day, tmp_path)
    assert manifest(tmp_path, day).unsigned_taps == ("tap1",)


@pytest.mark.parametrize("publishes", [True, False])
def test_a_later_sign_off_ends_a_withdrawal_that_0_7_archived(site, day, tmp_path, publishes):
    send_and_sign(site, day)
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, tmp_path)
    entry = archive_a_withdrawal_as_0_7_did(tmp_path, day)
    wait_for(lambda: site.call(api.ListVersions())[0].at_ms > entry.written_ms + 1000, "a later second")
    site.call(api.SignOff("tap1", day))
    site.send(day, 3) if publishes else None
    site.archive(day, tmp_path)
    assert not manifest(tmp_path, day).unsigned_taps


def test_an_entry_that_awaited_a_late_file_brings_back_no_ended_withdrawal(site, day, tmp_path):
    send_and_sign(site, day)
    site.call(api.WithdrawSignOff("tap1", day))
    site.call(api.SignOff("tap1", day))
    site.archive(day, tmp_path)
    version = (archive := Archive(tmp_path)).version(entry := archive.entry(day))
    archive.put_entry(replace(version, signed_off=()), entry.life, [entry])
    site.send(day, 3)
    site.archive(day, tmp_path)
    assert not manifest(tmp_path, day).unsigned_taps


def test_an_expiry_hides_no_file_that_a_deletion_took(site, day, tmp_path):
    site.send(day, 1)
    site.call(api.Delete(day, unarchived=True))
    site.send(day, 2)
    site.expire(day, tmp_path)
    site.take_back(day, tmp_path)
    with pytest.raises(NotFound, match="hasn't sent again"):
        site.call(api.SignOff("tap1", day, resent=0))
    site.call(api.SignOff("tap2", day, resent=0))


def test_a_silence_that_is_undone_brings_the_gaps_back_here_and_in_the_archive(site, day, tmp_path):
    site.send(day, 9)
    site.call(api.SetTap("tap9", listed=False, silence_s=86400))
    site.expire(day, tmp_path)
    site.take_back(day, tmp_path)
    assert manifest(site.store, day).silences == {"tap9": 86400}
    for seconds, silences in (60, {"tap9": 60}), (0, {}):
        site.call(api.SetTap("tap9", listed=False, silence_s=seconds))
        assert manifest(site.store, day).silences == silences
        assert site.archive(day, tmp_path).expired and manifest(tmp_path, day).silences == silences
        site.take_back(day, tmp_path)


def test_a_life_that_was_deleted_does_not_hide_the_one_that_was_taken_back_instead(site, day, tmp_path):
    right = site.send(day, 1)
    site.expire(day, tmp_path)
    first = f"{tmp_path}#{Archive(tmp_path).newest(day)[0].life}"
    site.take_back(day, tmp_path)
    site.send(day, 2)
    site.archive(day, tmp_path)
    site.call(api.Delete(day, wrong=True))
    site.take_back(day, first)
    site.expire(day, tmp_path)
    assert cells_of(tmp_path, day) == right and not manifest(tmp_path, day).other_lives
    site.take_back(day, tmp_path)
    assert cells_of(site.store, day) == right


def test_a_withdrawal_is_not_hidden_by_a_life_that_was_taken_before_it(site, day, tmp_path, start_cluster):
    send_and_sign(site, day)
    site.archive(day, place := tmp_path / "archive")
    (other := Site(start_cluster)).take_back(day, place)
    other.send(day, 3)
    other.archive(day, place)
    assert not manifest(place, day).other_lives
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, place)
    assert [manifest(life, day).unsigned_taps for life in manifest(place, day).other_lives] == [("tap1",)]


def test_a_life_that_took_itself_back_still_stands(site, day, tmp_path):
    site.send(day, 2, size=10)
    site.archive(day, place := tmp_path / "archive")
    site.call(api.Delete(day, wrong=True))
    go_back = site.image(tmp_path / "image")
    cells = site.send(day, 1)
    site.archive(day, place)
    go_back()
    site.take_back(day, f"{place}#{Archive(place).newest(day)[0].life}")
    site.call(api.SignOff("tap1", day))
    site.archive(day, place)
    assert cells_of(place, day) == cells


def test_a_file_hides_no_other_that_begins_with_the_same_packet(site, day, tmp_path):
    def archive_with(seed):
        traffic = Traffic(day, seed=seed)
        traffic.packets[0] = Traffic(day).packets[0]
        site.client.upload("east", "file", traffic.pcap())
        site.publish(day)
        site.archive(day, place)

    place, go_back = tmp_path / "archive", site.image(tmp_path / "image")
    archive_with(1)
    go_back()
    archive_with(2)
    assert len(undecided_lives(place, day)) == 2


def test_a_site_that_went_back_is_told_of_the_life_that_it_has_forgotten(site, day, tmp_path):
    cells = site.send(day, 1)
    site.expire(day, place := tmp_path / "archive")
    go_back = site.image(tmp_path / "image")
    site.take_back(day, place)
    cells += site.send(day, 2)
    site.archive(day, place)
    go_back()
    newer = f"{place}#{Archive(place).newest(day)[0].life}"
    with pytest.raises(HypersumError, match=rf"{newer} \(600 packets"):
        site.take_back(day, place)
    assert site.take_back(day, newer).version == 2 and cells_of(site.store, day) == cells


def test_a_restores_doubt_reaches_the_archive_and_outlasts_taking_an_older_copy_back(start_cluster, tmp_path):
    def lose_the_records(folder):
        for path in [*folder.glob("catalog.sqlite*"), *folder.rglob("journal/*")]:
            path.unlink()

    site, place, expired, deleted = Site(start_cluster), tmp_path / "archive", "2026-06-01", "2026-06-02"
    for day in expired, deleted:
        site.send(day, 1)
        site.archive(day, place)
    site.expire(expired, place)
    run("cluster", "backup", tmp_path / "backup", "--store", site.store)
    backed_up = decode_head(site.call(api.Backup())[HEAD]).commit
    site.send(deleted, 2)
    disk = Path(site.cluster.nodes[0].dir), site.cluster.config.name
    wait_for(lambda: read_label(*disk).journalled > backed_up, "the heartbeat that tells of it (O761)")
    site.restart(lose_the_records)
    run("cluster", "restore", tmp_path / "backup", "--without", 1, "--store", site.store)
    site.call(api.Delete(deleted, unarchived=True))
    site.take_back(deleted, place)
    assert manifest(site.store, deleted).doubtful
    site.archive(expired, place)
    assert manifest(place, expired).doubtful


@pytest.mark.parametrize("has_own_file", [False, True])
def test_after_going_back_the_address_chooses_the_life_of_an_expired_day(site, day, tmp_path, has_own_file):
    site.send(day, 1)
    go_back = site.image(tmp_path / "image")
    cells = site.send(day, 1, 2, 3)
    site.archive(day, place := tmp_path / "archive")
    larger = f"{place}#{Archive(place).entry(day).life}"
    go_back()
    site.send(day, *[4] * has_own_file)
    site.expire(day, place)
    with pytest.raises(HypersumError, match="several"):
        site.take_back(day, place)
    if has_own_file:
        with pytest.raises(HypersumError, match="lacks some files"):
            site.take_back(day, larger)
        site.call(api.Delete(day, give_up=True))
    site.take_back(day, larger)
    assert cells_of(site.store, day) == cells


@pytest.mark.parametrize("signs_again", [False, True])
def test_an_archives_older_version_has_the_later_withdrawals(site, day, tmp_path, signs_again):
    send_and_sign(site, day)
    version = site.archive(day, tmp_path).version
    site.call(api.WithdrawSignOff("tap1", day))
    if signs_again:
        site.call(api.SignOff("tap1", day))
    site.send(day, 3)
    site.archive(day, tmp_path)
    for source in site.client, Archive(tmp_path):
        assert source.manifest(day, version=version).unsigned_taps == ("tap1",)
        assert source.manifest(day).unsigned_taps == ("tap1",) * (not signs_again)


def test_a_sign_off_that_followed_the_publication_can_be_withdrawn(site, day, tmp_path):
    site.send(day, 1, 2)
    site.call(api.SignOff("tap1", day))
    for tap in "tap1", "tap2":  # The second has nothing to withdraw.
        site.call(api.WithdrawSignOff(tap, day))
    site.archive(day, tmp_path)
    assert [manifest(store, day).unsigned_taps for store in (site.store, tmp_path)] == [("tap1",)] * 2


def test_a_new_cluster_withdraws_a_sign_off_that_came_with_the_day(site, start_cluster, day, tmp_path):
    send_and_sign(site, day)
    site.archive(day, place := tmp_path / "archive")
    (new := Site(start_cluster)).take_back(day, place)
    new.call(api.WithdrawSignOff("tap1", day))
    assert manifest(new.store, day).unsigned_taps == ("tap1",)


def test_a_build_and_an_archive_share_no_folder(site, day, tmp_path):
    cells = site.send(day, 1)
    site.archive(day, place := tmp_path / "archive")
    late = write(tmp_path / "west" / "late.pcap", Traffic(day, seed=2).pcap())
    with pytest.raises(HypersumError, match="is an archive"):
        build([late], place)
    assert cells_of(place, day) == cells
    build([late], tmp_path / "built")
    with pytest.raises(HypersumError, match="hides an archive"):
        site.archive(day, tmp_path / "built")


def test_a_slow_run_hides_no_withdrawal_that_a_later_one_has_archived(site, day, tmp_path):
    send_and_sign(site, day)
    slow = copy_days(site.client, day, Archive(tmp_path))  # It has asked the cluster, and copied nothing.
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, tmp_path)
    assert all_sound(slow)[0].copied_bytes
    assert manifest(tmp_path, day).unsigned_taps == ("tap1",)


def test_a_withdrawal_that_followed_a_take_back_outlasts_going_back_to_before_the_expiry(site, day, tmp_path):
    send_and_sign(site, day)
    go_back = site.image(tmp_path / "image")
    site.expire(day, place := tmp_path / "archive")
    site.take_back(day, place)
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, place)
    go_back()
    assert site.take_back(day, place).took_caveats
    site.send(day, 3)
    site.archive(day, place)
    stores = site.store, *undecided_lives(place, day)
    assert [manifest(store, day).unsigned_taps for store in stores] == [("tap1",)] * 3


def test_a_later_lifes_withdrawal_reaches_the_first_also_if_the_site_goes_back(site, day, tmp_path):
    send_and_sign(site, day)
    site.expire(day, place := tmp_path / "archive")
    first, go_back = f"{place}#{Archive(place).entry(day).life}", site.image(tmp_path / "image")
    site.take_back(day, place)
    site.call(api.WithdrawSignOff("tap1", day))
    site.archive(day, place)
    assert manifest(first, day).unsigned_taps == ("tap1",)
    go_back()
    site.call(api.SignOff("tap2", day))
    site.archive(day, place)
    assert manifest(place, day).unsigned_taps == ("tap1",)
    site.take_back(day, first)
    assert manifest(site.store, day).unsigned_taps == ("tap1",)


def test_a_run_that_another_overtakes_during_its_listing_begins_no_life(site, day, tmp_path):
    def overtaken():
        del slow.all_entries
        site.send(day, 2)
        site.archive(day, tmp_path)
        return slow.all_entries()

    site.send(day, 1)
    site.archive(day, tmp_path)
    (slow := Archive(tmp_path)).all_entries = overtaken
    all_sound(copy_days(site.client, day, slow))
    assert not manifest(tmp_path, day).other_lives


@pytest.mark.parametrize("has_withdrawn", [False, True])
def test_a_taken_back_day_keeps_its_sign_offs_in_the_archive_while_a_late_file_waits(
    site, day, tmp_path, has_withdrawn
):
    def with_late_file(one):
        """The cluster then lists no signers, since some may vouch for that file too."""
        return replace(one, version=one.version and replace(one.version, signed_off=()))

    def call(asked, *args, call=site.client.call, **options):
        answer = call(asked, *args, **options)
        return list(map(with_late_file, answer)) if isinstance(asked, api.ListVersions) else answer

    site.send(day, 1)
    site.call(api.SignOff("tap1", day))
    site.archive(day, tmp_path)
    site.call(api.Delete(day, unarchived=True))
    site.take_back(day, tmp_path)
    if has_withdrawn:
        site.call(api.WithdrawSignOff("tap1", day))
    with patch.object(site.client, "call", call):
        site.archive(day, tmp_path)
    assert manifest(tmp_path, day).signed_off == manifest(site.store, day).signed_off
    assert manifest(tmp_path, day).signed_off == (() if has_withdrawn else ("tap1",))


def test_status_says_that_a_day_has_expired(site, day, tmp_path):
    def status(*words):
        return run("status", day, "--windows", *words, "--store", site.store).out

    assert "not published" in status() and "expired" not in status("--json")
    site.send(day, 1)
    site.expire(day, tmp_path / "archive")
    assert "version 1 has expired into an archive" in status() and '"expired":true' in status("--json")
