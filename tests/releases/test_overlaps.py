"""Days from which release 0.9.0 left out overlaps keep their totals, whatever is done with them."""

import asyncio
import gzip
import json
import shutil
import tarfile
from collections import Counter
from functools import cache
from pathlib import Path

import msgspec
import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.deploy import local
from hypersum.periods import day_of
from hypersum.plan.ledger import Ledger
from hypersum.plan.old_holes import resting_on
from tests.capture import wire
from tests.client.commands import cells_of, run, write
from tests.client.copies import Days, Pieces, numbers
from tests.releases.archives import unpack
from tests.releases.overlaps import SENT, histories, link, stamped
from tests.releases.stores import DAY, NEXT_DAY, make_blank_cluster
from tests.support.records.forks import join, take_in

NAME, DAYS = "0.9.0-overlaps", (DAY, NEXT_DAY)
COUNTED = [*link()[:500], *stamped(link()[500:1000], 3)]


@pytest.fixture
def unpacked(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack(NAME)


@pytest.fixture
def node(unpacked, tmp_path):
    make_blank_cluster(directory := tmp_path / "running")
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    yield directory
    local.down(directory)


@pytest.fixture(params=["build", "cluster"])
def store(request, unpacked):
    return "build" if request.param == "build" else local.up(request.getfixturevalue("node")).client_file


def deliver(store, *paths):
    if store == "build":
        return run("build", *paths, "--out", store)
    told = run("send", *paths, "--store", store)
    for day in DAYS:
        run("publish", day, "--store", store)
    return told


def require(store, packets):
    assert sum((cells_of(store, day) for day in DAYS), Counter()) == wire.cells(packets)


def test_the_stored_days_have_holes_on_both_sides_of_midnight(unpacked):
    segments = [receipt.segment for day in DAYS for receipt in open_source(Path("build")).receipts(day)]
    assert {one.days[0] for one in segments if one.holes} == {*DAYS}
    assert any(common.crossings for one in segments for common in one.commons)


def test_they_keep_their_totals_when_they_are_counted_sent_and_grown_again(store):
    def count_again(packets):
        for day in DAYS:
            run("rebuild", day, "--store", store)
            run("verify", day, "--deep", "--store", store)
        require(store, packets)

    count_again(COUNTED)
    for path in Path("captures/east").iterdir():
        write(Path("again/east", f"{path.name}.gz"), gzip.compress(path.read_bytes()))
    write(Path("again/east/early.pcap"), wire.pcap(stamped(link()[SENT["c"][0] : 850], 3)))
    deliver(store, "captures", "again")
    require(store, COUNTED)
    deliver(store, write(Path("grown/east/c.pcap"), wire.pcap(stamped(link()[SENT["c"][0] :], 3))))
    count_again([*COUNTED, *stamped(link()[1000:], 3)])


def test_readers_of_the_captures_leave_the_holes_out(store):
    frames = Counter()
    for day in DAYS:
        run("packets", day, "--out", f"{day}.pcapng", "--store", store)
        frames += numbers(Path(f"{day}.pcapng").read_bytes())
        own = [packet for packet in COUNTED if day_of(packet.time_us // (3600 * 10**6)) == day]
        rows = json.loads(run("drill", day, "--by", "src", "--json", "--store", store).out)
        assert sum(row["packets"] for row in rows) == len(own)
    assert frames == Counter(packet.frame for packet in COUNTED)


def test_a_part_of_a_file_with_holes_is_a_copy(unpacked):
    part = write(Path("part/east/part.pcap"), wire.pcap(stamped(link()[450:700], 3)))
    assert "is a copy" in deliver("build", part).err
    require("build", COUNTED)


def test_their_archives_keep_their_totals(node):
    store = local.up(node).client_file
    for day in DAYS:
        run("rebuild", day, "--store", store)
        run("archive", day, "--to", "new", "--store", store)
    for archive in "offsite", "new":
        run("verify", "..".join(DAYS), "--store", archive)
        require(archive, COUNTED)


def test_a_cluster_that_takes_them_from_the_archive_counts_none_of_their_files_again(unpacked, start_cluster):
    store = start_cluster(1).client_file
    for day in DAYS:
        run("archive", day, "--from", "offsite", "--store", store)
    deliver(store, "captures")
    require(store, COUNTED)


def test_a_lost_catalog_is_restored_with_their_holes(node):
    (node / "catalog.sqlite").unlink()
    store = local.up(node).client_file
    run("cluster", "restore", "--store", store)
    deliver(store, "captures")
    for day in DAYS:
        run("rebuild", day, "--store", store)
    require(store, COUNTED)


def test_a_salvage_can_name_the_sound_files_whose_holes_rest_on_a_lost_one(unpacked):
    ledger = Ledger(open_source(Path("build")).receipts(NEXT_DAY))
    [lost] = (one for one in ledger.receipts if one.name == "b.pcap")
    assert [(one.name, packets) for one, packets in resting_on([lost], ledger)] == [("c.pcap", 100)]


@cache
def forks():
    with tarfile.open(Path(__file__).with_name(f"{NAME}.tar.xz")) as archive:
        return msgspec.msgpack.decode(archive.extractfile("forks.msgpack").read())


@pytest.mark.parametrize("is_swapped", [False, True])
@pytest.mark.parametrize("name", [name for name, *_ in histories(24)])
def test_a_restore_that_joins_two_histories_counts_each_recorded_overlap_once(name, is_swapped):
    async def scenario(fork):
        days, catalogs = Days(), fork["catalogs"]
        days.files, days.blobs, days.pieces = fork["files"], fork["blobs"], Pieces(days)
        ends = dict(
            zip(
                ("main", "side")[:: -1 if is_swapped else 1],
                (catalogs["main"], catalogs["side"]),
                strict=True,
            )
        )
        days.catalog.entries = dict(ends["side"])
        await days.take_over()
        await join(days, catalogs["common"], ends)
        assert not await take_in(days, days.read)
        assert await days.packets() == Counter(fork["frames"])
        assert sum(day.packets for day in days.index.days.values()) == len(fork["frames"])

    asyncio.run(scenario(forks()[name]))
