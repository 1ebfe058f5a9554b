"""Thousands of workers that start together with three control nodes, as after a power cut.

    python -m bench.cold_start local FOLDER --joiners 2000
    python -m bench.cold_start joiners cluster.toml --dir FOLDER --host HOST --ports 10000-10249
    python -m bench.cold_start watch cluster.toml --nodes 2003

A joiner is the real `Follower` with a port and TLS connections of its own. It answers and relays heartbeats,
and holds no data. `local` gives each real control node, with its etcd, one core that it shares with busy
loops. It times a founding, a restart of everything, and the return of two control nodes after an outage.
`joiners` and `watch` are its parts, for control nodes on other machines.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import resource
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from functools import partial
from itertools import islice, takewhile
from pathlib import Path

import uvloop
from aiohttp import web
from msgspec.structs import replace

from bench.stand_ins import REPORT
from hypersum.deploy import setup
from hypersum.deploy.local_processes import HOST, free_ports, spawn
from hypersum.errors import Unavailable
from hypersum.node import follower as following
from hypersum.node import relay
from hypersum.node.follower import Follower
from hypersum.node.transport import Peers, first_answer, peer_route, respond
from hypersum.plan import records
from hypersum.protocol import api, messages, repairs
from hypersum.protocol.config import ClusterConfig, Control, Settings, load
from hypersum.protocol.tls import Identity
from hypersum.protocol.view import View
from hypersum.server.node import BACKLOG, start

_forking = multiprocessing.get_context("fork")
TALLIES = "listening", "asked", "joined"
JOIN_ROUTE = peer_route(messages.Join)
SCENES = "founding", "restart", "quorum"
HOLD_S = 10.0  # A scene goes on for this long, to show that the nodes stay up.
MEMORY = "/dev/shm"  # Thousands of labels would otherwise be synced to one disk.


class _CountingPeers(Peers):
    tally: Counter[str]
    joined = False

    async def finish(self, line, method, route, body):
        joining = route == JOIN_ROUTE
        self.tally["asked"] += joining
        reply = await super().finish(line, method, route, body)
        if joining and not self.joined:
            self.joined = True
            self.tally["joined"] += 1
        return reply


def _share_views() -> None:
    """Have a process unpack each cluster view once. A real worker has a core to itself for that."""

    def once(function, key):
        results = {}

        def shared(*args):
            if (name := key(*args)) not in results:
                results[name] = function(*args), args  # While the arguments live, their ids are theirs.
            return results[name][0]

        return shared

    decode, decode_once = records.decode, once(records.decode, lambda data, _: bytes(data))
    records.decode = lambda data, kind: (decode_once if kind is View else decode)(data, kind)
    View.since = once(View.since, lambda view, known: (view.term_id, view.number, known))
    View.completed = once(View.completed, lambda news, _: (news.term_id, news.number))
    following.Layout = once(following.Layout, lambda members, *_: id(members))


async def _join(config: ClusterConfig, identity: Identity, me: api.Member, folder: Path, tally) -> None:
    async def answer(kind, request: web.Request) -> web.StreamResponse:
        return await respond(request, partial(handlers[kind], records.decode(await request.read(), kind)))

    folder.mkdir(exist_ok=True)
    handlers, app = {}, web.Application()
    peers = _CountingPeers(me.address, config.secret, identity.peer_context, handlers)
    peers.tally, follower = (
        tally,
        Follower(
            config, me, folder, peers, lambda: replace(REPORT, disk=follower.me.disk, clock_s=time.time())
        ),
    )
    handlers |= {
        messages.Heartbeat: follower.on_heartbeat,
        messages.HeartbeatTeam: follower.on_heartbeat_team,
        messages.GetView: follower.on_get_view,
        messages.Relay: partial(relay.pass_on, peers),
        repairs.ListSections: lambda _: asyncio.sleep(0, []),
        repairs.Survey: lambda _: asyncio.sleep(0, repairs.Stock({})),
    }
    app.add_routes(web.post(peer_route(kind), partial(answer, kind)) for kind in handlers)
    runner, port = await start(app), int(me.address.rpartition(":")[2])
    await web.TCPSite(
        runner, identity.host, port, ssl_context=identity.server_context, backlog=BACKLOG
    ).start()
    tally["listening"] += 1
    await asyncio.gather(peers.watch(), follower.run())


@contextmanager
def _forked(work, cores: Sequence[int]) -> Iterator[None]:
    def run() -> None:
        os.sched_setaffinity(0, cores)
        work()

    (process := _forking.Process(target=run, daemon=True)).start()
    try:
        yield
    finally:
        process.kill()
        process.join()


@contextmanager
def joiners(path: Path, folder: Path, host: str, ports: Sequence[int], cores: Sequence[int]):
    """Run a joiner on each port, in a process for each core. Yields a function that returns the tallies."""
    config, shared = load(path, ClusterConfig), [_forking.RawArray("q", len(TALLIES)) for _ in cores]

    async def serve(index: int) -> None:
        gc.disable()  # Each would otherwise pause for the objects of all.
        _share_views()
        tally = Counter()
        async with asyncio.TaskGroup() as group:
            for port in ports[index :: len(cores)]:
                me = api.Member(f"{host}:{port}", f"{host}:{port}", "abc"[port % 3], 1)
                group.create_task(_join(config, identity, me, folder / str(port), tally))
            while True:
                shared[index][:] = [tally[name] for name in TALLIES]
                await asyncio.sleep(0.1)

    identity = Identity(config, path.parent, folder, host)
    with ExitStack() as stack:
        for index, core in enumerate(cores):
            stack.enter_context(_forked(lambda index=index: uvloop.run(serve(index)), [core]))
        yield lambda: {name: sum(counts[at] for counts in shared) for at, name in enumerate(TALLIES)}


async def watch(path: Path, nodes: int, limit_s: float) -> bool:
    """Return whether, within the limit, a coordinator has heard from that many nodes and has none down."""
    config = load(path, ClusterConfig)
    with tempfile.TemporaryDirectory(dir=MEMORY) as folder:
        peers = Peers("", config.secret, Identity(config, path.parent, Path(folder), HOST).peer_context, {})
    calls = [partial(peers.call, control.address, api.GetStatus()) for control in config.control]
    watching = asyncio.create_task(peers.watch())
    try:
        async with asyncio.timeout(limit_s):
            while True:
                with suppress(Unavailable):
                    status = await first_answer(calls, patience_s=0)
                    if len(status.reports) >= nodes and not status.roster.down:
                        return True
                await asyncio.sleep(0.1 + nodes / 4000)
    except TimeoutError:
        return False
    finally:
        watching.cancel()
        await asyncio.wait([watching])


def _spin() -> None:
    os.setsid()  # Where the kernel shares a core among sessions, each loop gets as much as the node.
    while True:
        pass


class ControlNodes:
    def __init__(self, folder: Path, cores: Sequence[int]) -> None:
        ports = iter(free_ports(9))
        self.control = [Control(str(i), f"{HOST}:{next(ports)}", next(ports), next(ports)) for i in range(3)]
        config = setup.new_cluster(folder, self.control, "etcd", Settings())
        setup.save(folder, config, config.admin_token)
        self.path, self._folder, self._cores, self._pids = folder / setup.CONFIG_FILE, folder, cores, {}

    def start(self) -> None:
        for control, core in zip(self.control, self._cores, strict=True):
            if control.id not in self._pids:
                command = (
                    *("/usr/bin/env", "taskset", "-c", str(core), sys.executable, "-P", "-m", "hypersum"),
                    *("node", "--config", str(self.path), "--dir", str(self._folder / control.id)),
                    *("--address", control.address),
                )
                self._pids[control.id] = spawn(command, self._folder / f"{control.id}.log")

    def kill(self, keep: int = 0) -> None:
        for node in sorted(self._pids)[keep:]:
            os.killpg(pid := self._pids.pop(node), signal.SIGKILL)
            os.waitpid(pid, 0)

    def logged(self, words: str, since_s: float) -> list[float]:
        """Return how long after `since_s` each line was logged that has `words`."""
        text = "".join(path.read_text() for path in self._folder.glob("*.log"))
        lines = (json.loads(line) for line in text.splitlines() if words in line)
        times = (datetime.fromisoformat(line["time"]).timestamp() - since_s for line in lines)
        return sorted(round(at_s, 1) for at_s in times if at_s > 0)

    def unaccepted(self) -> int:
        """Return the most connections that wait at one node's port to be accepted."""
        listeners = [f":{int(c.address.rpartition(':')[2]):04X} 00000000:0000 0A " for c in self.control]
        with Path("/proc/net/tcp").open() as table:  # Listening sockets come first.
            rows = takewhile(lambda row: " 0A " in row, islice(table, 1, None))
            ours = [row for row in rows if any(listener in row for listener in listeners)]
        return max((int(row.split()[4].partition(":")[2], 16) for row in ours), default=0)


def local(args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4 or args.folder.exists():
        sys.exit("this needs four cores or more, and a new folder")
    control, ports = ControlNodes(args.folder, cores[:3]), free_ports(args.joiners)
    os.sched_setaffinity(0, cores[3:])

    async def measure(scene: str, tallies) -> bool:
        started_s, asked, queue = time.time(), tallies()["asked"], 0
        control.start()
        whole = asyncio.create_task(watch(control.path, len(ports) + 3, args.limit))
        while not (await asyncio.wait([whole], timeout=0.5))[0]:
            queue = max(queue, control.unaccepted())
        all_up_s = round(time.time() - started_s, 1) if whole.result() else None
        await asyncio.sleep(HOLD_S if all_up_s else 0)
        row = {
            "scene": scene,
            "etcd_s": control.logged("starting etcd", started_s),
            "coordinators_s": control.logged("coordinating term", started_s),
            "all_up_s": all_up_s,
            "called_down": len(control.logged(" is down", started_s)),
            "joined": tallies()["joined"],
            "asked": tallies()["asked"] - asked,
            "most_unaccepted": queue,
        }
        print(json.dumps(row), flush=True)
        return whole.result()

    with ExitStack() as stack, ExitStack() as workers:
        labels = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=MEMORY)))
        stack.callback(control.kill)
        for core in cores[:3] * args.busy_loops:
            stack.enter_context(_forked(_spin, [core]))
        for scene in args.scenes:
            if scene == "quorum":
                control.kill(keep=1)
                time.sleep(args.outage)
            else:
                control.kill()
                workers.close()
                tallies = workers.enter_context(joiners(control.path, labels, HOST, ports, cores[3:]))
                while tallies()["listening"] < len(ports):
                    time.sleep(0.1)
            if not uvloop.run(measure(scene, tallies)):
                sys.exit(f"not all nodes were up after {args.limit:g} s")


def remote(args: argparse.Namespace) -> None:
    first, last = map(int, args.ports.split("-"))
    ports, cores = range(first, last + 1), sorted(os.sched_getaffinity(0))
    with joiners(args.config, args.dir, args.host, ports, cores) as tallies:
        while True:
            print(json.dumps({"time": round(time.time(), 1), **tallies()}), flush=True)
            time.sleep(2)


def wait(args: argparse.Namespace) -> None:
    started_s = time.time()
    if not uvloop.run(watch(args.config, args.nodes, args.limit)):
        sys.exit(f"not all nodes were up after {args.limit:g} s")
    print(json.dumps({"time": round(time.time(), 1), "all_up_s": round(time.time() - started_s, 1)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    here, there, watcher = (commands.add_parser(name) for name in ("local", "joiners", "watch"))
    here.add_argument("folder", type=Path)
    here.add_argument("--joiners", type=int, default=1000)
    here.add_argument("--busy-loops", type=int, default=5, help="on each control node's core")
    here.add_argument("--outage", type=float, default=30, help="seconds without a quorum")
    here.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES, help="the founding first")
    there.add_argument("--dir", type=Path, required=True, help="for their labels, best in memory")
    there.add_argument("--host", required=True, help="where other machines reach this one")
    there.add_argument("--ports", required=True, help="FIRST-LAST, one for each joiner")
    watcher.add_argument("--nodes", type=int, required=True, help="control nodes included")
    for command in there, watcher:
        command.add_argument("config", type=Path, help="cluster.toml, with ca.pem and ca.key beside it")
    for command in here, watcher:
        command.add_argument("--limit", type=float, default=240, help="seconds to wait")
    for command, run in (here, local), (there, remote), (watcher, wait):
        command.set_defaults(run=run)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # So that the processes started here end too.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    args.run(args)


if __name__ == "__main__":
    main()
