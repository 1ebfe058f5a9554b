"""Format 1's blobs on a cluster's disks. They are found by listing the disks, and not by their records."""

import asyncio
import os
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from hypersum.control.listing import list_blobs
from hypersum.control.term import Term
from hypersum.errors import Corrupt, DiskFull, NotFound, Refused, Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Ack, Ref, Segment
from hypersum.protocol.api import Call
from hypersum.protocol.messages import CopyOldBlob, DropOldBlobs, ImportCapture, Read
from hypersum.protocol.placement import COPIES
from hypersum.store.blobs import folder_of, owner_of
from hypersum.store.format1 import OldReceipt

T = TypeVar("T")

IMPORTED = "old/imported/"  # The segment that each old capture has become, by its blob's name.
JOBS_A_NODE = 2


class OldDisks:
    """The `OldStore` of a cluster."""

    def __init__(self, term: Term, imported: Mapping[str, bytes]) -> None:
        self.tap = os.urandom(16).hex()  # Only uploads under this name are taken while the migration runs.
        self.expendable: set[bytes] = set()  # Digests of published captures, which a full cluster lets go.
        self.let_go: set[bytes] = set()  # Those of them that there was no room for.
        self.absent: Sequence[str] = ()  # Nodes that may yet bring what the others lack.
        self._term, self._state = term, term.state
        self._imported = {key.removeprefix(IMPORTED): value for key, value in imported.items()}
        self._folders: dict[str, dict[str, Ref]] = {}
        self._listing = asyncio.Lock()
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(JOBS_A_NODE))
        self._replaced: set[str] = set()  # Blobs, and owners of captures, that have their new copies.

    def forget_listings(self) -> None:
        self._folders, self._replaced, self.let_go = {}, set(), set()

    async def folder(self, name: str) -> dict[str, Ref]:
        """Return its blobs, each with the nodes that have it."""
        async with self._listing:
            if name not in self._folders:
                listing = await list_blobs(self._term, name)
                if silent := self._state.members.keys() - listing.answered - self._state.down:
                    raise Unavailable(f"node {min(silent)} didn't list its disk")
                self._folders[name] = listing.found
        return self._folders[name]

    async def _found(self, ref: Ref) -> Ref:
        found = (await self.folder(folder_of(ref.blob))).get(ref.blob)
        return replace(ref, holders=found.holders if found else ())

    async def _ask(self, node: str, call: Call[T]) -> T:
        async with self._turns[node]:
            return await self._term.follower.peers.call(self._state.members[node].endpoint, call)

    async def read(self, ref: Ref) -> bytes:
        if not (holders := (await self._found(ref)).holders):
            raise NotFound(f"no node has {ref.blob}")
        return await first_answer((partial(self._ask, n, Read(ref, verified=True)) for n in holders), None)

    async def part(self, part: Part) -> bytes:
        try:
            return records.checked(part, await self.read(part.ref))
        except (NotFound, Corrupt):
            self._require_all_present(part.ref.blob)
            raise

    def _require_all_present(self, blob: str) -> None:
        """What the migration takes for lost is deleted, should it turn up later."""
        if self.absent:
            raise Unavailable(
                f"only node {' or '.join(self.absent)} may have {blob}: "
                "start each, with an empty folder if its disk is lost"
            )

    def lost(self, ref: Ref) -> Ref:
        layout = self._state.layout
        return replace(ref, holders=tuple(layout.slots(min(layout.groups)))[:COPIES])

    async def adopt(self, ref: Ref, prefix: str) -> Ref:
        """A blob that is lost keeps its old name, so that it is missed, and kept if its node comes back."""
        if holders := (found := await self._found(ref)).holders:
            with suppress(NotFound, Corrupt):
                copy = await self._ask(holders[0], CopyOldBlob(found, f"{prefix}.tile-{os.urandom(6).hex()}"))
                self._state.require_all_copies([copy])
                self._replaced.update([ref.blob] * (".tile" in ref.blob))
                return copy
        return self.lost(ref)

    async def capture(self, receipt: OldReceipt) -> Segment | None:
        if not (stored := receipt.stored):
            return None
        if (blob := stored.whole.blob) not in self._imported:
            whole = await self._found(stored.whole)
            names = (f"{blob}-stripe{at}" for at in range(len(stored.stripe_holders)))
            stripes = tuple([await self._found(Ref(name, (), 0, 0)) for name in names])
            try:
                if not (nodes := [node for ref in (whole, *stripes) for node in ref.holders]):
                    raise NotFound(f"no node has {blob}")
                await self._ask(
                    nodes[0], ImportCapture(self.tap, _name_of(blob), whole, stripes, stored.checksum)
                )
            except NotFound:
                self._require_all_present(blob)
                return None
            except Refused:
                return None
            except DiskFull:
                if receipt.census.digest not in self.expendable:
                    raise
                self.let_go.add(receipt.census.digest)
                return None
        self._replaced.add(owner_of(blob))
        return records.decode(self._imported[blob], Segment)

    def on_offer(self, offer: Offer) -> Verdict:
        """Take note of an imported capture, which no day has yet."""
        segment, blob = offer.segment, offer.segment.name.replace(" ", "/")
        self._imported[blob] = records.encode(segment)
        self._term.commits.stage_encoded({IMPORTED + blob: self._imported[blob]})
        return Verdict(Ack.of(segment, 0))

    async def drop_replaced(self) -> None:
        """Make room for the next day. The day that names the new copies must be in the journal."""
        shares = defaultdict[str, list[str]](list)
        for ref in (ref for refs in self._folders.values() for ref in refs.values()):
            if ref.blob in self._replaced or (
                ".capture" in ref.blob and owner_of(ref.blob) in self._replaced
            ):
                for node in ref.holders:
                    shares[node].append(ref.blob)
        await ask_each(self._term.follower, {node: DropOldBlobs(tuple(own)) for node, own in shares.items()})


def _name_of(blob: str) -> str:
    return blob.replace("/", " ")
