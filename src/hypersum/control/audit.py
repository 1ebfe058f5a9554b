"""Compare what the catalog says should be on the disks with what is. No I/O."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from hypersum.plan.receipt import Receipt, Ref, Stored
from hypersum.protocol.horizon import Horizon
from hypersum.protocol.placement import Layout, stripe_names
from hypersum.store.blobs import owner_of
from hypersum.store.pacing import paced

COPIES_A_TURN = 5000


@dataclass
class Findings:
    garbage: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))  # By node.
    pending: int = 0  # Blobs that nothing names, but whose upload or round may still commit.
    missing: int = 0
    hopeless: int = 0  # Those of the missing copies that are of lost captures.
    blob_repairs: dict[str, list[tuple[str, tuple[str, ...]]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    capture_repairs: dict[str, list[tuple[str, Stored]]] = field(default_factory=lambda: defaultdict(list))
    lost_captures: list[Receipt] = field(default_factory=list)
    lost_leaves: set[str] = field(default_factory=set)
    lost_blobs: set[str] = field(default_factory=set)
    capture_bytes: int = 0
    matrix_bytes: int = 0


async def audit(
    *,
    receipts: Sequence[Receipt],
    needed: Iterable[Ref],
    lingering: Collection[str],
    inventories: Mapping[str, Mapping[str, int]],
    layout: Layout,
    horizon: Horizon,
    rest_s: Callable[[], float],
) -> Findings:
    """Audit one day's folder.

    `receipts` are those whose blobs are in it. `needed` must be at full redundancy, and `lingering`
    is only kept. All three must have been read after `horizon` was set, and before `inventories`.
    It rests for `rest_s()` between short stretches of work.
    """
    found, holders = Findings(), defaultdict[str, list[str]](list)
    async for node, blob, _ in paced(_copies(inventories), rest_s, COPIES_A_TURN):
        holders[blob].append(node)
    silent = {node for node, member in layout.members.items() if member.state == "in"} - inventories.keys()

    def require(ref: Ref) -> bool:
        """Return whether a copy is left, or may be on a node that is merely silent."""
        homes, have = layout.homes(ref), holders.get(ref.blob, ())
        for node in homes:
            if node not in have:
                found.missing += 1
                if have and node in inventories:
                    found.blob_repairs[node].append((ref.blob, tuple(have)))
        return bool(have) or not silent.isdisjoint(homes)

    captured: set[str] = set()
    async for receipt in paced(receipts, rest_s):
        if (stored := receipt.stored) is None:
            continue
        whole, stripes = stored.whole.blob, stripe_names(stored)
        captured.update((whole, *stripes, *(pack.blob for pack in receipt.packs)))
        absent = [
            (blob, node) for blob, node in layout.capture_homes(stored) if node not in holders.get(blob, ())
        ]
        found.missing += len(absent)
        if absent and can_rebuild(whole, stripes, holders):
            for blob, node in absent:
                if node in inventories:
                    found.capture_repairs[node].append((blob, stored))
        elif absent:
            hoped = {blob for blob, node in absent if node in silent} | (holders.keys() & {whole, *stripes})
            if not can_rebuild(whole, stripes, hoped):
                found.lost_captures.append(receipt)
                found.hopeless += len(absent)
        for pack in receipt.packs:
            if not require(pack):
                # No copy will ever come back, and none is needed: the capture is counted again.
                found.missing -= len(layout.homes(pack))
                found.lost_leaves.add(pack.blob)

    refs = {ref.blob: ref for ref in needed}
    found.lost_blobs = {ref.blob async for ref in paced(refs.values(), rest_s) if not require(ref)}
    async for node, blob, size in paced(_copies(inventories), rest_s, COPIES_A_TURN):
        if blob in captured:
            found.capture_bytes += size
        elif blob in refs or blob in lingering:
            found.matrix_bytes += size
        elif horizon.is_aborted(owner_of(blob)):
            found.garbage[node].append(blob)
        else:
            found.pending += 1
    return found


def _copies(inventories: Mapping[str, Mapping[str, int]]) -> Iterator[tuple[str, str, int]]:
    return ((node, blob, size) for node, held in inventories.items() for blob, size in held.items())


def can_rebuild(whole: str, stripes: Sequence[str], present: Collection[str]) -> bool:
    return whole in present or (bool(stripes) and sum(stripe not in present for stripe in stripes) <= 1)
