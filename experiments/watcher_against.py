"""Compares this release's watcher with another's, such as 0.6.0's, which read dumpcap's numbers.

    python -m experiments.watcher_against OTHER_HYPERSUM

Each program runs its own cluster, alternately, and gives the seconds in which it takes a backlog with
--remove-sent, signs off a day of one writer, and sends a pipe. It also says whether it signs off a day whose
numbered files lack one. journal/writers-by-time.md has the results.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

OWN = str(Path(sys.executable).with_name("hypersum"))
DAYS = "2026-03-02", "2026-03-03", "2026-03-04", "2026-03-05"
BACKLOG_FILES = 400
PATIENCE_S = 20


def run(program: str, *words: object) -> None:
    subprocess.run([program, *map(str, words)], check=True, capture_output=True)


def seconds_until(condition: Callable[[], object], patience_s: float) -> float | None:
    began_s = time.monotonic()
    while not condition():
        if time.monotonic() - began_s > patience_s:
            return None
        time.sleep(0.01)
    return round(time.monotonic() - began_s, 2)


def measure(program: str, folder: Path, files: list[list[Path]]) -> dict[str, float | None]:
    os.environ.update(HYPERSUM_STORE=f"{folder}/c/client.toml", XDG_STATE_HOME=f"{folder}/state")
    (spool := folder / "east").mkdir()
    log, found = folder / "log", dict[str, float | None]()
    run(program, "cluster", "up", "--dir", folder / "c", "--nodes", 3, "--detach")
    for path in files[0]:
        os.link(path, spool / path.name)
    with log.open("w") as out:
        watcher = subprocess.Popen(
            [program, "send", "--watch", "--remove-sent", spool], stdout=out, stderr=out
        )
    try:
        # The file with the latest packets is kept, and so is another if its time of change is no earlier.
        found["backlog"] = seconds_until(lambda: len(list(spool.iterdir())) <= 2, 300)
        os.link(files[1][0], spool / "ring_00001_20260303000000.pcap")
        found["sign-off"] = seconds_until(lambda: f"signed off {DAYS[0]}" in log.read_text(), PATIENCE_S)
        os.link(files[1][2], spool / "ring_00003_20260303160000.pcap")
        os.link(files[2][0], spool / "ring_00004_20260304000000.pcap")
        found["with a gap"] = seconds_until(lambda: f"signed off {DAYS[1]}" in log.read_text(), PATIENCE_S)
        began_s = time.monotonic()
        pipeline = 'cat "$1" | "$0" send - --tap west'
        run("sh", "-c", pipeline, program, files[3][0])
        found["pipe"] = round(time.monotonic() - began_s, 2)
    finally:
        watcher.terminate()
        watcher.wait()
        run(program, "cluster", "down", "--dir", folder / "c")
    return found


def main(other: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        root, files = Path(name), []
        sizes = (BACKLOG_FILES, 10_000), (3, 10_000), (3, 10_000), (1, 3_000_000)
        for day, (count, packets) in zip(DAYS, sizes, strict=True):
            options = "--taps", 1, "--day", day, "--compression", "none", "--file-packets", packets
            run(OWN, "generate", root / day, "--packets", count * packets, *options)
            files.append(sorted((root / day).glob("*/*.pcap")))
        for program in [other, OWN] * 3:
            with tempfile.TemporaryDirectory(dir=root) as folder:
                print(program, measure(program, Path(folder), files), flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
