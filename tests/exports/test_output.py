"""A result is written whole, or its command fails."""

import os
import resource
import struct
import subprocess
import sys

import pytest

from hypersum.analysis.export.files import export
from hypersum.store import durable
from tests.analysis.stores import publish
from tests.exports.samples import DAY, random_cells, view_of

ACL = "system.posix_acl_access"
HOURS = {0: random_cells(1, 300), 7: random_cells(2, 300)}
TRAFFIC = {(DAY, 1): {(f"10.0.{n // 250}.{n % 250}", "10.9.9.9"): 1 for n in range(2000)}}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("output"), TRAFFIC)


def test_a_short_write_fails_the_command_though_python_is_told_not_to_buffer(store, tmp_path):
    with (tmp_path / "day.csv").open("wb") as file:
        done = subprocess.run(
            [sys.executable, "-m", "hypersum", "export", DAY, "--store", store],
            stdout=file,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, 20_000)),
            check=False,
        )
    assert done.returncode == 1 and b"File too large" in done.stderr


@pytest.mark.parametrize("options", [{"hour": "7"}, {"src": ["0.0.0.0/0"]}], ids=str)
def test_two_exports_are_never_mixed_whenever_one_is_killed(tmp_path, monkeypatch, options):
    def pair(path):
        return tuple(p.exists() and p.read_bytes() for p in (path, path.with_name(f"{path.name}.rest.csv")))

    def watched(call):
        return lambda *args, **more: (call(*args, **more), seen.add(pair(out)))[0]

    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    old, seen = pair(out), set()
    for name in "rename", "replace", "unlink":
        monkeypatch.setattr(os, name, watched(getattr(os, name)))
    export(view_of(HOURS, **options), "mtx", out)
    new = pair(out)
    assert new in seen and seen <= {old, (old[0], False), (new[0], False), new}
    assert not list(tmp_path.glob(".*"))


def test_the_old_rest_comes_back_if_its_matrix_can_not_be_replaced(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError("the disk is gone")

    export(view_of(HOURS), "mtx", out := tmp_path / "day.mtx")
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr(durable, "settle", refuse)
    with pytest.raises(OSError, match="gone"):
        export(view_of(HOURS, hour="7"), "mtx", out)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def acl(user):
    """The owner may write, one other user may read, and nobody else has any right."""
    entries = [(1, 6, -1), (2, 4, user), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


@pytest.mark.parametrize("own", [acl(1001), None], ids=["its own", "none"])
def test_a_replaced_file_and_its_new_rest_have_the_old_acl_and_not_the_folder_s(tmp_path, own):
    (out := tmp_path / "day.mtx").write_text("old")
    out.chmod(0o640)
    try:
        os.setxattr(tmp_path, "system.posix_acl_default", acl(1002))
    except OSError:
        pytest.skip("this file system has no ACLs")
    if own:
        os.setxattr(out, ACL, own)
    for path in export(view_of(HOURS), "mtx", out), out:
        assert (os.getxattr(path, ACL) if ACL in os.listxattr(path) else None) == own
        assert path.stat().st_mode & 0o777 == 0o640
