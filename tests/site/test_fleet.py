"""The morning's alert, a day's first close, and work on many nodes at once."""

import json
import os
import re
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.client import health, zones
from hypersum.deploy.cores import usable_cores
from hypersum.errors import HypersumError
from hypersum.periods import parse_day
from hypersum.protocol import api
from tests.client.commands import Traffic, run, wait_for, write
from tests.cluster.plain import coordinators_metrics
from tests.ops.days import connect, end
from tests.support.ops.routes import ask


@pytest.mark.usefixtures("today")
def test_a_day_that_falls_due_without_a_tap_is_reported_and_its_first_close_is_kept(start_cluster):
    cluster, day = start_cluster(1, publish_after_s=0), parse_day("yesterday")
    client, began_s = connect(cluster), time.time()

    def metric(name):
        page = coordinators_metrics(cluster)
        return float(re.search(f"^hypersum_{name} (.*)", page, re.MULTILINE)[1])

    client.call(api.SetTap("east", True, ("west",)))
    client.call(api.SignOff("east", day))
    client.upload("east", "a", Traffic(day).pcap())
    first = wait_for(lambda: client.call(api.GetDay(day)).first_close, "the day falls due")
    assert first.unsigned_taps == ("west",) and list(first.slowest) == ["0"] and "written" in first.timeline
    assert metric(f'unsigned_taps{{day="{day}"}}') == metric('health{kind="unsigned-day"}') == 1
    assert metric(f'close_seconds{{day="{day}"}}') == first.seconds
    client.upload("west", "late", Traffic(day, seed=1).pcap())
    client.call(api.SignOff("west", day))
    assert client.publish(day).first_close == first
    assert metric(f'unsigned_taps{{day="{day}"}}') == metric('health{kind="unsigned-day"}') == 0
    status = json.loads(run("status", day, "--json", "--store", cluster.client_file).out)["status"]
    assert began_s - 1 <= status["signed_s"]["east"] <= status["signed_s"]["west"] <= time.time()
    assert "without a sign-off from west" in run("status", day, "--store", cluster.client_file).out


def test_every_kind_of_finding_in_the_manual_has_a_metric():
    table = (Path(__file__).parents[2] / "docs/commands.md").read_text().partition("| Kind | 1: warning")[2]
    kinds = re.findall(r"^\| `(.*?)`", table.partition("\n\n")[0], re.MULTILINE)
    assert set(kinds) == {"unreachable", *health.KINDS}


def test_a_running_nodes_files_can_be_checked(cluster, tmp_path):
    words = list(cluster.nodes[0].command[4:])
    assert "sound, for control node 0" in run(*words, "--check").err
    words[2] = write(tmp_path / "cluster.toml", (cluster.directory / "cluster.toml").read_bytes())
    assert "ca.pem" in run(*words, "--check", code=1).err


@pytest.mark.parametrize(
    "line, files, cores",
    [
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "250000 100000"}, 3),
        ("0::/", {"cpu.max": "1000 100000"}, 1),
        (
            "1:cpu,cpuacct:/pod",
            {"cpu,cpuacct/cpu.cfs_quota_us": "200", "cpu,cpuacct/cpu.cfs_period_us": "100"},
            2,
        ),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}, 8),
    ],
)
def test_cores_follow_a_cgroups_quota(line, files, cores, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    for name, text in files.items():
        write(tmp_path / name, text.encode())
    assert usable_cores(write(tmp_path / "own", line.encode()), tmp_path) == cores


@pytest.mark.slow
def test_a_zone_may_stop_only_while_the_others_suffice_and_nodes_drain_together(start_cluster):
    cluster = start_cluster(6, audit_every_s=0.5)
    client, store = connect(cluster), ("--store", cluster.client_file)
    client.upload("east", "a", Traffic("2027-01-04").pcap())
    run("cluster", "wait", "--may-stop", "a", *store)
    status = client.call(api.GetStatus())
    assert "node 4 is down" in zones.obstacle(replace(status, roster=replace(status.roster, down={"4"})), "a")
    assert "missing" in zones.obstacle(
        replace(status, usage=[replace(status.usage[0], missing_copies=1)]), "a"
    )
    assert ask(cluster, cluster.nodes[3], "GET /ready", None) == (200, "ready\n")
    assert "too few are left" in run("cluster", "drain", 2, 3, 4, 5, *store, code=1).err
    assert {member.state for member in client.call(api.GetStatus()).roster.members} == {"in"}
    assert run("cluster", "drain", 3, 4, 5, *store).err.count("can be switched off") == 3
    end(*cluster.nodes[3:])
    with pytest.raises(HypersumError, match="to take an upload"):
        zones.wait_until_may_stop(client, "a", 60)
