"""Restarts, draining and recovery, through real clients."""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.errors import Denied, Unavailable
from hypersum.node.label import declare_new
from hypersum.protocol import api, tls
from hypersum.protocol.placement import Layout
from tests.client.commands import run, wait_for
from tests.ops.days import Day, connect, end, wait_for_all_copies
from tests.ops.etcd_rig import needs_etcd

BOTH = ["sqlite", pytest.param("etcd", marks=needs_etcd)]


@pytest.mark.parametrize(("nodes", "catalog"), [(3, "sqlite"), pytest.param(6, "etcd", marks=needs_etcd)])
def test_a_rolling_restart_under_load_fails_no_send(start_cluster, nodes, catalog):
    cluster, finished = start_cluster(nodes, catalog), threading.Event()
    days = [Day(f"2027-01-0{number}", files=3000) for number in (1, 2)]

    def keep_sending(day):
        with connect(cluster) as client:
            while not finished.wait(0.1):
                day.send(client)

    with ThreadPoolExecutor() as pool:
        senders = [pool.submit(keep_sending, day) for day in days]
        try:
            for node in cluster.nodes:
                end(node, how=signal.SIGTERM)
                local.up(cluster.directory)
                sent = len(days[0].sent)
                wait_for(lambda n=sent: len(days[0].sent) > n or senders[0].done(), "sending goes on")
        finally:
            finished.set()
    with connect(cluster) as client:
        for sender, day in zip(senders, days, strict=True):
            sender.result()
            client.publish(day.day)
            day.check(client)


@pytest.mark.parametrize("nodes", [5, 7])
def test_after_a_drain_any_two_more_nodes_can_be_lost(start_cluster, nodes):
    cluster = start_cluster(nodes)
    published, waiting = Day("2027-01-01"), Day("2027-01-02")
    with connect(cluster) as client:
        published.send(client, 8)
        client.publish(published.day)
        waiting.send(client, 8)
        assert "no node '9'" in run("cluster", "drain", 9, "--store", cluster.client_file, code=1).err
        assert "can be switched off" in run("cluster", "drain", 3, "--store", cluster.client_file).err
        lost = cluster.nodes[2:5]
        end(*lost)
        for node in lost:
            shutil.rmtree(node.dir)
            declare_new(Path(node.dir))
        published.check(client)
        local.up(cluster.directory)
        client.rebuild(waiting.day)
        waiting.check(client)


def test_a_drained_coordinator_keeps_no_copy_of_a_new_manifest(start_cluster):
    cluster, day = start_cluster(4), Day("2027-01-01")
    with connect(cluster) as client:
        coordinator = client.call(api.GetStatus()).coordinator
        run("cluster", "drain", coordinator, "--store", cluster.client_file)
        day.send(client, 2)
        client.publish(day.day)
        holders = client.call(api.FindManifest(day.day)).ref.holders
        roster = client.call(api.GetRoster())
        homes = Layout(roster.members, roster.groups).homes
        assert len({homes[slot] for slot in holders} - {coordinator}) == 3
        day.check(client)


def test_a_drained_node_leaves_the_status_when_it_is_switched_off(start_cluster):
    cluster, day = start_cluster(5), Day("2027-01-01")
    store = "--store", cluster.client_file
    with connect(cluster) as client:
        day.send(client, 6)
        client.publish(day.day)
        run("cluster", "drain", 4, *store)
        assert "drained" in run("status", *store).out
        end(cluster.nodes[4])
        wait_for(lambda: "4 of 4 nodes up" in run("status", *store).out, "the node's leaving")
        assert "4" not in client.call(api.GetStatus()).reports
        run("cluster", "wait", *store)
        assert "after 1 s: 4;" in run("cluster", "wait", 4, "--timeout", 1, *store, code=1).err
        day.check(client)
        local.up(cluster.directory)
        run("cluster", "wait", 4, *store)
        assert "No node four has joined" in run("cluster", "wait", "four", "--timeout", 0, *store, code=1).err
        assert "5 of 5 nodes up" in run("status", *store).out


@needs_etcd
def test_a_wait_ends_only_when_the_catalog_can_spare_another_member(start_cluster):
    cluster = start_cluster(3, "etcd")
    store = "--store", cluster.client_file
    run("cluster", "wait", *store)
    end(cluster.nodes[0], how=signal.SIGTERM)
    local.up(cluster.directory)
    run("cluster", "wait", 0, *store)
    end(cluster.nodes[1])
    run("tap", "add", "north", *store)


def test_a_drain_that_would_leave_too_few_is_refused(cluster):
    assert "too few are left" in run("cluster", "drain", 0, "--store", cluster.client_file, code=1).err


def lose_catalog(cluster):
    local.down(cluster.directory)
    for path in cluster.directory.glob("catalog.sqlite*"):
        path.unlink()
    for path in cluster.directory.glob("nodes/*/etcd"):
        shutil.rmtree(path)
    local.up(cluster.directory)


@pytest.mark.parametrize("catalog", BOTH)
def test_a_lost_catalog_comes_back_from_a_backup_and_the_nodes(start_cluster, tmp_path, catalog):
    cluster = start_cluster(4, catalog, audit_every_s=0.5)
    store, backup = ("--store", cluster.client_file), tmp_path / "backup"
    before, after, unpublished = (Day(f"2027-01-0{number}") for number in (1, 2, 3))
    with connect(cluster) as client:
        before.send(client, 3)
        client.publish(before.day)
        run("delete", before.day, "--captures", *store)
        run("token", "create", "analyst", "--role", "read", "--out", tmp_path / "analyst.toml", *store)
        run("tap", "add", "north", *store)
        unpublished.send(client, 2)
        run("cluster", "backup", backup, *store)
        assert backup.stat().st_mode & 0o077 == 0
        after.send(client, 3)
        client.publish(after.day)
        unpublished.send(client, 2)

    lose_catalog(cluster)
    assert "gone backwards" in run("health", *store, code=2).out
    with Cluster(tmp_path / "analyst.toml") as analyst, pytest.raises(Unavailable, match="lost with the"):
        analyst.call(api.ListDays(), patience_s=2)
    assert "is kept" in run("cluster", "backup", backup, *store, code=1).err
    assert unpublished.day in run("cluster", "restore", backup, *store).out

    with connect(cluster) as client, Cluster(tmp_path / "analyst.toml") as analyst:
        assert "north" in [tap.name for tap in client.call(api.ListTaps()) if tap.listed]
        assert [(day.day, day.version) for day in analyst.days()] == [(before.day, 1), (after.day, 1)]
        wait_for_all_copies(client)
        for day in (before, unpublished):  # What was sent before is still known, and counts once.
            count, day.sent = len(day.sent) + 1, []
            day.send(client, count)
            client.publish(day.day)
        client.rebuild(after.day)
        for day in (before, after, unpublished):
            day.check(analyst)


def test_a_lost_catalog_comes_back_with_no_backup(start_cluster):
    cluster, day = start_cluster(6), Day("2027-01-01")
    with connect(cluster) as client:
        day.send(client, 3)
        client.publish(day.day)
        day.send(client, 3)
    lose_catalog(cluster)
    run("cluster", "restore", "--store", cluster.client_file)
    with connect(cluster) as client:
        client.publish(day.day)
        day.check(client)


def test_a_restore_waits_for_the_nodes_unless_they_are_given_up(start_cluster):
    def start_only_the_control_nodes():
        local.down(cluster.directory)
        (cluster.directory / "catalog.sqlite").unlink()
        for node in cluster.nodes[:3]:
            spawn(node.command, node.log)
        with connect(cluster) as client:
            wait_for(lambda: len(client.call(api.GetStatus()).reports) == 3, "they join")

    cluster, day = start_cluster(6), Day("2027-01-01")
    restore = "cluster", "restore", "--store", cluster.client_file
    with connect(cluster) as client:
        day.send(client, 12)
    start_only_the_control_nodes()
    assert "3 of the cluster's 6 nodes are absent" in run(*restore, code=1).err
    local.up(cluster.directory)
    run(*restore)
    with connect(cluster) as client:
        client.publish(day.day)
        day.check(client)
        client.call(api.Delete(day.day))
    start_only_the_control_nodes()
    run(*restore, "--without", 2, code=1)
    assert "Restored" in run(*restore, "--without", 3).err


def test_a_restore_leaves_the_first_admin_token_revoked(start_cluster, tmp_path):
    cluster = start_cluster(1)
    first, second = ("--store", cluster.client_file), ("--store", tmp_path / "second.toml")
    run("token", "create", "second", "--role", "admin", "--out", second[1], *first)
    run("token", "revoke", "admin", *second)
    run("cluster", "backup", tmp_path / "backup", *second)
    lose_catalog(cluster)
    assert "was revoked" in run("cluster", "restore", tmp_path / "backup", *first, code=1).err
    run("cluster", "restore", tmp_path / "backup", *second)
    run("days", *second)
    with connect(cluster) as client, pytest.raises(Denied):
        client.days()


def test_a_restore_revokes_a_token_that_an_old_catalog_still_has(start_cluster, tmp_path):
    cluster = start_cluster(1)
    admin, ana = ("--store", cluster.client_file), ("--store", tmp_path / "ana.toml")
    run("token", "create", "ana", "--role", "read", "--out", ana[1], *admin)
    local.down(cluster.directory)
    old = (catalog := cluster.directory / "catalog.sqlite").read_bytes()
    local.up(cluster.directory)
    run("token", "revoke", "ana", *admin)
    run("cluster", "backup", tmp_path / "backup", *admin)
    local.down(cluster.directory)
    catalog.write_bytes(old)
    catalog.with_name("catalog.sqlite-journal").unlink(missing_ok=True)
    local.up(cluster.directory)
    assert "Restored" in run("cluster", "restore", tmp_path / "backup", *admin).err
    assert "revoked" in run("days", *ana, code=1).err


def test_a_bad_backup_is_refused(cluster, start_cluster, tmp_path):
    good, store = tmp_path / "good", ("--store", cluster.client_file)
    run("cluster", "backup", good, *store)
    run("cluster", "backup", good, *store)
    assert "isn't a backup" in run("cluster", "backup", cluster.client_file, *store, code=1).err
    assert "make it first" in run("cluster", "backup", tmp_path / "no" / "backup", *store, code=1).err
    data = good.read_bytes()
    run("cluster", "backup", tmp_path / "other", "--store", start_cluster(1).client_file)
    for bad, cause in [
        (b"", "isn't a file from"),
        (data.replace(b"backup 2", b"backup 3"), "newer hypersum"),
        (data[:-40], "damaged"),
        (data[:-40] + bytes([data[-40] ^ 1]) + data[-39:], "damaged"),
        ((tmp_path / "other").read_bytes(), "another cluster"),
    ]:
        (tmp_path / "bad").write_bytes(bad)
        assert cause in run("cluster", "restore", tmp_path / "bad", *store, code=1).err
    assert "isn't halted" in run("cluster", "restore", good, *store).err


@needs_etcd
def test_running_nodes_renew_their_certificates(start_cluster, monkeypatch):
    cluster, day = start_cluster(3, "etcd"), Day("2027-01-01", files=3000)
    local.down(cluster.directory)
    # Each node gets a certificate that falls due soon after it starts.
    issued_s = time.time() - tls.RENEW_AFTER_S + 10
    with monkeypatch.context() as patch:
        patch.setattr(tls.time, "time", lambda: issued_s)
        for data in cluster.directory.glob("nodes/*/node.pem"):
            tls.Identity(cluster.config, cluster.directory, data.parent, "127.0.0.1")
    cluster = local.up(cluster.directory)
    with connect(cluster) as client:

        def all_renewed():
            day.send(client)
            expiries = [
                report.certificate_expires_s for report in client.call(api.GetStatus()).reports.values()
            ]
            return min(expiries) > issued_s + tls.RENEW_AFTER_S + tls.LIFETIME_S

        wait_for(all_renewed, "every node renews")
        assert local.up(cluster.directory).nodes == cluster.nodes
    end(cluster.nodes[0])  # It can rejoin only through new connections to the others' etcd members.
    end(local.up(cluster.directory).nodes[1])
    local.up(cluster.directory)
    with connect(cluster) as client:
        client.publish(day.day)
        day.check(client)
