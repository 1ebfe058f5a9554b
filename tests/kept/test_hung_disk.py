"""A node whose disk hangs costs a reader of kept captures only time."""

import os
from pathlib import Path

import pytest

from tests.kept.conftest import fill
from tests.kept.traffic import DAY
from tests.support.analysis.commands import run


@pytest.mark.slow
def test_a_tap_is_added_up_without_the_node_whose_disk_hangs(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "cluster/hanging"), prepend=os.pathsep)
    store = fill(nodes := start_cluster(6), tmp_path / "in")
    lines = [f"query {DAY} --tap east --json", f"packets {DAY} --out -", f"drill {DAY} --by src,sport --json"]
    expected = [run(store, line).stdout_bytes for line in lines]
    (hang := Path(nodes.nodes[-1].dir, "hang")).touch()
    try:
        assert [run(store, line).stdout_bytes for line in lines] == expected
    finally:
        hang.unlink()
