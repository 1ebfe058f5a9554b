"""What all calls share: routes, roles, time limits, and the stamps of those that change something."""

import re
from typing import Annotated, ClassVar, Generic, Literal, Self, TypeVar

from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.protocol.witness import Witness

R = TypeVar("R")

CALL_S = 5.0
STAMP_S = 30.0  # A `Change` takes effect within this time of its stamp, or never.
UNDECIDED = "may or may not have taken effect"  # In the refusal of a `Change` that spans a restore.
DISK_HEADER = "Hypersum-Disk"  # A request with `Member.disk` here is refused by any other disk.
Role = Literal["tap", "ask", "read", "admin", "node"]
Halts = Literal["none", "migration", "any"]
Day = Annotated[str, Meta(pattern=r"\A[0-9]{4}-[0-9]{2}-[0-9]{2}\Z")]
Name = Annotated[str, Meta(pattern=r"\A[^/\x00-\x1f\x7f]{1,255}\Z")]


class Call(Struct, Generic[R], frozen=True):
    """A request whose reply is an R. Admins may make all but the nodes' own."""

    role: ClassVar[Role] = "admin"
    in_halt: ClassVar[Halts] = "none"  # In which it is answered. With "any", an unproven catalog does too.

    @classmethod
    def route(cls) -> str:
        return "/v1/" + re.sub(r"(?<=.)(?=[A-Z])", "-", cls.__name__).lower()

    @classmethod
    def reply(cls) -> type[R]:
        return cls.__orig_bases__[0].__args__[0]  # type: ignore[attr-defined,no-any-return]

    @property
    def hasty(self) -> bool:
        """Whether little is lost by giving it up, so that one missed heartbeat is reason enough."""
        return False


class Signed(Call[R], frozen=True, kw_only=True):
    """A call that only a coordinator may make, though a worker may pass it on: see `node/signing.py`."""

    signature: bytes = b""


class Stamp(Struct, frozen=True):
    """When a call was made, by the coordinator's own reckoning."""

    term_id: str
    commit: int
    at_s: float
    id: Annotated[bytes, Meta(max_length=16)]  # All tries of one call have that of its first stamp.
    since: Witness | None = None  # The same goes for this commit, which says when the call began.


class Change(Call[R], frozen=True, kw_only=True):
    """A call that changes something: see `control/state/call_outcomes.py`.

    A node stamps one that has no stamp.
    """

    stamp: Stamp | None = None
    grant: bytes = b""  # The digest of the caller's token, which the node fills in.

    @property
    def subject(self) -> tuple[str, ...]:
        """What it changes. It outdates earlier calls whose subjects begin with the same words."""
        raise NotImplementedError

    def stamped(self, stamp: Stamp) -> Self:
        first = self.stamp or stamp
        return replace(self, stamp=replace(stamp, id=first.id, since=first.since))


class GetStamp(Call[Stamp], frozen=True):
    """Return a stamp for a `Change`. One from before a restore would be of no use, so it waits too."""

    role = "tap"
    in_halt: Halts = "none"  # type: ignore[misc]  # That of the call which it is for.
