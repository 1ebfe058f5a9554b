"""Everything that can change a coordinator's `State`, and every effect that a change can have.

An event that follows from slow work carries what that work assumed. `State` checks it as it applies the
event, so no task has to look again after it has waited.
"""

from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct

from hypersum.protocol import api
from hypersum.protocol.messages import Echo, Join
from hypersum.protocol.view import Grant


class BeatDue(Struct, frozen=True):
    seed: bytes  # For the ids of new groups.


class Echoed(Struct, frozen=True):
    node: str
    echo: Echo


class EchoedAgain(Struct, frozen=True):
    """These have answered, and said nothing new."""

    nodes: Sequence[str]


class Missed(Struct, frozen=True):
    node: str
    patience_s: float = 0  # It isn't down before so long a silence, if that is longer than usual.


class Unasked(Struct, frozen=True):
    """No relay of their team has answered in time, so their silence until now shows nothing."""

    nodes: Sequence[str]


class Late(Struct, frozen=True):
    """A node has answered an earlier heartbeat, so it is only busy."""

    node: str


class BeatEnded(Struct, frozen=True):
    control_count: int
    is_busy: bool = False  # As in `Slowness`.


class Joined(Struct, frozen=True):
    call: Join
    replaces: Sequence[str] = ()  # Silent members that had its address or disk.


class Remembered(Struct, frozen=True):
    """Members of format 1 that have yet to join."""

    members: Sequence[api.Member]


class DrainAsked(Struct, frozen=True):
    node: str


class Emptied(Struct, frozen=True):
    """A draining node has nothing left that is needed."""

    node: str


class SlotsPlanned(Struct, frozen=True):
    groups: Mapping[str, api.Group]
    assumed: Mapping[str, api.Group]
    purpose: str


class StraysFound(Struct, frozen=True):
    nodes: Mapping[str, Collection[str]]  # By group, the nodes that have its copies but none of its slots.


class GroupAudited(Struct, frozen=True):
    assumed: api.Group
    leaving: tuple[str, ...]  # Those of its former nodes that are still needed.


class OwnersListed(Struct, frozen=True):
    """Of the ids from before commit `floor`, only these are still open."""

    floor: int
    open_ids: Sequence[str]


class TapHeard(Struct, frozen=True):
    name: str
    times_s: Sequence[int] = ()  # Of the last packet of each hour in an upload that was acknowledged.
    live: bool = False


class TokenMade(Struct, frozen=True):
    grant: Grant


class Founded(Struct, frozen=True):
    """An operator has said that an empty catalog is a new one."""


class ClaimsTrusted(Struct, frozen=True):
    """An operator vouches for the nodes that tell of a lost commit, and can't prove it."""


class Proven(Struct, frozen=True):
    """Enough nodes have been heard to know whether the catalog is an old one."""


class Resumed(Struct, frozen=True):
    """A restore or a migration has ended."""

    reason: str  # For which the catalog was halted.
    migration_owed: bool = False


class CloseAwaited(Struct, frozen=True):
    awaited: bool
    rebuilding: bool = False
    adding_much: bool = False  # A large day is being rebuilt, or a round has many leaves.
    stands_back: bool = False


class BandsCut(Struct, frozen=True):
    day: str
    starts: tuple[bytes, ...]


Event = (
    (
        BeatDue
        | Echoed
        | EchoedAgain
        | Missed
        | Unasked
        | Late
        | BeatEnded
        | Joined
        | Remembered
        | DrainAsked
        | Emptied
    )
    | (SlotsPlanned | StraysFound | GroupAudited | OwnersListed)
    | (TapHeard | api.SetTap | api.TakeTaps | TokenMade | api.RevokeToken | Resumed | CloseAwaited | BandsCut)
    | (Founded | ClaimsTrusted | Proven)
)


class Stage(Struct, frozen=True):
    """Make this change to the catalog."""

    puts: Mapping[str, object]
    deletes: Sequence[str] = ()


class Recheck(Struct, frozen=True):
    """The copies on these nodes or of these groups may have changed."""

    nodes: Collection[str] = ()
    groups: Collection[str] = ()


class Log(Struct, frozen=True):
    level: int
    text: str


Effect = Stage | Recheck | Log
