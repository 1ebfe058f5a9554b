"""What a packet's own lengths and checksums say of its bytes. Only a doubtful record is asked.

Cards fill checksums in after the capture, taps slice packets, and anonymisers change them. So a checksum
is right, wrong or unknown, and only a right one is proof.
"""

import re
from typing import NamedTuple

from hypersum.capture.framing import Packet
from hypersum.matrix.keys import Reason

MAX_TRAILER_BYTES = 48  # What may follow an IP packet: padding, a checksum, a tap's timestamp.
_CHECKSUM_AT = {1: 2, 6: 16, 17: 6, 58: 2}  # In ICMP, TCP, UDP and ICMPv6.
_LEAST_TRANSPORT_BYTES = 8
# Familiar EtherTypes, and how their payloads begin.
_ETHERTYPES = {
    0x0806: rb"\0.\x08\0.\x04|\0{6}",  # ARP, also where an anonymiser has wiped it
    0x8035: rb"\0.\x08\0.\x04",
    0x8808: rb"\0[\1-\6]|\1\1",  # Pause
    0x8809: rb"[\1\2][\1\2]|\3\0|\n\0",  # LACP and its kin
    0x8863: rb"\x11[\x07\x09\x19\x65\xa7]",  # PPPoE discovery
    0x888E: rb"[\1-\3][\0-\x08][\0-\5]",  # EAPOL
    0x88CC: rb"\2.[\1-\7]",  # LLDP
    0x88E5: rb"[\x0c-\x0f\x1c-\x1f\x2c-\x2f\x4c-\x4f\x5c-\x5f][\0-\x2f]",  # MACsec with encryption
    0x88F7: rb".[\x02\x12][\0-\5]",  # PTP
    0x8902: rb"[\0\x20\x40\x60\x80\xa0\xc0\xe0][\1-\x3f]",  # CFM
    0x9000: rb"[\0\x08]\0[\0-\2]\0",  # Loopback
}
_LLC_STARTS = (b"\x42\x42\3", b"\xaa\xaa\3", b"\xfe\xfe\3")


class Proof(NamedTuple):
    """Offsets are in the packet's record. The defaults are for a packet with no IP header."""

    fits: bool = False  # Whether the IP header's length is that of the frame.
    header: bool | None = None  # Whether IPv4's checksum is right.
    payload: bool | None = None  # Whether that of TCP, UDP or ICMP is.
    sum_error: int = 0  # What IPv4's header lacks for a right checksum.
    addresses: range = range(0)
    end: int = 0  # Of the IP packet.
    has_transport: bool = False  # Whether the header of TCP, UDP or ICMP was captured. None is all zeros.

    def covers(self, at: int) -> bool:
        """Whether the byte at this offset is proved to be the packet's own."""
        return bool(self.payload) and at < self.end


def proof_of(packet: Packet | None) -> Proof:
    if packet is None or (at := packet.ip) is None:
        return Proof()
    data = packet.record[at : packet.end]
    header, error = None, 0
    if data[0] >> 4 == 4:
        size, total, first, last = 4 * (data[0] & 15), int.from_bytes(data[2:4]), 12, 20
        protocol = None if int.from_bytes(data[6:8]) & 0x3FFF else data[9]  # A fragment has only a part.
        if len(data) >= size:
            error = -_sum(data[:size]) % 0xFFFF
            header = None if error and not any(data[10:12]) else not error
    else:
        size, total, first, last, protocol = 40, 40 + int.from_bytes(data[4:6]), 8, 40, data[6]
    fits = 0 <= packet.frame + packet.wire - at - total <= MAX_TRAILER_BYTES
    payload, known = None, protocol in _CHECKSUM_AT and len(data) >= size + _LEAST_TRANSPORT_BYTES
    if protocol and known and header is not False and size + _LEAST_TRANSPORT_BYTES <= total <= len(data):
        payload = _transport_is_right(protocol, data[first:last], data[size:total])
    return Proof(fits, header, payload, error, range(at + first, at + last), at + total, known)


def is_familiar(packet: Packet) -> bool:
    """Whether it is unaddressed for a reason that random bytes would hardly give."""
    kind, detail = divmod(packet.reason, 2**32)
    if kind == Reason.LLC:  # It names one service twice.
        return any(start in packet.record[packet.frame :][:32] for start in _LLC_STARTS)
    if kind == Reason.ETHERTYPE:
        return detail in _ETHERTYPES
    return packet.ip is None and kind in (Reason.PPP, Reason.MPLS)


def is_recognised(packet: Packet) -> bool:
    """The same, by more than an EtherType, which one run of noise in 6,000 spells."""
    kind, detail = divmod(packet.reason, 2**32)
    if kind != Reason.ETHERTYPE or detail not in _ETHERTYPES:
        is_control = kind == Reason.PPP and detail & 0xBD01 == 0x8001  # LCP, IPCP and their like
        return is_control or (kind == Reason.LLC and is_familiar(packet))
    # A cooked header of version 2 has 18 more bytes after it.
    pattern = b"%s(?:.{18})?(?:%s)" % (re.escape(detail.to_bytes(2)), _ETHERTYPES[detail])
    return bool(re.search(pattern, packet.record[packet.frame : packet.end], re.DOTALL))


def is_real(packet: Packet | None) -> bool:
    """Whether some bytes hold a packet, by more than the lengths in their record's header."""
    if packet is None or packet.ip is not None:
        return proof_of(packet).fits
    return packet.reason >> 32 == Reason.ETHERTYPE and is_familiar(packet)


def _transport_is_right(protocol: int, addresses: bytes, segment: bytes) -> bool | None:
    pseudo = 0 if protocol == 1 else _sum(addresses) + protocol + len(segment)
    if not any(segment):
        return None
    if (pseudo + _sum(segment)) % 0xFFFF == 0:
        return True
    # For a card to finish, a kernel leaves nothing, or the sum of the addresses with or without the length.
    field = int.from_bytes(segment[_CHECKSUM_AT[protocol] :][:2]) % 0xFFFF
    return None if field in (0, pseudo % 0xFFFF, (pseudo - len(segment)) % 0xFFFF) else False


def _sum(data: bytes) -> int:
    return int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF
