"""What is on the nodes' disks, found by asking them all. It serves when no catalog says where blobs are.

What a listing lacks may be on a node that didn't answer it, so each says who did.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Generic, TypeVar

from hypersum.control.state.term import Term
from hypersum.node.vouching import ask_holders
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Inventory, ListFolders
from hypersum.store.payload import TRAILER_BYTES

T = TypeVar("T")


@dataclass(frozen=True)
class Listing(Generic[T]):
    found: T
    answered: frozenset[str]

    def silent(self, members: Iterable[Member]) -> list[Member]:
        """Give it all that any record knows: the catalog may have forgotten some, and never asked them."""
        return [member for member in members if member.id not in self.answered]


async def list_folders(term: Term) -> Listing[set[str]]:
    listed = await ask_holders(term.follower, dict.fromkeys(term.state.members, ListFolders()))
    return Listing({name for names in listed.values() for name in names}, frozenset(listed))


async def list_blobs(term: Term, folder: str) -> Listing[dict[str, Ref]]:
    """Return a folder's blobs, each with the nodes that have it."""
    inventories = await ask_holders(term.follower, dict.fromkeys(term.state.members, Inventory(folder)))
    refs: dict[str, Ref] = {}
    for node, inventory in inventories.items():
        for blob, size in inventory.items():
            holders = refs[blob].holders if blob in refs else ()
            refs[blob] = Ref(blob, (*holders, node), 0, size - TRAILER_BYTES)
    return Listing(refs, frozenset(inventories))
