"""Scores the rule for overlapping files on seeded taps, as exact, refused or silently wrong.

    python -m experiments.overlap_rules [--seeds 200] [--families WORD] [--verbose]

To score another version, run this file with that checkout's `src` and root as PYTHONPATH.
Its `Days.send` must take a name.
A tap is `late` if it is exact once its refused files have been sent again.
"""

import argparse
import random
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby

from hypersum.errors import Refused
from tests.capture import forms, wire
from tests.client import copies

US = 10**6
PACKETS = 400  # Of one link.
Packets = list[wire.Packet]
Tap = tuple[dict[str, Packets], int]  # Its files by name, and the packets that they should count as.


class Scene:
    """One tap's traffic. Places and lengths are in mean gaps between a link's packets."""

    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.gap_us = self.rng.choice([500, 20_000, 500_000])

    def time_us(self, place: float) -> int:
        return (forms.NOON + 600) * US + int(place * self.gap_us)

    def traffic(self, count: int = PACKETS, broadcasts: float = 0.05) -> Packets:
        rng, packets = self.rng, []
        for _ in range(count):
            pair = f"10.1.{rng.randrange(4)}.{rng.randrange(256)}", "10.2.0.1"
            one = wire.packet(self.time_us(rng.uniform(0, PACKETS)), rng.randbytes(12), pair)
            is_broadcast = rng.random() < broadcasts
            packets.append(one._replace(frame=b"\xff" * 6 + one.frame[6:]) if is_broadcast else one)
        return sorted(packets)

    def written(self, prefix: str, packets: Packets, first: float, end: float, period: float) -> Tap:
        """A writer stamps each packet itself, and rotates at the first one after each period."""
        first_us, end_us = self.time_us(first), self.time_us(end)
        seen = [one for one in packets if first_us <= one.time_us < end_us]
        files = {}
        for turn, own in groupby(seen, lambda one: (one.time_us - first_us) // (period * self.gap_us)):
            stamped = [one._replace(time_us=one.time_us + self.rng.randrange(4)) for one in own]
            number = f"{self.time_us(first + turn * period)}{self.rng.randrange(1000):03}"
            files[f"{prefix}{number}.pcap"] = stamped
        return files, len(seen)


def later(packets: Packets, by_us: int) -> Packets:
    return [one._replace(time_us=one.time_us + by_us) for one in packets]


def link(scene: Scene, kind: str) -> Packets:
    packets = scene.traffic()
    if kind == "mirror":
        count, step_us = scene.rng.choice([2, 2, 3, 6]), scene.rng.choice([5, 12, 40])
        return sorted(one for copy in range(count) for one in later(packets, copy * step_us))
    if kind == "flood":
        return [one if scene.rng.random() < 0.4 else wire.packet(one.time_us) for one in packets]
    return packets


def together(taps: list[Tap]) -> Tap:
    return {name: own for files, _ in taps for name, own in files.items()}, sum(count for _, count in taps)


def rotations(scene: Scene, kind: str) -> Tap:
    packets, size = link(scene, kind), scene.rng.randrange(101, 200)
    return {f"{at:05}.pcap": packets[at : at + size] for at in range(0, len(packets), size)}, len(packets)


def slices(scene: Scene) -> Tap:
    packets = link(scene, scene.rng.choice(["plain", "mirror", "flood"]))
    size, more = len(packets) // 4, scene.rng.choice([2, 5, 20, 150])
    starts = range(0, len(packets), size)
    return {f"part{at // size}.pcap": packets[at : at + size + more] for at in starts}, len(packets)


def cut_twice(scene: Scene) -> Tap:
    """One capture is cut into files under two names."""
    packets, files = link(scene, scene.rng.choice(["plain", "mirror"])), {}
    for name in "first-", "second-":
        size = len(packets) // scene.rng.choice([3, 4, 7]) + scene.rng.randrange(4)
        files |= {f"{name}{at:06}.pcap": packets[at : at + size] for at in range(0, len(packets), size)}
    return files, len(packets)


def restart(scene: Scene, kind: str = "plain", links: tuple[str, ...] = ("",)) -> Tap:
    rng = scene.rng
    start, period = rng.uniform(150, 250), rng.choice([40, 130, 1000])
    stop = start + rng.choice([3, 6, 20, 60])
    old, new = rng.choice([("", ""), ("", ""), ("old-", "new-"), ("run1-", "run2-")])
    taps = []
    for name in links:
        packets = link(scene, kind)
        before, _ = scene.written(name + old, packets, 0, stop, period)
        after, _ = scene.written(name + new, packets, start, 2 * PACKETS, period)
        taps.append((before | after, len(packets)))
    return together(taps)


def dealt_anew(scene: Scene) -> Tap:
    """A restart gives each thread other flows. No rule joins those, so a refusal is the best answer."""
    rng, packets, taps = scene.rng, scene.traffic(3 * PACKETS), []
    prefix, period = rng.choice(["thread{}-", "log.{}."]), rng.choice([130, 1000])
    for first, end in (0, 230), (170, PACKETS):
        threads = [rng.randrange(3) for _ in packets]
        for thread in range(3):
            own = [one for one, at in zip(packets, threads, strict=True) if at == thread]
            taps.append(scene.written(prefix.format(thread), own, first, end, period))
    return together(taps)[0], len(packets)


def interfaces(scene: Scene, names: tuple[str, str], shares: tuple[float, ...] = (0.02, 0.2, 0.4)) -> Tap:
    rng = scene.rng
    common = scene.traffic(int(PACKETS * rng.choice(shares)), broadcasts=rng.choice([0, 0, 0.8]))
    period, taps = rng.choice([40, 130]), []
    for at, name in enumerate(names):
        packets = sorted(scene.traffic(PACKETS - len(common)) + later(common, 3 * at))
        taps.append(scene.written(name, packets, at * rng.choice([1, 2, 4, period / 2]), PACKETS, period))
    return together(taps)


def coarse(scene: Scene) -> Tap:
    """Two interfaces whose common frames have equal stamps."""
    files, count = interfaces(scene, ("red-", "blue-"))
    return {
        name: [one._replace(time_us=one.time_us // 100 * 100) for one in own] for name, own in files.items()
    }, count


FAMILIES: dict[str, Callable[[Scene], Tap]] = {
    "rotations, mirror": partial(rotations, kind="mirror"),
    "rotations, flood": partial(rotations, kind="flood"),
    "slices": slices,
    "cut twice": cut_twice,
    "restart": restart,
    "restart, mirror": partial(restart, kind="mirror"),
    "restart, flood": partial(restart, kind="flood"),
    "restart of eth0 and eth1": partial(restart, links=("eth0-", "eth1-")),
    "restart of log.0 and log.1": partial(restart, links=("log.0.", "log.1.")),
    "threads dealt anew": dealt_anew,
    "interfaces eth0 and eth1": partial(interfaces, names=("eth0-", "eth1-")),
    "interfaces red and blue": partial(interfaces, names=("red-", "blue-")),
    "interfaces named alike": partial(interfaces, names=("", "")),
    "coarse red and blue": coarse,
    "all packets on eth0 and eth1": partial(interfaces, names=("eth0-", "eth1-"), shares=(1,)),
    "all packets on red and blue": partial(interfaces, names=("red-", "blue-"), shares=(1,)),
}
ORDERS = "as closed", "by name", "shuffled", "followed"


def uploads(scene: Scene, files: dict[str, Packets], order: str) -> list[tuple[str, int]]:
    """Return each upload's file, and the packets that this has by then."""
    if order == "followed":
        step_us = scene.gap_us * scene.rng.choice([10, 40])
        ends = {
            (one.time_us // step_us, own[0].time_us, name): at
            for name, own in files.items()
            for at, one in enumerate(own, 1)
        }
        return [(name, end) for (*_, name), end in sorted(ends.items())]
    names = sorted(files, key=lambda name: (order == "as closed" and files[name][-1].time_us, name))
    if order == "shuffled":
        scene.rng.shuffle(names)
    return [(name, len(files[name])) for name in names]


def outcome(family: str, seed: int) -> str:
    async def send(days: copies.Days, name: str, end: int) -> None:
        parent = parents.pop(name, None)
        try:
            data = wire.pcap(files[name][parent.packets if parent else 0 : end])
            sent = await days.send(data, parent, name=name)
        except Refused:
            refused.append(name)
        else:
            parents[name] = sent if sent.start else None

    async def scenario(days: copies.Days) -> None:
        for name, end in uploads(scene, files, ORDERS[seed % len(ORDERS)]):
            if name not in refused:
                await send(days, name, end)
        again, refused[:] = refused[:], []
        for name in again:
            await send(days, name, len(files[name]))
        wrong = "lost" if days.total < expected else "twice" if days.total > expected else ""
        answers.append("refused" if refused else wrong or ("late" if again else "exact"))

    files, expected = FAMILIES[family](scene := Scene(seed))
    parents, refused, answers = {}, [], []
    copies.with_days(scenario)
    return answers[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--families", default="")
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    kinds = "exact", "late", "refused", "twice", "lost"
    print(f"{'':30}", " / ".join(kinds))
    with ProcessPoolExecutor(3) as pool:
        for family in (name for name in FAMILIES if options.families in name):
            counts = Counter(found := list(pool.map(partial(outcome, family), range(options.seeds))))
            print(f"{family:30}", " / ".join(str(counts[kind]) for kind in kinds), flush=True)
            if options.verbose:
                print("   ", *(f"{seed}:{kind}" for seed, kind in enumerate(found) if kind in kinds[2:]))


if __name__ == "__main__":
    main()
