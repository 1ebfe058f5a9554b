"""What a day of appends leaves behind, against the same files sent whole.

    python -m bench.live_day DIR --taps 40 --packets 4e7
    python -m bench.live_day DIR --taps 1 --packets 6.3e7 --hours 1 --rotate 3600

Each tap has a real watcher, whose clock jumps to its next append as soon as the last is acknowledged.
So a day has as many appends as in real time, and `--packets` decides only how large they are.
"""

import argparse
import json
import os
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path

from bench.live import cpu_s, local_cluster, next_days_packet, slices
from hypersum.capture.census import SHARED_START
from hypersum.cli.generate import parse_count
from hypersum.client.cluster import Cluster
from hypersum.client.progress import progress
from hypersum.deploy import local
from hypersum.errors import NotFound
from hypersum.generate.check import compare_sums, sum_tiles
from hypersum.generate.flows import Network
from hypersum.generate.records import stream
from hypersum.generate.traffic import File, Traffic, plan_files
from hypersum.generate.truth import truth_of
from hypersum.periods import start_s
from hypersum.plan.compaction import IDLE_S
from hypersum.plan.receipt import VOID
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.tap.follow import APPEND_S
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher

DAY = "2026-01-05"
REPORT_S = 30


def traffic_of(args: argparse.Namespace) -> Traffic:
    packets = args.packets * 24 // args.hours
    return Traffic(DAY, packets, args.taps, file_packets=packets)


def files_of(args: argparse.Namespace, tap: int) -> Iterator[File]:
    """Yield a tap's files of the day's last hours."""
    whole = sorted(plan_files(traffic_of(args)))[tap]
    for hour in (stretch for stretch in whole.stretches if stretch.hour >= 24 - args.hours):
        edges = [hour.packets * second // 3600 for second in range(0, 3601, args.rotate)]
        for number, (a, b) in enumerate(pairwise(edges)):
            yield File(whole.tap, f"{hour.hour:02}-{number:04}", (hour.cut(a, b),))


def send_whole(args: argparse.Namespace, store: Path, tap: int) -> None:
    network = Network(traffic_of(args))
    with Cluster(store) as cluster:
        for file in files_of(args, tap):
            cluster.upload(file.tap, f"{file.stem}.pcap.zst", b"".join(stream(network, file)))


def send_appends(args: argparse.Namespace, store: Path, tap: int) -> None:
    network, files = Network(traffic_of(args)), list(files_of(args, tap))
    (folder := store.parent / "taps" / files[0].tap).mkdir(parents=True)
    os.environ["XDG_STATE_HOME"] = str(folder.parent)
    now_s = start_s(DAY) + (24 - args.hours) * 3600.0

    def step() -> None:
        nonlocal now_s
        now_s += args.every
        if failure := watcher.step():
            print(f"{folder.name}: {failure}", file=sys.stderr)

    with (
        Cluster(store) as cluster,
        closing(Watcher(Sender(cluster), [folder], remove_sent=True, clock=lambda: now_s)) as watcher,
    ):
        for file in files:
            with (folder / f"{file.stem}.pcap").open("wb", buffering=0) as out:
                written = 0.0
                for data, packets in slices(network, file, file.packets * args.every / args.rotate):
                    out.write(data)
                    # A tap of the real rate has that many before its watcher first looks.
                    if (written := written + packets) > 1.2 * SHARED_START:
                        step()
        with (folder / "next-day.pcap").open("wb", buffering=0) as out:
            out.write(next_days_packet(network, files[-1]))
            while len(list(folder.glob("[!.]*"))) > 1:
                step()


def kept(cluster: local.LocalCluster, client: Cluster) -> dict[str, int]:
    receipts = [listed for listed in client.receipts(DAY) if listed is not VOID]
    sizes, lists = Counter[str](), 0
    for path in cluster.directory.glob("nodes/**/*"):
        with suppress(FileNotFoundError):
            if path.is_file() and path.suffix != ".log":
                sizes.update(blobs=1, disk_bytes=path.stat().st_blocks * 512)
                if "captures" in path.parts:
                    sizes.update(capture_blobs=1, capture_bytes=path.stat().st_blocks * 512)
    with suppress(NotFound):
        lists = sum(run.part.ref.size for run in client.manifest(DAY, so_far=True).lists)
    leaves = sum(len(piece.leaves) for receipt in receipts for piece in receipt.segment.pieces)
    catalog = sum(map(len, client.call(api.Backup()).values()))
    return {
        "receipts": len(receipts),
        "leaves": leaves,
        **sizes,
        "list_bytes": lists,
        "catalog_bytes": catalog,
    }


def at_rest(cluster: local.LocalCluster, client: Cluster) -> dict[str, int]:
    found, still_s = kept(cluster, client), time.time()
    while time.time() < still_s + IDLE_S + 10:
        time.sleep(5)
        before, found = found, kept(cluster, client)
        if found["capture_blobs"] != before["capture_blobs"]:
            still_s = time.time()
    return found


def run(args: argparse.Namespace, way: str) -> dict[str, float]:
    settings = Settings(keep_snapshots_s=10, audit_every_s=10, publish_after_s=86400)
    with local_cluster(args, settings) as cluster, Cluster(cluster.client_file) as client:
        client.call(api.SetTap("last", listed=True))  # So that the day is measured before it is published.
        started_s, send = time.time(), send_whole if way == "whole" else send_appends
        with ProcessPoolExecutor(args.taps) as pool:
            sending = [pool.submit(partial(send, args, cluster.client_file, tap)) for tap in range(args.taps)]
            for future in sending:
                while not future.done():
                    with suppress(TimeoutError):
                        future.result(REPORT_S)
                    day, cpus = client.call(api.GetDay(DAY)), [round(cpu_s(n.pid)) for n in cluster.nodes]
                    print(
                        way, round(time.time() - started_s), day.receipts, day.included, cpus, file=sys.stderr
                    )
                future.result()
        found = {"send_s": round(time.time() - started_s), **at_rest(cluster, client)}
        started_s = time.time()
        uploads = client.publish(DAY).receipts
        close_s = round(time.time() - started_s, 2)
        files = [file for tap in range(args.taps) for file in files_of(args, tap)]
        truth = truth_of(Network(traffic_of(args)), files)
        cells = compare_sums(truth, sum_tiles(client, client.manifest(DAY)))
        if (included := progress(client, DAY).included_packets) != sum(truth.packets):
            raise SystemExit(f"`status --windows` has {included} packets of {sum(truth.packets)}")
    return {"uploads": uploads, **found, "close_s": close_s, "packets": included, "cells_checked": cells}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.live_day", description=__doc__)
    parser.add_argument("dir", type=Path, help="for the cluster and the taps' files")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--taps", type=int, default=40)
    parser.add_argument("--packets", type=parse_count, default=4 * 10**7)
    parser.add_argument("--hours", type=int, default=24)
    parser.add_argument("--rotate", type=int, default=300, help="seconds in a file: a divisor of 3600")
    parser.add_argument("--every", type=float, default=APPEND_S, help="seconds of packets in an append")
    parser.add_argument("--ways", nargs="+", choices=["whole", "appends"], default=["whole", "appends"])
    args = parser.parse_args()
    for way in args.ways:
        print(json.dumps({"way": way, **run(args, way)}), flush=True)


if __name__ == "__main__":
    main()
