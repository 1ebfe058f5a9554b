"""Scans stay within their bounds, read little for narrow selections, and distrust their requests."""

import gc
import os
import random
import signal
import weakref
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.jobs import requests, scan, scan_slices, scanning, summaries
from hypersum.analysis.jobs.reductions import Compare, Histogram, Summarize, Tabulate, Take, Tally
from hypersum.analysis.jobs.requests import run_job
from hypersum.analysis.jobs.scan import Recipe, Scan
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.query.distributions import fitted
from hypersum.analysis.query.host import host
from hypersum.analysis.query.stats import stats
from hypersum.analysis.query.top import top
from hypersum.analysis.reader import asking
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.rows import look_up
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.cells import Cells, add, concatenate, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode
from hypersum.plan.stored import Ref
from tests.analysis.stores import Memory, ipv4_cells, publish

DAY = "2027-01-04"
WHOLE = ((b"\x01", b"\x02"),)
REFS = ((Ref("0", (), 0, 0),),)


@pytest.fixture(scope="module")
def hours():
    rng = np.random.default_rng(0)
    return {
        hour: [ipv4_cells(rng.integers(0, 600, 60_000), rng.integers(0, 4000, 60_000), 2**32 + hour)]
        for hour in range(4)
    }


def view_of(store, **options):
    return View.open(store, Selection.parse(DAY, **options))


def assert_same(view, expected):
    found = concatenate(list(view.cells()))
    assert np.array_equal(found.keys, expected.keys)
    assert np.array_equal(found.counts, expected.counts)


@pytest.mark.parametrize("bits", [32, 31, 23])
def test_a_scan_that_is_too_large_is_split_and_stays_exact(hours, monkeypatch, bits):
    store, sizes = Memory().publish(DAY, hours), []
    monkeypatch.setattr(scan, "SCAN_CELLS", 20_000)
    monkeypatch.setattr(
        scan_slices, "concatenate", lambda parts: sizes.append(sum(map(len, parts))) or concatenate(parts)
    )
    total, mask = add([hours[hour][0] for hour in range(3)]), (2**32 - 2 ** (32 - bits)) * (2**32 + 1)
    expected = count_keys(Section.SRC4, total.keys & np.uint64(mask), total.counts)
    assert_same(view_of(store, hour="0-2", rollup=str(bits)), expected)
    assert store.scans > 5
    assert max(sizes) <= 20_000 + 3 * 8192


def test_a_scan_lets_go_of_its_slices_without_waiting_for_the_garbage_collector():
    """It seldom runs in a long export, whose memory would grow by every slice that was read."""

    class Slice(bytearray):
        pass

    cells, fetched = ipv4_cells(np.arange(9), np.arange(9), 1), []

    def fetch(wanted):
        slices = [Slice(encode([cells])) for _ in wanted]
        fetched.extend(map(weakref.ref, slices))
        return slices

    gc.disable()
    try:
        assert scanning.evaluate(Recipe(Section.SRC4, Take(), min_packets=0), Scan(WHOLE, REFS), fetch).found
        assert [kept() for kept in fetched] == [None]
    finally:
        gc.enable()


def test_counts_above_32_bits(hours):
    found = stats(view_of(Memory().publish(DAY, hours), hour="1-3"))
    assert found.n_packets == 60_000 * (3 * 2**32 + 6)


def test_whole_periods_read_no_tile_and_a_row_or_column_reads_one(hours):
    store = Memory(tile_cells=20_000).publish(DAY, hours)
    for view in view_of(store), view_of(store, hour="2"), view_of(store, src=["0.0.0.0/0"]):
        assert view.totals().packets == stats(view).n_packets
        assert top(view, "fan-in", 100)
    assert store.scans == 0
    for end in "src", "dst":
        store.scans = 0
        assert list(view_of(store, **{end: ["0.0.0.9"]}).cells())
        assert store.scans == 1


def test_a_column_too_large_to_turn_round_is_read_by_rows(hours, monkeypatch):
    store, total = Memory(tile_cells=20_000).publish(DAY, hours), add([cells for (cells,) in hours.values()])
    monkeypatch.setattr(asking, "GATHER_CELLS", 12_000)
    assert_same(view_of(store, dst=["0.0.0.0/24"]), total[total.keys[:, 0] & np.uint64(2**32 - 1) < 256])


def test_host_is_the_same_when_its_scans_must_be_cut(hours, monkeypatch):
    store = Memory().publish(DAY, hours)
    view, address = view_of(store, rollup="24"), "0.0.1.9"
    expected, scans = host(view, address), store.scans
    assert expected.total.sent == sum(int(c.counts[c.keys[:, 0] >> 40 == 1].sum()) for (c,) in hours.values())
    monkeypatch.setattr(scan, "SCAN_CELLS", 40_000)
    assert host(view, address) == expected
    assert store.scans > 2 * scans


@pytest.mark.parametrize(("section", "bits"), [(1, 32), (1, 31), (1, 0), (2, 128), (2, 127), (2, 48), (2, 0)])
def test_prefixes_are_looked_up_to_the_ends_of_the_key_space(section, bits):
    section, rng = Section(section), np.random.default_rng(bits)
    width, words = 8 * section.address_size, section.words
    ends = [0, 1, 2, 2 ** (width // 2), 2 ** (width - 1), 2**width - 2, 2**width - 1]

    def array(numbers, words):
        return np.frombuffer(b"".join(n.to_bytes(8 * words) for n in numbers), ">u8").astype(np.uint64)

    links = [(row, column) for row in ends for column in ends]
    hours = [{ends: int(rng.integers(1, 2**40)) for ends in links if rng.random() < p} for p in (1, 0.1, 0)]
    layers = [
        Cells(
            section,
            array((row << width | column for row, column in hour), words).reshape(-1, words),
            np.array(list(hour.values()), np.uint64),
        )
        for hour in hours
    ]
    spare = width - bits
    prefixes = sorted({address >> spare << spare for address in [*ends, 5]})
    found = look_up(array(prefixes, max(words // 2, 1)).reshape(len(prefixes), -1), bits, layers)
    inside = [
        [[n for (row, _), n in hour.items() if row >> spare == prefix >> spare] for hour in hours]
        for prefix in prefixes
    ]
    assert found.packets.tolist() == [list(map(sum, row)) for row in inside]
    assert found.degree.tolist() == [list(map(len, row)) for row in inside]


def test_a_long_list_of_sources(hours):
    store, total = Memory(tile_cells=50_000).publish(DAY, hours), add([cells for (cells,) in hours.values()])
    view = view_of(store, src=[f"0.0.{n >> 8}.{n & 255}" for n in range(0, 600, 2)])
    assert_same(view, total[total.keys[:, 0] >> np.uint64(32) & np.uint64(1) == 0])


def test_a_small_tile_is_sliced_once_for_a_short_list(hours, monkeypatch):
    store, total = Memory().publish(DAY, hours), add([cells for (cells,) in hours.values()])
    reads, read = [], store.slice
    store.slice = lambda *asked: reads.append(asked) or read(*asked)
    view = view_of(store, src=[f"0.0.{n >> 8}.{n & 255}" for n in range(0, 600, 20)])
    assert_same(view, total[(total.keys[:, 0] >> 32) % 20 == 0])
    assert len(reads) == 1
    monkeypatch.setattr(scan, "SCAN_CELLS", 4000)  # Several cuts then fall in one gap.
    monkeypatch.setattr(scan_slices, "SLICE_BYTES", 2**30)
    assert_same(view_of(store, src=["0.0.0.0", "0.0.2.0"]), total[(total.keys[:, 0] >> 32) % 512 == 0])


def test_a_scan_of_small_tiles_may_be_cut_between_the_rows_of_a_short_list(hours, monkeypatch):
    store, total = Memory().publish(DAY, hours), add([hours[hour][0] for hour in range(3)])
    monkeypatch.setattr(scan, "SCAN_CELLS", 20_000)
    monkeypatch.setattr(scan_slices, "SLICE_BYTES", 10**7)
    view = view_of(store, hour="0-2", src=["0.0.0.0", "0.0.2.0"])
    assert_same(view, total[(total.keys[:, 0] >> 32) % 512 == 0])


def pack(spans, layers, reduction, *rest, times=1):
    return Scans(Recipe(Section.SRC4, reduction, *rest), (Scan(spans, layers),) * times).encoded()


def answer(request, slicer, node=""):
    (site := Here(SimpleNamespace(slice=slicer))).me = node
    return run_job(request, site)


@pytest.mark.parametrize(
    "request_",
    [
        b"",
        msgspec.msgpack.encode({"type": "Run", "code": "print(1)"}),
        pack((), REFS, Take()),
        pack(((b"", b"\xff"),), REFS, Take()),
        pack(WHOLE * 2, REFS, Take()),
        pack(WHOLE, (REFS[0] * (scan.MAX_SLICES * scan.MAX_LAYERS + 1),), Take()),
        pack(WHOLE, REFS, Take(10**9)),
        pack(WHOLE, REFS, Take(), times=scan.MAX_SCANS + 1),
        pack(WHOLE, REFS, Survey(Addresses(), 0)),
    ],
    ids=range(9),
)
def test_a_bad_request_is_refused_before_anything_is_read(request_):
    with pytest.raises(HypersumError):
        answer(request_, lambda *_: pytest.fail("a tile was read"))


def test_a_damaged_request_gets_an_answer_or_a_refusal():
    tile = Memory().publish(DAY, {0: [ipv4_cells(np.arange(50) // 3, np.arange(50), 5)]})
    reductions = [
        Take(5),
        Summarize(),
        Tally(3),
        Tabulate(),
        Compare(),
        Survey(Addresses()),
    ]
    chosen, rng, answered = Selection.parse(DAY, dst=["0.0.0.0/27"], rollup="31"), random.Random(0), 0
    for _ in range(3000):
        reduction = rng.choice(reductions)
        layers = REFS * (24 if isinstance(reduction, Survey) and rng.random() < 0.2 else 2)
        request = bytearray(pack(WHOLE, layers, reduction, chosen.filter, chosen.rollup))
        request[rng.randrange(len(request))] = rng.choice([0, 1, 2, 0x7F, 0xFF, rng.randrange(256)])
        try:
            answered += bool(answer(bytes(request), lambda _, lo, hi: tile.slice(REFS[0][0], lo, hi)))
        except HypersumError:
            continue
    assert 100 < answered < 2900


@pytest.mark.parametrize(("alpha", "delta"), [(1.5, -0.5), (2.0, 0.0), (2.3, 4.0), (1.2, 30.0)])
def test_the_fit_recovers_a_known_law(alpha, delta):
    chances = (np.arange(1, 2**16) + delta) ** -alpha
    pooled = np.add.reduceat(chances / chances.sum(), 2 ** np.arange(16) - 1)
    counts = np.random.default_rng(1).multinomial(10**7, pooled).tolist()
    found = fitted(Histogram(tuple(counts), 2**16 - 1))
    assert (found.alpha, found.delta) == (
        pytest.approx(alpha, abs=0.01),
        pytest.approx(delta, abs=0.02, rel=0.02),
    )
    assert (found.truncated_at, found.expected[:4]) == (2**16 - 1, pytest.approx(counts[:4], rel=0.02))
    assert found.ks < 0.001
    counts[8] += 10**7  # No such law has a hump.
    humped = fitted(Histogram(tuple(counts), 2**16 - 1))
    assert humped.ks > 0.1 and humped.log_error > 2 * found.log_error


def test_a_node_remembers_costly_scans_within_its_bound_and_never_a_check(hours, monkeypatch):
    store, reads = Memory().publish(DAY, hours), []
    monkeypatch.setattr(requests, "REMEMBER_CPU_S", 0)
    monkeypatch.setattr(requests, "_answers", Recent(20_000))

    def reads_for(request):
        reads.clear()
        on_a_node = answer(request, lambda *asked: reads.append(asked) or store.slice(*asked), node="0")
        assert on_a_node == answer(request, store.slice)
        return len(reads)

    asked = [pack(((b"\x01", b"\x01\0\0\0" + bytes([n])),), REFS, Take(1)) for n in range(99)]
    assert [reads_for(request) for request in (*asked, asked[-1], asked[0])] == [1] * 99 + [0, 1]
    monkeypatch.setattr(requests, "_answers", Recent(2**30))
    check = summaries.Check(view_of(store).pages()[0].tiles[0], {}).encoded()
    assert [reads_for(check), reads_for(check)] == [1, 1]


def test_a_folder_s_workers_give_the_same_answers_and_errors(tmp_path):
    source = open_source(publish(tmp_path, {(DAY, 1): {("10.0.0.1", "10.0.0.2"): 3}}))
    view = view_of(source, min_packets=2)
    alone = stats(view)
    with source._here:  # As if another scan were running.
        assert stats(view) == alone
        assert alone.n_packets == 3
        for worker in source._idle:
            os.kill(worker.pid, signal.SIGKILL)
        with pytest.raises(HypersumError, match="a worker process ended"):
            stats(view)
        source._idle.clear()
        (tmp_path / "store/blobs" / view.pages()[0].tiles[0].ref.blob).unlink()
        with pytest.raises(NotFound):
            stats(view)
