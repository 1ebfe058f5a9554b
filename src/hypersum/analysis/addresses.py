"""Sets of addresses: how people write them, and how arrays of addresses are tested against them.

An address is 4 or 16 big-endian bytes. In arrays it is a row of one or two uint64 words.
"""

import ipaddress
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from hypersum.errors import HypersumError

Words = NDArray[np.uint64]
Range = tuple[bytes, bytes]  # First and last, both included: the last address has no successor.

V4, V6 = 4, 16
MAX_LIST_BYTES = 16 << 20  # About a million prefixes.

# A semicolon glued to an address separates cells, as in a spreadsheet. Otherwise it starts a remark.
_COMMENT = re.compile(r"#|//|(?<!\S);")
_SEPARATORS = re.compile(r"""[\s,;"']+""")
_DASH = re.compile(r"\s*[-\N{EN DASH}]\s*")
_COLON_RANGE = re.compile(r"\A([0-9]+(?:\.[0-9]+){3}):(?=[0-9]+\.)")  # As in the Graph Challenge's zones.


class Addresses(Struct, frozen=True, array_like=True):
    """For each family, the first and last addresses of disjoint ranges, joined in order."""

    v4: bytes = b""
    v6: bytes = b""

    def __post_init__(self) -> None:
        if len(self.v4) % (2 * V4) or len(self.v6) % (2 * V6):
            raise ValueError("an address range is cut short")

    @classmethod
    def of(cls, ranges: Iterable[Range]) -> "Addresses":
        joined: dict[int, list[bytes]] = {V4: [], V6: []}
        for first, last in sorted(ranges):
            bounds = joined[len(first)]
            if bounds and int.from_bytes(first) <= int.from_bytes(bounds[-1]) + 1:
                bounds[-1] = max(bounds[-1], last)
            else:
                bounds += (first, last)
        return cls(b"".join(joined[V4]), b"".join(joined[V6]))

    @classmethod
    def parse(cls, items: Iterable[str], *, files: bool = False) -> "Addresses":
        """Read addresses, prefixes and ranges. `@FILE` needs `files`, which a server must not pass."""
        ranges: list[Range] = []
        for item in items:
            if files and item.startswith("@"):
                ranges += read_list(Path(item[1:]).expanduser())
            else:
                # An unset shell variable must not quietly select nothing.
                ranges += map(parse_range, _words(item) or [item])
        return cls.of(ranges)

    def ranges(self, width: int | None = None) -> Iterator[Range]:
        for size, joined in ((V4, self.v4), (V6, self.v6)):
            if width in (None, size):
                for at in range(0, len(joined), 2 * size):
                    yield joined[at : at + size], joined[at + size : at + 2 * size]

    def __or__(self, other: "Addresses") -> "Addresses":
        return Addresses.of([*self.ranges(), *other.ranges()])

    def __invert__(self) -> "Addresses":
        gaps = []
        for width in (V4, V6):
            taken = [(int.from_bytes(first), int.from_bytes(last)) for first, last in self.ranges(width)]
            start = 0
            for first, last in [*taken, (256**width, 0)]:
                if start < first:
                    gaps.append((start.to_bytes(width), (first - 1).to_bytes(width)))
                start = last + 1
        return Addresses.of(gaps)

    def __and__(self, other: "Addresses") -> "Addresses":
        return ~(~self | ~other)

    def holds(self, addresses: Words) -> NDArray[np.bool_]:
        """Say which of these addresses, all of one family, are in the set."""
        bounds: NDArray[Any]
        if addresses.shape[1] == 1:
            bounds = np.frombuffer(self.v4, ">u4").astype(np.uint64)
        else:
            bounds = np.frombuffer(self.v6, "S16")
        values = comparable(addresses)
        if not len(bounds):
            return np.zeros(len(values), bool)
        if len(bounds) == 2:
            return np.asarray((values >= bounds[0]) & (values <= bounds[1]))
        after = np.searchsorted(bounds[::2], values, "right")
        return np.asarray((after > 0) & (values <= bounds[1::2][after - 1]))


def comparable(words: Words) -> NDArray[Any]:
    """Return one value for each row of words, in the same order, for sorting and searching."""
    if words.shape[1] == 1:
        return words[:, 0]
    return words.astype(">u8", order="C").view(f"S{8 * words.shape[1]}")[:, 0]


def packed(address: Words) -> bytes:
    return address.astype(">u4" if len(address) == 1 else ">u8").tobytes()


def address_text(address: bytes, bits: int = 128) -> str:
    """Return the usual short form, with `/bits` if that is less than the whole address."""
    # Python writes a mapped IPv4 address as RFC 5952 does only from 3.13 on.
    mapped = address.startswith(bytes(10) + b"\xff\xff")
    text = f"::ffff:{ipaddress.ip_address(address[12:])}" if mapped else str(ipaddress.ip_address(address))
    return f"{text}/{bits}" if bits < 8 * len(address) else text


def parse_range(text: str) -> Range:
    """Read an address, a prefix (host bits are dropped) or `FIRST-LAST`."""
    plain = _COLON_RANGE.sub(r"\1-", text.replace("[.]", ".")).strip("[]")
    try:
        if "-" not in plain:
            network = ipaddress.ip_network(plain, strict=False)
            return network.network_address.packed, network.broadcast_address.packed
        first, last = (ipaddress.ip_address(end).packed for end in plain.split("-"))
        if len(first) == len(last) and first <= last:
            return first, last
    except ValueError:
        pass
    raise HypersumError(
        f"{text[:80]!r} is not an address, a prefix or a range: "
        "write 192.0.2.7, 2001:db8::/32 or 192.0.2.1-192.0.2.9"
    )


def read_list(path: Path) -> list[Range]:
    with path.open("rb") as file:
        data = file.read(MAX_LIST_BYTES + 1)
    if len(data) > MAX_LIST_BYTES:
        raise HypersumError(f"{path}: a list is limited to {MAX_LIST_BYTES >> 20} MiB: use prefixes")
    # Addresses are ASCII, so bytes of another encoding are harmless in comments and refused elsewhere.
    text = data.decode("utf-8-sig", errors="replace")
    if "\0" in text:
        raise HypersumError(f"{path}: this is UTF-16 or not text: save the list as UTF-8")
    ranges: list[Range] = []
    for number, line in enumerate(re.split(r"\r\n?|\n", text), 1):
        try:
            ranges += map(parse_range, _words(_COMMENT.split(line, maxsplit=1)[0]))
        except HypersumError as error:
            raise HypersumError(f"{path}, line {number}: {error}, or put # before a remark") from None
    return ranges


def _words(text: str) -> list[str]:
    return [word for word in _SEPARATORS.split(_DASH.sub("-", text)) if word]
