"""Every wait of a close whose nodes fail at its peak, on virtual time.

    python -m experiments.close_with_faults none|kill|pause|zone FIRST END [--nodes 69] [--calls]

The nodes are the simulation's. Their calls, handshakes and tasks are given about the times that they took on
2,000 nodes, but nodes share no hosts. So the seconds show which waits come in turn, and predict no run.
The heartbeats are those of 1,000 nodes, and the teams have 12 nodes. A tenth of the workers are killed or
paused with the coordinator, so that a few bands meet what the worst of 45 does.
`--calls` prints the log, and the calls that took long. journal/faults-at-the-peak.md has the results.
"""

import argparse
import asyncio
import logging
import random
from collections import defaultdict
from contextlib import suppress
from functools import partial
from statistics import median
from typing import Any
from unittest.mock import patch

from hypersum.capture.census import Kind
from hypersum.control.state.liveness import Liveness
from hypersum.errors import Busy, Stale
from hypersum.node.transport import Peers
from hypersum.plan import bands
from hypersum.protocol import api, messages
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, Loop, simulate
from tests.simulation.network import MemoryCatalog
from tests.simulation.whole_nodes import Cluster

TAPS, TEAM, PACKETS, PIECE_BYTES = 6, 12, 160, 1000
SHARD_S, CATALOG_S = 0.6, 0.01  # A shard's way to its node, and a request of etcd.
FAULT_S, LONG_S = 1.5, 0.5
SHOWN = "timeline", "seconds", "tasks", "attempts"
CALL_S, CALL_SPREAD, HANDSHAKE_S = 0.006, 1.2, 0.015  # The last is of the caller's core.
# On a node of the median speed. An addition to another's tiles has no index.
WORK_S = {messages.Add: 0.15, messages.CountStored: 0.7, messages.RemakeCarry: 0.4}
UNINDEXED_S, SPEED_SPREAD = 0.05, 0.35


class SteadyLoop(Loop):
    def thread_delay_s(self) -> float:
        return 0.003


class Costs:
    """What the nodes' cores and connections take."""

    def __init__(self) -> None:
        self._cores, self._open = defaultdict[str, asyncio.Lock](asyncio.Lock), set[tuple[str, str]]()
        self._slowness = defaultdict[str, float](lambda: random.lognormvariate(0, SPEED_SPREAD))

    async def _compute(self, address: str, seconds: float) -> None:
        async with self._cores[address]:
            await asyncio.sleep(seconds * self._slowness[address])

    async def call(self, caller: str, address: str) -> None:
        if is_cold := (caller, address) not in self._open:
            self._open.add((caller, address))
            await self._compute(caller, HANDSHAKE_S)
        await asyncio.sleep(
            sum(CALL_S * random.lognormvariate(0, CALL_SPREAD) for _ in range(1 + 2 * is_cold))
        )

    def charge(self, node: Any) -> None:
        async def work(handler: Any, call: Any) -> Any:
            reply, seconds = await handler(call), WORK_S[type(call)]
            if isinstance(call, messages.Add):
                seconds *= not reply[0].lost and call.kind is Kind.PACKETS
                others = (tile for order in call.orders for tile in order.old if tile.owner != node.me.id)
                seconds += UNINDEXED_S * len(list(others)) * bool(seconds)
            await self._compute(node.me.address, seconds)
            return reply

        for kind in WORK_S:
            node.handlers[kind] = partial(work, node.handlers[kind])


async def close(fault: str, nodes: int, calls: bool) -> dict[str, float]:
    loop = asyncio.get_running_loop()
    files = [file_of(n, start_s=3600 + 200 * n, packets=PACKETS) for n in range(2 * TAPS)]
    zones, settings = ("abc" * nodes)[:nodes], Settings(tile_cells=128, fan_in=TEAM)
    cluster = Cluster(files, zones, settings, piece_bytes=PIECE_BYTES)
    long, times = defaultdict[tuple[float, str], list[float]](list), dict[str, float]()

    async def post(peers: Peers, line: Any, method: str, route: str, body: Any) -> bytes:
        began_s, outcome = loop.time(), "failed"
        try:
            await costs.call(peers._address, line.address)
            await asyncio.sleep(SHARD_S * route.startswith("/peer/shards"))
            reply, outcome = await finish(peers, line, method, route, body), "ok"
            return reply
        except asyncio.CancelledError:
            outcome = "dropped"
            raise
        finally:
            took_s = loop.time() - began_s
            if took_s > LONG_S + SHARD_S * route.startswith("/peer/shards"):
                name = f"{route.split('/')[2]} {outcome}" + " to a failed node" * (line.address in failed)
                long[round(began_s * 4) / 4, name].append(took_s)

    async def ask_catalog(catalog: MemoryCatalog, function: Any) -> Any:
        await asyncio.sleep(CATALOG_S)
        return await call_catalog(catalog, function)

    async def send(file: Any, sender: api.Member) -> float:
        chunks, host = [b"", file.data], cluster.host(sender)
        cluster.judge.sent[file.name].add(file.data)

        async def read() -> bytes:
            return chunks.pop() if chunks else b""

        await asyncio.sleep(random.uniform(0, 0.5))
        await host.process.spawn(host.node.ingest.upload(file.tap, file.name, read, len(file.data)))
        acknowledged_s = loop.time()
        while True:
            with suppress(Busy, Stale):
                stamp = await host.process.spawn(host.node.ingest.funnel.ask(api.GetStamp(), 20))
                call = api.SignOff(day=DAY, tap=file.tap).stamped(stamp)
                await host.process.spawn(host.node.ingest.funnel.ask(call, 20))
                return acknowledged_s
            await asyncio.sleep(0.1)

    async def close_with(some: list[Any]) -> list[float]:
        acks_s = await asyncio.gather(*map(send, some, senders))
        times["signed off"] = loop.time()
        goal = await cluster.ask_once(api.Publish(DAY), senders[0])
        while not goal.is_reached(status := await cluster.ask_once(api.GetDay(DAY, goal), senders[0])):
            pass
        assert status.packets == PACKETS * (files.index(some[-1]) + 1)
        return acks_s

    async def strike() -> None:
        await asyncio.sleep(FAULT_S)
        for member in victims:
            failed.add(member.address)
            cluster.host(member).kill(silent=fault != "kill")
        while victims and cluster.host(senders[0]).node.follower.heartbeat.coordinator in failed:
            await asyncio.sleep(0.01)
        times["new term heard"] = loop.time()

    finish, call_catalog, failed, costs = Peers.finish, MemoryCatalog._call, set[str](), Costs()
    with patch.object(Peers, "finish", post), patch.object(MemoryCatalog, "_call", ask_catalog):
        await cluster.start_all()
        await asyncio.sleep(8)
        coordinator = await cluster.coordinator()
        others = [member for member in cluster.members[3:] if member.zone != coordinator.zone]
        senders = random.sample(others, TAPS)
        zone = [member for member in cluster.members if member.zone == coordinator.zone]
        drawn = random.sample([member for member in zone if not member.control], nodes // 10)
        victims = {"none": [], "zone": zone}.get(fault, [coordinator, *drawn])
        await close_with(files[:TAPS])
        await asyncio.sleep(15 + random.random())
        for member in cluster.members:
            costs.charge(cluster.host(member).node)
        long.clear()
        start_s, striking = loop.time(), asyncio.ensure_future(strike())
        if calls:
            logging.getLogger("hypersum").addHandler(Printer(start_s))
        acks_s = await close_with(files[TAPS:])
        times |= {"median upload": median(acks_s), "last upload": max(acks_s), "published": loop.time()}
        await striking
        await asyncio.sleep(calls * 10)
    for (began_s, name), took_s in sorted(long.items()):
        if began_s < times["published"] and calls:
            print(f"{began_s - start_s:6.2f} {len(took_s):4} x {name}, up to {max(took_s):.2f} s")
    round_s = {"round": times["published"] - times["last upload"]}
    return {name: at_s - start_s for name, at_s in sorted(times.items(), key=lambda pair: pair[1])} | round_s


class Printer(logging.Handler):
    def __init__(self, start_s: float) -> None:
        super().__init__()
        self._start_s = start_s

    def emit(self, record: logging.LogRecord) -> None:
        if not record.getMessage().endswith(("is down", "kept", "counted", "protected")):
            fields = {k: v for k, v in getattr(record, "fields", {}).items() if k in SHOWN}
            print(f"{asyncio.get_running_loop().time() - self._start_s:6.2f}", record.getMessage(), fields)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=("none", "kill", "pause", "zone"))
    parser.add_argument("seeds", type=int, nargs=2)
    parser.add_argument("--nodes", type=int, default=69)
    parser.add_argument("--calls", action="store_true")
    args, rows = parser.parse_args(), []
    logging.getLogger("hypersum").setLevel(logging.INFO if args.calls else logging.CRITICAL)
    with (
        patch("hypersum.control.nodes.heartbeat.ECHOES_A_SECOND", 1),
        patch.object(Liveness, "_may_be_busy", lambda *_: True),  # On crowded hosts some are always late.
        patch.object(bands.teams_of, "__defaults__", (TEAM,)),
    ):
        for seed in range(*args.seeds):
            rows.append(simulate(close(args.fault, args.nodes, args.calls), seed, SteadyLoop()))
    for name in rows[0]:
        print(f"{args.fault:6} {name:15}", *(f"{row[name]:5.1f}" for row in rows))


if __name__ == "__main__":
    main()
