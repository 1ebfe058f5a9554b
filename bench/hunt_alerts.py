"""Time the alerts of `hunt --follow` on a local cluster that holds a week of a lifelike site.

    python -m bench.hunt_alerts DIR [--packets 4e6] [--background 4.5e7] [--nodes 3] [--events 8]

`--background` adds so many of a backbone's packets to each day: 1.4e7 give a core its share of a full day.
A tap sends a small file every 3 s, so there is always a new snapshot.
Floods and scans take turns. Each is timed from the start of its upload to the webhook's call.
"""

import argparse
import json
import queue
import random
import shutil
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from hypersum.client.cluster import Cluster
from hypersum.generate.lifelike.site import HOME
from tests.analysis.stores import pcap

PROGRAM = [sys.executable, "-m", "hypersum"]
PATIENCE_S = 600
posted: queue.Queue[str] = queue.Queue()


class Hook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        posted.put(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["address"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def run(*words: object) -> None:
    subprocess.run([*PROGRAM, *map(str, words)], check=True, stdout=subprocess.DEVNULL)


def trickle(cluster: Cluster, ended: threading.Event) -> None:
    while not ended.wait(3):
        now = int(time.time())
        capture = pcap((now, f"151.{n}.0.1", f"152.{n}.0.1", 1) for n in range(200))
        cluster.upload("tap00", f"live-{now}", capture, separate=True)


def alert_s(cluster: Cluster, number: int) -> float:
    host, now = f"10.0.0.{20 + number}", int(time.time())
    if is_flood := number % 2 == 0:
        links = [(f"150.{number}.{n // 250}.{n % 250}", host) for n in range(20_000)]
    else:
        links = [(host, f"10.{100 + number}.{n // 250}.{n % 250}") for n in range(500)]
    capture, began_s = pcap((now, *ends, 1) for ends in links), time.monotonic()
    cluster.upload("tap00", f"event-{number}", capture, separate=True)
    while posted.get(timeout=PATIENCE_S) != host:
        pass
    print(f"{'flood' if is_flood else 'scan'}: {(took_s := time.monotonic() - began_s):.1f} s", flush=True)
    return took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--packets", default="4e6")
    parser.add_argument("--background")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--events", type=int, default=8)
    options = parser.parse_args()
    folder, client_file = options.folder, options.folder / "cluster" / "client.toml"
    store = "--store", client_file
    run("cluster", "up", "--detach", "--dir", folder / "cluster", "--nodes", options.nodes)
    try:
        for age in range(7, -1, -1):  # Today gets all its hours, which is the most that a hunt reads.
            day = datetime.now(UTC).date() - timedelta(age)
            profiles = {"lifelike": options.packets, "backbone": options.background}
            for profile, packets in filter(lambda pair: pair[1], profiles.items()):
                taps = folder / profile
                run("generate", taps, "--profile", profile, "--packets", packets, "--day", day)
                run("send", taps, "--separate", *store)
                shutil.rmtree(taps)
            if age:
                run("publish", day, *store)
                run("top", day, "--by", "src-bytes", *store)  # Captures stay until their bytes are counted.
                run("delete", day, "--captures", *store)
        with HTTPServer(("127.0.0.1", 0), Hook) as server, Cluster(client_file) as cluster:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            words = "hunt", "--follow", "--home", ",".join(HOME), "--state", folder / "state", *store
            url = f"http://127.0.0.1:{server.server_port}/"
            with subprocess.Popen(
                [*PROGRAM, *words, "--webhook", url], stdout=subprocess.DEVNULL
            ) as follower:
                threading.Thread(target=trickle, args=(cluster, ended := threading.Event())).start()
                try:
                    alert_s(cluster, options.events)  # Not counted: it waits for the first whole hunt.
                    times_s = []
                    for number in range(options.events):
                        time.sleep(random.uniform(0, 10))
                        times_s.append(alert_s(cluster, number))
                    print(f"from {min(times_s):.1f} to {max(times_s):.1f} s")
                finally:
                    ended.set()
                    follower.terminate()
    finally:
        run("cluster", "down", "--dir", folder / "cluster")


if __name__ == "__main__":
    main()
