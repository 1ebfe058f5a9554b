"""Taps that write in real time under `send --watch`: how old `--so-far` is, and how soon a day closes.

    python -m bench.live local --nodes 8 --taps 40 --seconds 60

On separate machines, run `observe` on one and `tap` on the others, with the same options and `--at`.
A writer keeps to a timetable, so the observer knows when each packet reached its file without being told.
With `--threads`, each tap has so many writers. Those rotate together, and each tap at a moment of its own.
"""

import argparse
import heapq
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import chain, islice, pairwise
from pathlib import Path
from typing import Any

import numpy as np

from hypersum.cli.generate import parse_count
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.errors import NotFound, Unavailable
from hypersum.generate.check import compare_sums, sum_tiles
from hypersum.generate.flows import Flows, Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import (
    BATCH_PACKETS,
    File,
    Kind,
    Late,
    Stretch,
    Traffic,
    late_files,
    sparse_files,
)
from hypersum.generate.truth import Truth, truth_of
from hypersum.periods import DAY_S, WHOLE_DAY, start_s
from hypersum.protocol import api
from hypersum.protocol.config import Settings

TICK_S = 0.1  # Of a writer, and of the observer.
WARM_S = 10  # The watcher's start is left out of its cost.
GIVE_UP_S = 300
DAY_CELLS = 2e9
NOISE = (slice(34, 36), slice(40, 42), slice(54, 62), slice(64, 68), slice(74, None))  # In a record of TCP.


class Plan:
    """Every machine works out the same files from the options."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.day, self.seconds = args, args.day, args.seconds * len(args.rate)
        # Where each rate begins, in seconds and in a writer's packets.
        self.steps_s = np.arange(len(args.rate) + 1) * args.seconds
        self.steps = np.cumsum([0, *args.rate]) * args.seconds // (writers := args.taps * args.threads)
        self.tick_packets = max(1, int(min(args.rate) / writers * TICK_S))
        self.traffic = Traffic(args.day, 60 * 10**9, max(40, args.taps))
        self.network = Network(self.traffic)
        shapes = [Late(int(self.steps[-1]), min(60, -(-self.seconds // 60)))] * writers
        self.stretches = [file.stretches[0] for file in late_files(self.traffic, shapes)]

    def name(self, tap: int) -> str:
        return f"live{tap:03}"

    def due_s(self, packets: Any) -> Any:
        """Return when a writer has written so many."""
        return self.args.at + np.interp(packets, self.steps, self.steps_s)

    def files_of(self, tap: int, thread: int) -> list[File]:
        args, whole = self.args, self.stretches[tap * self.args.threads + thread]
        ahead_s = tap * args.rotate // args.taps if args.threads > 1 else 0
        starts = np.interp(range(-ahead_s, self.seconds, args.rotate), self.steps_s, self.steps)
        edges = [*map(int, starts), whole.packets]

        def stretches(start: int, stop: int) -> tuple[Stretch, ...]:
            """A writer generates a batch of packets at a time, so the threads take turns at that."""
            cut = min(stop, start + BATCH_PACKETS * thread // args.threads)
            return tuple(whole.cut(a, b) for a, b in pairwise((start, cut, stop)) if a < b)

        return [File(self.name(tap), f"{thread}-{a:012}", stretches(a, b)) for a, b in pairwise(edges)]

    def files(self, tap: int) -> list[File]:
        return [file for thread in range(self.args.threads) for file in self.files_of(tap, thread)]

    def backlog(self, tap: int) -> list[File]:
        """Files of mostly new cells, so that they fill the day's matrix and not the disks."""
        factor = 1 + self.args.cells / DAY_CELLS
        return sparse_files(self.traffic, factor, self.args.taps)[tap :: self.args.taps] if factor > 1 else []

    def truth(self, tap: int) -> Truth:
        return truth_of(self.network, [*self.backlog(tap), *self.files(tap)])


def without_noise(drawn: list[Flows], groups: list[np.ndarray]) -> None:
    """Clear TCP's fields that nothing counts, so that test disks hold twice as many packets."""
    for records in (group for flows, group in zip(drawn, groups, strict=True) if flows.kind == Kind.TCP):
        for field in NOISE:
            records.view(np.uint8).reshape(-1, records.itemsize)[:, field] = 0


def slices(
    network: Network, file: File, packets: float, *, noise: bool = True
) -> Iterator[tuple[bytes, float]]:
    """Yield a file in parts of about so many packets, cut at any byte, and the packets in each."""
    chunks = stream(network, file, Compression.NONE, on_records=(lambda *_: None) if noise else without_noise)
    header, ahead = next(chunks), list(islice(chunks, 1))  # So the first files are ready before they are due.
    yield header, 0
    for batch, chunk in zip(
        file.batches(), chain((ahead.pop() for _ in range(len(ahead))), chunks), strict=True
    ):
        parts = max(1, round(batch.packets / packets))
        for start, end in pairwise(len(chunk) * part // parts for part in range(parts + 1)):
            yield chunk[start:end], batch.packets / parts


def next_days_packet(network: Network, like: File) -> bytes:
    """Return a capture of one packet just after midnight, which lets a watcher sign the day off."""
    header, record = stream(network, File("", "", (like.stretches[0].cut(0, 1),)), Compression.NONE)
    return header + (start_s(network.traffic.day) + DAY_S).to_bytes(4, "little") + record[4:]


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def written_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().partition("\nwrite_bytes:")[2].split()[0])


def write(plan: Plan, tap: int, thread: int, folder: Path) -> Generator[float, None, None]:
    """Write a thread's files and then the next day's first packet. Yield when each write is due.

    The last file stays open until this is closed. Closed files of one packet could all be one writer's.
    """
    written = 0.0
    for file in plan.files_of(tap, thread):
        with (folder / f"{file.stem}.pcap").open("wb", buffering=0) as out:
            for data, packets in slices(
                plan.network, file, plan.tick_packets, noise=not plan.args.without_noise
            ):
                yield plan.due_s(written := written + packets)
                out.write(data)
    with (folder / f"{thread}-next-day.pcap").open("wb", buffering=0) as out:
        out.write(next_days_packet(plan.network, file))
        yield 0


def send_backlog(args: argparse.Namespace) -> None:
    plan = Plan(args)
    with Cluster(args.store) as cluster:
        for file in (file for tap in range(args.index, args.taps, args.of) for file in plan.backlog(tap)):
            cluster.upload(file.tap, file.stem, lambda file=file: stream(plan.network, file))  # type: ignore[misc]
        receipts = cluster.call(api.GetDay(args.day)).receipts
        while cluster.call(api.GetDay(args.day)).included < receipts:
            time.sleep(1)


def run_taps(args: argparse.Namespace) -> dict[str, Any]:
    """Run every `--of`th tap, each with a watcher of its own."""
    plan, watchers, due, late_s, used = Plan(args), [], [], 0.0, dict[int, float]()
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
        for tap in range(args.index, args.taps, args.of):
            (folder := root / plan.name(tap)).mkdir()
            words = [sys.executable, "-m", "hypersum", "send", "--watch", "--remove-sent", folder]
            environment = os.environ | {"XDG_STATE_HOME": str(root)}
            watcher = subprocess.Popen(
                [*words, "--store", args.store], env=environment, stdout=subprocess.DEVNULL
            )
            stack.enter_context(watcher)
            stack.callback(watcher.kill)
            watchers.append(watcher)
            for writer in (write(plan, tap, thread, folder) for thread in range(args.threads)):
                stack.callback(writer.close)
                heapq.heappush(due, (next(writer), len(due), writer))
        polled_s = 0.0
        while due:
            due_s, number, writer = heapq.heappop(due)
            if (early_s := due_s - time.time()) > 0:
                time.sleep(early_s)
            if due_s > polled_s + 1:
                if ended := [watcher.returncode for watcher in watchers if watcher.poll() is not None]:
                    raise RuntimeError(f"watchers have ended, with {ended}")
                polled_s = due_s
            late_s = max(late_s, time.time() - due_s)
            if not used and due_s >= args.at + WARM_S:
                used = {watcher.pid: cpu_s(watcher.pid) for watcher in watchers}
            if due_s := next(writer):
                heapq.heappush(due, (due_s, number, writer))
        shares = [(cpu_s(pid) - before) / (plan.seconds - WARM_S) for pid, before in used.items()]
        with Cluster(args.store) as cluster:
            while (
                not cluster.call(api.GetDay(args.day)).version
                and time.time() < args.at + plan.seconds + args.give_up
            ):
                time.sleep(1)
        peak = max(peak_mib(watcher.pid) for watcher in watchers)
    return {"watcher_cpu": round(max(shares), 4), "watcher_mib": peak, "writer_late_s": round(late_s, 2)}


def list_taps(args: argparse.Namespace) -> None:
    """Have the day wait for the live taps."""
    with Cluster(args.store) as cluster:
        for name in map(Plan(args).name, range(args.taps)):
            cluster.call(api.SetTap(name, listed=True, writers=args.threads))


def observe(args: argparse.Namespace) -> dict[str, Any]:
    """Follow the day, and check all its tiles against the truth."""
    with ProcessPoolExecutor(args.jobs, None, os.nice, (19,)) as pool:
        truths = pool.map(Plan(args).truth, range(args.taps))
        list_taps(args)
        found = follow(args)
        if not found["close_s"]:
            raise SystemExit(json.dumps(found))
        truth, *others = truths
    for other in others:
        truth.add(other)
    with Cluster(args.store) as cluster:
        cells = compare_sums(truth, sum_tiles(cluster, cluster.manifest(args.day, version=found["version"])))
    return found | {"packets": sum(truth.packets), "cells_checked": cells}


def follow(args: argparse.Namespace) -> dict[str, Any]:
    """Read `--so-far` until the day is published, and return the packets' ages and the close's time.

    If it gives up, there is no `close_s`, and the packets that it never saw count with their ages by then.
    """
    plan, ages = Plan(args), list[np.ndarray]()  # Each has when some packets were written, and their ages.
    end_s, step = args.at + plan.seconds, plan.tick_packets
    seen, manifest = dict.fromkeys(map(plan.name, range(args.taps)), 0), None
    rounds, cutoff = list[float](), 0

    def see(name: str, packets: int, now_s: float) -> None:
        written_s = plan.due_s(np.arange(-(-seen[name] // step) * step, packets, step))
        seen[name] = packets
        ages.append(np.stack([written_s, now_s - written_s]))

    with Cluster(args.store) as cluster:
        time.sleep(max(0, args.at - time.time()))
        cells_before = cluster.manifest(args.day, so_far=True).periods[WHOLE_DAY].cells if args.cells else 0
        while not (manifest and manifest.version) and time.time() < end_s + args.give_up:
            time.sleep(TICK_S if time.time() < end_s else TICK_S / 5)
            with suppress(NotFound, Unavailable):
                manifest, now_s = cluster.manifest(args.day, so_far=True), time.time()
                if cutoff == (cutoff := manifest.cutoff):
                    continue
                rounds.append(max(manifest.timeline.values()))
                oldest_s, steps = now_s - plan.due_s(min(seen.values())), [*manifest.timeline.values()][1:]
                print(
                    f"{now_s - args.at:.1f} s: oldest {oldest_s:.1f}, {cutoff} in, {steps}", file=sys.stderr
                )
                for name in seen.keys() & manifest.taps.keys():
                    see(name, sum(manifest.taps[name].packets) // args.threads, now_s)
    close_s = round(time.time() - end_s, 2) if manifest and manifest.version else None
    print(f"closed in {close_s} s" if close_s else f"{args.day} has not closed", file=sys.stderr)
    for name in seen:
        see(name, int(plan.steps[-1]), time.time())
    found = _figures_of(plan, *np.concatenate(ages, axis=1)) | {"close_s": close_s}
    if not manifest:
        return found
    return found | {
        "round_50_s": round(np.median(rounds), 2),
        "round_100_s": max(rounds[1:], default=None),
        "version": manifest.version,
        "cells_before": cells_before,
        "cells_after": manifest.periods[WHOLE_DAY].cells,
        "uploads": manifest.cutoff,
        "list_bytes": sum(part.ref.size for run in manifest.lists for part in run.parts),
    }


def _figures_of(plan: Plan, written_s: np.ndarray, ages_s: np.ndarray) -> dict[str, Any]:
    def age_s(share: int, from_s: float, to_s: float) -> float | None:
        own = ages_s[(plan.args.at + from_s <= written_s) & (written_s < plan.args.at + to_s)]
        return round(np.percentile(own, share), 2) if len(own) else None

    steady_s = plan.seconds - WARM_S  # The close hurries the last packets, which would flatter the rest.
    minutes = list(pairwise([*range(0, steady_s, 60), steady_s]))
    return {
        **{f"age_{share}_s": age_s(share, 0, steady_s) for share in (50, 99, 100)},
        **{f"age_{share}_by_minute_s": [age_s(share, *one) for one in minutes] for share in (50, 99)},
        "age_99_of_each_rate_s": [age_s(99, *one) for one in pairwise(plan.steps_s)],
        "age_99_after_a_minute_s": age_s(99, 60, steady_s),
        "age_99_last_quarter_s": age_s(99, steady_s * 3 / 4, steady_s),
    }


@contextmanager
def local_cluster(args: argparse.Namespace, settings: Settings | None = None) -> Iterator[local.LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="hypersum-live-", dir=args.dir) as folder:
        try:
            yield local.up(Path(folder), args.nodes, settings=settings)
        finally:
            local.down(Path(folder))


def run_local(args: argparse.Namespace) -> dict[str, Any]:
    settings = Settings(publish_after_s=DAY_S)  # Or the day would be published an hour into the run.
    with local_cluster(args, settings) as cluster, ProcessPoolExecutor(args.jobs) as pool:
        args.store, args.of = cluster.client_file, min(args.jobs, args.taps)
        list(
            pool.map(
                send_backlog, (argparse.Namespace(**vars(args) | {"index": at}) for at in range(args.of))
            )
        )
        args.at = time.time() + 3 + args.taps / 5
        taps = pool.map(run_taps, [argparse.Namespace(**vars(args) | {"index": at}) for at in range(args.of)])
        with ProcessPoolExecutor(1) as observer:
            observed = observer.submit(observe, args)
            time.sleep(args.at + WARM_S - time.time())
            before = [cpu_s(node.pid) for node in cluster.nodes]
            time.sleep(span_s := Plan(args).seconds - WARM_S)
            cores = [(cpu_s(n.pid) - then) / span_s for n, then in zip(cluster.nodes, before, strict=True)]
            results, found = list(taps), observed.result()
        found["written_bytes_a_packet"] = round(
            sum(written_bytes(n.pid) for n in cluster.nodes) / found["packets"]
        )
    found |= {key: max(result[key] for result in results) for key in results[0]}
    return found | {"node_cores": round(sum(cores), 2), "busiest_node": round(max(cores), 2)}


def options(name: str, description: str | None, commands: Iterable[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python -m {name}", description=description)
    parser.add_argument("command", choices=list(commands))
    parser.add_argument("--taps", type=int, default=40)
    parser.add_argument("--threads", type=int, default=1, help="of each tap, each with a file of its own")
    parser.add_argument(
        "--rate",
        type=parse_count,
        nargs="+",
        default=[700_000],
        help="packets a second, in all; several follow each other",
    )
    parser.add_argument("--seconds", type=int, default=60, help="at each rate")
    parser.add_argument("--rotate", type=int, default=300, help="seconds in a file")
    parser.add_argument(
        "--cells", type=parse_count, default=0, help="that the day holds already: 2e6 a node is its share"
    )
    parser.add_argument("--day", default="2026-01-05", help="one that has ended, and that the cluster lacks")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument(
        "--jobs", type=int, default=2, help="processes that write, and that work out the truth"
    )
    parser.add_argument("--dir", type=Path, help="for the taps' files, and a local cluster")
    parser.add_argument("--store", type=Path, help="the client file")
    parser.add_argument("--at", type=float, help="when the writing starts, in seconds since 1970")
    parser.add_argument("--without-noise", action="store_true", help="halves the bytes of the live packets")
    parser.add_argument("--give-up", type=float, default=GIVE_UP_S, help="seconds to wait for the close")
    parser.add_argument("--of", type=int, default=1, help="how many machines run taps")
    parser.add_argument("--index", type=int, default=0, help="which of those this is")
    return parser


def main() -> None:
    commands = {"local": run_local, "backlog": send_backlog, "tap": run_taps, "observe": observe}
    args = options("bench.live", __doc__, commands).parse_args()
    print(json.dumps(commands[args.command](args)))


if __name__ == "__main__":
    main()
