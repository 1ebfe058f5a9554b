"""R29: `drill --from 09:01-09:02` and `--to 09:02.5` are taken for other times, with no note.

A packet comes each second from 09:00 to 09:05. The control writes the same times in the documented way.
"""

import json

from lib import CONTROL, DAY, at, build, is_refusal, main, run

# What is typed, the same in the documented way, and the packets.
CASES = [
    ("--from 09:01-09:02", "--from 09:01 --to 09:02", 60),
    ("--to 09:02.5", "--to 09:02:30", 150),
]


def case(folder):
    store, wrong = build(folder, [(at(DAY, 9, n), "10.0.0.1", "10.9.9.9") for n in range(300)]), []
    for typed, usual, expected in CASES:
        words = (usual if CONTROL else typed).split()
        done = run("drill", DAY, "--store", store, "--by", "src", "--json", *words, check=False)
        if not is_refusal(done) and (got := sum(r["packets"] for r in json.loads(done.stdout))) != expected:
            wrong.append(f"{typed} gives {got} packets for {expected}")
    return not wrong, "; ".join(wrong) or "both are right, or refused"


main(case)
