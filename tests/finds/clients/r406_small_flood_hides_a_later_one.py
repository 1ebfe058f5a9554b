"""R406: a host's small flood at night hides a far larger one in the afternoon, even from `--hour`.

In the control, the night is quiet.
"""

import json

from common import CONTROL, built, ok, run

DAYS = "2027-01-04", "2027-01-05", "2027-01-06", "2027-01-07"
VICTIM = "10.0.0.80"


def case(folder):
    routine = [(20 * at, f"10.0.1.{at % 20 + 1}", f"10.0.0.{80 + at % 3}") for at in range(4320)]
    night = [(3 * 3600 + at, f"{20 + at % 70}.{at // 70}.3.4", VICTIM) for at in range(300)]
    afternoon = [(15 * 3600 + at % 3600, f"{130 + at % 60}.7.7.7", VICTIM) for at in range(90_000)]
    for day in DAYS[:-1]:
        built(folder, routine, day)
    store = built(folder, routine + afternoon + ([] if CONTROL else night), DAYS[-1])
    question = "hunt", DAYS[-1], "--home", "10.0.0.0/8", "--all", "--json", "--store", store
    whole, hour = (
        [
            (one["kind"], one["address"], one["hours"], one["value"])
            for one in json.loads(ok(*question, *more))
        ]
        for more in ((), ("--hour", 15))
    )
    return (
        not any(address == VICTIM for _, address, _, _ in hour),
        "a finding for the host that got 90,000 packets in hour 15, where it usually gets 60",
        f"{whole[:1]} for the day, and {hour[:1]} for that hour",
    )


run(case)
