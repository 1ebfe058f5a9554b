"""A tap was off for one hour six days ago. Today a server behind it sends nothing for ten hours.

In the control the tap was never off.
"""

from traffic import CONTROL, HOURS, build, day, hunt, run

SERVER = "10.3.1.1"


def case(folder):
    def taps_of(number):
        taps = {
            f"tap{tap}": [(h, f"10.{tap}.1.{n}", f"10.{tap}.0.5", 600) for h in HOURS for n in range(1, 6)]
            for tap in (1, 2, 3)
        }
        if number == -5 and not CONTROL:
            taps["tap3"] = [link for link in taps["tap3"] if link[0] != 3]
        if number == 1:
            taps["tap3"] = [
                link for link in taps["tap3"] if link[1] != SERVER or link[0] not in range(10, 20)
            ]
        return taps

    build(folder, range(-6, 2), taps_of)
    came = [f["why"] for f in hunt(folder, day(1)) if f["address"] == SERVER and f["kind"] == "change"]
    return not came, "the server's outage", came or "no such finding"


run(case)
