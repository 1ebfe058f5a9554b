"""A full day offered at once, as its control nodes feel it: real TLS, HTTP and etcd, and no packets.

    python -m bench.crowd DIR                       # on one machine, with a core for each process
    python -m bench.crowd DIR --config CONFIG --host HOST --machine I --machines 33 --at UNIX_TIME

The first machines run the real control nodes. Each other one runs dozens of real nodes in one process, and
a sender beside each. A sender asks for its leases as `hypersum send` does, and holds them for `--hold`
seconds. A node then offers a made-up record of the file. No round ends and no audit runs, since those
need blobs: `bench.control_plane` measures them. The last machine prints the result.
"""

import argparse
import asyncio
import gc
import logging
import os
import random
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from unittest.mock import patch

import uvloop
from msgspec.structs import replace

from bench.made_up import FILE_PACKETS, runs_of, segment_of
from hypersum.client.cluster import Cluster
from hypersum.client.upload.driver import Upload
from hypersum.deploy import founding, setup
from hypersum.deploy.addresses import member_at
from hypersum.errors import HypersumError
from hypersum.node.ingest import Holders
from hypersum.node.seals import Ticket
from hypersum.periods import start_s
from hypersum.plan.admission import Offer
from hypersum.protocol import api, messages
from hypersum.protocol.config import ClusterConfig, Settings, load, save_secret, to_toml
from hypersum.protocol.uploads import LEASE_S, OpenUpload
from hypersum.server.node import Node
from hypersum.server.routes import Routes
from hypersum.tap.sender import JOBS

DAY, TAPS, ZONES = "2026-01-04", 40, 3
FIRST_PORT = 12000
CONTROL_HOSTS = "127.0.77.1,127.0.77.2,127.0.77.3"
PATIENCE_S = 600.0


async def send(args: argparse.Namespace, number: int, nodes: list[Node]) -> None:
    """Be one sender."""
    cluster, tap = Cluster(args.config / setup.CLIENT_FILE), f"tap{number % TAPS:02}"
    loop, threads = asyncio.get_running_loop(), ThreadPoolExecutor(JOBS)
    waiting = iter(range(args.files // args.nodes))

    def lease(call: OpenUpload):
        upload = Upload(cluster._transport, cluster.call, {}, PATIENCE_S, PATIENCE_S, print, print)
        return loop.run_in_executor(threads, upload.lease, call)

    async def one(hour: int) -> None:
        first = await lease(OpenUpload(tap, runs_of(FILE_PACKETS), nonce=os.urandom(16)))
        end_s, ingest = time.monotonic() + args.hold * random.uniform(0.2, 1.8), random.choice(nodes).ingest
        with (
            ingest.shards.working_on(first.ticket),
            random.choice(nodes).ingest.shards.working_on(first.ticket),
        ):
            while end_s - time.monotonic() > LEASE_S / 3:
                await asyncio.sleep(LEASE_S / 3)
                await lease(OpenUpload(tap, (), first.ticket))
            await asyncio.sleep(end_s - time.monotonic())
            segment = segment_of(first, tap, FILE_PACKETS, start_s(DAY) // 3600 + hour)
            offering = ingest._offer(Offer(segment), Ticket(first.upload, tap), Holders(ingest.follower, ()))
            assert (await offering).ack

    async def job() -> None:
        for file in waiting:
            while True:
                try:
                    await one(2 * file % 24)
                    break
                except HypersumError as error:
                    print(f"sending again: {error}", flush=True)

    await asyncio.gather(*(job() for _ in range(JOBS)))


def report(args: argparse.Namespace) -> None:
    """Print how far the day has got, until it is whole."""
    cluster, wanted = Cluster(args.config / setup.CLIENT_FILE), args.files // args.nodes * args.nodes
    founding.found(args.config, args.timeout)
    time.sleep(max(0, args.at - 3 - time.time()))
    before, files = cluster.call(api.GetStatus()), 0
    print(f"{len(before.roster.members)} nodes, {len(before.roster.down)} down, led by {before.coordinator}")
    print("| Seconds | Files | Term | Down | Coordinator's CPU s | Most MiB of a control node |", flush=True)
    while files < wanted and time.time() < args.at + args.timeout:
        time.sleep(5)
        with suppress(HypersumError):
            now = cluster.call(api.GetStatus())
            files, lead = sum(day.receipts for day in now.days), now.coordinator
            memory = max(r.memory_bytes for r in now.reports.values() if r.settings) >> 20
            cpu_s = now.reports[lead].cpu_s - before.reports[lead].cpu_s
            cells = (
                f"{time.time() - args.at:.0f}",
                files,
                now.term,
                len(now.roster.down),
                f"{cpu_s:.1f}",
                memory,
            )
            print("|", " | ".join(map(str, cells)), "|", flush=True)


async def run_workers(args: argparse.Namespace, config: ClusterConfig) -> None:
    first, hosts = args.machine - len(config.control), args.machines - len(config.control) - 1
    numbers, nodes = range(first, args.nodes, hosts), []
    for number in numbers:
        address, zone = f"{args.host}:{FIRST_PORT + number}", f"zone{number // hosts % ZONES}"
        me = member_at(config, address, listen=args.host, node_id=None, zone=zone, cores=1)
        nodes.append(node := Node(config, args.config, args.folder / f"node{number}", me))
        node.handlers[messages.Lead] = node.handlers[messages.AddOwn] = lambda _: asyncio.Future()
    async with asyncio.TaskGroup() as group:
        for node in nodes:
            group.create_task(node.run(Routes(node).application(), args.host))
        await asyncio.sleep(args.at - time.time())
        await asyncio.gather(*(send(args, number, nodes) for number in numbers))


def run_machine(args: argparse.Namespace) -> None:
    config = load(args.config / setup.CONFIG_FILE, ClusterConfig)
    config = replace(config, settings=Settings(audit_every_s=3600))
    shutil.rmtree(args.folder, ignore_errors=True)
    args.config = Path(shutil.copytree(args.config, args.folder / "config"))
    save_secret(args.config / setup.CONFIG_FILE, to_toml(config))
    if args.machine < len(config.control):
        command = ["node", "--config", args.config / setup.CONFIG_FILE, "--dir", args.folder / "node"]
        command += [
            "--address",
            config.control[args.machine].address,
            "--zone",
            f"zone{args.machine % ZONES}",
        ]
        os.execv(sys.executable, [sys.executable, "-m", "hypersum", *map(str, command)])
    if args.machine == args.machines - 1:
        return report(args)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    logging.disable(logging.WARNING)
    gc.disable()  # Each node would otherwise pay for the objects of all.
    with patch("hypersum.node.probes.Probes.run"):
        uvloop.run(run_workers(args, config))


def run_here(args: argparse.Namespace) -> None:
    """Give each machine one core, which a control node shares with its etcd member."""
    shutil.rmtree(args.folder, ignore_errors=True)
    init = ["cluster", "init", "--dir", config := args.folder / "config", "--control", CONTROL_HOSTS]
    subprocess.run([sys.executable, "-m", "hypersum", *init], check=True, capture_output=True)
    cores, at = sorted(os.sched_getaffinity(0)), time.time() + 60
    with ExitStack() as stack:
        for machine in range(args.machines):
            command = ["taskset", "-c", cores[machine % len(cores)], sys.executable, "-m", "bench.crowd"]
            command += [args.folder / str(machine), *sys.argv[2:], "--config", config, "--at", at]
            process = stack.enter_context(subprocess.Popen([*map(str, command), f"--machine={machine}"]))
            stack.callback(process.kill)
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="is emptied")
    parser.add_argument("--nodes", type=int, default=954, help="besides the control nodes")
    parser.add_argument("--files", type=int, default=11520)
    parser.add_argument("--hold", type=float, default=10, help="the mean seconds from a lease to its offer")
    parser.add_argument("--timeout", type=float, default=300)
    parser.add_argument("--machines", type=int, default=20)
    parser.add_argument("--machine", type=int)
    parser.add_argument("--config", type=Path, help="the folder that `cluster init` wrote")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--at", type=float, help="when the senders begin")
    args = parser.parse_args()
    run_here(args) if args.machine is None else run_machine(args)


if __name__ == "__main__":
    main()
