"""The large site: months of small days, a day of very many cells, and live taps that close it.

Give every command the same options, such as
`--store CONFIG/client.toml --taps 300 --threads 16 --cells 20e9 --rate 11.6e6 --seconds 600`, and run them in
this order. Those that take `--of` and `--index` are shared among so many machines. bench/README.md has more.

    node      (each node's machine) becomes the node at `--address`, with an empty folder `--dir`
    history   (shared) sends and publishes the earlier days
    backlog   (shared) fills the day with about one packet a cell
    list_taps lists all the taps, and signs the backlog's off
    tap       (shared) and `follow` (once) run together, from the time `--at`, as in `bench.live`
    minutes   reads a node's log from standard input, and prints what it did in each minute from `--at`
    share     (shared) prints the truth about some files, and the sums of some tiles
    judge     reads all those lines from standard input, and prints the whole truth if the tiles agree with it
    ask       times the real commands. With a truth on standard input, it checks the answers that this holds
"""

import argparse
import json
import os
import subprocess
import sys
import time
from datetime import date, timedelta
from pathlib import Path
from typing import Any

import msgspec

from bench import live, node_log
from hypersum.client.cluster import Cluster
from hypersum.generate.check import Sums, compare_sums, sum_tiles
from hypersum.generate.flows import Flows, Network
from hypersum.generate.laws import expected_pairs
from hypersum.generate.records import stream
from hypersum.generate.traffic import File, Kind, Stretch, Traffic, plan_files, sparse_files, tap_name, totals
from hypersum.generate.truth import Truth, sampled_hosts, truth_of
from hypersum.node.label import declare_new
from hypersum.protocol import api

SMALL_DAY_PACKETS = 20_000


def node(args: argparse.Namespace) -> None:
    """The cluster's files lie beside the client's."""
    declare_new(args.dir)
    if not os.fork():
        node_log.note_usage(args.dir)
        os._exit(0)
    words = [sys.executable, "-m", "hypersum", "node", "--config", Path(args.store).with_name("cluster.toml")]
    words += ["--dir", args.dir, "--address", args.address, "--zone", f"zone{args.index % 3}"]
    os.execv(sys.executable, [*words, "--cores", str(args.cores)])


def minutes(args: argparse.Namespace) -> None:
    print(*node_log.by_minute(sys.stdin, args.at), sep="\n")


def earlier_days(args: argparse.Namespace) -> list[str]:
    return [str(date.fromisoformat(args.day) - timedelta(ago)) for ago in range(args.days, 0, -1)]


def history(args: argparse.Namespace) -> dict[str, float]:
    started_s = time.time()
    with Cluster(args.store) as cluster:
        for day in earlier_days(args)[args.index :: args.of]:
            traffic = Traffic(day, SMALL_DAY_PACKETS, taps=1)
            for file in plan_files(traffic, 0, 1):
                cluster.upload(file.tap, file.stem, b"".join(stream(Network(traffic), file)))
            cluster.publish(day)
    return {"from_s": started_s, "to_s": time.time()}


class LargeNetwork(Network):
    """Each of the backlog's hosts is 16 neighbours, so that fewer packets go to pairs that the day has."""

    def draw(self, batch: Stretch) -> list[Flows]:
        drawn = super().draw(batch)
        if batch.sparse:
            (flows,) = drawn
            noise = self.random(batch, purpose=2).bit_generator.random_raw(flows.keys.shape)
            return [flows._replace(keys=flows.keys ^ noise & (15 << 32 | 15))]
        return drawn


def backlog_files(plan: live.Plan) -> list[File]:
    """Return this machine's files."""
    if not (packets := (args := plan.args).cells):
        return []
    for _ in range(8):
        packets *= args.cells / (16**2 * expected_pairs(packets / 16**2))
    factor = 1 + expected_pairs(packets) / live.DAY_CELLS  # Gives as many packets on the usual network.
    return sparse_files(plan.traffic, factor, args.of)[args.index :: args.of]


def backlog(args: argparse.Namespace) -> dict[str, float]:
    plan, started_s, size = live.Plan(args), time.time(), 0
    with Cluster(args.store) as cluster:
        for file in (files := backlog_files(plan)):
            data = b"".join(stream(LargeNetwork(plan.traffic), file, on_records=live.without_noise))
            cluster.upload(file.tap, file.stem, data)
            size += len(data)
    return {"from_s": started_s, "to_s": time.time(), "packets": sum(f.packets for f in files), "bytes": size}


def list_taps(args: argparse.Namespace) -> None:
    """The files of unlisted taps would be read for each append that covers the same time."""
    live.list_taps(args)
    with Cluster(args.store) as cluster:
        for name in map(tap_name, range(live.Plan(args).traffic.taps if args.cells else 0)):
            cluster.call(api.SetTap(name, listed=True))
            cluster.sign_off(api.SignOff(name, args.day), live.GIVE_UP_S)


def share(args: argparse.Namespace) -> tuple[Truth, list[Sums]]:
    """Needs the `--of` that `backlog` had."""
    plan = live.Plan(args)
    followed = [file for tap in range(args.index, args.taps, args.of) for file in plan.files(tap)]
    with Cluster(args.store) as cluster:
        sums = sum_tiles(cluster, cluster.manifest(args.day), args.index, args.of)
    return truth_of(LargeNetwork(plan.traffic), backlog_files(plan) + followed), sums


def judge(args: argparse.Namespace) -> Truth:
    shares = [msgspec.json.decode(line, type=tuple[Truth, list[Sums]]) for line in sys.stdin]
    truth = Truth(live.Plan(args).traffic)
    for part, _ in shares:
        truth.add(part)
    cells = compare_sums(truth, (each for _, sums in shares for each in sums))
    print(f"{sum(truth.packets):,} packets in {cells:,} cells are right", file=sys.stderr)
    return truth


def ask(args: argparse.Namespace) -> None:
    plan, day, days = live.Plan(args), args.day, earlier_days(args)
    (source, *_), (destination, *_) = sampled_hosts(plan.traffic)
    addressed = SMALL_DAY_PACKETS - totals(Traffic(day, SMALL_DAY_PACKETS))[Kind.ARP]
    right = {f"stats {days[0]}..{days[-1]}": len(days) * addressed} if days else {}
    spans = [f"seen {days[-89:][0]}..{day} --either {source}", f"top {days[-29:][0]}..{day}"] if days else []
    spans += right
    if text := sys.stdin.read():
        truth = msgspec.json.decode(text, type=Truth)
        right[f"stats {day}"] = sum(truth.packets) - sum(truth.unaddressed)
        right[f"query {day} --src {source}"] = sum(truth.rows[source].values())
        right[f"query {day} --dst {destination}"] = sum(truth.columns[destination].values())
    for command in (
        "status",
        f"stats {day}",
        f"query {day} --src {source}",
        f"query {day} --dst {destination}",
        f"top {day} -n 1000",
        f"host {source} {day}",
        f"stats {day} --src 32.0.0.0/3",
        *spans,
    ):
        words = [sys.executable, "-m", "hypersum", *command.split(), "--json", "--store", args.store]
        started_s = time.time()
        ended = subprocess.run(words, capture_output=True, text=True, check=False)
        seconds, verdict = time.time() - started_s, ended.stderr.strip()[:200] if ended.returncode else ""
        if command in right and not ended.returncode:
            got = packets_in(json.loads(ended.stdout))
            verdict = "right" if got == right[command] else f"WRONG: {got} packets, not {right[command]}"
        print(f"{seconds:7.2f} s  {command}  {verdict}", file=sys.stderr)


def packets_in(answer: Any) -> int:
    if isinstance(answer, list):
        return sum(cell["packets"] for cell in answer)
    return int(answer["n_packets"])


def main() -> None:
    commands = {"tap": live.run_taps, "follow": live.follow}
    commands |= {run.__name__: run for run in (node, minutes, history, backlog, list_taps, share, judge, ask)}
    parser = live.options("bench.large_site", __doc__, commands)
    parser.add_argument("--days", type=int, default=913, help="how many earlier days there are")
    parser.add_argument("--address", help="this machine's node's, as HOST:PORT")
    parser.add_argument("--cores", type=int, default=1, help="of that node")
    args = parser.parse_args()
    if found := commands[args.command](args):
        print(msgspec.json.encode(found, enc_hook=float).decode())


if __name__ == "__main__":
    main()
