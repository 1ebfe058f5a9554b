"""A catalog of several parts goes through the commands, on real nodes."""

import pytest

from bench.large_catalog import measure
from hypersum.store.parts import PART_BYTES


@pytest.mark.slow
def test_every_record_comes_back_from_the_journal_and_from_a_backup(tmp_path):
    steps = [step for step, *_ in measure(tmp_path / "site", 3 * PART_BYTES, "sqlite", day_count=3)]
    assert steps == ["backup", "restore from the journal", "restore from the backup"]
