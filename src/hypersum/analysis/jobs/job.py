"""The one form that a reader's work takes, on a cluster's nodes and in a folder alike.

A job is a pure function of what it names. So any node may attempt it, and more than one at once.
"""

from contextlib import nullcontext
from typing import Any, ClassVar, Generic, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from hypersum.protocol.jobs import JobSite, Queue

R = TypeVar("R")

LAYOUT = 6  # Of all jobs and their results. A reader with another is refused, or it would misread them.


class Job(Struct, Generic[R], frozen=True, tag=lambda name: f"{name}-{LAYOUT}"):
    # Where it waits for its turn. One that mostly waits for other jobs must not keep them from a core.
    queue: ClassVar[Queue | None] = "core"
    is_shared: ClassVar[bool] = False  # Whether its answer will do for anybody who asks the same.

    def run(self, site: JobSite) -> R:
        raise NotImplementedError

    def perform(self, site: JobSite) -> R:
        with site.turn(self.queue) if self.queue else nullcontext():
            return self.run(site)

    def encoded(self) -> bytes:
        return pack(self)

    def decoded(self, result: bytes) -> R:
        return unpack(result, self.__orig_bases__[0].__args__[0])  # type: ignore[attr-defined,no-any-return]


def pack(message: object) -> bytes:
    """Encode a job or a result, which may hold arrays of 64-bit words."""
    return msgspec.msgpack.encode(message, enc_hook=lambda words: (words.shape, words.tobytes()))


def unpack(data: bytes, kind: type[R]) -> R:
    return msgspec.msgpack.decode(data, type=kind, dec_hook=_words)


def _words(_: type, array: Any) -> object:
    return np.frombuffer(array[1], np.uint64).reshape(array[0])
