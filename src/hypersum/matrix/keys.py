"""One ordered key space for both orientations of all three families of cells.

A key is a section byte, then the row and the column, big-endian. Keys compare as bytes, so any
byte string is a valid bound. Ranges are half-open.
"""

from enum import IntEnum

from hypersum.forks import cached

FIRST = b""
LAST = b"\xff"


class Section(IntEnum):
    """Rows are sources in SRC sections, and destinations in DST sections."""

    UNADDRESSED = 0
    SRC4 = 1
    SRC6 = 2
    DST4 = 3
    DST6 = 4

    @cached
    def words(self) -> int:
        """64-bit words in a key. The row is the high half, and the column the low half."""
        return (1, 1, 4, 1, 4)[self]

    @property
    def address_size(self) -> int:
        """Bytes in a row, or in a column."""
        return 4 * self.words

    @property
    def by_destination(self) -> bool:
        return self >= Section.DST4

    @property
    def transposed(self) -> "Section":
        return Section((0, 3, 4, 1, 2)[self])

    @cached
    def prefix(self) -> bytes:
        """What each key of the section starts with."""
        return bytes([self])

    def bound(self, bound: bytes) -> bytes:
        """The same bound on this section's keys without their prefix."""
        if bound[:1] == self.prefix:
            return bound[1:]
        return FIRST if bound < self.prefix else LAST * (8 * self.words + 1)


def addressed_sections(by_destination: bool) -> tuple[Section, Section]:
    """The IPv4 and the IPv6 section of one orientation."""
    return (Section.DST4, Section.DST6) if by_destination else (Section.SRC4, Section.SRC6)


def is_narrow(lo: bytes, hi: bytes) -> bool:
    """Whether a range is a few rows or cells, as a reader of one host or one /24 asks for."""
    if not lo or lo[0] > Section.DST6 or len(lo) <= Section(lo[0]).address_size or len(hi) > len(lo):
        return False
    return int.from_bytes(hi.ljust(len(lo), b"\0")) - int.from_bytes(lo) <= 256


class Reason(IntEnum):
    """Why a packet has no addresses. Its key is `reason << 32 | detail`. The numbers are stored."""

    TRUNCATED = 0
    ETHERTYPE = 1
    LLC = 2
    PPP = 3
    FAMILY = 4
    IP_VERSION = 5
    MPLS = 6
    ERF_TYPE = 7
    LINK = 8


_REASON_TEXT: dict[int, str] = {
    Reason.TRUNCATED: "truncated",
    Reason.ETHERTYPE: "ethertype-0x{:04x}",
    Reason.LLC: "llc",
    Reason.PPP: "ppp-0x{:04x}",
    Reason.FAMILY: "address-family-{}",
    Reason.IP_VERSION: "ip-version-{}",
    Reason.MPLS: "mpls-payload",
    Reason.ERF_TYPE: "erf-type-{}",
    Reason.LINK: "link-type-{}-control",
}


def reason_text(code: int) -> str:
    """Name the key of an unaddressed cell."""
    reason, detail = divmod(code, 1 << 32)
    return _REASON_TEXT.get(reason, f"reason-{reason}-{{}}").format(detail)
