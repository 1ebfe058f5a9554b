"""R122: a JSON object of 4,000 names and addresses takes minutes to read. `--control`: a JSON array."""

import json
import subprocess

from lib import CONTROL, DAY, at, build, main, run

LIMIT_S = 30


def case(folder):
    hosts = {f"web{n}": f"10.{n // 200}.7.{n % 200 + 3}" for n in range(4000)}
    store = build(folder, [(at(DAY), hosts["web9"], "192.0.2.1")])
    (listed := folder / "hosts.json").write_text(json.dumps([*hosts.values()] if CONTROL else hosts))
    try:
        run("query", DAY, "--store", store, "--src", f"@{listed}", timeout=LIMIT_S)
    except subprocess.TimeoutExpired:
        return False, f"a list of {len(hosts)} addresses was not read in {LIMIT_S} s"
    return True, "the list was read"


main(case)
