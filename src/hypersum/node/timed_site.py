"""Logs where the time of a slow call of a round went. The slowest worker decides every round."""

import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from time import monotonic, thread_time
from typing import TypeVar

from hypersum.plan.stored import Ref
from hypersum.protocol.messages import Add
from hypersum.work.site import Site

log = logging.getLogger(__name__)
T = TypeVar("T")
SLOW_URGENT_S, SLOW_S = 0.3, 4.0


class TimedSite:
    """A `Site` that counts the seconds in which at least one read, copy or computation was awaited."""

    def __init__(self, site: Site) -> None:
        self._site, self.part = site, site.part
        self._open, self._since_s, self.spent = Counter[str](), dict[str, float](), dict[str, float]()

    def _add(self, name: str, amount: float) -> None:
        self.spent[name] = self.spent.get(name, 0) + amount

    async def _timed(self, name: str, work: Awaitable[T]) -> T:
        self._since_s.setdefault(name, monotonic())
        self._open[name] += 1
        try:
            return await work
        finally:
            self._open[name] -= 1
            if not self._open[name]:
                self._add(name, monotonic() - self._since_s.pop(name))

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        self._add("read_MB", len(data := await self._timed("read_s", self._site.slice(ref, lo, hi))) / 1e6)
        return data

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        self._add("saved_MB", len(data) / 1e6)
        return await self._timed("save_s", self._site.save(blob, data, durable=durable))

    async def compute(self, function: Callable[[], T]) -> T:
        def timed() -> T:
            started_s, cpu_s = monotonic(), thread_time()
            try:
                return function()
            finally:
                self._add("thread_s", monotonic() - started_s)
                self._add("cpu_s", thread_time() - cpu_s)

        return await self._timed("compute_s", self._site.compute(timed))


@contextmanager
def timing(site: Site, call: Add) -> Iterator[Site]:
    timed, started_s, first = TimedSite(site), monotonic(), call.orders[0]
    try:
        yield timed
    finally:
        if (seconds := monotonic() - started_s) > (SLOW_URGENT_S if call.urgent else SLOW_S):
            spent = {name: round(amount, 3) for name, amount in {"seconds": seconds, **timed.spent}.items()}
            what = {"round": first.round_id, "kind": call.kind.name, "final": first.final}
            log.info("slow task", extra={"fields": what | {"orders": len(call.orders)} | spent})
