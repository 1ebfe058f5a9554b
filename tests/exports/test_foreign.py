"""Exports read back as the day that they came from, and so do other tools' matrices."""

import errno
import io
import json
import os
import tarfile
from decimal import Decimal

import numpy as np
import pandas
import pyarrow.parquet
import pytest

import hypersum
from hypersum.analysis.algebra.day import Day
from hypersum.analysis.export import files
from hypersum.analysis.export.files import export
from hypersum.analysis.reader.view import View
from hypersum.errors import HypersumError
from tests.exports.samples import DAY, in_order, view_of
from tests.exports.samples import hypersum as run
from tests.support.exports.old_grb import write_grb_of_0_4_0
from tests.support.exports.sample_day import HOURS, IPV4

graphblas = pytest.importorskip("graphblas")


def challenge_tar(path, windows):
    """As pcap2grb writes it: UINT32, the first octet in the low byte, and no blocks to mark the end."""
    data = io.BytesIO()
    archive = tarfile.open(fileobj=data, mode="w", format=tarfile.USTAR_FORMAT)  # noqa: SIM115
    for n, (src, dst, packets) in enumerate(windows):
        row, column = ([int.from_bytes(bytes(end), "little")] for end in (src, dst))
        matrix = graphblas.Matrix.from_coo(row, column, [packets], "UINT32", nrows=2**32, ncols=2**32)
        member, blob = tarfile.TarInfo(f"{n}.grb"), matrix.ss.serialize("zstd").tobytes()
        member.size = len(blob)
        archive.addfile(member, io.BytesIO(blob))
    path.write_bytes(data.getvalue())
    return path


@pytest.mark.parametrize(
    "options", [{}, {"rollup_src": "24,48", "rollup_dst": "9,64"}, {"hour": "3"}], ids=str
)
@pytest.mark.parametrize("kind", ["csv", "d4m", "parquet", "mtx", "grb"])
def test_every_export_reads_back(tmp_path, kind, options):
    day = Day(view := view_of(HOURS, **options), 10**6)
    export(view, kind, tmp_path / "file")
    found = hypersum.read(tmp_path / "file")
    assert found.equals(day) and (found + day).sum() == 2 * day.sum()


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_an_export_by_the_hour(tmp_path, kind):
    export(view := view_of(HOURS), kind, tmp_path / "file", each="hour")
    table = (pandas.read_csv if kind == "csv" else pandas.read_parquet)(tmp_path / "file")
    assert list(table) == ["src", "dst", "packets", "hour"]
    assert list(table.assign(hour=pandas.to_datetime(table.hour)).itertuples(index=False)) == [
        (*cell, pandas.Timestamp(f"{DAY}T{hour:02}:00Z")) for hour in HOURS for cell in in_order(HOURS[hour])
    ]
    assert hypersum.read(tmp_path / "file").equals(Day(view, 10**6))


def test_parquet_records_its_selection_but_no_real_address_once_anonymized(tmp_path):
    view = view_of(HOURS, hour="0-7", src=["10.0.0.0/8", "::1"], min_packets=2)
    export(view, "parquet", tmp_path / "plain")
    export(view, "parquet", tmp_path / "hidden", key=bytes(32))
    plain, hidden = (pyarrow.parquet.read_metadata(tmp_path / name).metadata for name in ("plain", "hidden"))
    assert (plain[b"hypersum.day"], plain[b"hypersum.version"]) == (DAY.encode(), b"1")
    expected = {"hour": "0-7", "src": ["10.0.0.0/8", "::1"], "min_packets": 2}
    assert json.loads(plain[b"hypersum.selection"]).items() >= expected.items()
    assert json.loads(hidden[b"hypersum.selection"])["src"] == "withheld"


def test_tables_and_matrices_in_memory():
    day = Day(view_of(HOURS), 10**6)
    ipv4 = day["0.0.0.0/0", :]
    assert hypersum.read(day.to_arrow()).equals(day) and hypersum.read((day / 4).to_pandas()).equals(day / 4)
    assert hypersum.read(ipv4.to_graphblas().T).equals(ipv4.T)
    assert hypersum.read([ipv4.to_scipy(), ipv4.to_graphblas()]).equals(2 * ipv4)
    with pytest.raises(MemoryError):
        hypersum.read(day.to_arrow(), max_cells=10)


def test_the_graph_challenge_s_windows_are_added_without_wrapping(tmp_path):
    tar = challenge_tar(tmp_path / "a.tar", [([10, 0, 0, 1], [192, 0, 2, 255], 2**32 - 1)] * 3)
    assert hypersum.read(tmp_path, byte_order="reversed").to_dict() == {
        ("10.0.0.1", "192.0.2.255"): 3 * (2**32 - 1)
    }
    assert hypersum.read(tar, byte_order="numeric").row_keys() == ["1.0.0.10"]
    with pytest.raises(hypersum.HypersumError, match="byte_order"):
        hypersum.read(tar)


def test_what_is_not_a_whole_matrix_is_refused_with_the_cause(tmp_path):
    for kind in "mtx", "grb", "parquet":
        export(view_of(HOURS), kind, tmp_path / kind)
        (tmp_path / f"{kind}.rest.csv").unlink(missing_ok=True)
        (tmp_path / f"cut-{kind}").write_bytes((tmp_path / kind).read_bytes()[:-300])
    for source, cause in [
        *((tmp_path / kind, "rest.csv") for kind in ("mtx", "grb")),
        *((tmp_path / f"cut-{kind}", f"cut-{kind}") for kind in ("mtx", "grb", "parquet")),
        (graphblas.Matrix.from_dense(np.eye(2)), r"2\^32 square"),
        (pandas.DataFrame({"a": [1]}), "needs the columns"),
        (pandas.DataFrame({"src": ["::1"], "dst": ["1.1.1.1"], "value": [1]}), "one family"),
        (pandas.DataFrame({"src": ["1.0.0.0/8", "2.0.0.1"], "dst": "1.1.1.1", "value": 1}), "one length"),
    ]:
        with pytest.raises(hypersum.HypersumError, match=cause):
            hypersum.read(source)


def test_build_names_the_form_of_a_matrix(tmp_path):
    forms = {
        "csv": "CSV",
        "d4m": "D4M",
        "parquet": "Parquet",
        "mtx": "Matrix Market",
        "grb": "GraphBLAS matrix",
    }
    for kind in forms:
        export(view_of(HOURS), kind, tmp_path / kind)
    challenge_tar(tmp_path / "tar", [([1, 1, 1, 1], [2, 2, 2, 2], 1)])
    forms["tar"] = "tar of GraphBLAS"
    done = run("build", *forms, "--out", "store", "--tap", "a", cwd=tmp_path, text=True)
    assert done.returncode == 1
    assert [form for form in forms.values() if f"it is a {form}" not in done.stderr] == []


@pytest.mark.parametrize("kind", ["mtx", "grb"])
def test_a_rest_file_of_another_export_is_never_added(tmp_path, kind):
    for name, options in {"all": {}, "hour": {"hour": "7"}, "ipv4": IPV4}.items():
        export(view_of(HOURS, **options), kind, tmp_path / name)
    for name in "hour", "ipv4":
        (tmp_path / f"{name}.rest.csv").write_bytes((tmp_path / "all.rest.csv").read_bytes())
    assert hypersum.read(tmp_path / "ipv4").equals(Day(view_of(HOURS, **IPV4), 10**6))
    with pytest.raises(hypersum.HypersumError, match="where its own had"):
        hypersum.read(tmp_path / "hour")


def test_a_grb_of_an_earlier_release_has_no_notes_and_is_whole_with_its_rest_named(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "write_grb", write_grb_of_0_4_0)
    export(view := view_of(HOURS), "grb", path := tmp_path / "old")
    with pytest.raises(hypersum.HypersumError, match=r"old\.rest\.csv.*name both"):
        hypersum.read(path)
    day, rest = Day(view, 10**6), tmp_path / "old.rest.csv"
    assert hypersum.read([path, rest]).equals(day) and hypersum.read([rest, path, path]).equals(day * 2)
    tar = challenge_tar(tmp_path / "a.tar", [((10, 0, 0, 2), (10, 9, 9, 8), 5)])
    with pytest.raises(hypersum.HypersumError, match="may be an export"):
        hypersum.read([tar, path, rest], byte_order="reversed")


@pytest.mark.parametrize("kind", ["mtx", "grb"])
def test_the_byte_order_of_other_files_leaves_an_export_alone(tmp_path, kind):
    export(view_of(HOURS, **IPV4), kind, own := tmp_path / "own")
    tar = challenge_tar(tmp_path / "a.tar", [((10, 0, 0, 2), (10, 9, 9, 8), 5)])
    apart = hypersum.read(tar, byte_order="reversed") + hypersum.read(own)
    assert hypersum.read([tar, own], byte_order="reversed").equals(apart)


def test_a_table_without_ipv6_fits_any_length_of_ipv6(tmp_path):
    export(view := view_of(HOURS, rollup="24,48", **IPV4), "csv", tmp_path / "file")
    found, day = hypersum.read(tmp_path / "file"), Day(view, 10**6)
    assert found.equals(day) and day.equals(found) and (found * 2 - day).equals(day)
    ones, links = found.logical(), day.logical()
    assert (ones @ links.T).to_dict() == (links @ ones.T).to_dict() == (links @ links.T).to_dict()
    assert not found.equals(Day(view_of(HOURS, rollup="16,48", **IPV4), 10**6))


def test_a_list_that_is_missing_is_an_error_of_ours(tmp_path):
    with pytest.raises(hypersum.HypersumError, match="missing: No such file"):
        Day(view_of(HOURS), 10**6)[tmp_path / "missing", :]


def test_caveats_outlast_loading_and_parquet(tmp_path, monkeypatch):
    monkeypatch.setattr(View, "caveats", lambda _: ["a tap is missing"])
    export(view := view_of(HOURS), "parquet", tmp_path / "file")
    for array in Day(view, 10**6).load(), hypersum.read(tmp_path / "file"):
        assert (array.T * 2).caveats == ["a tap is missing"]


def test_an_archived_export_is_read_with_its_rest(tmp_path):
    export(view := view_of(HOURS), "grb", tmp_path / "day.grb")
    for name, members in {"both.tar": ["day.grb", "day.grb.rest.csv"], "one.tar": ["day.grb"]}.items():
        with tarfile.open(tmp_path / name, "w") as archive:
            for member in members:
                archive.add(tmp_path / member, f"./out/{member}")
    assert hypersum.read(tmp_path / "both.tar").equals(Day(view, 10**6))
    with pytest.raises(hypersum.HypersumError, match="put that beside it"):
        hypersum.read(tmp_path / "one.tar")


@pytest.mark.parametrize("kind", ["mtx", "grb"])
def test_another_exports_rest_is_refused_though_it_has_as_many_packets(tmp_path, kind):
    export(view := view_of(HOURS), kind, tmp_path / "plain")
    export(view, kind, tmp_path / "hidden", key=bytes(range(32)))
    (tmp_path / "hidden").replace(tmp_path / "plain")
    with pytest.raises(hypersum.HypersumError, match="another export"):
        hypersum.read(tmp_path / "plain")


def test_a_folder_that_cannot_be_listed_is_not_left_out_of_a_sum(tmp_path, monkeypatch):
    def refusing(real):
        def listing(path):
            if os.fspath(path).endswith(shut):
                raise PermissionError(errno.EACCES, "Permission denied", os.fspath(path))
            return real(path)

        return listing

    for name, packets in ("a", 1), ("b/deeper", 2), ("lost+found", 4):
        (tmp_path / name).mkdir(parents=True)
        challenge_tar(tmp_path / name / "0.tar", [((10, 0, 0, 1), (10, 0, 0, 2), packets)])
    for name in "listdir", "scandir":
        monkeypatch.setattr(os, name, refusing(getattr(os, name)))
    shut = "/lost+found"
    assert hypersum.read(tmp_path, byte_order="reversed").sum() == 3
    shut = "/deeper"
    with pytest.raises(HypersumError, match=r"Permission denied.*deeper"):
        hypersum.read(tmp_path, byte_order="reversed")


@pytest.mark.parametrize("name", ["linked", "unmounted", ".snapshot"])
def test_a_folder_that_may_or_may_not_belong_to_a_sum_is_refused(tmp_path, name):
    for folder, packets in ("all/a", 1), ("other", 2):
        (tmp_path / folder).mkdir(parents=True)
        challenge_tar(tmp_path / folder / "0.tar", [((10, 0, 0, 1), (10, 0, 0, 2), packets)])
    (root := tmp_path / "all").joinpath("latest").symlink_to("a")
    (root / ".git").mkdir()
    assert hypersum.read(root, byte_order="reversed").sum() == 1
    if name == ".snapshot":
        (tmp_path / "other").rename(root / name)
    else:
        (root / name).symlink_to(tmp_path / ("other" if name == "linked" else "nothing"))
    with pytest.raises(HypersumError, match=f"{name}.*name the folders"):
        hypersum.read(root, byte_order="reversed")


def test_a_matrix_in_a_folder_counts_once_under_all_its_names(tmp_path):
    challenge_tar(tmp_path / "0.tar", [((10, 0, 0, 1), (10, 0, 0, 2), 1)])
    (tmp_path / "latest.tar").symlink_to("0.tar")
    assert hypersum.read(tmp_path, byte_order="reversed").sum() == 1
    (tmp_path / ".0.tar").write_bytes((tmp_path / "0.tar").read_bytes())
    with pytest.raises(HypersumError, match=r"\.0\.tar is hidden"):
        hypersum.read(tmp_path, byte_order="reversed")


@pytest.mark.parametrize(("group", "cause"), [("NA", "'NA'"), ("null", "'null'"), ("", "empty cell")])
def test_a_groups_name_is_refused_as_what_it_is(tmp_path, group, cause):
    (path := tmp_path / "groups.csv").write_text(f"src,dst,packets\n{group},10.0.0.1,3\n")
    with pytest.raises(hypersum.HypersumError, match=cause):
        hypersum.read(path)


def table_with(packets, src=None):
    return pyarrow.table(
        {"src": src or ["10.0.0.1", "10.0.0.2"], "dst": ["10.0.0.9"] * 2, "packets": packets}
    )


def test_the_decimal_sums_of_sql_are_read_exactly():
    assert hypersum.read(table_with(pyarrow.array([2**60, 1], pyarrow.decimal128(38, 0)))).sum() == 2**60 + 1
    assert hypersum.read(table_with(pyarrow.array([Decimal("0.25"), Decimal(1)]))).sum() == 1.25
    with pytest.raises(HypersumError, match="out of bounds"):
        hypersum.read(table_with(pyarrow.array([2**64, 1], pyarrow.decimal128(38, 0))))


def test_addresses_may_be_categories_of_string_views():
    names = pyarrow.array(["10.0.0.7", "10.0.0.8"], pyarrow.string_view())
    found = hypersum.read(table_with([3, 4], pyarrow.DictionaryArray.from_arrays([1, 0], names)))
    assert (found["10.0.0.8", :].sum(), found["10.0.0.7", :].sum()) == (3, 4)
