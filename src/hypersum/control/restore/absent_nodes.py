"""Whether the nodes that a restore has heard must have all of the journal. No I/O."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from hypersum.control.restore.histories import History
from hypersum.control.state.catalog_proof import is_tolerated, names_text, newest
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Echo
from hypersum.protocol.placement import SPARE_CONTROL_FROM, without_catalogs


@dataclass(frozen=True)
class Absence:
    holders: Sequence[Member]  # The nodes that the lost catalog would write its journal to.
    bad: Sequence[Member]  # Those of them that are absent, or have new or old disks.
    silent: Collection[str]  # The absent ones, with any control nodes.
    tolerated: bool
    undated: bool  # Every disk that answers could be an old image, and only the absent nodes could show it.

    def __str__(self) -> str:
        names = [member.id for member in self.bad if member.address]
        counts = f"{len(self.bad)} of the cluster's {len(self.holders)} nodes"
        counts += " are absent, or have new or old disks"
        return counts + f" ({names_text(names, len(self.bad))})" * bool(names)


def falls_short(found: Sequence[History], reached: int, echoes: Collection[Echo]) -> bool:
    """Whether a part of some history's journal is missing, where `reached` is the highest commit found."""
    first, *others = found
    if not first.whole or any(other.gap > (other.parted_from(first) or 0) for other in others):
        return True
    horizon = max(one.past.lineage.horizon for one in found)

    def reach(term_id: str, default: int) -> int:
        return max((one.past.ends[term_id] for one in found if term_id in one.past.ends), default=default)

    return any(
        echo.journalled > reach(echo.term_id, reached)
        or (echo.journalled_in and echo.journalled > reach(echo.journalled_in, horizon))
        for echo in echoes
    )


def absence(
    recorded: Collection[Member],
    *,
    all_recorded: bool,
    joined: Mapping[str, Member],
    answered: Collection[str],
    ahead: Mapping[str, Echo],
    unaware: Mapping[str, str],
    quorum: int,
) -> Absence:
    """`recorded` are the lost catalog's members, as far as they are known, and `joined` the present one's.

    `ahead` and `unaware` are as in `State`. `quorum` is how many control nodes the catalog needs.
    """
    members = [member for member in recorded if member.state != "out" and not member.drained]
    last = newest(ahead.values())
    if last and not all_recorded:
        # Only the disks know how many there were, and which of them had been retired.
        members = [member for member in members if member.id not in ahead or ahead[member.id].in_service]
        size = (newest([echo for echo in ahead.values() if echo.in_service]) or last).in_service
        members += (Member(f"/{number}", "", f"/{number}", 0) for number in range(len(members), size))

    def is_sound(member: Member) -> bool:
        # One that has run ever since it followed the last term can't have got an old disk meanwhile.
        stayed = last is not None and unaware.get(member.id) == last.term_id
        return member.id in answered and ((member.id in ahead and member.id not in unaware) or stayed)

    def has_lagged(member: Member) -> bool:
        """It was down at the end. If a batch of its own is gone, that shows as a gap."""
        same_disk = member.id in answered and joined[member.id].disk == member.disk
        return last is not None and member.id in last.down and same_disk

    holders = [member for member in members if not member.control or len(members) < SPARE_CONTROL_FROM]
    holders = without_catalogs(holders)
    may_run = sum(m.control and not is_sound(m) and not has_lagged(m) for m in members) >= quorum
    bad = [member for member in holders if not is_sound(member)]
    tolerated = is_tolerated([member for member in bad if not has_lagged(member)], holders, may_run=may_run)
    silent = {member.id for member in members if member.id not in answered}
    followed = {*unaware.values(), *(echo.term_id for echo in ahead.values() if echo.stayed)}
    return Absence(holders, bad, silent, tolerated, bool(silent and last and last.term_id not in followed))
