"""Ways to add, count and encode cells that lost to those in the package."""

import ctypes
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np


def load(source: str) -> Callable[..., int]:
    """Compile a C file of this folder for this machine. Returns call(function, *arrays or integers)."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(__file__).with_name(source)
        subprocess.run(
            ["cc", "-O3", "-march=native", "-shared", "-fPIC", path, "-o", f"{folder}/c.so"], check=True
        )
        library = ctypes.CDLL(f"{folder}/c.so")

    def call(name: str, *arguments: np.ndarray | int) -> int:
        function = library[name]
        function.restype = ctypes.c_size_t
        return function(*(ctypes.c_size_t(a if isinstance(a, int) else a.ctypes.data) for a in arguments))

    return call
