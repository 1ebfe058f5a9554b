"""The carry: all that one piece of a file hands to the next.

It depends only on the file's bytes up to the cut and on its settings, so a recount gives the same carry.
"""

import msgspec
from msgspec.structs import astuple, replace

from hypersum.capture.census import COUNTING_RULE, IDENTITY_VERSION, TRUSTING_RULE
from hypersum.capture.handover import DecoderCarry, NoHandOver
from hypersum.capture.handover_gzip import is_own_state
from hypersum.capture.records import Bookmark
from hypersum.capture.window import Position

_LAYOUT = 1
_RULES = {bytes([_LAYOUT, rule, IDENTITY_VERSION]): rule for rule in (TRUSTING_RULE, COUNTING_RULE)}
_VERSION_BYTES = 3


class Carry(msgspec.Struct, frozen=True, array_like=True):
    """The defaults are a capture's beginning."""

    position: Position = Position()
    decoder: bytes | None = None  # None at the first byte of a file.
    bookmark: Bookmark = Bookmark()
    hours: tuple[int, ...] = ()  # Every epoch hour so far, for the limits.
    mirror: bool = False  # Whether packets count by what their tunnel carries: see `tunnels.py`.
    rule: int = COUNTING_RULE  # By which the file's packets are found.

    def to_bytes(self) -> bytes:
        return bytes([_LAYOUT, self.rule, IDENTITY_VERSION]) + msgspec.msgpack.encode(astuple(self)[:-1])


def reading_rule(taken_under: int) -> int:
    """The rule by which to find the packets of a capture that was first counted under some rule."""
    return max(taken_under, TRUSTING_RULE)


def open_carry(data: bytes | None) -> Carry:
    if data is None:
        return Carry()
    if not (rule := _RULES.get(data[:_VERSION_BYTES])):
        raise NoHandOver("the carry was made by another version of hypersum")
    try:
        carry = replace(msgspec.msgpack.decode(memoryview(data)[_VERSION_BYTES:], type=Carry), rule=rule)
    except msgspec.DecodeError as error:
        raise NoHandOver(f"the carry is damaged ({error})") from None
    if not carry.position.is_possible() or not carry.bookmark.is_possible():
        raise NoHandOver("the carry is damaged")
    return carry


def can_resume(data: bytes, taken_under: int = COUNTING_RULE, mirror: bool = False) -> bool:
    """Whether a stored carry suits its capture and this machine. One that doesn't must be made again."""
    try:
        if (carry := open_carry(data)).rule != reading_rule(taken_under) or carry.mirror != mirror:
            return False
        decoder = carry.decoder
        member = DecoderCarry.decode(decoder).member if decoder else None
    except NoHandOver:
        return False
    return not member or member.codec != "gzip" or is_own_state(member.state)
