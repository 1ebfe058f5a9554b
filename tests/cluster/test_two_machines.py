"""Twelve real nodes on six machines, of which two are lost with their disks."""

import json
import shutil
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.protocol import api
from tests.client.commands import health, run, wait_for
from tests.ops.days import Day, connect, end
from tests.simulation.loop import DAY


def says(cluster, words):
    return words in run("--store", cluster.client_file, "status").out.splitlines()[0]


def least_machines(machines):
    """Return on how few of these machines' disks any capture is."""
    held = (
        {path.name for node in nodes for path in Path(node.dir).glob("blobs/captures/*.piece-*")}
        for nodes in machines
    )
    return min(Counter(name for names in held for name in names).values())


@pytest.mark.slow
def test_captures_from_before_and_after_the_machines_are_named_outlast_two(start_cluster):
    cluster, day = start_cluster(12, audit_every_s=2), Day(DAY, files=80)
    with connect(cluster) as client:
        day.send(client, 40)
    wait_for(lambda: says(cluster, "survives the loss of 0 of 1 machine"), "the count")
    said = health("--store", cluster.client_file)
    assert (said.out, "survives the loss of 0 of 1 machine" in said.err) == ("ok\n", True)

    local.down(cluster.directory)
    machines = [[] for _ in range(6)]
    for number, node in enumerate(cluster.nodes):
        pid = spawn((*node.command, "--machine", f"m{number % 6}"), node.log)
        machines[number % 6].append(replace(node, pid=pid))
    with connect(cluster) as client:
        wait_for(lambda: len({m.machine for m in client.call(api.GetStatus()).roster.members}) == 6, "joins")
        wait_for(lambda: says(cluster, "survives the loss of 2 of 6 machines"), "the copies move apart")
        day.send(client, 40)

        end(*(lost := [*machines[4], *machines[5]]))
        for node in lost:
            shutil.rmtree(node.dir)
        wait_for(lambda: says(cluster, "survives the loss of 0 of 4 machines"), "the loss is counted")
        verdict = json.loads(run("--store", cluster.client_file, "health", "--json", code=1).out)
        # Repairs may have ended since. Until each capture has a second machine, only 0 is true.
        spare = least_machines(machines[:4]) - 1
        assert verdict["machines_survived"] in ((None, *range(spare + 1)) if spare else (0,))
        client.publish(DAY)
        day.check(client)
