"""The long fault checks. Run `python -m tests.faults --help` from the repository's root."""

import argparse
import os
import subprocess
import sys
import warnings
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from itertools import repeat
from math import inf
from pathlib import Path

from tests.faults import plants, runs
from tests.faults.episodes import Episodes
from tests.faults.history import History
from tests.faults.judge import judge
from tests.faults.load import Shape
from tests.faults.machines import first_traceback
from tests.faults.planted import PLANTS
from tests.faults.readers import CAVEAT
from tests.faults.report import summary
from tests.faults.table_plants import TABLE_PLANTS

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
        runs.fleet,
        runs.spools,
        runs.stormy_spools,
        runs.dark_spools,
        runs.restored_spools,
        runs.shelves,
    )
}
# The shell is the namespace's first process: it reaps orphans, and takes them all with it.
ISOLATE = [
    *("setpriv", "--pdeathsig", "KILL"),
    *("unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"),
    *("bash", "-c", '"$@"; exit', "-"),
]
SHOWN = 12
FALSEHOODS = {one.__name__: one for one in (*plants.PLANTS, *plants.WATCHED_PLANTS)} | TABLE_PLANTS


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
    clients.add_argument(
        "--archive",
        help="add watchers, retractions and days that expire into this archive, which the nodes must reach; "
        "the cluster needs keep_days = 1",
    )
    clients.add_argument("--fleet", action="store_true", help="add 80 live taps, whose appends go in batches")
    for mode in (local, one, clients, peak):
        mode.add_argument("--out", type=Path, required=True, help="a new folder")
        mode.add_argument("--seed", type=int, default=1)
    again = modes.add_parser("judge", help="judge histories again")
    again.add_argument("folders", type=Path, nargs="+")
    falsify = modes.add_parser("falsify", help="plant errors in sound histories, which the judge must find")
    falsify.add_argument("folders", type=Path, nargs="+", help="each error goes in the first that allows it")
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


def try_falsehood(name, folders):
    for folder in folders:
        history = History(folder)
        with suppress(LookupError, StopIteration):  # This history has nothing of that kind.
            promise = FALSEHOODS[name](history)
            break
    else:
        return "NOT PLANTED"
    return "caught" if promise in {violation.promise for violation in judge(history)} else "MISSED"


def falsify(folders):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        if any(pool.map(judge_folder, folders)):
            sys.exit("Errors can be planted only in histories that have no violation")
        outcomes = list(pool.map(try_falsehood, FALSEHOODS, repeat(folders)))
    for name, outcome in zip(FALSEHOODS, outcomes, strict=True):
        print(f"{outcome}: {name}")
    print(f"{outcomes.count('caught')} of {len(outcomes)} were caught")
    return set(outcomes) != {"caught"}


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
        limits, others = (options.seconds, shape, options.max_gap_s), (options.archive, options.fleet)
        runs.clients(options.store, options.out, options.seed, *limits, *others)
        return verdict([options.out], options.logs)
    if options.mode == "peak":
        runs.peak(options.store, options.out, options.days, options.seconds)
        return verdict([options.out], options.logs)
    if options.mode == "falsify":
        return falsify(options.folders)
    return verdict(options.folders, options.logs)


if __name__ == "__main__":
    sys.exit(main())
