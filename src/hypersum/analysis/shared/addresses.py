"""Sets of addresses, and how arrays of addresses are tested against them.

An address is 4 or 16 big-endian bytes. In arrays it is a row of one or two uint64 words.
"""

from collections.abc import Iterable, Iterator
from typing import Annotated, Any

import numpy as np
import zstandard
from msgspec import Meta, Struct
from numpy.typing import NDArray

from hypersum.analysis.shared.notation import V4, V6, Range
from hypersum.errors import HypersumError
from hypersum.forks import cached

Words = NDArray[np.uint64]
# The first and the last addresses of ranges of one family. IPv4 may be uint32, which halves a long list.
Ends = tuple[NDArray[Any], NDArray[Any]]

PLAIN_BYTES = 1 << 16  # A family with more is packed.
MAX_SENT_BYTES = 1 << 27  # Of one family, unpacked.
_SIEVE_BITS, _SIEVED_VALUES = 22, 1 << 12
_SCATTER, _SCATTERED_ADDRESSES = np.uint32(0x9E3779B1), 1 << 17
_STEP_RANGES = 1 << 12


class Packed(Struct, frozen=True, array_like=True):
    """A long list goes with every scan. As differences, a million IPv4 addresses take 1.6 MB and not 8."""

    size: Annotated[int, Meta(ge=0, le=MAX_SENT_BYTES)]  # Unpacked.
    planes: tuple[bytes, ...]  # Each has one byte of every range.

    def __len__(self) -> int:
        return self.size

    @classmethod
    def of(cls, firsts: Words, lasts: Words) -> "Packed":
        steps = np.diff(firsts, axis=0, prepend=np.zeros_like(firsts[:1])), lasts - firsts
        planes = (np.ascontiguousarray(plane) for step in steps for plane in step.view(np.uint8).T)
        return cls(2 * firsts.nbytes, tuple(zstandard.compress(plane.data, 1) for plane in planes))

    def ends(self, width: int) -> Ends:
        count = self.size // (2 * width)
        octets = np.empty((2, count, width), np.uint8)
        try:
            for plane, (end, at) in zip(self.planes, np.ndindex(2, width), strict=True):
                if zstandard.frame_content_size(plane) != count:
                    raise ValueError("a plane has another size")
                octets[end, :, at] = np.frombuffer(zstandard.decompress(plane), np.uint8)
        except (zstandard.ZstdError, ValueError) as error:
            raise HypersumError(f"a list of addresses is malformed ({error})") from None
        firsts, lasts = octets.view(_native(width))
        lasts += np.cumsum(firsts, axis=0, out=firsts)
        return firsts, lasts


class Addresses(Struct, frozen=True, array_like=True, dict=True):
    """For each family, the first and last addresses of disjoint ranges, joined in order."""

    v4: bytes | Packed = b""
    v6: bytes | Packed = b""

    def __post_init__(self) -> None:
        if len(self.v4) % (2 * V4) or len(self.v6) % (2 * V6):
            raise ValueError("an address range is cut short")

    @classmethod
    def of(cls, ranges: Iterable[Range]) -> "Addresses":
        return cls.covering(ends_of(ranges))

    @classmethod
    def covering(cls, parts: Iterable[Ends]) -> "Addresses":
        """Return the union of ranges of either family, in any order."""
        parts = list(parts)
        families = ([part for part in parts if part[0].shape[1] == words] for words in (1, 2))
        return cls(*(_joined(family) if family else b"" for family in families))

    @classmethod
    def parse(cls, items: Iterable[str], *, files: bool = False) -> "Addresses":
        """Read addresses, prefixes and ranges. `@FILE` needs `files`, which a server must not pass."""
        from hypersum.analysis.lists.reader import entries  # It is a twentieth of a command's start.

        return cls.of(entries(items, files=files))

    def count(self, width: int | None = None) -> int:
        """How many ranges there are."""
        return sum(len(joined) // (2 * size) for size, joined in self._families(width))

    def share(self, width: int) -> float:
        """Return about what part of a family's addresses it has."""
        firsts, lasts = self.ends(width)
        sizes = np.where(lasts >= firsts, lasts - firsts, 0).astype(float)
        count = sizes[:, -1].sum() + len(sizes) + (sizes[:, 0].sum() * 2.0**64 if width == V6 else 0)
        return float(count / 2.0 ** (8 * width))

    def require_sendable(self) -> None:
        for width, joined in self._families(None):
            if len(joined) > MAX_SENT_BYTES:
                raise HypersumError(
                    f"a set has {self.count(width):,} separate IPv{4 if width == V4 else 6} ranges, "
                    f"and may have {MAX_SENT_BYTES // (2 * width):,}: use prefixes"
                )

    def ranges(self, width: int | None = None) -> Iterator[Range]:
        for size, _ in self._families(width):
            firsts, lasts = self.ends(size)
            for start in range(0, len(firsts), _STEP_RANGES):
                joined = _plain(firsts[start:][:_STEP_RANGES], lasts[start:][:_STEP_RANGES])
                for at in range(0, len(joined), 2 * size):
                    yield joined[at : at + size], joined[at + size : at + 2 * size]

    def joined(self) -> bytes:
        return b"".join(_plain(*self.ends(width)) for width in (V4, V6))

    def family(self, width: int) -> "Addresses":
        if not self.count(V6 if width == V4 else V4):
            return self
        return Addresses(v4=self.v4) if width == V4 else Addresses(v6=self.v6)

    def ends(self, width: int) -> Ends:
        return self._ends[width]

    def __or__(self, other: "Addresses") -> "Addresses":
        return Addresses.covering(each.ends(width) for each in (self, other) for width in (V4, V6))

    def __invert__(self) -> "Addresses":
        gaps = list[bytes | Packed]()
        for width in (V4, V6):
            firsts, lasts = self.ends(width)
            least, most = _ends(bytes(width) + b"\xff" * width, width)
            starts, ends = np.vstack([least, _step(lasts, 1)]), np.vstack([_step(firsts, -1), most])
            start = int(np.array_equal(firsts[:1], least))
            end = len(starts) - np.array_equal(lasts[-1:], most)
            gaps.append(_bytes(starts[start:end], ends[start:end]))
        return Addresses(*gaps)

    def __and__(self, other: "Addresses") -> "Addresses":
        return ~(~self | ~other)

    def near(self, first: bytes, last: bytes) -> "Addresses":
        """Keep the ranges that touch this one."""
        width = len(first)
        firsts, lasts = self._bounds[width]
        low, high = comparable(words_of(first + last, width)).astype(firsts.dtype)
        start, end = lasts.searchsorted(low), firsts.searchsorted(high, "right")
        kept = _bytes(*(own[start:end] for own in self.ends(width)))
        return Addresses(v4=kept) if width == V4 else Addresses(v6=kept)

    def meets(self, lows: Words, highs: Words) -> NDArray[np.bool_]:
        """Say which of these ranges, all of one family, have an address of the set."""
        firsts, lasts = self._bounds[V4 if lows.shape[1] == 1 else V6]
        low, high = (comparable(end).astype(firsts.dtype) for end in (lows, highs))
        return np.asarray(lasts.searchsorted(low) < firsts.searchsorted(high, "right"))

    def coarse(self, most: int) -> "Addresses":
        """Close the narrowest gaps, until neither family has more than `most` ranges."""
        families = []
        for width, joined in self._families(None):
            if self.count(width) > most:
                firsts, lasts = self.ends(width)
                kept = np.sort(np.argpartition(firsts[1:, 0] - lasts[:-1, 0], -most)[len(firsts) - most :])
                joined = _bytes(firsts[np.append(0, kept + 1)], lasts[np.append(kept, -1)])
            families.append(joined)
        return Addresses(*families)

    def holds(self, addresses: Words) -> NDArray[np.bool_]:
        """Say which of these addresses, all of one family, are in the set."""
        firsts, lasts = self._bounds[V4 if addresses.shape[1] == 1 else V6]
        values = comparable(addresses)
        if not len(firsts):
            return np.zeros(len(values), bool)
        if len(firsts) == 1:
            return np.asarray((values >= firsts[0]) & (values <= lasts[0]))
        held, at = np.ones(len(values), bool), slice(None)
        if addresses.shape[1] == 1 and len(values) > _SIEVED_VALUES:  # A search takes ten times as long.
            sieve, factor = self._sieve
            places = values.astype(np.uint32)
            places *= factor
            places >>= 33 - len(sieve).bit_length()
            held = sieve.take(places)
            at = np.flatnonzero(held)  # type: ignore[assignment]
        after = np.searchsorted(firsts, values[at].astype(firsts.dtype), "right")
        held[at] = (after > 0) & (values[at] <= lasts[after - 1])
        return held

    def holds_rows(self, keys: Words) -> NDArray[np.bool_]:
        """`holds` for the rows of sorted IPv4 keys. It looks the ranges up in them, and not each of them."""
        firsts, lasts = self._bounds[V4]
        low, high = (keys[[0, -1], 0] >> 32).astype(firsts.dtype)
        near = slice(lasts.searchsorted(low), firsts.searchsorted(high, "right"))
        starts = keys[:, 0].searchsorted(firsts[near].astype(np.uint64) << 32)
        ends = keys[:, 0].searchsorted(lasts[near].astype(np.uint64) << 32 | 0xFFFFFFFF, "right")
        lengths = np.diff(np.column_stack([starts, ends]).ravel(), prepend=0, append=len(keys))
        return np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)

    @cached
    def _sieve(self) -> tuple[NDArray[np.bool_], np.uint32]:
        """Return a mark for each leading bits that an IPv4 address of the set has, times a factor.

        A few addresses are scattered by that, since busy ones share their prefixes with many others.
        """
        firsts, lasts = self._bounds[V4]
        sizes = (lasts - firsts).astype(np.int64) + 1
        if (count := int(sizes.sum())) <= _SCATTERED_ADDRESSES:
            bits = count.bit_length() + 5
            addresses = np.arange(count) + np.repeat(firsts - (sizes.cumsum() - sizes), sizes)
            marks = np.zeros(1 << bits, bool)
            marks[addresses.astype(np.uint32) * _SCATTER >> 32 - bits] = True
            return marks, _SCATTER
        bits = min(len(firsts).bit_length() + 8, _SIEVE_BITS)
        marks = np.zeros(1 << bits, bool)
        for first in range(0, len(firsts), 16 * _STEP_RANGES):
            starts, ends = (own[first:][: 16 * _STEP_RANGES] >> 32 - bits for own in (firsts, lasts))
            marks[starts] = marks[ends] = True
            for at in np.flatnonzero(ends - starts > 1).tolist():
                marks[starts[at] : ends[at]] = True
        return marks, np.uint32(1)

    @cached
    def _ends(self) -> dict[int, Ends]:
        families = self._families(None)
        return {
            size: own.ends(size) if isinstance(own, Packed) else _ends(own, size) for size, own in families
        }

    @cached
    def _bounds(self) -> dict[int, list[NDArray[Any]]]:
        return {width: [comparable(end) for end in self.ends(width)] for width in (V4, V6)}

    def _families(self, width: int | None) -> list[tuple[int, bytes | Packed]]:
        return [(size, joined) for size, joined in ((V4, self.v4), (V6, self.v6)) if width in (None, size)]


def ends_of(ranges: Iterable[Range]) -> list[Ends]:
    """Return the IPv4 ranges and the IPv6 ranges as they come."""
    joined = {V4: bytearray(), V6: bytearray()}
    for first, last in ranges:
        joined[len(first)] += first + last
    return [_ends(data, width) for width, data in joined.items()]


def comparable(words: Words) -> NDArray[Any]:
    """Return one value for each row of words, in the same order, for sorting and searching."""
    if words.shape[1] == 1:
        return words[:, 0]
    return words.astype(">u8", order="C").view(f"S{8 * words.shape[1]}")[:, 0]


def packed(addresses: Words) -> bytes:
    """Return one address, or an array of them joined."""
    return addresses.astype(">u4" if addresses.shape[-1] == 1 else ">u8").tobytes()


def words_of(joined: bytes, width: int) -> Words:
    """Undo `packed`."""
    return _stored(joined, width).astype(np.uint64)


def _stored(joined: bytes | bytearray, width: int) -> NDArray[Any]:
    return np.frombuffer(joined, ">u4" if width == V4 else ">u8").reshape(-1, 1 if width == V4 else 2)


def _ends(joined: bytes | bytearray, width: int) -> Ends:
    stored = _stored(joined, width)
    native = stored.dtype.newbyteorder("=")
    return stored[::2].astype(native), stored[1::2].astype(native)


def _native(width: int) -> type[np.unsignedinteger[Any]]:
    return np.uint32 if width == V4 else np.uint64


def _plain(firsts: Words, lasts: Words) -> bytes:
    return np.hstack([firsts, lasts], dtype=">u4" if firsts.shape[1] == 1 else ">u8").tobytes()


def _bytes(firsts: Words, lasts: Words) -> bytes | Packed:
    width = V4 if firsts.shape[1] == 1 else V6
    if 2 * width * len(firsts) <= PLAIN_BYTES:
        return _plain(firsts, lasts)
    return Packed.of(*(np.ascontiguousarray(end, _native(width)) for end in (firsts, lasts)))


def _joined(parts: list[Ends]) -> bytes | Packed:
    # Sorted apart, the two ends still show every gap: it lies between a last and the next first.
    firsts, lasts = (_sorted(np.concatenate(end)) for end in zip(*parts, strict=True))
    if not len(firsts):
        return b""
    apart = comparable(firsts[1:]) > comparable(lasts[:-1])
    apart &= (_step(lasts[:-1], 1) != firsts[1:]).any(axis=1)
    return _bytes(firsts[np.append(True, apart)], lasts[np.append(apart, True)])


def _sorted(addresses: Words) -> Words:
    if addresses.shape[1] == 1:
        addresses.sort(axis=0)
        return addresses
    return addresses[np.lexsort(addresses.T[::-1])]


def _step(addresses: Words, by: int) -> Words:
    """Add 1 or -1. The result means nothing for the last address, or for the first."""
    stepped, step = addresses.copy(), np.array(by).astype(addresses.dtype)
    stepped[:, -1] += step
    if addresses.shape[1] == 2:
        stepped[(stepped if by > 0 else addresses)[:, 1] == 0, 0] += step
    return stepped
