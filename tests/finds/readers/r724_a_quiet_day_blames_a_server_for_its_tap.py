"""A tap that sees only a steady server is off for six hours, on a day when the other taps see a third.

In the control the other taps see as much as ever.
"""

from traffic import CONTROL, HOURS, build, day, hunt, run

SERVER = "10.0.3.1"


def case(folder):
    def taps_of(number):
        rate = 400 if number or CONTROL else 130
        taps = {
            f"office{tap}": [(h, f"10.0.{tap}.{n}", "10.0.0.5", rate) for h in HOURS for n in range(1, 11)]
            for tap in (1, 2)
        }
        hours = [hour for hour in HOURS if number or hour not in range(10, 16)]
        return taps | {"hall": [(hour, SERVER, "10.0.0.7", 2000) for hour in hours]}

    build(folder, range(-4, 1), taps_of)
    came = [(f["kind"], f["address"]) for f in hunt(folder, day(0)) if not f["recurring"]]
    return ("change", SERVER) in came, "only the quiet tap", came


run(case)
