"""On real nodes: what an empty catalog, or one that has gone backwards, lets anybody do."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from hypersum.client.cluster import Cluster
from hypersum.control.state.tables import TAPS, revoked_key, token_key
from hypersum.deploy import local
from hypersum.deploy.local_processes import free_ports, spawn, stop
from hypersum.errors import HypersumError, Unavailable
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.view import Grant
from tests.client.commands import COMMAND, Traffic, run, wait_for
from tests.ops.days import connect
from tests.ops.etcd_rig import needs_etcd
from tests.support.ops.backups import read_backup, write_backup
from tests.support.ops.lost_catalog import DAY, lose_catalog


@needs_etcd
def test_a_new_site_serves_once_it_is_founded_and_is_founded_only_once(tmp_path):
    port, client_port, peer_port = free_ports(3)
    ports = "--port", port, "--etcd-client-port", client_port, "--etcd-peer-port", peer_port
    run("cluster", "init", "--dir", tmp_path, "--control", "127.0.0.1", *ports)
    words = ["node", "--config", tmp_path / "cluster.toml", "--address", f"127.0.0.1:{port}", "--cores", 1]
    store = "--store", tmp_path / "client.toml"
    for is_new in True, False:
        pid = spawn([*COMMAND, *map(str, words), "--dir", str(tmp_path / "data")], tmp_path / "log")
        try:
            assert "cluster found" in run("cluster", "wait", *store).err
            assert "the catalog is empty" in run("health", *store, code=2).out
            said = run("cluster", "found", "--dir", tmp_path, code=int(not is_new)).err
            assert ("is founded" if is_new else "cluster restore") in said
            run("cluster", "backup", tmp_path / "backup", *store, code=int(not is_new))
        finally:
            stop([pid])
        shutil.rmtree(tmp_path / "data")


def test_a_token_that_an_old_catalog_still_has_reads_nothing(start_cluster, tmp_path):
    cluster = start_cluster(1)
    store, catalog = ("--store", cluster.client_file), cluster.directory / "catalog.sqlite"
    for name, role in ("ana", "read"), ("leaver", "admin"):
        run("token", "create", name, "--role", role, "--out", tmp_path / name, *store)
    with connect(cluster) as client:
        client.upload("a", "file", Traffic(DAY).pcap())
        [receipt] = client.receipts(DAY)
    local.down(cluster.directory)
    old = catalog.read_bytes()
    local.up(cluster.directory)
    for name in "ana", "leaver":
        run("token", "revoke", name, *store)
    local.down(cluster.directory)
    catalog.write_bytes(old)
    catalog.with_name("catalog.sqlite-journal").unlink(missing_ok=True)
    assert "gone backwards" in local.up(cluster.directory).status.halted
    with Cluster(tmp_path / "ana", patience_s=2) as ana, pytest.raises(Unavailable):
        ana.capture(receipt).read()
    # A reader would keep this roster, which may lack the groups, and then search every node for each blob.
    with connect(cluster) as client, pytest.raises(Unavailable, match="halted"):
        client.call(api.GetRoster(), patience_s=1)
    with Cluster(tmp_path / "leaver", patience_s=2) as leaver:
        for call in api.Backup(), api.Restore():
            with pytest.raises(Unavailable, match="revoked"):
                leaver.call(call)


def test_no_command_takes_a_halted_catalog_at_its_word(start_cluster, tmp_path):
    cluster, later = start_cluster(1), "2027-01-05"
    store, catalog = ("--store", cluster.client_file), cluster.directory / "catalog.sqlite"
    run("token", "create", "ana", "--role", "read", "--out", tmp_path / "ana", *store)
    with connect(cluster) as client:
        client.upload("a", "first", Traffic(DAY).pcap())
        local.down(cluster.directory)
        old = catalog.read_bytes()
        local.up(cluster.directory)
        client.upload("a", "second", Traffic(later).pcap())
        local.down(cluster.directory)
        catalog.write_bytes(old)
        catalog.with_name("catalog.sqlite-journal").unlink(missing_ok=True)
        assert "gone backwards" in local.up(cluster.directory).status.halted
        assert "needs admin" in run("cluster", "restore", "--store", tmp_path / "ana", code=1).err
        assert "gone backwards" in run("usage", *store).err
        assert "gone backwards" in run("discard", *store, code=1).err
        with pytest.raises(Unavailable, match="gone backwards"):
            client.days_in(f"{DAY}..{later}", busy_s=0)
        with ThreadPoolExecutor() as pool:
            days = pool.submit(client.days_in, f"{DAY}..{later}", busy_s=120)
            run("cluster", "restore", *store)
        assert days.result() == [DAY, later]


def test_every_node_gives_the_halt_to_a_scraper_whose_token_was_lost(start_cluster, tmp_path):
    cluster = start_cluster(3)
    run(
        "token",
        "create",
        "scraper",
        "--role",
        "read",
        "--out",
        tmp_path / "it",
        "--store",
        cluster.client_file,
    )
    lose_catalog(cluster)

    def has_halt(address):
        try:
            return b"\nhypersum_halted 1.0\n" in scraper.metrics(address)
        except Unavailable:
            return False

    with Cluster(tmp_path / "it") as scraper:
        wait_for(lambda: all(has_halt(node.address) for node in cluster.nodes), "the gauge")


def test_no_backup_replaces_one_that_has_more(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "backup"
    with connect(cluster) as client:
        earlier = client.call(api.Backup())
        client.call(api.SetTap("north", listed=True))
        write_backup(path, client.call(api.Backup()), authority := client.config.ca_certificate)
        good = path.read_bytes()
        with pytest.raises(HypersumError, match="is kept"):
            write_backup(path, earlier, authority)
    lose_catalog(cluster, cluster.nodes[0])  # Every disk is new, so it starts afresh.
    assert "is kept" in run("cluster", "backup", path, "--store", cluster.client_file, code=1).err
    assert path.read_bytes() == good


def test_a_backup_is_written_through_a_link_and_replaces_no_pipe(cluster, tmp_path):
    real, link, pipe, store = (
        *map(tmp_path.joinpath, ("real", "link", "pipe")),
        ("--store", cluster.client_file),
    )
    run("cluster", "backup", real, *store)
    before = real.read_bytes()
    link.symlink_to(real)
    run("cluster", "backup", link, *store)
    assert link.is_symlink() and real.read_bytes() != before
    os.mkfifo(pipe)
    assert "isn't a plain file" in run("cluster", "backup", pipe, *store, code=1).err
    assert pipe.is_fifo()


@pytest.mark.parametrize(
    ("key", "record"),
    [
        (f"{TAPS}north", api.Tap("north", True, 0)),
        (token_key("ana"), Grant(api.Token("ana", "read", None, 0), b"digest")),
    ],
    ids=["tap", "token"],
)
def test_a_backup_of_format_1_is_kept_while_it_alone_has_a_tap_or_a_token(key, record, tmp_path):
    path, old = tmp_path / "backup", {key: records.encode(record)}
    write_backup(path, old, "authority")
    heard = {f"{TAPS}north": records.encode(api.Tap("north", False, 0))}  # As after `--no-backup`.
    with pytest.raises(HypersumError, match="is kept"):
        write_backup(path, heard, "authority")
    assert read_backup(path, "authority") == old
    write_backup(path, new := heard | (old if TAPS in key else {revoked_key(b"digest"): b""}), "authority")
    assert read_backup(path, "authority") == new
