"""A server behind the tap west sends 2,000 packets an hour, and none from 10:00 to 16:00.

The tap lab sees 150 an hour of other hosts, and is quiet from 09:00 to 14:00. In the control it isn't.
"""

from traffic import CONTROL, HOURS, ROUTINE, build, day, hunt, run

SERVER = "10.2.0.1"


def case(folder):
    def taps_of(number):
        sent = [(h, SERVER, "10.0.0.6", 2000) for h in HOURS if number or not 10 <= h < 16]
        others = [(h, "10.3.0.1", "10.0.0.7", 5000) for h in HOURS]
        lab = [(h, "10.7.0.1", "10.7.0.2", 150) for h in HOURS if CONTROL or number or not 9 <= h < 14]
        return {"west": ROUTINE + sent + others, "lab": lab}

    build(folder, range(-5, 1), taps_of)
    came = [(found["kind"], found["address"]) for found in hunt(folder, day(0)) if not found["recurring"]]
    return ("change", SERVER) not in came, f"the silence of {SERVER}", came


run(case)
