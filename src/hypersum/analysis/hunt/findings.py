"""A finding: what a hunt tells the analyst of one incident."""

import shlex
from collections.abc import Callable
from hashlib import sha256
from typing import Literal

from msgspec import Struct

Kind = Literal[
    "scan", "flood", "guessing", "transfer", "beacon", "service", "change", "quiet-tap", "contact", "largest"
]
Direction = Literal["inbound", "outbound", "internal", "external"]
Note = Callable[[str], None]


class Finding(Struct, frozen=True, kw_only=True):
    id: str  # The same whenever it is hunted again, though it grows or goes on past midnight.
    kind: Kind
    address: str  # Or a prefix, or a tap's name.
    hours: list[int]
    value: int
    baseline: int  # In the same unit, which `why` names.
    why: str
    command: str
    day: str
    score: float  # Orders of magnitude by which it stands out.
    recurring: bool = False  # Earlier days had the like, from this address or from others.
    peer: str | None = None  # The other end, if it is of one link.
    direction: Direction | None = (
        None  # Of the calls, or of a transfer's bulk. It needs the site's addresses.
    )
    since: str | None = None  # The earlier day on which it began.
    # The rest are of its traffic in its hours, as far as its day keeps that.
    sent_bytes: int | None = None
    received_bytes: int | None = None
    services: list[str] = []
    taps: list[str] = []
    caller: Literal["address", "peer"] | None = None  # The end that opened the connections.
    start: str | None = None  # Its first minute.
    rate: float | None = (
        None  # Packets a second, in its busiest minute if it has a start, or else on average.
    )


def direction_of(is_from_inside: bool, is_to_inside: bool) -> Direction:
    if is_from_inside:
        return "internal" if is_to_inside else "outbound"
    return "inbound" if is_to_inside else "external"


def finding_id(*names: str) -> str:
    return sha256("\0".join(names).encode(errors="replace")).hexdigest()[:16]


def numbered(first_id: str, number: int) -> str:
    """Return the id of an address's so-manieth incident of a kind in a day."""
    return first_id if number == 1 else f"{first_id}-{number}"


def first_id_of(name: str) -> str:
    return name.partition("-")[0]


def command(*words: str) -> str:
    return shlex.join(["hypersum", *words])
