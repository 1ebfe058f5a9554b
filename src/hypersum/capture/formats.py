"""Tell captures and their compression from their first bytes. A file's name never decides."""

from enum import IntEnum

from hypersum.errors import Refused

MIN_SNIFF_BYTES = 16  # Any magic number, or an ERF record's header.
MAX_SNIFF_BYTES = 65_535 + 16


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
    """Name the format that starts with `head`, which is `sniff_size` long unless the file is shorter."""
    for magic, format in _MAGICS.items():
        if magic.startswith(head[:4]):
            return format
    # ERF has no magic. One plausible header could be chance, so ask for its record and for the next.
    size = int.from_bytes(head[10:12])
    if _is_erf_header(head) and len(head) >= size and (len(head) < size + 16 or _is_erf_header(head[size:])):
        return Format.ERF
    return None


def sniff_size(head: bytes) -> int:
    """How many bytes `format_of` needs, given the first MIN_SNIFF_BYTES."""
    return MIN_SNIFF_BYTES if head[:4] in _MAGICS else int.from_bytes(head[10:12]) + 16


def _is_erf_header(head: bytes) -> bool:
    if len(head) < 16 or is_text(head[:16]):
        return False
    kind, size = head[8] & 0x7F, int.from_bytes(head[10:12])
    return (1 <= kind <= 28 or kind == 48) and size >= 16


def is_text(head: bytes) -> bool:
    return not head.translate(None, _TEXT_BYTES)
