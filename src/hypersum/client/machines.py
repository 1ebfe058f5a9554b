"""How `status`, `health` and `cluster` speak of machines whose disks are nodes of one service."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from hypersum.protocol.api import Member


def disk_text(member: Member) -> str:
    """Return a node's id, with its folder and machine if it is one disk of several."""
    if member.role and member.seat:
        return f"{member.id} ({member.seat.folder} on {member.machine})"
    return member.id


def disks_text(members: Iterable[Member], down: Collection[str]) -> str:
    """Return how many disks and machines are up, or nothing if no machine runs a service of several."""
    members = [one for one in members if not one.drained]
    if not any(one.role for one in members):
        return ""
    disks, machines = [one for one in members if one.role != "catalog"], {one.machine for one in members}
    up = {one.machine for one in members if one.id not in down}
    return (
        f"{sum(one.id not in down for one in disks)} of {len(disks)} disks up, "
        f"on {len(up)} of {len(machines)} machine{'s' * (len(machines) != 1)}"
    )


def split_silent(
    silent: Sequence[Member], members: Iterable[Member], down: Collection[str]
) -> tuple[list[str], list[str]]:
    """Return the names of the silent disks whose machines answer, and those of all other silent things."""
    up = {one.machine for one in members if one.id not in down}
    whole = Counter(one.machine for one in silent if one.role and one.machine not in up)
    others = [f"machine {name} ({count} nodes)" for name, count in whole.items()]
    others += (one.id for one in silent if not one.role)
    return [disk_text(one) for one in silent if one.role and one.machine in up], others


def nodes_named(names: Iterable[str], members: Collection[Member]) -> list[str]:
    """Return these ids, with the nodes of each service's machine in the place of that machine's name."""
    ids = {one.id for one in members}

    def of(name: str) -> list[str]:
        return [one.id for one in members if one.role and one.machine == name.lower() and not one.drained]

    return [node for name in names for node in (name not in ids and of(name)) or [name]]
