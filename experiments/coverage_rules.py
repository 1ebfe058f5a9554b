"""How often rules for gaps give a false note or miss a lost file, and what the chosen one costs a round.

    python experiments/coverage_rules.py [made-up|generated|cost]

`made-up` draws taps' days of random arrivals. `generated` takes the times that `hypersum generate` writes.
The other rule is that of `hypersum taps` in release 0.6.0. journal/coverage.md has the figures.
"""

import sys
import time
import timeit
from functools import partial
from itertools import pairwise, product
from types import SimpleNamespace

import numpy as np

from hypersum.capture.census import HourCount
from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.periods import DAY_S, start_s
from hypersum.plan.coverage import Coverage

DAY = "2027-01-04"
MIDNIGHT = start_s(DAY)
DAYS = 10  # Of each shape.


def receipt(tap, name, runs):
    hours = tuple(
        HourCount((MIDNIGHT + first) // 3600, count, 0, (), MIDNIGHT + first, MIDNIGHT + last)
        for first, last, count in runs
    )
    segment = SimpleNamespace(tap=tap, head=repr(name).encode(), parent=None)
    return SimpleNamespace(hours=hours, other_days=(), segment=segment)


def runs_of(seconds):
    parts = np.split(seconds, np.searchsorted(seconds, range(3600, DAY_S, 3600)))
    return [(int(part[0]), int(part[-1]), len(part)) for part in parts if len(part)]


def chosen(receipts):
    return bool(Coverage().adding(DAY, receipts).gaps)


def any_file(receipts):
    """A minute or more in which no file has packets, and 20 were due at the tap's mean rate."""
    hours = [hour for one in receipts for hour in one.hours]
    spacing_s = 3600 * len({hour.epoch_hour for hour in hours}) / sum(hour.packets for hour in hours)
    reached = MIDNIGHT
    for first, last in [*sorted((hour.first_s, hour.last_s + 1) for hour in hours), (MIDNIGHT + DAY_S,) * 2]:
        if first - reached >= min(max(60, 20 * spacing_s), 3600):
            return True
        reached = max(reached, last)
    return False


def made_up_day(random, writers, rotation_s, spacing_s, night_s, in_step):
    """Return its receipts. From 22:00 to 06:00, a writer's packets are `night_s` apart."""
    receipts = []
    for writer in range(writers):
        phase = 0 if in_step else random.uniform(0, rotation_s)
        cuts = np.arange(phase - rotation_s, DAY_S + rotation_s, rotation_s).clip(0, DAY_S)
        edges = np.union1d(cuts, range(0, DAY_S + 1, 3600))
        lo, width = edges[:-1], np.diff(edges)
        counts = random.poisson(width / np.where((lo >= 6 * 3600) & (lo < 22 * 3600), spacing_s, night_s))
        last = random.random(len(lo)) ** (1 / counts.clip(1))  # The largest and the least of so many.
        first = np.where(counts > 1, last * (1 - random.random(len(lo)) ** (1 / (counts - 1).clip(1))), last)
        columns = np.searchsorted(cuts, lo, "right"), lo + first * width, lo + last * width, counts
        files = {}
        for number, *run in np.column_stack(columns).astype(int)[counts > 0].tolist():
            files.setdefault(number, []).append(run)
        receipts += (receipt("east", (writer, number), runs) for number, runs in files.items())
    return receipts


def made_up():
    print(f"Of {DAYS} days: false notes and missed losses, by this rule and by that of 0.6.0")
    random = np.random.default_rng(int(sys.argv[2]) if sys.argv[2:] else 0)
    paces = (0.01, 0.01), (0.01, 1), (0.01, 60), (0.01, 1800), (0.3, 0.3), (2, 2), (5, 5), (10, 10), (60, 60)
    for (writers, in_step), rotation_s, (spacing_s, night_s) in product(
        [(1, True), (16, True), (16, False)], (10, 60, 300, 3600), paces
    ):
        wrong = np.zeros((2, 2), int)
        for _ in range(days := min(DAYS, max(2, DAYS * rotation_s // 5 // writers))):
            whole = made_up_day(random, writers, rotation_s, spacing_s, night_s, in_step)
            by_day = [at for at, one in enumerate(whole) if 7 <= one.hours[0].epoch_hour % 24 < 20]
            lost = random.choice(by_day)
            for row, rule in enumerate((chosen, any_file)):
                wrong[row] += rule(whole), not rule(whole[:lost] + whole[lost + 1 :])
        shape = (
            f"{writers:2} writers, in step {in_step:d}, {rotation_s:4} s files, {spacing_s}/{night_s} s apart"
        )
        print(
            f"{shape:60} {rotation_s / spacing_s:8.0f} a file, {days:2} days: {wrong[0]} {wrong[1]}",
            flush=True,
        )


def seconds_of(network, file):
    data, at, seconds = b"".join(stream(network, file, Compression.NONE, lambda *_: None)), 24, []
    while at < len(data):
        seconds.append(int.from_bytes(data[at : at + 4], "little") - MIDNIGHT)
        at += 16 + int.from_bytes(data[at + 8 : at + 12], "little")
    return np.array(seconds)


def generated():
    for packets, taps, file_packets in [
        *product((100, 1000, 10**4, 10**5, 10**6), (1, 4, 40), (5_200_000,)),
        *((10**4, 4, 10), (10**4, 4, 100), (10**5, 4, 100), (10**5, 4, 1000), (10**6, 40, 1000)),
        *((10**6, 2, 1000), (2 * 10**6, 2, 500_000), (5 * 10**6, 40, 5_200_000), (5 * 10**6, 400, 5000)),
    ]:
        gapped = []
        for seed in range(3):
            network = Network(traffic := Traffic(DAY, packets, taps, seed, file_packets=file_packets))
            files = plan_files(traffic)
            receipts = [receipt(one.tap, one.stem, runs_of(seconds_of(network, one))) for one in files]
            gapped.append(len(Coverage().adding(DAY, receipts).gaps))
        print(f"{packets:,} packets, {taps} taps, {len(files)} files: taps with gaps {gapped}", flush=True)


def cost():
    def timed(label, base, receipts):
        started = time.perf_counter()
        result = base.adding(DAY, receipts)
        print(f"{label}: {1000 * (time.perf_counter() - started):.1f} ms")
        return result

    for taps in 40, 400:
        spans = list(pairwise(range(0, DAY_S + 1, 300)))
        day = [receipt(f"tap{n}", lo, [(lo, hi - 1, 5_200_000)]) for lo, hi in spans for n in range(taps)]
        base = timed(f"{len(day) - taps:,} files of {taps} taps, from nothing", Coverage(), day[:-taps])
        timed("  then a file or an append from each tap", base, day[-taps:])
        timed("  or from one", base, day[-1:])
    # Writers, seconds a file, and seconds between packets by day and by night.
    for shape in (
        (1, 300, 5, 5),
        (1, 300, 60, 60),
        (1, 300, 1, 600),
        (16, 3600, 0.01, 60),
        (16, 300, 0.01, 60),
    ):
        day = made_up_day(np.random.default_rng(0), *shape, in_step=False)
        day.sort(key=lambda one: one.hours[-1].last_s)
        base = Coverage().adding(DAY, day[: -shape[0]])
        last = day[-shape[0] :]
        times_ms = [
            1000 * seconds for seconds in timeit.repeat(partial(base.adding, DAY, last), number=400, repeat=3)
        ]
        print(f"Each writer's last file, 400 times {shape}: {min(times_ms):.0f} to {max(times_ms):.0f} ms")


if __name__ == "__main__":
    {"made-up": made_up, "generated": generated, "cost": cost}[(sys.argv[1:] or ["made-up"])[0]]()
