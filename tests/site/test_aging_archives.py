"""An archive whose old objects are removed takes new days, and `health` tells of runs that fail."""

import shutil
from types import SimpleNamespace

import pytest

import hypersum
from hypersum.archive.objects import ArchiveFailure, BucketObjects, FolderObjects
from hypersum.client import health
from hypersum.control.state import archive_records
from hypersum.errors import HypersumError, NotFound
from hypersum.protocol import api
from tests.client.commands import cells_of, run
from tests.site.archives import Site
from tests.site.buckets import mock_server
from tests.site.programs import needs

OLD, NEW = "2026-01-01", "2026-03-01"


@pytest.fixture
def site(start_cluster):
    return Site(start_cluster)


def warnings(site):
    return [reason.message for reason in health.check(lambda: site.client) if reason.kind == "archive"]


def copy(site, place, days="all", **options):
    return {one.day: one for one in hypersum.open(site.store).archive(days, to=place, **options)}


def files_in(folder):
    return {path for path in folder.rglob("*") if path.is_file()}


def expire_one_and_ready_another(site, place):
    site.send(OLD, 1)
    site.expire(OLD, place)
    cells = site.send(NEW, 1)
    site.drop_captures(NEW)
    return cells


def test_the_home_outlasts_its_first_objects_and_misses_no_day_that_its_rule_removes(site, tmp_path):
    cells = expire_one_and_ready_another(site, place := tmp_path / "archive")
    for path in files_in(place) - set(place.glob("id/*.*")):  # Each day's first run writes one of those.
        path.unlink()
    with pytest.raises(HypersumError, match="--age-rule"):
        copy(site, place)
    assert cells_of(place, NEW) == cells_of(site.store, NEW) == cells and OLD in warnings(site)[0]
    with pytest.raises(HypersumError, match="has lost"):
        copy(site, place, age_rule_days=100_000)
    assert "expired" in run("archive", "all", "--to", place, "--age-rule", 30, "--store", site.store).out
    assert not warnings(site)


@pytest.mark.parametrize("gone", ["its files", "its disk"])
def test_an_emptied_home_takes_nothing_until_the_operator_says_so_and_health_says_why(site, tmp_path, gone):
    (disk := tmp_path / "disk").mkdir()
    cells = expire_one_and_ready_another(site, place := disk / "archive")
    [path.unlink() for path in files_in(place)] if gone == "its files" else shutil.rmtree(disk)
    with pytest.raises(ArchiveFailure) as failure:
        copy(site, place, age_rule_days=30)
    site.restart(lambda _: None)
    with pytest.raises(NotFound if gone == "its files" else ArchiveFailure):
        copy(site, place, "2001-01-01")  # A run with nothing to try ends no warning.
    [warning] = warnings(site)
    assert not files_in(tmp_path / "disk") and str(failure.value) in warning
    disk.mkdir(exist_ok=True)
    assert copy(site, place, expire_here=True)[NEW].expired
    assert cells_of(place, NEW) == cells and not warnings(site)


def test_an_id_is_not_renewed_in_the_mount_point_of_a_disk_that_has_just_gone(tmp_path):
    with pytest.raises(NotFound):
        FolderObjects(str(tmp_path)).add_beside("id/abc.2026-01-01")
    assert not list(tmp_path.iterdir())


def test_a_readers_run_to_another_archive_shows_once_it_keeps_failing(site, tmp_path):
    site.send(NEW, 1)
    reader, place = tmp_path / "reader.toml", tmp_path / "disk\n/archive"
    run("token", "create", "reader", "--role", "read", "--out", reader, "--store", site.store)
    for count in 0, 1:
        with pytest.raises(ArchiveFailure):
            hypersum.open(reader).archive("all", to=place)
        assert len(warnings(site)) == count
    place.parent.mkdir()
    hypersum.open(reader).archive("all", to=place)
    assert not warnings(site)


def test_runs_that_never_end_count_as_failures_and_only_the_homes_are_shown_for_good():
    clock = [0]
    term = SimpleNamespace(now_s=lambda: clock[0], commits=SimpleNamespace(stage=lambda _: None))
    runs = archive_records.Runs(term, {})
    for shown in [], ["home"], ["home", "other"]:
        for place in "home", "other":
            runs.note(api.NoteRun(place, ended=False), "home")
        assert [*runs.troubles("home")] == shown
    clock[0] += archive_records.SHOWN_S
    assert [*runs.troubles("home")] == ["home"]
    for number in range(2 * archive_records.KEPT_PLACES):
        for _ in "12":
            runs.note(api.NoteRun(str(number), ended=True, trouble="full"), "home")
    assert "home" in (shown := runs.troubles("home")) and len(shown) == archive_records.KEPT_PLACES + 1


@pytest.mark.parametrize("name", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
def test_no_day_expires_into_a_copy_of_the_home_on_another_server(site, s3_settings, name):
    with mock_server() as home, mock_server() as other:
        s3_settings.setenv("AWS_ENDPOINT_URL", home.url)
        expire_one_and_ready_another(site, url := "s3://traffic/site")
        other.objects |= home.objects
        with s3_settings.context() as changed:
            changed.setenv(name, other.url)
            assert home.url in site.archive(NEW, url).stays
        home.errors["PUT"] = [(409, "ConditionalRequestConflict")] * 3
        assert site.archive(NEW, url).expired


@needs("minio")
@pytest.mark.slow
def test_a_real_bucket_is_still_the_home_after_its_rule_and_only_under_its_own_name(
    site, s3_port, s3_settings
):
    s3_settings.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{s3_port}")  # The other leads nowhere.
    cells = expire_one_and_ready_another(site, url := "s3://traffic/aging")
    store = BucketObjects(url)._store
    [young] = (one["path"] for one in store.list("id").collect() if "." in one["path"])
    store.delete([one["path"] for one in store.list().collect() if one["path"] != young])
    with s3_settings.context() as changed:
        changed.setenv("AWS_ENDPOINT_URL_S3", f"http://localhost:{s3_port}")
        assert copy(site, url, age_rule_days=30)[NEW].stays
    assert copy(site, url, age_rule_days=30)[NEW].expired and cells_of(url, NEW) == cells
    store.delete([one["path"] for one in store.list().collect()])
    with pytest.raises(ArchiveFailure):
        copy(site, url, age_rule_days=30)
    assert warnings(site) and not store.list().collect()
