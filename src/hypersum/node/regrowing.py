"""Heal the loss of an early copy of a file that then grew, since the longer file holds the same bytes.

The node sends those bytes to itself, as the tap could have, so they pass every check of an upload.
"""

import logging

from hypersum.capture.count import read_prefix
from hypersum.errors import HypersumError
from hypersum.node.captures import as_stream
from hypersum.node.ingest import Ingest
from hypersum.plan.receipt import Receipt, Stored
from hypersum.protocol.messages import DigestPrefix, Regrow

log = logging.getLogger(__name__)


async def regrow(ingest: Ingest, call: Regrow) -> int:
    healed = set[str]()
    for lost, longer in call.captures:
        start = DigestPrefix(longer, lost.census.size)
        try:
            if lost.id not in healed and await ingest.captures.on_digest_prefix(start) == lost.census.digest:
                await _upload_start(ingest, lost, longer)
                healed.add(lost.id)
        except HypersumError as error:
            log.warning("can't restore %s from a longer capture: %s", lost.origin, error)
    return len(healed)


async def _upload_start(ingest: Ingest, lost: Receipt, longer: Stored) -> None:
    async with ingest.captures.open(longer) as payload:
        chunks = read_prefix(as_stream(payload), lost.census.size)

        async def read() -> bytes:
            """One chunk, of bytes that were read a moment ago, doesn't hold up the loop."""
            return bytes(next(chunks, b""))

        await ingest.upload(lost.tap, lost.name, read, from_tap=False)
