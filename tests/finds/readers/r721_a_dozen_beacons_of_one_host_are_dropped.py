"""A busy inside host begins a dozen beacons at 20:00, and the next day has 24 hours of each.

No day has a flood or a rise of that host. In the control it begins ten.
"""

from traffic import CONTROL, HOURS, ROUTINE, build, day, hunt, run

HOST = "10.0.7.1"
PEERS = [f"{20 + number}.1.1.1" for number in range(10 if CONTROL else 12)]


def case(folder):
    def taps_of(number):
        work = [(hour, HOST, "10.0.0.6", 3000) for hour in HOURS]
        calls = [(hour, HOST, peer, 180) for hour in HOURS for peer in PEERS if 24 * number + hour >= 20]
        return {"west": ROUTINE + work + calls}

    build(folder, range(-4, 3), taps_of)
    news = [f for f in hunt(folder, f"{day(0)}..{day(2)}") if f["address"] == HOST and not f["recurring"]]
    return not news, "findings that name the host", f"{len(news)} in three days"


run(case)
