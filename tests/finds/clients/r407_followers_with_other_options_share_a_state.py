"""R407: two `hunt --follow` that differ in `--home` share one state file, so the second can't start.

In the control, they differ in `--baseline`.
"""

import os
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, built, need, run, until


def case(folder):
    store = built(folder, [(second, "10.1.0.1", "203.0.113.9") for second in range(100)])

    def follow(name, *options):
        """Return whether it reports the contact, and its last message."""
        out, said = folder / f"{name}.jsonl", folder / f"{name}.log"
        words = [HYPERSUM, "hunt", DAY, "--follow", "--watch", "203.0.113.9", "--store", store, *options]
        with out.open("w") as lines, said.open("w") as notes:
            environment = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
            process = subprocess.Popen(words, stdout=lines, stderr=notes, env=environment)
        CLEANUP.callback(process.kill)
        until(lambda: out.read_text() or process.poll() is not None, 30, 0.1)
        return "contact" in out.read_text(), said.read_text().splitlines()[-1:]

    need(follow("campus", "--home", "10.1.0.0/16")[0], "the first follower reported nothing")
    options = ("--home", "10.1.0.0/16", "--baseline", "3d") if CONTROL else ("--home", "10.0.0.0/8", "--all")
    has_reported, message = follow("site", *options)
    return not has_reported, "the contact from both", "both" if has_reported else message


run(case)
