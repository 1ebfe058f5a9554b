"""Keeps new uploads from beginning while many begun ones wait for the coordinator's answer to an offer.

Each upload that waits costs renewals and signs of life, and loses its readings if it fails. So a longer queue
is also a slower one. A sender that waits for a lease has only one request, however many files it has.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from math import inf
from time import monotonic

MANY_OFFERS, LATE_S = 32, 3.0


class OfferGate:
    def __init__(self) -> None:
        self._came_s: dict[object, float] = {}  # Of the offers that have no answer yet, in that order.
        self._opened = asyncio.Event()
        self.waiting = 0  # New uploads.

    @contextmanager
    def answering(self, count: int) -> Iterator[None]:
        """Within this, so many more offers wait."""
        offers = [object() for _ in range(min(count, MANY_OFFERS))]
        self._came_s |= dict.fromkeys(offers, monotonic())
        try:
            yield
        finally:
            for offer in offers:
                del self._came_s[offer]
            if self._is_open:
                self._opened.set()

    @property
    def _is_open(self) -> bool:
        return monotonic() < next(islice(self._came_s.values(), MANY_OFFERS - 1, None), inf) + LATE_S

    async def wait(self) -> None:
        """All that wait go on together, so none is passed over."""
        if not self._is_open:
            self._opened.clear()
            self.waiting += 1
            try:
                await self._opened.wait()
            finally:
                self.waiting -= 1
