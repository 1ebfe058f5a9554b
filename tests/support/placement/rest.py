"""Waiting for slots to come to rest."""

import asyncio
from collections import Counter

MOST_MOVES = 4  # Of one slot.


class Restless(Exception):
    pass


def slots(coordinator):
    groups = coordinator.host.node.follower.layout.groups.values()
    return {(group.id, index, node) for group in groups for index, node in enumerate(group.nodes)}


async def until_at_rest(site, patience_s=90, rest_s=25):
    """Wait until no slot moves any more. Meanwhile none may go round and round."""
    now_s, coordinator = asyncio.get_running_loop().time, await site.coordinator()
    began_s = moved_s = now_s()
    before, moves = slots(coordinator), Counter()
    while now_s() < moved_s + rest_s:
        await asyncio.sleep(0.1)
        if moved := (now := slots(coordinator)) - before:
            before, moved_s = now, now_s()
            moves.update(slot[:2] for slot in moved)
            if max(moves.values()) > MOST_MOVES or moved_s > began_s + patience_s:
                raise Restless(moves.most_common(3))
