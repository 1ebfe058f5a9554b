"""Every reader of captures, findings and exports, on real processes that fail under load."""

import shutil
import sys
from pathlib import Path

import pytest

from hypersum.console.panels import PANELS
from tests.faults import runs
from tests.faults.analysts import with_analysts
from tests.faults.history import History
from tests.faults.load import Shape
from tests.faults.readers import CAVEAT


def script(episodes, analysts):
    def read_without(*faults):
        ends = [episodes.inject(kind, [machine]) for kind, machine in faults]
        analysts.ask_all()
        for end in ends:
            end()

    first, second, _ = episodes.workers
    episodes.play(lambda: read_without(("kill", episodes.coordinator()), ("pause", first)), "two away")
    episodes.play(lambda: read_without(("empty_disk", first), ("flip_bits", second)), "two bad disks")


@pytest.mark.slow
@pytest.mark.filterwarnings(f"ignore:{CAVEAT}")
def test_analysts_get_the_truth_while_machines_fail(tmp_path):
    if not (shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)):
        pytest.skip("needs etcd")
    shape = Shape(
        readers=1, files_per_s=1, reads_per_s=0.5, day_s=30, spread=1500, large_files=False, live=False
    )
    settings = {"keep_captures_s": 86400}
    assert runs.local(tmp_path, 1, with_analysts(script), shape=shape, nodes=6, settings=settings) == []
    answered = {event["question"] for event in History(tmp_path).answered("analysis")}
    assert answered >= {"drill", "packets", "windows", "one_tap", "hunt", "seen", "mtx", "parquet", "forked"}
    assert answered >= {"taps", *(f"console_{route}" for route in ("days", "filling", "changes", *PANELS))}
