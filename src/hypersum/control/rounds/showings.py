"""No task reads a day's old tiles, so before a publication the nodes show that they have them.

That takes as long as a level, so it goes on beside the round, which hears of each copy of its own blobs.
"""

import asyncio
from collections.abc import Awaitable, Callable
from math import inf
from time import monotonic

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.plan.bands import Band
from hypersum.plan.snapshot import BandResult

REPEATS = 4  # While a round waits for its last bands. One that waits longer can afford a showing at its end.
Lead = Callable[[Band], Awaitable[BandResult]]


class Showings:
    """Those of one round."""

    def __init__(self) -> None:
        self._shown_s, self._turn, self._is_ending = -inf, asyncio.Lock(), asyncio.Event()

    def watching(self, lead: Lead) -> Lead:
        """Return a `lead` that notes when the round waits for only its slower half."""
        led = ended = 0

        async def watched(band: Band) -> BandResult:
            nonlocal led, ended
            led += 1
            result = await lead(band)
            if (ended := ended + 1) < led <= 2 * ended:
                self._is_ending.set()
            return result

        return watched

    async def run(self, show: Callable[[], Awaitable[None]], is_led: asyncio.Event, counts_s: float) -> None:
        """A showing counts for so long from its start."""
        for event in is_led, *[self._is_ending] * REPEATS:
            await event.wait()
            await asyncio.sleep(max(0, self._shown_s + counts_s / 2 - monotonic()))
            try:
                async with self._turn, asyncio.timeout(counts_s):
                    asked_s = monotonic()
                    await show()
                    self._shown_s = asked_s
            except TimeoutError:
                pass
            except (Unavailable, NotFound, Corrupt):
                self._shown_s = -inf
                return

    async def has_one(self, since_s: Callable[[], float]) -> bool:
        """Return whether one has succeeded that began after that time. One under way is awaited."""
        if self._shown_s <= since_s():
            await asyncio.sleep(0)  # The first may be about to begin.
            async with self._turn:
                pass
        return self._shown_s > since_s()
