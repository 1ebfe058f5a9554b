"""Run seeded schedules, and print each promise that one breaks.

python -m tests.simulation nodes 0 500       # seeds 0 to 499 of whole nodes
python -m tests.simulation rounds 17 --log   # replay one seed, with the nodes' logs
"""

import argparse
import asyncio
import gc
import json
import logging
import os
import re
import resource
import sys
import traceback
from collections import Counter

from tests.simulation import drafts, live, losses, restores, rounds, sets, whole_nodes
from tests.simulation.loop import running_process, simulate
from tests.simulation.plants import PLANTS

MAX_BYTES = 3 * 2**30
TIERS = {
    "rounds": rounds.run,
    "nodes": whole_nodes.run,
    "losses": losses.run,
    "restores": restores.run,
    "sets": sets.run,
    "live": live.run,
    "bundles": live.run_in_bundles,
    "batches": live.run_in_batches,
    "steps": whole_nodes.run_in_steps,
    "drains": restores.run_with_drains,
    "drafts": drafts.run,
}


class _Log(logging.Handler):
    """Collects what no fault excuses: an unexpected exception, or a count that didn't add up."""

    def __init__(self, shown):
        super().__init__()
        self.shown, self.errors = shown, []

    def emit(self, record):
        if record.levelno >= logging.ERROR:
            self.errors.append(self.format(record))
        if self.shown:
            process, now_s = running_process(), asyncio.get_running_loop().time()
            print(
                f"{now_s:.3f}", process and process.name, self.format(record), getattr(record, "fields", "")
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tier", choices=TIERS)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--log", action="store_true")
    parser.add_argument("--plant", choices=PLANTS, help="plant a bug, and stop when it is noticed")
    parser.add_argument("--complaint", default="", help="with --plant, a pattern for what counts as noticing")
    args, tally, traces = parser.parse_args(), Counter(), []
    logging.basicConfig(level=logging.INFO, handlers=[log := _Log(args.log)], format="%(message)s")
    # Collecting a killed process's tasks would run their `finally` blocks, at no fixed moment.
    gc.disable()
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_BYTES, MAX_BYTES))
    gc.freeze()
    for change in PLANTS[args.plant]() if args.plant else ():
        change.start()
    for seed in range(args.first, args.end or args.first + 1):
        try:
            judge = simulate(TIERS[args.tier](), seed)
        except Exception:
            print(f"seed {seed} breaks the simulation: {traceback.format_exc()}", flush=True)
            tally["failed"] += 1
            continue
        gc.collect()
        tally += judge.tally + Counter(schedules=1)
        traces.append(judge.trace.hexdigest())
        if broken := judge.broken + log.errors:
            print(f"seed {seed} breaks {broken[0]}", flush=True)
            tally["failed"] += 1
            log.errors.clear()
            if args.plant and re.match(args.complaint, broken[0]):
                break
    print(json.dumps({"tally": dict(sorted(tally.items())), "last trace": "".join(traces[-1:])}))
    sys.exit(bool(tally["failed"]))


if __name__ == "__main__":
    if "OPENBLAS_NUM_THREADS" not in os.environ:  # Its threads' stacks would count towards MAX_BYTES.
        os.execve(sys.executable, sys.orig_argv, os.environ | {"OPENBLAS_NUM_THREADS": "1"})
    main()
