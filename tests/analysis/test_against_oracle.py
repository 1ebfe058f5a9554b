"""Every reader equals a plain dictionary, on a folder and on a cluster, with rows that span tiles."""

import io
import json
import os
import signal
from collections import Counter

import pytest
from msgspec.structs import asdict, astuple, replace

from hypersum.analysis.jobs import scan, sweep
from hypersum.analysis.kept.packets import write_packets
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query import diff, listing, stats
from hypersum.analysis.query.distributions import NAMES, distributions
from hypersum.analysis.query.host import host
from hypersum.analysis.query.seen import seen
from hypersum.analysis.query.top import top
from hypersum.analysis.query.verify import verify
from hypersum.analysis.reader import asking
from hypersum.analysis.reader.sites import is_cluster, read_parts
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import ends_of, packed
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import Corrupt
from hypersum.plan import records
from hypersum.plan.stored import Stored
from tests.analysis import oracle
from tests.analysis.oracle import DAYS, SCANNER, SERVER
from tests.analysis.stores import ARP, publish, publish_with_late_files, write_captures
from tests.kept.stale import plan_in_this_process

TRAFFIC = oracle.traffic()
TILE_CELLS = 40
MEASURES = ("fan-out", "fan-in", "src-packets", "dst-packets", "links")


@pytest.fixture(scope="module", params=["folder", "late files", "cluster"])
def source(request, tmp_path_factory, start_module_cluster):
    folder = tmp_path_factory.mktemp("days")
    if request.param == "folder":
        yield open_source(publish(folder, TRAFFIC, TILE_CELLS))
        return
    if request.param == "late files":
        yield (store := open_source(publish_with_late_files(folder, TRAFFIC, TILE_CELLS)))
        (page,) = View.open(store, Selection.parse(DAYS[0])).pages()
        assert any(tile.additions for tile in page.tiles)
        return
    with open_source(start_module_cluster(4, tile_cells=TILE_CELLS).client_file) as cluster:
        for path in write_captures(folder, TRAFFIC).glob("*/*"):
            cluster.upload("tap", path.name, path)
        for day in DAYS:
            cluster.publish(day)
        yield cluster


def cases(source, count, seed):
    # A cluster runs the same scans, several times slower, so it gets a share of the cases.
    for options in oracle.selections(count // 4 if hasattr(source, "upload") else count, seed):
        yield View.open(source, Selection.parse(**options)), oracle.select(TRAFFIC, **options), options


def test_the_scanner_and_the_server_span_tiles(source):
    (page,) = View.open(source, Selection.parse(DAYS[0])).pages()
    rows = Counter(tile.lo[: 1 + (len(tile.lo) - 1) // 2] for tile in page.tiles)
    assert rows[b"\x01" + oracle.address(SCANNER).packed] >= 2
    assert rows[b"\x04" + oracle.address(SERVER).packed] >= 2


def test_a_cluster_reads_a_blob_s_pages_together_and_checks_each(source):
    if not is_cluster(source):
        pytest.skip("a folder reads each page by itself")
    pages = source.manifest(DAYS[0]).tile_lists()
    ((blob, _),) = Counter(page.ref.blob for page in pages).most_common(1)
    pages = [page for page in reversed(pages) if page.ref.blob == blob]
    assert len(pages) > 1
    assert read_parts(source, pages) == list(map(source.part, pages))
    with pytest.raises(Corrupt):
        read_parts(source, [*pages[:-1], replace(pages[-1], digest=bytes(16))])


def test_cells_come_in_order_in_both_orientations(source):
    for view, cells, options in cases(source, 48, seed=1):
        assert oracle.listed(view) == list(cells.items()), options
        flipped = [(ends if ends == ARP else ends[::-1], packets) for ends, packets in cells.items()]
        flipped.sort(key=lambda item: tuple(map(oracle.order, item[0])))
        assert oracle.listed(view, by_destination=True) == flipped, options


def test_totals_and_stats(source):
    for view, cells, options in cases(source, 24, seed=2):
        expected = (sum(cells.values()), len(oracle.addressed(cells)), cells.get(ARP, 0))
        assert astuple(view.totals()) == expected, options
        assert asdict(stats.stats(view)) == oracle.quantities(cells), options


@pytest.mark.parametrize("by", MEASURES)
def test_top_lists_shorter_and_longer_than_the_summaries(source, by):
    whole = View.open(source, Selection.parse(DAYS[0])), oracle.select(TRAFFIC, DAYS[0]), {}
    for view, cells, options in [whole, *cases(source, 8, seed=by)]:
        for n in (3, 101):
            assert list(map(astuple, top(view, by, n))) == oracle.ranking(cells, by)[:n], options


def test_five_distributions(source):
    for view, cells, options in cases(source, 12, seed=4):
        found = distributions(view)
        for name, by in zip(NAMES, ("links", "src-packets", "fan-out", "dst-packets", "fan-in"), strict=True):
            assert [count for *_, count in found[name].bins] == oracle.binned(cells, by), options
            assert found[name].truncated_at in (None, *(e[-1] for e in oracle.ranking(cells, by)[:1]))


@pytest.mark.parametrize("ends", [("src", "dst"), ("src",), ("dst",)])
@pytest.mark.parametrize("slice_cells", [10_000, 0])
def test_seen(source, ends, slice_cells, monkeypatch):
    monkeypatch.setattr("hypersum.analysis.reader.asking.SLICE_CELLS", slice_cells)
    if ends == ("dst",):  # Answers that overfill a reply, scans that must be cut, and a plan in parts.
        monkeypatch.setattr(sweep, "REPLY_BYTES", 300)
        monkeypatch.setattr(scan, "SCAN_CELLS", 30)
        monkeypatch.setattr(asking, "MAX_LISTS", 2)
    places = [*oracle.PLACES, "10.0.0.5-10.0.1.7", "10.0.1.0-10.1.0.7", "172.16.1.0/30", SCANNER]
    for options in {"days": "..".join(DAYS)}, {"days": DAYS[1], "hour": "1-10", "exclude": ["10.0.0.0/24"]}:
        batches = seen(
            View.open(source, Selection.parse(**options)), ends_of(entries(places)), ends, unseen=True
        )
        found = sorted(astuple(sighting) for batch in batches for sighting in batch)
        assert found == sorted(oracle.sighting(TRAFFIC, place, ends, **options) for place in set(places))


def test_rows_are_whole(source):
    for view, cells, options in cases(source, 12, seed=3):
        found = {
            view.selection.rollup.dst.text(packed(address)): (packets, degree)
            for rows in view.rows(by_destination=True)
            for address, packets, degree in zip(rows.addresses, rows.packets, rows.degree, strict=True)
        }
        degrees = dict(oracle.ranking(cells, "fan-in"))
        assert found == {dst: (n, degrees[dst]) for dst, n in oracle.ranking(cells, "dst-packets")}, options


@pytest.mark.parametrize(
    ("address", "options"),
    [
        (SCANNER, {"days": DAYS[0]}),
        (SERVER, {"days": "..".join(DAYS), "hour": "9-10", "min_packets": 3}),
        ("10.0.1.0/24", {"days": DAYS[1], "rollup": "24,48", "exclude": ["10.1.0.0/16"]}),
        ("198.51.100.1", {"days": DAYS[1]}),
    ],
)
def test_host(source, address, options):
    found = host(View.open(source, Selection.parse(**options)), address, 5)
    assert len(found.hours) == (4 if "hour" in options else 24)
    for row in [found.total, *found.hours]:
        period = options | ({"days": row.day, "hour": str(row.hour)} if row.day else {})
        sent, received = (oracle.select(TRAFFIC, **period, **{end: [address]}) for end in ("src", "dst"))
        assert astuple(row)[2:6] == (sum(sent.values()), len(sent), sum(received.values()), len(received))
        if row is found.total:
            assert list(map(astuple, found.top_destinations)) == oracle.ranking(sent, "dst-packets")[:5]
            assert list(map(astuple, found.top_sources)) == oracle.ranking(received, "src-packets")[:5]


def test_a_prefix_is_one_host_whose_peers_stay_whole(source):
    found = host(View.open(source, Selection.parse(DAYS[0])), "10.0.1.0/24", 3)
    sent = oracle.select(TRAFFIC, DAYS[0], src=["10.0.1.0/24"], rollup_src="24")
    received = oracle.select(TRAFFIC, DAYS[0], dst=["10.0.1.0/24"], rollup_dst="24")
    assert astuple(found.total)[2:6] == (sum(sent.values()), len(sent), sum(received.values()), len(received))
    assert list(map(astuple, found.top_sources)) == oracle.ranking(received, "src-packets")[:3]


@pytest.mark.parametrize("only", [{}, {"new": True}, {"gone": True}, {"new": True, "gone": True}])
def test_diff(source, only):
    for _, _, options in cases(source, 8, seed=str(only)):
        views = [View.open(source, Selection.parse(**options | {"days": day})) for day in DAYS]
        now, before = (oracle.select(TRAFFIC, **options | {"days": day, "min_packets": 1}) for day in DAYS)
        expected = []
        for ends in sorted(oracle.addressed(now | before), key=lambda ends: tuple(map(oracle.order, ends))):
            a, b = now.get(ends, 0), before.get(ends, 0)
            wanted = not only or ("new" in only and not b) or ("gone" in only and not a)
            if a != b and wanted and max(a, b) >= options.get("min_packets", 1):
                expected.append((*ends, a, b, a - b))
        batches, rollup = list(listing.compared(diff.changes(*views, **only))), views[0].selection.rollup
        found = json.loads(b"".join(listing.as_json(batches, rollup, "abc")))
        assert [tuple(change.values()) for change in found] == expected, options
        table = b"".join(listing.as_table(batches, rollup, "abc")).decode().splitlines()
        assert [line.split() for line in table[1:]] == [list(map(str, change)) for change in expected]
        largest, matched = diff.largest_changes(*views, 7, **only)
        assert list(map(astuple, largest)) == sorted(expected, key=lambda change: -abs(change[-1]))[:7]
        assert matched == len(expected)


def test_zones_may_overlap_and_the_last_holds_the_rest(source):
    zones = stats.parse_zones(["a=10.0.0.0/16,2001:db8:1::/48", "b=10.0.1.0/24"])
    (found,) = stats.reports([View.open(source, Selection.parse(DAYS[0]))], zones, degrees=False)
    pairs = {pair: part.stats for pair, part in found.zones.items()}
    a, b = ["10.0.0.0/16", "2001:db8:1::/48"], ["10.0.1.0/24"]
    from_a = oracle.select(TRAFFIC, DAYS[0], src=a)
    inside = oracle.select(TRAFFIC, DAYS[0], src=a, dst=a)
    assert len(pairs) == 9
    assert asdict(pairs["a", "b"]) == oracle.quantities(oracle.select(TRAFFIC, DAYS[0], src=a, dst=b))
    assert asdict(pairs["a", "other"]) == oracle.quantities(dict(from_a.items() - inside.items()))
    assert asdict(pairs["other", "other"]) == oracle.quantities(oracle.select(TRAFFIC, DAYS[0], exclude=a))


@pytest.mark.parametrize(
    ("source", "files"), [("folder", 1), ("late files", 3), ("cluster", 1)], indirect=["source"]
)
def test_a_sound_day_verifies(source, files):
    report = verify(View.open(source, Selection.parse(DAYS[1])), DAYS[1], deep=True)
    assert report.problems == []
    assert report.packets == sum(oracle.select(TRAFFIC, DAYS[1]).values())
    assert report.recounted == report.receipts == files * len(oracle.HOURS)


@pytest.mark.parametrize("source", ["folder", "cluster"], indirect=True)
def test_packets_are_read_from_the_one_capture_that_has_them(source):
    options = {"days": DAYS[0], "src": [SCANNER], "dst": ["172.16.0.0/16"], "hour": "9"}
    evidence = write_packets(View.open(source, Selection.parse(**options)), io.BytesIO())
    assert (evidence.chosen, len(evidence.captures)) == (sum(oracle.select(TRAFFIC, **options).values()), 1)


@pytest.mark.parametrize("source", ["cluster"], indirect=True)
@pytest.mark.parametrize("meanwhile", ["sent again", "expired", "lost"])
def test_a_capture_whose_copies_go_after_its_receipt_was_listed(source, monkeypatch, meanwhile):
    first, *others = source.receipts(DAYS[0])
    gone = [replace(stripe, blob=f"{stripe.blob[:-4]}dead") for stripe in first.stored.stripes]
    stale = replace(first, segment=replace(first.segment, stored=Stored(tuple(gone))))
    later = {"sent again": first, "expired": replace(first, segment=first.segment.expired()), "lost": stale}[
        meanwhile
    ]
    view = View.open(source, Selection.parse(DAYS[0]))

    def list_stale_once():
        lists = iter([[stale, *others]])
        monkeypatch.setattr(source, "receipts", lambda _: next(lists, [later, *others]))

    list_stale_once()
    report = verify(view, DAYS[0], deep=True)
    assert (report.recounted, report.expired, len(report.problems)) == (
        len(others) + (later is first),
        meanwhile == "expired",
        meanwhile == "lost",
    )
    list_stale_once()
    # `packets` goes first to where the snapshot's own list says that a capture is.
    for name in "each_listed", "listed_between":
        listed = getattr(records, name)
        monkeypatch.setattr(
            records, name, lambda *a, listed=listed: [stale if r.id == first.id else r for r in listed(*a)]
        )
    plan_in_this_process(monkeypatch)
    evidence = write_packets(view, io.BytesIO())
    assert evidence.expected - evidence.chosen == (0 if later is first else first.packets)


def test_answers_stay_exact_when_a_holder_is_killed(start_cluster, tmp_path):
    nodes = start_cluster(4, tile_cells=TILE_CELLS)
    traffic = {period: cells for period, cells in TRAFFIC.items() if period[0] == DAYS[0]}
    with open_source(nodes.client_file) as cluster:
        for path in write_captures(tmp_path, traffic).glob("tap/*"):
            cluster.upload("tap", path.name, path)
        cluster.publish(DAYS[0])
        options = {"days": DAYS[0], "hour": "0-10", "rollup": "25,65"}
        view = View.open(cluster, Selection.parse(**options))
        victim = nodes.nodes[-1]
        assert any(
            victim.id in map(cluster.node_of, tile.ref.holders)
            for page in view.pages()
            for tile in page.tiles
        )
        os.kill(victim.pid, signal.SIGKILL)
        assert oracle.listed(view) == list(oracle.select(traffic, **options).items())
        assert verify(view, DAYS[0]).ok
