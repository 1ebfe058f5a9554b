"""One bad input costs `build` only that file, and no failed or repeated run makes a folder worse."""

import errno
import gzip
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path
from select import select

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.periods import WHOLE_DAY
from hypersum.plan.pages import tiles_of
from hypersum.store import index
from hypersum.store.blobs import Blobs
from hypersum.store.folder import Folder
from hypersum.store.originals import identities_of
from hypersum.work import crew
from tests.client.commands import COMMAND, Traffic, cells_of, run, wait_for, write

DAY = "2027-01-04"
TRAFFIC, OTHER = Traffic(DAY, 600), Traffic(DAY, 200, seed=1)


@pytest.fixture
def spool(tmp_path):
    return write(tmp_path / "east/a.pcap", TRAFFIC.pcap(200)).parent


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


def require_readable(store):
    for receipt in open_source(store).receipts(DAY):
        identities_of(receipt.segment, ())


def test_what_a_file_has_gained_outlasts_it_however_often_it_was_read(spool, store):
    build([spool], store)
    write(spool / "a.pcap", TRAFFIC.pcap())
    write(spool / "bad.pcap", OTHER.corrupt())
    for _ in range(2):
        assert build([spool], store).refused
    shutil.rmtree(spool)
    build([write(spool / "b.pcap", OTHER.pcap())], store)
    assert cells_of(store, DAY) == TRAFFIC.cells() + OTHER.cells()


@pytest.mark.parametrize("kept", [0, 5000], ids=["all of it", "its end"])
def test_a_file_that_is_overwritten_while_it_is_read_is_refused(spool, store, monkeypatch, kept):
    def count_and_overwrite(*arguments, **options):
        census = count_piece(*arguments, **options)
        with (spool / "a.pcap").open("r+b") as file:
            file.seek(kept)
            file.write(bytes(100))
        return census

    count_piece = crew.count_piece
    os.utime(spool / "a.pcap", (0, 0))
    monkeypatch.setattr(crew, "count_piece", count_and_overwrite)
    result = build([spool], store)
    assert not result.days and "try again" in str(result.refused)


def test_an_open_file_is_not_joined_to_what_it_overwrites(spool, store):
    with (spool / "a.pcap").open("r+b", buffering=0) as file:
        file.write(OTHER.pcap(150))
        result = build([spool], store)
        assert not result.days and "once it is closed" in str(result.refused)
        file.truncate()
        build([spool], store)
    assert cells_of(store, DAY) == OTHER.cells(150)


def test_a_file_that_has_been_shortened_costs_only_itself(spool, store):
    build([spool], store)
    write(spool / "a.pcap", TRAFFIC.pcap(150))
    write(spool / "b.pcap", OTHER.pcap())
    [refusal] = build([spool], store, skip_refused=True).refused
    assert "a.pcap" in str(refusal) and cells_of(store, DAY) == TRAFFIC.cells(200) + OTHER.cells()


@pytest.mark.parametrize("method", ["open", "stat"])
def test_a_file_that_gives_an_io_error_costs_only_itself(spool, store, monkeypatch, method):
    def fail(path, *arguments, **options):
        if path == bad:
            raise OSError(errno.EIO, "Input/output error")
        return works(path, *arguments, **options)

    bad, works = write(spool / "b.pcap", OTHER.corrupt()), getattr(Path, method)
    monkeypatch.setattr(Path, method, fail)
    [refusal] = build([spool / "a.pcap", bad], store, skip_refused=True).refused
    assert "b.pcap" in str(refusal) and cells_of(store, DAY) == TRAFFIC.cells(200)


def test_a_first_run_that_left_an_empty_catalog_is_mended(spool, store):
    (store / "blobs").mkdir(parents=True)
    write(store / "catalog.sqlite", b"")
    build([spool], store)
    assert cells_of(store, DAY) == TRAFFIC.cells(200)


def test_a_folder_that_has_lost_its_catalog_is_not_taken_for_a_new_one(spool, store):
    build([spool], store)
    write(store / "catalog.sqlite", b"")
    blobs = set(store.glob("blobs/*/*"))
    assert "can't read the catalog" in run("build", spool, "--out", store, code=1).err
    assert set(store.glob("blobs/*/*")) == blobs


def test_runs_that_publish_nothing_take_no_more_room(spool, store):
    write(spool / "bad.pcap", OTHER.corrupt())
    counts = [build([spool], store).refused and len(list(store.glob("blobs/*/*"))) for _ in range(3)]
    assert counts == [2, 2, 2]  # The leaves of the links, and those of the table.


@pytest.mark.parametrize("piped", [False, True])
def test_a_passing_copy_does_not_make_the_folder_forget_a_file(spool, store, tmp_path, piped):
    build([spool], store)
    copy = write(tmp_path / "passing/a.pcap", TRAFFIC.pcap(200))
    run("build", "-" if piped else copy, "--out", store, stdin=copy.read_bytes())
    copy.unlink()
    require_readable(store)


def test_its_own_files_are_not_read_through_a_link(spool, tmp_path):
    (link := tmp_path / "link").symlink_to(spool)
    for _ in range(2):
        assert build([link], spool / "store").refused == []


def test_a_file_that_was_read_while_it_grew_is_found_in_its_compressed_self(spool, store):
    for packets in 200, 400:
        build([write(spool / "a.pcap", TRAFFIC.pcap(packets))], store)
    (spool / "a.pcap").unlink()
    build([write(spool / "a.pcap.gz", gzip.compress(TRAFFIC.pcap()))], store)
    require_readable(store)
    assert build([write(spool / "early.pcap", TRAFFIC.pcap(150))], store).refused == []
    run("verify", DAY, "--deep", "--store", store)
    assert cells_of(store, DAY) == TRAFFIC.cells()


@pytest.mark.parametrize("compressed_from", [200, 400, None])
def test_a_grown_file_may_be_compressed_again_under_the_same_name(spool, store, compressed_from):
    for packets in 200, 300, 400, None:
        data = TRAFFIC.pcap(packets)
        is_compressed = not packets or (compressed_from and packets >= compressed_from)
        build([write(spool / "a.pcap", gzip.compress(data) if is_compressed else data)], store)
    require_readable(store)
    assert cells_of(store, DAY) == TRAFFIC.cells()


def test_an_early_copy_is_compared_with_a_file_that_has_moved(spool, store, monkeypatch):
    build([spool], store)
    moved = spool.rename(spool.with_name("moved"))
    write(moved / "early.pcap", TRAFFIC.pcap(150))
    monkeypatch.setattr("hypersum.build._size", lambda path: int(path.name == "early.pcap"))
    monkeypatch.setattr("hypersum.build.all_of", lambda turns: next(iter(turns)))  # One file at a time.
    assert build([moved], store).refused == []


def test_a_pipe_that_does_not_block_is_read_to_its_end(store):
    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    with subprocess.Popen([*COMMAND, "build", "-", "--out", store, "--jobs", "1"], stdin=reading) as process:
        with os.fdopen(writing, "wb", 0) as pipe:
            pipe.write(first := TRAFFIC.pcap(200))
            wait_for(lambda: process.poll() is not None or not select([reading], [], [], 0)[0], "a read")
            pipe.write(TRAFFIC.pcap()[len(first) :])
        assert process.wait(60) == 0
    os.close(reading)
    assert cells_of(store, DAY) == TRAFFIC.cells()


def test_ctrl_c_ends_a_run_that_waits_on_an_idle_pipe(store):
    with subprocess.Popen(
        [*COMMAND, "build", "-", "--out", store, "--jobs", "1"], stdin=subprocess.PIPE
    ) as process:
        wait_for(lambda: list(store.glob("drafts/*")), "the pipe's copy")
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == 130


def test_a_grown_files_share_of_unaddressed_packets_is_of_all_its_packets(spool, store):
    traffic = Traffic(DAY, 600)
    traffic.packets[:300] = [
        (second, frame[:12] + b"\x08\x06" + bytes(28)) for second, frame in traffic.packets[:300]
    ]
    shares = []
    for packets in 599, 600:
        said = run("build", write(spool / "a.pcap", traffic.pcap(packets)), "--out", store).err
        shares += [word for word in said.split() if word.endswith("%")]
    assert len(shares) == 2 and shares[0] == shares[1]


@pytest.mark.parametrize("tap", [os.fsdecode(b"caf\xe9"), "a/b"])
def test_a_taps_name_is_checked(spool, store, tap):
    assert "can't name a tap" in run("build", spool, "--out", store, "--tap", tap, code=1).err


KILLED_IN_A_COMMIT = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.execute("PRAGMA cache_size = 1")
database.execute("UPDATE catalog SET value = zeroblob(1000000)")
os._exit(0)
"""


def test_a_reader_that_may_not_write_sees_past_a_commit_that_was_killed(spool, store, monkeypatch):
    def read_only(name, **options):  # SQLite falls back to this where it may not write.
        return connect(name.replace("mode=rw", "mode=ro") if str(store) in name else name, **options)

    build([spool], store)
    subprocess.run([sys.executable, "-c", KILLED_IN_A_COMMIT, store / "catalog.sqlite"], check=True)
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", read_only)
    assert cells_of(store, DAY) == TRAFFIC.cells(200)
    assert (store / "catalog.sqlite-journal").stat().st_size


def spoil(store, what):
    source = open_source(store)
    manifest = source.manifest(DAY)
    page = manifest.periods[WHOLE_DAY].bands[0].tiles
    ref = {
        "manifest": Folder(store)._day(DAY).newest.manifest.ref,
        "page": page.ref,
        "list": manifest.lists[0].part.ref,
        "tile": tiles_of(source.part(page))[0].ref,
    }[what]
    data = bytearray((path := Blobs(store).path(ref.blob)).read_bytes())
    data[ref.offset + ref.size // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("what", ["manifest", "page", "tile", "list"])
def test_a_damaged_day_stops_no_other_and_is_made_again_when_it_gains_a_file(spool, store, what, monkeypatch):
    monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    build([spool], store)
    spoil(store, what)
    late, other = write(spool / "late.pcap", OTHER.pcap()), Traffic("2027-01-05", 50)
    assert build([late, write(spool / "bad.pcap", Traffic(DAY, seed=2).corrupt())], store).refused
    build([write(spool / "b.pcap", other.pcap())], store)
    assert cells_of(store, "2027-01-05") == other.cells()
    assert any(DAY in notice and "added up again" in notice for notice in build([late], store).notices)
    assert cells_of(store, DAY) == TRAFFIC.cells(200) + OTHER.cells()


def test_a_damaged_list_that_alone_has_a_days_receipts_costs_only_that_days_files(spool, store, monkeypatch):
    with monkeypatch.context() as as_earlier_releases:
        as_earlier_releases.setattr(index.DayIndex, "archives", lambda *_: True)
        build([spool], store)
    spoil(store, "list")
    other = Traffic("2027-01-05", 50)
    files = [write(spool / "late.pcap", OTHER.pcap()), write(spool / "b.pcap", other.pcap())]
    [refusal] = build(files, store, skip_refused=True).refused
    assert "late.pcap" in str(refusal) and "new folder" in str(refusal)
    assert (cells_of(store, DAY), cells_of(store, "2027-01-05")) == (TRAFFIC.cells(200), other.cells())


@pytest.mark.parametrize("count", [101, 200])
def test_the_sound_file_is_taken_under_the_name_of_a_copy_with_a_spoiled_last_packet(spool, store, count):
    build([write(spool / "a.pcap", TRAFFIC.pcap(count)[:-2] + b"12")], store)
    spoiled = cells_of(store, DAY)
    assert not build([write(spool / "a.pcap", TRAFFIC.pcap())], store).refused
    shared = TRAFFIC.cells(count - 1)
    assert cells_of(store, DAY) == spoiled + TRAFFIC.cells() - shared


@pytest.mark.parametrize(("spoiled", "count"), [(101, 110), (150, 160)])
def test_a_spoiled_copy_keeps_the_sound_file_out_only_until_its_day_is_deleted(spool, store, spoiled, count):
    start = TRAFFIC.pcap(spoiled)
    build([write(spool / "a.pcap", start[:-2] + b"12" + TRAFFIC.pcap(count)[len(start) :])], store)
    [refusal] = build([write(spool / "a.pcap", TRAFFIC.pcap())], store).refused
    assert "`hypersum delete --wrong`" in str(refusal)
    run("delete", DAY, "--wrong", "--store", store)
    assert not build([spool], store).refused
    assert cells_of(store, DAY) == TRAFFIC.cells()
