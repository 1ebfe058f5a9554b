"""Tiny files travel together, since the calls for one cost the cluster several times what its bytes do.

A bundle is tried once. A file that it doesn't get acknowledged, for any reason, is then sent by itself,
which also finds what to tell the user.
"""

import os
import random
import stat
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from time import monotonic

import msgspec

from hypersum.client.upload.driver import DROP_PATIENCE_S, WHOLE_S, Upload
from hypersum.client.upload.exchange import Exchange
from hypersum.errors import HypersumError
from hypersum.plan.receipt import Ack
from hypersum.protocol.uploads import BUNDLE_FILES, TINY_BYTES, DropUpload, OpenUpload, SendBundle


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


def send_bundle(upload: Upload, tap: str, files: Sequence[tuple[str, bytes]]) -> list[Ack | None]:
    """Raises only what any upload would on getting no lease."""
    if len(files) > 1 and upload.timeout_s >= WHOLE_S:
        lease = upload.lease(OpenUpload(tap, (1,), nonce=os.urandom(16)))
        [[placement]], transport = lease.placements, upload.transport
        request = msgspec.msgpack.encode(SendBundle(lease.ticket, placement.targets, tuple(files)))
        endpoint = random.choice(placement.targets).endpoint
        with suppress(HypersumError):
            exchange = Exchange(transport, endpoint, transport.link.silence_s(monotonic()))
            reply = exchange.run("POST", SendBundle.route(), len(request), [request])
            return msgspec.msgpack.decode(reply, type=SendBundle.reply())
        with suppress(HypersumError):
            upload.call(DropUpload(lease.ticket), patience_s=DROP_PATIENCE_S)
    return [None] * len(files)
