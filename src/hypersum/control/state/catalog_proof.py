"""Whether a catalog that has just been started may answer. It could be an old or an emptied one.

Every node remembers the last commit that it saw, and says so if the catalog lacks it. So a catalog is
believed once enough nodes have been heard without objecting. A standby that takes over has itself just
followed the last coordinator, and needs no more proof than that one had. An empty catalog knows no nodes
to wait for, so it is believed only when an operator says that the cluster is new.
"""

from collections.abc import Collection, Iterable, Sequence

from hypersum.etcd.gate import ABSENT_S
from hypersum.node.storage import TINY_CLUSTER
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Echo
from hypersum.protocol.placement import COPIES

UNPROVEN = "state/unproven"  # Put by a coordinator that has followed none. True until it is founded.
UNFOUNDED = (
    "the catalog is empty. If it has been lost, start every node and run `hypersum cluster restore`. "
    "If the cluster is new, run `hypersum cluster found`"
)
NAMES_SHOWN = 5
FOLLOWED_S = ABSENT_S - 3  # After a longer gap, etcd may have gone on without its best member.


def is_tolerated(absent: Collection[Member], members: Collection[Member], *, may_run: bool = False) -> bool:
    """Whether the rest of `members` must have a copy of whatever the absent ones hold.

    A capture always gets all its copies, in two zones. The journal gets fewer in a tiny cluster, and stays in
    one zone if no other is up (`Storage._demands`). So for that, say whether the absent nodes `may_run` the
    cluster by themselves: whether they, with any absent control nodes, are enough for the catalog.
    """
    if len(absent) < min(COPIES, len(members)):
        tiny = sum(member.state == "in" for member in members) <= TINY_CLUSTER
        return not (absent and may_run and tiny)
    one_zone = len({member.zone for member in absent}) == 1 < len({member.zone for member in members})
    return not absent or (one_zone and not may_run)


def newest(echoes: Collection[Echo]) -> Echo | None:
    """Return that of the objecting node which saw the most."""
    return max(echoes, key=lambda echo: (echo.journalled, echo.ahead), default=None)


def unheard_witnesses(members: Iterable[Member], heard: Collection[str]) -> list[str]:
    """Return the nodes that are unheard, or none if those that are heard would know of any lost change."""
    members = [member for member in members if not member.drained]
    if len(members) < COPIES + 2:
        # Two control nodes may have made the last change by themselves, and one's disk may be old.
        needed = [member for member in members if member.control]
        if len(needed) == 1:  # It would be its own only witness.
            needed = [member for member in members if member.state != "out"]
        return [member.id for member in needed if member.id not in heard]
    serving = [member for member in members if member.state == "in"]
    unheard = [member for member in serving if member.id not in heard]
    enough = is_tolerated(unheard, serving) or 2 * len(unheard) < len(serving)
    return [] if enough else [member.id for member in unheard]


def needs_workers(members: Collection[Member]) -> bool:
    """Whether workers are in service, and the control nodes, less any one, are too few to be believed."""
    control = {member.id for member in members if member.control}
    has_workers = any(member.state == "in" and not member.control for member in members)
    return has_workers and all(unheard_witnesses(members, control - {absent}) for absent in control)


def names_text(names: Sequence[str], count: int = 0) -> str:
    """Name the first few of `count`, or of all."""
    more = (count or len(names)) - len(shown := names[:NAMES_SHOWN])
    return ", ".join(shown) + f" and {more} more" * bool(more)


def waiting_text(unheard: Sequence[str]) -> str:
    who, them = ("1 node has", "it") if len(unheard) == 1 else (f"{len(unheard)} nodes have", "them")
    return (
        f"{who} not been heard since the catalog started, so that may be an old one: start node "
        f"{names_text(unheard)} or go on without {them} with `hypersum cluster restore --without "
        f"{len(unheard)}`, which marks every day as possibly incomplete until enough nodes are back"
    )
