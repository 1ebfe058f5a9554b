"""The coordinator's CPU at a steady rate of appends or of full-size files, with its rounds and audits.

    python -m bench.coordinator DIR appends     # 300 taps of 16 threads, each of which appends every 3 s
    python -m bench.coordinator DIR files       # 600 a second, each of 14 pieces
    python -m bench.coordinator DIR files --nodes 219 --taps 40 --rate 100 --closes 5

Three real control nodes have TLS, etcd and syncs, and the coordinator has the first core to itself. The
workers are real nodes too, dozens to a process, but their uploads are made up (`stamped.py`): nothing is
received, stored or counted. Rounds really add each piece's leaves, though those have few cells. In the end
the day is published, and its packets must be those that were acknowledged.
A process's workers share their view of the cluster, call each other without sockets, and keep no routine.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import os
import random
import shutil
import time
from contextlib import ExitStack, suppress
from functools import lru_cache, partial
from itertools import count
from pathlib import Path
from statistics import median
from unittest.mock import patch

import uvloop

from bench.made_up import BYTES_A_PACKET, FILE_PACKETS
from bench.stamped import DAY, FIRST_S, PIECE_PACKETS, NotedBlobs, Stamper, parent_of
from hypersum.capture.sample import US
from hypersum.client.cluster import Cluster
from hypersum.client.upload.driver import USUAL_S
from hypersum.deploy import local
from hypersum.deploy.addresses import member_at
from hypersum.deploy.local_processes import HOST, free_ports
from hypersum.errors import Unavailable
from hypersum.node.appends import offer_all
from hypersum.node.holders import Holders
from hypersum.node.label import declare_new
from hypersum.node.seals import Ticket
from hypersum.node.transport import Peers
from hypersum.plan.offers import Offer
from hypersum.protocol import api, messages
from hypersum.protocol.cutting import cut
from hypersum.protocol.placement import Layout
from hypersum.protocol.uploads import COMPACTION, Bundled, DropUpload, OpenUpload, SendBundle
from hypersum.protocol.view import View
from hypersum.server import logs
from hypersum.server.node import Node
from hypersum.server.routes import Routes
from hypersum.tap.follow import APPEND_S

APPEND_BYTES, DISK_BYTES = 150_000, 2**44
FILE_US = US // 2  # The time of a file's packets.
FILE_CUT, TINY_CUT = (cut(packets * BYTES_A_PACKET) for packets in (FILE_PACKETS, 2000))
WARM_S, SHOWN_S = 20, 10  # At first all files begin together, which costs far more than their appends.
LAST_FILES = 7000  # The number of a tap's file in the first close, which is late in the hour.
NEIGHBOURS: dict[str, Node] = {}  # The nodes of this process, by address.


class Taps:
    """Those of one process, which hand their uploads to its nodes."""

    def __init__(self, args: argparse.Namespace, nodes: list[Node]) -> None:
        self._args, self._nodes, self._stamper = args, nodes, Stamper(args.folder / "workers" / "notes")
        self.acks: list[tuple[float, float, int]] = []  # When, after how long, and with how many packets.

    async def _offer(self, node: Node, segment, began_s: float) -> None:
        ticket = Ticket(segment.upload, segment.tap)
        with node.ingest.shards.working_on(node.ingest.seals.seal(ticket)):
            verdict = await node.ingest._offer(Offer(segment), ticket, Holders(node.follower, ()))
        assert verdict.ack, verdict
        self.acks.append((time.time(), time.time() - began_s, verdict.ack.new_packets))

    async def _file(self, tap: str, number: int, hold_s: float, runs=FILE_CUT) -> tuple[float, float]:
        """Return how long it waited for its lease, and for its commit."""
        node, began_s, first_us = random.choice(self._nodes), time.time(), FIRST_S * US + number * FILE_US
        request = OpenUpload(tap, tuple(map(len, runs)), nonce=os.urandom(16), size=sum(map(sum, runs)))
        lease = await node.ingest.open(request, b"", 60)
        leased_s = time.time()
        await asyncio.sleep(hold_s)
        stripes = [(one, sizes) for (one,), sizes in zip(lease.placements, runs, strict=True)]
        for holder in random.choices(self._nodes, k=sum(len(one.targets) for one, _ in stripes)):
            holder.ingest.shards.kept += 1  # So as many reports change as really would.
        times_us = first_us, first_us + FILE_US - 1
        segment = self._stamper.segment(lease.upload, tap, f"{tap}-{number}", stripes, times_us)
        offered_s = time.time()
        await self._offer(node, segment, began_s + hold_s)
        return leased_s - began_s, time.time() - offered_s

    async def close(self, tap: str, number: int) -> tuple[float, float, float]:
        """The same for a tap's last file, and then for its sign-off. Every second file is tiny."""
        funnel = random.choice(self._nodes).ingest.funnel
        stamp = await funnel.ask(api.GetStamp(), 60)
        shape = (0, TINY_CUT) if number % 2 else (self._args.hold, FILE_CUT)
        waits_s, acked_s = await self._file(tap, number, *shape), time.time()
        await funnel.ask(api.SignOff(tap, DAY, stamp=stamp), 60)
        return *waits_s, time.time() - acked_s

    async def files(self, tap: str, at_s: float) -> None:
        every_s = self._args.taps / self._args.rate
        async with asyncio.TaskGroup() as group:
            async for number in self._ticks(at_s, every_s):
                group.create_task(self._file(tap, number, self._args.hold))

    async def _ticks(self, at_s: float, every_s: float):
        first_s = at_s + random.random() * every_s
        for number in count():
            await asyncio.sleep(first_s + number * every_s - time.time())
            if time.time() > at_s + WARM_S + self._args.seconds:
                return
            yield number

    def _times(self, file: str, first: int, steps: range):
        """Return the time and the parent of some steps' appends, in a file that began at the `first` step."""
        times_us = tuple(int((FIRST_S + APPEND_S * step) * US) for step in (steps.start, steps.stop))
        times_us = times_us[0], times_us[1] - 1
        before = (steps.start - first) * PIECE_PACKETS
        return times_us, parent_of(file, before, times_us[0] // US - 1) if before else None

    def _append(self, upload: str, placement, tap: str, file: str, first: int, steps: range):
        """Return those as one upload."""
        times_us, parent = self._times(file, first, steps)
        stripes = [(placement, (APPEND_BYTES * len(steps),))]
        return self._stamper.segment(upload, tap, file, stripes, times_us, parent, len(steps))

    async def appends(self, tap: str, at_s: float) -> None:
        """A tap's files rotate together, and each tap's at a moment of its own."""
        steps = round(self._args.rotate / APPEND_S)
        ahead = random.randrange(steps)

        async def send(node: Node, tickets: list[Ticket], step: int, began_s: float) -> None:
            first, own, ticket = max(0, step - (step + ahead) % steps), range(step, step + 1), tickets[0]
            files = {one.upload: f"{tap} {thread} {first}" for thread, one in enumerate(tickets)}
            if step == first or len(files) == 1:
                each = (
                    self._append(upload, placement, tap, file, first, own) for upload, file in files.items()
                )
                await asyncio.gather(*(self._offer(node, one, began_s) for one in each))
                return
            parts = {upload: (file, self._times(file, first, own)) for upload, file in files.items()}
            appends = self._stamper.batch(tap, parts, placement, APPEND_BYTES)
            with node.ingest.shards.working_on(node.ingest.seals.seal(ticket)):
                acks = await offer_all(
                    node.ingest, appends, ticket, Holders(node.follower, ()), separate=False
                )
            self.acks += ((time.time(), time.time() - began_s, acks[one].new_packets) for one in files)

        until_s, files = 0.0, (Bundled("", b""),) * self._args.threads
        async for step in self._ticks(at_s, APPEND_S):  # As `send_appends` and `on_send_bundle` go about it.
            node, began_s, tickets = random.choice(self._nodes), time.time(), None
            while not tickets:
                if not (stands := time.time() < until_s):
                    lease = await node.ingest.open(OpenUpload(tap, (1,), nonce=os.urandom(16)), b"", 60)
                    [[placement]], until_s = lease.placements, time.time() + USUAL_S
                try:
                    bundles = node.handlers[SendBundle].__self__
                    tickets = bundles.ids_for(SendBundle(lease.ticket, placement.targets, files, stands))
                except Unavailable:
                    until_s = 0
            await send(node, tickets, step, began_s)
            if not stands:
                with suppress(Unavailable):
                    await node.ingest.drop(DropUpload(lease.ticket))

    async def compact(self, node: Node, call: messages.Compact):
        tap, _, first = call.name.split()
        start = int(first) + (call.parent.packets // PIECE_PACKETS if call.parent else 0)
        steps = range(start, start + sum(one.size for one in call.appends) // APPEND_BYTES)
        lease = await node.ingest.open(OpenUpload(COMPACTION, (1,), nonce=os.urandom(16)), b"", 60)
        return self._append(
            lease.upload, lease.placements[0][0], tap, call.name, int(first), steps
        ), frozenset()


async def run_workers(args: argparse.Namespace, config, ports: dict[int, int], taps: list[str], pipe) -> None:
    nodes = []
    taps_here = Taps(args, nodes)
    for number, port in ports.items():
        name, zone = f"w{number}", local.ZONES[number % 3]
        me = member_at(config, f"{HOST}:{port}", listen=HOST, node_id=name, zone=zone, cores=1, machine=name)
        declare_new(folder := args.folder / "workers" / name)
        nodes.append(node := Node(config, args.folder, folder, me, blobs=NotedBlobs))
        node.handlers[messages.Compact] = partial(taps_here.compact, node)
        NEIGHBOURS[me.address] = node
    async with asyncio.TaskGroup() as group:
        for node in nodes:
            group.create_task(node.run(Routes(node).application(), HOST))
        at_s = await asyncio.to_thread(pipe.recv)
        gc.freeze()
        await asyncio.gather(*(getattr(taps_here, args.kind)(tap, at_s) for tap in taps))
        for close in range(args.closes):
            pipe.send(None)
            await asyncio.to_thread(pipe.recv)
            pipe.send(await asyncio.gather(*(taps_here.close(tap, LAST_FILES + close) for tap in taps)))
        pipe.send(taps_here.acks)


async def call_nearby(peers: Peers, address: str, call: api.Call, far=Peers.call):
    node = NEIGHBOURS.get(address.rpartition("@")[2])
    return await far(node.peers if node else peers, address, call)


def shared(make):
    """Return what makes its result once for the same objects, which it keeps."""
    last = {}

    def once(*args):
        if (key := tuple(map(id, args))) not in last:
            last[key] = args, make(*args)
            for old in list(last)[:-8]:
                del last[old]
        return last[key][1]

    return once


def workers(*args) -> None:
    logs.configure()
    logging.disable(logging.WARNING)
    gc.set_threshold(100_000)  # Each node would otherwise pay for the objects of all.
    with (
        patch("hypersum.node.probes.Probes.run"),
        patch("hypersum.node.repair.Repairer.scrub"),
        patch("hypersum.node.disk_memory.DiskMemory._write", lambda _: asyncio.sleep(0)),
        patch("hypersum.etcd.onlooker.look_on"),
        patch("hypersum.node.memory.give_back"),
        patch("hypersum.server.node.keep_links"),
        patch("hypersum.server.door.Door._tick"),
        patch("hypersum.server.node.Node._routine"),
        patch("hypersum.server.node.tell_of_long_steps"),
        patch("hypersum.node.follower.Layout", shared(Layout)),
        patch.object(View, "decode", lru_cache(64)(View.decode)),
        patch.object(View, "completed", shared(View.completed)),
        patch.object(Peers, "call", call_nearby),
        patch("shutil.disk_usage", lambda _: (DISK_BYTES, 0, DISK_BYTES - random.getrandbits(20))),
    ):
        uvloop.run(run_workers(*args))


def cpu_s(pid: int) -> float:
    """Return that of all its threads."""
    return time.clock_gettime(~pid << 3 | 2)


def loop_us() -> float:
    """Return the CPU time of a fixed loop of Python. On a busy machine it grows, and so do the results."""
    began_s = time.thread_time()
    sum(len(str({number: number})) for number in range(20_000))
    return (time.thread_time() - began_s) * 50


def pin(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(task.name), cores)


def wait_for_workers(cluster: Cluster, count: int) -> api.ClusterStatus:
    started = multiprocessing.active_children()
    while True:
        assert all(process.is_alive() for process in started), "a process of workers has failed"
        status, groups = cluster.call(api.GetStatus()), cluster.call(api.GetRoster()).groups
        holders = {node for group in groups for node in (*group.nodes, *group.leaving)}
        if len(status.reports) == count and all(node.startswith("w") for node in holders):
            return status
        time.sleep(1)


def watch(args: argparse.Namespace, cluster: Cluster, pid: int) -> tuple[float, float, float]:
    """Print a row now and then. Return when it began and ended, and the coordinator's CPU in between."""
    print("| Seconds | Taken/s | Its core | Commits/s | Not yet added | Its MiB | Workers' cores | Loop µs |")
    looks = []
    for _ in range(args.seconds // SHOWN_S + 1):
        time.sleep(max(0, looks[0][0] + len(looks) * SHOWN_S - time.time()) if looks else 0)
        assert len(multiprocessing.active_children()) == args.processes, "a process of workers has failed"
        others_s = sum(cpu_s(process.pid) for process in multiprocessing.active_children())
        commit, day = cluster.call(api.GetStamp()).commit, cluster.call(api.GetDay(DAY))
        looks.append((time.time(), day.receipts, cpu_s(pid), commit, others_s))
        if len(looks) > 1:
            took_s, *gains = (new - old for old, new in zip(*looks[-2:], strict=True))
            taken, core, commits, others = (gain / took_s for gain in gains)
            memory = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) >> 8
            row = f"{looks[-1][0] - looks[0][0]:.0f} | {taken:,.0f} | {core:.2f} | {commits:.0f}"
            print(
                f"| {row} | {day.receipts - day.included:,} | {memory:,} | {others:.1f} | {loop_us():.2f} |",
                flush=True,
            )
    return looks[0][0], looks[-1][0], looks[-1][2] - looks[0][2]


def closes(args: argparse.Namespace, cluster: Cluster, pid: int, pipes: list) -> None:
    """Print the median wait and the longest of each kind, and the coordinator's CPU."""
    print(
        "| Files | Lease, ms | Commit | Sign-off | To the publication | Its CPU | Commits | Idle: its core |"
    )
    for close in range(args.closes):
        for pipe in pipes:
            pipe.recv()
        cluster.publish(DAY)
        time.sleep(SHOWN_S / 2)
        idle_s = cpu_s(pid)
        time.sleep(SHOWN_S / 2)
        commit, before_s = cluster.call(api.GetStamp()).commit, cpu_s(pid)
        for pipe in pipes:
            pipe.send(None)
        kinds, signed_s = zip(*(one for pipe in pipes for one in pipe.recv()), strict=True), time.time()
        waits = (f"{median(kind) * 1e3:.0f}, {max(kind) * 1e3:.0f}" for kind in kinds)
        used_s, commits = cpu_s(pid) - before_s, cluster.call(api.GetStamp()).commit - commit
        cluster.publish(DAY)
        rest = f"{(time.time() - signed_s) * 1e3:.0f} | {used_s * 1e3:.0f} | {commits}"
        row = " | ".join(("tiny" if close % 2 else "full", *waits))
        print(f"| {row} | {rest} | {(before_s - idle_s) * 2 / SHOWN_S:.2f} |", flush=True)


def measure(args: argparse.Namespace, stack: ExitStack) -> None:
    own_core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    stack.callback(local.down, args.folder)
    up, pipes = local.up(args.folder, 3, "etcd", control_nodes=3), []
    (args.folder / "workers" / "notes").mkdir(parents=True)
    taps, ports = [f"tap{n}" for n in range(args.taps)], list(enumerate(free_ports(args.nodes)))
    for at in range(args.processes):
        ours, theirs = multiprocessing.Pipe()
        first, end = (len(ports) * one // args.processes for one in (at, at + 1))  # So are the teams.
        own = args, up.config, dict(ports[first:end]), taps[at :: args.processes], theirs
        (process := multiprocessing.get_context("spawn").Process(target=workers, args=own)).start()
        stack.callback(process.kill)
        pipes.append(ours)
    cluster = Cluster(up.client_file)
    for at in range(0, len(taps) * (not args.unlisted), 1000):
        cluster.call(api.SetTap(taps[at], True, tuple(taps[at + 1 : at + 1000]), writers=args.threads))
    before = wait_for_workers(cluster, args.nodes + 3)
    pin(pid := up.nodes[int(before.coordinator)].pid, [own_core])
    print(f"{args.nodes} workers are up, and the coordinator is process {pid}", flush=True)
    first_cpu_s = cpu_s(pid)
    for pipe in pipes:
        pipe.send(time.time())
    time.sleep(WARM_S)
    began_s, ended_s, used_s = watch(args, cluster, pid)
    if args.closes:
        closes(args, cluster, pid, pipes)
    acks = [ack for pipe in pipes for ack in pipe.recv()]
    waits_s = sorted(wait_s for at_s, wait_s, _ in acks if began_s <= at_s < ended_s)
    asked_s, asked_cpu_s = time.time(), cpu_s(pid)
    cluster.publish(DAY)
    taken, seconds = len(waits_s), ended_s - began_s
    print(
        f"{taken / seconds:,.0f} {args.kind} a second on {used_s / seconds:.2f} of a core, "
        f"{used_s / taken * 1e6:,.0f} µs each. They waited {waits_s[taken // 2]:.2f} s, and "
        f"{waits_s[taken * 99 // 100]:.2f} s at the 99th percentile. To publish the rest took "
        f"{time.time() - asked_s:.1f} s, and {cpu_s(pid) - asked_cpu_s:.1f} s of its CPU. With that and the "
        f"warming up, each took {(cpu_s(pid) - first_cpu_s) / len(acks) * 1e6:,.0f} µs"
    )
    after, packets = cluster.call(api.GetStatus()), sum(packets for *_, packets in acks)
    [published] = cluster.call(api.ListDays())
    assert published.packets == packets, (published, packets)
    assert (after.term, after.days[0].receipts) == (before.term, len(acks)), (after.term, after.days)
    assert not after.usage[0].missing_copies, after.usage
    print(f"The publication has just the {packets:,} packets of the {len(acks):,} acknowledged uploads")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="is emptied")
    parser.add_argument("kind", choices=["appends", "files"])
    parser.add_argument("--seconds", type=int, default=60, help="up to 1,500")
    parser.add_argument("--taps", type=int, default=300)
    parser.add_argument("--threads", type=int, default=16, help="of each tap that appends")
    parser.add_argument("--rotate", type=float, default=300, help="the seconds of a followed file")
    parser.add_argument("--rate", type=float, default=600, help="of files")
    parser.add_argument("--hold", type=float, default=1, help="the seconds from a file's lease to its offer")
    parser.add_argument("--closes", type=int, default=0, help="after the files, each of one from every tap")
    parser.add_argument("--unlisted", action="store_true", help="list no tap")
    parser.add_argument("--nodes", type=int, default=64, help="besides the control nodes, and at least 32")
    parser.add_argument("--processes", type=int, default=4, help="that those share")
    args = parser.parse_args()
    args.folder = args.folder.resolve()
    shutil.rmtree(args.folder, ignore_errors=True)
    with ExitStack() as stack:
        measure(args, stack)


if __name__ == "__main__":
    main()
