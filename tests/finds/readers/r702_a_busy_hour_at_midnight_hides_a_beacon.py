"""A new link has 20 packets in each hour from 19:00 to 05:00, but 420 in hour 23.

In the control the busy hour is 22.
"""

from traffic import CONTROL, ROUTINE, build, day, hunt, run


def case(folder):
    calls = {hour: 420 if hour == (22 if CONTROL else 23) else 20 for hour in range(19, 29)}

    def taps_of(number):
        own = [(h % 24, "10.5.0.1", "198.51.100.9", n) for h, n in calls.items() if h // 24 == number]
        return {"west": ROUTINE + own}

    build(folder, range(-7, 2), taps_of)
    came = [found["kind"] for found in hunt(folder, f"{day(0)}..{day(1)}") if found["address"] == "10.5.0.1"]
    return came != ["beacon"], "one beacon", came


run(case)
