"""What the loss of any two machines would destroy, as 0.6.0 places data and after this release has moved it.

    python -m experiments.shared_machines OLD_PROGRAM DIR [--machines 6] [--nodes 2] [--port 17400]

A machine is a loopback address. It needs `etcd` on the PATH. The verdicts come from the files on the disks.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import combinations
from pathlib import Path

DAY = "2027-01-04"
NEW = [sys.executable, "-m", "hypersum"]


def run(program: list[str], *words: object, check: bool = True) -> str:
    return subprocess.run([*program, *map(str, words)], capture_output=True, text=True, check=check).stdout


@contextmanager
def nodes(program: list[str], args: argparse.Namespace) -> Iterator[None]:
    started = []
    with (args.dir / "log").open("a") as log:
        for machine in range(args.machines):
            for disk in range(args.nodes):
                words = (
                    f"--address 127.0.77.{machine + 1}:{args.port + 10 * disk} --zone {machine % 3} --cores 1"
                )
                paths = "--config", args.dir / "site/cluster.toml", "--dir", args.dir / f"m{machine}/{disk}"
                command = [*program, "node", *map(str, paths), *words.split()]
                started.append(subprocess.Popen(command, stdout=log, stderr=log))
    try:
        yield
    finally:
        for node in started:
            node.send_signal(signal.SIGTERM)
        for node in started:
            node.wait()


def report(program: list[str], args: argparse.Namespace) -> None:
    """Print what `status` says, and how many pairs of machines have a capture or a tile that needs them."""
    things = defaultdict[str, defaultdict[str, set[str]]](lambda: defaultdict(set))  # Machines, by shard.
    size = 0
    for path in args.dir.glob("m*/*/blobs/*/*"):
        size += path.stat().st_size
        if match := re.match(r".*\.(stripe-\d+|piece-\d+|tile-.*)", path.name):
            things[match[0]][path.name].add(path.parts[-5])

    def is_fatal(lost: set[str]) -> bool:
        return any(
            sum(not machines <= lost for machines in shards.values()) < (4 if ".stripe-" in name else 1)
            for name, shards in things.items()
        )

    pairs = list(combinations((f"m{machine}" for machine in range(args.machines)), 2))
    fatal = sum(is_fatal(set(pair)) for pair in pairs)
    print(f"  {run(program, 'status').splitlines()[0]}")
    print(f"  {len(things)} stripes and blobs, {size / 1e6:.0f} MB; {fatal} of {len(pairs)} pairs lose data")


def wait_until_whole(program: list[str], count: int) -> None:
    while not run(program, "status", check=False).startswith(f"{count} of"):
        time.sleep(0.5)
    while run(program, "health", check=False) != "ok\n":
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("dir", type=Path)
    for name, default in ("--machines", 6), ("--nodes", 2), ("--port", 17400):
        parser.add_argument(name, type=int, default=default)
    args = parser.parse_args()
    old, site, count = [args.old], args.dir / "site", args.machines * args.nodes
    os.environ["HYPERSUM_STORE"] = str(site / "client.toml")
    ports = f"--port {args.port} --etcd-client-port {args.port + 1} --etcd-peer-port {args.port + 2}".split()
    run(old, "cluster", "init", "--dir", site, "--control", "127.0.77.1,127.0.77.2,127.0.77.3", *ports)
    run(old, "generate", args.dir / "day", "--packets", "1e7", "--taps", 20, "--day", DAY)
    with nodes(old, args):
        run(old, "cluster", "found", "--dir", site)
        wait_until_whole(old, count)
        run(old, "send", args.dir / "day")
        run(old, "publish", DAY)
        wait_until_whole(old, count)
        print("As the old release left it:")
        report(old, args)
    with nodes(NEW, args):
        began_s, said = time.monotonic(), ""
        while "loss of 2 of" not in said:
            if (line := run(NEW, "status", check=False).partition("\n")[0].rpartition("; ")[2]) != said:
                print(f"{time.monotonic() - began_s:5.1f} s: {(said := line)}")
        wait_until_whole(NEW, count)
        print(f"After {time.monotonic() - began_s:.0f} s with this release:")
        report(NEW, args)
        print(f"  {run(NEW, 'verify', DAY, '--deep')}", end="")


if __name__ == "__main__":
    main()
