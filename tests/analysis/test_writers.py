"""What an operator says of a tap's writers reaches the readers of every kind of store."""

import pytest

import hypersum
from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.errors import HypersumError
from tests.client.commands import Traffic, json_lines, run
from tests.ops.days import connect

DAY = "2026-01-01"


def test_a_folder_remembers_the_writers_of_the_taps_that_it_was_given(tmp_path):
    for seed, tap in enumerate(("east", "west")):
        (tmp_path / tap).mkdir()
        (tmp_path / tap / "a.pcap").write_bytes(Traffic(DAY, 50, seed).pcap())
    out = tmp_path / "out"
    run("build", tmp_path / "east", "--out", out, "--writers", 3)
    build([tmp_path / "east", tmp_path / "west"], out)
    assert open_source(out).manifest(DAY).writers == {"east": 3}
    build([tmp_path / "east"], out, writers=1)
    assert open_source(out).manifest(DAY).writers == {}
    with pytest.raises(HypersumError):
        build([tmp_path / "east"], out, writers=0)


def test_a_cluster_s_word_reaches_published_days_its_archive_and_a_site_that_takes_them(
    start_cluster, tmp_path
):
    old, new, archive = start_cluster(1), start_cluster(1), tmp_path / "archive"
    with connect(old) as client:
        client.upload("east", "a", Traffic(DAY, 50, 0).pcap())
        client.publish(DAY)
    run("tap", "add", "east", "--writers", 16, "--store", old.client_file)
    run("tap", "add", "east", "--silence", "1m", "--store", old.client_file)
    [[tap]] = json_lines(run("tap", "list", "--json", "--store", old.client_file))
    assert tap["writers"] == 16
    hypersum.open(old.client_file).archive(DAY, to=archive)
    hypersum.open(new.client_file).take_back(DAY, source=archive)
    for store in old.client_file, archive, new.client_file:
        assert open_source(store).manifest(DAY).writers == {"east": 16}
    run("tap", "add", "east", "--writers", 1, "--store", old.client_file)
    hypersum.open(old.client_file).archive(DAY, to=archive)
    assert open_source(archive).manifest(DAY).writers == {}
