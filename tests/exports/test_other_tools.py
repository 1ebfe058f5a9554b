"""In DuckDB, pandas and GraphBLAS, counts subtract, times are times, and users' names stay their own."""

import csv
import io
import json

import duckdb
import pandas
import pytest

import hypersum
from hypersum.analysis.export.files import export
from hypersum.analysis.export.groups import export_groups
from hypersum.analysis.query.groups import Grouped
from hypersum.analysis.reader.records import Records
from hypersum.build import build
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from tests.analysis.stores import ARP, pcap
from tests.exports.samples import DAY, view_of
from tests.support.analysis.commands import read, run

graphblas = pytest.importorskip("graphblas")

LINK, STRANGER = ("192.0.2.1", "198.51.100.1"), ("203.0.113.1", "203.0.113.2")
MIDNIGHT, ONE, TWO = (start_s(DAY) + 3600 * hour for hour in range(3))
TAP = "caveats"

pytestmark = pytest.mark.filterwarnings("ignore:.*may be incomplete")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The link has 30 packets at 01:03:07, and 10 at 02:03:07."""
    folder = tmp_path_factory.mktemp("tools")
    packets = [
        (ONE + 187, *LINK, 30),
        (TWO + 187, *LINK, 10),
        (TWO + 187, *STRANGER, 7),
        (TWO + 187, *ARP, 2),
    ]
    (folder / TAP).mkdir()
    (folder / TAP / "a.pcap").write_bytes(pcap(packets))
    build([folder / TAP], folder / "store", jobs=1)
    return folder / "store"


@pytest.fixture
def groups(tmp_path):
    (path := tmp_path / "groups.csv").write_text("192.0.2.0/24,lab\n")
    return path


def written(store, line, path):
    assert run(store, f"export {DAY} --src {LINK[0]} {line} --out {path}").exit_code == 0
    return path


def table_of(path):
    return {".csv": pandas.read_csv, ".parquet": pandas.read_parquet}[path.suffix](path)


def in_duckdb(path, expression):
    with duckdb.connect() as database:
        database.sql("SET TimeZone = 'Asia/Kolkata'")  # A time without its zone would move.
        return [value for (value,) in database.sql(f"SELECT {expression} FROM '{path}'").fetchall()]


def assert_times(path, table, column, seconds):
    assert in_duckdb(path, f'epoch("{column}"::TIMESTAMPTZ)') == seconds
    assert list(pandas.to_datetime(table[column])) == [
        pandas.Timestamp(s, unit="s", tz="UTC") for s in seconds
    ]


@pytest.mark.parametrize("kind", ["parquet", "csv"])
@pytest.mark.parametrize("grouping", ["", "--group {}"])
@pytest.mark.parametrize(("option", "column", "change"), [("", "packets", -20), ("--bytes", "bytes", -680)])
def test_an_export_s_counts_subtract_and_its_hours_are_times(
    store, groups, kind, grouping, option, column, change
):
    path = written(store, f"--each hour {option} {grouping.format(groups)}", groups.with_name(f"day.{kind}"))
    assert table_of(path)[column].diff()[1] == change
    assert in_duckdb(path, f"{column} - lag({column}) OVER (ORDER BY hour)") == [None, change]
    assert_times(path, table_of(path), "hour", [ONE, TWO])


@pytest.mark.parametrize("kind", ["parquet", "csv"])
@pytest.mark.parametrize("grouping", ["", "--group {}"])
def test_an_export_s_days_are_dates(store, groups, kind, grouping):
    path = written(store, f"--each day {grouping.format(groups)}", groups.with_name(f"day.{kind}"))
    assert in_duckdb(path, "epoch(day::DATE)") == [MIDNIGHT]
    assert list(pandas.to_datetime(table_of(path).day)) == [pandas.Timestamp(DAY)]


def test_two_grb_exports_subtract(store, tmp_path):
    paths = (written(store, f"--hour {hour}", tmp_path / f"{hour}.grb") for hour in (1, 2))
    before, after = (graphblas.Matrix.ss.deserialize(path.read_bytes()) for path in paths)
    assert (after - before).new().to_coo()[2].tolist() == [-20]


def test_python_s_tables_and_matrices_subtract(store, groups):
    def counts(hour):
        tables = hour, hour.group(groups), hour.drill("src"), hour.seen([LINK[0]]), hour.series()
        yield from (table.to_pandas().packets.to_numpy() for table in tables)
        yield hour.top("links").to_pandas().value.to_numpy()
        yield hour.host(LINK[0]).to_pandas().sent.to_numpy()
        yield from (
            hour.to_arrow()["packets"].to_numpy(),
            hour.to_scipy().data,
            hour.to_graphblas().to_coo()[2],
        )

    link = hypersum.open(store).day(DAY)[LINK[0], :]
    for before, after in zip(counts(link.hour(1)), counts(link.hour(2)), strict=True):
        assert (after - before).tolist() == [-20]


@pytest.mark.parametrize("kind", ["parquet", "grb", "mtx"])
def test_a_count_that_does_not_fit_is_refused(tmp_path, kind):
    export(view_of({0: {LINK: 2**63 - 1}}), kind, path := tmp_path / f"day.{kind}")
    largest = path.read_bytes()
    with pytest.raises(HypersumError, match=r"2\^63"):
        export(view_of({0: {LINK: 2**63}}), kind, path)
    assert path.read_bytes() == largest


def test_so_is_one_of_a_group_or_in_a_list(groups):
    with pytest.raises(HypersumError, match=r"2\^63"):
        grouped = Grouped.of(view_of({0: {LINK: 2**63}}), str(groups), None, None)
        export_groups(grouped, "parquet", groups.with_name("day.parquet"), None)
    with pytest.raises(HypersumError, match=r"2\^63"):
        Records([{"packets": 2**63}], None, ()).to_pandas()


@pytest.mark.parametrize(
    ("line", "columns"),
    [
        ("drill --by hour,minute", {"hour": [ONE, TWO], "minute": [ONE + 180, TWO + 180]}),
        ("drill --by hour", {"hour": [ONE, TWO], "first": [ONE + 187, TWO + 187]}),
        ("seen", {"first": [ONE], "last": [TWO]}),
        ("seen --links", {"first": [ONE], "last": [TWO]}),
        ("stats --window 40", {"first": [ONE + 187], "last": [TWO + 187]}),
    ],
)
def test_the_times_in_json_are_times(store, tmp_path, line, columns):
    rows = read(store, f"{line} {DAY} --src {LINK[0]}")
    (path := tmp_path / "rows.json").write_text(json.dumps(rows))
    for column, seconds in columns.items():
        assert_times(path, pandas.DataFrame(rows), column, seconds)


def test_the_hours_of_stats_are_times(store, tmp_path):
    line = f"stats {DAY} --hour 1-2 --each hour"
    (path := tmp_path / "stats.tsv").write_text("hour" + run(store, f"{line} --tsv").stdout)
    assert_times(path, pandas.read_csv(path, sep="\t"), "hour", [ONE, TWO])
    (path := tmp_path / "stats.json").write_text(json.dumps(read(store, line)))
    assert in_duckdb(path, "epoch(day + to_hours(hour))") == [ONE, TWO]


def test_an_hour_from_a_result_selects_that_hour(store):
    (seen,) = read(store, f"seen {DAY} --src {LINK[0]}")
    for time, packets in (seen["first"], 30), (f"{seen['first']}..{seen['last']}", 40):
        assert read(store, f"query {time} --src {LINK[0]}")[0]["packets"] == packets


@pytest.mark.parametrize(
    ("src", "dst", "unnamed", "unaddressed"),
    [
        ("lab", "web", "other", ARP),
        ("other", "web", "(other)", ARP),
        ("other", "(other)", "((other))", ARP),
        (*ARP, "other", ("(unaddressed)", "(ethertype-0x0806)")),
    ],
)
def test_our_own_names_give_way_to_a_group_s(store, groups, src, dst, unnamed, unaddressed):
    groups.write_text(f"prefix,name\n192.0.2.0/24,{src}\n198.51.100.0/24,{dst}\n")
    expected = [(*unaddressed, 2), (src, dst, 40), (unnamed, unnamed, 7)]
    _, *rows = csv.reader(io.StringIO(run(store, f"export {DAY} --group {groups}").stdout))
    assert [(*ends, int(packets)) for *ends, packets in rows] == expected
    grouped = hypersum.open(store).day(DAY).group(groups)
    assert list(grouped) == expected
    assert [(top.address, top.value) for top in grouped.top("src-packets")] == [(src, 40), (unnamed, 7)]
    assert grouped.stats().n_sources == 2


def test_a_tap_and_a_label_may_be_named_like_a_field(store, groups):
    manifest = read(store, f"manifest {DAY}")
    assert (manifest["taps"], manifest["caveats"][0]["taps"]) == ({TAP: 49}, [TAP])
    groups.write_text("prefix,name\n192.0.2.0/24,unaddressed\n")
    rows = read(store, f"query {DAY} --labels {groups}")
    assert [(row["src"], row["src_label"]) for row in rows] == [
        ("unaddressed", None),
        (LINK[0], "unaddressed"),
        (STRANGER[0], None),
    ]
