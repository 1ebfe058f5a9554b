"""Tiny files travel together, and so do small appends. The calls for one would cost more than its bytes.

A bundle is tried once. A file that it doesn't get acknowledged, for any reason, is then sent by itself,
which also finds what to tell the user.
"""

import os
import stat
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from hypersum.client.upload.driver import DROP_PATIENCE_S, WHOLE_S, Upload
from hypersum.errors import HypersumError
from hypersum.plan.receipt import Ack
from hypersum.protocol.uploads import BUNDLE_FILES, TINY_BYTES, Bundled, DropUpload, OpenUpload, SendBundle


def is_tiny(status: os.stat_result) -> bool:
    return stat.S_ISREG(status.st_mode) and 0 < status.st_size <= TINY_BYTES


def bundled(paths: Sequence[Path], tap_of: Callable[[Path], str]) -> list[list[Path]]:
    """Put each tap's tiny files together, in the place of the first of them. Any other stays alone."""
    bundles, filling = list[list[Path]](), defaultdict[str, list[Path]](list)
    for path in paths:
        bundle = list[Path]()
        with suppress(OSError):
            if str(path) != "-" and is_tiny(path.stat()):
                if len(filling[tap := tap_of(path)]) == BUNDLE_FILES:
                    del filling[tap]
                bundle = filling[tap]
        if not bundle:
            bundles.append(bundle)
        bundle.append(path)
    return bundles


def send_bundle(upload: Upload, tap: str, files: Sequence[Bundled]) -> list[Ack | None]:
    """Raises only what any upload would on getting no lease."""
    if len(files) < 2 or upload.timeout_s < WHOLE_S:
        return [None] * len(files)
    with upload.transport.link.marks.upload(tap) as mark:
        lease = upload.lease(OpenUpload(tap, (1,), nonce=os.urandom(16), sender=mark))
        [[placement]] = lease.placements
        upload.stand(tap, lease.ticket, placement.targets)
        call = SendBundle(lease.ticket, placement.targets, tuple(files), separate=upload.separate)
        if not (acks := upload.post_bundle(tap, call)):
            with suppress(HypersumError):
                upload.call(DropUpload(lease.ticket), patience_s=DROP_PATIENCE_S)
    return acks or [None] * len(files)


def send_appends(upload: Upload, tap: str, appends: Sequence[Bundled]) -> list[Ack | None]:
    """The same for one bundle of followed files' appends, which need no lease while a placement stands."""
    if not (known := upload.standing(tap)):
        return send_bundle(upload, tap, appends)
    call = SendBundle(known.ticket, known.targets, tuple(appends), standing=True, separate=upload.separate)
    return upload.post_bundle(tap, call) or [None] * len(appends)
