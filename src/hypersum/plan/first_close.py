"""What a day remembers of its first publication, which later versions would otherwise hide."""

from collections.abc import Iterable

from msgspec import Struct

SLOWEST_KEPT = 3


class FirstClose(Struct, frozen=True):
    published_s: float
    seconds: float  # From when it fell due or was asked for.
    asked: bool  # By `publish`. Otherwise its taps had signed off, or its time had come.
    unsigned_taps: tuple[str, ...]
    timeline: dict[str, float]  # As in its manifest.
    slowest: dict[str, float]  # The nodes with the longest tasks in its last round, and their seconds.


def slowest(tasks: Iterable[tuple[str, float]]) -> dict[str, float]:
    """Return the few nodes with the longest of these tasks, the worst first."""
    longest = dict(sorted(tasks, key=lambda task: task[1]))
    return {
        node: round(longest[node], 3) for node in sorted(longest, key=lambda n: -longest[n])[:SLOWEST_KEPT]
    }
