"""The rule of docs/captures.md#what-counts-once, in plain Python on lists of (microsecond, frame)."""

from collections import Counter
from itertools import chain, groupby, takewhile

US, HOUR_US, SHARED_START = 10**6, 3600 * 10**6, 100


def shared(one, other):
    """Return the length of the beginning that counts once."""
    same = sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))
    return same if same >= min(SHARED_START, len(one), len(other)) else 0


def after(file, records):
    """Return the records that may be a merge of a file: all, or if they begin with it, the rest."""
    return records[len(file) :] if file == records[: len(file)] else records


def times(records):
    """Return them without strays, and then those of each stray run."""
    hours = Counter(at // HOUR_US for at, _ in records)
    runs = [
        [hour for _, hour in own] for _, own in groupby(enumerate(sorted(hours)), lambda at: at[1] - at[0])
    ]
    sizes = [sum(hours[hour] for hour in run) for run in runs]
    large = (run for run, size in zip(runs, sizes, strict=True) if 10 * size > max(sizes) and run[0] >= 24)
    real = set(chain(*large)) or hours
    parts = real, *(run for run in runs if run[0] not in real)
    return [[at for at, _ in records if at // HOUR_US in part] for part in parts]


def cross(one, other):
    ours, theirs = times(one), times(other)
    pairs = *((ours[0], its) for its in theirs), *((own, theirs[0]) for own in ours)
    return any(min(max(own) - min(its), max(its) - min(own)) > US for own, its in pairs)


class Contract:
    """Judges whole files in their order."""

    def __init__(self, listed=()):
        self.listed, self.files, self.parts = listed, [], []

    @property
    def records(self):
        return Counter(record for _, part, _ in self.parts for record in part)

    def judge(self, tap, records):
        """Return "copy", "merge", or how many records it adds."""
        own = records[max((shared(records, other) for other in self.files), default=0) :]
        compared = [
            (part, file)
            for its_tap, part, file in self.parts
            if its_tap == tap
            or (min(len(own), len(part)) >= SHARED_START and not {tap, its_tap} <= {*self.listed})
        ]
        new = Counter(own)
        sharing = [(part, file) for part, file in compared if new.keys() & part and cross(own, part)]
        if sharing and new <= Counter(chain(*(part for part, _ in compared))):
            return "copy"
        if any(Counter(part) <= Counter(after(file, records)) for part, file in sharing):
            return "merge"
        self.files.append(records)
        self.parts += [(tap, own, records)] * bool(own)
        return len(own)
