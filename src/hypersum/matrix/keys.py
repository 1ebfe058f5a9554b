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
        return (one for one in ALL_SECTIONS if one.has_links)


class Section(IntEnum, metaclass=_OfLinks):
    """Rows are sources in SRC sections, and destinations in DST sections.

    Iterating gives the five of an ordinary matrix. The next four are those of a stored day's services
    (`services.py`), and the rest are the table's (`table.py`).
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
    UNADDRESSED_ROWS = 9
    SRC4_ROWS = 10
    SRC6_ROWS = 11
    DST4_ROWS = 12
    DST6_ROWS = 13
    TAP_MINUTES = 14
    DST4_MINUTES = 15
    DST6_MINUTES = 16

    @cached
    def words(self) -> int:
        """64-bit words in a key. The row comes first, then the column, and then any last word."""
        return (4 if self.links in (2, 4) else 1) + (not self.has_links)

    @cached
    def links(self) -> "Section":
        """The section of an ordinary matrix that has the same keys, without their last word."""
        return Section((0, 1, 2, 3, 4, 1, 2, 3, 4, 0, 1, 2, 3, 4, 0, 3, 4)[self])

    @property
    def has_links(self) -> bool:
        """Whether it belongs to an ordinary matrix, whose keys have no last word."""
        return self <= Section.DST6

    @cached
    def in_table(self) -> bool:
        """Whether it belongs to the table, whose cells have four values."""
        return self >= Section.UNADDRESSED_ROWS

    @property
    def has_minutes(self) -> bool:
        return self >= Section.TAP_MINUTES

    @property
    def with_service(self) -> "Section":
        return Section((0, 5, 6, 7, 8)[self])

    @property
    def rows(self) -> "Section":
        """The section of the table that has the rows of these links."""
        return Section(Section.UNADDRESSED_ROWS + self.links)

    @property
    def minutes(self) -> "Section":
        """The section of the table that has the minutes of this family's destinations."""
        return Section((14, 15, 16, 15, 16)[self.links])

    @property
    def address_size(self) -> int:
        """Bytes in a row, or in a column."""
        return 4 if self.words < 4 else 16

    @property
    def by_destination(self) -> bool:
        return self.links > Section.SRC6

    @property
    def transposed(self) -> "Section":
        """The other orientation. Minutes have only one."""
        return Section((0, 3, 4, 1, 2, 7, 8, 5, 6, 9, 12, 13, 10, 11)[self])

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
TABLE_SECTIONS = tuple(section for section in ALL_SECTIONS if section.in_table)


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
