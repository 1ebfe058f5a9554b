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


def meet(one, other):
    """Whether the seconds that they cover in some hour have one in common."""
    ours, theirs = ([at // US for at, _ in records] for records in (one, other))
    hours = {second // 3600 for second in ours} & {second // 3600 for second in theirs}
    pairs = ([[s for s in seconds if s // 3600 == hour] for seconds in (ours, theirs)] for hour in hours)
    return any(min(own) <= max(its) and min(its) <= max(own) for own, its in pairs)


class Contract:
    """Judges whole files in their order."""

    def __init__(self, listed=()):
        self.listed, self.files, self.parts = listed, [], []

    @property
    def records(self):
        return Counter(record for _, part, _ in self.parts for record in part)

    def _wholes(self, file):
        """Return the files that a counted capture is the beginning of, as long as they have become."""
        longer = [other for other in self.files if other[: len(file)] == file]
        return [one for one in longer if not any(len(o) > len(one) and o[: len(one)] == one for o in longer)]

    def judge(self, tap, records):
        """Return "copy", "merge", or how many records it adds."""
        own = self._own(records)
        compared = [
            (part, whole)
            for its_tap, part, file in self.parts
            for whole in [self._wholes(file)]
            if its_tap == tap
            or (
                min(len(records), max(map(len, whole))) >= SHARED_START
                and not {tap, its_tap} <= {*self.listed}
            )
        ]
        new = Counter(own)
        sharing = [file for part, whole in compared if new.keys() & part for file in whole]
        if any(cross(own, file) for file in sharing) and new <= Counter(
            chain(*(part for part, _ in compared))
        ):
            return "copy"
        for file in (file for part, whole in compared if meet(own, part) for file in whole):
            rest = after(file, records)
            if Counter(file) <= Counter(rest) and cross(records if rest is records else own, file):
                return "merge"
        return self.take(tap, records)

    def take(self, tap, records):
        """Count a file, as `--separate` does, and return how many records it adds."""
        own = self._own(records)
        self.files.append(records)
        self.parts += [(tap, own, records)] * bool(own)
        return len(own)

    def _own(self, records):
        """A short beginning is the start of just one of the files that go on from it."""
        files = (
            one
            for one in self.files
            if len(one) >= min(SHARED_START, len(records)) or one in self._wholes(one)
        )
        return records[max((shared(records, other) for other in files), default=0) :]
