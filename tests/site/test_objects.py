"""Objects go to the place that is named, and none that can't be read passes for absent."""

from itertools import permutations

import pytest

from hypersum.archive import objects
from hypersum.archive.objects import ArchiveFailure, BucketObjects, FolderObjects
from hypersum.archive.reading import Archive, has_entries, is_archive
from hypersum.archive.servers import Server
from tests.site.buckets import mock_server
from tests.support.permissions import unreadable

URL, CONFLICT = "s3://traffic/site", (409, "ConditionalRequestConflict")
ENDPOINTS = "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_Endpoint"


@pytest.fixture
def server(s3_settings):
    with mock_server() as one:
        s3_settings.setenv("AWS_ENDPOINT_URL", one.url)
        yield one


@pytest.mark.parametrize(
    ("name", "other"),
    list(permutations(ENDPOINTS, 2)),
)
def test_the_place_names_the_server_that_gets_the_requests(server, s3_settings, name, other):
    with mock_server() as second:
        s3_settings.delenv("AWS_ENDPOINT_URL")
        s3_settings.setenv(name, server.url)
        s3_settings.setenv(other, second.url)
        if {name.upper(), other.upper()} == {"AWS_ENDPOINT", "AWS_ENDPOINT_URL"}:
            with pytest.raises(ArchiveFailure, match="unset one"):
                BucketObjects(URL)
            return
        (bucket := BucketObjects(URL)).create("note", b"")
        [used] = (one for one in (server, second) if one.requests)
        assert bucket.place == f"{URL} at {used.url}"


@pytest.mark.parametrize(
    ("name", "value", "moves"),
    [
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "Yes", True),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "false", False),
        ("AWS_BUCKET", "other", False),
        ("AWS_BUCKET_NAME", "other", False),
        ("AWS_REGION", "eu-west-1", False),
        ("AWS_DEFAULT_REGION", "eu-west-1", False),
    ],
)
def test_a_setting_that_leads_to_another_object_changes_the_place(server, s3_settings, name, value, moves):
    (first := BucketObjects(URL)).create("note", b"")
    s3_settings.setenv(name, value)
    (second := BucketObjects(URL)).create("note", b"")
    assert (len(server.objects) == 2, first.place != second.place) == (moves, moves)


def test_amazons_regions_are_one_place_within_a_partition():
    def place(region):
        return Server.of({"AWS_REGION": region}).place(URL)

    assert place("eu-west-1") == place("") == URL != place("us-gov-west-1") == place("us-gov-east-1")


def test_a_write_that_meets_a_conflict_is_repeated_unless_the_object_is_there(server):
    bucket = BucketObjects(URL)
    for data, conflicts, puts in (b"first", 2, 3), (b"second", 1, 1):
        server.errors["PUT"], server.requests = [CONFLICT] * conflicts, []
        bucket.create("note", data)
        assert [method for method, _ in server.requests].count("PUT") == puts
        assert bucket.read("note") == b"first"


def test_a_conflict_that_never_ends_fails_the_run(server, monkeypatch):
    monkeypatch.setattr(objects, "CONFLICT_PAUSES_S", (0, 0))
    server.errors["PUT"] = [CONFLICT] * 2
    with pytest.raises(ArchiveFailure):
        BucketObjects(URL).create("note", b"")


def test_a_bucket_that_has_gone_is_not_taken_for_one_that_lacks_an_object(server):
    server.errors["GET"] = [(404, "NoSuchBucket")]
    with pytest.raises(ArchiveFailure):
        BucketObjects(URL).read("note")


def test_a_folder_that_cannot_be_read_is_neither_empty_nor_absent(tmp_path):
    folder = FolderObjects(str(place := tmp_path / "archive"))
    folder.create("versions/note", b"first")
    steps = [lambda: Archive(place), lambda: folder.names("versions")]
    with unreadable(tmp_path):
        for step in *steps, lambda: folder.create("versions/note", b"second"):
            with pytest.raises(ArchiveFailure, match="Permission denied"):
                step()
    with unreadable(place), pytest.raises(PermissionError):
        is_archive(place)
    with unreadable(place / "versions"), pytest.raises(PermissionError):
        has_entries(place)


def test_nor_is_a_link_to_a_disk_that_is_away(tmp_path):
    for link in "archive", "versions":
        (tmp_path / link).symlink_to("away")
    with pytest.raises(ArchiveFailure):
        Archive(tmp_path / "archive")
    with pytest.raises(ArchiveFailure):
        Archive(tmp_path).all_entries()
