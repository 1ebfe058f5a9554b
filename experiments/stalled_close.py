"""What stalls and slow hosts cost a close's round: whole nodes on virtual time, with modelled hosts.

    python -m experiments.stalled_close roles|site [--bands 4] [--runs 24] [--set node.pushing.LATE_S=0.1]

It is a stretch of the ring of 2,000 nodes: teams of 45, with 30 nodes on each host of eight cores. A cell
stands for SCALE. `roles` stops one node or host, at the worst of several moments. `site` draws hosts' speeds
and stalls. Each run forks from the same moment, after the last acknowledgement, and its total is checked.
The costs are fitted to the typical requests of journal/full-size-close.md, so the seconds only compare rules.
"""

import argparse
import asyncio
import gc
import logging
import os
import random
from collections import Counter, defaultdict
from contextlib import ExitStack
from functools import partial
from importlib import import_module
from ipaddress import IPv4Address
from pickle import dumps, loads
from statistics import mean, median
from traceback import print_exc
from unittest.mock import Mock, patch

from msgspec.structs import replace

from hypersum.node.counting import Counting
from hypersum.node.timed_site import TimedSite
from hypersum.periods import start_s
from hypersum.protocol import api, cutting
from hypersum.protocol.config import Settings
from tests.simulation import loop
from tests.simulation.captures import File, _packet
from tests.simulation.loop import DAY, running_process, simulate
from tests.simulation.network import MemoryPeers
from tests.simulation.whole_nodes import Cluster

SCALE, TEAM, CONTROLS, NODES_EACH, CORES, TAPS, PIECES = 1000, 45, 3, 30, 8, 40, 12
CALL_S, HANDSHAKE_S, SYNC_S, TURN_S, COUNT_S = 0.0005, 0.003, 0.004, 0.01, 0.4
# By the function that is computed: a gatherer's sum, an owner's, a tile's summary and its writing.
COMPUTED_S = {"_carried": 0.06, "list": 0.02, "summarize_sum": 0.012, "add": 0.06}
STALLS_S = 0.1, 0.7
MOMENTS_S = 0, 0.05, 0.12, 0.2
SCALED = {
    "control.rounds.scheduler.GATHER_S": "1e9",
    "node.pushing.MIN_LEAF_BYTES": "0",
    "plan.bands.team_size": f"lambda *_: {TEAM}",
    "plan.schedule.SLOW_S_EACH": f"SLOW_S_EACH * {SCALE}",
    "plan.schedule.PLACE_WEIGHT": f"PLACE_WEIGHT / {SCALE}",
    "work.indexes.BLOCK_CELLS": "0",
    "work.round.TRACED_S": "0",
}


class Hosts:
    """Their cores are shared evenly among the nodes that compute or move a message."""

    def __init__(self, members):
        self.of = {one.address: one.machine for one in members}
        self.slowness, self.is_timed = defaultdict(lambda: 1.0), False
        self.active, self.tally, self.idle = defaultdict(Counter), Counter(), Counter()
        self.loops = defaultdict(asyncio.Lock)

    async def spend(self, node, seconds):
        host = self.of[node]
        self.tally["CPU s"] += seconds
        (active := self.active[host])[node] += 1
        try:
            while seconds > 0 and self.is_timed:
                crowd = max(1, sum(map(bool, active.values())) / CORES)
                await asyncio.sleep(min(seconds, TURN_S) * crowd * self.slowness[host])
                seconds -= TURN_S
        finally:
            active[node] -= 1

    async def handle(self, node, seconds=CALL_S):
        async with self.loops[node]:
            await self.spend(node, seconds)

    def patches(self, network):
        compute, exchange, count = TimedSite.compute, MemoryPeers.exchange, Counting.run

        async def computed(site, function):
            name, node = getattr(function, "func", function).__name__, f"n{running_process().name}:1"
            async with self.loops[node, "thread"]:
                await self.spend(node, COMPUTED_S.get(name, 0.002))
            return await compute(site, function)

        async def counted(counting, work):
            await self.spend(counting._storage.follower.me.address, COUNT_S)
            return await count(counting, work)

        async def exchanged(peers, line, method, route, body=None):
            """A connection serves one call at a time, and a call that is cancelled closes it."""
            here, host = peers._address, network.hosts[line.address]
            if is_warm := self.idle[here, line.address] > 0:
                self.idle[here, line.address] -= 1
            for seconds in [HANDSHAKE_S / 2] * (2 * (not is_warm)) + [CALL_S] if self.is_timed else ():
                await self.handle(here, seconds)
                await asyncio.shield(host.process.spawn(self.handle(line.address, seconds)))
            self.tally["new connections"] += not is_warm
            async for chunk in exchange(peers, line, method, route, body):
                yield chunk
            self.idle[here, line.address] += 1

        yield patch.object(TimedSite, "compute", computed)
        yield patch.object(Counting, "run", counted)
        yield patch.object(MemoryPeers, "exchange", exchanged)


class Log(logging.Handler):
    last, remade = {}, 0

    def emit(self, record):
        self.remade += "leaves again" in record.msg
        self.last = record.fields if record.msg == "snapshot" else self.last


def file_of(number, packets):
    def host():
        return str(IPv4Address(int(2 ** (24 * random.random())) * 2654435761 % 2**32))

    first_s = start_s(DAY) + 23 * 3600
    return File(f"tap{number}", tuple(_packet(first_s, number, (host(), host())) for _ in range(packets)))


async def stall(cluster, nodes, after_s, seconds):
    await asyncio.sleep(after_s)
    for node in nodes:
        cluster.network.hosts[node].process.paused = True
    await asyncio.sleep(seconds)
    for node in nodes:
        cluster.network.hosts[node].process.resume()


async def uneven(cluster, hosts, rate, long_share):
    """Hosts differ by up to two and lose about 15%. One loses over half, and stalls at that `rate`."""

    async def stalls(nodes, each_s):
        while True:
            seconds = random.uniform(*(1.2, 2.5) if random.random() < long_share else STALLS_S)
            await stall(cluster, nodes, random.expovariate(1 / each_s), seconds)

    running, every = [], sorted({one.machine for one in cluster.members if not one.control})
    for host, is_bad in zip(
        every, random.sample([True, *[False] * (len(every) - 1)], len(every)), strict=True
    ):
        hosts.slowness[host] = 2 ** random.uniform(-0.5, 0.5) / (0.44 if is_bad else 0.88)
        nodes = [node for node, own in hosts.of.items() if own == host]
        running += [stalls(nodes, (1 if is_bad else 50) / rate)] if rate else []
    await asyncio.gather(*running)


def roles(cluster, hosts, ring, storage):
    """Yield each kind of victim in the second band, with the seconds that it stalls and its strikes."""
    team = [one.address for one in ring[TEAM : 2 * TEAM]]

    def host_of(node):
        return [other for other in hosts.of if hosts.of[other] == hosts.of[node]]

    victims = {"lead": team[:1], "gatherer": team[-5:-4], "owner": team[7:8]}
    victims["copy"] = [storage(team[7]).usual_holders(DAY)[1].address]
    victims["pages' copy"] = [storage(team[0]).usual_holders(DAY)[1].address]
    victims |= {"lead's host": host_of(team[0]), "other host": host_of(team[1])}
    yield "nobody", [lambda: asyncio.sleep(0)]
    for name, nodes in victims.items():
        for seconds in 0.7, 2.0:
            yield (
                f"{name}, {seconds} s",
                [partial(stall, cluster, nodes, at_s, seconds) for at_s in MOMENTS_S],
            )


async def forked(jobs, work):
    """Return what `work` gives for each job, run in a copy of this process."""
    results, width, running = [], len(os.sched_getaffinity(0)), asyncio.get_running_loop()
    for first in range(0, len(jobs), width):
        pipes = []
        for at, job in enumerate(jobs[first : first + width], first):
            reading, writing = os.pipe()
            if not os.fork():
                try:
                    asyncio._set_running_loop(running)
                    random.seed(at)
                    os.write(writing, dumps(await work(job)))
                except BaseException:
                    print_exc()
                os._exit(0)
            os.close(writing)
            pipes.append(reading)
        for reading in pipes:
            with os.fdopen(reading, "rb") as pipe:
                results.append(loads(pipe.read()))
            os.wait()
    return results


async def main(options):
    workers, running = TEAM * options.bands, asyncio.get_running_loop()
    settings = Settings(tile_cells=2_000_000 // SCALE, fan_in=TEAM)
    files = [file_of(number, 22 * options.bands) for number in range(6 * TAPS)]
    judge = Mock(sent=defaultdict(set), written=lambda *_: None, acknowledged=[])
    judge.copies.disks, judge.copies.watching_audits = {}, ExitStack
    cluster = Cluster(files, "a" * (CONTROLS + workers), settings, judge=lambda *_: judge)
    disks, cluster.members = list(cluster.disks.values()), cluster.members.copy()
    for at, one in enumerate(cluster.members):
        host = at if one.control else CONTROLS + (at - CONTROLS) // NODES_EACH
        role = {"role": "catalog"} if one.control else {}
        cluster.members[at] = replace(one, zone="abc"[host % 3], machine=f"host{host}", **role)
    cluster.disks = dict(zip(cluster.members, disks, strict=True))
    hosts, log = Hosts(cluster.members), Log()
    for one in hosts.patches(cluster.network):
        running.patches.enter_context(one)
    logging.getLogger("hypersum").addHandler(log)
    logging.getLogger("hypersum").setLevel(logging.INFO)
    running.thread_delay_s, cluster.network.delay_s = lambda: SYNC_S, lambda: random.uniform(0.0005, 0.0015)
    await cluster.start_all()
    for first, end in (0, 4 * TAPS), (4 * TAPS, 5 * TAPS):
        await asyncio.gather(*(cluster.send(file, random.uniform(0, 2)) for file in files[first:end]))
        await cluster.publish(api.Publish, DAY)
        running.patches.enter_context(patch.object(cutting, "PIECE_BYTES", len(files[0].data) // PIECES))
        await asyncio.sleep(3)
    host = cluster.host(await cluster.coordinator())
    rounds, clock = host.node.election.coordinator.rounds, running.time
    rounds.stands_back = lambda: True
    await asyncio.sleep(5)
    await asyncio.gather(*(cluster.send(file, random.uniform(0, 2)) for file in files[5 * TAPS :]))
    await host.process.spawn(rounds.runner.rehearse(DAY))

    async def close(strike):
        hosts.is_timed, hosts.tally, began_s = True, Counter(), clock()
        striking = asyncio.ensure_future(strike())
        await cluster.on(host, host.node.follower.ask(api.Publish(DAY), patience_s=2))
        await rounds.swapped.wait()
        striking.cancel()
        assert rounds._index.day(DAY).publication.packets == sum(len(file.packets) for file in files)
        if options.verbose:
            print(round(clock() - began_s, 2), log.last, flush=True)
        again = log.last["attempts"] - log.last["tasks"]
        return {"s": clock() - began_s, "attempts more": again, "remade": log.remade} | hosts.tally

    await report(options, cluster, hosts, close)
    os._exit(0)


async def report(options, cluster, hosts, close):
    if options.cold:
        hosts.idle.clear()
    if options.what == "roles":
        ring = cluster.host(cluster.members[0]).node.follower.layout.ring
        for name, strikes in roles(
            cluster, hosts, ring, lambda node: cluster.network.hosts[node].node.storage
        ):
            if options.only in name:
                found = await forked(strikes, close)
                worst = max(found, key=lambda one: one["s"])
                print(
                    f"{name:20} mean {mean(one['s'] for one in found):.2f}, worst",
                    *(f"{n:.3g} {what};" for what, n in worst.items()),
                    flush=True,
                )
    else:
        for name, stalls in {"uneven": (0, 0), "stalls": (1, 0), "long stalls": (1, 0.3)}.items():
            if options.only in name:
                found = await forked([partial(uneven, cluster, hosts, *stalls)] * options.runs, close)
                times = sorted(one.pop("s") for one in found)
                means = (f"{mean(one.get(what, 0) for one in found):.1f} {what};" for what in found[0])
                tail = times[-len(times) // 5 :]
                print(
                    f"{name:12} median {median(times):.2f}, worst fifth {mean(tail):.2f},",
                    f"worst {times[-1]:.2f};",
                    *means,
                    flush=True,
                )


def parse(words=None):
    parser = argparse.ArgumentParser()
    parser.add_argument("what", choices=["roles", "site"])
    parser.add_argument("--bands", type=int, default=4)
    parser.add_argument("--runs", type=int, default=24)
    parser.add_argument("--only", default="", help="the rows that have this in their names")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--cold", action="store_true", help="close all connections before the round")
    parser.add_argument("--verbose", action="store_true")
    return parser.parse_args(words)


def change(changes):
    for path, value in (SCALED | dict(one.split("=") for one in changes)).items():
        module = import_module("hypersum." + path.rpartition(".")[0])
        setattr(module, path.rpartition(".")[2], eval(value, vars(module)))


if __name__ == "__main__":
    gc.disable()
    change((given := parse()).set)
    with patch.object(loop, "END_S", 1e9):
        simulate(main(given), 0)
