"""One ordered key space for both orientations of all three families of cells.

A key is a section byte, then the row and the column, big-endian. Keys compare as bytes, so any
byte string is a valid bound. Ranges are half-open.
"""

from collections.abc import Iterator
from enum import EnumType, IntEnum

from hypersum.forks import cached

FIRST = b""
LAST = b"\xff"


class _OfLinks(EnumType):
    def __iter__(cls) -> Iterator["Section"]:  # type: ignore[override]
        return (one for one in ALL_SECTIONS if not one.has_service)


class Section(IntEnum, metaclass=_OfLinks):
    """Rows are sources in SRC sections, and destinations in DST sections.

    Iterating gives the five of an ordinary matrix. Only that of services has the rest (`services.py`).
    """

    UNADDRESSED = 0
    SRC4 = 1
    SRC6 = 2
    DST4 = 3
    DST6 = 4
    SRC4_SERVICE = 5
    SRC6_SERVICE = 6
    DST4_SERVICE = 7
    DST6_SERVICE = 8

    @cached
    def words(self) -> int:
        """64-bit words in a key. The row comes first, then the column, and then any service."""
        return (1, 1, 4, 1, 4, 2, 5, 2, 5)[self]

    @property
    def has_service(self) -> bool:
        return self > Section.DST6

    @property
    def with_service(self) -> "Section":
        return Section((0, 5, 6, 7, 8)[self])

    @property
    def without_service(self) -> "Section":
        return Section(self - 4 * self.has_service)

    @property
    def address_size(self) -> int:
        """Bytes in a row, or in a column."""
        return 4 if self.words < 4 else 16

    @property
    def by_destination(self) -> bool:
        return self in (3, 4, 7, 8)

    @property
    def transposed(self) -> "Section":
        return Section((0, 3, 4, 1, 2, 7, 8, 5, 6)[self])

    @cached
    def prefix(self) -> bytes:
        """What each key of the section starts with."""
        return bytes([self])

    def bound(self, bound: bytes) -> bytes:
        """The same bound on this section's keys without their prefix."""
        if bound[:1] == self.prefix:
            return bound[1:]
        return FIRST if bound < self.prefix else LAST * (8 * self.words + 1)


ALL_SECTIONS = tuple(Section.__members__.values())


def addressed_sections(by_destination: bool) -> tuple[Section, Section]:
    """The IPv4 and the IPv6 section of one orientation."""
    return (Section.DST4, Section.DST6) if by_destination else (Section.SRC4, Section.SRC6)


def is_narrow(lo: bytes, hi: bytes) -> bool:
    """Whether a range is a few rows or cells, as a reader of one host or one /24 asks for."""
    if not lo or lo[0] >= len(ALL_SECTIONS) or len(lo) <= Section(lo[0]).address_size or len(hi) > len(lo):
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
