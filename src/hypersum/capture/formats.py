"""Tell captures and their compression from their first bytes. A file's name never decides."""

from enum import IntEnum

from hypersum.errors import Refused

SNIFF_BYTES = 16  # Enough for any magic number, or for an ERF record's header.


class NotACapture(Refused):
    """The content is no capture at all, rather than a damaged one."""


class Format(IntEnum):
    """The native walk knows these numbers."""

    PCAP = 0
    PCAP_MODIFIED = 1
    PCAPNG = 2
    ERF = 3


# Each magic gives the format and the ticks in a second, and is reversed in a little-endian file.
PCAP_MAGICS = {
    bytes.fromhex("a1b2c3d4"): (Format.PCAP, 10**6),
    bytes.fromhex("a1b23c4d"): (Format.PCAP, 10**9),
    bytes.fromhex("a1b2cd34"): (Format.PCAP_MODIFIED, 10**6),
}
SECTION_MAGIC = b"\n\r\r\n"
_MAGICS = {SECTION_MAGIC: Format.PCAPNG} | {
    magic[::order]: format for magic, (format, _) in PCAP_MAGICS.items() for order in (1, -1)
}
_TEXT_BYTES = bytes(range(32, 256)) + b"\t\n\f\r\x1b"


def format_of(head: bytes) -> Format | None:
    """Name the format that starts with `head`, which is shorter than SNIFF_BYTES only if the file is."""
    for magic, format in _MAGICS.items():
        if magic.startswith(head[:4]):
            return format
    return Format.ERF if is_erf_header(head) and not is_text(head) else None


def is_erf_header(head: bytes) -> bool:
    """ERF has no magic, so go by a registered record type and a length that could hold the header."""
    if len(head) < 16:
        return False
    kind, size = head[8] & 0x7F, int.from_bytes(head[10:12])
    return (1 <= kind <= 28 or kind == 48) and size >= 16


def is_text(head: bytes) -> bool:
    return not head.translate(None, _TEXT_BYTES)
