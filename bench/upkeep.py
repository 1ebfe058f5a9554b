"""What upkeep costs real nodes on this machine: when they are idle, and in a close while data is moving.

python -m bench.upkeep idle FOLDER
python -m bench.upkeep moving FOLDER
"""

import argparse
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.generate.flows import Network
from hypersum.generate.records import stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.protocol import api
from hypersum.protocol.config import Settings

NODES = 6
WATCH_S = 30
CLOSES = 5


def files_of(day: str, count: int, packets: int) -> list[bytes]:
    traffic = Traffic(day, count * packets, taps=1, file_packets=packets)
    network = Network(traffic)
    return [b"".join(stream(network, file)) for file in plan_files(traffic)]


def close(client: Cluster, day: str, files: list[bytes], packets: int) -> float:
    started_s = time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda pair: client.upload("tap", f"{day}-{pair[0]}", pair[1]), enumerate(files)))
    client.publish(day)
    assert client.call(api.GetDay(day)).included_packets == packets
    return time.monotonic() - started_s


def idle(client: Cluster, _: Path) -> None:
    def cpu_s() -> float:
        return sum(report.cpu_s for report in client.call(api.GetStatus()).reports.values())

    close(client, "2027-01-04", files_of("2027-01-04", 1000, 5), 5000)
    time.sleep(15)
    for _ in range(2):
        before_s = cpu_s()
        time.sleep(WATCH_S)
        print(f"{(cpu_s() - before_s) / WATCH_S:.2f} cores", flush=True)


def moving(client: Cluster, folder: Path) -> None:
    days = [f"2027-01-{number:02}" for number in range(1, 2 + 2 * CLOSES)]
    close(client, days[0], files_of(days[0], 40, 500_000), 20_000_000)
    lasts = {day: files_of(day, 4, 250_000) for day in days[1:]}
    local.up(folder, NODES + 3)

    def left() -> int:
        return sum(report.repairs for report in client.call(api.GetStatus()).reports.values())

    def report(name: str, some: list[str]) -> None:
        before = left()
        times_s = [close(client, day, lasts[day], 1_000_000) for day in some]
        print(f"{name}: median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s;", end=" ")
        print(f"{before} blobs queued before, and {left()} after", flush=True)

    while not left():
        time.sleep(0.2)
    report("Moving", days[1 : 1 + CLOSES])
    quiet_s = time.monotonic()
    while time.monotonic() < quiet_s + 15:
        quiet_s = time.monotonic() if left() else quiet_s
        time.sleep(1)
    used = [report.used_bytes for report in client.call(api.GetStatus()).reports.values()]
    print(f"Furthest disk from the mean: {max(abs(size / statistics.mean(used) - 1) for size in used):.1%}")
    report("At rest", days[1 + CLOSES :])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("measure", choices=("idle", "moving"))
    parser.add_argument("folder", type=Path, help="a new one, which is deleted afterwards")
    args = parser.parse_args()
    args.folder.mkdir()
    try:
        with Cluster(local.up(args.folder, NODES, "sqlite", Settings()).client_file) as client:
            {"idle": idle, "moving": moving}[args.measure](client, args.folder)
    finally:
        local.down(args.folder)
        shutil.rmtree(args.folder)


if __name__ == "__main__":
    main()
