"""Gaps, overlaps and drops that can't be worked out stop no publication, and its readers are told."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum import build
from hypersum.periods import start_s
from hypersum.plan.coverage import Coverage
from hypersum.plan.manifest import Gap
from tests.support.analysis.commands import read, run
from tests.support.capture.drops import Writer

DAY = "2026-12-01"


def unstorable(*_):
    return Coverage(gaps={"east": (replace(Gap(0, 1, 1, 1), end_s=2**70),)})


@pytest.mark.parametrize("failure", [ZeroDivisionError, unstorable])
def test_the_day_is_published_and_is_checked_by_the_next_round_that_can(tmp_path, failure):
    def add(hour):
        (path := tmp_path / f"{hour}.pcapng").write_bytes(
            Writer().packets(start_s(DAY) + 3600 * hour, 600).data
        )
        assert not build.build([path], store, jobs=1, tap="east").refused
        found = read(store, f"manifest {DAY}")
        return found["packets"], found["may_be_incomplete"], [one["kind"] for one in found["caveats"]]

    store = tmp_path / "store"
    with patch.object(Coverage, "adding", side_effect=failure):
        assert add(1) == (600, True, ["unchecked"])
        assert "failed to look for gaps" in run(store, f"taps {DAY}").stderr
    assert add(5) == (1200, True, ["gaps"])
