"""Scores `hunt` on the two networks of bench/unseen, through the command alone.

    python -m bench.hunt_unseen write DIR    # about 1.3 GB of captures, and what was planted
    python -m bench.hunt_unseen score DIR [--hypersum PROGRAM] [--store NAME] [-- OPTIONS OF HUNT]

`score` builds the days that the store lacks. It prints each incident's rank, and each quiet day's findings.
"""

import argparse
import dataclasses
import datetime
import ipaddress
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np

from bench.unseen.sites import DAYS, Campus, Hosting, Site
from bench.unseen.wire import write_pcap

SITES: dict[str, type[Site]] = {"campus": Campus, "hosting": Hosting}
FIRST = datetime.datetime(2026, 11, 2, tzinfo=datetime.UTC)


def write(folder: Path, site: Site) -> None:
    truth: dict[str, list[dict[str, Any]]] = {}
    for number in range(DAYS):
        midnight = FIRST + datetime.timedelta(number)
        day = str(midnight.date())
        packets, incidents = site.day(number)
        seen = {name: packets[sees(packets)] for name, sees in site.taps.items()}
        for name, part in seen.items():
            write_pcap(folder / day / name / f"{day}.pcap.zst", int(midnight.timestamp()), part)
        truth[day] = [
            dataclasses.asdict(incident)
            | {"host": str(ipaddress.IPv4Address(incident.host))}
            | {
                "taps": {
                    name: n for name, part in seen.items() if (n := int(np.sum(part["incident"] == mark)))
                }
            }
            for mark, incident in enumerate(incidents, 1)
        ]
        print(folder.name, day, sum(map(len, seen.values())), "packets", flush=True)
    (folder / "truth.json").write_text(json.dumps(truth, indent=1))


def matches(finding: dict[str, Any], incident: dict[str, Any]) -> bool:
    hours = range(
        int(incident["start"] // 3600), int((incident["start"] + incident["seconds"] - 1) // 3600) + 1
    )
    names_it = incident["host"] in (finding["address"], finding.get("peer"))
    return (
        names_it and finding["kind"] in incident["kinds"] and any(hour in hours for hour in finding["hours"])
    )


def score(folder: Path, home: str, program: str, store: Path, options: list[str]) -> None:
    truth = json.loads((folder / "truth.json").read_text())
    found, directed, planted, quiet = 0, 0, 0, []
    for number, (day, incidents) in enumerate(truth.items()):
        if not (built := store.with_name(f"{store.name}.{day}.built")).exists():
            # The taps share a clock, so one that sees only what others do would pass for a copy.
            build = [program, "build", str(folder / day), "--out", str(store), "--separate"]
            subprocess.run(build, check=True, capture_output=True)
            built.touch()
        if number < 7:
            continue
        command = [program, "hunt", day, "--store", str(store), "--home", home, "--json", *options]
        answer = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
        store.with_name(f"{store.name}.{day}.json").write_bytes(answer)
        findings = json.loads(answer)
        print(folder.name, day, len(findings), "findings")
        for incident in incidents:
            rank, finding = next(((n, f) for n, f in enumerate(findings, 1) if matches(f, incident)), (0, {}))
            planted += 1
            found += 0 < rank <= 10
            directed += 0 < rank <= 10 and incident["direction"] in (None, finding.get("direction"))
            print(
                f"  {incident['name']}: " + (f"rank {rank}, {finding.get('direction')}" if rank else "MISSED")
            )
        for finding in [f for f in findings if not any(matches(f, i) for i in incidents)][:10]:
            print(f"    other: {finding['kind']} {finding['address']} {finding['why']}")
        if not incidents:
            quiet.append(len(findings))
    print(f"{folder.name}: {found} of {planted} in the first ten, {directed} directed; quiet days {quiet}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["write", "score"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("options", nargs="*")
    parser.add_argument("--site", choices=SITES, action="append")
    parser.add_argument("--hypersum", default=str(Path(sys.executable).with_name("hypersum")))
    parser.add_argument("--store", default="store")
    args = parser.parse_intermixed_args()
    for name in args.site or SITES:
        if args.step == "write":
            write(args.folder / name, SITES[name]())
        else:
            score(
                args.folder / name,
                SITES[name].home,
                args.hypersum,
                args.folder / name / args.store,
                args.options,
            )


if __name__ == "__main__":
    main()
