"""A flood lasts from Tuesday 10:00 to Wednesday 14:00, but pauses for Tuesday's hour 23.

In the control it pauses for hour 22.
"""

from traffic import CONTROL, ROUTINE, build, day, hunt, run

VICTIM = "10.9.0.1"


def case(folder):
    hours = set(range(10, 38)) - {22 if CONTROL else 23}

    def taps_of(number):
        own = [hour for hour in hours if hour // 24 == number]
        return {"west": ROUTINE + [(h % 24, f"60.{h}.{n}.1", VICTIM, 2) for h in own for n in range(250)]}

    build(folder, range(-7, 2), taps_of)
    came = [(f["kind"], f["since"], f["recurring"]) for f in hunt(folder, day(1)) if f["address"] == VICTIM]
    return came != [("flood", day(0), False)], f"a flood since {day(0)}", came


run(case)
