"""A disk whose calls never return costs seconds, though its node could go on answering heartbeats."""

import os
import random
from pathlib import Path

import pytest

from hypersum.client import health
from hypersum.deploy.local_processes import has_ended, spawn
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.client.commands import wait_for
from tests.faults.captures import FILE_HEADER, record
from tests.ops.days import Day, connect, end, wait_for_all_copies

OLD, DAY = "2027-01-03", "2027-01-04"


@pytest.fixture
def six(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "hanging"), prepend=os.pathsep)
    cluster = start_cluster(6, audit_every_s=1)
    with connect(cluster) as client:
        yield cluster, client
    for node in cluster.nodes:
        Path(node.dir, "hang").unlink(missing_ok=True)


def hung_disks(client):
    reasons = health.judge(client.call(api.GetStatus()), [], 0)
    return [reason.message for reason in reasons if reason.kind == "hung-disk"]


def pieces_on(node):
    return set(Path(node.dir).glob("blobs/captures/*.piece-*"))


def test_repair_goes_on_while_a_deletion_hangs_and_the_node_comes_back(six):
    cluster, client = six
    old, day, (*_, emptied, hung) = Day(OLD), Day(DAY), cluster.nodes
    while not pieces_on(hung):
        old.send(client)
    before = pieces_on(emptied)
    while not (taken := pieces_on(emptied) - before):
        day.send(client)
    client.publish(OLD)
    wait_for_all_copies(client)
    Path(hung.dir, "hang").touch()
    client.call(api.Delete(OLD))
    [message] = wait_for(lambda: hung_disks(client), "health names the disk")
    assert f"disk of {hung.id} " in message and hung.id in client.call(api.GetStatus()).roster.down
    for path in taken:
        path.unlink()
    wait_for(lambda: taken <= pieces_on(emptied), "the copies are made again")
    Path(hung.dir, "hang").unlink()
    wait_for(lambda: not client.call(api.GetStatus()).roster.down, "it is back")


@pytest.mark.parametrize("coordinates", [False, True], ids=["worker", "coordinator"])
def test_a_file_that_needs_all_six_disks_is_taken_without_the_hung_one(six, coordinates):
    cluster, client = six
    coordinator, rng = client.call(api.GetStatus()).coordinator, random.Random(0)
    hung = next(node for node in reversed(cluster.nodes) if (node.id == coordinator) == coordinates)
    pair, second = ("10.0.0.1", "10.1.0.1"), start_s(DAY) + 600
    data = FILE_HEADER + b"".join(record(second, n, pair, rng.randbytes(800)) for n in range(20_000))
    Path(hung.dir, "hang").touch()
    assert client.upload("tap", "large", data, timeout_s=60).packets == 20_000
    wait_for(lambda: hung_disks(client), "health names the disk")
    assert client.call(api.GetStatus()).coordinator != hung.id


def test_a_leaf_whose_read_never_ends_is_counted_again(six):
    cluster, client = six
    (day := Day(DAY)).send(client)
    for node in cluster.nodes:
        for leaf in Path(node.dir).glob("blobs/captures/*.leaves-*"):
            leaf.unlink()
            os.mkfifo(leaf)
    client.publish(DAY, timeout_s=60)
    day.check(client)


def test_a_node_starts_on_a_disk_that_fails_its_syncs_and_serves_once_that_ends(six):
    def boot():
        return (report := client.call(api.GetStatus()).reports.get(node.id)) and report.boot

    cluster, client = six
    node = cluster.nodes[-1]
    before = boot()
    end(node)
    Path(node.dir, "fail").touch()
    pid = spawn(node.command, node.log)
    wait_for(
        lambda: "its disk fails a sync" in node.log.read_text() or has_ended(pid), "it tells of its disk"
    )
    Path(node.dir, "fail").unlink()
    wait_for(lambda: has_ended(pid) or boot() not in (None, before), "it joins")
    assert not has_ended(pid)
