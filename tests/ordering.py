"""The order in which tests are given to workers, so that no long one begins when the others have ended."""

from itertools import islice
from pathlib import Path


def lines_of(name):
    lines = Path(__file__).with_name(name).read_text().splitlines()
    return [line for line in lines if not line.startswith("#")]


def longest_first(items, workers):
    """Each worker is given one run of the result, and an idle one takes the end of another's.

    So the longest tests are dealt to the runs' beginnings. The rest stay together, since they share fixtures.
    """
    listed = {
        name: int(seconds) for seconds, name in (line.split(" ", 1) for line in lines_of("longest.txt"))
    }

    def seconds(item):
        return listed.get(item.nodeid.removeprefix("tests/"), 0)

    runs, rest = [[] for _ in range(workers)], (item for item in items if not seconds(item))
    sizes = [(len(items) + at) // workers for at in range(workers)]  # As xdist cuts them.
    for item in sorted(filter(seconds, items), key=seconds, reverse=True):
        with_room = (run for run, size in zip(runs, sizes, strict=True) if len(run) < size)
        min(with_room, key=lambda run: sum(map(seconds, run))).append(item)
    return [
        item for run, size in zip(runs, sizes, strict=True) for item in (*run, *islice(rest, size - len(run)))
    ]
