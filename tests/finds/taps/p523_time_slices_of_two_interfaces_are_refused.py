"""dumpcap writes two interfaces' packets in turns of 250 ms, so its file isn't in order of time.

It is cut into two time slices that have 100 ms in common. In the control, it is sorted first.
"""

from common import CONTROL, built, numbered, run, write


def case(folder):
    times_ms = sorted(range(6000), key=lambda at: at if CONTROL else (at // 250, at % 2))
    write(folder / "east" / "1.pcap", *(numbered(at, 1000 * at) for at in times_ms if at < 2200))
    write(folder / "east" / "2.pcap", *(numbered(at, 1000 * at) for at in times_ms if at >= 2100))
    came, said = built(folder)
    return came != 6000, "6000 packets", f"{came}, and {said!r}"


run(case)
