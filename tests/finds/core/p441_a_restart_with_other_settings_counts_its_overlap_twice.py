"""P441: a writer is restarted with another snap length, filter or number of threads.

The new one stamps 90% of the packets 1 µs later, as a second tcpdump does. With --control it stamps none so.
"""

from lib import CONTROL, run
from writers import built, write

OLD, NEW = range(10_500), range(9_500, 20_000)


def case(folder):
    late = 0 if CONTROL else 0.9
    restarts = {
        "snap length": ([OLD], [NEW], 128),
        "filter": ([[n for n in OLD if n % 3]], [[n for n in NEW if n % 3 != 1]], 96),
        "threads": ([OLD[at::2] for at in range(2)], [NEW[at::3] for at in range(3)], 96),
    }
    wrong = []
    for name, (olds, news, snap) in restarts.items():
        for at, numbers in enumerate(olds):
            write(folder / name / f"east/a{at}.pcap", numbers)
        for at, numbers in enumerate(news):
            write(folder / name / f"east/b{at}.pcap", numbers, late=late, snap=snap)
        truth = len(set().union(*olds, *news))
        if (came := built(folder / name)) not in (None, truth):
            wrong.append(f"{came:,} for {truth:,} ({name})")
    return wrong, "a refusal, or each packet once", ", ".join(wrong) or "that"


run(case)
