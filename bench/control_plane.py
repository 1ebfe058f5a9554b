"""What coordinating costs: the real coordinator, leads and relays, among thousands of simulated nodes.

    python -m bench.control_plane --nodes 2000 --receipts 60000

Time is virtual, and messages are really encoded but cross no socket, so CPU leaves out TLS and HTTP.
Workers are stand-ins that answer with sizes only. "Stall" is the most CPU that one turn of the
coordinator's loop took, and "thread" is what it spent beside the loop.
"""

import argparse
import asyncio
import gc
import logging
import time
from collections import Counter, defaultdict
from contextlib import contextmanager

from bench.stand_ins import Fleet
from hypersum.control import janitor
from hypersum.protocol import api
from hypersum.protocol.messages import Join, Offer, ReserveFrom
from tests.simulation.loop import DAY, Loop, process_of, simulate
from tests.simulation.network import CATALOG, Network

LAST_FILES = 40
COLUMNS = (
    *("Step", "Messages", "Peers", "MB", "Loop s", "Thread s", "Stall s"),
    *("Commits", "Catalog MB", "Busiest lead or relay: s", "its peers", "its MB", "All nodes' MB"),
)


class Meter(Loop, Network):
    """Counts CPU by process, and traffic by address."""

    def __init__(self) -> None:
        Loop.__init__(self)
        Network.__init__(self)
        self.reset()

    def reset(self) -> None:
        self.cpu_s, self.stall_s, self.thread_s = Counter(), Counter(), 0.0
        self.messages, self.bytes, self.peers = Counter(), Counter(), defaultdict(set)
        self.commits = 0

    def thread_delay_s(self) -> float:
        return 0.001

    def in_thread(self, function):
        started_s = time.thread_time()
        try:
            return function()
        finally:
            self.thread_s += time.thread_time() - started_s

    def run_ready(self, handles) -> None:
        turn_s = Counter()
        for handle in handles:
            started_s = time.thread_time() - self.thread_s
            super().run_ready([handle])
            if process := process_of(handle):
                turn_s[process.name] += max(0, time.thread_time() - self.thread_s - started_s)
        for name, cpu_s in turn_s.items():
            self.cpu_s[name] += cpu_s
            self.stall_s[name] = max(self.stall_s[name], cpu_s)

    def note(self, sender: str, receiver: str, route: str, size: int) -> None:
        self.commits += route == "commit"
        for one, other in (sender, receiver), (receiver, sender):
            if other != CATALOG:
                self.messages[one] += 1
                self.bytes[one] += size
                self.peers[one].add(other)


async def measure(meter: Meter, nodes: int, receipts: int) -> None:
    fleet = Fleet(meter, nodes, receipts)

    @contextmanager
    def step(name: str):
        gc.collect()
        meter.reset()
        yield
        me, others = fleet.leader.me.address, [worker.address for worker in fleet.workers]
        row = (
            *(name, meter.messages[me], len(meter.peers[me]), meter.bytes[me] / 1e6),
            *(meter.cpu_s[me], meter.thread_s, float(meter.stall_s[me])),
            *(meter.commits, meter.bytes[CATALOG] / 1e6),
            float(max(meter.cpu_s[address] for address in others)),
            max(len(meter.peers[address]) for address in others),
            max(meter.bytes[address] for address in others) / 1e6,
            sum(meter.bytes[address] for address in others) / 2e6,
        )
        cells = (f"{x:.2f}" if isinstance(x, float) else f"{x:,}" if isinstance(x, int) else x for x in row)
        print("|", " | ".join(cells), "|", flush=True)

    async def spread(calls, seconds: float) -> None:
        """Have each (worker, call) made, at an even rate."""
        asked = []
        for worker, call in calls:
            asked.append(fleet.ask(worker, call))
            await asyncio.sleep(seconds / len(calls))
        await asyncio.gather(*asked)

    async def offer(count: int, seconds: float) -> None:
        offers = [Offer(w.id, upload, r, (), False) for w, upload, r in fleet.new_receipts(count)]
        await spread([(fleet.members[offer.node], offer) for offer in offers], seconds)

    async def publish() -> None:
        goal = await fleet.ask(fleet.workers[0], api.Publish(DAY))
        while not goal.is_reached(status := await fleet.ask(fleet.workers[0], api.GetDay(DAY, goal))):
            assert not status.waiting_for, status.waiting_for

    async def audit() -> None:
        await fleet.leader.process.spawn(fleet.coordinator.janitor._sweep())

    print("|", " | ".join(COLUMNS), "|\n|" + " --- |" * len(COLUMNS))
    await fleet.elect()
    with step("All nodes join, in 5 s"):
        await spread([(worker, Join(worker, True)) for worker in fleet.workers], 5)
        await asyncio.sleep(1)
    with step("Heartbeats, 5 s"):
        await asyncio.sleep(5)
    with step("One more node joins, 1 s"):
        await fleet.ask(fleet.workers[0], Join(fleet.add_worker(), True))
        await asyncio.sleep(1)
    with step("A reservation from each node, in 2 s"):
        await spread([(w, ReserveFrom(w.ip, ())) for w in fleet.workers], 2)
    with step("A day's offers, in 2 s"):
        await offer(receipts - LAST_FILES, 2)
    with step("The whole day in one round"):
        await publish()
    with step("A close"):
        await offer(LAST_FILES, 0.01)
        await publish()
    with step("An audit"):
        await audit()
    with step("Status"):
        await fleet.ask(fleet.workers[0], api.GetStatus())
    with step("A failover, to its first close"):
        await fleet.fail_over()
        await offer(LAST_FILES, 0.01)
        await publish()
    with step("A zone is down, 5 s"):
        fleet.lose_zone()
        await asyncio.sleep(5)
    with step("It is given up on"):
        await fleet.give_up()
    with step("The audit after that"):
        await audit()

    gc.freeze()  # What is loaded next is then all that a collection visits, as on a real coordinator.
    (books := fleet.coordinator.books).ledgers.clear()
    await fleet.leader.process.spawn(books.ledger(DAY))
    gc.collect()
    started_s = time.thread_time()
    gc.collect()
    print(f"\nA full garbage collection, with the day in memory: {time.thread_time() - started_s:.2f} s")


async def _never(_) -> None:
    """Each audit is a step of its own."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--receipts", type=int, default=60000)
    args, meter = parser.parse_args(), Meter()
    janitor.Janitor.run = _never
    logging.disable()
    gc.disable()  # Any process would otherwise pay for scanning the objects of all.
    simulate(measure(meter, args.nodes, args.receipts), 0, meter)


if __name__ == "__main__":
    main()
