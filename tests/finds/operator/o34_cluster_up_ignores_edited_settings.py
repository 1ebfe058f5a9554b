"""O34: `cluster up` ignores a setting that was changed in cluster.toml, and captures expire.

A running cluster keeps captures for 15 s. That is raised to a day in its cluster.toml. `cluster up` is then
run, and again with --set of the same value. With --control the file isn't edited, so --set makes the
change.
"""

import json
import os
import subprocess

from lib import CONTROL, Captures, Trouble, main, program, say, until

DAY = "2026-03-02"


def case(root):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])  # One process for each node.
    folder = root / "cluster"

    def run(*words, store=True):
        words = [*words, *(["--store", folder / "client.toml"] if store else ["--dir", folder])]
        return subprocess.run(
            [program("HYPERSUM"), *map(str, words)], capture_output=True, text=True, timeout=150
        )

    def must(*words, **options):
        if (done := run(*words, **options)).returncode:
            raise Trouble(done.stderr)
        return done.stdout

    def up(*settings):
        must("cluster", "up", "--detach", *(word for one in settings for word in ("--set", one)), store=False)

    def kept():
        return json.loads(must("delete", DAY, "--dry-run", "--json"))["captures"]

    try:
        up("keep_captures_s=15", "audit_every_s=1")
        if not CONTROL:
            config = folder / "cluster.toml"
            config.write_text(config.read_text().replace("keep_captures_s = 15", "keep_captures_s = 86400"))
            up()
        up("keep_captures_s=86400")
        say("cluster.toml:", *(folder / "cluster.toml").read_text().partition("[settings]")[2].split())
        must("send", *Captures(root / "in").many(DAY, 5))
        must("publish", DAY)
        until(lambda: not kept(), 25, every=2)
        health = run("health")
        return (
            kept() < 5,
            f"expected 5 captures kept for a day; {kept()} are, and `health` says {health.stdout.strip()}",
        )
    finally:
        run("cluster", "down", store=False)


main(case)
