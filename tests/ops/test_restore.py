"""A lost catalog, on real nodes: a restore has everything that anyone was told, or refuses."""

import json
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from hypersum.analysis.reader.measured import wait_for as wait_for_table
from hypersum.deploy import local
from hypersum.errors import HypersumError, Unavailable
from hypersum.plan import records
from hypersum.plan.stored import pack
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.catalog import seal
from hypersum.store.sqlite import read_file
from hypersum.store.sqlite_worker import connect as open_database
from tests.client.commands import Traffic, cells_of, run, wait_for
from tests.ops.days import Day, connect, end
from tests.support.ops.lost_catalog import DAY, lose_catalog


@contextmanager
def local_nodes(nodes):
    processes = [subprocess.Popen(node.command, stderr=subprocess.DEVNULL) for node in nodes]
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
            process.wait()


@pytest.mark.parametrize("waits_for_table", [False, True])
def test_versions_numbers_sign_offs_and_tokens_come_back_without_a_backup(start_cluster, waits_for_table):
    cluster, day = start_cluster(6), Day(DAY)
    store = "--store", cluster.client_file
    with connect(cluster) as client:
        for count in 7, 1:  # Several late files might make several versions.
            day.send(client, count)
            client.publish(DAY)
        client.call(api.SignOff("north", DAY))
        for name in "kept", "revoked":
            run("token", "create", name, "--role", "read", *store)
        run("token", "revoke", "revoked", *store)
        if waits_for_table:
            assert wait_for_table(client, client.manifest(DAY), may_move=False).is_whole
        receipts, before = client.receipts(DAY), [client.manifest(DAY), client.manifest(DAY, version=1)]
        lose_catalog(cluster)
        assert "gone backwards" in run("health", *store, code=2).out
        run("cluster", "restore", *store)
        assert client.receipts(DAY) == receipts
        for old, new in zip(before, [client.manifest(DAY), client.manifest(DAY, version=1)], strict=True):
            has_gained_table = new.is_whole and not (old.is_whole or waits_for_table)
            assert new == (replace(old, table=new.table) if has_gained_table else old)
        assert wait_for_table(client, client.manifest(DAY), may_move=False).is_whole
        assert client.call(api.GetDay(DAY)).signed_off == ("north",)
        assert [token.name for token in client.call(api.ListTokens())] == ["admin", "kept"]
        day.send(client, 1)
        assert client.publish(DAY).version == 3
        day.check(client)


def test_three_emptied_disks_are_refused_and_if_overridden_every_reader_says_so(start_cluster, tmp_path):
    cluster, day = start_cluster(9), Day(DAY, 30)
    store, backup = ("--store", cluster.client_file), tmp_path / "backup"
    with connect(cluster) as client:
        day.send(client, 27)
        run("cluster", "backup", backup, *store)
        day.send(client, 3)
        client.publish(DAY)
        lose_catalog(cluster, *cluster.nodes[:3])
        assert "--without 3" in run("cluster", "restore", backup, *store, code=1).err
        assert "gone backwards" in run("health", *store, code=2).out
        assert "may be incomplete" in run("cluster", "restore", backup, "--without", 3, *store).err
        assert client.call(api.GetDay(DAY)).doubtful
        day.sent = []
        day.send(client, 30)
        client.rebuild(DAY)
        day.check(client)
        assert "may be incomplete: records" in run("top", DAY, *store).err
        assert json.loads(run("manifest", DAY, "--json", *store).out)["may_be_incomplete"]


def test_a_re_send_that_the_halt_refused_counts_once_after_the_restore(start_cluster):
    cluster, traffic = start_cluster(4), Traffic(DAY, 1000)
    with connect(cluster) as client:
        client.upload("a", "early", traffic.pcap(600))
        client.upload("a", "whole", traffic.pcap())
        lose_catalog(cluster)
        with pytest.raises(Unavailable):
            client.upload("b", "relayed", traffic.pcap(600), timeout_s=2)
        run("cluster", "restore", "--store", cluster.client_file)
        assert client.upload("b", "relayed", traffic.pcap(600)).duplicate
        client.publish(DAY)
    assert cells_of(cluster.client_file, DAY) == traffic.cells()


def test_an_old_catalog_that_was_used_before_anyone_noticed_is_joined_with_the_true_one(
    start_cluster, tmp_path
):
    cluster, traffic = start_cluster(6), Traffic(DAY, 1000)
    catalog, saved = cluster.directory / "catalog.sqlite", tmp_path / "saved"
    with connect(cluster) as client:
        client.upload("a", "early", traffic.pcap(300))
        local.down(cluster.directory)
        shutil.copytree(cluster.directory, saved)
        cluster = local.up(cluster.directory)
        end(*cluster.nodes[1:3])  # So that the true history lies on the others.
        client.upload("a", "true", traffic.pcap(600))
        client.publish(DAY)
        local.down(cluster.directory)
        shutil.copy(saved / catalog.name, catalog)
        for node in cluster.nodes[:3]:  # Or one of them might remember a later commit, and halt it.
            subprocess.run(["find", node.dir, "-mindepth", "1", "-delete"], check=True)  # The folder stays.
            shutil.copytree(saved / "nodes" / node.id, node.dir, dirs_exist_ok=True)
        with local_nodes(cluster.nodes[:3]):
            wait_for(
                lambda: "3 nodes have not been heard" in client.call(api.GetStatus()).halted, "its doubt"
            )
            with pytest.raises(Unavailable, match="may be an old one"):
                client.call(api.GetDay(DAY), patience_s=3)
            run("cluster", "restore", "--without", 3, "--store", cluster.client_file)
            client.call(api.SignOff("b", DAY))
            assert client.upload("b", "side", traffic.pcap()).new_packets == 700
        local.up(cluster.directory)
        wait_for(lambda: client.call(api.GetStatus()).halted, "the nodes notice")
        run("cluster", "restore", "--without", 3, "--store", cluster.client_file)
        assert [(r.name, r.packets) for r in client.receipts(DAY)] == [
            ("early", 300),
            ("true", 300),
            ("side", 400),
        ]
        status = client.publish(DAY)
        assert (status.version, status.signed_off) == (2, ("b",))
    assert cells_of(cluster.client_file, DAY) == traffic.cells()


def test_a_count_that_does_not_add_up_is_an_alarm_and_is_not_tried_again(start_cluster):
    cluster = start_cluster(1)
    with connect(cluster) as client:
        client.upload("a", "file", Traffic(DAY).pcap())
        [receipt] = client.receipts(DAY)
        local.down(cluster.directory)
        [piece], path = receipt.segment.pieces, cluster.directory / "catalog.sqlite"
        false = replace(piece, leaves=piece.leaves[:1] * 2)
        false = replace(receipt, segment=replace(receipt.segment, packed=pack([false])))
        day = replace(layout.days(read_file(path, layout.DAYS))[DAY], snapshots=())
        for key, value in {layout.receipt_key(DAY, 1): false, layout.day_key(DAY): day}.items():
            sealed = seal(key, records.encode(value))
            open_database(path).execute("REPLACE INTO catalog VALUES (?, ?)", (key.encode(), sealed))
        cluster = local.up(cluster.directory)
        wait_for(lambda: client.call(api.GetDay(DAY)).alarm, "the alarm")
        assert DAY in run("health", "--store", cluster.client_file, code=2).out
        assert cluster.nodes[0].log.read_text().count('"critical"') == 1
        client.rebuild(DAY)
    assert cells_of(cluster.client_file, DAY) == Traffic(DAY).cells()


def test_a_day_that_has_not_begun_is_not_signed_off_and_a_sign_off_can_be_withdrawn(start_cluster):
    cluster = start_cluster(1)
    store = "--store", cluster.client_file
    run("tap", "add", "north", "south", *store)
    with connect(cluster) as client:
        with pytest.raises(HypersumError, match="hasn't begun"):
            client.call(api.SignOff("north", "2999-01-04"))
        client.upload("north", "file", Traffic(DAY).pcap())
        client.call(api.SignOff("north", DAY))
        run("tap", "withdraw", "north", DAY, *store)
        client.call(api.SignOff("south", DAY))
        status = client.call(api.GetDay(DAY))
        assert (status.unsigned_taps, status.requested, status.version) == (("north",), False, 0)
