"""A day depends only on which captures it has: not on their order, tap, folder or form."""

import json
import shutil
import subprocess
from collections import Counter
from itertools import permutations

import pytest
from msgspec.structs import replace

from hypersum.analysis.query.verify import verify
from hypersum.analysis.reader import table
from hypersum.analysis.reader.columns import as_links
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from tests.capture import forms
from tests.capture.counting import pairs
from tests.client.commands import Traffic, json_lines, run, write
from tests.support.client.ways import way  # noqa: F401

# ruff: noqa: F811


def test_a_relayed_start_and_the_whole_file_count_once(way, day, tmp_path):
    traffic = Traffic(day, 1000)
    way.deliver(write(tmp_path / "a/s.pcap", traffic.pcap(600)))
    way.deliver(write(tmp_path / "b/s.pcap", traffic.pcap(600)))
    way.deliver(write(tmp_path / "b/l.pcap", traffic.pcap()))
    assert way.cells(day) == traffic.cells()
    assert json.loads(run("manifest", day, "--json", "--store", way.store).out)["taps"] == {
        "a": 600,
        "b": 400,
    }


def test_a_file_that_grows_and_moves_to_another_folder_counts_once(way, day, tmp_path):
    traffic = Traffic(day, 1000)
    way.deliver(path := write(tmp_path / "spool/00.pcap", traffic.pcap(600)))
    assert way.cells(day) == traffic.cells(600)
    path.unlink()
    way.deliver(write(tmp_path / "spool/done/00.pcap", traffic.pcap()))
    assert way.cells(day) == traffic.cells()


@pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")
def test_a_file_saved_again_as_pcapng_is_the_same_capture(way, day, tmp_path):
    traffic = Traffic(day, 1000)
    way.deliver(path := write(tmp_path / "a/l.pcap", traffic.pcap()))
    subprocess.run(["editcap", "-F", "pcapng", path, copy := tmp_path / "a/l.pcapng"], check=True)
    way.deliver(copy)
    assert way.cells(day) == traffic.cells()


@pytest.mark.parametrize("order", [*permutations("SLZ"), "LZ", "ZL"], ids="".join)
def test_a_shared_beginning_is_added_once_in_every_order(way, day, tmp_path, order):
    long, other = Traffic(day, 1000), Traffic(day, 1000, seed=1)
    files = {"S": long.pcap(600), "L": long.pcap(), "Z": forms.pcap(long.packets[:600] + other.packets[600:])}
    for name in order:
        way.deliver(write(tmp_path / f"a/{name}.pcap", files[name]))
    assert way.cells(day) == long.cells() + other.cells() - other.cells(600)
    run("verify", day, "--deep", "--store", way.store)


def test_files_that_only_start_alike_both_count_whole(way, day, tmp_path):
    one, other = Traffic(day), Traffic(day, seed=1)
    way.deliver(write(tmp_path / "a/1.pcap", one.pcap()))
    way.deliver(write(tmp_path / "b/2.pcap", forms.pcap(one.packets[:99] + other.packets[99:])))
    assert way.cells(day) == one.cells() + one.cells(99) + other.cells() - other.cells(99)


def test_files_of_one_tap_that_cover_the_same_time_are_told_of(way, day, tmp_path):
    traffic = Traffic(day, 1000)
    way.deliver(write(tmp_path / "a/whole.pcap", traffic.pcap()))
    way.deliver("--separate", write(tmp_path / "a/part.pcap", forms.pcap(traffic.packets[500:])))
    way.cells(day)
    [manifest] = json_lines(run("manifest", day, "--json", "--store", way.store))
    assert [(one["tap"], one["files"]) for one in manifest["overlaps"]] == [("a", 2)] * len(
        manifest["overlaps"]
    )
    assert manifest["overlaps"] and "a has more files than" in run("taps", day, "--store", way.store).err


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("order", ["a50 b a", "a10 a30 b a", "a10 b30 a b", "a10 b30 b a", "a50 b60 a b"])
def test_each_tap_has_its_own_packets_if_their_files_begin_alike(way, day, tmp_path, order, at_once):
    own = {"a": Traffic(day, 200), "b": Traffic(day, 200, seed=1)}
    own["b"].packets[:50], own["b"].keys[:50] = own["a"].packets[:50], own["a"].keys[:50]
    for name in order.split():
        way.deliver(
            write(tmp_path / name[0] / f"{name}.pcap", own[name[0]].pcap(int(name[1:] or 200))), "--separate"
        )
        if not at_once:
            way.cells(day)
    assert way.cells(day) == own["a"].cells() + own["b"].cells()
    way.deliver(write(tmp_path / "c/c.pcap", Traffic(day, 5, seed=2).pcap()))
    way.cells(day)
    source = open_source(way.store)
    for tap, traffic in own.items():
        view = View.open(source, replace(Selection.parse(day), taps=(tap,)))
        found = Counter({key: n for chunk in view.cells() for key, n in pairs(chunk)})
        assert found == Counter(key[1:] for key in traffic.keys)
        assert sum(source.manifest(day).taps[tap].packets) == 200
        rows = table.rows(view.reading(column="bytes").where(column="packets"), [])
        assert found == Counter({key: n for chunk in rows for key, n in pairs(as_links(chunk, "packets"))})
    assert verify(View.open(source, Selection.parse(day)), day, deep=True).problems == []
