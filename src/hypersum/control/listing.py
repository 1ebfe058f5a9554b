"""What is on the nodes' disks, found by asking them all. It serves when no catalog says where blobs are."""

from hypersum.control.term import Term
from hypersum.node.relay import ask_each
from hypersum.plan.receipt import Ref
from hypersum.protocol.messages import Inventory, ListFolders
from hypersum.store.blobs import TRAILER_BYTES


async def list_folders(term: Term) -> set[str]:
    listed = await ask_each(term.follower, dict.fromkeys(term.state.members, ListFolders()))
    return {name for names in listed.values() for name in names}


async def list_blobs(term: Term, folder: str) -> tuple[dict[str, Ref], set[str]]:
    """Return a folder's blobs, each with the nodes that have it, and the nodes that answered."""
    inventories = await ask_each(term.follower, dict.fromkeys(term.state.members, Inventory(folder)))
    refs: dict[str, Ref] = {}
    for node, inventory in inventories.items():
        for blob, size in inventory.items():
            holders = refs[blob].holders if blob in refs else ()
            refs[blob] = Ref(blob, (*holders, node), 0, size - TRAILER_BYTES)
    return refs, set(inventories)
