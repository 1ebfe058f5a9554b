"""`send` on a local cluster: tiny files, what a packet costs, and uploads through faults and slow senders.

python -m bench.sending DIR tiny [--files 2500 10000]
python -m bench.sending DIR costs [--repeats 5] [--nodes 18]
python -m bench.sending DIR faults [--repeats 5]
python -m bench.sending DIR crowd
sudo unshare --net python -m bench.sending DIR drops [--gigabytes 10]    (it needs nft)

DIR must be new, and is removed afterwards. Every total is checked.
"""

import argparse
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from itertools import cycle
from pathlib import Path
from unittest.mock import patch

import numpy as np
import zstandard

from bench import plain_captures
from bench.node_memory import peak_mib
from hypersum.client.cluster import Cluster
from hypersum.client.upload.exchange import Exchange
from hypersum.deploy import local
from hypersum.periods import day_of
from hypersum.plan import records
from hypersum.protocol import api
from tests.capture.forms import bulk

NOON_S = (int(time.time()) // 86400 + 1) * 86400 + 43200
DAY = day_of(NOON_S // 3600)
LARGE_DAY = day_of(plain_captures.MIDNIGHT // 3600)
TAP_HOST = "127.0.0.9"
TINY_PACKETS, LARGE_PACKETS = 20, 3_000_000
random = np.random.default_rng(0)


def capture(packets):
    return bulk(
        np.full(packets, NOON_S), random.integers(2**32, size=packets) >> random.integers(32, size=packets)
    )


@contextmanager
def cluster_in(folder, nodes, catalog):
    try:
        yield local.up(folder, nodes, catalog)
    finally:
        local.down(folder)


def timed(*words):
    """Return a command's seconds, CPU seconds and peak megabytes."""
    started_s = time.perf_counter()
    command = subprocess.Popen(
        [sys.executable, "-m", "hypersum", *map(str, words)], stdout=subprocess.DEVNULL
    )
    _, status, used = os.wait4(command.pid, 0)
    if status:
        sys.exit(f"{words[0]} failed")
    return time.perf_counter() - started_s, used.ru_utime + used.ru_stime, used.ru_maxrss / 1024


def cpu_s(cluster):
    """Return what the nodes and their processes have used so far."""
    sessions = {node.pid for node in cluster.nodes}
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            ticks += (int(fields[11]) + int(fields[12])) * (int(fields[3]) in sessions)
    return ticks / os.sysconf("SC_CLK_TCK")


def idle_cores(cluster):
    before_s = cpu_s(cluster)
    time.sleep(3)
    return (cpu_s(cluster) - before_s) / 3


def check(client, packets, day=DAY):
    if (found := client.publish(day).included_packets) != packets:
        sys.exit(f"published {found} packets of {packets}")


def tiny(options):
    for files in options.files:
        (tap := options.dir / f"tap-{files}").mkdir()
        for index in range(files):
            (tap / f"{index}.pcap").write_bytes(capture(TINY_PACKETS))
        with cluster_in(options.dir / f"cluster-{files}", options.nodes, "sqlite") as cluster:
            idle, before_s = idle_cores(cluster), cpu_s(cluster)
            wall_s, tap_s, megabytes = timed("send", tap, "--store", cluster.client_file)
            nodes_ms = 1000 * (cpu_s(cluster) - before_s - idle * wall_s) / files
            publish_s = timed("publish", DAY, "--store", cluster.client_file)[0]
            check(Cluster(cluster.client_file), files * TINY_PACKETS)
            node_mib = max(peak_mib(node.pid) for node in cluster.nodes)
        print(
            f"{files} files: send {wall_s:.1f} s ({tap_s:.1f} CPU-s, {megabytes:.0f} MB), "
            f"nodes {nodes_ms:.1f} ms a file, "
            f"publish {publish_s:.1f} s, largest node {node_mib:.0f} MiB"
        )


def write_large(folder, index):
    plain_captures.write(folder, 0, index)
    path = folder / f"{index:03}.pcap.zst"
    path.write_bytes(zstandard.compress(zstandard.decompress(path.read_bytes()), 3))
    return path


def large_files(folder, count):
    """Yield single zstd frames of 5 million packets each. A child would inherit this process's peak size."""
    folder.mkdir(exist_ok=True)
    for index in range(count):
        with ProcessPoolExecutor(1) as pool:
            path = pool.submit(write_large, folder, index).result()
        yield path
        path.unlink()


def costs(options):
    with cluster_in(options.dir / "cluster", options.nodes, "sqlite") as cluster:
        idle, sent_bytes = idle_cores(cluster), 0
        for path in large_files(options.dir / "tap", options.repeats):
            before_s, sent_bytes = cpu_s(cluster), sent_bytes + path.stat().st_size
            wall_s, tap_s, megabytes = timed("send", path, "--store", cluster.client_file)
            nodes_s = cpu_s(cluster) - before_s - idle * wall_s
            print(
                f"{wall_s:.2f} s; tap {tap_s:.2f} CPU-s, {megabytes:.0f} MB; nodes {nodes_s:.2f} CPU-s",
                flush=True,
            )
        kept = sum(path.stat().st_size for path in cluster.directory.glob("nodes/*/blobs/captures/*"))
        node_mib = max(peak_mib(node.pid) for node in cluster.nodes)
        print(f"disk: {kept / sent_bytes:.2f} times the files; largest node {node_mib:.0f} MiB")
        check(Cluster(cluster.client_file), options.repeats * plain_captures.PACKETS, LARGE_DAY)


def upload_through(fault, cluster, path):
    """Return the seconds that an upload takes if the node of its seventh shard gets `fault`."""
    nodes, asked, run = {node.address: node for node in cluster.nodes}, [], Exchange.run

    def strike(exchange, *request):
        if request[0] == "PUT":
            asked.append(nodes[exchange._address])
            if len(asked) == 7:
                os.killpg(asked[6].pid, fault)
        return run(exchange, *request)

    started_s = time.perf_counter()
    with patch.object(Exchange, "run", strike):
        Cluster(cluster.client_file).upload("tap", "file", path)
    seconds = time.perf_counter() - started_s
    if fault == signal.SIGSTOP:
        os.killpg(asked[6].pid, signal.SIGCONT)
    return seconds, asked[6].id == cluster.status.coordinator


def faults(options):
    kinds = {"none": 0, "kill": signal.SIGKILL, "pause": signal.SIGSTOP}
    times = {name: [] for name in kinds}
    with cluster_in(options.dir / "cluster", options.nodes, "etcd") as cluster:
        for name, path in zip(cycle(kinds), large_files(options.dir / "tap", 3 * options.repeats)):
            times[name].append(upload_through(kinds[name], cluster, path))
            cluster = local.up(cluster.directory)
        check(Cluster(cluster.client_file), 3 * options.repeats * plain_captures.PACKETS, LARGE_DAY)
    for name, runs in times.items():
        print(
            f"{name}:",
            *(f"{seconds:.1f}{'*' * led}" for seconds, led in sorted(runs)),
            "s (*the coordinator)",
        )


def crowd(options):
    """Sixteen tiny files, beside sixteen uploads of 144 kB/s."""

    def crawl(data):
        for at in range(0, len(data), 14_400):
            if done.wait(0.1):
                return
            yield data[at : at + 14_400]

    def send_slowly():
        with suppress(Exception), Cluster(cluster.client_file) as client:
            connection = client._transport.connect(client.call(api.Reserve()), 60)
            body = crawl(capture(LARGE_PACKETS // 10))
            connection.request("PUT", "/v1/captures/slow/file", body, client._transport.headers)

    (tap := options.dir / "tap").mkdir()
    with cluster_in(options.dir / "cluster", 6, "sqlite") as cluster:
        done = threading.Event()
        for crowded in False, True:
            for index in range(16):
                (tap / f"{index}.pcap").write_bytes(capture(TINY_PACKETS))
                if crowded:
                    threading.Thread(target=send_slowly, daemon=True).start()
            time.sleep(3)
            print(
                f"{16 * crowded} slow uploads: {timed('send', tap, '--store', cluster.client_file)[0]:.2f} s"
            )
        check(Cluster(cluster.client_file), 32 * TINY_PACKETS)
        done.set()


def drops(options):
    """One large file, through a link that loses everything for 5 s in every 20."""
    if subprocess.getoutput("ip -o link show up"):
        sys.exit("run this in a network namespace of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for path in large_files(options.dir / "tap", 1):
        plain = zstandard.decompress(path.read_bytes())
    frame, path = zstandard.compress(plain[24:], 3), options.dir / "large.pcap.zst"
    frames = round(options.gigabytes * 1e9 / len(frame))
    with path.open("wb") as file:
        file.writelines([zstandard.compress(plain[:24]), *[frame] * frames])
    rules = f"ip saddr {TAP_HOST} drop; ip daddr {TAP_HOST} drop;"
    table = f"table ip cut {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}"
    done, outages, sent, run = threading.Event(), [], [], Exchange.run

    def cut_the_link():
        while not done.wait(15):
            outages.append(subprocess.run(["nft", table], check=True))
            time.sleep(5)
            subprocess.run(["nft", "delete table ip cut"], check=True)

    def counted(exchange, method, route, size, chunks):
        return run(exchange, method, route, size, (sent.append(len(c)) or c for c in chunks))

    def connect(address, timeout_s, _, connect=socket.create_connection):
        return connect(address, timeout_s, (TAP_HOST, 0))

    with cluster_in(options.dir / "cluster", options.nodes, "sqlite") as cluster:
        (cutter := threading.Thread(target=cut_the_link)).start()
        started_s = time.perf_counter()
        try:
            with patch("socket.create_connection", connect), patch.object(Exchange, "run", counted):
                Cluster(cluster.client_file).upload("tap", "file", path)
            seconds = time.perf_counter() - started_s
        finally:
            done.set()
            cutter.join()
        check(client := Cluster(cluster.client_file), frames * plain_captures.PACKETS, LARGE_DAY)
        node_mib = max(peak_mib(node.pid) for node in cluster.nodes)
        record_bytes = len(records.encode(client.receipts(LARGE_DAY)[0]))
    print(
        f"{seconds:.0f} s, {len(outages)} outages, sent {sum(sent) / path.stat().st_size:.2f} times the file"
    )
    print(f"largest node {node_mib:.0f} MiB; the receipt has {record_bytes:,} bytes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("what", choices=["tiny", "costs", "faults", "crowd", "drops"])
    parser.add_argument("--files", type=int, nargs="+", default=[2500, 10_000])
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--gigabytes", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    try:
        {"tiny": tiny, "costs": costs, "faults": faults, "crowd": crowd, "drops": drops}[options.what](
            options
        )
    finally:
        shutil.rmtree(options.dir)
