"""Files that can't be read, whether the tests run as root or as a plain user."""

import ctypes
import os
from contextlib import contextmanager

# Put this before a command, and it heeds files' modes even as root.
HEEDING_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []

_CAPABILITIES_VERSION = 0x20080522
_OVERRIDING_MODES = 1 << 1 | 1 << 2  # CAP_DAC_OVERRIDE and CAP_DAC_READ_SEARCH.


@contextmanager
def heeding_modes():
    """Make this thread, and those that it starts meanwhile, heed files' modes even as root."""
    libc, header = ctypes.CDLL(None), (ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0)
    sets = (ctypes.c_uint32 * 6)()  # The first word has the effective capabilities.
    assert libc.capget(header, sets) == 0
    effective, sets[0] = sets[0], sets[0] & ~_OVERRIDING_MODES
    assert libc.capset(header, sets) == 0
    try:
        yield
    finally:
        sets[0] = effective
        assert libc.capset(header, sets) == 0


@contextmanager
def unreadable(path, mode=0):
    """Take away the rights to a file or folder, so that the kernel itself refuses this thread."""
    before = path.stat().st_mode
    path.chmod(mode)
    try:
        with heeding_modes():
            yield
    finally:
        path.chmod(before)
