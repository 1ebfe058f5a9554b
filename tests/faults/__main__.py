"""The long fault checks. Run `python -m tests.faults --help` from the repository's root."""

import argparse
import os
import subprocess
import sys
import warnings
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from math import inf
from pathlib import Path

from tests.faults import runs
from tests.faults.episodes import Episodes
from tests.faults.history import History
from tests.faults.judge import judge
from tests.faults.load import Shape
from tests.faults.machines import first_traceback
from tests.faults.planted import PLANTS
from tests.faults.readers import CAVEAT
from tests.faults.report import summary

SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        runs.mixed,
        runs.power,
        runs.flaky,
        runs.growth,
        runs.beyond,
        runs.losses,
        runs.catalog,
        runs.restores,
        runs.emptied,
        runs.lagging,
        runs.five,
        runs.stripes,
        runs.backlogs,
        runs.upkeep,
        runs.analysts,
        runs.rounds,
        runs.recoveries,
        runs.lopsided,
        runs.small,
        runs.tearing,
        runs.sqlite,
        runs.migration,
        runs.enlarging,
        runs.site,
        runs.crowds,
        runs.flapping,
        runs.storms,
        runs.stormy_site,
    )
}
# The shell is the namespace's first process: it reaps orphans, and takes them all with it.
ISOLATE = [
    *("setpriv", "--pdeathsig", "KILL"),
    *("unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"),
    *("bash", "-c", '"$@"; exit', "-"),
]
SHOWN = 12


def parse():
    parser = argparse.ArgumentParser(prog="python -m tests.faults")
    modes = parser.add_subparsers(dest="mode", required=True)
    local = modes.add_parser(
        "local",
        help="break local clusters; needs root, nft, strace and libfaketime, and for `site` tinyproxy",
    )
    local.add_argument("--clusters", type=int, default=1, help="each has the next seed, and its own folder")
    local.add_argument("--parallel", type=int, default=4)
    one = modes.add_parser("one")
    for mode in (local, one):
        mode.add_argument("--scenario", choices=SCENARIOS, default="mixed")
        mode.add_argument("--count", type=int, default=100, help="faults or rounds, for each cluster")
        mode.add_argument(
            "--seconds", type=float, default=inf, help="draw no more random faults after this long"
        )
        mode.add_argument(
            "--plant", choices=PLANTS, help="a bug for the nodes, in `recoveries` or a later one"
        )
    clients = modes.add_parser("clients", help="load a cluster while something else breaks and mends it")
    peak = modes.add_parser("peak", help="the same, as one tap that sends generated days flat out")
    peak.add_argument("days", type=Path, nargs="+", help="folders of `hypersum generate`, for recent days")
    for mode in (clients, peak):
        mode.add_argument("--store", type=Path, required=True, help="a client file with an admin token")
        mode.add_argument("--seconds", type=float, default=120, help="Ctrl-C ends `clients` sooner")
    clients.add_argument(
        "--max-gap-s",
        type=float,
        default=60,
        help="fail after this long with no new capture, version or read",
    )
    clients.add_argument("--files-per-s", type=float, default=Shape.files_per_s)
    for mode in (local, one, clients, peak):
        mode.add_argument("--out", type=Path, required=True, help="a new folder")
        mode.add_argument("--seed", type=int, default=1)
    again = modes.add_parser("judge", help="judge histories again")
    again.add_argument("folders", type=Path, nargs="+")
    for mode in (clients, peak, again):
        mode.add_argument("--logs", type=Path, nargs="+", default=[], help="the nodes' logs, read at the end")
    return parser.parse_args()


def isolated_run(options, seed):
    folder = options.out / f"{options.scenario}-{seed}"
    command = [sys.executable, "-m", "tests.faults", "one", "--out", folder, "--seed", seed]
    command += ["--seconds", options.seconds]
    command += ["--plant", options.plant] if options.plant else []
    subprocess.run(
        [*ISOLATE, *map(str, [*command, "--scenario", options.scenario, "--count", options.count])]
    )
    return folder


def judge_folder(folder):
    return judge(History(folder))


def verdict(folders, logs=()):
    with ProcessPoolExecutor(min(len(folders), os.cpu_count())) as pool:
        verdicts = list(pool.map(judge_folder, folders))
    broken = sum(map(len, verdicts))
    for folder, violations in zip(folders, verdicts, strict=True):
        print(f"{folder}: {len(violations)} violations")
        for violation in violations[:SHOWN]:
            print(f"  {violation.promise} at {violation.at_s:.1f} s: {violation.text[:900]}")
    for log in logs:
        if problem := first_traceback(log):
            broken += 1
            print(f"  errors: {log} has {problem}")
    print(summary(map(History, folders)))
    if not logs and not all(History(folder).of("paths") for folder in folders):
        print("UNCHECKED: the nodes' logs were not read. Give them with --logs, here or to `judge`")
    print(f"FAILED: {broken} violations" if broken else "PASSED: no promise was broken")
    return bool(broken)


def main():
    options = parse()
    warnings.filterwarnings("ignore", CAVEAT)
    if options.mode == "one":
        if os.getppid() != 1:
            sys.exit("`one` changes mounts and the firewall, so only `local` may start it, in namespaces")
        Episodes.last_draw_s = options.seconds
        planted = {"plant": options.plant} if options.plant else {}
        violations = SCENARIOS[options.scenario](
            options.out.resolve(), options.seed, options.count, isolated=True, **planted
        )
        print(f"{options.out} has ended with {len(violations)} violations", file=sys.stderr)
        return bool(violations)
    if options.mode == "local":
        with ThreadPoolExecutor(options.parallel) as pool:
            seeds = range(options.seed, options.seed + options.clusters)
            return verdict(list(pool.map(lambda seed: isolated_run(options, seed), seeds)))
    if options.mode == "clients":
        shape = Shape(files_per_s=options.files_per_s)
        runs.clients(options.store, options.out, options.seed, options.seconds, shape, options.max_gap_s)
        return verdict([options.out], options.logs)
    if options.mode == "peak":
        runs.peak(options.store, options.out, options.days, options.seconds)
        return verdict([options.out], options.logs)
    return verdict(options.folders, options.logs)


if __name__ == "__main__":
    sys.exit(main())
