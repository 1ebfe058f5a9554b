"""Exports, arrays and the console on a cluster that loses nodes and publishes while they read."""

import os
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb

import hypersum
from hypersum.analysis.export.files import export
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.periods import start_s
from tests.analysis.stores import ARP, pcap
from tests.console.browsing import console
from tests.exports.samples import DAY, in_order, random_cells


def test_readers_keep_their_version_through_failures(start_cluster, tmp_path):
    cluster = start_cluster(6, tile_cells=400)
    rng = random.Random(0)
    cells = {ends: rng.randrange(1, 4) for ends in random_cells(6, 2500, unaddressed=False)} | {ARP: 2}
    rows, packets = in_order(cells), sum(cells.values())
    fan_in = Counter(dst for src, dst in cells if (src, dst) != ARP)
    failed = threading.Event()

    with Cluster(cluster.client_file) as client, console(cluster.client_file) as running:
        client.upload("tap", "a", pcap((start_s(DAY) + n, *row) for n, row in enumerate(rows)))
        client.publish(DAY)
        view = View.open(client, Selection.parse(DAY))
        day = hypersum.open(cluster.client_file).day(DAY)

        def parquet(_):
            export(view, "parquet", tmp_path / "x")
            assert duckdb.connect().read_parquet(str(tmp_path / "x")).fetchall() == rows

        def algebra(_):
            assert (day + day).logical().sum(axis=0).to_dict() == fan_in

        def page(turn):
            # An address that has no cells, and is new each time, so that no answer comes from the cache.
            status, body = running.get("overview", day=DAY, version=1, exclude=f"2001:db8::{turn:x}")
            assert status == 200 and body["totals"]["packets"] == packets, body

        def keep_reading(read):
            turn = 0
            while not failed.is_set():
                read(turn := turn + 1)
            read(turn + 1)

        # Two holders of one tile, which leaves it a single copy.
        control = {node.id for node in cluster.nodes if node.control}
        holders = max(
            (set(map(client.node_of, tile.ref.holders)) - control for tile in view.pages()[0].tiles), key=len
        )
        killed, paused = [node for node in cluster.nodes if node.id in holders][:2]
        with ThreadPoolExecutor() as pool:
            readers = [pool.submit(keep_reading, read) for read in (parquet, algebra, page)]
            try:
                client.upload("tap", "b", pcap([(start_s(DAY) + 9, "1.1.1.1", "2.2.2.2", 1)]))
                assert client.publish(DAY).version == 2
                os.kill(killed.pid, signal.SIGKILL)
                os.kill(paused.pid, signal.SIGSTOP)
            finally:
                failed.set()
        os.kill(paused.pid, signal.SIGCONT)
        for reader in readers:
            reader.result()
