"""Files that lie in memory, and that no folder lists."""

import ctypes
import os

_MFD_CLOEXEC = 1


def memory_file(label: str) -> int:
    """Return a new one's descriptor. conda-forge's Python is built without `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(label.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor
