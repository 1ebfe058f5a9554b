"""Damage to a tile."""

from hypersum.store.blob_names import owner_of
from tests.placement.disks import sound_copies
from tests.support.placement.room import DAY


async def rot_a_tile(site, matrix, name=DAY):
    """Flip a bit in every copy of one. Matrix 0 is that of packets, and 1 is the table."""
    day = (await site.coordinator()).host.node.election.coordinator.index.day(name)
    owner = owner_of(day.newest.roots[matrix].ref.blob)
    tile = min(name for name in sound_copies(site.running) if f"{owner}.tile" in name)
    for path in filter(None, (machine.blobs().get(tile) for machine in site.running)):
        path.write_bytes(bytes([(data := path.read_bytes())[0] ^ 1]) + data[1:])
