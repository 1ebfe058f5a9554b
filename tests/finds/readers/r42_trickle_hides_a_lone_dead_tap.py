"""R42: the only tap falls from 3,000 packets an hour to 40, and `hunt` says nothing.

In the control it falls to 20.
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
    packets = ordinary("2026-03-09", range(24)) + ordinary(DAY, range(14))
    count = 20 if CONTROL else 40
    packets += [(at(DAY, hour, n), "10.0.0.1", "10.0.0.255") for hour in range(14, 24) for n in range(count)]
    kinds = [one["kind"] for one in ask("hunt", DAY, "--store", build(folder, packets))]
    return "quiet-tap" in kinds, f"with {count} packets an hour for 3,000, the findings are {kinds}"


main(case)
