"""Which of a node's scratch has been abandoned. It goes by the files' times, which all its processes see."""

import os
import time
from contextlib import suppress

from hypersum.store.blob_names import SCRATCH, owner_of
from hypersum.store.blobs import Blobs

SILENT_S = 300  # Ten times `protocol.jobs.RENEW_S`.


def renew(blobs: Blobs, prefix: str) -> None:
    for blob in blobs.inventory(SCRATCH):
        if blob.startswith(prefix):
            with blobs.calls, suppress(FileNotFoundError):
                os.utime(blobs.path(blob))


def drop_abandoned(blobs: Blobs, own_prefix: str) -> None:
    """Delete that of the other queries whose readers have long been silent."""
    others, live = [blob for blob in blobs.inventory(SCRATCH) if not blob.startswith(own_prefix)], set()
    for blob in others:
        with blobs.calls, suppress(FileNotFoundError):
            if blobs.path(blob).stat().st_mtime > time.time() - SILENT_S:
                live.add(owner_of(blob))
    blobs.delete_all(blob for blob in others if owner_of(blob) not in live)
