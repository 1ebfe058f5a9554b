"""Remembers what was lately worked out from a frozen record, without hashing or comparing the record.

Each receipt of a file from a wrong clock names hundreds of days. All those days are judged in one step,
beside every other such file, and a coordinator that stands still for two seconds loses its term.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import Concatenate, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")
R = TypeVar("R")
REMEMBERED = 8192


class _Itself:
    def __init__(self, record: object) -> None:
        self.record = record

    def __hash__(self) -> int:
        return id(self.record)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Itself) and other.record is self.record


def by_identity(function: Callable[Concatenate[T, P], R]) -> Callable[Concatenate[T, P], R]:
    remembered = lru_cache(REMEMBERED)(lambda key, *more, **named: function(key.record, *more, **named))
    return lambda record, /, *more, **named: remembered(_Itself(record), *more, **named)
