"""Restarts a real tcpdump with an overlap while several cores send, and counts its files with `build`.

    unshare -n sh -c 'ip link set lo up; python -m experiments.restarted_tcpdumps record FOLDER RUNS'
    python -m experiments.restarted_tcpdumps count FOLDER

Each packet is numbered, so the right count is that of the distinct frames. See journal/overlapping-files.md.
"""

import multiprocessing
import random
import re
import socket
import struct
import subprocess
import sys
import tempfile
import time
from itertools import count
from pathlib import Path


def send(sender: int, pause_s: float, burst: int) -> None:
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(("127.0.0.1", 0))
    for number in count():
        own.sendto(struct.pack("<2Q", sender, number), own.getsockname())
        if not number % burst:
            time.sleep(pause_s - time.time() % pause_s)  # All senders wake together.


def record(folder: Path, rng: random.Random) -> None:
    pace = rng.choice([(0.2, 1), (0.02, 1), (0.001, 1), (0.001, 3), (0.01, 30), (0.001, 20)])
    senders = [multiprocessing.Process(target=send, args=(n, *pace)) for n in range(rng.choice([1, 3, 6]))]
    for sender in senders:
        sender.start()
    folder.mkdir(parents=True)
    writers = []
    for name in rng.sample("abc", 3):  # `build` takes them in any order.
        command = ["tcpdump", "-i", "lo", "-Z", "root", "-s", "200", "-w", f"{folder}/{name}.pcap"]
        command += rng.choice([["--immediate-mode"], ["--immediate-mode", "-B", "65536"]])
        writers.append(new := subprocess.Popen(command, stderr=subprocess.PIPE))
        assert new.stderr and b"listening" in new.stderr.readline()
        time.sleep(rng.choice([0.01, 0.1, 0.5, 1.5]))
        for old in writers[:-1]:
            old.terminate()
        time.sleep(0.5)
    for process in *writers, *senders:
        process.terminate()
    for writer in writers:
        writer.communicate()


def frames(path: Path) -> list[bytes]:
    data, at, found = path.read_bytes(), 24, []
    while at < len(data):
        size = int.from_bytes(data[at + 8 : at + 12], "little")
        found.append(data[at + 16 : (at := at + 16 + size)])
    return found


def judge(folder: Path) -> str:
    written = [frame for path in folder.iterdir() for frame in frames(path)]
    with tempfile.TemporaryDirectory() as store:
        command = [sys.executable, "-m", "hypersum"]
        built = subprocess.run([*command, "build", folder, "--out", store], capture_output=True, check=False)
        days = subprocess.run(
            [*command, "days", "--json", "--store", store], capture_output=True, check=False
        )
    excess = sum(map(int, re.findall(rb'"packets": ?(\d+)', days.stdout))) - len(set(written))
    outcome = "refused" if built.returncode else f"wrong by {excess:+}" if excess else "right"
    return f"{folder.name}: {len(set(written))} packets, {len(written) - len(set(written))} common: {outcome}"


if __name__ == "__main__":
    top = Path(sys.argv[2])
    if sys.argv[1] == "record":
        for run in range(int(sys.argv[3])):
            record(top / f"run{run}", random.Random(f"{top.name}{run}"))
    else:
        print(*map(judge, sorted(top.iterdir())), sep="\n")
