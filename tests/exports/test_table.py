"""The whole table and its minutes, read by DuckDB and pandas and compared with plain Python's sums."""

import json
from datetime import UTC, datetime, timedelta
from functools import cache
from ipaddress import ip_address, ip_network

import duckdb
import pandas as pd
import pyarrow.parquet
import pytest
from yacryptopan import CryptoPAn

import hypersum
from hypersum.analysis.algebra.day import Day
from hypersum.analysis.export import anonymize
from hypersum.analysis.export import table as exporting
from hypersum.analysis.export.files import export
from hypersum.analysis.export.notes import read_notes
from hypersum.analysis.export.table import Table, export_table
from hypersum.analysis.reader import spill
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import HypersumError, NotFound
from tests.analysis.stores import ARP
from tests.measures import traffic
from tests.releases.archives import unpack
from tests.support.analysis.commands import run
from tests.support.analysis.tables import COLUMNS, Tables, facts, sums

OLD, ONE, TWO, THIN = (f"2027-01-0{n}" for n in range(3, 7))
KEY = bytes(range(7, 39))
FACTS = {
    OLD: facts(OLD, ["north"], 200),
    ONE: facts(ONE, ["north", 'east, "B"', "süd"], 400),
    TWO: facts(TWO, ["süd", "west"], 300),
    THIN: facts(THIN, ["north"], 200),
}
NEW = FACTS[ONE] + FACTS[TWO]
BUSY = "10.0.2.5"


@pytest.fixture(scope="module")
def store():
    made = Tables().add([], FACTS[OLD]).add(FACTS[ONE]).add(FACTS[TWO])
    return made.add(FACTS[THIN], without=["quiet minutes"], has_minutes=lambda fact: fact.dst == BUSY)


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    for module, name in (exporting, "TEXT_WORDS"), (exporting, "GROUP_WORDS"), (anonymize, "BATCH_WORDS"):
        monkeypatch.setattr(module, name, 150)
    for name, value in {"RUN_WORDS": 200, "RANGE_WORDS": 80, "SAMPLE_STRIDE": 5}.items():
        monkeypatch.setattr(spill, name, value)


def view_of(store, days, **options):
    return View.open(store, Selection.parse(days, **options))


def time_of(fact, minutes):
    return datetime.fromisoformat(fact.day).replace(tzinfo=UTC) + timedelta(minutes=minutes)


@cache
def renamed(text):
    return text if text in ARP else str(ip_address(CryptoPAn(KEY).anonymize(text)))


def numbers(text):
    return (0, 0, 0) if text in ARP else (ip_address(text).version, *divmod(int(ip_address(text)), 2**64))


def expected_rows(found, rename=str):
    def key(fact):
        src, dst = rename(fact.src), rename(fact.dst)
        own = fact.day, time_of(fact, 60 * fact.hour), src, dst, fact.service, fact.protocol, *fact.ports
        return *own, fact.tap, numbers(src) + numbers(dst)[1:]

    return {(*at[:-1], *own, *at[-1]) for at, own in sums(found, key).items()}


def expected_minutes(found, of, rename=str):
    def key(fact):
        dst = [rename(fact.dst)] * (of == "dst")
        return fact.day, time_of(fact, fact.minute), *dst, fact.tap, *map(numbers, dst)

    if of == "tap":
        return {(*at, *own) for at, own in sums(found, key).items()}
    return {(*at[:-1], *own, *at[-1]) for at, own in sums(found, key).items() if at[-1][0]}


def in_pandas(frame):
    for name in {"hour", "minute"} & {*frame}:
        frame[name] = pd.to_datetime(frame[name], utc=True)
    return [tuple(None if pd.isna(value) else value for value in row) for row in frame.astype(object).values]


def in_duckdb(rows):
    return [tuple(row.values()) for row in rows.to_arrow_table().to_pylist()]


def readings(table, folder):
    """Yield its rows by each way that they can go."""
    yield in_pandas(table.to_pandas())
    yield in_duckdb(duckdb.sql('FROM "table"'))
    export_table(table, "parquet", path := folder / "table.parquet", print)
    yield in_duckdb(duckdb.read_parquet(str(path)))
    yield in_pandas(pd.read_parquet(path))
    export_table(table, "csv", path := folder / "table.csv", print)
    yield in_pandas(pd.read_csv(path))
    halves = {name: "UBIGINT" for name in table.columns if name.endswith(("_high", "_low"))}
    yield in_duckdb(duckdb.read_csv(str(path), **{"dtype": halves} if halves else {}))


def check(table, folder, expected):
    assert expected
    for rows in readings(table, folder):
        assert len(rows) == len(expected)
        assert {(str(day), *rest) for day, *rest in rows} == expected


def test_the_whole_table_of_several_days(store, tmp_path):
    table = Table(view_of(store, f"{ONE}..{TWO}"))
    check(table, tmp_path, expected_rows(NEW))
    assert table.lacks == {}


def test_a_selection_narrows_it(store, tmp_path):
    view = view_of(store, f"{ONE}T05..{TWO}T05", src=["10.0.1.0/24"], tap=["süd"])
    kept = [fact for fact in NEW if (ONE, 5) <= (fact.day, fact.hour) <= (TWO, 5) and fact.tap == "süd"]
    check(Table(view), tmp_path, expected_rows(fact for fact in kept if fact.src.startswith("10.0.1.")))


@pytest.mark.parametrize(("end", "of"), [("src", None), ("dst", None), ("dst", "dst")])
def test_one_end_is_rolled_up(store, end, of):
    def key(fact):
        address = getattr(fact, end)
        return address if address in ARP else str(ip_network((address, 48 if ":" in address else 24), False))

    found = Table(view_of(store, ONE, **{f"rollup_{end}": "24,48"}), minutes=of).to_pandas()
    totals = found.groupby(end)[list(COLUMNS)].sum()
    own = [fact for fact in FACTS[ONE] if not of or fact.src not in ARP]
    assert dict(zip(totals.index, map(tuple, totals.values), strict=True)) == sums(own, key)


def test_it_is_anonymized_and_sorted_by_the_new_addresses(store, tmp_path):
    table = Table(view_of(store, f"{ONE}..{TWO}"), key=KEY)
    check(table, tmp_path, expected_rows(NEW, renamed))
    order = ["day", "family", "src_high", "src_low", "dst_high", "dst_low"]
    assert (keys := in_pandas(table.to_pandas()[order])) == sorted(keys)


@pytest.mark.parametrize("of", ["tap", "dst"])
@pytest.mark.parametrize("key", [None, KEY], ids=["plain", "anonymized"])
def test_the_minutes(store, tmp_path, of, key):
    table = Table(view_of(store, f"{ONE}..{TWO}"), minutes=of, key=key)
    check(table, tmp_path, expected_minutes(NEW, of, renamed if key else str))


def test_minutes_that_a_day_lacks_are_refused_or_named(store, tmp_path):
    with pytest.raises(NotFound, match=OLD):
        Table(view_of(store, f"{OLD}..{ONE}"), minutes="tap")
    table = Table(view_of(store, f"{OLD},{TWO},{THIN}", skip_missing=True), minutes="dst")
    check(
        table, tmp_path, expected_minutes(FACTS[TWO] + [one for one in FACTS[THIN] if one.dst == BUSY], "dst")
    )
    assert [caveat.day for caveat in table.shortfalls()] == [OLD, THIN]
    quiet = Table(view_of(store, f"{TWO}..{THIN}", dst=["10.0.0.3"]), minutes="dst")
    check(quiet, tmp_path, expected_minutes([one for one in FACTS[TWO] if one.dst == "10.0.0.3"], "dst"))
    with pytest.raises(HypersumError, match="by tap and by destination"):
        Table(view_of(store, ONE, src=["10.0.0.3"]), minutes="dst")


@pytest.mark.parametrize("hour", [None, "5-6"])
def test_an_older_day_has_nulls_in_the_columns_that_it_lacks_and_says_so(store, tmp_path, hour):
    def key(fact):
        own = (
            (None, fact.service, fact.protocol)
            if hour is None
            else (time_of(fact, 60 * fact.hour), None, None)
        )
        return OLD, own[0], fact.src, fact.dst, *own[1:], None, None, None

    old, new = ([one for one in FACTS[day] if hour is None or one.hour in (5, 6)] for day in (OLD, ONE))
    expected = expected_rows(new) | {
        (*at, *own, None, None, *numbers(at[2]), *numbers(at[3])[1:])
        for at, own in sums(old, key, COLUMNS[:2]).items()
    }
    check(table := Table(view_of(store, f"{OLD}..{ONE}", hour=hour)), tmp_path, expected)
    lacking = [*(["service", "protocol"] if hour else ["hour"]), "src_port", "dst_port", "tap", *COLUMNS[2:]]
    assert table.lacks == {OLD: lacking}
    metadata = pyarrow.parquet.read_metadata(tmp_path / "table.parquet").metadata
    assert json.loads(metadata[b"hypersum.lacks"]) == table.lacks
    [lack] = table.shortfalls()
    assert "rebuild" in lack.text and ", ".join(lacking) in lack.text
    assert lack.text in json.loads(metadata[b"hypersum.caveats"])
    assert lack.text in read_notes(tmp_path / "table.csv")
    assert table.to_pandas()["opens"].dtype == "Int64"


def test_a_sum_that_int64_cannot_hold_is_refused_and_not_wrapped(tmp_path):
    table = Table(view_of(Tables().add([FACTS[ONE][0]._replace(bytes=2**63)]), ONE))
    with pytest.raises(HypersumError, match="export csv"):
        export_table(table, "parquet", tmp_path / "table.parquet", print)
    export_table(table, "csv", path := tmp_path / "table.csv", print)
    assert pd.read_csv(path)["bytes"].tolist() == [2**63]


def test_a_stream_reads_as_it_goes_and_memory_is_limited(store, monkeypatch):
    monkeypatch.setattr(exporting, "GROUP_WORDS", 20)
    store.read.clear()
    Table(view_of(store, TWO)).to_arrow()
    later, day = set(store.read), Day(view_of(store, f"{ONE}..{TWO}"), max_cells=800)
    store.read.clear()
    with day.table().to_reader() as reader:
        assert 0 < len(reader.read_next_batch()) <= 10
    assert later and store.read and later.isdisjoint(store.read)
    assert duckdb.from_arrow(day.table()).sum("packets").fetchall() == [(sum(one.packets for one in NEW),)]
    with pytest.raises(HypersumError, match="100 rows"):
        day.table().to_pandas()
    with pytest.raises(HypersumError, match="tap and by dst"):
        day.table(minutes="src")


def test_services_are_exported_by_hour_and_anonymized(store, tmp_path):
    export(view_of(store, ONE), "csv", path := tmp_path / "out", key=KEY, each="hour", by_service=True)
    found = in_pandas(pd.read_csv(path)[["src", "dst", "service", "hour", *COLUMNS[:2]]])

    def key(fact):
        return renamed(fact.src), renamed(fact.dst), fact.service, time_of(fact, 60 * fact.hour)

    assert sorted(found) == sorted((*at, *own) for at, own in sums(FACTS[ONE], key, COLUMNS[:2]).items())


@pytest.mark.parametrize("kind", ["csv", "parquet", "d4m", "mtx", "grb"])
def test_an_export_of_opens_says_so_and_reads_back(store, tmp_path, kind):
    export(view_of(store, ONE).reading(column="opens"), kind, path := tmp_path / f"opens.{kind}")
    back = hypersum.read(path).to_pandas()
    assert list(back) == ["src", "dst", "opens"]
    assert back["opens"].sum() == sum(fact.opens for fact in FACTS[ONE])


@pytest.mark.filterwarnings("ignore:.*incomplete")
def test_the_command_and_python_on_captures(tmp_path):
    packets = {"north": traffic.traffic(900), "south": traffic.traffic(700, seed=1)}
    for tap, own in packets.items():
        traffic.write(tmp_path / tap / "one.pcap", own)
    build([tmp_path / tap for tap in packets], store := tmp_path / "store", jobs=1)
    (key := tmp_path / "key").write_bytes(KEY)
    for words, rename in ("", str), (f"--anonymize {key}", renamed):
        assert run(store, f"export {traffic.DAY} --table --out {tmp_path}/t.parquet {words}").exit_code == 0
        query = "SELECT tap, src, dst, service, epoch(hour), sum(packets), sum(bytes) FROM rows GROUP BY ALL"
        expected = {
            (tap, rename(src), rename(dst), *at, *own)
            for tap in packets
            for (src, dst, *at), own in traffic.sums(
                packets[tap], lambda one, service: (*one.pair, service, one.time_us // 3600_000_000 * 3600)
            ).items()
        }
        stream = hypersum.open(store).day(traffic.DAY).table(anonymize=key if words else None)
        for rows in duckdb.read_parquet(f"{tmp_path}/t.parquet"), duckdb.from_arrow(stream):
            assert set(rows.query("rows", query).fetchall()) == expected
    lines = run(store, f"export {traffic.DAY} --minutes tap --tap north").stdout.splitlines()
    by_minute = traffic.sums(packets["north"], lambda one, _: one.time_us // 60_000_000 % 1440)
    assert [line.rsplit(",", 2)[0] for line in lines] == ["day,minute,tap,packets,bytes"] + [
        f"{traffic.DAY},{traffic.DAY}T{at // 60:02}:{at % 60:02}:00Z,north,{count},{size}"
        for at, (count, size) in by_minute.items()
    ]
    for words in "--table --format mtx", "--table --each hour", "--minutes tap --src 10.0.0.0/8":
        with pytest.raises(HypersumError):
            run(store, f"export {traffic.DAY} {words}")


@pytest.mark.parametrize(
    ("release", "given"), [("0.6.0", ["hour"]), ("0.9.0", ["service", "protocol", "bytes"])]
)
def test_the_days_of_earlier_releases(tmp_path, monkeypatch, release, given):
    monkeypatch.chdir(tmp_path)
    unpack(release)
    store = hypersum.open("build")
    with pytest.warns(UserWarning) as told:
        table = (day := store.day(store.days()[0])).table()
    assert any("nothing under" in str(warning.message) for warning in told)
    frame = table.to_pandas()
    optional = ["hour", "service", "protocol", "src_port", "dst_port", "tap", *COLUMNS[1:]]
    assert [name for name in optional if frame[name].notna().all()] == given
    assert [name for name in optional if frame[name].isna().all()] == table.lacks[day.manifest.day]
    links = {(src, dst): count for src, dst, count in day.to_pandas().values}
    assert frame.groupby(["src", "dst"])["packets"].sum().to_dict() == links
