"""Which rows of the table are wanted: those of some service, taps and hours."""

import struct
from collections.abc import Collection
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.matrix.services import PORT_BITS
from hypersum.matrix.table import NONE, Fields, last_words

_FIELDS = {"protocol": 2**9 - 2, "source_port": 2**17 - 2, "destination_port": 2**17 - 2}  # All bits set.


class Sieve(NamedTuple):
    """None lets every row through."""

    service: int | None = None  # As `services.service_word` takes it.
    taps: Collection[int] | None = None
    hours: Collection[int] | None = None

    def marks(self, rows: Cells) -> npt.NDArray[np.bool_]:
        """Say which of these rows, or minutes, have its service and taps."""
        marks, words = np.ones(len(rows), bool), np.ascontiguousarray(rows.keys[:, -1])
        if self.service is not None:
            marks &= np.logical_or(
                *(words & np.uint64(mask) == value for mask, value in _patterns(self.service))
            )
        if self.taps is not None:
            marks &= self._tap_marks().take(Fields(rows).tap, mode="clip")
        return marks

    @property
    def streams(self) -> list[str]:
        """Those of a block that it looks at."""
        return ["services"] * (self != Sieve()) + ["places"] * (self[1:] != (None, None))

    def encoded(self) -> bytes:
        """As the native decoder takes it. Its last byte stands for all further taps."""
        if self == Sieve():
            return b""
        hours = 2**32 - 1 if self.hours is None else sum(1 << hour for hour in set(self.hours))
        return struct.pack("<5Q", *sum(_patterns(self.service), ()), hours) + self._tap_marks().tobytes()

    def _tap_marks(self) -> npt.NDArray[np.bool_]:
        if self.taps is None:
            return np.ones(1, bool)
        marks = np.zeros(max(self.taps, default=0) + 2, bool)
        marks[list(self.taps)] = True
        return marks


EVERY_ROW = Sieve()


@lru_cache(64)
def _patterns(service: int | None) -> list[tuple[int, int]]:
    """Return two masks of a row's last word, each with a value. The service's rows have one of those.

    A service's port may be at either end. One without a port has the rows that have none.
    """
    if service is None:
        return [(0, 0)] * 2
    protocol, port = (field - 1 for field in divmod(service, 1 << PORT_BITS))
    ports = "source_port", "destination_port"
    return [
        (
            int(last_words(Section.SRC4_ROWS, **{name: _FIELDS[name] for name in ("protocol", *ends)})),
            int(last_words(Section.SRC4_ROWS, protocol=protocol, **dict.fromkeys(ends, port))),
        )
        for ends in ([ports] * 2 if port == NONE else [ports[:1], ports[1:]])
    ]
