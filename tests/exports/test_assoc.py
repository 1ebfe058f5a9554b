"""The associative array against plain dictionaries, and against python-graphblas."""

import ipaddress
import itertools
import operator
import random
import sys
from collections import Counter
from functools import cache, reduce

import numpy as np
import pytest
from msgspec.structs import asdict, astuple

import hypersum
from hypersum.analysis.algebra import operators, terms
from hypersum.analysis.algebra.day import Day
from tests.analysis import oracle
from tests.analysis.stores import ARP, publish, write_captures
from tests.exports.samples import DAY, in_order, random_cells, view_of
from tests.exports.samples import hypersum as run

graphblas = pytest.importorskip("graphblas")

HOSTS = [f"10.{a}.0.{b}" for a in (0, 200) for b in range(6)] + ["0.0.0.0", "255.255.255.255"]
HOSTS6 = ["::", "::1", "2001:db8::7", "2001:db8:1::7", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"]
PREFIXES = ["10.0.0.0/8", "10.200.0.0/30", "0.0.0.0/0", "2001:db8::/32", "::/0", *HOSTS, *HOSTS6]
WHOLE = (32, 128)
LENGTHS = [(31, 127), (24, 48), (8, 16), (0, 0)]  # Each is shorter than the one before.
COMPARISONS = [operator.gt, operator.ge, operator.lt, operator.le, operator.eq, operator.ne]
BINARY = [
    (operator.add, operator.add),
    (operator.sub, operator.sub),
    (operator.mul, operator.mul),
    (operator.floordiv, lambda a, b: b and a // b),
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


network = cache(ipaddress.ip_network)


def inside(key, prefixes):
    return prefixes == slice(None) or any(network(key)[0] in network(prefix) for prefix in prefixes)


@cache
def rolled(key, lengths):
    wider = network(key).supernet(new_prefix=min(lengths[network(key).version == 6], network(key).prefixlen))
    return str(wider if wider.num_addresses > 1 else wider[0])


def mapped(function, *dicts):
    keys = set().union(*dicts)
    return {key: value for key in keys if (value := function(*(each.get(key, 0) for each in dicts)))}


def regrouped(cells, new_key):
    totals = Counter()
    for key, value in cells.items():
        totals[new_key(key)] += value
    return mapped(lambda value: value, totals)


def sums(cells, axis):
    return regrouped(cells, lambda ends: ends[1 - axis])


def links(cells):
    return {ends: value for ends, value in cells.items() if ends[0] != "unaddressed"}


def random_expression(rng, day, hours, depth, lengths):
    """Return an array whose rows and columns have these prefix lengths, and the links that it should have."""

    def draw(wanted=lengths):
        return random_expression(rng, day, hours, rng.randrange(max(depth - 2, 0), depth), wanted)

    def keys(*ends):
        return [rolled(prefix, min(lengths[end] for end in ends)) for prefix in rng.sample(PREFIXES, 5)]

    kinds = ["T", "select", "ends", "logical", "scale", "compare", "binary", "binary", "product", "product"]
    kind = rng.choice([*kinds, "rollup", "rollup", "load"]) if depth else "rollup"
    number, test = rng.randrange(-1, 4), rng.choice(COMPARISONS)
    if kind == "rollup":
        if depth:
            array, cells = draw([rng.choice([WHOLE, *(n for n in LENGTHS if n >= end)]) for end in lengths])
        else:
            chosen = rng.sample(sorted(hours), rng.randrange(1, 3))
            array, cells = day.hour(chosen), links(sum((Counter(hours[hour]) for hour in chosen), Counter()))
        array = array.rollup(*lengths[0], end="src").rollup(*lengths[1], end="dst")
        return array, regrouped(cells, lambda ends: tuple(map(rolled, ends, map(tuple, lengths))))
    if kind == "T":
        array, cells = draw(lengths[::-1])
        return array.T, {ends[::-1]: value for ends, value in cells.items()}
    if kind == "product":
        inner, product = rng.choice([WHOLE, *LENGTHS]), Counter()
        (array, cells), (other, others) = draw([lengths[0], inner]), draw([inner, lengths[1]])
        for (i, k), a in cells.items():
            product.update({(i, j): a * b for (meeting, j), b in others.items() if meeting == k})
        return array @ other, mapped(int, product)
    array, cells = draw()
    match kind:
        case "select":
            rows, columns = (rng.choice([slice(None), keys(end)]) for end in (0, 1))
            kept = {k: v for k, v in cells.items() if inside(k[0], rows) and inside(k[1], columns)}
            return array[rows, columns], kept
        case "ends":
            chosen, wanted = keys(0, 1)[:2], rng.random() < 0.5
            kept = {k: v for k, v in cells.items() if any(inside(end, chosen) for end in k) == wanted}
            return array.either(chosen) if wanted else array.exclude(chosen), kept
        case "logical":
            return array.logical(), dict.fromkeys(cells, 1)
        case "scale":
            return abs(number * array), mapped(lambda v: abs(number * v), cells)
        case "compare":
            return test(array, number), mapped(lambda v: v * test(v, number), cells)
        case "load":
            return array.load(), cells
    (other, others), (ours, plain) = draw(), rng.choice(BINARY)
    return ours(array, other), mapped(plain, cells, others)


@pytest.mark.parametrize("seed", range(12))
def test_random_expressions_equal_dictionaries(seed, monkeypatch):
    monkeypatch.setattr(operators, "CHUNK_CELLS", 8)
    monkeypatch.setattr(terms, "CHUNK_CELLS", 8)
    monkeypatch.setattr(terms, "MAX_SENT_BYTES", 40 if seed % 3 == 0 else 1000)
    rng = random.Random(seed)
    hours = {hour: dense_cells(rng) for hour in range(3)}
    day = day_of(hours)
    for turn in range(8):
        lengths = rng.choices([WHOLE, *LENGTHS], [5, 3, 3, 1, 1], k=2)
        array, cells = random_expression(rng, day, hours, rng.randrange(4), lengths)
        assert list(array) == in_order(cells)
        assert (array.nnz, array.sum()) == (len(cells), sum([*cells.values(), *array.unaddressed.values()]))
        rows, columns = sums(cells, 1), sums(cells, 0)
        if turn % 2:
            assert (
                array.largest(5) == sorted(((t[:2], t[2]) for t in in_order(cells)), key=lambda e: -e[1])[:5]
            )
            assert (array.sum(axis=1).to_dict(), array.sum(axis=0).to_dict()) == (rows, columns)
            weighted = {ends: value * columns.get(ends[1], 0) for ends, value in cells.items()}
            assert (array @ array.sum(axis=0)).to_dict() == sums(weighted, 1)
        else:
            assert array[:, array.sum(axis=0) > 1].to_dict() == {
                ends: value for ends, value in cells.items() if columns.get(ends[1], 0) > 1
            }
            assert array.sum(axis=1).rollup(0, 0).to_dict() == regrouped(
                rows, lambda key: rolled(key, (0, 0))
            )


def test_reports_of_a_result_equal_those_of_the_same_stored_cells():
    cells = oracle.traffic()[oracle.DAYS[0], 9]
    day = day_of({0: cells})
    for array, expected in (
        (day * 1, cells),
        (day.T, {ends[::-1]: n for ends, n in links(cells).items()}),
        (
            day.logical().rollup(24),
            regrouped(dict.fromkeys(links(cells), 1), lambda k: tuple(rolled(e, (24, 128)) for e in k)),
        ),
    ):
        quantities = oracle.quantities(expected)
        assert asdict(array.stats()) == quantities
        assert array.shape == (quantities["n_sources"], quantities["n_destinations"])
        for by in ("fan-out", "fan-in", "src-packets", "dst-packets", "links"):
            assert list(map(astuple, array.top(by, np.int64(7)))) == oracle.ranking(expected, by)[:7]
    assert (day * 1).distributions() == day.distributions()
    assert (day.shape, day.max(), day.top("links", np.int64(200))) == (
        (day * 1).shape,
        max(links(cells).values()),
        (day * 1).top("links", 200),
    )


def test_unaddressed_packets_count_in_the_sum_but_are_no_host_or_link():
    day = day_of({0: {("10.0.0.1", "10.0.0.2"): 1, ARP: 5}})
    assert (day.sum(), day.nnz, day.shape, day.max(), day.unaddressed) == (6, 1, (1, 1), 1, {ARP[1]: 5})
    assert day.sum(axis=1).to_dict() == day.logical().sum(axis=1).to_dict() == {"10.0.0.1": 1}
    assert ((day & day.T).nnz, day.logical().sum(), (day > 0).sum(), (day * day).sum()) == (0, 1, 1, 1)
    assert (day.row_keys(), day.to_graphblas().nvals) == (["10.0.0.1"], 1)
    assert (3 * day - day.T).rollup(8).exclude("11.0.0.0/8").sum() == 2 * day.to_pandas().packets.sum() == 12


def test_division_and_extremes():
    a, b, c = HOSTS[:3]
    day = day_of({0: {(a, b): 3, (a, c): 4, (b, c): 1}, 1: {(a, b): 2, (c, c): 6}})
    first, second = day.hour(0), day.hour(1)
    assert (first / second).to_dict() == {(a, b): 1.5}
    assert (
        (first / first.sum()).to_dict()
        == (first * 0.125).to_dict()
        == {(a, b): 3 / 8, (a, c): 0.5, (b, c): 1 / 8}
    )
    assert (first // 2).to_dict() == {(a, b): 1, (a, c): 2}
    per_peer = first.sum(axis=1) / first.logical().sum(axis=1)
    assert (per_peer.to_dict(), per_peer.sum(), (1 / per_peer).max()) == ({a: 3.5, b: 1}, 4.5, 1)
    assert (per_peer @ first).to_dict() == {b: 10.5, c: 15}
    assert (first / 2).rollup(8).to_pandas().value.tolist() == [4.0]
    assert (first.max(axis=1).to_dict(), first.min(axis=0).to_dict()) == ({a: 4, b: 1}, {b: 3, c: 1})
    assert ((first - second).min(), (-first).max(), day.hour(5).max()) == (-6, -1, 0)
    with pytest.raises(hypersum.HypersumError, match="zero"):
        first / 0


def test_membership_and_equality():
    day = day_of({0: {("10.0.0.0", "10.0.1.0"): 2}})
    assert ("10.0.0.0", "10.0.1.0") in day and ("10.0.0.0", "10.0.1.0", 2) in day
    assert ("10.0.1.0", "10.0.0.0") not in day and ("10.0.0.0", "10.0.1.0", 3) not in day
    assert "10.0.0.0" in day.sum(axis=1) and "10.0.1.0" not in day.sum(axis=1)
    assert not day.rollup(24).equals(day) and not day[:, "0.0.0.0"].equals(day[[], :].sum(axis=1))
    for mistake in lambda: day.without(day.sum(axis=1)), lambda: day == day.sum(axis=1), lambda: "::" in day:
        with pytest.raises(TypeError):
            mistake()
    for mistake in lambda: day.rollup(48), lambda: day.rollup(16).rollup(24), lambda: day.rollup(24) @ day:
        with pytest.raises(hypersum.HypersumError, match="roll"):
            mistake()


def test_long_chains_of_operators():
    day = day_of({0: {("1.1.1.1", "2.2.2.2"): 2}}).load()
    assert sum([day] * 1500).to_dict() == {("1.1.1.1", "2.2.2.2"): 3000}
    assert reduce(operator.or_, [day] * 1500).T.sum() == 1


def test_sums_and_lists_of_days(tmp_path):
    days = ["2027-01-01", "2027-01-02", "2027-01-04"]
    store = hypersum.open(
        publish(tmp_path, {(day, 1): {("1.1.1.1", "2.2.2.2"): 10**n} for n, day in enumerate(days)})
    )
    opened = list(map(store.day, days))
    assert sum(opened).sum() == store.day(store.days()).sum() == 111
    assert (sum([*opened, opened[0]]).sum(), store.day(days[::2]).sum()) == (112, 101)
    assert ((opened[0] > 5) + (opened[1] > 5)).sum() == (opened[0].hour(0) + opened[1].hour(1)).sum() == 10
    assert list(store.day(days).manifests) == days
    with pytest.raises(hypersum.HypersumError, match="manifests"):
        _ = store.day(days).manifest
    with pytest.raises(
        hypersum.HypersumError, match=r"lacks 2027-01-03,2027-01-05.*2027-01-02,2027-01-04: --skip"
    ):
        store.day("2027-01-02..2027-01-05")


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
    cells, vector = links(cells), day.sum(axis=1)
    assert dict(zip(vector.keys(), vector.to_graphblas(compact=True).to_dense(), strict=True)) == sums(
        cells, 1
    )
    assert day.to_arrow().column_names == ["src", "dst", "packets"]
    assert day.sum(axis=1).to_pandas().set_index("address")["value"].to_dict() == sums(cells, 1)
    assert day.hour(5).to_pandas().shape == (0, 3) and day.hour(5).to_scipy().nnz == 0
    rows, columns = day.row_keys(), day.column_keys()
    scipy_form = day.to_scipy(compact=True)
    for i, j, values in [day.to_graphblas(compact=True).to_coo(), (*scipy_form.coords, scipy_form.data)]:
        assert {(rows[a], columns[b]): n for a, b, n in zip(i, j, values, strict=True)} == cells
    for convert in (day.to_scipy, day.to_graphblas):
        with pytest.raises(hypersum.HypersumError, match="IPv6 cells"):
            convert()
    corner = day_of({0: {("255.255.255.255", "0.0.1.2"): 2**40}}).to_scipy()
    assert "INT64" in repr(day_of({0: {("0.0.0.1", "0.0.0.2"): 2**40}}).to_graphblas())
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
    with pytest.raises(hypersum.HypersumError, match="10,000,000 keys"):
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
