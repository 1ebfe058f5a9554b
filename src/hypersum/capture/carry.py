"""The carry: all that one piece of a file hands to the next.

It depends only on the file's bytes up to the cut, so counting a piece again gives the same carry.
"""

import msgspec

from hypersum.capture.census import COUNTING_RULE, IDENTITY_VERSION
from hypersum.capture.handover import DecoderCarry, NoHandOver
from hypersum.capture.handover_gzip import is_own_state
from hypersum.capture.records import Bookmark
from hypersum.capture.window import Position

_VERSION = bytes([1, COUNTING_RULE, IDENTITY_VERSION])  # The first is that of this layout.


class Carry(msgspec.Struct, frozen=True, array_like=True):
    """The defaults are a capture's beginning."""

    position: Position = Position()
    decoder: bytes | None = None  # None at the first byte of a file.
    bookmark: Bookmark = Bookmark()
    hours: tuple[int, ...] = ()  # Every epoch hour so far, for the limits.

    def to_bytes(self) -> bytes:
        return _VERSION + msgspec.msgpack.encode(self)


def open_carry(data: bytes | None) -> Carry:
    if data is None:
        return Carry()
    if not data.startswith(_VERSION):
        raise NoHandOver("the carry was made by another version of hypersum")
    try:
        carry = msgspec.msgpack.decode(memoryview(data)[len(_VERSION) :], type=Carry)
    except msgspec.DecodeError as error:
        raise NoHandOver(f"the carry is damaged ({error})") from None
    if not carry.position.is_possible() or not carry.bookmark.is_possible():
        raise NoHandOver("the carry is damaged")
    return carry


def can_resume(data: bytes) -> bool:
    """Whether a stored carry suits this release and this machine. One that doesn't must be made again."""
    try:
        decoder = open_carry(data).decoder
        member = DecoderCarry.decode(decoder).member if decoder else None
    except NoHandOver:
        return False
    return not member or member.codec != "gzip" or is_own_state(member.state)
