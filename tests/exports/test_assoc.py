"""The associative array against plain dictionaries, and against python-graphblas."""

import ipaddress
import itertools
import operator
import random
import sys
from collections import Counter

import graphblas
import numpy as np
import pytest

import hypersum
from hypersum.analysis.algebra.day import Day
from tests.analysis.stores import publish, write_captures
from tests.exports.samples import DAY, in_order, random_cells, view_of
from tests.exports.samples import hypersum as run

HOSTS = [f"10.{a}.0.{b}" for a in (0, 200) for b in range(6)] + ["0.0.0.0", "255.255.255.255"]
HOSTS6 = ["::", "::1", "2001:db8::7", "2001:db8:1::7", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"]
PREFIXES = ["10.0.0.0/8", "10.200.0.0/30", "0.0.0.0/0", "2001:db8::/32", "::/0", *HOSTS, *HOSTS6]
COMPARISONS = [operator.gt, operator.ge, operator.lt, operator.le, operator.eq, operator.ne]
BINARY = [
    (operator.add, operator.add),
    (operator.sub, operator.sub),
    (operator.mul, operator.mul),
    (operator.and_, lambda a, b: int(bool(a and b))),
    (operator.or_, lambda a, b: int(bool(a or b))),
    (lambda a, b: a.without(b), lambda a, b: 0 if b else a),
    *((test, lambda a, b, test=test: int(test(a, b))) for test in COMPARISONS),
]


def day_of(hours, max_cells=10**6, tile_cells=25):
    return Day(view_of(hours, tile_cells), max_cells)


def dense_cells(rng):
    families = rng.choices([HOSTS, HOSTS6], [3, 1], k=rng.choice([3, 40, 150]))
    cells = {tuple(rng.choices(hosts, k=2)): rng.randrange(1, 5) for hosts in families}
    return cells | {("unaddressed", "truncated"): rng.randrange(1, 4)}


def inside(key, prefixes):
    if prefixes == slice(None):
        return True
    return key[0] not in "ut" and any(ipaddress.ip_address(key) in ipaddress.ip_network(p) for p in prefixes)


def mapped(function, *dicts):
    keys = set().union(*dicts)
    return {key: value for key in keys if (value := function(*(each.get(key, 0) for each in dicts)))}


def sums(cells, axis):
    totals = Counter()
    for ends, value in cells.items():
        totals["unaddressed" if ends[0] == "unaddressed" else ends[1 - axis]] += value
    return mapped(int, totals)


def random_expression(rng, day, hours, depth):
    """Return an array, and the dictionary that it should equal."""
    if not depth:
        chosen = rng.sample(sorted(hours), rng.randrange(1, 3))
        return day.hour(chosen), dict(sum((Counter(hours[hour]) for hour in chosen), Counter()))
    array, cells = random_expression(rng, day, hours, depth - 1)
    number, test = rng.randrange(-1, 4), rng.choice(COMPARISONS)
    match rng.choice(["T", "select", "logical", "scale", "compare", "binary", "binary", "product"]):
        case "T":
            return array.T, {k if k[0] == "unaddressed" else k[::-1]: v for k, v in cells.items()}
        case "select":
            rows, columns = (rng.choice([slice(None), rng.sample(PREFIXES, 6)]) for _ in range(2))
            return array[rows, columns], {
                k: v for k, v in cells.items() if inside(k[0], rows) and inside(k[1], columns)
            }
        case "logical":
            return array.logical(), dict.fromkeys(cells, 1)
        case "scale":
            return abs(number * array), mapped(lambda v: abs(number * v), cells)
        case "compare":
            return test(array, number), mapped(lambda v: v * test(v, number), cells)
        case kind:
            other, others = random_expression(rng, day, hours, rng.randrange(depth))
    if kind == "binary":
        ours, plain = rng.choice(BINARY)
        return ours(array, other), mapped(plain, cells, others)
    product = Counter()
    for (i, k), a in cells.items():
        product.update({(i, j): a * b for (inner, j), b in others.items() if inner == k})
    return array @ other, mapped(int, product)


@pytest.mark.parametrize("seed", range(12))
def test_random_expressions_equal_dictionaries(seed):
    rng = random.Random(seed)
    hours = {hour: dense_cells(rng) for hour in range(3)}
    day = day_of(hours)
    for _ in range(8):
        array, cells = random_expression(rng, day, hours, rng.randrange(4))
        assert list(array) == in_order(cells)
        assert (array.nnz, array.sum()) == (len(cells), sum(cells.values()))
        assert array.largest(5) == sorted(((t[:2], t[2]) for t in in_order(cells)), key=lambda e: -e[1])[:5]
        rows, columns = array.sum(axis=1), array.sum(axis=0)
        assert (rows.to_dict(), columns.to_dict()) == (sums(cells, 1), sums(cells, 0))
        assert (rows - columns > 0).to_dict() == mapped(
            lambda a, b: max(a - b, 0), sums(cells, 1), sums(cells, 0)
        )
        assert columns[PREFIXES[:1]].to_dict() == {k: v for k, v in sums(cells, 0).items() if k[:3] == "10."}


@pytest.mark.parametrize("seed", range(3))
def test_algebra_equals_graphblas(seed):
    day = day_of({hour: random_cells(10 * seed + hour, 400) for hour in (0, 1)}, tile_cells=150)
    a, b = (day.hour(hour)["0.0.0.0/0", :] for hour in (0, 1))
    ga, gb = a.to_graphblas(), b.to_graphblas()
    assert ga.reduce_scalar().new() == a.sum() > 2**32
    ones = gb.apply(graphblas.unary.one).new()
    for ours, theirs in [
        (a + b, ga.ewise_add(gb)),
        (a - b, ga.ewise_union(gb, graphblas.binary.minus, 0, 0).select("!=", 0)),
        (a * b.logical(), ga.ewise_mult(ones)),
        (a.T @ b.logical(), ga.T.mxm(ones)),
        (a > 2, ga.select(">", 2)),
    ]:
        assert ours.to_graphblas().isequal(theirs.new())


def test_conversions_hold_every_cell():
    cells = random_cells(4, 300)
    day = day_of({0: cells}, tile_cells=150)
    assert list(day.to_pandas().itertuples(index=False)) == in_order(cells)
    assert day.to_arrow().column_names == ["src", "dst", "packets"]
    assert day.sum(axis=1).to_pandas().set_index("address")["value"].to_dict() == sums(cells, 1)
    assert day.hour(5).to_pandas().shape == (0, 3) and day.hour(5).to_scipy().nnz == 0
    rows, columns = day.row_keys(), day.column_keys()
    scipy_form = day.to_scipy(compact=True)
    for i, j, values in [day.to_graphblas(compact=True).to_coo(), (*scipy_form.coords, scipy_form.data)]:
        assert {(rows[a], columns[b]): n for a, b, n in zip(i, j, values, strict=True)} == cells
    for convert in (day.to_scipy, day.to_graphblas):
        with pytest.raises(hypersum.HypersumError, match="IPv6 or unaddressed"):
            convert()
    corner = day_of({0: {("255.255.255.255", "0.0.1.2"): 2**40}}).to_scipy()
    assert (corner.row[0], corner.col[0], corner.data[0]) == (2**32 - 1, 258, 2**40)


def test_kinds_of_key(tmp_path):
    day = day_of({0: {(host, HOSTS[0]): n for n, host in enumerate(HOSTS, 1)}})
    (tmp_path / "list").write_text("10.0.0.0/31 # two\r\n")
    two = day[HOSTS[:2], :]
    assert two.sum() == 3
    for keys in [
        "10.0.0.0/31",
        ipaddress.ip_network("10.0.0.0/31"),
        {ipaddress.ip_address(host) for host in HOSTS[:2]},
        slice(*HOSTS[:2]),
        np.array(HOSTS[:2]),
        two.to_pandas()["src"],
        tmp_path / "list",
        day.sum(axis=1) <= 2,
    ]:
        assert day[keys, :].equals(two)
    assert day[[], :].nnz == 0
    with pytest.raises(hypersum.HypersumError, match="1,000,000 keys"):
        day[itertools.repeat("10.0.0.1"), :]
    for keys in ["10.0.0.1", (7, slice(None)), ("nonsense", slice(None)), (slice("10.0.0.1", None),) * 2]:
        with pytest.raises(hypersum.HypersumError):
            day[keys]
    with pytest.raises(TypeError):
        bool(day == two)
    with pytest.raises(TypeError):
        day + day.sum(axis=1)


def test_rollups_either_and_exclude():
    day = day_of({0: {("10.0.0.1", "10.0.1.1"): 1, ("10.0.0.2", "10.0.1.2"): 2, ("10.0.1.1", "8.8.8.8"): 4}})
    rolled = day.rollup(24)
    assert rolled[rolled.sum(axis=1) < 4, :].to_dict() == {("10.0.0.0/24", "10.0.1.0/24"): 3}
    assert day.either("10.0.1.1").sum() == 5
    assert day.exclude("8.8.8.8").exclude("10.0.0.2").sum() == 1
    with pytest.raises(hypersum.HypersumError, match="select first"):
        rolled["10.0.0.1", :]
    with pytest.raises(hypersum.HypersumError, match="same rollup"):
        rolled + day


def test_values_never_wrap():
    big = day_of({0: {("1.1.1.1", "1.1.1.1"): 2**40, ("1.1.1.1", "2.2.2.2"): 2**40}})
    assert (big * 2**21).sum() == 2**62
    for wraps in (big * big, big @ big, big * 10**30, (big * 2**21).sum(axis=1)):
        with pytest.raises(hypersum.HypersumError, match="exact"):
            wraps.to_dict()


def test_too_large_says_so_while_streaming_goes_on():
    scan = {("1.1.1.1", f"2.2.2.{n}"): 1 for n in range(200)}
    day = day_of({0: scan | {("2.2.2.2", "3.3.3.3"): 5}}, max_cells=100)
    for operation in (day.to_pandas, (day + day).to_arrow, (day @ day).sum):
        with pytest.raises(MemoryError, match="select less"):
            operation()
    few = day[:, "2.2.2.0/27"]
    with pytest.raises(MemoryError, match="select less"):
        (few.T @ few).sum()  # Small operands, and a large result.
    assert (day + day).logical().sum(axis=1).largest(1) == [("1.1.1.1", 200)]
    assert (few @ day).to_dict() == {("1.1.1.1", "3.3.3.3"): 5}


def test_reads_nothing_until_asked_and_then_little():
    view = view_of({0: random_cells(5, 2000)}, tile_cells=50)
    day = Day(view, 10**6)
    row = (day + day.T).logical()["0.0.0.7", :]
    assert view.source.scans == 0
    assert row.to_dict() and view.source.scans < 10


def test_a_missing_extra_names_the_remedy(monkeypatch):
    day = day_of({0: {("1.1.1.1", "2.2.2.2"): 1}})
    for module in ("graphblas", "scipy.sparse", "pandas"):
        monkeypatch.setitem(sys.modules, module, None)
    for operation in (day.to_graphblas, day.to_scipy, day.to_pandas, lambda: day @ day):
        with pytest.raises(ImportError, match=r"^\S+ is not installed: .*\[algebra\].*$"):
            operation()


def test_repr():
    day = day_of({14: {("1.1.1.1", f"2.2.2.{n}"): 1000 + n for n in range(12)}})
    lines = repr(day.hour(14)).splitlines()
    assert lines[:3] == [
        f"Day of {DAY} version 1, hour 14",
        "src      dst      packets",
        "1.1.1.1  2.2.2.0    1,000",
    ]
    assert lines[-1] == "... 12 cells, which sum to 12,066"
    assert repr(day - day).endswith("(no cells)")
    assert "<td>1.1.1.1</td><td>12,066</td>" in day.sum(axis=1)._repr_html_()


def test_a_day_stays_on_its_version(tmp_path):
    store = hypersum.open(publish(tmp_path, {(DAY, 1): {("1.1.1.1", "2.2.2.2"): 3}}))
    first = store.day(DAY)
    late = write_captures(tmp_path / "late", {(DAY, 2): {("1.1.1.1", "2.2.2.2"): 4}})
    run("build", late, "--out", tmp_path / "store", check=True)
    second = store.day(DAY)
    assert (first.version, second.version, store.days()[0].version) == (1, 2, 2)
    assert (second - first).to_dict() == {("1.1.1.1", "2.2.2.2"): 4}
    assert store.day(DAY, version=1).equals(first)
    assert second.top("links")[0].value == second.stats().n_packets == second.host("1.1.1.1").total.sent == 7
