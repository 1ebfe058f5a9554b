"""The command line. `run` is started on all the machines at once, with the same steps."""

import argparse
import json
import shutil
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.day import judge, local, namespaces, phases, showing, steps
from bench.day.job import Job, Machine
from bench.day.node import OwnNode
from hypersum.cli.generate import parse_count
from hypersum.errors import HypersumError
from hypersum.generate.traffic import FILE_PACKETS, Traffic, parse_minutes

REPORTS = "reports.jsonl"
DEFAULT_STEPS = "start floor:equal backlog close:equal wait:5 close:equal rebuild verify"
# The options that describe a run, which `run` and `local` share.
OPTIONS: dict[str, dict[str, Any]] = {
    "steps": {"default": DEFAULT_STEPS, "help": "separated by spaces"},
    "later": {"default": "", "help": "a later run's steps, whose files taps generate when they have time"},
    "nodes": {"type": int, "default": 6},
    "taps": {"type": int, "default": 2},
    "analysts": {"type": int, "default": 0, "help": "machines for readers, who otherwise share the nodes'"},
    "controls": {"type": int, "default": 3, "help": "the first nodes are control nodes"},
    "worker-hosts": {"type": int, "default": 0, "help": "let the other nodes share so many hosts"},
    "day": {"default": "2026-01-05"},
    "packets-each": {"type": parse_count, "default": 60_000_000, "help": "in the backlog, for each node"},
    "backlog-from": {"choices": ("taps", "nodes"), "default": "taps"},
    "file-packets": {"type": parse_count, "default": FILE_PACKETS, "help": "in backlog and equal last files"},
    "largest": {"type": parse_count, "default": 34_000_000, "help": "packets in the largest file of `power`"},
    "largest-mixed": {"type": parse_count, "default": 34_000_000, "help": "the same, of `mixed`"},
    "largest-huge": {"type": parse_count, "default": 200_000_000, "help": "the same, of `huge`"},
    "backlog-files": {"type": int, "default": 0, "help": "cut the backlog into so many, with smaller pieces"},
    "senders": {"type": int, "default": 1, "help": "`send` commands that share each machine's backlog"},
    "fault-after": {"type": float, "default": 1.5, "help": "seconds into a close at which its nodes fail"},
    "seed": {"type": int, "default": 0},
    "scanner": {"default": "14", "help": "when it runs, as for `hypersum generate`"},
    "flood": {"default": "none"},
    "timeout": {"type": float, "default": 400},
    "module": {"default": "bench.day.watched", "help": "to start nodes from, such as experiments.traced"},
}


def _job(args: argparse.Namespace) -> Job:
    scanner, flood = parse_minutes(args.scanner), parse_minutes(args.flood)
    if not scanner:
        raise HypersumError("the top fan-out is known only on a day with a scanner")
    packets = args.packets_each * args.nodes
    file_packets = packets // args.backlog_files if args.backlog_files else args.file_packets
    traffic = Traffic(args.day, packets, args.taps, args.seed, scanner, flood, file_packets)
    sizes = args.largest, args.largest_mixed, args.largest_huge, args.file_packets
    machines = args.nodes, args.controls, args.analysts
    return Job(
        traffic, *machines, args.backlog_from, *sizes, args.senders, args.worker_hosts, args.fault_after
    )


def _run(args: argparse.Namespace) -> None:
    for folder in args.dir, args.out:
        folder.mkdir(parents=True, exist_ok=True)
    folders = (path.resolve() for path in (args.dir, args.data or args.dir / "node", args.config))
    machine = Machine(_job(args), args.index, args.hosts, args.port, *folders, args.first_host)
    node = OwnNode(machine, args.module, args.out / "node.log")
    if args.index > machine.job.client:
        return node.kill()  # This run needs fewer machines than there are.
    steps.Run(machine, node, args.out / REPORTS, args.timeout).run(args.steps.split(), args.later.split())


def _indexes(args: argparse.Namespace) -> None:
    job = _job(args)
    print(*(index for index in range(job.client + 1) if job.place(index)[0] == args.host))


def _judge(args: argparse.Namespace) -> None:
    if not args.file.exists() or not (run := judge.read_steps(args.file)):
        raise HypersumError("no step has ended yet: the machines may still be generating their files")
    verdict = judge.Judge(run)
    if args.json:
        print(json.dumps({"steps": verdict.rows, "problems": verdict.problems}))
    else:
        showing.show(verdict, args.first, is_brief=args.brief)
    for number in args.phases:
        print(f"{number:3} {run[number].text}", *phases.describe(run[number]), sep="\n      ")
    for number in args.explain:
        showing.explain(run[number], verdict.rows[number], args.file.with_name(f"logs-{number}"))
    sys.exit(bool(verdict.problems))


def _local(args: argparse.Namespace) -> None:
    job, folder = _job(args), Path(tempfile.mkdtemp(prefix="hypersum-bench-", dir=args.dir)).resolve()
    options = [f"--{name}={getattr(args, name.replace('-', '_'))}" for name in OPTIONS]
    with ExitStack() as stack:
        if args.keep:
            print(f"keeping {folder}", file=sys.stderr)
        else:
            stack.callback(shutil.rmtree, folder)
        if args.mbit:
            hosts, prefixes = (
                namespaces.HOSTS,
                stack.enter_context(namespaces.machines(job.client + 1, args.mbit)),
            )
        else:
            hosts, prefixes = local.loopback_hosts(), [[]] * (job.client + 1)
        local.run(job, folder, hosts, options, prefixes, args.tile_cells)
        args.file = folder / str(job.client) / REPORTS
        _judge(args)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.day", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(name: str, run: Any, summary: str, *groups: dict[str, dict[str, Any]]) -> None:
        command = commands.add_parser(name, help=summary, description=summary)
        command.set_defaults(run=run)
        for group in groups:
            for option, details in group.items():
                command.add_argument(option if option == "file" else f"--{option}", **details)

    path = {"type": Path, "required": True}
    own = {
        "index": {"type": int, "required": True, "help": "this machine's number"},
        "hosts": {"required": True, "help": "a machine's host, with {} for its number"},
        "first-host": {"type": int, "default": 0, "help": "the number in the first machine's host"},
        "port": {"type": int, "default": local.PORT, "help": "the nodes'; the next four are used too"},
        "config": path | {"help": "the folder that `hypersum cluster init` wrote"},
        "dir": path | {"help": "for the generated files"},
        "data": {"type": Path, "help": "for the node's data, which `start` deletes; by default in --dir"},
        "out": path | {"help": "for the node's log, or the client's reports"},
    }
    shown = {
        "json": {"action": "store_true"},
        "brief": {"action": "store_true", "help": "leave out costs, timelines and warnings"},
        "first": {"type": int, "default": 0, "help": "the number of the first step to show"},
        "phases": {"type": int, "nargs": "*", "default": [], "help": "steps to show where the time went in"},
        "explain": {"type": int, "nargs": "*", "default": [], "help": "closes whose slowest upload to show"},
    }
    here = {
        "dir": {"type": Path, "help": "where to put a temporary folder"},
        "tile-cells": {
            "type": parse_count,
            "help": "smaller tiles give a small backlog the steps of a large one",
        },
        "keep": {"action": "store_true"},
        "mbit": {"type": int, "help": "give each machine a core, and a link of this speed; needs root"},
    }
    add("local", _local, "Run everything on this machine.", OPTIONS, here, shown)
    add("run", _run, "Take this machine's part in a run.", OPTIONS, own)
    add(
        "indexes",
        _indexes,
        "Print the machines on a host.",
        OPTIONS,
        {"host": {"type": int, "required": True}},
    )
    add("judge", _judge, "Check and print the client's reports.", {"file": {"type": Path}}, shown)
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    try:
        arguments.run(arguments)
    except HypersumError as error:
        sys.exit(f"bench: {error}")
