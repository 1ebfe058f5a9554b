"""Whether a catalog that has just been started may answer. It could be an old or an emptied one.

Every node remembers the last commit that it saw, and says so if the catalog lacks it. So a catalog is
believed once enough nodes have been heard without objecting. A standby that takes over has itself just
followed the last coordinator, and needs no more proof than that one had.
"""

from collections.abc import Collection, Iterable

from hypersum.protocol.api import Member
from hypersum.protocol.placement import COPIES

UNPROVEN = "state/unproven"  # Put by a coordinator that has followed none. True if the catalog is new.
FOUNDING_S = 8.0  # A new catalog knows no nodes. Running ones ask to join within half of this.


def unheard_witnesses(members: Iterable[Member], heard: Collection[str]) -> int:
    """Return how many nodes in service are unheard, or 0 if the cluster is meant to go on without them."""
    serving = [member for member in members if member.state == "in"]
    unheard = [member for member in serving if member.id not in heard]
    one_zone = len({member.zone for member in unheard}) == 1 < len({member.zone for member in serving})
    return 0 if len(unheard) < COPIES or one_zone or 2 * len(unheard) < len(serving) else len(unheard)


def waiting_text(unheard: int) -> str:
    return (
        f"{unheard} nodes have not been heard since the catalog started, so it may be an old one: "
        f"start them, or go on without them with `hypersum cluster restore --without {unheard}`"
    )
