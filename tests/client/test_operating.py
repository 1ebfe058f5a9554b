"""The operator's commands, and how any command fails."""

import os
import signal
import subprocess
from importlib import import_module

import pytest
import typer

from hypersum.analysis.reader.receipts import NotKept, Receipts
from hypersum.cli.main import COMMANDS, make_app
from hypersum.cli.status import usage_row
from hypersum.client.cluster import Cluster
from hypersum.client.progress import progress
from hypersum.errors import NotFound
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.protocol.copies import DayUsage
from hypersum.store.folder import Folder
from tests.capture import forms
from tests.client.commands import COMMAND, Traffic, health, json_lines, run, wait_for, write


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("HYPERSUM_STORE", str(cluster.client_file))
    return Cluster(cluster.client_file)


def test_each_command_is_listed_under_the_module_that_has_it():
    for module, names in COMMANDS.items():
        (app := typer.Typer()).callback()(lambda: None)
        import_module(f"hypersum.cli.{module}").register(app)
        assert sorted(typer.main.get_command(app).commands) == sorted(names.split())
        assert all(name in typer.main.get_command(make_app(name)).commands for name in names.split())


def test_a_failure_is_one_line_and_a_closed_pipe_is_none(tmp_path):
    assert run("days", "--store", tmp_path / "no\nsuch", code=1).err.count("\n") == 1
    reader, writer = os.pipe()
    os.close(reader)
    closed = subprocess.run([*COMMAND, "--version"], stdout=writer, stderr=subprocess.PIPE)
    os.close(writer)
    assert closed.stderr == b""
    with open("/dev/full", "wb") as full:  # noqa: PTH123
        failed = subprocess.run([*COMMAND, "--version"], stdout=full, stderr=subprocess.PIPE)
    assert (failed.returncode, failed.stderr) == (1, b"hypersum: [Errno 28] No space left on device\n")


def test_a_refused_build_publishes_nothing_and_status_shows_what_is_left_out(day, tmp_path):
    store = tmp_path / "store"
    run("build", write(tmp_path / "east/a.pcap", Traffic(day).pcap()), "--out", store)
    write(tmp_path / "east/b.pcap", Traffic(day, 70, seed=1).pcap())
    write(tmp_path / "east/c.pcap", Traffic(day, seed=2).corrupt())
    assert "nothing published" in run("build", tmp_path / "east", "--out", store, "--jobs", 1, code=1).err
    report = progress(Folder(store), day)
    assert [(r.file, r.included, r.packets) for r in report.receipts] == [
        ("a.pcap", True, 300),
        ("b.pcap", False, 70),
    ]
    assert (report.version, report.included_windows, report.pending_windows) == (1, 1, 1)


def test_each_window_of_a_file_that_grew_between_builds_is_reported_once(day, tmp_path):
    data = forms.bulk([start_s(day)] * 250_000, range(250_000))
    for packets in 40_000, 100_000, 170_000, 180_000, 250_000:
        run("build", write(tmp_path / "east/a.pcap", data[: 24 + 36 * packets]), "--out", tmp_path / "store")
    report = progress(Folder(tmp_path / "store"), day)
    assert (report.included_windows, report.included_packets) == (3, 250_000)
    assert [receipt.windows for receipt in report.receipts] == [((0, 1),)] * 2 + [((1, 2),)] * 2 + [((1, 3),)]
    assert [receipt.window_count for receipt in report.receipts] == [0, 1, 0, 0, 2]


def test_a_tap_token_sends_as_its_own_tap_until_it_is_revoked(client, day, tmp_path):
    file = tmp_path / "east.toml"
    create = ["token", "create", "east", "--role", "tap", "--tap", "east", "--out"]
    run(*create, file)
    assert file.stat().st_mode & 0o777 == 0o600
    assert "exists" in run(*create, file, code=1).err
    assert "already" in run(*create, tmp_path / "second.toml", code=1).err
    assert not (tmp_path / "second.toml").exists()
    assert Cluster(file).config.token not in run("token", "list").out
    for seed, name in enumerate(["east/a.pcap", "west/a.pcap", "west/b.pcap"]):
        write(tmp_path / "taps" / name, Traffic(day, seed=seed).pcap())
    assert "2 of 3 files not acknowledged" in run("send", tmp_path / "taps", "--store", file, code=1).err
    assert [receipt.tap for receipt in client.receipts(day)] == ["east"]
    run("token", "revoke", "east")
    run("send", tmp_path / "taps/east", "--store", file, code=1)


def test_delete_refuses_an_unpublished_day(client, day):
    client.upload("east", "a", Traffic(day).pcap())
    assert "publish" in run("delete", day, code=1).err
    client.publish(day)
    assert json_lines(run("delete", day, "--dry-run", "--json"))[0]["captures"] == 1
    assert client.receipts(day)[0].stored
    assert day in run("usage").out
    run("delete", day, "--captures")
    assert client.receipts(day)[0].stored is None and client.manifest(day).version == 1
    run("delete", day)
    assert day not in [info.day for info in client.days()]


def test_a_reader_is_told_that_its_day_has_been_deleted(client, day):
    client.upload("east", "a", Traffic(day).pcap())
    client.publish(day)
    pinned = Receipts(client, client.manifest(day))
    run("delete", day)

    def read(_):
        raise NotFound("its shards are gone")

    with pytest.raises(NotKept, match=f"{day} has since been deleted"):
        pinned.use(pinned.included[0], read)


def test_usage_gives_no_size_before_a_day_is_audited(day):
    assert usage_row(DayUsage(day, 0, 0, 0, (), audited=False)) == (day, "not audited yet", None, None)
    # When another audit is owed, the last one's sizes still stand.
    assert usage_row(DayUsage(day, 7, 5, 1, (), audited=False)) == (day, "7 B", "5 B", 1)


def test_health_follows_a_cluster_down(start_cluster, monkeypatch):
    cluster = start_cluster(4)
    monkeypatch.setenv("HYPERSUM_STORE", str(cluster.client_file))
    assert (done := health()).out == "ok\n" and "counted by name and size" in done.err
    os.kill(cluster.nodes[3].pid, signal.SIGKILL)
    with Cluster(cluster.client_file) as client:
        lost = wait_for(lambda: "3" in (now := client.call(api.GetStatus())).roster.down and now, "the loss")
        # Only a new coordinator may not know of it yet.
        assert run("health", code=None).returncode or client.call(api.GetStatus()).term != lost.term
    health(
        "--json",
        code=1,
        shows=lambda done: [r["kind"] for r in json_lines(done)[0]["reasons"]] == ["lost-node"],
    )
    wait_for(lambda: "3 of 4 nodes up" in run("status").out, "only that one is down")
    for node in cluster.nodes[:3]:
        os.kill(node.pid, signal.SIGKILL)
    assert "critical" in run("health", code=2).out
