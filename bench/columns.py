"""Times questions about bytes, services and taps in a folder, in turn with an earlier release.

    python -m bench.columns --before PATH/TO/hypersum --packets 2e7

Each release builds its own folder from the same captures. A question that both can answer must get the same
answer from both, less the fields that only one has. Times are wall seconds, and then those of all cores.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

DAY = "2027-01-04"
NOW = [sys.executable, "-m", "hypersum"]
QUESTIONS = [
    "top --by fan-out",
    "stats",
    "stats --each hour",
    "stats --exclude {host}",
    "top --by src-bytes",
    "top --by link-bytes --hour 14",
    "top --by fan-out --service udp/53",
    "host {host}",
    "query --src {host} --bytes",
    "query --bytes --min-packets 1000",
    "drill --by service -n 5",
    "top --by fan-out --tap tap01",
    "stats --tap tap01 --each hour",
    "top --by src-opens",
    "top --by dst-bytes --service tcp/443 --tap tap01 --hour 14",
    "drill --by tap,hour --sort opens -n 5",
    "minutes --sort bytes -n 5",
    "minutes --dst {host} --by tap",
]


def timed(words: list[str]) -> tuple[float, float, object]:
    """Return a command's seconds, its seconds of CPU, and its JSON, which is None if it fails."""
    used, began = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), time.monotonic()
    done = subprocess.run([*words, "--json"], capture_output=True)
    took, cpu = time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used
    return took, cpu, None if done.returncode else json.loads(done.stdout)


def agrees(before: object, now: object) -> bool:
    """Whether an answer has all that the earlier release's had."""
    if isinstance(before, dict) and isinstance(now, dict):
        return all(agrees(before[name], now.get(name)) for name in before.keys() - {"caveats"})
    if isinstance(before, list) and isinstance(now, list):
        return len(before) == len(now) and all(map(agrees, before, now))
    return before is None or before == now


def compare(before: str, folder: Path, rounds: int) -> bool:
    """Print a line for each question, and return whether all answers agree."""
    sides = [([before], folder / "old"), (NOW, folder / "new")]
    ranked = timed([*NOW, "top", DAY, "--by", "dst-packets", "--store", str(folder / "new")])[2]
    assert isinstance(ranked, list)
    are_same = True
    for question in QUESTIONS:
        words = [*question.format(host=ranked[0]["address"]).split(), DAY]
        runs = [[timed([*exe, *words, "--store", str(store)]) for exe, store in sides] for _ in range(rounds)]
        is_same = all(now[2] is not None and agrees(old[2], now[2]) for old, now in runs)
        shown = (
            "refused".ljust(17)
            if own[0][2] is None
            else f"{min(own)[0]:5.2f}-{max(own)[0]:4.2f} ({min(run[1] for run in own):4.2f})"
            for own in zip(*runs, strict=True)
        )
        print(f"{question:60}", *shown, "" if is_same else "DIFFERS", sep="  ", flush=True)
        are_same &= is_same
    return are_same


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--before", required=True, help="The earlier release's command.")
    parser.add_argument("--packets", default="2e7")
    parser.add_argument("--profile", default="backbone")
    parser.add_argument("--seed", default="11")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        captures, made = f"{name}/captures", ["--packets", options.packets, "--profile", options.profile]
        subprocess.run([*NOW, "generate", captures, "--day", DAY, "--seed", options.seed, *made], check=True)
        for exe, store in ([options.before], "old"), (NOW, "new"):
            subprocess.run([*exe, "build", captures, "--out", f"{name}/{store}"], check=True)
        sys.exit(not compare(options.before, Path(name), options.rounds))


if __name__ == "__main__":
    main()
