"""Reads and checks a node's copies of a day's matrix, since the day's captures are about to go."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic

from hypersum.errors import Corrupt, NotFound
from hypersum.store.blobs import Blobs

log = logging.getLogger(__name__)

BLOBS_AT_ONCE = 4  # A small blob's time is nearly all waiting. They share the rate.
WAIT_S = 1.0  # A small day is read within its first survey.
HURRY_S = 60.0  # There is no limit to the rate for so long after a survey says that somebody is waiting.
FORGET_S = 600.0  # If nobody has asked about a day for so long, the next survey has it read afresh.


@dataclass
class _Reading:
    sound: set[str]
    asked_s: float = 0
    task: asyncio.Task[None] | None = None


class DayReading:
    def __init__(self, blobs: Blobs, bytes_per_s: Callable[[], float]) -> None:
        self._blobs, self._bytes_per_s = blobs, bytes_per_s
        self._days: dict[str, _Reading] = {}
        self._turns, self._hurry_until_s = asyncio.Semaphore(BLOBS_AT_ONCE), 0.0

    async def sound_blobs(self, days: Mapping[str, bool]) -> set[str]:
        """Start on what is unread of a survey's `to_read`, and return the blobs that have proved sound."""
        self._days = {day: one for day, one in self._days.items() if monotonic() < one.asked_s + FORGET_S}
        if any(days.values()):
            self._hurry_until_s = monotonic() + HURRY_S
        readings = {day: self._days.setdefault(day, _Reading(set())) for day in days}
        for day, reading in readings.items():
            reading.asked_s = monotonic()
            if not reading.task or reading.task.done():
                reading.task = asyncio.create_task(self._read(day, reading.sound))
        if tasks := [reading.task for reading in readings.values() if reading.task]:
            await asyncio.wait(tasks, timeout=WAIT_S)
        return {blob for reading in readings.values() for blob in reading.sound}

    async def _read(self, day: str, sound: set[str]) -> None:
        async def verify(blob: str) -> None:
            async with self._turns:
                due_s = monotonic() + BLOBS_AT_ONCE * sizes[blob] / self._bytes_per_s()
                try:
                    with suppress(NotFound):
                        await asyncio.to_thread(self._blobs.verify, blob, from_disk=True)
                        sound.add(blob)
                except (Corrupt, OSError) as error:
                    log.warning("%s", error)
                if monotonic() > self._hurry_until_s:
                    await asyncio.sleep(due_s - monotonic())

        sizes = await asyncio.to_thread(self._blobs.survey, frozenset([day]))
        await asyncio.gather(*map(verify, sorted(sizes.keys() - sound)))
