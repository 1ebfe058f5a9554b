"""Lets tasks that run side by side take one step in the order in which they began."""

import asyncio
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager


class Place:
    """One task's place in a `Line`."""

    def __init__(self, places: deque["Place"]) -> None:
        self._places, self._is_first, self._has_left = places, asyncio.Event(), False
        places.append(self)
        places[0]._is_first.set()

    async def wait(self) -> None:
        """Return once all before it have left."""
        await self._is_first.wait()

    def leave(self) -> None:
        """It may leave before its turn, and more than once."""
        self._has_left = True
        while self._places and self._places[0]._has_left:
            self._places.popleft()
        if self._places:
            self._places[0]._is_first.set()


class Line:
    """The tasks that have yet to take the step."""

    def __init__(self) -> None:
        self._places = deque[Place]()

    @contextmanager
    def place(self) -> Iterator[Place]:
        """Yield the last place, which is left at the end if not before."""
        place = Place(self._places)
        try:
            yield place
        finally:
            place.leave()
