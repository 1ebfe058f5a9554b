"""Nothing that can't be read passes for absent."""

import errno

import pytest

from hypersum import paths
from tests.support.permissions import unreadable

QUESTIONS = [paths.stat_of, paths.exists, paths.is_dir, paths.is_file, paths.is_link, paths.listed]


@pytest.mark.parametrize("ask", QUESTIONS)
def test_the_answer_is_no_only_where_nothing_is(tmp_path, ask):
    (tmp_path / "file").touch()
    (tmp_path / "loop").symlink_to("loop")
    (tmp_path / "closed/folder").mkdir(parents=True)
    assert not ask(tmp_path / "absent")
    assert not ask(tmp_path / "file/below")
    with unreadable(tmp_path / "closed"), pytest.raises(PermissionError):
        ask(tmp_path / "closed/folder")
    with pytest.raises(OSError) as raised:
        ask(tmp_path / "loop/below")
    assert raised.value.errno == errno.ELOOP


def test_each_kind_of_entry_is_told_from_the_others(tmp_path):
    (tmp_path / ".file").touch()
    (tmp_path / "folder").mkdir()
    for name, target in {"to-file": ".file", "to-folder": "folder", "to-nothing": "absent"}.items():
        (tmp_path / name).symlink_to(target)

    def names(ask):
        return sorted(path.name for path in paths.listed(tmp_path) if ask(path))

    assert names(paths.is_file) == [".file", "to-file"]
    assert names(paths.is_dir) == ["folder", "to-folder"]
    assert names(paths.is_link) == ["to-file", "to-folder", "to-nothing"]
    assert names(paths.exists) == [".file", "folder", "to-file", "to-folder"]
    assert paths.exists(tmp_path / "to-nothing", follow_links=False)
    assert sorted(path.name for path in paths.listed(tmp_path, "*file")) == [".file", "to-file"]
