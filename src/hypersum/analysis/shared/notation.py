"""How people and feeds write one address, prefix or range. An address is 4 or 16 big-endian bytes."""

import ipaddress
import re
from socket import AF_INET, AF_INET6, inet_ntop, inet_pton

from hypersum.errors import HypersumError

Range = tuple[bytes, bytes]  # First and last, both included: the last address has no successor.

V4, V6 = 4, 16
MAPPED = bytes(10) + b"\xff\xff"  # What an IPv4 address follows in its IPv6 form.
ONLY_IPV6 = "%ipv6"  # After a mapped address, it leaves the IPv4 form out.
Embedding = tuple[bytes, int]  # An IPv6 prefix that an IPv4 address follows: its first address and length.

_LONGEST_WORD = 200  # No entry is longer, and the time to match a word grows with its square.
_DEFANGED = re.compile(r"[\[({](?:([.:/]|://)|dot)[\])}]")
_PORT = re.compile(r"(?:([0-9.]+)|\[([^]]+)\]):[0-9]{1,5}")
_COLON_RANGE = re.compile(r"\A([0-9]+(?:\.[0-9]+){3}):(?=[0-9]+\.)")  # As in the Graph Challenge's zones.
_STARS = re.compile(r"((?:[0-9]+\.){1,3})\*(?:\.\*){0,2}")
_DOTTED = re.compile(r"[0-9]{1,3}(?:\.[0-9]{1,3}){3}")
_LIKE = re.compile(
    r"\[?(?:[0-9]{1,3}\.[0-9*]{1,3}\.[0-9*]{1,3}(?:\.[0-9*][^\s]*|/[0-9]+)?|[0-9]{1,3}\.\*"
    r"|[0-9a-f:]*(?:::|(?::[0-9a-f]*){6}|[0-9a-f]{3}:[0-9a-f]{3}[0-9a-f]?:)[-0-9a-f:./\]]*(?:%[\w.-]+(?:\]:[0-9]+|\]|/[0-9]+)?)?)",
    re.IGNORECASE,
)


class Unreadable(HypersumError):
    """A word is no address, or could mean two things. A second argument is its line."""


def address_text(address: bytes, bits: int = 128) -> str:
    """Return the usual short form, with `/bits` if that is less than the whole address."""
    if len(address) == V4:
        text = inet_ntop(AF_INET, address)
    elif address.startswith(bytes(12)):  # The C library would end it in dotted form.
        text = str(ipaddress.IPv6Address(address))
    else:
        text = inet_ntop(AF_INET6, address)
    return f"{text}/{bits}" if bits < 8 * len(address) else text


def range_text(first: bytes, last: bytes) -> str:
    """Return an address, a prefix, or else `FIRST-LAST`."""
    if first == last:
        return address_text(first)
    bits = prefix_length(first, last)
    return f"{address_text(first)}-{address_text(last)}" if bits is None else address_text(first, bits)


def prefix_length(first: bytes, last: bytes) -> int | None:
    """Return None if the range is not one prefix."""
    low, spare = int.from_bytes(first), int.from_bytes(first) ^ int.from_bytes(last)
    return None if spare & (spare + 1) or low & spare else 8 * len(first) - spare.bit_length()


def prefix_range(address: bytes, bits: int) -> Range:
    """Return the prefix that holds an address."""
    number, spare = int.from_bytes(address), (1 << 8 * len(address) - bits) - 1
    return (number & ~spare).to_bytes(len(address)), (number | spare).to_bytes(len(address))


def prefixes(first: bytes, last: bytes) -> list[tuple[bytes, int]]:
    """Cut a range into the fewest prefixes: their first addresses and lengths."""
    if (bits := prefix_length(first, last)) is not None:
        return [(first, bits)]
    networks = ipaddress.summarize_address_range(ipaddress.ip_address(first), ipaddress.ip_address(last))
    return [(network.network_address.packed, network.prefixlen) for network in networks]


def is_like_address(word: str) -> bool:
    """Whether a word was meant as an address, however mistyped. Dates, times and counts are not."""
    return bool(_LIKE.fullmatch(armed(word[:_LONGEST_WORD])))


def meanings(word: str) -> tuple[Range, ...]:
    """Read a word. A log's `::ffff:192.0.2.7` means the IPv4 address, though a packet can carry it too."""
    first, last = found = parse_range(word)
    # Lists of bogons hold the whole mapped block, and don't mean all of IPv4 by it.
    is_mapped = first.startswith(MAPPED) and last.startswith(MAPPED) and prefix_length(first, last) != 96
    if is_mapped and ONLY_IPV6 not in word:
        return (first[-V4:], last[-V4:]), found
    return (found,)


def parse_range(word: str) -> Range:
    """Read an address, a prefix (host bits are dropped) or a range. A port is dropped too."""
    try:  # Most words are plain, and a list can have a million.
        address = inet_pton(AF_INET6 if ":" in word else AF_INET, word)
        return address, address
    except (OSError, ValueError):
        pass
    try:
        return _unusual(armed(word))
    except (OSError, ValueError):
        raise Unreadable(
            f"{word[:80]!r} is not an address, a prefix or a range: "
            "write 192.0.2.7, 2001:db8::/32 or 192.0.2.1-192.0.2.9"
        ) from None


def masked(address: bytes, mask: bytes) -> Range:
    """Apply a netmask such as 255.255.255.0, or a wildcard mask such as 0.0.0.255."""
    number = int.from_bytes(mask)
    if not number:  # As a netmask it would make the address pointless, unless that is zero too.
        return prefix_range(address, 32 if any(address) else 0)
    for spare in number ^ 0xFFFFFFFF, number:
        if not spare & (spare + 1):
            return prefix_range(address, 32 - spare.bit_length())
    raise Unreadable(f"the mask {address_text(mask)} has gaps: list its prefixes one by one")


def armed(word: str) -> str:
    """Undo what reports do to keep an address from becoming a link."""
    return _DEFANGED.sub(lambda found: found[1] or ".", word)


def _unusual(word: str) -> Range:
    if "/" in word:
        text, _, length = word.partition("/")
        address = _address(text.strip("[]"))
        if len(address) == V4 and "." in length:
            return masked(address, _address(length))
        length = length.removesuffix("]")
        if not (length.isascii() and length.isdigit() and int(length) <= 8 * len(address)):
            raise ValueError(word)
        return prefix_range(address, int(length))
    if port := _PORT.fullmatch(word):
        word = port[1] or port[2]
    if stars := _STARS.fullmatch(word):
        given = stars[1].count(".")
        return prefix_range(_address(stars[1] + ".".join("0" * (4 - given))), 8 * given)
    start, dash, end = _COLON_RANGE.sub(r"\1-", word).strip("[]").partition("-")
    if end.isdigit() and "." in start:  # Only the last octet is repeated.
        end = f"{start.rpartition('.')[0]}.{end}"
    first, last = _address(start), _address(end if dash else start)
    if len(first) != len(last) or first > last:
        raise ValueError(word)
    return first, last


def _address(text: str) -> bytes:
    if ":" in text:
        return inet_pton(AF_INET6, text.partition("%")[0])
    try:
        return inet_pton(AF_INET, text)
    except OSError:
        if not _DOTTED.fullmatch(text):
            raise
    octets = text.split(".")
    # Padding every octet, so that text sorts, is always decimal. To `inet_aton`, 010 is eight.
    if len(text) < len("000.000.000.000") and any(re.fullmatch("0[1-7][0-7]", octet) for octet in octets):
        raise Unreadable(f"{text!r} is octal to some tools and decimal to others: drop the leading zero")
    return bytes(map(int, octets))
