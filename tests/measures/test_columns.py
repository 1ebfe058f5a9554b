"""Each reader gives every column in a folder, a cluster and an archive, once the captures are gone."""

import shutil
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

import hypersum
from hypersum.analysis.query import verify
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import NotFound
from hypersum.periods import DAY_S
from hypersum.plan.bands import Shape
from hypersum.plan.pages import read_tiles
from hypersum.protocol import api
from hypersum.store import originals
from tests.capture import wire
from tests.console.browsing import chromium, console, enter, sign_in, texts, wait_for
from tests.support.analysis.commands import read, run
from tests.support.capture.columns import DAY, START_S, TCP, Values, seen_in, summed, traffic

NEXT, ODD = "2027-01-06", 'a "b", é'
DAYS, HOST, SERVER = f"{DAY}..{NEXT}", "10.0.1.4", "tcp/37215"
# The second day numbers its taps differently.
FILES = [
    (tap, traffic(500, seed, START_S + day * DAY_S + 3500))
    for seed, (day, tap) in enumerate([(0, "east"), (0, "west"), (1, "west"), (1, ODD)])
]
SEEN = [(tap, one) for tap, packets in FILES for one in seen_in(packets)]


def write(folder):
    for number, (tap, packets) in enumerate(FILES):
        (folder / tap).mkdir(parents=True, exist_ok=True)
        (folder / tap / f"{number}.pcap").write_bytes(wire.pcap(packets))
    return folder


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    root = tmp_path_factory.mktemp("columns")
    build([write(root / "in")], root / "store", jobs=1, shape=Shape(tile_cells=400))
    shutil.rmtree(root / "in")
    return root / "store"


@pytest.fixture(scope="module")
def nodes(start_module_cluster):
    with open_source(store := start_module_cluster(3).client_file) as cluster:
        for number, (tap, packets) in enumerate(FILES):
            cluster.upload(tap, f"{number}.pcap", wire.pcap(packets))
        for day in DAY, NEXT:
            cluster.publish(day)
            hypersum.open(store).day(day).bytes.sum()  # It waits for the table.
            cluster.call(api.Delete(day, captures_only=True))
    return store


@pytest.fixture(scope="module")
def archive(nodes, tmp_path_factory):
    hypersum.open(nodes).archive(DAYS, to=(place := tmp_path_factory.mktemp("archive")))
    return place


@pytest.fixture(scope="module", params=["folder", "nodes", "archive"])
def store(request):
    return request.getfixturevalue(request.param)


def sums(key, keep=lambda tap, one: True):
    return summed((key(tap, one), one.values) for tap, one in SEEN if keep(tap, one))


def keyed(rows, *fields):
    return {tuple(map(row.get, fields)): Values(*map(row.get, Values._fields)) for row in rows}


def is_servers(tap, one):
    """A client on a port under 1024 is the one exception to a high port's having all its packets."""
    return one.protocol == TCP and 37215 in one.service[1:]


def time_of(one, step_s):
    return f"{datetime.fromtimestamp(one.second // step_s * step_s, UTC):%FT%TZ}"


def test_the_command_reads_every_column(store):
    rows = read(store, f"query {DAYS} --by-tap --opens --service {SERVER} --hour 1")
    assert keyed(rows, "src", "dst", "tap") == sums(
        lambda tap, one: (one.src, one.dst, tap),
        lambda tap, one: is_servers(tap, one) and one.second % DAY_S >= 3600,
    )
    opens = {at: own.opens for at, own in sums(lambda _, one: one.src, lambda tap, _: tap == "west").items()}
    ranked = read(store, f"top {DAYS} --by src-opens --tap west -n 100")
    assert {row["address"]: row["value"] for row in ranked} == {at: n for at, n in opens.items() if n}
    (sighting,) = read(store, f"seen {DAYS} --src {HOST} --tap west --count opens")
    assert sighting["opens"] == opens[HOST]
    assert read(store, f"stats {DAYS} --tap west")["n_bytes"] == sum(
        one.values.bytes for tap, one in SEEN if tap == "west" and one.src != "unaddressed"
    )
    assert keyed(read(store, f"drill {DAYS} --by tap,hour"), "tap", "hour") == sums(
        lambda tap, one: (tap, time_of(one, 3600))
    )
    (first,) = read(store, f"drill {DAYS} --by src --tap west --count opens -n 1")
    assert first["opens"] == max(opens.values())
    assert keyed(read(store, f"minutes {DAYS} --by tap"), "time", "tap") == sums(
        lambda tap, one: (time_of(one, 60), tap)
    )
    assert run(store, f"query {DAY} --count accepts").stdout.split()[:3] == ["src", "dst", "accepts"]
    assert read(store, f"verify {DAY} --deep")["ok"] and read(store, f"verify {DAY} --tap west")["ok"]
    with pytest.raises(NotFound, match="captures"):
        run(store, f"drill {DAY} --by dport")


def test_python_reads_every_column(store):
    days = hypersum.open(store).day(DAYS)
    expected = sums(
        lambda _, one: (one.src, one.dst), lambda tap, one: tap != "east" and is_servers(tap, one)
    )
    own = days.tap("west", ODD).service(SERVER)
    for at, counted in enumerate((own, own.bytes, own.opens, own.accepts)):
        assert dict(counted.items()) == {link: values[at] for link, values in expected.items() if values[at]}
    assert keyed(days[:, HOST].minutes(), "time") == sums(
        lambda _, one: (time_of(one, 60),), lambda _, one: one.dst == HOST
    )
    assert list(days.hour(9).minutes("tap").to_pandas()) == ["time", "tap", *Values._fields]


def test_the_console_reads_every_column(store):
    (total,) = sums(lambda *_: 0, lambda tap, one: tap == "west" and is_servers(tap, one)).values()
    with console(store) as running:
        asked = {"day": DAYS, "tap": "west", "service": SERVER}
        found = running.get("bytes", **asked)[1]
        assert (found["totals"]["packets"], found["bytes"], found["opens"], found["accepts"]) == total
        assert running.get("overview", count="opens", **asked)[1]["totals"]["packets"] == total.opens
        rows = running.get("minutes", day=DAYS, dst=HOST, by="tap", **{"from": f"{NEXT}T01:00:00Z"})[1][
            "entries"
        ]
        assert keyed(rows, "time", "tap") == sums(
            lambda tap, one: (time_of(one, 60), tap),
            lambda _, one: one.dst == HOST and one.second >= START_S + DAY_S + 3600,
        )
        assert running.get("top", day=DAY, by="links", count="flags")[1]["field"] == "count"


def test_a_page_shows_another_sum_and_the_minutes(folder):
    by_minute = sums(lambda _, one: time_of(one, 60))
    peak = max(by_minute, key=lambda time: by_minute[time].opens)
    with console(folder) as running, chromium() as browser:
        sign_in(browser, running, f"view=hunt&day={DAYS}")
        enter(browser, "count", "opens")
        wait_for(browser, ".figures", f"Opens{sum(own.opens for own in by_minute.values()):,}")
        sign_in(browser, running, f"view=bytes&day={DAYS}&count=opens")
        wait_for(browser, ".minutes td", peak)
        wait_for(browser, ".peers td", ODD)
        wait_for(browser, ".minutes .chart")
        assert f"at most {by_minute[peak].opens}" in texts(browser, ".minutes .chart")[0]


def test_verify_finds_a_fault_in_the_table(tmp_path, monkeypatch):
    def problems(**options):
        return " ".join(verify.verify(View.open(source, Selection((DAY,))), DAY, **options).problems)

    build([write(tmp_path / "in")], tmp_path / "store", jobs=1)
    source, count_again = open_source(tmp_path / "store"), originals.count_again
    table = verify.table_of(source, source.manifest(DAY))
    assert not problems(deep=True)
    with monkeypatch.context() as patch:
        patch.setattr(verify, "table_of", lambda *_: replace(table, tap_names=table.tap_names[::-1]))
        assert "the table's tiles have" in problems()

    def with_another_minute(recount):
        census = (counted := count_again(recount)).census
        hours = tuple(replace(hour, taps_print=hour.taps_print ^ 1) for hour in census.hours)
        return replace(counted, census=replace(census, hours=hours))

    with monkeypatch.context() as patch:
        patch.setattr(originals, "count_again", with_another_minute)
        assert not problems() and "0.pcap" in problems(deep=True)
    ref = read_tiles(source.part, *table.periods.values())[-1].ref
    (path,) = (path for path in (tmp_path / "store").rglob("*") if str(path).endswith(ref.blob))
    data = bytearray(path.read_bytes())
    data[ref.offset + ref.size - 1] ^= 1
    path.write_bytes(data)
    assert f"the table of {DAY}" in problems()
