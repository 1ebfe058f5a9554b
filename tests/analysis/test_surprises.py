"""Questions that must not get an empty answer or a traceback."""

import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.shared import addresses
from hypersum.errors import HypersumError
from hypersum.store.folder import Folder
from tests.analysis.stores import publish
from tests.faults.history import Failed
from tests.faults.wire import Wire
from tests.support.analysis.commands import DAY, SMALL, read


@pytest.mark.parametrize("end", ["00:00", "0", f"{DAY}T00:00"])
def test_a_time_that_ends_as_the_day_begins_is_refused(end):
    with pytest.raises(HypersumError, match="24:00"):
        Conditions.parse([DAY], end=end)


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_labels_are_printed_whole_in_an_ascii_locale(tmp_path, options):
    (names := tmp_path / "names").write_text("10.0.0.0/24,Zürich 東京\n", "utf-8")
    line = ["top", DAY, "--labels", names, "--store", publish(tmp_path, SMALL), *options]
    done = subprocess.run(
        [sys.executable, "-m", "hypersum", *line],
        env=os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"},
        capture_output=True,
        check=True,
    )
    assert "Zürich 東京" in done.stdout.decode()


def test_a_snapshot_is_compared_with_its_day_s_publication(tmp_path, monkeypatch):
    store = publish(tmp_path, SMALL)
    publish(tmp_path, {(DAY, 3): {("10.0.0.9", "10.0.0.2"): 5}})

    def manifest(
        self, day, real=Folder.manifest, *, so_far, **_
    ):  # The second version stands for the snapshot.
        return replace(real(self, day, version=2), version=0) if so_far else real(self, day, version=1)

    monkeypatch.setattr(Folder, "manifest", manifest)
    assert [link["change"] for link in read(store, f"diff {DAY} --so-far --against {DAY}")] == [5]
    hours = f"diff {DAY} --so-far --hour 2 --against {DAY} --against-hour 3"
    assert [link["change"] for link in read(store, hours)] == [4, -5]


def test_a_set_that_is_too_long_to_send_is_refused_with_its_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(addresses, "MAX_SENT_BYTES", 64)
    with pytest.raises(HypersumError, match="3 separate IPv6 ranges, and may have 2: use prefixes"):
        read(publish(tmp_path, SMALL), f"query {DAY} --exclude ::1,::3,::5")


def test_lists_that_are_too_long_for_a_node_are_refused_with_the_cause(start_cluster):
    wire = Wire(start_cluster(1).client_file)
    with pytest.raises(Failed, match="lists of addresses are too long"):
        wire.request("POST", "/v1/jobs/drill", b"", size=65 << 20)
