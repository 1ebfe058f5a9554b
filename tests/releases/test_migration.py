"""Format 1 with a history opens whole: expired, miscounted, unpublished, growing and deleted days."""

import gzip
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.errors import NotFound
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.catalog import seal
from hypersum.store.format1 import OldDay
from hypersum.store.sqlite import read_file
from tests.capture import forms
from tests.client.commands import COMMAND, Traffic, cells_of, json_lines, run, wait_for, write
from tests.faults.captures import as_pcapng
from tests.releases import history
from tests.releases.archives import unpack
from tests.releases.history import DELETED, EXPIRED, MISCOUNTED, NEXT, UNPUBLISHED
from tests.releases.stores import SETTINGS, make_blank_cluster
from tests.support.permissions import HEEDING_MODES, unreadable

MIDNIGHT = forms.bulk_cells(history.SECONDS, history.SOURCES)


@pytest.fixture(autouse=True)
def unpacked(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.4.0-history")
    for name, data in history.captures().items():
        write(Path("captures", name), data)


@pytest.fixture
def stopped(unpacked, tmp_path):
    make_blank_cluster(directory := tmp_path / "running", history.NODES)
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    yield directory
    local.down(directory)


def versions(store):
    return {day["day"]: day["version"] for day in json_lines(run("days", "--json", "--store", store))[0]}


def across_midnight(day):
    return Counter({key: packets for key, packets in MIDNIGHT.items() if day_of(key[0]) == day})


def check_cluster(directory):
    store = local.up(directory).client_file
    wait_for(lambda: versions(store) == {EXPIRED: 1, MISCOUNTED: 2}, "the miscounted day's new version")
    assert cells_of(store, EXPIRED) == Traffic(EXPIRED, 1000).cells(600)
    assert cells_of(store, MISCOUNTED) == Traffic(MISCOUNTED, 1000).cells()
    assert (
        json_lines(run("manifest", MISCOUNTED, "--version", 1, "--json", "--store", store))[0]["packets"]
        == 2600
    )
    run("send", write(Path("b/grown.pcap"), Traffic(UNPUBLISHED, 1000).pcap()), "--store", store)
    run("send", "captures/a/deleted.pcap", "--store", store)
    run("publish", f"{UNPUBLISHED}..{DELETED}", "--store", store)
    assert cells_of(store, UNPUBLISHED) == Traffic(UNPUBLISHED, 1000).cells() + across_midnight(UNPUBLISHED)
    assert cells_of(store, NEXT) == across_midnight(NEXT)
    assert versions(store)[DELETED] == 2
    run("verify", f"{EXPIRED}..{DELETED}", "--deep", "--store", store)
    return store


def test_a_cluster_migrates_and_says_which_day_it_published_again(stopped):
    store = check_cluster(stopped)
    logs = "".join(Path(node.log).read_text() for node in local.read_nodes(stopped))
    assert f"{MISCOUNTED} is published again" in logs
    assert "1,000 packets, where that had 2,600" in logs
    assert not list(stopped.glob("nodes/*/blobs/2027-01-03/*.capture*")), "the old copies are gone"
    wait_for(lambda: not subprocess.run([*COMMAND, "health", "--store", store]).returncode, "full redundancy")


def test_uploads_are_compared_with_expired_receipts_by_the_old_digest(stopped):
    store, traffic = local.up(stopped).client_file, Traffic(EXPIRED, 1000)

    def send(name, data, code=0):
        return run("send", write(Path("c", name), data), "--json", "--store", store, code=code)

    assert json_lines(send("same.pcap", forms.COMPRESSORS["zstd"](traffic.pcap(600))))[0]["duplicate"]
    assert "no longer kept to compare with" in send("early.pcap", traffic.pcap(450), code=1).err
    for packets in 1, 50, 300, 450, 600, 1000:
        copy = as_pcapng(traffic.pcap(packets))
        assert "no longer kept to compare with" in send(f"{packets}.pcapng", copy, code=1).err
    assert Cluster(store).call(api.GetDay(EXPIRED)).receipts == 2
    assert json_lines(send("grown.pcap", traffic.pcap()))[0]["new_packets"] == 400
    late = Traffic(EXPIRED, 1000, seed=1)  # It begins in the same second, on the same tap.
    run("send", write(Path("a/late.pcapng"), as_pcapng(late.pcap())), "--separate", "--store", store)
    run("publish", EXPIRED, "--store", store)
    assert cells_of(store, EXPIRED) == traffic.cells() + late.cells()
    assert "counted by rule 1 and 3" in run("manifest", EXPIRED, "--store", store).err


def test_captures_come_from_their_stripes_if_the_whole_copy_and_a_stripe_are_gone(stopped):
    lose(stopped, "*/*.capture", "*/*.capture-stripe0")
    check_cluster(stopped)


def test_a_migration_survives_the_death_of_every_node_at_any_step(stopped):
    nodes, chance = local.read_nodes(stopped), random.Random(0)

    def blobs():
        return sum(len(names) for _, _, names in os.walk(stopped / "nodes"))

    for _ in range(8):
        processes = [subprocess.Popen(node.command, stderr=subprocess.DEVNULL) for node in nodes]
        seen, changes, give_up_s = blobs(), chance.randint(1, 12), time.monotonic() + 10
        while changes and time.monotonic() < give_up_s:
            time.sleep(0.01)
            changes, seen = changes - ((now := blobs()) != seen), now
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()
    check_cluster(stopped)


@pytest.mark.parametrize("files_are_gone", [False, True])
def test_a_folder_is_read_as_it_is_and_migrated_by_the_next_build(files_are_gone):
    assert cells_of("build", MISCOUNTED).total() == 2600
    if files_are_gone:
        shutil.rmtree("captures")
    told = run("build", write(Path("c/grown.pcap"), Traffic(EXPIRED, 1000).pcap()), "--out", "build")
    assert cells_of("build", EXPIRED) == Traffic(EXPIRED, 1000).cells()
    if files_are_gone:
        assert cells_of("build", MISCOUNTED).total() == 2600
    else:
        assert f"{MISCOUNTED} is published again" in told.err
        assert cells_of("build", MISCOUNTED) == Traffic(MISCOUNTED, 1000).cells()
    run("verify", f"{EXPIRED}..{MISCOUNTED}", "--deep", "--store", "build")


@pytest.mark.parametrize("closed", ["the folder", "the files"])
def test_a_folder_is_not_migrated_as_if_captures_that_cannot_be_read_were_gone(closed):
    command = [
        *COMMAND,
        "build",
        write(Path("c/grown.pcap"), Traffic(EXPIRED, 1000).pcap()),
        "--out",
        "build",
    ]
    with ExitStack() as stack:
        for path in [Path("captures")] if closed == "the folder" else list(Path("captures").rglob("*.*")):
            stack.enter_context(unreadable(path))
        refused = subprocess.run([*HEEDING_MODES, *command], capture_output=True, text=True)
    assert refused.returncode == 1 and "captures/" in refused.stderr
    subprocess.run(command, check=True)
    assert cells_of("build", MISCOUNTED) == Traffic(MISCOUNTED, 1000).cells()


def lose(directory, *patterns):
    for pattern in patterns:
        paths = list(directory.glob(f"nodes/*/blobs/{pattern}"))
        assert paths
        for path in paths:
            path.unlink()


def lost_by_day(store, unreadable=""):
    """A day whose manifest can't be read never counts as audited."""
    usages = Cluster(store).call(api.GetStatus()).usage
    return {one.day: one.lost for one in usages if one.lost and one.audited == (one.day != unreadable)}


def change_day(directory, day, **fields):
    catalog, key = directory / "catalog.sqlite", layout.day_key(day)
    old = replace(records.decode(read_file(catalog, key)[key], OldDay), **fields)
    with closing(sqlite3.connect(catalog)) as database, database:
        database.execute("REPLACE INTO catalog VALUES (?, ?)", (key.encode(), seal(key, records.encode(old))))


def lose_receipts(directory, day):
    """As if they had been moved to an archive, which no disk has."""
    change_day(directory, day, archive=Part(Ref(f"{day}/99-{0:016}.archive", (), 0, 1), b""))
    with closing(sqlite3.connect(directory / "catalog.sqlite")) as database, database:
        for key in read_file(directory / "catalog.sqlite", layout.receipts_prefix(day)):
            assert database.execute("DELETE FROM catalog WHERE key = ?", (key.encode(),)).rowcount


def test_days_whose_archives_are_lost_come_back_from_their_kept_captures(stopped):
    change_day(stopped, UNPUBLISHED, snapshots=())
    for day in MISCOUNTED, UNPUBLISHED, NEXT:
        lose_receipts(stopped, day)
    assert not any(day.doubtful for day in Cluster(check_cluster(stopped)).call(api.GetStatus()).days)


def test_every_reader_is_told_if_files_were_lost_with_an_archive(stopped):
    change_day(stopped, EXPIRED, receipts=3)  # One more than its snapshot has.
    lose(stopped, f"{EXPIRED}/*.archive")
    store = "--store", local.up(stopped).client_file
    wait_for(lambda: versions(store[1]) == {EXPIRED: 1, MISCOUNTED: 2}, "the migration")
    assert "may be incomplete: records" in run("top", EXPIRED, *store).err
    assert json_lines(run("manifest", EXPIRED, "--json", *store))[0]["may_be_incomplete"]
    assert "may be incomplete: records" not in run("top", MISCOUNTED, *store).err


def test_a_day_whose_archive_is_lost_keeps_its_matrix_and_holds_up_no_other(stopped):
    lose(stopped, f"{EXPIRED}/*.archive")
    store = local.up(stopped).client_file
    wait_for(lambda: versions(store) == {EXPIRED: 1, MISCOUNTED: 2}, "the other days")
    assert cells_of(store, EXPIRED) == Traffic(EXPIRED, 1000).cells(600)
    wait_for(lambda: lost_by_day(store).keys() == {EXPIRED}, "the audit")
    run("send", "captures/a/expired.pcap", "--timeout", 3, "--store", store, code=1)
    assert Cluster(store).call(api.GetDay(EXPIRED)).packets == 600
    run("delete", EXPIRED, "--store", store)
    assert versions(store) == {MISCOUNTED: 2}


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_folder_finds_both_readings_of_a_grown_file_that_was_moved_before_it_was_opened(pack):
    data = history.captures()["a/expired.pcap"]
    run("build", write(Path("control/a/whole.pcap"), data), "--out", "control/store")
    for path in Path("captures/a").glob("expired*"):
        path.unlink()
    for _ in range(2):
        run("build", write(Path("captures/a/moved.pcap"), pack(data)), "--out", "build")
        drills = [run("drill", EXPIRED, "--by", "proto", "--store", at) for at in ("build", "control/store")]
        assert drills[0].stdout == drills[1].stdout
    assert cells_of("build", EXPIRED) == Traffic(EXPIRED, 1000).cells(600)


def test_only_done_signs_off_a_day_that_an_earlier_release_deleted(stopped):
    cluster = Cluster(store := local.up(stopped).client_file)
    run("send", "captures/a/deleted.pcap", "--store", store)
    with pytest.raises(NotFound, match="has been deleted"):
        cluster.sign_off(api.SignOff("a", DELETED, resent=1), 60)  # As a watcher does.
    assert not cluster.call(api.GetDay(DELETED)).signed_off
    run("send", "--tap", "a", "--done", DELETED, "captures/a/deleted.pcap", "--store", store)
    assert "a" in cluster.call(api.GetDay(DELETED)).signed_off


def test_a_day_whose_matrix_is_lost_is_reported_and_can_be_deleted(stopped):
    lose(stopped, f"{EXPIRED}/*.manifest")
    store = local.up(stopped).client_file
    wait_for(lambda: lost_by_day(store, unreadable=EXPIRED).keys() == {EXPIRED}, "the audit")
    run("delete", EXPIRED, "--store", store)
    wait_for(lambda: versions(store) == {MISCOUNTED: 2}, "the other days")


def test_a_lost_tile_is_made_redundant_when_a_copy_turns_up(stopped):
    tile = min(stopped.glob(f"nodes/*/blobs/{EXPIRED}/*.tile-*"))
    data, pattern = tile.read_bytes(), f"{EXPIRED}/{tile.name}"
    lose(stopped, pattern)
    store = local.up(stopped).client_file
    wait_for(lambda: lost_by_day(store) == {EXPIRED: (pattern,)}, "the audit")
    local.down(stopped)
    tile.write_bytes(data)
    local.up(stopped)
    wait_for(lambda: len(list(stopped.glob(f"nodes/*/blobs/{pattern}"))) >= 3, "its copies")
    assert all(group.id for group in Cluster(check_cluster(stopped)).call(api.GetRoster()).groups)


@pytest.mark.parametrize("leaves_are_lost", [False, True])
def test_a_lost_capture_is_published_from_its_leaves_or_can_be_left_out(stopped, leaves_are_lost):
    change_day(stopped, UNPUBLISHED, snapshots=())  # As if it had stopped before the day's first round.
    lose(stopped, f"{UNPUBLISHED}/3?-*.capture*", *[f"{UNPUBLISHED}/3?-*.noted-*"] * leaves_are_lost)
    store, expected = local.up(stopped).client_file, across_midnight(UNPUBLISHED)
    if leaves_are_lost:
        assert "growing.pcap" in run("salvage", UNPUBLISHED, "--store", store).out
        assert Cluster(store).manifest(UNPUBLISHED, so_far=True).left_out == (1, 2)
        run("send", "captures/a/growing.pcap", "--store", store)
    run("publish", UNPUBLISHED, "--timeout", 60, "--store", store)
    assert cells_of(store, UNPUBLISHED) == expected + Traffic(UNPUBLISHED, 1000).cells(900)


def test_nothing_is_given_up_that_an_absent_node_may_have(stopped):
    """One stripe is gone, and the nodes with the whole copy and another stripe start late."""
    capture = f"{UNPUBLISHED}/40-*.capture"
    lose(stopped, f"{capture}-stripe0")
    late = {
        path.parents[2] for end in ("", "-stripe1") for path in stopped.glob(f"nodes/*/blobs/{capture}{end}")
    }
    nodes, log = [node for node in local.read_nodes(stopped) if Path(node.dir) not in late], Path("log")
    with log.open("w") as errors:
        processes = [subprocess.Popen(node.command, stderr=errors) for node in nodes]
    try:
        told = f"may have {UNPUBLISHED}/40-", f"{UNPUBLISHED} is migrated"
        wait_for(lambda: any(text in log.read_text() for text in told), "the day's turn")
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    store = check_cluster(stopped)
    assert all(receipt.stored for receipt in Cluster(store).receipts(UNPUBLISHED))
    run("rebuild", UNPUBLISHED, "--store", store)


def test_published_captures_that_find_no_room_expire_and_are_not_called_lost(stopped):
    fillers = [Path(node.dir, "blobs", NEXT, f"1-{0:016}.filler") for node in local.read_nodes(stopped)]
    for filler in fillers:
        with write(filler, b"").open("r+b") as file:
            file.truncate(9 * 10**7)
    nodes = local.up(stopped, settings=replace(SETTINGS, disk_bytes=10**8)).nodes
    wait_for(lambda: any(f"{MISCOUNTED} is migrated" in Path(n.log).read_text() for n in nodes), "its turn")
    local.down(stopped)
    for filler in fillers:
        filler.unlink()
    store = local.up(stopped).client_file
    assert [receipt.stored for receipt in Cluster(store).receipts(MISCOUNTED)] == [None] * 3
    assert cells_of(store, MISCOUNTED).total() == 2600
    assert "no longer kept" in run("rebuild", MISCOUNTED, "--store", store, code=1).err
    wait_for(lambda: not subprocess.run([*COMMAND, "health", "--store", store]).returncode, "full redundancy")
