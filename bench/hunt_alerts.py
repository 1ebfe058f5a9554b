"""Time the alerts of `hunt --follow` on a local cluster that holds a week of a lifelike site.

    python -m bench.hunt_alerts DIR [--packets 4e6] [--background 4.5e7] [--nodes 3] [--events 8] [--taps 4]

`--background` adds so many of a backbone's packets to each day: 1.4e7 give a core its share of a full day.
Some taps write packets as they would see them, and `send --watch` follows their open files. Floods of one
minute take turns at the taps. Each is timed from its first packets to the webhook's call, and ends then.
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
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from hypersum.generate.lifelike.site import HOME
from tests.analysis.stores import pcap

PROGRAM = [sys.executable, "-m", "hypersum"]
PATIENCE_S, FLOOD_S, STEP_S = 180, 60, 0.2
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


class Tap(threading.Thread):
    """Writes 1,000 ordinary packets a second, and `rate` more to its `victim` if it has one."""

    def __init__(self, folder: Path, rate: int) -> None:
        super().__init__(daemon=True)
        folder.mkdir(parents=True)
        self.folder, self.rate, self.victim = folder, rate, ""

    def run(self) -> None:
        with (self.folder / "live.pcap").open("wb", buffering=0) as file:
            file.write(header := pcap([]))
            while not time.sleep(STEP_S):
                links = [(f"151.{n}.0.1", f"152.{n}.0.1") for n in random.sample(range(250), 200)]
                for _ in range(int(self.rate * STEP_S) * bool(victim := self.victim)):
                    links.append((f"150.{'.'.join(map(str, random.randbytes(3)))}", victim))
                file.write(pcap((int(time.time()), *ends, 1) for ends in links)[len(header) :])


def alert_s(tap: Tap, victim: str) -> float:
    began_s, tap.victim = time.monotonic(), victim
    (ending := threading.Timer(FLOOD_S, setattr, [tap, "victim", ""])).start()
    while posted.get(timeout=PATIENCE_S) != victim:
        pass
    ending.cancel()
    tap.victim = ""
    print(f"{victim}: {(took_s := time.monotonic() - began_s):.1f} s", flush=True)
    return took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--packets", default="4e6")
    parser.add_argument("--background")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--events", type=int, default=8)
    parser.add_argument("--taps", type=int, default=4)
    parser.add_argument("--rate", type=int, default=2000, help="A flood's packets a second.")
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
        with HTTPServer(("127.0.0.1", 0), Hook) as server, ExitStack() as stack:

            def start(*words: object) -> None:
                process = subprocess.Popen([*PROGRAM, *map(str, words), *store], stdout=subprocess.DEVNULL)
                stack.enter_context(process)
                stack.callback(process.terminate)

            threading.Thread(target=server.serve_forever, daemon=True).start()
            live = [Tap(folder / "live" / f"live{n}", options.rate) for n in range(options.taps)]
            for tap in live:
                tap.start()
                start("send", "--watch", tap.folder, "--separate")
            hook = "--webhook", f"http://127.0.0.1:{server.server_port}/"
            start("hunt", "--follow", "--home", ",".join(HOME), "--state", folder / "state", *hook)
            times_s = []
            for number in range(options.events):  # The first begins as the follower and the senders start.
                times_s.append(alert_s(live[number % len(live)], f"10.0.0.{20 + number}"))
                time.sleep(random.uniform(0, 10))
            print(f"from {min(times_s):.1f} to {max(times_s):.1f} s")
    finally:
        run("cluster", "down", "--dir", folder / "cluster")


if __name__ == "__main__":
    main()
