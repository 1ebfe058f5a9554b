"""Times questions over days of which most are only in the archive, and what `archive` costs its client.

    python -m bench.old_days DIR --archive s3://BUCKET/PREFIX --days 90 --packets 5e5

Each question is asked while all days are in the cluster, and again once the oldest have expired. Every
answer must be the same. The nodes are started again before each pass, so that they remember nothing.
"""

import argparse
import resource
import shutil
import subprocess
import sys
import time
from datetime import date, timedelta
from pathlib import Path

from hypersum.deploy import local
from hypersum.protocol.config import Settings

LOCAL_DAYS, RUNS = 3, 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--archive", required=True)
    parser.add_argument("--days", type=int, default=90)
    parser.add_argument("--packets", type=float, default=5e5, help="In each day.")
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    folder, today = options.folder, date.today()
    days = [str(today - timedelta(back)) for back in range(options.days, 0, -1)]
    store = local.up(home := folder / "cluster", options.nodes, "sqlite", Settings(keep_days=LOCAL_DAYS))

    def run(*words: object) -> bytes:
        line = [sys.executable, "-m", "hypersum", "--store", store.client_file, *words]
        return subprocess.run(list(map(str, line)), check=True, stdout=subprocess.PIPE).stdout

    def ask_all(title: str) -> list[bytes]:
        for _ in range(RUNS):
            local.down(home)
            local.up(home)
            answers, times = [], []
            for words in questions:
                began_s = time.monotonic()
                answers.append(run(*words, "--json"))
                times.append(f"{words[0]} {time.monotonic() - began_s:.1f} s")
            print(title, *times, sep="; ", flush=True)
        return answers

    try:
        for day in days:
            run("generate", taps := folder / "taps", "--day", day, "--packets", options.packets, "--taps", 2)
            run("send", taps)
            run("publish", day)
            run("stats", day, "--bytes")
            run("delete", day, "--captures")
            shutil.rmtree(taps)
        month, listed = f"{days[-min(30, len(days))]}..{days[-1]}", folder / "addresses"
        top = run("top", days[0], "-n", 5000).decode().splitlines()[1:]
        listed.write_text("".join(f"{line.split()[0]}\n" for line in top))
        questions = [
            ("top", month),
            ("stats", month),
            ("seen", f"{days[0]}..{days[-1]}", "--either", f"@{listed}"),
        ]
        expected = ask_all("in the cluster")
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        lines = run("archive", "all", "--to", options.archive, "--expire-here").decode().splitlines()
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(before[:2])
        expired = sum("expired" in line for line in lines)
        print(f"archive: {cpu_s:.1f} s of CPU; {expired} days expired; {lines[0]}")
        if ask_all("in the archive") != expected:
            sys.exit("an answer has changed")
    finally:
        local.down(home)


if __name__ == "__main__":
    main()
