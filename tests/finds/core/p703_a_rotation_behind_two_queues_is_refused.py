"""P703: a mirror gives each packet on two ports, 2 µs apart, and the card stamps them as they come.

Each port's queue is emptied every 250 µs, so the one writer's files are that much out of order.
With --control they are in order.
"""

from lib import CONTROL, run
from mirrors import counted

STEP_US, POLL_US = 5, 250


def case(folder):
    def handed_over(time_us, port):
        return time_us if CONTROL else time_us + (port * POLL_US // 2 - time_us) % POLL_US

    copies = ((STEP_US * number + 2 * port, number, port) for number in range(10_000) for port in (0, 1))
    packets = [one[:2] for one in sorted(copies, key=lambda one: (handed_over(one[0], one[2]), one))]
    total, said = counted(folder, packets, 10_010, 1)
    return total != len(packets), f"{len(packets):,} packets", f"{total:,}, with {said}"


run(case)
