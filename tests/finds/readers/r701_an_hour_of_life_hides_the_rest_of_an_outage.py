"""A server is silent from Tuesday 20:00 to Thursday 12:00, but is up for Wednesday's hour 12.

In the control it stays down in that hour too.
"""

from traffic import CONTROL, HOURS, ROUTINE, build, day, hunt, run

SERVER = "10.2.0.1"


def case(folder):
    down = set(range(20, 60)) - (set() if CONTROL else {36})

    def taps_of(number):
        sent = [(hour, SERVER, "10.0.0.6", 500) for hour in HOURS if 24 * number + hour not in down]
        return {"west": ROUTINE + sent}

    build(folder, range(-7, 3), taps_of)
    came = [found["hours"] for found in hunt(folder, day(2)) if found["address"] == SERVER]
    return came != [[*range(12)]], "Thursday's silence in hours 0 to 11", came


run(case)
