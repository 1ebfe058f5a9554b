"""A capture of any length that takes no room."""

import numpy as np

from tests.capture import forms, wire


class Endless:
    """A capture of one packet, in each of whose copies `field` has another number."""

    def __init__(self, one, field, count):
        self._record, self._field = np.frombuffer(wire.record(one), np.uint8), field
        self._firsts, self._waiting = iter(range(0, count, 2**14)), memoryview(forms.pcap([]))

    def read(self, size):
        return bytes((buffer := memoryview(bytearray(size)))[: self.readinto(buffer)])

    def readinto(self, buffer):
        if not self._waiting and (first := next(self._firsts, None)) is not None:
            records, numbers = np.tile(self._record, (2**14, 1)), np.arange(first, first + 2**14)
            records[:, 4:8] = (numbers // 1000 % 10**6).astype("<u4")[:, None].view(np.uint8)
            scattered = (numbers * 2654435761 % 2**32).astype(">u4")[:, None].view(np.uint8)
            records[:, 16 + self._field : 20 + self._field] = scattered
            self._waiting = records.reshape(-1).data
        size = min(len(buffer), len(self._waiting))
        buffer[:size], self._waiting = self._waiting[:size], self._waiting[size:]
        return size
