"""Format 1's blobs on a cluster's disks. They are found by listing the disks, and not by their records.

A blob is taken for lost only if every node has been heard without it, and only one whose new copies are in
the journal is deleted.
"""

import asyncio
import os
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from hypersum.control.nodes.disk_listing import Listing, list_blobs, list_folders
from hypersum.control.state.catalog_proof import is_tolerated
from hypersum.control.state.tables import under
from hypersum.control.state.term import Term
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.stored import CAPTURES, Ref
from hypersum.protocol.api import Call, Member
from hypersum.protocol.messages import CopyOldBlob, DropOldBlobs, ImportCapture, Read
from hypersum.protocol.placement import COPIES
from hypersum.store.blob_names import folder_of, owner_of
from hypersum.store.format1 import OldReceipt, OldStored

T = TypeVar("T")

IMPORTED = "old/imported/"  # The segment that each old capture has become, by its blob's name.
ADOPTED = "old/adopted/"  # The copy of each tile of a day that is not yet migrated.
JOBS_A_NODE = 2
NAMED_NODES = 8


def absence(nodes: Collection[Member], what: str) -> Unavailable:
    names = sorted(member.id for member in nodes)
    more = f" and {len(names) - NAMED_NODES} more" * (len(names) > NAMED_NODES)
    return Unavailable(
        f"node {', '.join(names[:NAMED_NODES])}{more} {what}: start each with this release, "
        "with an empty folder if its disk is lost, or give it up with `hypersum cluster drain`"
    )


class OldDisks:
    """The `OldStore` of a cluster."""

    def __init__(self, term: Term, made: Mapping[str, bytes], secure: Callable[[], Awaitable[None]]) -> None:
        """`made` has earlier terms' records. `secure` returns once all that is staged is in the journal."""
        self.tap = os.urandom(16).hex()  # Only uploads under this name are taken while the migration runs.
        self.drops = 0  # How often it has deleted something.
        self._term, self._state, self._secure = term, term.state, secure
        self._imported = {k.removeprefix(IMPORTED): v for k, v in made.items() if k.startswith(IMPORTED)}
        self._folders: dict[str, Listing[dict[str, Ref]]] = {}
        self._listing = asyncio.Lock()
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(JOBS_A_NODE))
        # Each blob's copy, by the start of the copy's name. So a day's next try takes no more room.
        self._adopted = {(old, start): new for old, start, new in under(made, ADOPTED, tuple[Ref, str, Ref])}
        self._unfinished: set[str] = set()  # Copies that nothing will name, once their try has ended.

    async def drop_unfinished(self) -> None:
        """Call it between tries, or a wait for one full disk would fill the others."""
        names, self._unfinished = self._unfinished, set()
        for folder in sorted(set(map(folder_of, names))):
            listed = (await list_blobs(self._term, folder)).found
            await self._delete(listed[name] for name in sorted(names & listed.keys()))

    def forget_listings(self) -> None:
        self._folders = {}

    def _silent(self, listing: Listing[T]) -> list[Member]:
        """Also those that were given up on, since only a drain shows that others have their copies."""
        return listing.silent(member for member in self._state.members.values() if not member.drained)

    def _checked(self, listing: Listing[T]) -> Listing[T]:
        """Return it if it has a copy of whatever had all its copies."""
        serving = [m for m in self._state.members.values() if not m.drained and m.state != "out"]
        silent = listing.silent(serving)
        if not is_tolerated(silent, serving) or any(member.id not in self._state.down for member in silent):
            raise absence(silent, "must list its disk")
        return listing

    async def folders(self) -> set[str]:
        return self._checked(await list_folders(self._term)).found

    async def folder(self, name: str) -> dict[str, Ref]:
        """Return its blobs, each with the nodes that have it."""
        async with self._listing:
            if name not in self._folders:
                self._folders[name] = self._checked(await list_blobs(self._term, name))
        return self._folders[name].found

    async def _found(self, ref: Ref) -> Ref:
        found = (await self.folder(folder_of(ref.blob))).get(ref.blob)
        return replace(ref, holders=found.holders if found else ())

    async def _call(self, node: str, call: Call[T]) -> T:
        return await self._term.follower.peers.call(self._state.members[node].endpoint, call)

    async def _ask(self, node: str, call: Call[T]) -> T:
        async with self._turns[node]:
            return await self._call(node, call)

    async def _give_up(self, blob: str) -> None:
        """Raise unless no node can have more of a blob that can't be read. What is left of it is kept."""
        left = (await self.folder(folder := folder_of(blob))).keys()
        if silent := self._silent(self._folders[folder]):
            raise absence(silent, f"alone may have {blob}")
        if any(name.startswith(blob) for name in left):
            self._term.unexplained.add(f"the upgrade could not read what is left of {blob}", [owner_of(blob)])

    def spare(self, reason: str, owners: Iterable[str]) -> None:
        self._term.unexplained.add(reason, owners)

    async def read(self, ref: Ref) -> bytes:
        try:
            if not (holders := (await self._found(ref)).holders):
                raise NotFound(f"no node has {ref.blob}")
            return await first_answer(
                (partial(self._ask, n, Read(ref, verified=True)) for n in holders), None
            )
        except (NotFound, Corrupt):
            await self._give_up(ref.blob)
            raise

    async def part(self, part: Part) -> bytes:
        return records.checked(part, await self.read(part.ref))

    def lost(self, ref: Ref) -> Ref:
        layout = self._state.layout
        return replace(ref, holders=tuple(layout.slots(min(layout.groups)))[:COPIES])

    def _worker(self, holders: Iterable[str]) -> str:
        """Return a node that has room to pass a blob on, if possible one that holds it."""
        up = (member.id for member in self._state.layout.ring if member.id not in self._state.down)
        return min([*holders, *up], key=self._state.full.__contains__)

    async def adopt(self, ref: Ref, prefix: str) -> Ref:
        """A blob that is lost keeps its old name, so that it is missed, and kept if its node comes back."""
        # A leaf lasts as long as its upload, so its copy must have that owner. A tile's may have any.
        key = ref, folder_of(prefix) if (is_tile := ".tile" in ref.blob) else prefix
        holders, copy = (found := await self._found(ref)).holders, self._adopted.get(key)
        if copy and (not holders or len((await self._found(copy)).holders) >= self._state.layout.copies):
            return copy
        if holders:
            with suppress(NotFound, Corrupt):
                self._unfinished.add(name := f"{prefix}.tile-{os.urandom(6).hex()}")
                self._state.require_all_copies(
                    [copy := await self._ask(holders[0], CopyOldBlob(found, name))]
                )
                self._unfinished.remove(name)
                self._adopted[key] = copy
                if is_tile:
                    self._term.commits.stage({f"{ADOPTED}{ref.blob}/{ref.offset}": (*key, copy)})
                return copy
        await self._give_up(ref.blob)
        return self.lost(ref)

    async def _parts(self, stored: OldStored) -> list[Ref]:
        """Return the whole file, and then its stripes."""
        names = (f"{stored.whole.blob}-stripe{at}" for at in range(len(stored.stripe_holders)))
        return [await self._found(ref) for ref in (stored.whole, *(Ref(name, (), 0, 0) for name in names))]

    async def capture(self, receipt: OldReceipt) -> Segment | None:
        """Its old copies go at once, so that the migration needs room for only a few files."""
        if not (stored := receipt.stored):
            return None
        blob, (whole, *stripes) = stored.whole.blob, await self._parts(stored)
        holders = [node for ref in (whole, *stripes) for node in ref.holders]
        async with self._turns[node := self._worker(holders)]:
            if blob not in self._imported and holders:
                call = ImportCapture(self.tap, blob.replace("/", " "), whole, tuple(stripes), stored.checksum)
                with suppress(NotFound):
                    if uncounted := await self._call(node, call):
                        assert uncounted.stored
                        self._state.require_all_copies(one.ref(0) for one in uncounted.stored.stripes)
                        self.on_offer(Offer(uncounted))
            if blob not in self._imported:
                await self._give_up(blob)
                return None
            await self._drop([whole, *stripes])
        return records.decode(self._imported[blob], Segment)

    def on_offer(self, offer: Offer) -> Verdict:
        """Take note of an imported capture, which no day has yet."""
        segment, blob = offer.segment, offer.segment.name.replace(" ", "/")
        self._imported[blob] = records.encode(segment)
        self._term.commits.stage_encoded({IMPORTED + blob: self._imported[blob]})
        return Verdict(Ack.of(segment, 0))

    async def drop_tiles(self, day: str) -> None:
        """Make room for the next day, once this one is staged with its copies. Others may be half done."""
        tiles = [ref for ref, start in self._adopted if start == day]
        self._adopted = {key: copy for key, copy in self._adopted.items() if key[1] != day}
        self._term.commits.stage({}, [f"{ADOPTED}{day}/"])
        await self._drop([await self._found(ref) for ref in tiles])

    async def drop_captures(self, receipts: Iterable[OldReceipt]) -> None:
        """Delete both forms of captures, once the only day that names them is staged without them."""
        refs, uploads = list[Ref](), set[str]()
        for stored in (receipt.stored for receipt in receipts if receipt.stored):
            refs += await self._parts(stored)
            if data := self._imported.get(stored.whole.blob):
                uploads.add(records.decode(data, Segment).upload)
        await self._drop(refs)
        await self.drop_uploads(uploads)

    async def drop_uploads(self, uploads: Collection[str]) -> None:
        listed = (await list_blobs(self._term, CAPTURES)).found if uploads else {}
        await self._drop([ref for ref in listed.values() if owner_of(ref.blob) in uploads])

    async def _drop(self, refs: Sequence[Ref]) -> None:
        """Delete blobs that what is staged has made needless."""
        if any(ref.holders for ref in refs):
            self.drops += 1
            await self._secure()
            if self._state.is_trusted:
                await self._delete(refs)

    async def _delete(self, refs: Iterable[Ref]) -> None:
        shares = defaultdict[str, list[str]](list)
        for ref in refs:
            for node in ref.holders:
                shares[node].append(ref.blob)
        await ask_each(self._term.follower, {node: DropOldBlobs(tuple(own)) for node, own in shares.items()})
