"""Nothing that can't be read passes for absent."""

import ast
import errno
import re
from pathlib import Path

import pytest

from hypersum import paths
from tests.support.permissions import unreadable

QUESTIONS = [paths.stat_of, paths.exists, paths.is_dir, paths.is_file, paths.is_link, paths.listed]
ROOT = Path(paths.__file__).parent
# What takes a path that it can't read for an absent one, on some Python. `paths.exists` is ours.
UNSAFE = re.compile(
    r"(?!paths\.\w+$).*\.(exists|is_(dir|file|symlink|mount|fifo|socket|\w+_device)|r?glob|iglob)"
    r"|os\.path\.(lexists|is(dir|file|link|mount))|os\.f?walk|os\.[FR]_OK"
)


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


def test_no_file_has_an_impossible_name_but_one_may_lie_too_deep_to_ask_for(tmp_path):
    assert not paths.exists(tmp_path / ("n" * 256))
    assert not paths.exists(tmp_path / "a\0b")
    with pytest.raises(OSError) as raised:
        paths.exists(tmp_path / ("n/" * 2048))
    assert raised.value.errno == errno.ENAMETOOLONG


def unsafe_names(source):
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.ImportFrom) and node.module != paths.__name__:
            yield from filter(UNSAFE.fullmatch, (f"{node.module}.{alias.name}" for alias in node.names))
        elif isinstance(node, ast.Attribute):
            owner = ast.unparse(node.value) if isinstance(node.value, ast.Name | ast.Attribute) else "(...)"
            yield from filter(UNSAFE.fullmatch, [f"{owner}.{node.attr}"])


@pytest.mark.parametrize(
    "source",
    [
        "(a / b).exists()",
        "filter(Path.is_dir, a)",
        "os.path.isfile(a)",
        "a.rglob('*')",
        "from os import walk",
    ],
)
def test_the_rule_knows_an_unsafe_question(source):
    assert list(unsafe_names(source))


def test_the_product_asks_only_through_paths():
    assert not [
        f"{name} uses {unsafe}: use hypersum.paths"
        for path in ROOT.rglob("*.py")
        if not (name := str(path.relative_to(ROOT))).startswith("paths.py")
        for unsafe in unsafe_names(path.read_bytes())
    ]
