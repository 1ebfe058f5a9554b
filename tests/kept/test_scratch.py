"""Scratch that is damaged, lost or can't be written costs only time."""

import shutil
from itertools import count
from pathlib import Path

import pytest

from hypersum.analysis.kept import drill, jobs, packets, resuming, windows
from hypersum.analysis.reader.sites import Here
from hypersum.errors import NotFound, Unavailable
from tests.kept.conftest import fill
from tests.kept.traffic import DAY
from tests.support.analysis.commands import run

LINES = [
    f"drill {DAY} --by src,dst,sport,minute --json",
    f"packets {DAY} --out -",
    f"stats {DAY} --window 4,8 --json",
]


@pytest.mark.parametrize("fault", ["damaged", "lost"])
@pytest.mark.parametrize("line", LINES)
def test_an_answer_goes_on_when_its_scratch_is_damaged_or_lost(folder, monkeypatch, line, fault):
    def read(site, ref):
        data = sound(site, ref)
        if next(reads) != spoiled:
            return data
        if fault == "lost":
            raise NotFound("its node has restarted")
        return data[:-20] + bytes([data[-20] ^ 1]) + data[-19:]

    monkeypatch.setattr(jobs, "INLINE_BYTES", 0)
    monkeypatch.setattr(packets, "RUN_BYTES", 20_000)
    monkeypatch.setattr(drill, "BATCH_ROWS", 500)
    monkeypatch.setattr(windows, "SPAN_BLOCKS", 1)
    sound, reads, spoiled = Here.read, count(), None
    monkeypatch.setattr(Here, "read", read)
    expected, total = run(folder, line).stdout_bytes, next(reads)
    for spoiled in 0, total // 2, total - 1:  # noqa: B007
        reads = count()
        assert run(folder, line).stdout_bytes == expected and next(reads) > total


def test_scratch_that_is_always_lost_ends_the_command():
    def fetch(_):
        yield [1, 2]
        raise NotFound("it is gone")

    given = []
    with pytest.raises(Unavailable, match="keeps being lost"):
        given.extend(resuming.resumed(None, lambda: None, fetch))
    assert given == [[1, 2]]


@pytest.mark.usefixtures("older_days")
def test_others_do_the_jobs_of_a_node_that_can_not_write(start_cluster, tmp_path):
    """The other three can hold the journal, once these two have found that they can't write."""
    store = fill(nodes := start_cluster(5), tmp_path / "in")
    lines = [*LINES, f"query {DAY} --tap east --json"]
    expected = [run(store, line).stdout_bytes for line in lines]
    for node in nodes.nodes[3:]:
        shutil.rmtree(scratch := Path(node.dir, "blobs/scratch"), ignore_errors=True)
        scratch.symlink_to("/proc/self")  # Not even root can make a file there.
    assert [run(store, line).stdout_bytes for line in lines] == expected
