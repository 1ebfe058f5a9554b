"""What each way of merging additions writes over a steady day, in a model of one tile.

    python -m experiments.merge_policies

Cells grow as packets ** 0.82, which fits a window, a file, 32 files and a full day of generated traffic.
journal/additions.md has the results.
"""

from collections.abc import Callable
from statistics import mean

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import SOFT, Limits, layers_kept
from hypersum.plan.stored import Ref

DAY_PACKETS = 60e9
CAPTURE_BYTES = 47  # For each packet.
STORED_BYTES = 2 * 4.5 * 3  # For each cell: two orientations, and three copies.

Policy = Callable[[list[int], int], int]  # The layers' sizes and the new cells', to the layers kept.


def size(packets: float) -> int:
    return round(STORED_BYTES * 0.9e6 * (packets / 5e6) ** 0.82)


def chosen(limits: Limits) -> Policy:
    def policy(sizes: list[int], new: int) -> int:
        base, *additions = (Ref("", (), 0, each) for each in sizes)
        return layers_kept(TileEntry(FIRST, LAST, base, 0, tuple(additions)), new, limits)

    return policy


def larger_than_the_rest(sizes: list[int], new: int) -> int:
    """At the limit, merge as little as leaves each layer larger than all that follow it."""
    if (kept := chosen(SOFT)(sizes, new)) in (0, len(sizes)):
        return kept
    return next(
        (at for at in range(1, len(sizes)) if sizes[at] <= sum(sizes[at + 1 :]) + new), len(sizes) - 1
    )


def period(policy: Policy, rounds: int, packets: float) -> list[tuple[int, int, float]]:
    """Return each round's bytes written, the additions that it leaves, and their share of the base."""
    layers, history = list[float](), []
    for _ in range(rounds):
        kept = policy(list(map(size, layers)), size(packets)) if layers else 0
        layers[kept:] = [sum(layers[kept:]) + packets]
        history.append((size(layers[-1]), len(layers) - 1, sum(map(size, layers[1:])) / size(layers[0])))
    return history


POLICIES: dict[str, Policy] = {
    "rewrite every round": lambda sizes, new: 0,
    "larger than the rest": larger_than_the_rest,
    **{f"{n} additions, 1/{d}": chosen(Limits(n, 1 / d)) for n in (2, 3, 4, 6) for d in (4, 8)},
}

if __name__ == "__main__":
    print(
        "Policy | Round, s | Written for each capture byte, by quarter of the day | Additions | Their share"
    )
    for every_s in 5, 300:
        rounds = 86400 // every_s
        for name, policy in POLICIES.items():
            day, hour = (period(policy, count, DAY_PACKETS / rounds) for count in (rounds, rounds // 24))
            written = [own[0] + hour[at % len(hour)][0] for at, own in enumerate(day)]
            quarters = (sum(written[rounds * q // 4 : rounds * (q + 1) // 4]) for q in range(4))
            ratios = ", ".join(f"{4 * total / DAY_PACKETS / CAPTURE_BYTES:.2f}" for total in quarters)
            additions, share = (mean(step[at] for step in day) for at in (1, 2))
            print(f"{name} | {every_s} | {ratios} | {additions:.1f} | {share:.0%}")
