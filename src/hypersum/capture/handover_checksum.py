"""XXH64, which is a zstd frame's checksum. The `xxhash` library can't export a state half way."""

import msgspec

from hypersum.capture.streams import Chunk
from hypersum.native import _loops

_P1, _P2, _P3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_P4, _P5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_WORD = 2**64
_STRIPE_BYTES = 32


class Xxh64(msgspec.Struct, array_like=True):
    sums: tuple[int, ...] = ((_P1 + _P2) % _WORD, _P2, 0, -_P1 % _WORD)
    rest: bytes = b""  # Less than a stripe.
    size: int = 0

    def update(self, data: Chunk) -> None:
        self.size += len(data)
        missing = _STRIPE_BYTES - len(self.rest)
        self.rest += data[:missing]
        if len(self.rest) == _STRIPE_BYTES:
            self.sums = _loops.xxh64_stripes(_loops.xxh64_stripes(self.sums, self.rest), data[missing:])
            self.rest = bytes(data[len(data) - self.size % _STRIPE_BYTES :])

    def digest(self) -> int:
        value, rest = _P5, self.rest
        if self.size >= _STRIPE_BYTES:
            value = sum(map(_rotated, self.sums, (1, 7, 12, 18)))
            for word in self.sums:
                value = (value ^ _mixed(word)) * _P1 + _P4
        value += self.size
        while len(rest) >= 8:
            word, rest = int.from_bytes(rest[:8], "little"), rest[8:]
            value = _rotated(value ^ _mixed(word), 27) * _P1 + _P4
        if len(rest) >= 4:
            word, rest = int.from_bytes(rest[:4], "little"), rest[4:]
            value = _rotated(value ^ word * _P1, 23) * _P2 + _P3
        for byte in rest:
            value = _rotated(value ^ byte * _P5, 11) * _P1
        for shift, prime in (33, _P2), (29, _P3), (32, 1):
            value %= _WORD
            value = (value ^ value >> shift) * prime
        return value


def _rotated(word: int, bits: int) -> int:
    word %= _WORD
    return (word << bits | word >> 64 - bits) % _WORD


def _mixed(word: int) -> int:
    return _rotated(word * _P2, 31) * _P1
