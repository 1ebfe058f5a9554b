"""An operator's commands tell of a day's gaps, and a tap that has stopped sending is one."""

from itertools import cycle

import pytest

import hypersum
from hypersum.analysis.reader.measured import wait_for as wait_for_bytes
from hypersum.periods import DAY_S, start_s
from hypersum.plan.stopped_taps import day_after
from tests.capture import forms
from tests.client.commands import json_lines, run, write
from tests.ops.days import connect

FIRST, SECOND, THIRD = "2026-01-01", "2026-01-02", "2026-01-03"


def capture(day, seed, end_s=DAY_S):
    """A packet each minute from midnight on."""
    frames = cycle(frame for _, frame in forms.traffic(50, seed)[0])
    return forms.pcap([(start_s(day) + second, next(frames)) for second in range(seed, end_s, 60)])


def gaps_in(answer):
    return [(caveat["day"], caveat["kind"], caveat.get("gaps")) for caveat in answer.get("caveats", ())]


def gaps_for_readers(store, day):
    return gaps_in(*json_lines(run("manifest", day, "--json", "--store", store)))


@pytest.fixture
def two_taps(start_cluster):
    """A cluster whose first day is whole, from two taps that nobody has listed."""
    with connect(cluster := start_cluster(1)) as client:
        for seed, tap in enumerate(("east", "west")):
            client.upload(tap, "first", capture(FIRST, seed))
        client.publish(FIRST)
        yield client, cluster.client_file


def test_status_publish_and_verify_tell_of_a_gap(two_taps):
    client, store = two_taps
    client.upload("east", "second", capture(SECOND, 0))
    client.upload("west", "second", capture(SECOND, 1, end_s=12 * 3600))
    [(day, kind, gaps)] = gaps_in(*json_lines(run("publish", SECOND, "--json", "--store", store)))
    [(from_s, to_s)] = gaps["west"]
    assert (day, kind, [*gaps], from_s // 60, to_s) == (SECOND, "gaps", ["west"], 12 * 60 - 1, DAY_S)
    assert gaps_in(*json_lines(run("status", SECOND, "--json", "--store", store))) == [(day, kind, gaps)]
    assert gaps_in(*json_lines(run("status", FIRST, "--json", "--store", store))) == []
    told = f"{SECOND} may be incomplete: west"
    assert told in run("publish", SECOND, "--store", store).err
    assert told in run("status", SECOND, "--store", store).out
    assert told in run("status", "--store", store).out
    assert "is sound" in run("verify", FIRST, "--store", store).out
    assert "may be incomplete" in run("verify", SECOND, "--store", store).out


def test_a_tap_that_sent_the_day_before_is_named_until_it_sends(two_taps, tmp_path):
    client, store = two_taps
    for day in SECOND, THIRD:
        client.upload("east", day, capture(day, 0))
        client.publish(day)
    hypersum.open(store).archive(SECOND, to=tmp_path / "archive")
    for source in store, tmp_path / "archive":
        assert gaps_for_readers(source, SECOND) == [(SECOND, "gaps", {"west": [[0, DAY_S]]})]
    assert gaps_for_readers(store, THIRD) == []
    client.upload("west", "late", capture(SECOND, 1))
    client.publish(SECOND)
    assert gaps_for_readers(store, SECOND) == []


def test_a_tap_that_was_retired_is_not_missed(two_taps):
    client, store = two_taps
    run("tap", "retire", "west", "--store", store)
    client.upload("east", "second", capture(SECOND, 0))
    client.publish(SECOND)
    assert gaps_for_readers(store, SECOND) == []


WEST_MISSING = [(SECOND, "gaps", {"west": [[0, DAY_S]]})]


def send_second(client, seed=0):
    client.upload("north" if seed else "east", "second", capture(SECOND, 2 * seed))
    client.publish(SECOND)


def test_nothing_but_its_packets_lifts_a_stopped_taps_gap(two_taps):
    client, store = two_taps
    send_second(client)
    run("delete", FIRST, "--store", store)
    send_second(client, 1)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING
    client.upload("east", "first", capture(FIRST, 0))
    client.publish(FIRST)
    run("tap", "retire", "west", "--store", store)
    client.rebuild(SECOND)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING


@pytest.mark.parametrize("word", [(), ("--unarchived",)], ids=["expired", "deleted"])
def test_the_day_before_may_have_left_the_cluster(two_taps, tmp_path, word):
    client, store = two_taps
    wait_for_bytes(client, client.manifest(FIRST), may_move=True)
    hypersum.open(store).archive(FIRST, to=tmp_path / "archive", expire_here=True)
    run("delete", FIRST, *word, "--store", store)
    send_second(client)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING


def test_or_be_published_later(start_cluster, tmp_path):
    with connect(cluster := start_cluster(1)) as client:
        send_second(client)
        client.upload("west", "first", capture(FIRST, 1))
        client.publish(FIRST)
        wait_for_bytes(client, client.manifest(SECOND), may_move=True)
    hypersum.open(store := cluster.client_file).archive(SECOND, to=tmp_path / "archive", expire_here=True)
    assert gaps_for_readers(store, SECOND) == gaps_for_readers(tmp_path / "archive", SECOND) == WEST_MISSING
    run("delete", SECOND, "--store", store)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING


def test_a_day_that_has_expired_learns_of_the_tap_too(start_cluster, tmp_path):
    site, archive = hypersum.open(store := (cluster := start_cluster(1)).client_file), tmp_path / "archive"
    with connect(cluster) as client:
        send_second(client)
        wait_for_bytes(client, client.manifest(SECOND), may_move=True)
        site.archive(SECOND, to=archive, expire_here=True)
        run("delete", SECOND, "--store", store)
        for seed, tap in enumerate(("east", "west")):
            client.upload(tap, "first", capture(FIRST, seed))
        client.publish(FIRST)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING
    site.archive(SECOND, to=archive)
    assert gaps_for_readers(archive, SECOND) == WEST_MISSING
    site.take_back(SECOND, source=archive)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING


def test_and_so_does_one_that_comes_from_a_site_without_the_day_before(two_taps, start_cluster, tmp_path):
    with connect(other := start_cluster(1)) as client:
        send_second(client)
    hypersum.open(other.client_file).archive(SECOND, to=tmp_path / "archive")
    hypersum.open(store := two_taps[1]).take_back(SECOND, source=tmp_path / "archive")
    assert gaps_for_readers(store, SECOND) == WEST_MISSING


@pytest.mark.parametrize("order", ["day before first", "day before last", "the day itself", "retired"])
def test_a_new_site_misses_the_tap_too(two_taps, start_cluster, tmp_path, order):
    old, store = two_taps
    send_second(old)
    hypersum.open(store).archive("all", to=tmp_path / "archive")
    with connect(new := start_cluster(1)) as client:
        if order == "day before last":
            send_second(client)
        day = SECOND if order == "the day itself" else FIRST
        hypersum.open(new.client_file).take_back(day, source=tmp_path / "archive")
        if order == "retired":
            run("tap", "retire", "west", "--store", new.client_file)
        if order != "day before last":
            send_second(client, order == "the day itself")
    assert gaps_for_readers(new.client_file, SECOND) == ([] if order == "retired" else WEST_MISSING)


def build(tmp_path, day, *taps):
    for seed, tap in taps:
        write(tmp_path / day / tap / f"{seed}.pcap", capture(day, seed))
    run("build", tmp_path / day, "--out", tmp_path / "store")


@pytest.mark.parametrize("order", [1, -1], ids=["in order", "the day before last"])
def test_a_folder_follows_the_same_rule(tmp_path, order):
    for day, *taps in [(FIRST, (0, "east"), (1, "west")), (SECOND, (0, "east"))][::order]:
        build(tmp_path, day, *taps)
    store = tmp_path / "store"
    assert gaps_for_readers(store, SECOND) == WEST_MISSING
    run("delete", FIRST, "--store", store)
    build(tmp_path, SECOND, (2, "north"))
    run("rebuild", SECOND, "--store", store)
    assert gaps_for_readers(store, SECOND) == WEST_MISSING
    build(tmp_path, SECOND, (1, "west"))
    assert gaps_for_readers(store, SECOND) == []


def test_a_tap_that_a_folder_retires_is_missed_only_before_its_last_day(tmp_path):
    for day in FIRST, SECOND, THIRD, (fourth := "2026-01-04"):
        build(tmp_path, day, (0, "east"), *[(1, "west")] * (day in (FIRST, THIRD)))
    store = tmp_path / "store"
    assert gaps_for_readers(store, fourth)
    assert "no tap 'north'" in run("tap", "retire", "north", "--store", store, code=1).err
    run("tap", "retire", "west", "--store", store)
    assert (gaps_for_readers(store, SECOND), gaps_for_readers(store, fourth)) == (WEST_MISSING, [])


def test_the_calendars_last_day_has_no_later_one():
    assert [day_after(day) for day in ("9999-12-30", "9999-12-31")] == ["9999-12-31"] * 2


def test_no_tap_of_a_day_that_was_wrong_is_missed(two_taps, tmp_path):
    client, store = two_taps
    build(tmp_path, FIRST, (0, "east"), (1, "west"))
    for one in store, tmp_path / "store":
        run("delete", FIRST, "--wrong", "--store", one)
    send_second(client)
    build(tmp_path, SECOND, (0, "east"))
    assert gaps_for_readers(store, SECOND) == gaps_for_readers(tmp_path / "store", SECOND) == []
