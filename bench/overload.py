"""Offer a local cluster far more than it can take, and see whether it keeps its coordinator and recovers.

    taskset -c 0-7 python -m bench.overload DIR [--nodes 40] [--senders 1600] [--seconds 60] [--packets N]

Every sender offers one file after the other, with no rest. Two of three use the real client, and the others
`PUT` whole files as `curl` does. Readers ask for the status meanwhile. At the end all are killed at once.
It exits non-zero if the coordinator changed, or a check fails. DIR must be new, and is removed afterwards.
"""

import argparse
import multiprocessing
import shutil
import ssl
import sys
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

import msgspec
import numpy as np

from bench.sending import DAY, NOON_S, capture, cluster_in
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.capture.forms import bulk

SENDERS_EACH = 20  # In a process.


def put_whole(cluster, client, number, name, data):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    address = cluster.nodes[number % len(cluster.nodes)].address
    with closing(HTTPSConnection(address, context=context, timeout=600)) as link:
        link.request(
            "PUT", f"/v1/captures/t/{name}", data, {"Authorization": f"Bearer {client.config.token}"}
        )
        if (reply := link.getresponse()).status != 200:
            raise HypersumError(f"status {reply.status}")
        return msgspec.json.decode(reply.read())["receipt"]


def send(cluster, first, options, log, go):
    """Write a line for each file: its receipt, or why it failed."""

    def keep_sending(number):
        client, random = Cluster(cluster.client_file), np.random.default_rng(number + 1)
        for turn in range(2**12):
            # Files that shared packets would be refused, or count as one. Each sender has its own second.
            data = bulk(
                np.full(options.packets, NOON_S - number), random.integers(2**32, size=options.packets)
            )
            try:
                if number % 3:
                    line = client.upload(f"t{number % 40}", f"{number}-{turn}", data).receipt
                else:
                    line = put_whole(cluster, client, number // 3, f"{number}-{turn}", data)
            except (HypersumError, OSError, HTTPException) as error:
                line = f"failed: {str(error)[:40]}"
                time.sleep(1)
            with log.open("a") as file:
                print(line, file=file)

    def keep_reading():
        while True:
            with suppress(HypersumError), Cluster(cluster.client_file) as client:
                client.call(api.GetStatus())
            time.sleep(1)

    go.wait()
    for number in range(first, first + SENDERS_EACH):
        threading.Thread(target=keep_sending, args=(number,), daemon=True).start()
    keep_reading()


def overload(cluster, options):
    """Return the lines of all senders."""
    log, go = options.dir / "sent", multiprocessing.Event()
    log.touch()
    senders = [
        multiprocessing.Process(target=send, args=(cluster, first, options, log, go), daemon=True)
        for first in range(0, options.senders, SENDERS_EACH)
    ]
    try:
        for sender in senders:
            sender.start()
        go.set()
        time.sleep(options.seconds)
    finally:
        for sender in senders:
            sender.kill()
    return log.read_text().splitlines()


def run(cluster, options):
    lines, ended_s = overload(cluster, options), time.monotonic()
    acknowledged = {line for line in lines if not line.startswith("failed")}
    failures = Counter(line for line in lines if line not in acknowledged)
    print(f"{len(acknowledged)} files acknowledged; {dict(failures.most_common(4))}")
    with Cluster(cluster.client_file) as client:
        acknowledged.add(client.upload("after", "after", capture(options.packets)).receipt)
        print(f"a file was taken {time.monotonic() - ended_s:.1f} s after the load")
        day = client.publish(DAY)
        print(f"the day was published after {time.monotonic() - ended_s:.1f} s, with {day.published} files")
        listed = set[str]()
        while page := client.call(api.ListReceipts(DAY, len(listed))):
            listed |= {one.record.id for one in page}
        status = client.call(api.GetStatus())
    changes = status.term - cluster.status.term
    print(f"{changes} changes of coordinator, {len(status.roster.down)} nodes down")
    peaks = sorted(report.memory_bytes >> 20 for report in status.reports.values())
    print(f"the nodes' peaks, without etcd, are from {peaks[0]} to {peaks[-1]} MiB")
    if not acknowledged <= listed or day.included_packets != day.included * options.packets:
        sys.exit("the day lacks what was acknowledged, or its total is wrong")
    if changes or status.roster.down:
        sys.exit("the cluster didn't hold together")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    for name, default in {"nodes": 40, "senders": 1600, "seconds": 60, "packets": 10_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    (options := parser.parse_args()).dir.mkdir()
    try:
        with cluster_in(options.dir / "cluster", options.nodes, "etcd") as cluster:
            run(cluster, options)
    finally:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
