"""Some builds of Python lack `os.memfd_create`."""

import os
from pathlib import Path

import hypersum
from hypersum.store.memory_files import memory_file


def test_one_is_read_by_its_path_and_passed_to_no_program():
    with os.fdopen(descriptor := memory_file("test"), "wb", buffering=0) as file:
        file.write(b"text")
        assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"text"
        assert not os.get_inheritable(descriptor)


def test_no_module_asks_python_for_one():
    sources = Path(hypersum.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if "os.memfd_create(" in path.read_text()] == []
