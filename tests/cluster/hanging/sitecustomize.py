"""With this folder on PYTHONPATH, changes to a node's folder hang while it has a file named `hang`."""

import os
import time
from pathlib import Path


def _hanging(function):
    def call(target, *given, **named):
        path = Path(f"/proc/self/fd/{target}").readlink() if isinstance(target, int) else Path(target)
        is_blob = {"blobs", "drafts"} & set(path.parts)
        while is_blob and any((folder / "hang").exists() for folder in path.parents):
            time.sleep(0.1)
        return function(target, *given, **named)

    return call


os.fsync, os.pwrite, os.unlink = map(_hanging, (os.fsync, os.pwrite, os.unlink))
