"""What coordinating costs: the real coordinator, leads and relays, among thousands of simulated nodes.

    python -m bench.control_plane --nodes 2000 --files 11520 --taps 400 --days 1825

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
from unittest.mock import patch

from msgspec.structs import replace

from bench.made_up import FILE_PACKETS
from bench.stand_ins import Fleet
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import FoundCatalog, Join
from tests.simulation.loop import DAY, Loop, process_of, simulate
from tests.simulation.network import CATALOG, Network

EARLIER_BYTES = 30 * 10**12  # Six days. On empty disks, one day would be uneven enough to move.
COLUMNS = (
    *("Step", "Virtual s", "Messages", "Peers", "MB", "Loop s", "Thread s", "Stall s"),
    *("Commits", "Catalog MB", "Busiest lead or relay: s", "its peers", "its MB", "All nodes' MB"),
    "A worker's view: s",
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


async def measure(
    meter: Meter, nodes: int, files: int, taps: int = 40, days: int = 0, blobs: int = 0
) -> None:
    fleet = Fleet(meter, nodes, taps)

    @contextmanager
    def step(name: str):
        gc.collect()
        meter.reset()
        started_s = meter.time()
        yield
        me, others = fleet.leader.me.address, [worker.address for worker in fleet.workers]
        row = (
            *(
                name,
                meter.time() - started_s,
                meter.messages[me],
                len(meter.peers[me]),
                meter.bytes[me] / 1e6,
            ),
            *(meter.cpu_s[me], meter.thread_s, float(meter.stall_s[me])),
            *(meter.commits, meter.bytes[CATALOG] / 1e6),
            float(max(meter.cpu_s[address] for address in others)),
            max(len(meter.peers[address]) for address in others),
            max(meter.bytes[address] for address in others) / 1e6,
            sum(meter.bytes[address] for address in others) / 2e6,
            float(meter.cpu_s[fleet.onlooker.name]),
        )
        cells = (f"{x:.2f}" if isinstance(x, float) else f"{x:,}" if isinstance(x, int) else x for x in row)
        print("|", " | ".join(cells), "|", flush=True)

    async def spread(count: int, seconds: float, work) -> None:
        """Start so many pieces of work, at an even rate."""
        started = []
        for number in range(count):
            started.append(asyncio.ensure_future(work(number)))
            await asyncio.sleep(seconds / count)
        await asyncio.gather(*started)

    async def ask(call: api.Call):
        if isinstance(call, api.Change):
            call = call.stamped(await ask(api.GetStamp()))
        return await fleet.ask(fleet.workers[0], call)

    async def publish(kind: type[api.Call] = api.Publish) -> None:
        goal = await ask(kind(DAY))
        while not goal.is_reached(status := await ask(api.GetDay(DAY, goal))):
            assert not status.waiting_for, status.waiting_for

    async def close() -> None:
        await spread(taps, 0.01, lambda _: fleet.upload(FILE_PACKETS, 23))
        await publish()

    async def settle() -> None:
        """Wait until every audit that is owed has been made, and every copy is in its place."""
        await asyncio.sleep(5)
        redundancy = fleet.coordinator.janitor.redundancy
        while (
            not all(map(redundancy.is_audited, fleet.coordinator.index.days.values())) or redundancy.troubles
        ):
            await asyncio.sleep(0.5)

    print("|", " | ".join(COLUMNS), "|\n|" + " --- |" * len(COLUMNS))
    await fleet.elect()
    with step("All nodes join, in 5 s"):
        await spread(nodes, 5, lambda n: fleet.ask(fleet.workers[n], Join(fleet.workers[n], True)))
        await ask(FoundCatalog())
        await asyncio.sleep(15)
    if days:
        await ask(api.SetTap(fleet.taps[0], True, tuple(fleet.taps[1:])))
        await fleet.add_old_days(days, blobs)
        with step("The old days' first audits"):
            await settle()
    with step("Idle"):
        await asyncio.sleep(30)
    fleet.fill(EARLIER_BYTES)
    fleet.coordinator.janitor._balancer._growing = False  # As ten minutes after the last node was added.
    with (
        step("A day's files are placed and recorded"),
        patch("hypersum.control.rounds.scheduler.GATHER_S", 10**6),
    ):
        seconds = 20 * max(1, files / 11520)
        await spread(
            files, seconds, lambda number: fleet.upload(FILE_PACKETS, 24 * number // files, hold_s=2)
        )
    with step("The whole day in one round"):
        await publish()
    with step("Its audits"):
        await settle()
    with step("A close"):
        await close()
    with step("Taps send every 5 s"):
        await spread(6 * taps, 30, lambda _: fleet.upload(FILE_PACKETS // 60, 23))
    with step("A page of the status"):
        await ask(api.GetStatus(paged=True))
    with step("Health"):
        await ask(api.GetStatus(all_days=False))
    with step("A failover, to its first acknowledgement"):
        fleet.kill([fleet.leader.me])
        await fleet.elect()
        await fleet.upload(FILE_PACKETS, 23)
    with step("Its first close"):
        await close()
    with step("Its audits"):
        await settle()
    with step("A failover, to the first repair of a node that is drained"):
        fleet.kill([fleet.leader.me, lost := fleet.workers[7]])
        await fleet.elect()
        before = fleet.repairs
        await ask(api.Drain(lost.id))
        while fleet.repairs == before:
            await asyncio.sleep(0.05)
    await settle()
    with step("A rebuild"):
        await publish(api.Rebuild)
    await settle()
    with step("One more node joins"):
        await ask(Join(fleet.add_worker(), True))
        await asyncio.sleep(1)
    with step("A zone is down"):
        fleet.kill(worker for worker in fleet.workers if worker.zone == "b")
        await asyncio.sleep(10)
    with step("It is given up on, and its copies are made again"):
        fleet.config = replace(fleet.config, settings=Settings(give_up_node_s=0))
        await asyncio.sleep(30)

    gc.freeze()  # What is loaded next is then all that a collection visits, as on a real coordinator.
    (index := fleet.coordinator.index).evict(DAY)
    await fleet.leader.process.spawn(index.ledger(DAY))
    gc.collect()
    started_s = time.thread_time()
    gc.collect()
    print(f"\nA full garbage collection, with the day in memory: {time.thread_time() - started_s:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--files", type=int, default=11520, help="of 5.2 million packets")
    parser.add_argument("--taps", type=int, default=40)
    parser.add_argument("--days", type=int, default=0, help="that were published earlier")
    parser.add_argument("--blobs", type=int, default=500, help="of each of those")
    args, meter = parser.parse_args(), Meter()
    logging.disable(logging.WARNING)
    gc.disable()  # Any process would otherwise pay for scanning the objects of all.
    simulate(measure(meter, args.nodes, args.files, args.taps, args.days, args.blobs), 0, meter)


if __name__ == "__main__":
    main()
