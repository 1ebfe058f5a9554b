"""R33: `taps --hour 9` gives the whole day's packets, in the table's total and in JSON.

The tap has 10 packets in hour 9, and 30 in hour 10. In the control it has none in hour 10.
"""

from lib import CONTROL, DAY, ask, at, build, main


def case(folder):
    hours = [9] * 10 + [10] * (0 if CONTROL else 30)
    store = build(folder, [(at(DAY, hour, n), "10.0.0.1", "10.9.9.9") for n, hour in enumerate(hours)])
    (tap,) = ask("taps", DAY, "--store", store, "--hour", 9)
    return tap["packets"] == 10, f"hour 9 has 10 packets, and `taps --hour 9` gives {tap['packets']}"


main(case)
