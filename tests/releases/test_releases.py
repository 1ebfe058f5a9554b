"""Every release's stores still open, hold exactly their cells, and take more captures."""

import gzip
import json
import shutil
from collections import Counter
from pathlib import Path

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import HOURS, start_s
from hypersum.protocol import api
from tests.capture.counting import pairs
from tests.client.commands import json_lines, run
from tests.releases.archives import unpack
from tests.releases.stores import DAY, NEXT_DAY, SETTINGS, make_blank_cluster
from tests.support.ops.backups import read_backup

# Listed, not searched for, so that an archive can't go missing unnoticed.
RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0", "0.10.0"]
RELEASES += ["0.11.0-early"]  # Written at 86c66224, from which sites may have installed it.
FIRST = ["north/first.pcap", "south/second.pcapng.gz"]
SECOND = [*FIRST, "north/third.erf"]
UNPUBLISHED, GROWN = "south/fourth.pcap", "north/grown.pcap"
since_0_7 = pytest.mark.parametrize("unpacked", RELEASES[RELEASES.index("0.7.0") :], indirect=True)


@pytest.fixture(autouse=True, params=RELEASES)
def unpacked(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack(request.param)
    return request.param


@pytest.fixture
def node(unpacked, tmp_path):
    """The released node's folder, with its disk and catalog, and not yet started."""
    make_blank_cluster(directory := tmp_path / "running")
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    if unpacked in RELEASES[RELEASES.index("0.11.0-early") :]:  # Their labels show that the folder is a copy.
        run("cluster", "new-disk", directory / "nodes/0", "--used")
    yield directory
    local.down(directory)


def check(store, version, captures, day=DAY):
    """The version holds these captures: each cell of each period, both ways, and by its own checks."""
    cells, source = json.loads(Path("cells.json").read_text()), open_source(Path(store))
    for hour in None, *HOURS:
        expected = Counter()
        for epoch_hour, *pair, packets in (cell for name in captures for cell in cells[name]):
            if hour in (None, epoch_hour - start_s(day) // 3600):
                expected[tuple(pair)] += packets
        selection = Selection.parse(day, hour=None if hour is None else str(hour), version=version)
        view = View.open(source, selection)
        assert {pair: n for chunk in view.cells() for pair, n in pairs(chunk)} == expected
        columns = (chunk for chunk in view.cells(by_destination=True) if chunk.section.by_destination)
        addressed = {pair: n for pair, n in expected.items() if pair[0] != "unaddressed"}
        assert {pair[::-1]: n for chunk in columns for pair, n in pairs(chunk)} == addressed
    (report,) = json_lines(run("verify", day, "--deep", "--version", version, "--json", "--store", store))
    assert (report["ok"], report["recounted"]) == (True, len(captures))
    return report


def check_services(store, version, captures):
    """The version has these captures' packets and bytes, for each service of each link."""
    services, packets, n_bytes = json.loads(Path("services.json").read_text()), Counter(), Counter()
    for *key, count, size in (row for name in captures for row in services[name]):
        packets[*key] += count
        n_bytes[*key] += size
    question = "query", DAY, "--version", version, "--json", "--store", store
    rows = json.loads(run(*question, "--by-service").out)
    found = {(row["src"], row["dst"], row["service"]): (row["packets"], row["bytes"]) for row in rows}
    assert found == {key: (packets[key], n_bytes[key]) for key in packets}
    by_link = Counter()
    for (src, dst, _), size in n_bytes.items():
        by_link[src, dst] += size
    rows = json.loads(run(*question, "--bytes").out)
    assert {(row["src"], row["dst"]): row["bytes"] for row in rows} == by_link


def test_a_released_build_folder_opens_and_grows():
    check("build", 1, FIRST)
    assert check("build", 2, SECOND)["tiles"] > 2 * 4, "its four periods have several tiles each"
    # Three are in it already, and one begins with the packets of another.
    run("build", "captures", "--out", "build")
    check("build", 3, [*SECOND, GROWN])
    check("build", 1, [UNPUBLISHED], NEXT_DAY)


def test_a_released_build_folder_finds_a_capture_that_was_compressed_before_it_was_opened():
    first, drill = Path("captures", FIRST[0]), ("drill", DAY, "--by", "proto", "--store")
    shutil.copytree("build", "control")
    run("build", *(Path("captures", name) for name in SECOND), "--out", "control")
    expected = run(*drill, "control").stdout
    first.with_suffix(".pcap.gz").write_bytes(gzip.compress(first.read_bytes()))
    first.unlink()
    for _ in range(2):
        run("build", first.with_suffix(".pcap.gz"), "--out", "build")
        assert run(*drill, "build").stdout == expected
    version = open_source(Path("build")).days()[0].version  # It may have been counted again by today's rule.
    check("build", version, SECOND)
    run("build", "captures", "--out", "build")
    check("build", version + 1, [*SECOND, GROWN])


def test_a_released_build_folder_finds_a_capture_in_its_grown_self():
    Path("captures", FIRST[0]).unlink()
    for _ in range(2):
        run("build", Path("captures", GROWN), "--out", "build")
        assert open_source(Path("build")).days()[0].packets == 2100
        run("drill", DAY, "--by", "proto", "--store", "build")
    check("build", open_source(Path("build")).days()[0].version, [*SECOND, GROWN])


def test_a_released_node_starts_and_grows(node):
    store = local.up(node).client_file
    check(store, 1, FIRST)
    check(store, 2, SECOND)
    run("publish", NEXT_DAY, "--store", store)
    check(store, 1, [UNPUBLISHED], NEXT_DAY)
    run("send", "captures", "--store", store)
    run("publish", DAY, "--store", store)
    check(store, 3, [*SECOND, GROWN])


def test_a_released_backup_and_disk_restore_a_lost_catalog(node):
    (node / "catalog.sqlite").unlink()
    store = local.up(node).client_file
    # The command would refuse a backup made under another key, and the archive must hold none.
    backup = read_backup(Path("catalog.backup"), Path("backup-ca.pem").read_text())
    with Cluster(store) as client:
        client.call(api.Restore(backup))
        assert [tap.name for tap in client.call(api.ListTaps()) if tap.listed] == ["north", "south"]
        check(store, 2, SECOND)
        client.publish(NEXT_DAY)
    check(store, 1, [UNPUBLISHED], NEXT_DAY)


@since_0_7
@pytest.mark.parametrize("store", ["build", "offsite"])
def test_released_bytes_and_services_are_read(store):
    check_services(store, 1, FIRST)
    check_services(store, 2, SECOND)


@since_0_7
def test_a_released_nodes_bytes_and_services_grow(node):
    store = local.up(node).client_file
    check_services(store, 2, SECOND)
    run("send", "captures", "--store", store)
    run("publish", DAY, "--store", store)
    check_services(store, 3, [*SECOND, GROWN])


@since_0_7
def test_a_released_archive_is_taken_back_and_grows(tmp_path):
    try:
        store = local.up(tmp_path / "new", 1, "sqlite", SETTINGS).client_file
        run("archive", DAY, "--from", "offsite", "--store", store)
        run("send", "captures", "--store", store)
        run("publish", DAY, "--store", store)
        check_services(store, 3, [*SECOND, GROWN])
        run(
            "archive", DAY, "--to", "again", "--store", store
        )  # With the old matrices, and a table after them.
        check_services("again", 3, [*SECOND, GROWN])
    finally:
        local.down(tmp_path / "new")
