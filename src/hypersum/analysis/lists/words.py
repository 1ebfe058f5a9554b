"""The words of one cell, or of one typed option."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress

from hypersum.analysis.notation import (
    V4,
    Range,
    Unreadable,
    armed,
    is_like_address,
    masked,
    meanings,
    parse_range,
    prefix_length,
    prefix_range,
)

BARE = re.compile(r"[0-9a-fA-F.:/]+").fullmatch
SHORT_MASK = re.compile(r"(128|192|224|240|248|252|254)\.0\.0\.0").fullmatch  # Or an address.
LENGTH = re.compile(r"/?\s*([0-9]{1,3})(?:\.0)?").fullmatch  # A column with gaps is often saved as floats.
WHOLE_NUMBER = re.compile(r"([0-9]{1,39})(?:\.0)?").fullmatch
# A length or a mask in brackets, or a mask as ifconfig prints it.
ODD_LENGTH = re.compile(
    r"[(\[]\s*(?:/\s*[0-9]{1,3}|255(?:\.[0-9]+){3})\s*[)\]]|(?i:(?:0x)?(?:ff)+[8cef]?[8ce]?0*(?<=\w{8}))"
    r"|[a-zA-Z]+[=:]255(?:\.[0-9]+){3}"
).fullmatch
# A number however it is dressed, as in `[24]` or `len=24`. Only its address shows if it may be a length.
LIKE_LENGTH = re.compile(
    r"\W*(?:(?:prefix|pfx|cidr|(?:net)?mask|len(?:gth)?|bits)\W*)*([0-9]{1,3})(?:\.0)?\W*(?:bits?\W*)?",
    re.IGNORECASE,
).fullmatch
NOTHING = re.compile(r"|[-\N{EN DASH}\N{EM DASH}]+|none|null|n/?a", re.IGNORECASE).fullmatch
NEAR_ADDRESS = re.compile(r"(?:[0-9]{1,3}\.){2}[0-9xXO?]{1,4}\.[0-9xXO?]{1,4}").fullmatch  # As in `10.0.1.x`.
ENDINGS = re.compile(r"(?<![^\s,;&])\.[0-9]{1,3}(?=\s*(?:[,;&]|$))").findall  # As in `192.0.2.1, .7`.
DHCP_HOSTS = ("0.0.0.0", "255.255.255.255")  # Or masks.

_SEPARATORS = re.compile(r"""(?:[\[({]["']|["'][\])}]|[\s,;|"'])+""")  # As Python prints a list.
_WORD = r"""[^-\s,;|"'\N{EN DASH}\N{EM DASH}]+"""
_DASH = re.compile(rf"(?<![\w.:])({_WORD})(\s*[-\N{{EN DASH}}\N{{EM DASH}}]\s*)(?=({_WORD}))")
_UP_TO = re.compile(
    r"((?:[0-9]{1,3}\.){3}[0-9]{1,3})\s+(?:(?:up )?to|until|till?|through|thru|bis|à|al|até|hasta|tot|t/m"
    r"|~|-+>|\.{2,3}|…)\s+(\.?[0-9]{1,3})(?![\w.:])",
    re.IGNORECASE,
)
_SLASH = re.compile(r"([0-9]|:[0-9a-fA-F]{0,4})\s*/\s*(?=[0-9])")
# What looks like an address, however mistyped: four parts, a star, a prefix such as `10/8`, or IPv6.
# Times, whole dates, scores such as `9.8/10` and reverse names don't.
_SIGHTING = re.compile(
    r"""(?=[\da-f:])(?:
        (?<!\d)\d{1,3}(?:\.[\dxo?*]{1,3}){2}\.(?:\d++|[xo?*]++)(?!(?:\.[\w-]+){1,9}\.[a-z]{2})
      | (?<![\w.])\d{1,3}(?:\.\d{1,3}){0,2}\.\*
      | (?<![\w./:-])(?:\d{1,3}/8|2[24][04]/[34]|100\.64/10|\d{1,3}(?:\.\d{1,3}){1,2}/(?:8|1[1-9]|2\d))
        (?![\w/]|\.\d)
      | (?<![^\W_])(?=[\da-f:]{0,39}?(?:::|[\da-f]{3}:[\da-f]{3,4}:)|(?:[\da-f]{0,4}:){6})
        (?:[\da-f]{4}:[\w:]*|[\da-f:]++(?!\w))
    )""",
    re.IGNORECASE | re.VERBOSE,
).findall
# A reverse name, as in `5.0.0.10.example.com`. What tcpdump prints has only a port's name after the address.
_NAME = re.compile(r"[\w.-]{0,200}?(?:[0-9]{1,3}\.){4}(?:[\w-]{1,63}\.){1,9}[a-zA-Z]{2,}\.?").fullmatch
# Far quicker than the whole test, and it rules out times too.
_MAYBE = re.compile(r"[0-9]\.[0-9*]|::|:\w*:\w*:|\w{3}:\w{3}|[\[({]").search
_MAY_MENTION = re.compile(r"\d[./]|::|:\w*:\w*:|\w{3}:\w{3}|[\[({]").search


def words_in(text: str) -> list[str]:
    """Cut at spaces and the like, but keep a spaced range or prefix together."""

    def joined(dash: re.Match[str]) -> str:
        left, mark, right = dash.groups()
        if is_like_address(left):
            if is_like_address(right) or len(mark) == 1:
                return f"{left}-"
            if re.fullmatch(r"\.[0-9]{1,3}|\.?[0-9]{1,3}(?:\.[0-9]{1,3}){1,2}", right) and _is_later(
                left, right
            ):
                raise Unreadable(f"'{left} - {right}' may be a range: write its last address whole")
            octet = re.fullmatch(r"[0-9.]+\.([0-9]{1,3})", left)
            if octet and re.fullmatch("[0-9]{1,3}", right) and int(octet[1]) < int(right) <= 255:
                raise Unreadable(
                    f"'{left} - {right}' may be a range, or an address and a number: "
                    f"write {left}-{right}, or drop the dash"
                )
        return dash[0]

    if BARE(text):
        return [text]
    if (short := _UP_TO.search(text)) and _is_later(*short.groups()):
        raise Unreadable(f"{short[0]!r} may be a range: write FIRST-LAST")
    return [word for word in _SEPARATORS.split(_DASH.sub(joined, _SLASH.sub(r"\1/", text))) if word]


def _is_later(address: str, ending: str) -> bool:
    """Whether the last octets, as in `.20` or `1.20`, could end a range that starts at the address."""
    last = [int(octet) for octet in ending.strip(".").split(".")]
    own = [int(octet) for octet in re.findall("[0-9]{1,3}", address)[-len(last) :]]
    return ending.startswith(".") or (own < last and max(last) <= 255)


def first_word(text: str) -> str:
    return next(filter(None, _SEPARATORS.split(text, 2)), "")


def starts_with_address(cell: str) -> bool:
    if not _MAYBE(cell) or _is_name(cell):
        return False
    return is_like_address(cell) or is_like_address(first_word(_SLASH.sub(r"\1/", cell)))


def sightings(text: str) -> list[str]:
    """Return whatever looks like an address, wherever it stands, as in a URL or a sentence."""
    return _SIGHTING(armed(text)) if _MAY_MENTION(text) else []


def mentions_address(text: str) -> bool:
    return bool(sightings(text))


def is_amid_text(cell: str) -> bool:
    """Whether its addresses are, so that it doesn't start with one."""
    word = first_word(armed(cell))
    return not any(map(word.startswith, sightings(word)))


def _is_name(text: str) -> bool:
    return not text[-1].isdigit() and bool(_NAME(text))


def is_mask(word: str) -> bool:
    """No host has such an address."""
    return word.startswith(("0", "255")) and bool(re.fullmatch(r"(0+|255)(\.[0-9]+){3}", word))


def host_of(word: str) -> bytes:
    """Return nothing unless it is one address. A mistake is refused later, with its own line."""
    with suppress(Unreadable):
        first, last = parse_range(word)
        return first if first == last and "/" not in word else b""
    return b""


def starts_network(host: bytes, bits: int) -> bool:
    return any(host) and bits < 8 * len(host) and prefix_range(host, bits)[0] == host


def is_whole_block(ends: Range) -> bool:
    """Whether they run from a .0 to a .255, as the two ends of a link hardly would."""
    first, last = ends
    return len(first) == len(last) and any(first) and first < last and (first[-1], last[-1]) == (0, 255)


def is_near(ends: Range) -> bool:
    """Whether they rise within one /16 or /64, as the ends of a site's range would."""
    first, last = ends
    return len(first) == len(last) and first <= last and first[: len(first) // 2] == last[: len(last) // 2]


def is_block(first: bytes, last: bytes, *, least_bits: int = 4) -> bool:
    """The same, or they are the ends of a prefix with so many host bits."""
    bits = prefix_length(first, last) if len(first) == len(last) and any(first) else None
    return is_whole_block((first, last)) or (bits is not None and bits <= 8 * len(first) - least_bits)


def with_masks(words: Sequence[str]) -> Iterator[Range]:
    """Read a line's words, each with the mask that follows it."""
    at = 0
    while at < len(words):
        word, mask = words[at], "".join(words[at + 1 : at + 2])
        first, last = parse_range(word)
        is_host = mask in DHCP_HOSTS and len(words) > 2  # Amid other addresses.
        if first == last and len(first) == V4 and is_mask(mask) and not is_host:
            if not any(first):
                raise Unreadable(f"{word} with the mask {mask} may mean one address or all: write /32 or /0")
            network = masked(first, parse_range(mask)[0])
            if network[0] != first and mask.startswith("255"):  # As an interface is set up.
                raise Unreadable(
                    f"{word} with the mask {mask} may be one host or its network: "
                    f"write {word} alone, or {word}/{mask}"
                )
            yield network
            at += 2
        elif len(words) == 2 and SHORT_MASK(mask):
            raise Unreadable(f"{mask} may be a mask or an address: write {word}/{mask}, or one on each line")
        else:
            yield from meanings(word)
            at += 1
