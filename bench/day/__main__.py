"""The command line. Every step but `judge`, `local` and `namespaces` is run on all the machines at once."""

import argparse
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from typing import Any

from bench.day import closing, faults, judge, local, namespaces, steps
from bench.day.job import Job, Machine
from hypersum.cli.common import print_json
from hypersum.cli.generate import parse_count
from hypersum.client.cluster import Cluster
from hypersum.client.sending import JOBS
from hypersum.deploy import local as local_cluster
from hypersum.errors import HypersumError
from hypersum.generate.traffic import FILE_PACKETS, Traffic, parse_minutes, plan_files
from hypersum.periods import parse_day
from hypersum.protocol import api
from hypersum.protocol.config import DEFAULT_CONTROL

# The options that describe a run, which `prepare` and `local` share.
JOB_OPTIONS: dict[str, dict[str, Any]] = {
    "machines": {"type": int, "required": True},
    "day": {"default": "today", "help": "a day that is over would be published without being asked"},
    "packets-each": {
        "type": parse_count,
        "default": 60_000_000,
        "help": "in a machine's share of the backlog",
    },
    "file-packets": {"type": parse_count, "default": FILE_PACKETS, "help": "in each file, last ones too"},
    "senders": {"type": int, "default": 40, "help": "of last files in each close, at most one a machine"},
    "seed": {"type": int, "default": 0},
    "scanner": {"default": "14", "help": "when it runs, as for `hypersum generate`"},
    "flood": {"default": "none"},
    "closes": {"type": int, "default": 3, "help": "how many closes to make last files for"},
    "gzip-closes": {"type": int, "default": 0, "help": "further closes, of hour-long gzip files"},
    "controls": {"type": int, "default": DEFAULT_CONTROL, "help": "the first machines run the control nodes"},
    "stream": {"type": int, "choices": (0, 1), "default": 0, "help": "1 generates the backlog as it is sent"},
}
CLOSE_OPTIONS: dict[str, dict[str, Any]] = {
    "gap": {"type": float, "default": 8, "help": "seconds from a publication to the next close"},
    "faults": {"default": "none", "help": "for each close in turn, from none,kill,pause,zone,slow"},
    "fault-after": {"type": float, "default": 0.5, "help": "seconds into the close"},
    "down": {"type": float, "default": 25, "help": "seconds that a failed node stays away, added to --gap"},
    "readers": {"type": int, "default": 0},
}
OFFER_OPTIONS: dict[str, dict[str, Any]] = {
    "spread": {"type": float, "default": 0, "help": "play the day over this many seconds"},
    "uploads": {"type": int, "default": JOBS, "help": "at a time from each machine"},
}


def _job(args: argparse.Namespace) -> Job:
    scanner, flood = parse_minutes(args.scanner), parse_minutes(args.flood)
    if not scanner:
        raise HypersumError("the top fan-out is known only on a day with a scanner")
    packets = args.packets_each * args.machines
    traffic = Traffic(parse_day(args.day), packets, 40, args.seed, scanner, flood, args.file_packets)
    senders, controls = min(args.senders, args.machines), min(args.controls, args.machines)
    closes = args.closes, args.gzip_closes
    return Job(
        traffic,
        len(plan_files(traffic)),
        args.machines,
        senders,
        *closes,
        args.file_packets,
        controls,
        bool(args.stream),
    )


def _node(args: argparse.Namespace) -> None:
    faults.start_node(args.dir, tuple(args.command), args.log)


def _prepare(args: argparse.Namespace) -> None:
    for folder in args.dir, args.reports:
        folder.mkdir(parents=True, exist_ok=True)
    paths = (str(path.resolve()) for path in (args.dir, args.client, args.reports))
    steps.prepare(Machine(_job(args), args.index, *paths), args.jobs)


def _offer(args: argparse.Namespace) -> None:
    steps.offer(
        Machine.load(args.dir),
        args.at,
        spread_s=args.spread,
        jobs=args.uploads,
        then_close=args.then_close,
        timeout_s=args.timeout,
    )


def _close(args: argparse.Namespace) -> None:
    machine, kinds = Machine.load(args.dir), args.faults.split(",")
    if args.first + args.times > machine.job.closes + machine.job.gzip_closes:
        raise HypersumError("`prepare` made last files for fewer closes than that")
    if unknown := set(kinds) - set(faults.FAULTS):
        raise HypersumError(f"{min(unknown)!r} is not one of {', '.join(faults.FAULTS)}")
    schedule = dict(zip(range(args.first, args.first + args.times), cycle(kinds)))
    how = closing.Closing(args.at, args.gap, args.timeout, args.fault_after, args.down)
    closing.close(machine, schedule, args.readers, how)


def _rebuild(args: argparse.Namespace) -> None:
    with steps.recording_failure(machine := Machine.load(args.dir), "rebuild"):
        steps.rebuild(machine, args.timeout)


def _verify(args: argparse.Namespace) -> None:
    with steps.recording_failure(machine := Machine.load(args.dir), "verify"):
        steps.verify(machine)


def _finish(found: judge.Row, as_json: bool) -> None:
    (print_json if as_json else judge.show)(found)
    sys.exit(bool(found["problems"]))


def _passed_on(args: argparse.Namespace, options: dict[str, Any]) -> list[str]:
    return [f"--{name}={getattr(args, name.replace('-', '_'))}" for name in options]


@contextmanager
def _machines(args: argparse.Namespace) -> Iterator[local.Machines]:
    args.day = parse_day(args.day)
    job, folder = _job(args), Path(tempfile.mkdtemp(prefix="hypersum-bench-", dir=args.dir)).resolve()
    try:
        yield local.Machines(folder, job)
    finally:
        if args.keep:
            print(f"kept {folder}", file=sys.stderr)
        else:
            shutil.rmtree(folder)


def _all_steps(args: argparse.Namespace, machines: local.Machines, client_file: Path) -> judge.Row:
    job, places = machines.job, ("--client", client_file, "--reports", machines.reports)
    machines.run("prepare", *_passed_on(args, JOB_OPTIONS), *places, own=lambda i: ("--index", i))
    first = min(1, job.closes)
    machines.run(
        "offer", "--at", machines.soon(), *_passed_on(args, OFFER_OPTIONS), *["--then-close"] * first
    )
    if times := job.closes + job.gzip_closes - first:
        when = "--at", machines.soon(), "--first", first, "--times", times
        machines.run("close", *when, *_passed_on(args, CLOSE_OPTIONS))
    machines.run("verify")
    for _ in range(args.rebuilds):
        machines.run("rebuild")
    if args.rebuilds:
        machines.run("verify")
    return judge.results(machines.reports) | {"moved_gb": machines.moved_gb}


def _local(args: argparse.Namespace) -> None:
    with _machines(args) as machines:
        job = machines.job
        cluster = local_cluster.up(machines.folder / "cluster", job.machines, args.catalog)
        try:
            machines.adopt([faults.OwnNode(node.pid, node.command, str(node.log)) for node in cluster.nodes])
            found, run = _all_steps(args, machines, cluster.client_file), judge.Run(machines.reports)
            if args.every_cell:
                with Cluster(cluster.client_file) as client:
                    # They may lie in a memory file system, and the comparison needs the room.
                    client.call(api.Delete(job.traffic.day, captures_only=True), busy_s=60)
                    found["every_cell"] = {"compared": local.compare_every_cell(client, run)}
        finally:
            local_cluster.down(cluster.directory)
        if not job.stream:
            found["build"] = local.time_build(machines, run.truth(at_s=0))
    _finish(found, args.json)


def _namespaces(args: argparse.Namespace) -> None:
    with (
        _machines(args) as machines,
        namespaces.cluster(machines, mbit=args.mbit, module=args.module, settings=args.set) as client_file,
    ):
        found = _all_steps(args, machines, client_file)
    _finish(found, args.json)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.day", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(name: str, run: Any, summary: str, *groups: dict[str, dict[str, Any]]) -> None:
        command = commands.add_parser(name, help=summary, description=summary)
        command.set_defaults(run=run)
        for group in groups:
            for option, details in group.items():
                command.add_argument(option if option in ("command", "folder") else f"--{option}", **details)

    flag = {"action": "store_true"}
    path, number = {"type": Path, "required": True}, {"type": int, "required": True}
    own = {"dir": path | {"help": "this machine's working folder"}}
    timed = own | {"timeout": {"type": float, "default": 400}}
    at = {"at": {"type": float, "required": True, "help": "when to start, in seconds since 1970"}}
    places = {"index": number, "client": path, "reports": path, "jobs": {"type": int, "default": 1}}
    node = {"log": {"required": True}, "command": {"nargs": "+"}}
    closes = {"first": number, "times": {"type": int, "default": 1}}
    whole = {
        "machines": {"type": int, "default": 4},
        "dir": {"type": Path, "help": "where to put a temporary folder"},
        "rebuilds": {"type": int, "default": 1},
        "keep": flag,
        "json": flag,
    }
    loopback = {
        "catalog": {"choices": ("sqlite", "etcd"), "default": "sqlite"},
        "every-cell": flag | {"help": "also compare every cell, which needs them in memory"},
    }
    apart = {
        "mbit": {"type": int, "default": 2000, "help": "each machine's link, each way"},
        "module": {"default": "hypersum", "help": "to start nodes from, such as experiments.traced"},
        "set": {"action": "append", "default": [], "help": "a setting, as for `hypersum cluster init`"},
    }
    everything = JOB_OPTIONS | whole | OFFER_OPTIONS | CLOSE_OPTIONS
    add("local", _local, "Run everything on this machine.", everything, loopback)
    add("namespaces", _namespaces, "The same, with a core and a link for each machine.", everything, apart)
    add("node", _node, "Start this machine's node, so that a close can fail it.", own, node)
    add("prepare", _prepare, "Generate this machine's files and their truth.", own, JOB_OPTIONS, places)
    add("offer", _offer, "Send the backlog, and publish.", timed, at, OFFER_OPTIONS, {"then-close": flag})
    add("close", _close, "Send last files, publish and read.", timed, at, closes, CLOSE_OPTIONS)
    add("rebuild", _rebuild, "Count the stored captures again.", timed)
    add("verify", _verify, "Read this machine's share of the tiles.", own)
    add(
        "judge",
        lambda args: _finish(judge.results(args.folder), args.json),
        "Check and print the reports under a folder.",
        {"folder": {"type": Path}, "json": flag},
    )
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    try:
        arguments.run(arguments)
    except HypersumError as error:
        sys.exit(f"bench: {error}")
