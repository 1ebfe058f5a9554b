"""On two days in a row, 300 sources each send a new victim ten packets an hour, from 04:00 to 18:00.

An inside host begins a real beacon on the second day. In the control the flood comes only on that day.
"""

from traffic import CONTROL, ROUTINE, build, day, hunt, run

HOST = "10.5.0.1"


def case(folder):
    flood = [(h, f"60.{n // 200}.{n % 200}.1", "10.9.0.1", 10) for h in range(4, 18) for n in range(300)]
    beacon = [(hour, HOST, "198.51.100.9", 20) for hour in range(8, 16)]

    def taps_of(number):
        is_flooded = number == 1 or (number == 0 and not CONTROL)
        return {"west": ROUTINE + flood * is_flooded + beacon * (number == 1)}

    build(folder, range(-7, 2), taps_of)
    callers = [f["address"] for f in hunt(folder, day(1)) if f["kind"] == "beacon" and not f["recurring"]]
    came = f"{len(callers)} new beacons, {'with' if HOST in callers else 'without'} the real one"
    return callers != [HOST], "only the real beacon", came


run(case)
