"""R41: when half of a day's hours with traffic have only a stray packet, the real hours are a flood.

The control leaves the strays out.
"""

import random

from lib import CONTROL, DAY, ask, at, build, main


def ordinary(day, hours):
    """3,000 packets an hour, among the same few hosts."""
    pick = random.Random(day).randrange
    return [
        (at(day, hour, n), f"10.0.0.{pick(1, 40)}", f"10.1.0.{pick(1, 20)}")
        for hour in hours
        for n in range(3000)
    ]


def case(folder):
    wrong = []
    days = {
        "a short capture": (ordinary(DAY, [9, 10]), [0, 3]),
        "a tap that died": (ordinary("2026-03-09", range(24)) + ordinary(DAY, range(8)), range(8, 24)),
    }
    for name, (packets, hours) in days.items():
        strays = [] if CONTROL else [(at(DAY, hour, 5), "10.9.9.9", "10.9.9.8") for hour in hours]
        found = ask("hunt", DAY, "--store", build(folder / name, sorted(packets + strays)))
        wrong += [
            f"{name}: {one['kind']} {one['address']}" for one in found if one["kind"] in ("flood", "change")
        ]
    return not wrong, "; ".join(wrong) or "no flood and no change"


main(case)
