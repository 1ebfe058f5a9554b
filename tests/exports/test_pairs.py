"""A matrix and its rest are two files, which can come apart."""

import os
import tarfile

import pytest

import hypersum
from hypersum.analysis.export import files
from hypersum.analysis.export.files import export
from hypersum.analysis.export.grb import write_grb
from hypersum.store import durable
from tests.exports.samples import view_of
from tests.support.exports.old_grb import write_grb_of_0_4_0
from tests.support.exports.sample_day import HOURS, IPV4

pytest.importorskip("graphblas")


def total(path):
    """None if it is refused."""
    try:
        return sum(hypersum.read(path).to_dict().values())
    except hypersum.HypersumError:
        return None


def test_the_old_export_or_the_new_can_be_read_whenever_one_is_killed(tmp_path, monkeypatch):
    def watched(call):
        return lambda *args, **more: (call(*args, **more), seen.add(total(out)))[0]

    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    old, seen = total(out), set()
    for name in "rename", "replace", "unlink":
        monkeypatch.setattr(os, name, watched(getattr(os, name)))
    export(view_of(HOURS, hour="7"), "mtx", out)
    assert seen <= {old, total(out)}


def addressed(view):
    return view.totals().packets - view.totals().unaddressed


def test_a_pipe_with_the_name_of_the_rest_is_left_alone(tmp_path):
    os.mkfifo(tmp_path / "day.mtx.rest.csv")
    with pytest.raises(hypersum.HypersumError, match="is not a file"):
        export(view_of(HOURS, **IPV4), "mtx", tmp_path / "day.mtx")
    assert [path.is_fifo() for path in tmp_path.iterdir()] == [True]


def states(folder, monkeypatch, action):
    """Return the folder's files as a kill would leave them after each change of a name."""

    def watched(call):
        def run(*args, **more):
            call(*args, **more)
            found.append({path.name: path.read_bytes() for path in folder.iterdir()})

        return run

    found = []
    with monkeypatch.context() as patch:
        for name in "rename", "replace", "unlink":
            patch.setattr(os, name, watched(getattr(os, name)))
        action()
    return found


def lay_out(folder, state):
    for path in list(folder.iterdir()):
        path.unlink()
    for name, data in state.items():
        (folder / name).write_bytes(data)


@pytest.mark.parametrize("first", ["this release", "0.5.0", "0.4.0"])
@pytest.mark.parametrize("second", [{"hour": "7"}, IPV4], ids=str)
def test_an_export_can_be_read_after_two_in_a_row_were_killed(tmp_path, monkeypatch, first, second):
    def older(cells, out, name):
        write_grb(cells, out, lambda: name().partition(" Its SHA")[0])

    def whole():
        """A matrix of 0.4.0 gets its rest only if that is named too."""
        return total(out) or (first == "0.4.0" and total([out, f"{out}.rest.csv"]))

    with monkeypatch.context() as patch:
        if first != "this release":
            patch.setattr(files, "write_grb", older if first == "0.5.0" else write_grb_of_0_4_0)
        export(view_of(HOURS), "grb", out := tmp_path / "day.grb")
    views = view_of(HOURS), view_of(HOURS, **second), view_of(HOURS, hour="0")
    totals = list(map(addressed, views))
    for state in states(tmp_path, monkeypatch, lambda: export(views[1], "grb", out)):
        lay_out(tmp_path, state)
        assert (before := whole()) in totals[:2]
        later = states(tmp_path, monkeypatch, lambda: export(views[2], "grb", out))
        assert sorted(name for name in later[-1] if not name.endswith(".tmp")) == [
            "day.grb",
            "day.grb.rest.csv",
        ]
        for each in later:
            lay_out(tmp_path, each)
            assert whole() in (before, totals[2])


def test_what_a_killed_export_leaves_in_a_folder_is_not_added(tmp_path, monkeypatch):
    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    for state in states(tmp_path, monkeypatch, lambda: export(view_of(HOURS, hour="7"), "mtx", out)):
        lay_out(tmp_path, state)
        assert total(tmp_path.glob("*")) == total(out) > 0
        assert all(total(hidden) is None for hidden in tmp_path.glob(".*"))


def test_an_export_that_is_interrupted_just_after_its_matrix_is_replaced_gets_its_rest(tmp_path, monkeypatch):
    def interrupt(_):
        if out.read_bytes() != old:
            raise KeyboardInterrupt

    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    old = out.read_bytes()
    monkeypatch.setattr(durable, "sync_folder", interrupt)
    with pytest.raises(KeyboardInterrupt):
        export(view := view_of(HOURS, hour="7"), "mtx", out)
    assert total(out) == addressed(view)


@pytest.mark.parametrize("kind", ["mtx", "grb"])
def test_a_rest_that_is_named_beside_its_matrix_counts_once(tmp_path, monkeypatch, kind):
    rest = export(view_of(HOURS), kind, out := tmp_path / f"day.{kind}")
    monkeypatch.chdir(tmp_path)
    for paths in [out, rest], [rest.name, out], tmp_path.glob("*"), *[[rest, tmp_path]] * (kind == "grb"):
        assert total(paths) == total(out)
    assert 0 < total(rest) < total(out) and total([out, out]) == 2 * total(out)


def test_a_grb_of_an_earlier_release_does_not_get_the_rest_of_another_export(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "write_grb", write_grb_of_0_4_0)
    export(view_of(HOURS), "grb", tmp_path / "other")
    export(view_of(HOURS, **IPV4), "grb", path := tmp_path / "old")
    own = total(path)
    (tmp_path / "other.rest.csv").rename(tmp_path / "old.rest.csv")
    with tarfile.open(tmp_path / "both.tar", "w") as archive:
        for name in "old", "old.rest.csv":
            archive.add(tmp_path / name, name.replace("old", "old.grb"))
    assert own and total(path) is total(tmp_path / "both.tar") is None


@pytest.mark.parametrize("format_", ["csv", "mtx"])
def test_a_long_name_of_letters_that_take_several_bytes_can_be_written(tmp_path, format_):
    export(view := view_of(HOURS), format_, out := tmp_path / f"{'日' * 80}.{format_}")
    assert total(out) == addressed(view)
