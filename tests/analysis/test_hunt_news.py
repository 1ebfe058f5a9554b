"""What is new comes first and once, with its replies, and the analyst's files say what is theirs."""

import json
import os
import shutil
from datetime import date

import numpy as np
import pytest

import hypersum
from hypersum.analysis.hunt import days
from hypersum.analysis.hunt.site import Known
from hypersum.analysis.hunt.site_files import SiteFiles
from hypersum.analysis.jobs import scan as scans
from hypersum.analysis.shared.recent import Recent
from hypersum.errors import HypersumError
from hypersum.periods import HOURS
from hypersum.plan.manifest import TapHours
from tests.analysis import planted
from tests.analysis.stores import Memory, publish
from tests.client.commands import wait_for
from tests.support.analysis.commands import read, run
from tests.support.analysis.following import DAY as FOLLOWED
from tests.support.analysis.following import USUAL, command, hook  # noqa: F401
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, store_of
from tests.support.analysis.misses import NEWCOMER, WHOLE_WEEK


@pytest.mark.parametrize("days", [DAYS[-1:], DAYS])
@pytest.mark.parametrize("site", [None, HOME])
def test_replies_belong_to_their_incident(days, site):
    forged, targets = (40 << 24) + 4099 * np.arange(5000), ip("10.64.0.0") + 37 * np.arange(5000)
    talks = {
        11: [cells(forged, "10.1.1.80", 1), cells("10.1.1.80", forged, 3)],
        15: [cells("192.0.2.9", targets, 1), cells(targets[::5], "192.0.2.9", 1)],
        17: [cells("10.2.0.1", targets[:300], 1), cells(targets[:300], "10.2.0.1", 1)],
        19: [cells("10.3.0.1", "192.0.2.96", 70_000), cells("192.0.2.96", "10.3.0.1", 35_000)],
    }
    store = store_of(lambda day, hour: talks.get(hour, []) * (day == DAYS[-1]), days)
    assert named(found := news(store, site=site)) == [
        ("flood", "10.1.1.80"),
        ("scan", "10.2.0.1"),
        ("scan", "192.0.2.9"),
        ("transfer", "10.3.0.1", "192.0.2.96"),
    ]
    ways = [None, None, "internal", "outbound"] if site else [None] * 4
    assert [f.direction for f in sorted(found, key=lambda f: f.hours)] == ways


@pytest.mark.parametrize("days", [DAYS[-3:], DAYS])
def test_a_scan_across_midnight_is_one_finding(days):
    def traffic(day, hour):
        if (day, hour) in ((DAYS[-2], 23), (DAYS[-1], 0)):
            yield cells("194.26.29.5", ip("10.30.0.0") + 1000 * hour + np.arange(3000), 1)

    store = store_of(traffic, days)
    (first,), (second,), (both,) = (news(store, own) for own in (*DAYS[-2:], "..".join(DAYS[-2:])))
    assert (second.id, second.since, both.id, both.hours) == (first.id, DAYS[-2], first.id, [23])
    assert both.why.endswith(f"it went on in hours 0 of {DAYS[-1]}")


def test_a_row_that_many_scans_share_is_judged_whole(monkeypatch):
    def traffic(day, hour):
        yield from [cells("10.2.0.1", ip("10.64.0.0") + 7 * np.arange(50_000), 1)] * (
            (day, hour) == (DAYS[-1], 9)
        )

    store = store_of(traffic)
    whole, calls = news(store), store.scans
    monkeypatch.setattr(days, "_recent", Recent(1 << 20))
    monkeypatch.setattr(scans, "SCAN_CELLS", 6000)
    assert news(store) == whole and store.scans > 2 * calls + 10
    assert [(f.address, f.value) for f in whole] == [("10.2.0.1", 50_000)]


def test_of_a_crowd_of_new_scanners_only_one_far_wider_than_usual_is_news():
    def traffic(day, hour):
        for n in range(3):
            yield planted.scan(f"45.{DAYS.index(day)}.{3 * hour + n}.9", 100 + 20 * hour, [hour]).cells[hour]
        if (day, hour) == (DAYS[-1], 9):
            yield planted.scan("46.0.0.1", 5000, [hour]).cells[hour]
            yield cells("10.6.6.6", ip("10.6.7.0") + np.arange(12), 50)

    assert [(f.address, f.hours) for f in news(store_of(traffic), site=HOME)] == [
        ("10.6.6.6", [9]),
        ("46.0.0.1", [9]),
    ]


@pytest.mark.parametrize("targets", [20, pytest.param(12, marks=NEWCOMER)])
def test_a_few_sweeps_on_every_day_stay_news(targets):
    def traffic(day, hour):
        if hour in (9, 10):
            host = f"10.6.{DAYS.index(day)}.{hour}"
            yield cells(host, ip("10.7.0.0") + np.arange(targets if day == DAYS[-1] else 3000), 1)

    assert named(news(store_of(traffic))) == [("scan", "10.6.7.10"), ("scan", "10.6.7.9")]


def test_a_weekend_s_idle_tap_is_not_quiet_but_a_silent_server_is():
    store = Memory()
    for day in DAYS:
        packets = [5000 + hour**2 if day in DAYS[2:7] and 8 <= hour < 18 else 150 + hour**2 for hour in HOURS]
        hours = {hour: [cells("10.9.0.1", "10.8.0.1", packets[hour])] for hour in HOURS}
        for hour in HOURS[: 20 if day == DAYS[-1] else None]:
            hours[hour].append(cells("10.7.0.1", "10.6.0.1", 400 + hour**2 // 2))
        store.publish(day, hours, {"office": TapHours(tuple(packets), 1)})
    (found,) = news(store)
    assert (found.kind, found.hours, found.value) == ("change", [20, 21, 22, 23], 0)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """A time server is flooded while a client polls it. One listed address is called, and two knock."""
    traffic = {period: own | {("10.0.0.7", "10.0.0.123"): 6} for period, own in USUAL.items()}
    traffic[FOLLOWED, 3] |= {(f"20.0.{n}.1", "10.0.0.123"): 10 for n in range(200)}
    traffic[FOLLOWED, 5] |= {("10.0.0.8", "192.0.2.77"): 3, ("192.0.2.77", "10.0.0.8"): 2}
    traffic[FOLLOWED, 6] |= {("192.0.2.78", "10.0.0.9"): 1, ("192.0.2.79", "10.0.0.9"): 1}
    traffic[FOLLOWED, 6] |= {("10.0.0.9", "192.0.2.79"): 1}  # A reset is no call.
    folder = publish(tmp_path_factory.mktemp("hunt"), traffic).parent
    (folder / "feed.txt").write_text("192.0.2.64/28\n")
    (folder / "known.csv").write_text(
        f"\ufeffKind,Address,Peer,Until\r\n# Ours\r\n\r\nbeacon,10.0.0.0/24,10.0.0.123,{FOLLOWED},time\r\n"
        "flood,10.0.0.123,,2026-05-31\r\nscan,10.0.0.123\r\n"
    )
    return folder


TOLD = [
    ("contact", "192.0.2.77", "10.0.0.8", [5], 5, None),
    ("flood", "10.0.0.123", None, [3], 2006, None),
    ("contact", "192.0.2.79", "10.0.0.9", [6], 2, None),
    ("contact", "192.0.2.78", None, [6], 1, None),
]


def told(found):
    fields = "kind", "address", "peer", "hours", "value", "direction"
    return [tuple(map(f.get, fields)) for f in found if f["kind"] != "largest"]


def options(folder):
    return ["--home", "10.0.0.0/8", "--known", f"{folder}/known.csv", "--watch", f"{folder}/feed.txt"]


def test_known_dismisses_one_kind_until_its_day_and_watch_reports_any_contact(folder):
    store = folder / "store"
    assert {f["kind"] for f in read(store, f"hunt {FOLLOWED}")} == {"flood", "largest"}
    assert "without --home" in run(store, f"hunt {FOLLOWED}").stderr
    assert told(found := read(store, f"hunt {FOLLOWED} {' '.join(options(folder))}")) == TOLD
    assert [row["packets"] for row in read(store, found[0]["command"].removeprefix("hypersum "))] == [3, 2]
    day = hypersum.open(store).day(FOLLOWED)
    own = day.hunt(home="10.0.0.0/8", known=folder / "known.csv", watch=folder / "feed.txt")
    assert [f.id for f in own] == [f["id"] for f in found]


def test_a_follower_takes_the_same_files(folder, hook):  # noqa: F811
    with command(folder, "--store", folder / "store", "--webhook", hook.url, *options(folder)) as (found, _):
        wait_for(lambda: len(hook.accepted) >= len(TOLD), "the findings")
        assert told(found()) == told(hook.accepted) == TOLD


def rewrite(path, text):
    """Replace a file with one that was written long ago."""
    (new := path.with_suffix(".new")).write_text(text)
    os.utime(new, (0, 0))
    new.replace(path)


def test_a_follower_reads_a_changed_feed_and_outlives_a_broken_one(folder, tmp_path):
    folder = shutil.copytree(folder, tmp_path / "own", ignore=shutil.ignore_patterns("state*"))
    feed = (path := folder / "feed.txt").read_text()
    rewrite(path, "198.51.100.1\n")
    with command(folder, "--store", folder / "store", *options(folder)) as (found, notes):
        wait_for(found, "the flood")
        rewrite(path, "<html>Not found</html>\n")
        wait_for(lambda: any("had before" in note for note in notes()), "the note")
        rewrite(path, feed)
        wait_for(lambda: len(found()) >= len(TOLD), "the contacts")
        assert sorted(told(found())) == sorted(TOLD)


def test_the_console_reads_changed_files(folder, tmp_path):
    from hypersum.analysis.reader.labels import Labels
    from hypersum.console.server import Console

    folder = shutil.copytree(folder, tmp_path / "own")
    files = SiteFiles(["10.0.0.0/8"], folder / "known.csv", [f"@{folder}/feed.txt", "192.0.2.78"])
    console = Console(folder / "store", Labels([]), files)

    def kinds():
        answer = console.answer(console.access.own_token, "findings", {"day": FOLLOWED})
        return sorted(one["kind"] for one in json.loads(answer)["found"] if one["kind"] != "largest")

    assert kinds() == ["contact"] * 3 + ["flood"]
    rewrite(folder / "feed.txt", "198.51.100.1\n")
    assert kinds() == ["contact", "flood"]
    rewrite(folder / "known.csv", "beacon,10.0.0.0/8\nflood,10.0.0.0/8\n")
    (folder / "feed.txt").unlink()
    assert kinds() == ["contact"]


def test_the_console_takes_the_same_files(folder):
    from hypersum.analysis.reader.labels import Labels
    from hypersum.console.server import Console

    site = SiteFiles(["10.0.0.0/8"], folder / "known.csv", [f"@{folder}/feed.txt"])
    console = Console(folder / "store", Labels([]), site)
    assert (
        told(json.loads(console.answer(console.access.own_token, "findings", {"day": FOLLOWED}))["found"])
        == TOLD
    )


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        (b"10.0.0.1,scan", "row 1: '10.0.0.1' is no kind"),
        (b"scan,10.0.0.1,2027-01-01", "a scan has no peer"),
        (b"scan,10.0.0.1,,1/2/27", "not a date"),
        (b"scan,printer", "not an address"),
        (b"PK\3\4\0\0", "this is not text"),
    ],
)
def test_a_known_file_that_is_wrong_is_refused(tmp_path, row, cause):
    (tmp_path / "known.csv").write_bytes(row)
    with pytest.raises(HypersumError, match=cause):
        Known.read(tmp_path / "known.csv")


@pytest.mark.parametrize("mark", ",;\t|")
@pytest.mark.parametrize(("encoding", "end"), [("utf-8-sig", "\r"), ("cp1252", "\r\n"), ("utf-16", "\n")])
def test_a_known_file_is_read_as_a_spreadsheet_saves_it(tmp_path, mark, encoding, end):
    rows = [
        ["# ours, so far; ask"],
        ["Kind", "address"],
        ["scan", "10.0.0.4", "internal", "2027-03-31", "a, b; c"],
    ]
    rows += [['"quiet-tap"', "Zürich"]]
    (tmp_path / "known.csv").write_bytes(end.join(map(mark.join, rows)).encode(encoding))
    assert Known.read(tmp_path / "known.csv").by_kind == {
        "scan": [((b"\n\0\0\4",) * 2, "internal", date(2027, 3, 31))],
        "quiet-tap": [("Zürich", None, date.max)],
    }


@pytest.mark.parametrize("packets", [30_000, pytest.param(1500, marks=WHOLE_WEEK)])
def test_a_first_flood_on_a_weekend_is_news_though_weekdays_are_busier(packets):
    def traffic(day, hour):
        yield cells(
            ip("172.16.0.0") + np.arange(30), "10.1.1.80", (50 + hour) * (10 if day in DAYS[2:7] else 1)
        )
        if (day, hour) == (DAYS[-1], 3):
            yield cells(ip("198.18.0.1") + 256 * np.arange(10), "10.1.1.80", packets)

    (found,) = news(store_of(traffic), site=HOME)
    assert (found.kind, found.address, found.hours) == ("flood", "10.1.1.80", [3])


def test_what_recurs_crowds_out_nothing():
    def traffic(day, hour):
        yield cells(ip("10.1.0.0") + np.arange(250), "10.0.0.123", 30)
        for scanner in range(hour, 300, 24):
            yield planted.scan(f"45.{scanner // 200}.{scanner % 200}.9", 200, [hour]).cells[hour]
        if day == DAYS[-1]:
            yield cells("10.5.5.5", "185.220.101.7", 12)
            yield from [cells("10.6.6.6", ip("10.6.7.0") + np.arange(150), 1)] * (hour == 14)

    store = store_of(traffic, DAYS[-2:])
    expected = [("beacon", "10.5.5.5", "185.220.101.7"), ("scan", "10.6.6.6")]
    assert named(news(store)) == expected
    everything = news(store, recurring=True)
    assert named(everything[:2]) == expected and [f.recurring for f in everything[2:]] == [True] * 200


@pytest.mark.parametrize("days", [DAYS[-1:], DAYS])
def test_the_least_size_is_the_same_on_a_day_of_60_billion_packets(days):
    random, many = np.random.default_rng(1), np.arange(20_000)
    talks = {
        4: [cells("10.20.7.9", "192.0.2.96", 700_000)],
        9: [cells("198.18.5.5", "10.20.9.9", 65_535)],
        17: [cells(ip("198.18.125.0") + many % 256, ip("10.21.0.0") + 3 * many, 1)],
        20: [
            cells(
                random.integers(2**32, size=60_000), ip("10.20.64.0") + random.integers(1024, size=60_000), 1
            )
        ],
    }
    small, full = (
        store_of(lambda day, hour: talks.get(hour, []) * (day == DAYS[-1]), days, busy)
        for busy in (3000, 1_700_000_000)
    )
    assert named(news(full)) == named(news(small))
    assert named(news(full)) == [
        ("flood", "10.20.64.0/22"),
        ("scan", "198.18.125.0/24"),
        ("transfer", "10.20.7.9", "192.0.2.96"),
        ("transfer", "198.18.5.5", "10.20.9.9"),
    ]
