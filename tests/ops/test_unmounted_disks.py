"""What an operator sees and does when real nodes' disks aren't mounted."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from hypersum.deploy import local
from hypersum.deploy.local_processes import has_ended, spawn, stop
from hypersum.etcd.folder import recorded
from hypersum.node.label import has_served
from hypersum.protocol import api
from tests.client.commands import Traffic, health, run, wait_for
from tests.cluster.plain import request
from tests.ops.days import Day, connect
from tests.ops.etcd_rig import needs_etcd

DAY = "2026-01-05"


def unmount(node):
    Path(node.dir).rename(f"{node.dir}.disk")
    Path(node.dir).mkdir()


def mount(node):
    Path(node.dir).rename(f"{node.dir}.bare")
    Path(f"{node.dir}.disk").rename(node.dir)


def test_each_command_names_the_empty_folder_until_the_word_is_given_once(start_cluster):
    cluster = start_cluster(3)
    node, store = cluster.nodes[2], ("--store", cluster.client_file)
    unmount(node)
    wait_for(lambda: has_ended(node.pid), "it notices")
    assert "unmounted" in node.log.read_text().splitlines()[-1]
    refusal = run("cluster", "up", "--dir", cluster.directory, "--detach", code=1).err
    assert "mount its disk" in refusal and f"hypersum cluster new-disk {node.dir}" in refusal

    assert not any(has_ended(other.pid) for other in cluster.nodes[:2])
    spawn(node.command, node.log)
    verdict = health("--json", *store, code=1, shows=lambda done: "empty-disk" in done.out)
    assert "lost-node" not in {reason["kind"] for reason in json.loads(verdict.out)["reasons"]}
    assert "empty disk" in run("status", *store).out
    assert f"hypersum cluster new-disk {node.dir}" in node.log.read_text()

    run("cluster", "new-disk", node.dir)
    run("cluster", "wait", node.id, *store)
    wait_for(lambda: not Path(node.dir, "new-disk").exists(), "the word is used up")
    assert "has served" in run("cluster", "new-disk", node.dir, code=1).err


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid(), reason="it mounts a file system")
def test_a_word_under_a_real_mount_lets_no_node_in(start_cluster):
    cluster = start_cluster(4)
    node, store = cluster.nodes[3], ("--store", cluster.client_file)
    stop([node.pid])
    shutil.rmtree(node.dir)
    run("cluster", "new-disk", node.dir)
    # The mount is in a namespace of its own, and ends with the node.
    script = 'mount -t tmpfs disk "$0" && date -d "1 second" +%s > "$0/new-disk" && exec "$@"'
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("it may not make a mount namespace")
    pid = spawn(["unshare", "--mount", "sh", "-c", script, node.dir, *node.command], node.log)
    with connect(cluster) as client:
        wait_for(
            lambda: any(m.seat.below == 0 for m in client.call(api.NODES_ONLY).roster.members), "it joins"
        )
    stop([pid])
    spawn(node.command, node.log)
    health(*store, code=1, shows=lambda done: "folder of 3 is empty or unmounted" in done.out)
    wait_for(lambda: "lacks the mount that node 3 had" in node.log.read_text(), "it says why")
    assert not has_served(Path(node.dir))


@pytest.mark.parametrize("hidden", ["nothing", "older data"])
def test_a_node_leaves_a_bare_mount_point_of_its_fstab_untouched(start_cluster, tmp_path, hidden):
    stop([(node := start_cluster(1).nodes[0]).pid])
    if hidden == "nothing":
        unmount(node)
    (fstab := tmp_path / "fstab").write_text(f"UUID=1 {node.dir} ext4 nofail\n")
    before = {path: path.stat().st_mtime_ns for path in Path(node.dir).rglob("*")}
    script = (
        "import pathlib, runpy; from hypersum.node import seat;"
        f"seat.FSTAB = pathlib.Path({str(fstab)!r}); runpy.run_module('hypersum', run_name='__main__')"
    )
    words = node.command[node.command.index("node") :]
    pid = spawn([sys.executable, "-c", script, *words], node.log)
    try:
        wait_for(lambda: has_ended(pid), "it refuses to start")
    finally:
        stop([pid])
    assert f"lists a disk at {node.dir}, which isn't mounted" in node.log.read_text()
    declaring = [sys.executable, "-c", script, "cluster", "new-disk", node.dir, "--used"]
    assert "isn't mounted" in subprocess.run(declaring, capture_output=True, text=True).stderr
    assert {path: path.stat().st_mtime_ns for path in Path(node.dir).rglob("*")} == before


def test_every_process_of_a_node_follows_once_it_has_got_its_word(start_cluster):
    cluster = start_cluster(3)
    stop([(node := cluster.nodes[2]).pid])
    unmount(node)
    (command := [*node.command])[command.index("--cores") + 1] = "3"
    spawn(command, node.log)
    wait_for(lambda: "new-disk" in node.log.read_text(), "it waits")
    run("cluster", "new-disk", node.dir)
    run("cluster", "wait", node.id, "--store", cluster.client_file)

    def upload():
        with request(cluster, "PUT", "/v1/captures/east/a.pcap", Traffic(DAY).pcap(), 2) as link:
            return link.getresponse().status

    wait_for(lambda: all(upload() < 300 for _ in range(12)), "each process takes an upload")


def test_up_starts_a_copy_of_the_whole_folder_but_not_of_one_disk(start_cluster):
    cluster = start_cluster(3)
    with connect(cluster) as client:
        (day := Day(DAY)).send(client)
    for folder in cluster.directory, Path(cluster.nodes[2].dir):
        local.down(cluster.directory)
        shutil.copytree(old := folder.rename(f"{folder}.old"), folder)
        shutil.rmtree(old)
        if folder != cluster.directory:
            refusal = run("cluster", "up", "--dir", cluster.directory, "--detach", code=1).err
            assert f"`hypersum cluster new-disk {folder} --used`" in refusal
            run("cluster", "new-disk", folder, "--used")
        with connect(local.up(cluster.directory)) as client:
            client.publish(DAY)
            day.check(client)


@needs_etcd
@pytest.mark.parametrize("turns", [[[0], [1], [2]], [[0], [1, 2]]], ids=["one by one", "two together"])
def test_no_catalog_is_set_aside_for_that_of_bare_folders(start_cluster, turns):
    cluster = start_cluster(4, "etcd")
    with connect(cluster) as client:
        (day := Day(DAY)).send(client)
    local.down(cluster.directory)
    for node in cluster.nodes[:3]:
        unmount(node)
    pids = [spawn(node.command, node.log) for node in cluster.nodes]
    health("--store", cluster.client_file, code=2, shows=lambda done: "gone backwards" in done.out)
    for turn in turns:
        stop([pids[index] for index in turn])
        for node in (cluster.nodes[index] for index in turn):
            mount(node)
            spawn(node.command, node.log)
        if turn == [0]:
            first = cluster.nodes[0].log
            wait_for(
                lambda log=first: re.search("nobody has founded|set aside", log.read_text()), "it decides"
            )
            assert not Path(cluster.nodes[0].dir, "etcd.discarded").exists()
    run("cluster", "wait", "--store", cluster.client_file)
    with connect(cluster) as client:
        client.publish(DAY)
        day.check(client)
    assert not [node for node in cluster.nodes if Path(node.dir, "etcd.discarded").exists()]


@needs_etcd
@pytest.mark.parametrize("count", [1, 3])
def test_control_nodes_wait_until_their_disks_are_mounted_over_them(start_cluster, count):
    """With all three, etcd starts afresh, and the cluster takes its catalog for lost meanwhile."""
    cluster = start_cluster(4, "etcd")
    store, bare = ("--store", cluster.client_file), cluster.nodes[:count]
    with connect(cluster) as client:
        (day := Day(DAY)).send(client)
    local.down(cluster.directory)
    before = [recorded(Path(node.dir, "etcd")) for node in bare]
    for node in bare:
        unmount(node)
    pids = [spawn(node.command, node.log) for node in cluster.nodes]
    if count == 1:
        health(*store, code=2, shows=lambda done: "folder of 0 is empty" in done.out)
        wait_for(lambda: "not known to be its node's disk" in bare[0].log.read_text(), "etcd waits")
        assert not Path(bare[0].dir, "etcd").exists()
    else:
        health(*store, code=2, shows=lambda done: "gone backwards" in done.out and "Mount any" in done.out)
        assert "is empty: mount its disk" in run("cluster", "restore", *store, code=1).err
    for node in bare:
        mount(node)
    wait_for(lambda: all(map(has_ended, pids[:count])), "they notice")
    assert [recorded(Path(node.dir, "etcd")) for node in bare] == before
    assert not local.up(cluster.directory).status.halted
    with connect(cluster) as client:
        client.publish(DAY)
        day.check(client)
