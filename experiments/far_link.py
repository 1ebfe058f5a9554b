"""Uploads from a one-core tap over a long link that loses packets. It needs root.

    unshare --net python -m experiments.far_link DIR FILE... [--control bbr] [--python OTHER/bin/python]

Nine nodes run in this new namespace, and the tap in another. Between them are two TUN devices, whose packets
this process delays and drops, so the kernel needs no netem. The floor is that of `bench.day`.
"""

import argparse
import fcntl
import os
import random
import shutil
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path
from select import select

from bench.day import floor
from bench.day.namespaces import _namespace, _run

TUNSETIFF, BARE_TUN = 0x400454CA, 0x1001
HOSTS = [f"10.0.1.{number}" for number in range(1, 10)]
FLOOR = f"""
import sys, pathlib
from bench.day import floor
floor.send(pathlib.Path(sys.argv[1]), [("{HOSTS[0]}", 7404)] * floor.SPREAD)
"""


def tun(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), BARE_TUN))
    return descriptor


def carry(one, other, delay_s, loss):
    under_way = deque()
    while True:
        wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        for source in select([one, other], [], [], wait_s)[0]:
            with suppress(OSError):
                for _ in range(32):
                    packet = os.read(source, 2048)
                    if random.random() >= loss:
                        under_way.append((time.monotonic() + delay_s, one + other - source, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(*under_way.popleft()[1:])


def join(tap, args):
    ends = tun("near"), tun("far")
    threading.Thread(target=carry, args=(*ends, args.round_trip_ms / 2000, args.loss), daemon=True).start()
    _run("ip", "link", "set", "far", "netns", tap)
    _run("ip", "-n", tap, "address", "add", "10.0.2.1/16", "dev", "far")
    _run("ip", "-n", tap, "link", "set", "far", "up")
    cap = "tbf", "rate", f"{args.mbit}mbit", "burst", "64kb", "latency", "50ms"
    _run("tc", "-n", tap, "qdisc", "add", "dev", "far", "root", *cap)
    _run("ip", "netns", "exec", tap, "sysctl", "-q", f"net.ipv4.tcp_congestion_control={args.control}")
    for host in HOSTS:
        _run("ip", "address", "add", f"{host}/16", "dev", "near")
    for device in "lo", "near":
        _run("ip", "link", "set", device, "up")


def timed(*command):
    began_s = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - began_s


def received_bytes():
    return int(Path("/proc/net/dev").read_text().partition("near:")[2].split()[0])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--loss", type=float, default=0.005, help="each way")
    parser.add_argument("--mbit", type=int, default=200)
    parser.add_argument("--control", default="bbr", help="the tap's congestion control")
    parser.add_argument("--python", default=sys.executable)
    args = parser.parse_args()
    if subprocess.getoutput("ip -o link show up"):
        sys.exit("run it in a new network namespace, with `unshare --net`")
    folder, program = args.folder, [args.python, "-m", "hypersum"]
    folder.mkdir()
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, folder)
        timed(*program, "cluster", "init", "--dir", folder, "--control", HOSTS[0])
        join(tap := stack.enter_context(_namespace("tap")), args)
        stack.enter_context(floor.receiving((HOSTS[0], 7404), folder))
        for number, host in enumerate(HOSTS):
            command = [*program, "node", "--config", folder / "cluster.toml", "--dir", folder / host]
            command += "--address", f"{host}:7400", "--zone", "abc"[number % 3], "--cores", "1"
            stack.callback(
                stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate
            )
        timed(*program, "cluster", "found", "--dir", folder)
        time.sleep(3)
        there = "ip", "netns", "exec", tap, "taskset", "-c", str(min(os.sched_getaffinity(0)))
        for path in args.files:
            floor_s, before = timed(*there, sys.executable, "-c", FLOOR, path), received_bytes()
            took_s, size = (
                timed(*there, *program, "send", "--store", folder / "client.toml", path),
                path.stat().st_size,
            )
            times = (received_bytes() - before) / size
            print(
                f"{size / 1e6:.1f} MB: {took_s:.2f} s, floor {floor_s:.2f}, sent {times:.2f} times",
                flush=True,
            )


if __name__ == "__main__":
    main()
