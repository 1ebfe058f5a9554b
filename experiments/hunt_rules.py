"""Compare today's `hunt` with that of release 0.6.0, on the same lifelike site.

    python -m experiments.hunt_rules OLD_PROGRAM DIR [--packets 2e6] [--seed 0]

The old program builds nine days, of which the last has incidents. Both then hunt the last two.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

DAYS = [f"2027-01-{n:02}" for n in range(2, 11)]
NEW = [sys.executable, "-m", "hypersum"]


def run(program: list[str], *words: object) -> str:
    return subprocess.run([*program, *map(str, words)], check=True, capture_output=True, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--packets", default="2e6")
    parser.add_argument("--seed", default="0")
    options = parser.parse_args()
    store, site = options.folder / "store", ["--profile", "lifelike", "--packets", options.packets]
    for day in DAYS:
        planted = "all" if day == DAYS[-1] else "none"
        run(
            NEW,
            "generate",
            options.folder / day,
            *site,
            "--seed",
            options.seed,
            "--day",
            day,
            "--incidents",
            planted,
        )
        run([options.old], "build", options.folder / day, "--out", store)
    truth = json.loads((options.folder / DAYS[-1] / "truth.json").read_text())
    for name, program, more in (
        ("0.6.0", [options.old], []),
        ("today", NEW, ["--home", ",".join(truth["home"])]),
    ):
        quiet, found = (
            json.loads(run(program, "hunt", day, "--store", store, "--json", *more)) for day in DAYS[-2:]
        )
        first = {end for finding in found[:10] for end in (finding["address"], finding["peer"])}
        hits = [incident["kind"] for incident in truth["incidents"] if first & {*incident["addresses"]}]
        print(f"{name}: {len(quiet)} findings on a quiet day, and {len(found)} on the next", end=". ")
        print(f"Its first ten have {len(hits)} of {len(truth['incidents'])} incidents: {', '.join(hits)}")


if __name__ == "__main__":
    main()
