"""Ranges of hours, new links, negations, groups and contacts, against SQL over the hourly export."""

import random
from datetime import datetime, timedelta
from ipaddress import ip_address, ip_network

import duckdb
import pytest
from mmdb_writer import MMDBWriter
from msgspec.structs import astuple
from netaddr import IPSet

import hypersum
from hypersum.analysis.query import contacts
from hypersum.analysis.reader import asking, view
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.shared.times import parse_time, time_text
from hypersum.errors import HypersumError, NotFound
from tests.analysis import oracle
from tests.analysis.oracle import PLACES, SCANNER, SERVER
from tests.analysis.stores import publish, write_captures
from tests.support.analysis.commands import read, run

FIRST = datetime(2027, 1, 1)
TRAFFIC = oracle.traffic() | {
    (f"2027-01-0{int(day[-1]) - 2}", hour): cells for (day, hour), cells in oracle.traffic(seed=1).items()
}
DAYS = sorted({day for day, _ in TRAFFIC})
ALL = f"{DAYS[0]}..{DAYS[-1]}"
SITES = {
    "10.0.0.0/8": "campus",
    "10.0.0.0/24": 'the "lab"',
    "10.0.1.0/25": "büro",
    "10.1.255.255/32": "büro",
    "255.255.255.255/32": "edge",
    "2001:db8:1::/48": "campus",
    "2001:db8:1:8000::/49": "büro",
    "::/128": "edge",
}
MEASURES = {
    "fan-out": "src, count(*)",
    "fan-in": "dst, count(*)",
    "src-packets": "src, sum(packets)",
    "dst-packets": "dst, sum(packets)",
    "links": "src, dst, sum(packets)",
}


@pytest.fixture(scope="module", params=["folder", pytest.param("cluster", marks=pytest.mark.slow)])
def store(request, tmp_path_factory, start_module_cluster):
    folder = tmp_path_factory.mktemp("days")
    if request.param == "folder":
        return publish(folder, TRAFFIC, 100)
    with open_source(path := start_module_cluster(3, tile_cells=100).client_file) as cluster:
        for file in write_captures(folder, TRAFFIC).glob("*/*"):
            cluster.upload("tap", file.name, file)
        for day in DAYS:
            cluster.publish(day)
    return path


def key(address):
    """Text that sorts as addresses do. An unaddressed packet has none, so it meets no condition."""
    return f"{address.version}{address.packed.hex()}"


@pytest.fixture(scope="module")
def sql(store, tmp_path_factory):
    run(
        store,
        f"export {ALL} --each hour --out {(path := tmp_path_factory.mktemp('export') / 'hours.parquet')}",
    )
    db = duckdb.connect(config={"threads": 1})
    db.sql("SET TimeZone = 'UTC'")
    ends = db.sql(f"SELECT DISTINCT unnest([src, dst]) FROM '{path}' WHERE src != 'unaddressed'").fetchall()
    keys = ",".join(str((end, key(ip_address(end)))) for (end,) in ends)
    db.sql(
        f"CREATE TABLE cells AS WITH keys(text, key) AS (VALUES {keys}) "
        "SELECT e.* REPLACE (strftime(hour, '%Y-%m-%dT%H:%M:%SZ') AS hour), "
        f"s.key src_key, d.key dst_key FROM '{path}' e "
        "LEFT JOIN keys s ON s.text = src LEFT JOIN keys d ON d.text = dst"
    )
    assert db.sql("SELECT sum(packets) FROM cells").fetchall()[0] == (
        sum(c.total() for c in TRAFFIC.values()),
    )
    return lambda text: db.sql(text).fetchall()


def within(end, places):
    ends = (map(key, (network[0], network[-1])) for network in map(ip_network, places))
    return "(" + " OR ".join(f"{end}_key BETWEEN '{first}' AND '{last}'" for first, last in ends) + ")"


def hour(number):
    return f"{FIRST + timedelta(hours=number):%FT%TZ}"


def questions(store, count, seed, new=True):
    """Yield a selection as it is typed, and as a condition."""
    rng = random.Random(seed)
    for _ in range(count if store.is_dir() else count // 2):
        first, last = sorted(rng.choice([48, 49, 57, 70, 71, 72, 73, 81, 95]) for _ in range(2))
        typed = rng.choice([f"{hour(first)}..{hour(last)}", f"{last - first + 1}h..{hour(last)}"])
        where = [f"hour BETWEEN '{hour(first)}' AND '{hour(last)}'"]
        for option in "src", "dst", "not-src", "not-dst":
            if rng.random() < 0.3:
                places = rng.sample(PLACES, 2 if "not" in option else 8)
                typed += f" --{option} {','.join(places)}"
                where.append("NOT " * ("not" in option) + within(option[-3:], places))
        if new and rng.random() < 0.6:
            midnight = first - first % 24
            spans = [("2d", midnight - 48, midnight), ("30h", first - 30, first), (DAYS[1], 24, first)]
            since, start, end = rng.choice(spans)
            typed += f" --new-since {since}"
            where.append(
                "src_key IS NOT NULL AND NOT EXISTS (FROM cells old WHERE old.src = cells.src AND "
                f"old.dst = cells.dst AND old.hour >= '{hour(start)}' AND old.hour < '{hour(end)}')"
            )
        yield typed, " AND ".join(where), range(first, last + 1)


def rows(store, line):
    return [tuple(v for name, v in row.items() if name != "caveats") for row in read(store, line)]


def test_cells_and_top_lists(store, sql):
    for n, (typed, where, _) in enumerate(questions(store, 30, seed=1)):
        links = f"SELECT src, dst, sum(packets) packets FROM cells WHERE {where} GROUP BY ALL"
        assert sorted(rows(store, f"query {typed}")) == sorted(sql(links)), typed
        by, columns = list(MEASURES.items())[n % 5]
        expected = sql(f"SELECT {columns} FROM ({links}) WHERE src != 'unaddressed' GROUP BY ALL")
        assert sorted(rows(store, f"top {typed} --by {by} -n 9999")) == sorted(expected), typed


@pytest.mark.parametrize(("each", "length"), [("hour", 20), ("day", 10)])
def test_series_have_their_empty_periods(store, sql, each, length, tmp_path):
    for n, (typed, where, hours) in enumerate(questions(store, 6, seed=each)):

        def series(condition, peer="(src, dst)", where=where, hours=hours):
            found = sql(
                f"SELECT hour[:{length}], (sum(packets), count(DISTINCT {peer})) FROM cells "
                f"WHERE {where} AND {condition} GROUP BY ALL"
            )
            return [
                dict(found).get(name, (0, 0)) for name in dict.fromkeys(hour(at)[:length] for at in hours)
            ]

        found = read(store, f"stats {typed} --each {each}")
        assert [(row["n_packets"], row["n_links"]) for row in found] == series("src_key IS NOT NULL"), typed
        run(store, f"export {typed} --either 10.0.0.0/16 --each {each} --out {tmp_path}/a.parquet")
        ours = " OR ".join(within(end, ["10.0.0.0/16"]) for end in ("src", "dst"))
        period = "hour::TIMESTAMPTZ" if each == "hour" else "hour[:10]"
        cells = f"SELECT src, dst, sum(packets), {period} FROM cells WHERE {where} AND ({ours})"
        assert sorted(sql(f"FROM '{tmp_path}/a.parquet'")) == sorted(sql(f"{cells} GROUP BY ALL")), typed
        host = [SCANNER, SERVER, "10.0.0.0/16"][n % 3]
        found = read(store, f"host {host} {typed} --each {each}")["hours"]
        assert [(r["sent"], r["destinations"]) for r in found] == series(within("src", [host]), "dst"), typed
        assert [(r["received"], r["sources"]) for r in found] == series(within("dst", [host]), "src"), typed


@pytest.fixture
def sites(tmp_path):
    lines = (f'{prefix},"{name.replace(chr(34), 2 * chr(34))}"\n' for prefix, name in SITES.items())
    (path := tmp_path / "sites.csv").write_text("prefix,name\n" + "".join(lines))
    return path


@pytest.mark.parametrize("option", ["group", "group-src", "group-dst"])
def test_groups(store, sql, sites, option, tmp_path):
    def named(end):
        longest_first = sorted(SITES, key=lambda prefix: -ip_network(prefix).prefixlen)
        cases = " ".join(f"WHEN {within(end, [prefix])} THEN '{SITES[prefix]}'" for prefix in longest_first)
        is_grouped = option in ("group", f"group-{end}")
        return f"CASE WHEN {end}_key IS NULL THEN {end} {cases} ELSE 'other' END" if is_grouped else end

    for n, (typed, where, _) in enumerate([(ALL, "true", None), *questions(store, 8, seed=option)]):
        typed += f" --{option} {sites} --min-packets {1 + n % 3}"
        links = (
            f"SELECT {named('src')} src, {named('dst')} dst, sum(packets) packets FROM cells "
            f"WHERE {where} GROUP BY 1, 2 HAVING sum(packets) > {n % 3}"
        )
        assert sorted(rows(store, f"query {typed}")) == sorted(sql(links)), typed
        by, columns = list(MEASURES.items())[n % 5]
        expected = sql(f"SELECT {columns} FROM ({links}) WHERE src != 'unaddressed' GROUP BY ALL")
        found = rows(store, f"top {typed} --by {by} -n 9999")
        assert sorted(found) == sorted(expected) and found == sorted(found, key=lambda row: -row[-1]), typed
        assert rows(store, f"top {typed} --by {by} -n 2") == found[:2], typed
        cells = f"({links}) WHERE src != 'unaddressed'"
        nine = sql(f"SELECT sum(packets), count(*), max(packets) FROM {cells}")
        for end in "src", "dst":
            own = f"SELECT sum(packets) p, count(*) n FROM {cells} GROUP BY {end}"
            nine += sql(f"SELECT count(*), max(p), max(n) FROM ({own})")
        assert [*read(store, f"stats {typed}").values()][:9] == [v or 0 for row in nine for v in row], typed
        run(store, f"export {typed} --each day --out {(out := tmp_path / ['a.csv', 'a.parquet'][n % 2])}")
        by_day = links.replace(" FROM cells ", ", hour[:10] FROM cells ", 1).replace("BY 1, 2", "BY 1, 2, 4")
        exported = sql(f"SELECT src, dst, packets, day::TEXT FROM '{out}'")
        assert sorted(exported) == sorted(sql(by_day)), typed


@pytest.mark.parametrize(("slice_cells", "seed"), [(10_000, 1012), (0, 505), (0, 5)])
def test_contacts(store, sql, slice_cells, seed, monkeypatch):
    monkeypatch.setattr(
        asking, "SLICE_CELLS", slice_cells
    )  # With none, the reader turns a prefix's links round.
    monkeypatch.setattr(contacts, "_HELD_ROWS", 50)
    feed = [SCANNER, SERVER, "10.1.1.128/25", "10.1.1.129", "10.0.0.0", "2001:db8:ff00::/48", "198.51.100.1"]
    for typed, where, _ in questions(store, 4, seed=seed, new=False):
        expected, sightings = [], []
        for entry in feed:
            ways = (
                f"SELECT dst peer, packets s, 0 r, hour FROM cells "
                f"WHERE {where} AND {within('src', [entry])} "
                f"UNION ALL SELECT src, 0, packets, hour FROM cells "
                f"WHERE {where} AND {within('dst', [entry])}"
            )
            sums = f"count(DISTINCT peer), sum(s), sum(r), min(hour), max(hour) FROM ({ways}) GROUP BY ALL"
            links = sql(f"SELECT '{entry}', peer, {sums}")
            expected += links if len(links) <= 40 else sql(f"SELECT '{entry}', NULL, {sums}")
            either = " OR ".join(within(end, [entry]) for end in ("src", "dst"))
            once = f"SELECT sum(packets) FROM cells WHERE {where} AND ({either})"
            columns = f"'{entry}', min(hour), max(hour), coalesce(({once}), 0), count(DISTINCT peer)"
            sightings += sql(f"SELECT {columns} FROM ({ways})")
        assert set(rows(store, f"seen {typed} --either {','.join(feed)}")) == set(sightings), typed
        found = rows(store, f"seen {typed} --either {','.join(feed)} --links -n 40")
        assert sorted(found, key=str) == sorted(expected, key=str), typed


def test_missing_days_are_skipped_only_on_request_and_then_named(store):
    wide = f"2026-12-31..{DAYS[-1]}"
    with pytest.raises(NotFound, match=r"lacks 2026-12-31.*--skip-missing"):
        read(store, f"top {wide}")
    assert rows(store, f"top {wide} --skip-missing") == rows(store, f"top {ALL}")
    found = read(store, f"top {DAYS[1]} --new-since 2d --skip-missing")
    assert [note["day"] for note in found[0]["caveats"] if note["kind"] == "missing"] == ["2026-12-31"]
    if store.is_dir():
        line = f"--either {SCANNER} --skip-missing"
        assert rows(store, f"seen 600d..{DAYS[-1]} {line}") == rows(store, f"seen {ALL} {line}")


@pytest.mark.filterwarnings("ignore:.*incomplete")
def test_python_looks_for_a_list_in_more_days_than_it_can_add(store, monkeypatch):
    monkeypatch.setattr(view, "MAX_PERIODS", len(DAYS) - 1)
    days = hypersum.open(store).day(ALL)
    assert list(map(astuple, days.seen(SCANNER))) == rows(store, f"seen {ALL} --either {SCANNER}")
    with pytest.raises(HypersumError, match="separate hours at most"):
        days.stats()


def test_questions_past_a_limit_are_refused(store, monkeypatch):
    for line in f"top 501d..{DAYS[-1]}", f"top {ALL} --new-since 497d", f"top 167d..{DAYS[-1]} --hour 0-2":
        with pytest.raises(HypersumError, match=r"500 days or separate hours at most, and this has 501"):
            read(store, line)
    monkeypatch.setattr(contacts, "MAX_LINKS", 10)
    with pytest.raises(HypersumError, match="10 can be listed"):
        read(store, f"seen {ALL} --either {SCANNER} --links")


@pytest.mark.filterwarnings("ignore:.*incomplete")
def test_python_asks_the_same_and_makes_tables(store, sites, monkeypatch):
    monkeypatch.setenv("HYPERSUM_STORE", str(store))
    span, ours = f"{hour(70)}..{hour(73)}", "10.0.0.0/16"
    day = hypersum.open().day(span)
    new, typed = (
        day[ours, ~hypersum.keys(ours)].new("1d"),
        f"{span} --src {ours} --not-dst {ours} --new-since 1d",
    )
    assert duckdb.sql("FROM new").fetchall() == list(new) == rows(store, f"query {typed}") != []
    assert duckdb.sql("SELECT sum(packets) FROM day").fetchall()[0] == (day.sum(),)
    for table, line in [
        (new.top("fan-out"), f"top {typed}"),
        (day.group(dst=sites), f"query {span} --group-dst {sites}"),
        (day.seen([SERVER], links=True), f"seen {span} --either {SERVER} --links"),
    ]:
        frame = table.to_pandas()
        assert [*frame.itertuples(index=False, name=None)] == rows(store, line)
        assert [*frame.columns] == [name for name in read(store, line)[0] if name != "caveats"]
    assert day.series().to_pandas().packets.sum() == day.sum()
    assert day.host(SCANNER, each="day").to_pandas().day.tolist() == DAYS[2:]
    assert sum(row["packets"] for row in day.drill("proto")) == day.sum()
    assert (day + hypersum.open().day(DAYS[0])).sum() == day.sum() + hypersum.open().day(DAYS[0]).sum()
    assert list(new.tap("tap")) == list(new)
    for refused in lambda: new.drill("proto"), lambda: new.seen(SERVER), new.hunt:
        with pytest.raises(HypersumError, match="for new links alone"):
            refused()


@pytest.mark.filterwarnings("ignore:.*incomplete")
def test_a_database_groups_by_one_field(store, tmp_path):
    writer, path = MMDBWriter(ip_version=6, ipv4_compatible=True), tmp_path / "geo.mmdb"
    for prefix, number in ("10.0.0.0/16", 1), ("10.1.0.0/16", 2), ("2001:db8::/32", 1):
        record = {"autonomous_system_number": number, "country": {"iso_code": "NO"}}
        writer.insert_network(IPSet([prefix]), record)
    writer.to_db_file(str(path))
    day = hypersum.open(store).day(DAYS[0])
    first, second = day[["10.0.0.0/16", "2001:db8::/32"], :].sum(), day["10.1.0.0/16", :].sum()
    other = day.stats().n_packets - first - second
    for field, expected in ("asn", {"AS1": first, "AS2": second}), ("country", {"NO": first + second}):
        found = day.group(src=f"{path}:{field}").top("src-packets")
        assert dict(map(astuple, found)) == expected | {"other": other}


def test_ranges_are_written_as_they_are_read():
    for text in "2027-01-03T22..2027-01-04T01", "2027-01-01,2027-01-03T05", "2027-01-01..2027-01-04":
        assert time_text(parse_time(text)) == text
    assert list(map(len, parse_time("36h").values())) == [12, 24]
    assert sum(map(len, parse_time("36h", so_far=True).values())) == 36
    for text in "2027-01-03T24", "2027-01-03T22:30", "2027-01-03T", "0h", "2027-01-03T02..2027-01-03T01":
        with pytest.raises(HypersumError):
            parse_time(text)
