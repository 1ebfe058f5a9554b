"""Compare ways to cut the same pinned cores into nodes: uploads, a rebuild and a close.

    python -m bench.node_cores DIR --files 16 --shapes 8x1 1x8 12x1 3x4

A shape is nodes x cores. Each run starts a new cluster, and each capture has a sending process of its
own, on the other cores. One node keeps one copy, so only shapes of three nodes or more do like work.
Counting and adding are the rebuild's steps, and a close is one more file, sent and published. Memory is the
most that a node's processes held together. The last version is compared with NumPy's count, cell for cell.
"""

import argparse
import os
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from bench.build import DAY, captures, check, true_cells
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send

STEPS = "uploads", "rebuild", "counting", "adding", "close"


def processes(node: int) -> list[Path]:
    children = Path(f"/proc/{node}/task/{node}/children").read_text().split()
    return [Path("/proc", str(pid)) for pid in (node, *children)]


def cpu_s(nodes: list[int]) -> float:
    stats = [(p / "stat").read_text().rpartition(")")[2].split() for node in nodes for p in processes(node)]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def resident_mib(node: int) -> float:
    """Pages that its processes share are counted in each, so this errs high."""
    pages = sum(int((process / "statm").read_text().split()[1]) for process in processes(node))
    return pages * os.sysconf("SC_PAGESIZE") / 2**20


@contextmanager
def watching_memory(nodes: list[int], peaks: list[float]) -> Iterator[None]:
    def watch() -> None:
        while not ended.wait(0.1):
            with suppress(OSError):
                peaks[-1] = max(peaks[-1], *map(resident_mib, nodes))

    ended = threading.Event()
    peaks.append(0)
    threading.Thread(target=watch).start()
    try:
        yield
    finally:
        ended.set()


def upload(client_file: Path, path: Path) -> None:
    with Cluster(client_file) as cluster:
        for failure in send(Sender(cluster), [path]).failures:
            raise failure


def run(cluster: local.LocalCluster, files: list[Path], senders: ProcessPoolExecutor, figures: dict) -> None:
    nodes = [node.pid for node in cluster.nodes]

    @contextmanager
    def timed(step: str) -> Iterator[None]:
        started, used_s = time.perf_counter(), cpu_s(nodes)
        yield
        figures[step].append(time.perf_counter() - started)
        figures[step, "cpu"].append(cpu_s(nodes) - used_s)

    with watching_memory(nodes, figures["memory"]), Cluster(cluster.client_file) as client:
        with timed("uploads"):
            list(senders.map(partial(upload, cluster.client_file), files[:-1]))
        client.publish(DAY)
        for _ in range(3):
            with timed("rebuild"):
                client.rebuild(DAY)
            timeline = client.manifest(DAY).timeline
            figures["counting"].append(timeline["counted"])
            figures["adding"].append(timeline["added"] - timeline["counted"])
        with timed("close"):
            senders.submit(upload, cluster.client_file, files[-1]).result()
            client.publish(DAY)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=16)
    parser.add_argument("--shapes", nargs="+", default=["8x1", "1x8"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scratch", type=Path, help="for the clusters' data")
    args = parser.parse_args()
    files, cpus = captures(args.folder, args.files + 1), sorted(os.sched_getaffinity(0))
    truth, figures = true_cells(files, 8), {shape: defaultdict(list) for shape in args.shapes}
    for shape in args.shapes * args.repeats:
        nodes, cores = map(int, shape.split("x"))
        os.sched_setaffinity(0, cpus[-nodes * cores :])
        with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
            cluster = local.up(Path(scratch), nodes)
            try:
                os.sched_setaffinity(0, cpus[: -nodes * cores] or cpus)
                with ProcessPoolExecutor(len(files)) as senders:
                    senders.submit(int).result()  # Starts them all.
                    run(cluster, files, senders, figures[shape])
                check(cluster.client_file, truth)
            finally:
                local.down(cluster.directory)
        figures[shape]["memory"][-1] /= cores
    print("Median (worst) seconds, and the nodes' CPU seconds")
    print(f"| Shape | {' | '.join(STEPS)} | MiB a core |\n{'| --- ' * (len(STEPS) + 2)}|")
    for shape, found in figures.items():
        cells = [
            f"{statistics.median(found[step]):.2f} ({max(found[step]):.2f})"
            + (f", {statistics.median(cpu):.1f}" if (cpu := found[step, "cpu"]) else "")
            for step in STEPS
        ]
        print(f"| {shape} | {' | '.join(cells)} | {max(found['memory']):.0f} |")


if __name__ == "__main__":
    main()
