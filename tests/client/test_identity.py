"""Each packet counts once, however its file is delivered: through `build` and through a cluster."""

import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.periods import day_of, start_s
from tests.capture.counting import count
from tests.capture.forms import COMPRESSORS, bulk, bulk_cells
from tests.client.commands import Traffic, json_lines, run, write
from tests.support.capture import public
from tests.support.client.ways import ByBuild, ByCluster, way  # noqa: F401


def test_resent_renamed_and_recompressed_copies_count_once(way, day, tmp_path):  # noqa: F811
    traffic = Traffic(day)
    way.deliver(write(tmp_path / "east/a.pcap", traffic.pcap()))
    for name, compress in COMPRESSORS.items():
        write(tmp_path / f"east/{name}.pcap", compress(traffic.pcap()))
    way.deliver(
        tmp_path / "east", write(tmp_path / "west/b", traffic.pcap()), "-", "--tap", "x", stdin=traffic.pcap()
    )
    assert way.cells(day) == traffic.cells()
    assert len(open_source(way.store).receipts(day)) == 1


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 0, 1), (1, 2, 0), "together", "at once"], ids=str)
def test_a_growing_file_counts_once(way, day, tmp_path, order):  # noqa: F811
    traffic = Traffic(day)
    versions = [traffic.pcap(100), traffic.pcap(201)[:-5], COMPRESSORS["gzip"](traffic.pcap())]
    paths = [write(tmp_path / f"east/{i}.pcap", version) for i, version in enumerate(versions)]
    if order == "together":
        way.deliver(*paths)
    elif order == "at once":
        with ThreadPoolExecutor() as pool:
            list(pool.map(way.deliver, paths))
    else:
        for index in order:
            way.deliver(paths[index])
    assert way.cells(day) == traffic.cells()


def test_a_name_that_grows_and_is_then_reused(way, day, tmp_path):  # noqa: F811
    first, second = Traffic(day), Traffic(day, seed=1)
    for data in (first.pcap(120), first.pcap(), second.pcap()):
        way.deliver(write(tmp_path / "east/now.pcap", data))
    assert way.cells(day) == first.cells() + second.cells()


def test_files_that_merely_start_alike_both_count(way, day, tmp_path):  # noqa: F811
    first, second = Traffic(day), Traffic(day, 400, seed=1)
    second.packets[:10], second.keys[:10] = first.packets[:10], first.keys[:10]
    way.deliver(write(tmp_path / "east/a.pcap", first.pcap()), write(tmp_path / "east/b.pcap", second.pcap()))
    assert way.cells(day) == first.cells() + second.cells()


def test_a_late_file_makes_a_new_version_and_the_old_one_stays(way, day, tmp_path):  # noqa: F811
    first, late = Traffic(day), Traffic(day, 50, seed=1)
    way.deliver(write(tmp_path / "east/a.pcap", first.pcap()))
    assert way.cells(day) == first.cells()
    way.deliver(write(tmp_path / "west/a.pcap", late.pcap()))
    assert way.cells(day) == first.cells() + late.cells()
    source = open_source(way.store)
    assert (source.manifest(day).version, source.manifest(day, version=1).cutoff) == (2, 1)


def test_each_odd_file_is_named_and_the_rest_are_counted(way, day, tmp_path):  # noqa: F811
    good, cut, bad = Traffic(day), Traffic(day, seed=1), Traffic(day, seed=2)
    files = {
        "good [b]é #?%.pcap": good.pcap(),
        "cut\n\x1b[2J\udcff.pcap": cut.pcap()[:-3],
        "bad.pcap": bad.corrupt(),
        "empty.pcap": b"",
        "notes.txt": b"hello\n",
        ".hidden.pcap": bad.pcap(),
    }
    for name, data in files.items():
        write(tmp_path / "east" / name, data)
    done = way.deliver_despite_refusals(tmp_path / "east")
    assert way.cells(day) == good.cells() + cut.cells(299)
    for words in (
        "bad.pcap: offset",
        "notes.txt: skipped",
        ".hidden.pcap: skipped",
        "cut short",
        "ethertype-0x0806",
    ):
        assert words in done.err
    assert "\x1b" not in done.err + done.out


def test_status_names_each_window_across_hours_and_days(way, day, tmp_path):  # noqa: F811
    midnight_s = start_s(day) + 86400
    seconds = [midnight_s - 4000] * 150_000 + [midnight_s - 1] * 100_000 + [midnight_s] * 100_001
    sources = [7] * len(seconds)
    way.deliver(write(tmp_path / "east/a.pcap", bulk(seconds[:120_000], sources[:120_000])))
    way.deliver(write(tmp_path / "east/a.pcap", bulk(seconds, sources)))
    next_day = day_of(midnight_s // 3600)
    assert way.cells(day) + way.cells(next_day) == bulk_cells(seconds, sources)
    (report,) = json_lines(run("--store", way.store, "status", day, "--windows", "--json"))
    assert [
        (r["packets"], r["hours"], r["skipped_packets"], r["other_days"]) for r in report["receipts"]
    ] == [
        (120_000, {"22": [[0, 2]]}, 0, []),
        (130_000, {"22": [[1, 2]], "23": [[1, 3]]}, 120_000, [next_day]),
    ]
    assert (report["included_packets"], report["pending_packets"]) == (250_000, 0)
    assert "00h:2-3" in run("status", next_day, "--windows", "--store", way.store).out


@pytest.mark.skipif(not public.CAPTURES, reason="HYPERSUM_CAPTURES is not set")
@pytest.mark.parametrize("kind", ["build", "cluster"])
def test_public_captures_match_tshark(kind, start_cluster, tmp_path):
    way = ByBuild(tmp_path) if kind == "build" else ByCluster(start_cluster(6))  # noqa: F811
    # These have all the packets of erf-ethernet.erf, or its first five, in other forms. So they add nothing.
    copies = {"erf-in-pcap.pcap", "erf-provenance.erf", "xz.erf.xz"}
    for path in public.CAPTURES:
        write(tmp_path / "taps" / path.name / path.name, path.read_bytes())
    # Several have the same packets under another number for their link, or in another byte order.
    done = way.deliver_despite_refusals(tmp_path / "taps", "--separate")
    assert set(re.findall(r"^hypersum: \S*/taps/([^/]+)/", done.err, re.MULTILINE)) == public.REFUSED.keys()
    expected = Counter()
    for path in public.READABLE:
        with path.open("rb") as file:
            cells = count(file).cells
        public.check(path, cells)
        expected += Counter() if path.name in copies else cells
    days = {day_of(hour) for hour, _, _ in expected}
    assert sum(map(way.cells, days), Counter()) == expected
