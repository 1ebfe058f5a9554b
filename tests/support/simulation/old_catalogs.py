"""Images of a catalog, and stopping or asking single nodes."""

import asyncio


def image_of(cluster, *members):
    """Return what puts the catalog, and some disks, back to this moment."""
    sealed, disks = dict(cluster.stored.sealed), [cluster.disks[member] for member in members]
    images = [(dict(disk.blobs), disk.label) for disk in disks]

    def go_back():
        cluster.judge.on_loss()
        cluster.stored.sealed = sealed
        for disk, (blobs, label) in zip(disks, images, strict=True):
            disk.swap(blobs)
            disk.label = label

    return go_back


async def ask_at(cluster, member, call):
    return await cluster.on(host := cluster.host(member), host.node.follower.ask(call, patience_s=10))


async def stop(cluster, members, for_s):
    for member in members:
        cluster.host(member).kill(silent=False)
    await asyncio.sleep(for_s)
