"""The longest step of an event loop while awkward uploads are judged, at ten times the brief's sizes.

    python -m bench.judging

The real index judges real captures in memory, and the same loop does the uploading node's part. Captures are
read in threads, as on a node. "Held" is the most CPU time for which other uploads had to wait for this one.
It exits with 1 if a step took over 50 ms. `bench.control_plane` has those of rounds, audits and failovers.
"""

import argparse
import asyncio
import gc
import sys
from asyncio.events import Handle
from contextlib import contextmanager
from time import thread_time
from unittest.mock import patch

import numpy as np

from hypersum.errors import Refused
from hypersum.periods import DAY_S, start_s
from hypersum.plan.admission import Offer, judge
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Ref
from hypersum.store.pacing import Baton
from hypersum.work.intake import admit
from tests.capture.forms import bulk
from tests.client.copies import DAYS, Days, Pieces

FIRST_S, EACH, LONGEST_S = start_s(DAYS[0]), 110, 0.05  # A counted file has so many packets.


class Threaded(Pieces):
    async def search(self, *asked):
        return await asyncio.to_thread(lambda: asyncio.run(Pieces.search(self, *asked)))

    async def identities(self, *asked):
        return await asyncio.to_thread(lambda: asyncio.run(Pieces.identities(self, *asked)))

    async def count(self, *asked):
        return await asyncio.to_thread(lambda: asyncio.run(Pieces.count(self, *asked)))


class TimedBaton(Baton):
    held_s = 0.0

    async def __aenter__(self) -> None:
        await super().__aenter__()
        self._began_s = thread_time()

    async def __aexit__(self, *_: object) -> None:
        self.held_s = max(self.held_s, thread_time() - self._began_s)
        await super().__aexit__()


class Site(Days):
    longest_s = 0.0  # Of all sites.

    @contextmanager
    def timed(self, name: str):
        def run(handle: Handle, usual=Handle._run) -> None:
            began_s = thread_time()
            usual(handle)
            steps_s.append(thread_time() - began_s if handle._loop is loop else 0)

        loop, steps_s, self.offers, began_s = asyncio.get_running_loop(), [0.0], 0, thread_time()
        self.index._deciding = baton = TimedBaton()
        with patch.object(Handle, "_run", run):
            yield
        Site.longest_s = max(Site.longest_s, *steps_s)
        times = f"{max(steps_s) * 1e3:.0f} | {baton.held_s * 1e3:.0f} | {thread_time() - began_s:.2f}"
        print(f"| {name} | {self.offers:,} | {times} |", flush=True)

    async def _offer(self, offer):
        self.offers += 1
        await asyncio.sleep(0)  # A node and its coordinator share no step.
        verdict = await self.index.offer(offer, listed_taps=self.listed_taps)
        await asyncio.sleep(0)
        return verdict

    async def _verdict(self, segment: Segment) -> str:
        try:
            await admit(segment, Threaded(self), self._offer)
        except Refused as refusal:
            return "copy" if "a copy" in str(refusal) else "merge"
        return "counted"

    async def measure(self, name: str, data: bytes, verdict: str = "counted", tap: str = "other") -> None:
        await self.journal.secure()
        gc.freeze()  # A node doesn't hold the captures.
        segment = self.segment_of(data, tap=tap)
        with self.timed(name):
            found = await asyncio.create_task(self._verdict(segment))
        assert found == verdict, found

    async def save_batch(self, part: str, data: bytes) -> Ref:
        return Ref(part, (), 0, len(data))

    async def delete(self) -> None:
        await self.index.count_files(DAYS[0])
        self.index.delete(DAYS[0])

    async def fill(self, data: bytes, tap: str) -> None:
        """Count a file that begins like no other. It is left out of the catalog, to save time."""
        segment, index = self.segment_of(data, tap=tap), self.index
        days = {name: (index.day(name), await index.ledger(name), own) for name, own in segment.by_day()}
        for name, receipt in judge(Offer(segment, separate=True), days, 1).receipts.items():
            days[name][1].append(receipt)
            index.remember(index.day(name).received(receipt.packets, 1))


def evenly(packets: int, first_source: int) -> tuple[np.ndarray, np.ndarray]:
    return FIRST_S + np.arange(packets) * DAY_S // packets, first_source + np.arange(packets)


async def full_day(site: Site, args: argparse.Namespace) -> None:
    site.listed_taps = frozenset(f"tap{number}" for number in range(args.taps))
    seconds, sources = evenly(args.files // args.taps * EACH, 0)
    for first in range(0, len(seconds), EACH):
        for number in range(args.taps):
            own = sources[first : first + EACH] + number * len(seconds)
            await site.fill(bulk(seconds[first : first + EACH], own), f"tap{number}")
    name = f"Beside {args.files:,} files"
    await site.measure(
        f"{name}: a listed tap's file", bulk(seconds[:EACH], sources[:EACH] + 2**30), tap="tap0"
    )
    await site.measure(f"{name}: a day of 120 packets", bulk(*evenly(120, 2**29)), tap="quiet")
    await site.measure(f"{name}: a filter of a tap's day", bulk(seconds[1::2], sources[1::2]), "copy")
    await site.measure(f"{name}: a merge", bulk(np.r_[FIRST_S, seconds], np.r_[2**28, sources]), "merge")
    changed = sources + 2**27 * (sources % EACH == 0)
    await site.measure(f"{name}: a tap's day that lacks a packet of each file", bulk(seconds, changed))
    await site.measure(f"{name}: a day of a million packets", bulk(*evenly(10**6, 2**31)), tap="busy")
    with site.timed(f"{name}: the day's deletion"):
        await asyncio.create_task(site.delete())


async def many_days(site: Site, args: argparse.Namespace) -> None:
    seconds = np.r_[np.arange(args.days - 1) * DAY_S, FIRST_S + np.arange(EACH)]
    await site.measure(f"A file of {args.days} days", bulk(seconds, np.full(len(seconds), 99)))
    for number in range(39):
        await site.fill(bulk(seconds, np.full(len(seconds), number)), "other")
    await site.measure("The same beside 40 others", bulk(seconds, np.full(len(seconds), 98)))
    await site.measure("A filter of one of those", bulk(seconds[1:], np.full(len(seconds) - 1, 7)), "copy")


async def fillers(site: Site, args: argparse.Namespace) -> None:
    def file(number: int) -> bytes:
        return bulk(np.r_[0, np.full(EACH, FIRST_S + number)], np.r_[0, number * EACH + np.arange(EACH)])

    for number in range(args.files):
        await site.fill(file(number), "tap")
    await site.measure(f"A file with the filler of {args.files:,} others", file(args.files), tap="tap")


async def copies(site: Site, args: argparse.Namespace) -> None:
    seconds, sources = evenly((args.copies + 1) * EACH, 0)
    for end in range(EACH, len(seconds), EACH):
        await site.send(bulk(seconds[:end], sources[:end]), tap="tap")
    await site.measure(f"A file after {args.copies:,} shorter copies", bulk(seconds, sources), tap="tap")


CASES = {case.__name__: case for case in (full_day, many_days, fillers, copies)}


async def run(case: str, args: argparse.Namespace) -> None:
    await (site := Site()).take_over()
    await CASES[case](site, args)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES])
    parser.add_argument("--files", type=int, default=115_200)
    parser.add_argument("--taps", type=int, default=400)
    parser.add_argument("--days", type=int, default=400, help="of one file, which may have no more")
    parser.add_argument("--copies", type=int, default=288, help="of one growing file")
    args = parser.parse_args()
    print("| Upload | Offers | Longest step, ms | Held, ms | The loop's CPU, s |\n|" + " --- |" * 5)
    for case in args.cases:
        asyncio.run(run(case, args))
    sys.exit(Site.longest_s > LONGEST_S)


if __name__ == "__main__":
    main()
