"""Tells a folder whose disk is unmounted from that disk, whatever lies in the folder.

Nothing inside a folder can tell: it may hold an older copy of the disk, or a word that was meant for it.
So the catalog keeps each node's *seat*, which is how its folder was mounted. See journal/empty-disks.md.
"""

import re
from collections.abc import Iterable
from pathlib import Path

from hypersum.capture.names import text_of
from hypersum.node.label import incarnation_of
from hypersum.paths import real_path
from hypersum.protocol.api.nodes import Member, Seat

MOUNTS = Path("/proc/self/mountinfo")


def seat_of(folder: Path, mounts: Path = MOUNTS) -> Seat:
    """Return how the folder is mounted now. It need not exist yet."""
    real, places = real_path(folder), dict[int, str]()
    for line in mounts.read_text(errors="surrogateescape").splitlines():
        root, point = (Path(re.sub(r"\\([0-7]{3})", _unescaped, text)) for text in line.split(" ")[3:5])
        if real.is_relative_to(point):  # A later mount at one point hides the earlier.
            places[len(real.parts) - len(point.parts)] = text_of(root / real.relative_to(point))
    return Seat(text_of(folder.absolute()), *min(places.items(), default=(0, "")))


def _unescaped(octal: re.Match[str]) -> str:
    return chr(int(octal[1], 8))


def lacks_mount_of(member: Member, old: Member) -> bool:
    """Whether it has the folder that `old` had, without the mount."""
    return bool(member.seat and old.seat and member.seat.lacks_mount_of(old.seat))


def may_have_been(member: Member, known: Iterable[Member]) -> list[Member]:
    """Return the known nodes that this one may be, with its disk unmounted.

    One with a new id, address and disk may be any node that isn't running.
    """
    members, disk = list(known), incarnation_of(member.disk)
    alike = [old for old in members if lacks_mount_of(member, old)]

    def is_same(old: Member) -> bool:
        is_here = old.address == member.address or incarnation_of(old.disk) == disk
        return old.id == member.id or (is_here and not old.drained)

    if alike and any(map(is_same, members)):
        return list(filter(is_same, alike))
    return [old for old in alike if not old.drained]


def sharing_text(member: Member, running: Iterable[Member]) -> str:
    """Return why a service's disk must wait, if another of its running nodes has the same file system."""
    others = running if member.role == "disk" and member.volume else ()
    if not (other := next((m for m in others if m.volume == member.volume and m.id != member.id), None)):
        return ""
    own, others_folder = (one.seat.folder if one.seat else one.id for one in (member, other))
    return (
        f"{own} on {member.machine} is on the same file system as {others_folder}, so it is no disk of its "
        "own: mount its disk. Only for a trial, give the service --shared-disk"
    )


def unmounted_text(member: Member, old: str) -> str:
    """Return why the node waits, and what an operator can do."""
    folder = member.seat and member.seat.folder
    return (
        f"{folder} on {member.machine} lacks the mount that node {old} had there: "
        "mount its disk, or to go on without that mount, give the node another --dir"
    )
