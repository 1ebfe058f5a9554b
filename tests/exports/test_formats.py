"""Each format, read back by the program that it is meant for."""

import csv
import io
import ipaddress
import random

import duckdb
import numpy as np
import pandas
import pyarrow.parquet
import pytest
import scipy.io

from hypersum.analysis.export import files as exporting
from hypersum.analysis.export import grb as export_grb
from hypersum.analysis.export import text as export_text
from hypersum.analysis.export.files import export
from hypersum.errors import HypersumError, Unavailable
from hypersum.matrix.keys import Section
from hypersum.native import _loops
from tests.exports.samples import in_order, random_cells, spell, view_of
from tests.support.exports.readers import numeric, read_csv, read_grb

CELLS = random_cells(1, 3000)
IPV4 = {ends: n for ends, n in CELLS.items() if "." in ends[0] and ":" not in ends[0]}
FORMATS = ["csv", "parquet", "mtx", "grb", "d4m"]


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    """So that every file has many batches, row groups and blocks."""
    monkeypatch.setattr(exporting, "TEXT_WORDS", 97)
    monkeypatch.setattr(exporting, "GROUP_WORDS", 131)
    monkeypatch.setattr(export_grb, "BLOCK_BYTES", 700)


@pytest.fixture(scope="module")
def view():
    return view_of({3: CELLS})


def read_mtx(path):
    matrix = scipy.io.mmread(path, spmatrix=False)
    assert matrix.shape == (2**32, 2**32)
    return numeric(matrix.row, matrix.col, matrix.data)


def test_csv_is_every_cell_in_order(view, tmp_path):
    assert export(view, "csv", tmp_path / "x") is None
    assert read_csv(tmp_path / "x") == in_order(CELLS)


def test_every_pattern_of_zero_groups_gets_its_short_form(tmp_path):
    rng = random.Random(2)
    groups = [
        [rng.choice([1, 0xAB, 0xF00, 0xFFFF]) * (pattern >> bit & 1) for bit in range(8)]
        for pattern in list(range(256)) * 4
    ]
    addresses = {spell(b"".join(group.to_bytes(2) for group in each)) for each in groups}
    cells = {(address, "::ffff:192.0.2.1"): 1 for address in addresses}
    export(view_of({0: cells}), "csv", tmp_path / "x")
    assert read_csv(tmp_path / "x") == in_order(cells)


def test_numbers_of_every_length():
    numbers = [0, 2**64 - 1, *(10**power + step for power in range(20) for step in (-1, 0, 1))]
    for end in range(1, len(numbers) + 1):
        chosen = sorted(numbers)[:end]
        assert export_text.to_list(export_text.numbers(np.array(chosen, np.uint64))) == list(map(str, chosen))


@pytest.mark.parametrize(("words", "room", "rows"), [(4, 31, 2), (4, 32, 3), (4, 32, 0)])
def test_the_native_loop_refuses_buffers_that_do_not_match(words, room, rows):
    with pytest.raises(ValueError, match="don't match"):
        _loops.squeeze(np.ones(words, np.uint64), np.empty(room, np.uint8), np.empty(rows, np.int32))


def test_parquet_in_duckdb_and_pandas(view, tmp_path):
    export(view, "parquet", path := tmp_path / "x.parquet")
    assert pyarrow.parquet.read_metadata(path).num_row_groups > 15  # Thrift's longer form of a list.
    assert duckdb.read_parquet(str(path)).fetchall() == in_order(CELLS)
    assert list(pandas.read_parquet(path).itertuples(index=False)) == in_order(CELLS)
    # This one goes by each row group's statistics.
    large = duckdb.read_parquet(str(path)).filter(f"packets > {2**40}").fetchall()
    assert large == [row for row in in_order(CELLS) if row[2] > 2**40] != []


@pytest.mark.parametrize(("kind", "read"), [("mtx", read_mtx), ("grb", read_grb)])
def test_ipv4_formats_put_the_other_cells_beside_them(view, tmp_path, kind, read):
    rest = export(view, kind, tmp_path / "x")
    assert read(tmp_path / "x") == in_order(IPV4)
    assert max(IPV4.values()) > 2**32
    assert read_csv(rest) == in_order({ends: n for ends, n in CELLS.items() if ends not in IPV4})

    assert export(view_of({3: IPV4}), kind, tmp_path / "x") is None
    assert [path.name for path in tmp_path.iterdir()] == ["x"]


@pytest.mark.parametrize("kind", ["mtx", "grb"])
def test_a_stream_that_would_lose_cells_is_refused(view, kind, capsysbinary):
    with pytest.raises(HypersumError, match=r"IPv6 or unaddressed.*--src 0\.0\.0\.0/0"):
        export(view, kind, None)
    assert capsysbinary.readouterr().out == b""


@pytest.mark.parametrize("kind", FORMATS)
def test_standard_output_gets_the_same_bytes(tmp_path, kind, capsysbinary):
    view = view_of({3: CELLS}, src=["0.0.0.0/0"])
    export(view, kind, tmp_path / "x")
    export(view, kind, None)
    assert capsysbinary.readouterr().out == (tmp_path / "x").read_bytes()


def test_d4m_keys_sort_as_text_in_address_order(view, tmp_path):
    def plain(key):
        if ":" in key:
            return spell(ipaddress.ip_address(key).packed)
        return ".".join(str(int(octet)) for octet in key.split(".")) if "." in key else key

    export(view, "d4m", tmp_path / "x")
    rows = list(csv.reader(io.StringIO((tmp_path / "x").read_text())))
    assert [(plain(src), plain(dst), int(n)) for src, dst, n in rows] == in_order(CELLS)
    for mark in ".:":
        family = [row[:2] for row in rows if mark in row[0]]
        assert family == sorted(family)


def test_d4m_reads_its_triples(tmp_path):
    d4m = pytest.importorskip("D4M.assoc", reason="D4M.py isn't on PyPI: put a clone on PYTHONPATH")
    cells = {("9.0.0.1", "10.0.0.2"): 5, ("10.0.0.1", "10.0.0.2"): 2**33, ("100.0.0.1", "1.1.1.1"): 7}
    export(view_of({0: cells | {("::1", "::2"): 3, ("unaddressed", "truncated"): 1}}), "d4m", tmp_path / "x")
    rows, columns, packets = d4m.readcsvtotriples(str(tmp_path / "x"), triples=True)
    array = d4m.Assoc(rows, columns, list(map(int, packets)))
    assert array.sum() == 2**33 + 16
    assert array["009.000.000.000,:,010.255.255.255,", :].sum() == 2**33 + 5


def test_an_empty_selection_makes_valid_files(tmp_path):
    view = view_of({3: CELLS}, hour="4")
    for kind in FORMATS:
        export(view, kind, tmp_path / kind)
    assert read_csv(tmp_path / "csv") == read_mtx(tmp_path / "mtx") == read_grb(tmp_path / "grb") == []
    assert duckdb.read_parquet(str(tmp_path / "parquet")).fetchall() == []
    assert list(pandas.read_parquet(tmp_path / "parquet")) == ["src", "dst", "packets"]
    assert (tmp_path / "d4m").read_bytes() == b""


def test_rolled_up_keys_are_prefixes(tmp_path):
    cells = {("10.1.2.3", "10.9.9.9"): 2, ("10.1.7.7", "10.9.0.1"): 3, ("2001:db8::1", "::1"): 4}
    export(view_of({0: cells}, rollup="16,32"), "csv", tmp_path / "x")
    assert read_csv(tmp_path / "x") == [("10.1.0.0/16", "10.9.0.0/16", 5), ("2001:db8::/32", "::/32", 4)]


@pytest.mark.parametrize("kind", FORMATS)
def test_a_failure_leaves_the_old_file_and_nothing_else(tmp_path, kind, monkeypatch):
    view = view_of({3: CELLS})
    stream = view.cells

    def fail_late(_):
        for cells in stream():
            if cells.section == Section.SRC6:
                raise Unavailable("the node has gone")
            yield cells

    (tmp_path / "x").write_text("old")
    monkeypatch.setattr(type(view), "cells", fail_late)
    with pytest.raises(Unavailable):
        export(view, kind, tmp_path / "x")
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"x": "old"}
