"""Judge `hunt` on generated networks: what it misses, and what it lists on quiet days.

    python -m bench.hunt_networks college|company|offices DIR [--seeds 1,2,3] [--program HYPERSUM] [--no-home]

`bench/networks/` writes each seed's weeks into DIR, one for each network, and later runs reuse them.
`--background 5e6` adds so many packets of a backbone to each day, as one more tap.
An incident is found if one of its day's first ten findings names one of its addresses in one of its hours.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from ipaddress import ip_network
from pathlib import Path
from statistics import mean
from tempfile import TemporaryDirectory

FIRST = 10


def run(*words: object) -> bytes:
    done = subprocess.run(list(map(str, words)), capture_output=True)
    if done.returncode != 3:  # That is an empty list for a day with a caveat.
        done.check_returncode()
    return done.stdout


def names(finding: dict, incident: dict) -> bool:
    first, last = incident["hours"]
    if finding["kind"] == "quiet-tap" or not any(first <= hour <= last for hour in finding["hours"]):
        return False
    own = [ip_network(text) for text in (finding["address"], finding.get("peer")) if text]
    # A wide prefix would match by luck, so a finding may be a subnet at most, unless the incident is wider.
    return any(
        one.overlaps(other) and (one.num_addresses <= max(other.num_addresses, 256) or one.version == 6)
        for one in own
        for other in map(ip_network, incident["addresses"])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", choices=["college", "company", "offices"])
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seeds", default="1,2,3")
    parser.add_argument("--program", default="hypersum")
    parser.add_argument("--no-home", action="store_true")
    parser.add_argument("--background", default="")
    args = parser.parse_args()
    planted, found, quiet = Counter[str](), Counter[str](), []
    for seed in args.seeds.split(","):
        folder, store = args.dir / f"seed{seed}", args.dir / f"store{seed}-{args.background}"
        if not folder.exists():
            subprocess.run(
                [sys.executable, "-m", f"bench.networks.{args.network}", folder, "--seed", seed], check=True
            )
        if not store.exists():
            run(args.program, "build", folder, "--out", store)
            for day in sorted({file.name[:10] for file in folder.glob("*/*.pcap*") if args.background}):
                with TemporaryDirectory(dir=args.dir) as taps:
                    run(
                        args.program,
                        "generate",
                        taps,
                        "--day",
                        day,
                        "--packets",
                        args.background,
                        "--taps",
                        1,
                    )
                    run(args.program, "build", taps, "--out", store)
        truth = json.loads((folder / "truth.json").read_text())
        home = [] if args.no_home else ["--home", ",".join(truth["home"])]
        for day in sorted({*truth["quiet_days"], *(incident["day"] for incident in truth["incidents"])}):
            findings = json.loads(run(args.program, "hunt", day, "--json", "--store", store, *home))
            if day in truth["quiet_days"]:
                quiet.append(len(findings))
            for incident in (incident for incident in truth["incidents"] if incident["day"] == day):
                planted[incident["kind"]] += 1
                found[incident["kind"]] += any(names(finding, incident) for finding in findings[:FIRST])
    for kind, count in sorted(planted.items()):
        print(f"{kind:20} {found[kind]} of {count}")
    print(f"{'all':20} {found.total()} of {planted.total()}")
    print(f"findings on {len(quiet)} quiet days: mean {mean(quiet):.1f}, most {max(quiet)}")


if __name__ == "__main__":
    main()
