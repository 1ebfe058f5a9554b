"""How long a fixed, small job takes on this node's CPU, disk and link.

The coordinator compares these times among the nodes: see `control/state/slowness.py`. Each probe allows
for the node's own work meanwhile, or to give a node work would make it slow. journal/slow-nodes.md says more.
"""

import asyncio
import os
import random
import time
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from time import monotonic

from hypersum.errors import HypersumError
from hypersum.node.storage import Storage
from hypersum.protocol.api import Member, Resource
from hypersum.protocol.messages import Ping
from hypersum.work.site import all_of

EVERY_S, HURRIED_S = 2.0, 0.4  # The second is for the probe after a surprise.
CHANGE, SURPRISE = 1.3, 2.5  # Times the reading, or as much below it.
IN_A_ROW = 3
COMPUTE_S = 0.01  # Linux lets a thread that has just woken run for about 3 ms, however crowded its core is.
LEAST_S = 0.025  # A disk or a link that is quicker holds nobody up, so all such read the same.
DISK_BYTES, LINK_BYTES = 2**18, 3 * 2**16  # So they are slow below about 2.5 MB/s, and 30 Mbit/s.
MODEST_BYTES_PER_S = 50e6  # The node's own reads and writes are allowed as long as they take at this rate.
PARTNERS = 3
LINK_PATIENCE_S = 0.5  # Or the worse a link is, the later that would show. It grows with the reading.
_TEXT = random.Random(0).randbytes(2**16).hex().encode()


class Reading:
    """A probe's time. It moves only when several in a row disagree with it, so a report seldom changes."""

    def __init__(self) -> None:
        self.seconds = 0.0  # Until it is known.
        self._run: list[float] = []  # The latest times, if all are too high or all too low.

    def note(self, took_s: float) -> bool:
        """Return whether the next probe should come soon, to confirm this one."""
        known_s = self.seconds
        if known_s / CHANGE <= took_s <= known_s * CHANGE:
            self._run = []
            return False
        self._run = [one_s for one_s in self._run if (one_s > known_s) == (took_s > known_s)] + [took_s]
        if len(self._run) == IN_A_ROW:
            self.seconds, self._run = min(self._run, key=lambda one_s: abs(one_s - known_s)), []
        return not self.seconds / SURPRISE <= took_s <= self.seconds * SURPRISE


class Probes:
    def __init__(self, storage: Storage) -> None:
        self.pids = [os.getpid()]  # Of all the node's processes.
        self._blobs, self._follower = storage.blobs, storage.follower
        self._readings: dict[Resource, Reading] = {"cpu": Reading(), "disk": Reading(), "link": Reading()}
        self._turn = 0  # Among its partners.

    @property
    def times_s(self) -> dict[Resource, float]:
        return {name: reading.seconds for name, reading in self._readings.items() if reading.seconds}

    async def run(self) -> None:
        probes = lambda: asyncio.to_thread(self._cpu), lambda: asyncio.to_thread(self._disk), self._link
        await all_of(map(self._repeat, probes, self._readings.values()))

    async def _repeat(self, probe: Callable[[], Awaitable[float]], reading: Reading) -> None:
        while True:
            hurries = False
            with suppress(HypersumError, OSError):  # What fails altogether is found in other ways.
                hurries = reading.note(await probe())
            await asyncio.sleep(HURRIED_S if hurries else EVERY_S)

    def _cpu(self) -> float:
        """Return how long a small computation would take with all that the node gets of a core."""
        began_s, own_s, thread_s, count = monotonic(), self._own_cpu_s(), time.thread_time(), 0
        while (used_s := time.thread_time() - thread_s) < COMPUTE_S or not count:
            zlib.compress(_TEXT, 1)
            count += 1
        return (monotonic() - began_s) / count * used_s / max(used_s, self._own_cpu_s() - own_s)

    def _disk(self) -> float:
        """Writes count as they begin, so those of just before may still be ahead of the probe's."""
        moved_bytes = self._disk_bytes()
        time.sleep(HURRIED_S / 2)
        began_s, own_s = monotonic(), self._own_cpu_s()
        self._blobs.exercise(DISK_BYTES)
        moved_bytes = max(0, self._disk_bytes() - moved_bytes - 2 * DISK_BYTES)
        allowed_s = self._own_cpu_s() - own_s + moved_bytes / MODEST_BYTES_PER_S
        return max(LEAST_S, monotonic() - began_s - allowed_s)

    async def _link(self) -> float:
        """Either end may be the slow one, so a poor time is followed by another partner's."""
        if not (partners := self._partners()):
            return LEAST_S
        endpoint = partners[self._turn % len(partners)].endpoint
        self._turn += 1  # Also if the call fails.
        began_s, own_s, moved_bytes = monotonic(), self._own_cpu_s(), _link_bytes()
        with suppress(TimeoutError):
            async with asyncio.timeout(max(LINK_PATIENCE_S, SURPRISE * self._readings["link"].seconds)):
                await self._follower.peers.call(endpoint, Ping(padding=bytes(LINK_BYTES)))
        share = 2 * LINK_BYTES / max(2 * LINK_BYTES, _link_bytes() - moved_bytes)
        took_s = share * (monotonic() - began_s - (self._own_cpu_s() - own_s))
        self._turn -= took_s < LEAST_S
        return max(LEAST_S, took_s)

    def _partners(self) -> list[Member]:
        """Return the next few of its team, to which it has links anyway. Its own zone's are nearest."""
        follower, me = self._follower, self._follower.me
        others = set(follower.layout.team_of(me.id)) - follower.down - follower.quiet - {me.id}
        members = map(follower.layout.members.__getitem__, others)
        return sorted(members, key=lambda m: (m.zone != me.zone, m.id < me.id, m.id))[:PARTNERS]

    def _own_cpu_s(self) -> float:
        """Return the node's CPU time for each of its cores. The clocks are those of `clock_getcpuclockid`."""
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids) / self._follower.me.cores

    def _disk_bytes(self) -> int:
        words = "".join(Path(f"/proc/{pid}/io").read_text() for pid in self.pids).split()
        return sum(int(count) for name, count in pairwise(words) if name in ("read_bytes:", "write_bytes:"))


def _link_bytes() -> int:
    """Return what the machine has received and sent."""
    rows = [line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return sum(int(row[0]) + int(row[8]) for row in rows)
