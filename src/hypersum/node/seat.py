"""Tells a folder whose disk is unmounted from that disk, whatever lies in the folder.

Nothing inside a folder can tell: it may hold an older copy of the disk, or a word that was meant for it.
So the catalog keeps each node's *seat*, which is how its folder was mounted. See journal/empty-disks.md.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from hypersum.capture.names import text_of
from hypersum.errors import HypersumError
from hypersum.node.label import incarnation_of
from hypersum.paths import ABSENT, real_path, stat_of, unescaped_path
from hypersum.protocol.api.nodes import Member, Seat

MOUNTS, FSTAB = Path("/proc/self/mountinfo"), Path("/etc/fstab")


def seat_of(folder: Path, mounts: Path = MOUNTS) -> Seat:
    """Return how the folder is mounted now. It need not exist yet."""
    real, places = real_path(folder), dict[int, str]()
    for line in mounts.read_text(errors="surrogateescape").splitlines():
        root, point = map(unescaped_path, line.split(" ")[3:5])
        if real.is_relative_to(point):  # A later mount at one point hides the earlier.
            places[len(real.parts) - len(point.parts)] = text_of(root / real.relative_to(point))
    return Seat(text_of(folder.absolute()), *min(places.items(), default=(0, "")))


def require_mounted(folder: Path) -> None:
    """Refuse a folder that lacks a mount which the machine lists, unless it lies on a deeper one.

    Before a node's first start the catalog has no seat for it, and this list is the only sign of its disk.
    """
    sources, path = _listed_mounts(), real_path(folder)
    while path != path.parent:
        source = sources.pop(path, None)
        if not _is_bare(path):
            if not (source and source.is_absolute()):
                return
            path = real_path(source)  # What is bound here may be a bare mount point itself.
        elif source and source != path:
            raise HypersumError(
                f"{FSTAB} lists a disk at {path}, which isn't mounted, and would hide what is stored in "
                f"{folder}: mount it, or to go on without it, take its line out"
            )
        else:
            path = path.parent


def _listed_mounts() -> dict[Path, Path]:
    """Return what belongs at each mount point. Links aren't followed to a server's, since that may hang."""
    try:
        lines = [os.fsdecode(line).split() for line in FSTAB.read_bytes().splitlines()]
    except (*ABSENT, PermissionError):
        return {}
    entries = (map(unescaped_path, line[:2]) for line in lines if line[1:] and not line[0].startswith("#"))
    return {
        point if ":" in str(source) or source.root == "//" else real_path(point): source
        for source, point in entries
        if point.is_absolute()
    }


def _is_bare(point: Path) -> bool:
    """Whether it is a plain folder of its parent's disk. systemd may have bound that onto itself."""
    try:
        if not (own := stat_of(point)):
            return True
    except PermissionError:  # What is bound may lie where the node's user can't look.
        return False
    inner, outer = (Path(seat_of(one, MOUNTS).inner) for one in (point, point.parent))
    return own.st_dev == point.parent.stat().st_dev and inner == outer / point.name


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
