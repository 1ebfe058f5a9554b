"""With this folder on PYTHONPATH, changes to a node's folder hang while it has a file named `hang`.

Its syncs all fail while it has one named `fail`.
"""

import errno
import os
import sys
import time
from pathlib import Path


def _hanging(function):
    def call(target, *given, **named):
        path = Path(f"/proc/self/fd/{target}").readlink() if isinstance(target, int) else Path(target)
        is_blob = {"blobs", "drafts"} & set(path.parts)
        while is_blob and any((folder / "hang").is_file() for folder in path.parents):
            time.sleep(0.1)
        return function(target, *given, **named)

    return call


def _failing_sync(descriptor, sync=os.fsync):
    if "--dir" in sys.argv and Path(sys.argv[sys.argv.index("--dir") + 1], "fail").exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    sync(descriptor)


os.fsync, os.pwrite, os.unlink = map(_hanging, (_failing_sync, os.pwrite, os.unlink))
