"""Tell captures and their compression from their first bytes. A file's name never decides."""

import re
import struct
from enum import IntEnum

from hypersum.errors import Refused

MIN_SNIFF_BYTES = 16  # Any magic number, or an ERF record's header.
_ERF_AHEAD_BYTES = 256  # Beyond the first record.
MAX_SNIFF_BYTES = 65_535 + _ERF_AHEAD_BYTES


class NotACapture(Refused):
    """The content is no capture at all, rather than a damaged one."""


class Format(IntEnum):
    """The native walk knows these numbers."""

    PCAP = 0
    PCAP_MODIFIED = 1
    PCAPNG = 2
    ERF = 3
    PCAP_OLD = 4  # Before version 2.4, a record's two lengths could be in the other order.


_NETSNIFF_MAGIC, _LINK_COOKED = bytes.fromhex("a1e2cb12"), 113
# Each magic gives the format and the ticks in a second, and is reversed in a little-endian file.
PCAP_MAGICS = {
    bytes.fromhex("a1b2c3d4"): (Format.PCAP, 10**6),
    bytes.fromhex("a1b23c4d"): (Format.PCAP, 10**9),
    bytes.fromhex("a1b2cd34"): (Format.PCAP_MODIFIED, 10**6),
    _NETSNIFF_MAGIC: (Format.PCAP_MODIFIED, 10**9),
}
SECTION_MAGIC = b"\n\r\r\n"
_MAGICS = {SECTION_MAGIC: Format.PCAPNG} | {
    magic[::order]: format for magic, (format, _) in PCAP_MAGICS.items() for order in (1, -1)
}
# A pcap file's magic and version, or a section header's type, length and mark of byte order.
FILE_HEADER = re.compile(
    b"|".join(
        [re.escape(magic) + rb"\0\x02\0[\0-\x04]" for magic in PCAP_MAGICS]
        + [re.escape(magic[::-1]) + rb"\x02\0[\0-\x04]\0" for magic in PCAP_MAGICS]
        + [rb"\n\r\r\n....\x1a\x2b\x3c\x4d", rb"\n\r\r\n....\x4d\x3c\x2b\x1a"]
    ),
    re.DOTALL,
)
ERF_TYPES = (*range(1, 29), 48)
ERF_ETHERNET, _ERF_POS, _ERF_IP, _ERF_PROVENANCE = (2, 11, 16, 20), (1, 10, 15, 19), (22, 23), 27
_ETHERTYPES = (0x0800, 0x86DD, 0x0806, 0x8100, 0x88A8, 0x8847, 0x8864, 0x88CC)
_IP_VERSIONS = {0x0800: 4, 0x86DD: 6}
_ERF_STEP_S = 3600  # Between a file's first records.
_UNPACK = "unpack it, and give the captures in it"
_CONVERT = "convert it with `editcap -F pcapng`"
_STENOREAD = "which is not supported: write its packets as pcap with `stenoread`"
# Where a magic stands, the magic, and what to tell the user.
_OTHER_FORMS = (
    (257, b"ustar\0", f"a tar archive: {_UNPACK}"),
    (257, b"ustar  \0", f"a tar archive: {_UNPACK}"),
    (0, b"PK\3\4", f"a zip archive: {_UNPACK}"),
    (0, b"7z\xbc\xaf\x27\x1c", f"a 7z archive: {_UNPACK}"),
    (0, b"Rar!\x1a\7", f"a RAR archive: {_UNPACK}"),
    (0, b"snoop\0\0\0", f"a snoop capture, which is not supported: {_CONVERT}"),
    (0, b"RTSS", f"a Network Monitor capture, which is not supported: {_CONVERT}"),
    (0, b"GMBU", f"a Network Monitor capture, which is not supported: {_CONVERT}"),
    (0, b"XCP\0", f"a NetXRay capture, which is not supported: {_CONVERT}"),
    # A block of Linux's packet ring: its version, and the size of its header.
    (0, b"\2\0\0\0\x30\0\0\0", f"a file of Stenographer's TPACKET_V3 blocks, {_STENOREAD}"),
    (0, b"tcpdump: ", "tcpdump's messages, perhaps mixed with a capture: keep its standard error apart"),
)
_MATRIX_FORMS = {
    rb"PAR1": "a Parquet file",
    rb"%%MatrixMarket": "a Matrix Market file",
    rb"src,dst,packets": "a CSV export",
    rb"(hypersum|unaddressed|[0-9.]{15}|[0-9a-f:]{39})[/0-9]*,[^,\n]+,[0-9]+\n": "a D4M export",
    rb"[^\0]{1,96}\.grb\0": "a tar of GraphBLAS matrices, as the Graph Challenge has",
}
TEXT_BYTES = bytes(range(32, 256)) + b"\t\n\f\r\x1b"


def format_of(head: bytes, *, trusting: bool = False) -> Format | None:
    """Name the format that starts with `head`, which is `sniff_size` long unless the file is shorter."""
    for magic, format in _MAGICS.items():
        if magic.startswith(head[:4]):
            return format
    size = int.from_bytes(head[10:12])
    return Format.ERF if _is_erf_header(head) and len(head) >= size and (trusting or _is_erf(head)) else None


def sniff_size(head: bytes, *, trusting: bool = False) -> int:
    """How many bytes `format_of` needs, given the first MIN_SNIFF_BYTES."""
    if head[:4] in _MAGICS:
        return MIN_SNIFF_BYTES
    return max(int.from_bytes(head[10:12]) + (16 if trusting else _ERF_AHEAD_BYTES), 512)


def other_form(head: bytes) -> str | None:
    """What a file is and what to do with it, if it is an archive or a capture that can't be read."""
    return next((text for at, magic, text in _OTHER_FORMS if head.startswith(magic, at)), None)


def misread_form(magic: bytes, link: int) -> str:
    """What a pcap file is and what to do with it, if the walk would give its packets false addresses.

    Earlier releases stored such files, and those must still be read as they were. Only `admit` refuses one.
    """
    if _NETSNIFF_MAGIC not in (magic, magic[::-1]) or link != _LINK_COOKED:
        return ""
    return (
        "netsniff-ng's own format with cooked headers, which is not supported: "
        "capture without `-w`, or without `-T 0xa1e2cb12`"
    )


def matrix_form(head: bytes) -> str | None:
    """What a file is, if it holds counts that were made from packets."""
    if is_graphblas(head):
        return "a GraphBLAS matrix"
    return next((form for start, form in _MATRIX_FORMS.items() if re.match(start, head)), None)


def is_graphblas(head: bytes) -> bool:
    """A serialised matrix has no magic, but starts with its size, its type and the library's version."""
    size, kind, version = struct.unpack("<QII", head[:16].ljust(16, b"\0"))
    return bool(160 <= size < 2**48 and kind <= 14 and 5 <= version // 10**6 <= 30)


def record_size(format: Format, order: str, head: bytes) -> int:
    """The size that a record's first 16 bytes claim. `order` is `<` or `>`."""
    if format == Format.ERF:
        return int.from_bytes(head[10:12])
    if format == Format.PCAPNG:
        order = (">" if head[8] == 0x1A else "<") if head[:4] == SECTION_MAGIC else order
        return int(struct.unpack_from(order + "I", head, 4)[0])
    captured, wire = map(int, struct.unpack_from(order + "II", head, 8))
    return header_size(format) + (min(captured, wire) if format == Format.PCAP_OLD else captured)


def header_size(format: Format) -> int:
    """Of a record in one of the kinds of pcap."""
    return 24 if format == Format.PCAP_MODIFIED else 16


def _is_erf_header(head: bytes) -> bool:
    if len(head) < 16 or is_text(head[:16]):
        return False
    return head[8] & 0x7F in ERF_TYPES and int.from_bytes(head[10:12]) >= 16


def _is_erf(head: bytes) -> bool:
    """ERF has no magic, and one header in five passes by chance. So ask for a known frame, or two times."""
    head, times_s = head[: sniff_size(head)], list[int]()
    if head[8] & 0x7F == _ERF_PROVENANCE and not any(head[int.from_bytes(head[10:12]) :]):
        return bool(int.from_bytes(head[4:8], "little"))
    while _is_erf_header(head):
        size, wire, second = (
            *map(int.from_bytes, (head[10:12], head[14:16])),
            int.from_bytes(head[4:8], "little"),
        )
        if _has_known_frame(head[:size], wire):
            return True
        # A small number is more often a count in some other file than a time.
        if wire and second >> 29 and size < wire + _ERF_AHEAD_BYTES:
            if any(abs(second - other) <= _ERF_STEP_S for other in times_s):
                return True
            times_s.append(second)
        head = head[size:]
    return False


def _has_known_frame(record: bytes, wire: int) -> bool:
    kind, at, more = record[8] & 0x7F, 16, record[8] >> 7
    while more and at < len(record):  # Extension headers
        at, more = at + 8, record[at] >> 7
    frame = record[at : at + 2 + wire]
    if kind in ERF_ETHERNET:
        ethertype, version = int.from_bytes(frame[14:16]), int.from_bytes(frame[16:17]) >> 4
        return (
            ethertype in _ETHERTYPES and _IP_VERSIONS.get(ethertype, version) == version and len(frame) > 16
        )
    if kind in _ERF_IP and len(frame) >= 20:
        return frame[:1] + frame[2:4] == b"\x45" + wire.to_bytes(2) or (
            frame[0] >> 4 == 6 and int.from_bytes(frame[4:6]) + 40 == wire
        )
    return kind in _ERF_POS and frame[:3] in (b"\xff\x03\0", b"\xff\x03\x02", b"\x0f\0\x08", b"\x0f\0\x86")


def is_text(head: bytes) -> bool:
    return not head.translate(None, TEXT_BYTES)
