"""The few frames that have fields in the byte order of the machine that wrote them."""

import struct

PFLOG, NFLOG = 117, 239
_PFLOG_NUMBERS = range(44, 60, 4)  # Where its header has numbers of users and processes.
_COOKED = {113: (14, 16), 276: (0, 20)}  # By link type, where the protocol is, and where the header ends.
SWAPPED_LINKS = (PFLOG, NFLOG, *_COOKED)  # Their frames may depend on the writer's byte order.
_CAN = b"\0\x0c", b"\0\x0d"  # These frames begin with an id in the writer's byte order.


def in_other_order(link: int, frame: bytes) -> bytes:
    """Return a frame with its log header or CAN id as a machine of the other byte order has it."""
    if link not in SWAPPED_LINKS:
        return frame
    other = bytearray(frame)
    for at in _PFLOG_NUMBERS if link == PFLOG and frame else ():
        if at + 4 <= min(len(frame), frame[0]):
            other[at : at + 4] = frame[at : at + 4][::-1]
    protocol, at = _COOKED.get(link, (0, len(frame)))
    if frame[protocol : protocol + 2] in _CAN and at + 4 <= len(frame):
        other[at : at + 4] = frame[at : at + 4][::-1]
    if link == NFLOG and len(frame) >= 8:
        own, wanted = ("<HH", ">HH") if frame[6] else (">HH", "<HH")  # The first attribute's type is small.
        at = length = 4
        while length >= 4 and at + 4 <= len(frame):
            length, kind = struct.unpack_from(own, frame, at)
            struct.pack_into(wanted, other, at, length, kind)
            at += length + -length % 4
    return bytes(other)
