"""When clients were served while the load ran. A cluster that does nothing breaks no other promise."""

from collections import Counter
from itertools import pairwise

STEP_S = 10


def served(history, load):
    """Return when each new capture was acknowledged, each version first seen, and each matrix read.

    `load` is the event that spans the load, so that reading the days back afterwards doesn't count.
    """
    versions = {}
    for event in history.answered("publish", "rebuild", "day", "manifest"):
        if version := event["reply"]["version"]:
            versions.setdefault((event["day"], version), event["end"])
    moments = {
        "acknowledgements": [e["end"] for e in history.answered("send") if not e["reply"]["duplicate"]],
        "versions": versions.values(),
        "reads": [event["end"] for event in history.answered("cells", "top", "stats")],
    }
    return {
        name: sorted(at_s for at_s in times if load["start"] <= at_s <= load["end"])
        for name, times in moments.items()
    }


def longest_gap(times, load):
    """Return its length and its start. The waits for the first and after the last are gaps too."""
    return max((after - before, before) for before, after in pairwise([load["start"], *times, load["end"]]))


def stoppages(history):
    """Yield the start and a description of each kind of service that never came, or stopped too long."""
    for load in history.of("load"):
        for name, times in served(history, load).items():
            gap_s, from_s = longest_gap(times, load)
            if not times or gap_s > load["max_gap_s"]:
                yield from_s, f"no {name} for {gap_s:.1f} s"


def timeline(history, load):
    moments = served(history, load)
    counts = {name: Counter(int(at_s // STEP_S) for at_s in times) for name, times in moments.items()}
    lines = [
        f"service in each {STEP_S} s, from Unix time {history.of('begin')[0]['unix_s']:.0f}:",
        "  ".join(["from s", *counts]),
    ]
    for step in range(int(load["end"] // STEP_S) + 1):
        lines.append("  ".join([f"{step * STEP_S:6}", *(f"{c[step]:{len(n)}}" for n, c in counts.items())]))
    for name, times in moments.items():
        gap_s, from_s = longest_gap(times, load)
        lines.append(f"{len(times)} {name}, longest gap {gap_s:.1f} s, from {from_s:.1f} s")
    return "\n".join(lines)
