"""R35: `hunt` reports only 128 of 140 like carpets as floods, and gives no note of a cut.

Each is a /24 in a /16 of its own. The control has 60.
"""

import json

from lib import CONTROL, DAY, at, build, main, run


def case(folder):
    count = 60 if CONTROL else 140
    packets = [
        (at(DAY, h, n), "10.0.0.1", f"10.9.9.{n % 200}") for h in range(24) for n in range(1000 + 37 * h)
    ]
    packets += [
        (at(DAY, 9, (2560 * net + n) / 1000), f"30.{net}.{n // 32 % 8}.1", f"40.{net}.1.{n % 32 * 8}")
        for net in range(count)
        for n in range(2560)
    ]
    done = run("hunt", DAY, "--store", build(folder, packets), "--json")
    floods = sum(found["kind"] == "flood" for found in json.loads(done.stdout))
    return floods == count or "stand out" in done.stderr, f"{floods} of {count} carpets are floods"


main(case)
