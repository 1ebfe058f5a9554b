"""P702: `tcpdump -C` rotates amid two packets' three copies each, and its later file comes first.

The times around the rotation are from a real tcpdump. With --control the files come in their own order.
"""

from lib import CONTROL, run
from mirrors import counted

BEFORE = (5, 1), (5, 2), (6, 3), (7, 4), (9, 2), (9, 1), (10, 4), (10, 3), (12, 2), (12, 1), (13, 5)
AFTER = (13, 3), (15, 6), (16, 5), (17, 7), (18, 8), (18, 6), (19, 5), (20, 7), (22, 6), (22, 8), (24, 7)


def case(folder):
    def steady(numbers):
        return [(20 * number + 3 * copy, number) for number in numbers for copy in range(3)]

    before, after = ([(100_000 + time_us, number) for time_us, number in one] for one in (BEFORE, AFTER))
    early = [*steady(range(10, 5000)), (100_004, 4), *before]
    packets = [*early, *after, (100_026, 8), *steady(range(5002, 10_000))]
    total, said = counted(folder, packets, len(early), 1 if CONTROL else -1)
    return total != len(packets), f"{len(packets):,} packets", f"{total:,}, with {said}"


run(case)
