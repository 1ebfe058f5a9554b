"""A matrix and its rest are two files, which can come apart."""

import os

import pytest

import hypersum
from hypersum.analysis.export import files
from hypersum.analysis.export.files import export
from hypersum.analysis.export.grb import write_grb
from tests.exports.samples import view_of
from tests.exports.test_foreign import HOURS, IPV4


def total(path):
    """None if it is refused."""
    try:
        return sum(hypersum.read(path).to_dict().values())
    except hypersum.HypersumError:
        return None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J11: two names aren't replaced at once")
def test_the_old_export_or_the_new_can_be_read_whenever_one_is_killed(tmp_path, monkeypatch):
    def watched(call):
        return lambda *args, **more: (call(*args, **more), seen.add(total(out)))[0]

    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    old, seen = total(out), set()
    for name in "rename", "replace", "unlink":
        monkeypatch.setattr(os, name, watched(getattr(os, name)))
    export(view_of(HOURS, hour="7"), "mtx", out)
    assert seen <= {old, total(out)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R24: it has no note that names its rest")
def test_a_grb_of_an_earlier_release_does_not_get_the_rest_of_another_export(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "write_grb", lambda cells, out, name: write_grb(cells, out, lambda: ""))
    export(view_of(HOURS), "grb", tmp_path / "other")
    export(view_of(HOURS, **IPV4), "grb", path := tmp_path / "old")
    own = total(path)
    (tmp_path / "other.rest.csv").rename(tmp_path / "old.rest.csv")
    assert total(path) in (own, None)
