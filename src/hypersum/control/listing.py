"""What is on the nodes' disks, found by asking them all. It serves when no catalog says where blobs are."""

from hypersum.control.state import State
from hypersum.node.relay import ask_each
from hypersum.plan.receipt import Ref
from hypersum.protocol.messages import Inventory, ListFolders
from hypersum.store.blobs import TRAILER_BYTES


async def list_folders(state: State) -> set[str]:
    listed = await ask_each(state.follower, dict.fromkeys(state.members, ListFolders()))
    return {name for names in listed.values() for name in names}


async def list_blobs(state: State, folder: str) -> tuple[dict[str, Ref], set[str]]:
    """Return a folder's blobs, each with the nodes that have it, and the nodes that answered."""
    inventories = await ask_each(state.follower, dict.fromkeys(state.members, Inventory(folder)))
    refs: dict[str, Ref] = {}
    for node, inventory in inventories.items():
        for blob, size in inventory.items():
            holders = refs[blob].holders if blob in refs else ()
            refs[blob] = Ref(blob, (*holders, node), 0, size - TRAILER_BYTES)
    return refs, set(inventories)
