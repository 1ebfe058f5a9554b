"""`hunt --follow` reports each finding once, through restarts and a webhook that fails."""

import json
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import closing, contextmanager

import msgspec
import pytest

import hypersum
from hypersum.analysis.hunt import follow
from hypersum.analysis.hunt.alerts import Webhook
from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import Denied, HypersumError, NotFound
from hypersum.periods import DAY_S, parse_day
from tests.analysis.silences import silent_links  # noqa: F401
from tests.analysis.stores import pcap, publish
from tests.client.commands import wait_for
from tests.support.analysis.commands import read
from tests.support.analysis.following import DAY, USUAL, command, hook, scan  # noqa: F401


def calm(day):
    """Return the first hour of a day, against which a later hour's scan stands out."""
    return {(day, 0): {("10.0.0.1", "10.9.9.9"): 500, ("10.0.0.2", "10.9.9.9"): 500}}


@pytest.mark.usefixtures("silent_links")
def test_findings_are_printed_once_and_posted_once_the_webhook_works(tmp_path, hook):  # noqa: F811
    store = publish(tmp_path, calm("2026-06-01") | {("2026-06-01", 1): scan("192.0.2.9", 1200)})
    printed, notes, hook.statuses = [], [], [500, 302]

    def follower():
        return Follower(
            open_source(store),
            Selection(()),
            lambda view, _: msgspec.to_builtins(hunt(view)),
            tmp_path / "state",
            webhook=Webhook(hook.url),
            on_finding=printed.append,
            on_note=notes.append,
        )

    with closing(follower()) as first:
        first.turn()
        publish(tmp_path, calm("2026-07-01") | {("2026-07-01", 1): scan("192.0.2.1", 1200)})
        first.turn()
        with pytest.raises(HypersumError, match="stop the other"):
            follower()
    assert ([f["address"] for f in printed], hook.accepted) == (["192.0.2.1"], [])
    publish(tmp_path, {("2026-07-01", 2): scan("192.0.2.1", 1500) | scan("192.0.2.2", 1100)})
    with closing(follower()) as second:
        for _ in range(3):
            second.turn()
    assert [f["address"] for f in printed] == ["192.0.2.1", "192.0.2.2"]
    assert hook.accepted == printed
    assert len(notes) == 2 and "secret" not in "".join(notes)


@pytest.mark.parametrize("was_hunted", [False, True])
def test_a_day_whose_folder_is_built_anew_is_hunted(tmp_path, was_hunted):
    store, printed = publish(tmp_path, {("2026-06-01", 1): scan("192.0.2.9", 5)}), []
    follower = Follower(
        open_source(store),
        Selection(()),
        lambda view, _: msgspec.to_builtins(hunt(view)),
        tmp_path / "state",
        webhook=None,
        on_finding=printed.append,
        on_note=print,
    )
    day = "2026-07-01" if was_hunted else "2026-06-01"
    with closing(follower):
        follower.turn()
        publish(tmp_path, {(day, 1): scan("192.0.2.9", 5)})
        follower.turn()
        shutil.rmtree(store)
        publish(tmp_path, calm(day) | {(day, 2): scan("192.0.2.1", 1200)})
        follower.turn()
    whole = hunt(View.open(open_source(store), Selection((day,))))
    assert [found["id"] for found in printed] == [found.id for found in whole]
    assert "192.0.2.1" in [found["address"] for found in printed]


@pytest.mark.usefixtures("today")
def test_the_command_follows_a_cluster_s_snapshots(start_cluster, tmp_path, hook):  # noqa: F811
    client_file = start_cluster(1).client_file

    @contextmanager
    def following():
        options = ["--webhook", hook.url, "--state", tmp_path / "state", "--store", client_file]
        command = [sys.executable, "-m", "hypersum", "hunt", "--follow", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.terminate()

    with open_source(client_file) as cluster:
        cluster.upload("tap", "eve", pcap([(int(time.time()) - DAY_S, "10.0.0.1", "10.9.9.9", 1500)]))
        cluster.publish(parse_day("yesterday"))
        for count, source in enumerate(["192.0.2.1", "198.51.100.2"], 1):
            with following() as process:
                now = int(time.time())
                cluster.upload("tap", source, pcap((now, *ends, 1) for ends in scan(source, 1200)))
                finding = json.loads(process.stdout.readline())
                assert (finding["kind"], finding["address"], finding["value"]) == ("scan", source, 1200)
                while len({each["id"] for each in hook.accepted}) < count:
                    time.sleep(0.05)
                assert hook.accepted[-1] == finding


MANY = {
    (f"20.{n // 200}.{n % 200}.1", f"{30 + to}.{n // 200}.{n % 200}.1"): 1
    for n in range(260)
    for to in range(110)
}


def test_a_follower_reports_past_200_and_python_warns_of_the_cut(tmp_path):
    eve = {("2026-05-31", hour): own for (_, hour), own in USUAL.items()}
    store = publish(tmp_path, eve | USUAL | {(DAY, 9): MANY})
    with pytest.warns(UserWarning, match="over 200 of a kind stand out"):
        assert sum(f.kind == "scan" for f in hypersum.open(store).day(DAY).hunt()) == 200
    with command(tmp_path, "--store", store) as (found, _):
        wait_for(lambda: sum(f["kind"] == "scan" for f in found()) == 260, "every scan")


def test_a_follower_hunts_the_taps_that_are_there_and_names_the_others_once(tmp_path):
    store = publish(tmp_path, calm(DAY) | {(DAY, 1): scan("192.0.2.1", 1200)})
    with command(tmp_path, "--store", store, "--tap", "tap", "--tap", "west") as (found, notes):
        (first,) = wait_for(found, "the scan")
        publish(tmp_path, {(DAY, 2): scan("192.0.2.2", 1200)})
        wait_for(lambda: len(found()) == 2, "the next scan")
        end = "to 24:00:00 UTC"
        assert notes() == [
            f"{DAY} has nothing from the tap 'west' so far",
            f"{DAY} may be incomplete: tap has no file from 02:00:00 {end}",
            f"{DAY}: there is no earlier day to compare with, so what is new can't be told",
            "without --home, only private addresses count as inside",
            f"{DAY} may be incomplete: tap has no file from 03:00:00 {end}",
        ]
    assert subprocess.run([sys.executable, "-m", *shlex.split(first["command"])], capture_output=True).stdout


def failing_follower(tmp_path, monkeypatch, error, notes):
    source = open_source(publish(tmp_path, {(DAY, 1): scan("192.0.2.1", 1200)}))
    follower = Follower(
        source,
        Selection((DAY,)),
        lambda *_: [],
        tmp_path / "state",
        webhook=None,
        on_finding=print,
        on_note=notes.append,
    )
    follower.turn()

    def fail(*_, **__):
        raise error

    monkeypatch.setattr(source, "manifest", fail)
    return closing(follower)


@pytest.mark.usefixtures("silent_links")
def test_a_follower_says_when_a_snapshot_is_lost(tmp_path, monkeypatch):
    with failing_follower(tmp_path, monkeypatch, NotFound("no such blob"), notes := []) as follower:
        follower.turn()
    assert notes == ["no such blob; trying again"]


@pytest.mark.usefixtures("silent_links")
def test_a_follower_ends_only_when_its_token_stays_refused(tmp_path, monkeypatch):
    with failing_follower(tmp_path, monkeypatch, Denied("unknown token"), notes := []) as follower:
        follower.turn()
        assert notes == ["unknown token; trying again"]
        monkeypatch.setattr(follow, "DENIED_S", 0)
        with pytest.raises(Denied):
            follower.turn()


def test_the_commands_of_pythons_findings_keep_the_filter(tmp_path):
    store = publish(tmp_path, {(DAY, 9): scan("192.0.2.1", 1500) | {("192.0.2.1", "10.9.9.9"): 5000}})
    day = hypersum.open(store).day(DAY)
    (found,) = (one for one in day.exclude("10.9.9.9").hunt() if one.address == "192.0.2.1")
    assert sum(row["packets"] for row in read(store, found.command.removeprefix("hypersum "))) == 1500
    with pytest.warns(UserWarning, match="too long to write out"):
        found, *_ = day.exclude(["10.9.9.9", *(f"11.{n // 200}.{n % 200}.1" for n in range(300))]).hunt()
    assert "--exclude @FILE" in found.command
