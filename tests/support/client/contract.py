"""The rule of docs/captures.md#what-counts-once, in plain Python on lists of (microsecond, frame)."""

from collections import Counter
from itertools import chain, groupby, takewhile

US, HOUR_US, SHARED_START = 10**6, 3600 * 10**6, 100


def shared(one, other):
    """Return the length of the beginning that counts once."""
    same = sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))
    return same if same >= min(SHARED_START, len(one), len(other)) else 0


def times(records):
    """Return them without strays."""
    hours = Counter(at // HOUR_US for at, _ in records)
    runs = [
        [hour for _, hour in own] for _, own in groupby(enumerate(sorted(hours)), lambda at: at[1] - at[0])
    ]
    sizes = [sum(hours[hour] for hour in run) for run in runs]
    large = (run for run, size in zip(runs, sizes, strict=True) if 10 * size > max(sizes) and run[0] >= 24)
    real = set(chain(*large)) or hours
    return [at for at, _ in records if at // HOUR_US in real]


def cross(one, other):
    ours, theirs = times(one), times(other)
    return min(max(ours) - min(theirs), max(theirs) - min(ours)) > US


class Contract:
    """Judges whole files in their order."""

    def __init__(self, listed=()):
        self.listed, self.files, self.parts = listed, [], []

    @property
    def records(self):
        return Counter(record for _, part in self.parts for record in part)

    def judge(self, tap, records):
        """Return "copy", "merge", or how many records it adds."""
        own = records[max((shared(records, other) for other in self.files), default=0) :]
        compared = [
            part
            for its_tap, part in self.parts
            if its_tap == tap
            or (min(len(own), len(part)) >= SHARED_START and not {tap, its_tap} <= {*self.listed})
        ]
        new = Counter(own)
        sharing = [part for part in compared if new.keys() & part and cross(own, part)]
        if sharing and new <= Counter(chain(*compared)):
            return "copy"
        if any(Counter(part) <= new for part in sharing):
            return "merge"
        self.files.append(records)
        self.parts += [(tap, own)] * bool(own)
        return len(own)
