"""Which etcd may take over a member's folder, and that a folder which can't be read is not a new one."""

import asyncio
import contextlib

import pytest

from hypersum.errors import HypersumError
from hypersum.etcd import folder, onlooker, process
from hypersum.etcd.gate import Progress
from hypersum.store.blobs import Blobs
from tests.support.permissions import unreadable

VERSIONS = [
    (3, 4, 23),
    (3, 5, 16),
    (3, 5, 26),
    (3, 6, 0),
    (3, 6, 11),
    (3, 7, 0),
    (3, 7, 2),
    (3, 8, 0),
    (4, 0, 0),
]


@pytest.mark.parametrize(
    ("last", "series"),
    [
        ((), "3.4 3.5 3.6"),
        ((3, 4, 23), "3.4 3.5"),
        ((3, 5, 16), "3.5"),
        ((3, 5, 26), "3.5 3.6"),
        ((3, 6, 0), "3.6"),
        ((3, 6, 11), "3.6"),
        ((3, 7, 1), "3.7"),  # Earlier releases took it.
    ],
)
def test_a_folder_stays_in_its_series_or_goes_one_known_step_up(tmp_path, last, series):
    (program := tmp_path / "etcd").touch(0o755)
    for version in VERSIONS:
        program.write_text("#!/bin/sh\necho etcd Version: {}.{}.{}\n".format(*version))
        if "{}.{}".format(*version) in series.split():
            assert process.require_step(str(program), last) == version
        else:
            with pytest.raises(HypersumError):
                process.require_step(str(program), last)


@pytest.mark.parametrize("closed", [".", "member", folder.PROGRESS_FILE])
def test_a_folder_that_cannot_be_read_is_not_new(tmp_path, closed):
    (tmp_path / "member/wal").mkdir(parents=True)
    folder.write_progress(tmp_path, progress := Progress("founded", 1234))
    with unreadable(tmp_path / closed), pytest.raises(PermissionError):
        folder.read_progress(tmp_path)
    assert folder.read_progress(tmp_path) == progress


def test_an_onlooker_that_cannot_read_its_memory_waits_until_it_can(tmp_path, caplog):
    async def main():
        with unreadable(tmp_path / folder.PROGRESS_FILE):
            recalling = asyncio.create_task(onlooker.recall(tmp_path))
            while not (caplog.records or recalling.done()):
                await asyncio.sleep(0.01)
        return await recalling

    folder.write_progress(tmp_path, memory := Progress("founded", seen=(7, 7, 5)))
    assert asyncio.run(main()) == memory


@pytest.mark.parametrize("checks_before", [0, 1, 2])
def test_no_record_is_written_to_a_disk_that_is_mounted_meanwhile(tmp_path, checks_before):
    root, disk = tmp_path / "node", tmp_path / "disk"
    root.mkdir(), disk.mkdir()
    folder.write_progress(disk / "etcd", own := Progress("founded", 1234))
    (blobs := Blobs(root)).keep_to_disk()
    checks = []

    def mount_if_due():
        if len(checks) == checks_before:
            root.rename(tmp_path / "bare"), disk.rename(root)

    def require_disk():
        checks.append(blobs.require_disk())
        mount_if_due()

    mount_if_due()
    with contextlib.suppress(OSError):
        folder.write_progress(root / "etcd", Progress("afresh", 7), require_disk)
    assert not disk.exists() and folder.recorded(root / "etcd") == own
