"""Seeded taps: honest writers on harsh links, and the copies and overlaps that their users make."""

import random
import struct
from collections.abc import Callable
from itertools import groupby
from typing import NamedTuple

US = 10**6
NOON_US, MIDNIGHT_US = 1_799_064_600 * US, 1_799_107_200 * US  # 12:10 on 2027-01-04, and that day's end.
Record = tuple[int, bytes]  # Its time and its frame.


class File(NamedTuple):
    name: str
    records: list[Record]
    tap: str = "east"


class Case(NamedTuple):
    batches: list[list[File]]  # One after the other. Within one, the largest file goes first.
    writers: int = 1  # What the operator would say of the tap.

    @property
    def files(self) -> list[File]:
        return [file for batch in self.batches for file in sorted(batch, key=lambda one: -len(pcap(one)))]


def pcap(file: File) -> bytes:
    each = (struct.pack("<4I", *divmod(at, US), len(frame), 54) + frame for at, frame in file.records)
    return struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(each)


def frame(rng: random.Random, broadcasts: float = 0.05) -> bytes:
    to = b"\xff" * 6 if rng.random() < broadcasts else b"\2\0\0\0\0\1"
    ip = b"\x45\0\0\x28%b\0\0\x40\x11\0\0\x0a\1%b\x0a\2\0%b" % tuple(map(rng.randbytes, (2, 2, 1)))
    return to + b"\2\0\0\0\0\2\x08\0" + ip + rng.randbytes(4) + b"\0\x14\0\0" + rng.randbytes(12)


class Scene:
    """One link and its clock. Without `mirror`, `flood` or `coarse`, each has a chance of one in four."""

    def __init__(self, seed: str, **traits: bool) -> None:
        rng = self.rng = random.Random(seed)
        has = {name: traits.get(name, rng.random() < 0.25) for name in ("mirror", "flood", "coarse")}
        self.gap_us, self.count = rng.choice([5, 60, 2000, 20_000, 500_000]), rng.randrange(1200, 2400)
        self.length_us = self.gap_us * self.count
        self.start_us = rng.choice([NOON_US, NOON_US, MIDNIGHT_US - rng.randrange(self.length_us)])
        self.ports, self.mirrored = (
            rng.choice([2, 2, 3, 6]) if has["mirror"] else 1,
            rng.choice([1, 1, 0.5, 0.1]),
        )
        self.step_us = rng.choice([0, 2, 12, 40])
        self.flood = [frame(rng, 0) for _ in range(rng.choice([1, 5, 200]))] if has["flood"] else []
        self.flooded, self.burst = rng.choice([0.3, 0.9]), rng.choice([1, 1, 20])
        self.tick_us = rng.choice([100, 10_000, US]) if has["coarse"] else 1
        # Each of a card's two queues, or of dumpcap's interfaces, is emptied in turns of this length.
        self.turn_us = rng.choice([0, 0, 250, 4000, 250_000])
        # Most links pause after every 100 packets, so that a small file of dense traffic lasts for seconds.
        self.pause_us = rng.choice([0, 1, 1, 1]) * rng.randrange(2 * US, 4 * US)

    def link(self, count: int = 0, broadcasts: float = 0.05) -> list[Record]:
        """Return what reaches a port, in the order in which a writer gets it."""
        rng, seen = self.rng, []
        for _ in range(count or self.count):
            at, is_flood = rng.randrange(self.length_us), self.flood and rng.random() < self.flooded
            at += self.start_us + at // (100 * self.gap_us) * self.pause_us
            one, queue = rng.choice(self.flood) if is_flood else frame(rng, broadcasts), rng.randrange(2)
            for again in range(self.burst if is_flood and rng.random() < 0.1 else 1):
                for port in range(self.ports if rng.random() < self.mirrored else 1):
                    seen.append((at + again + port * self.step_us, (queue + port) % 2, one))
        seen.sort(key=lambda one: (one[0] // self.turn_us, one[1], one[0]) if self.turn_us else one)
        return [(at, one) for at, _, one in seen]

    def written(self, seen: list[Record], prefix: str = "", jitter_us: int = 0) -> list[File]:
        """A writer stamps the packets, and rotates by size or by time."""
        rng = self.rng
        stamped = [((at + rng.randint(0, jitter_us)) // self.tick_us * self.tick_us, one) for at, one in seen]
        if rng.random() < 0.5:
            size = rng.randrange(self.count // 6, self.count)
            turns = [number // size for number in range(len(seen))]
        else:
            period_us, latest, turns = (max(seen)[0] - self.start_us) // rng.randrange(2, 6), 0, []
            for at, _ in seen:
                turns.append(((latest := max(latest, at)) - seen[0][0]) // period_us)
        files = (
            [one for _, one in own]
            for _, own in groupby(zip(turns, stamped, strict=True), lambda pair: pair[0])
        )
        return [File(f"{prefix}{own[0][0]}{rng.randrange(10**4):04}.pcap", own) for own in files]


def sound(files: list[File], writers: int = 1) -> Case:
    return Case([files], writers)


def rotations(scene: Scene) -> Case:
    return sound(scene.written(scene.link()))


def strays(scene: Scene) -> Case:
    """Each file begins with one filler, or has a packet with a wrong time."""
    rng, files = scene.rng, scene.written(scene.link())
    filler, wrong_us = (0, frame(rng)), rng.choice([0, -5 * 3600 * US, 3 * 86400 * US, 90 * US])
    for own in (file.records for file in files):
        at = rng.randrange(len(own)) if wrong_us else 0
        own.insert(at, (own[at][0] + wrong_us, frame(rng)) if wrong_us else filler)
    return sound(files)


def threads(scene: Scene) -> Case:
    rng, count = scene.rng, scene.rng.choice([2, 3, 4])
    by_flow, prefix = rng.random() < 0.6, rng.choice(["thread{}-", "log.{}."])
    dealt = [(one[1][29] % count if by_flow else at % count, one) for at, one in enumerate(scene.link())]
    each = (scene.written([one for to, one in dealt if to == n], prefix.format(n)) for n in range(count))
    return sound([file for own in each for file in own], count)


def interfaces(scene: Scene) -> Case:
    rng, files = scene.rng, []
    common = scene.link(int(scene.count * rng.choice([0.02, 0.2, 0.4])), rng.choice([0, 0.8, 1]))
    for number, prefix in enumerate(rng.choice([("eth0-", "eth1-"), ("red-", "blue-"), ("", "")])):
        seen = sorted(scene.link() + [(at + 3 * number, one) for at, one in common])
        files += scene.written(seen, prefix, jitter_us=3)
    return sound(files, 2)


def restart(scene: Scene, shares: tuple[float, ...] = (0.002, 0.01, 0.05, 0.2), jitter_us: int = 2) -> Case:
    rng, seen = scene.rng, scene.link()
    start = int(len(seen) * rng.uniform(0.3, 0.6))
    stop = min(len(seen), start + int(len(seen) * rng.choice(shares)))
    old, new = rng.choice([("", ""), ("", ""), ("old-", "new-")])
    kept = [
        one
        for at, one in enumerate(seen[start:], start)
        if at >= stop or not jitter_us or rng.random() > 0.01
    ]
    before = scene.written(seen[:stop], old, jitter_us=jitter_us)
    return sound(before + scene.written(kept, new, jitter_us=jitter_us))


def overlapping_slices(scene: Scene) -> Case:
    """Slices of a capture that is itself not sent."""
    whole = [one for file in scene.written(scene.link()) for one in file.records]
    size, more = -(-len(whole) // 3), scene.rng.choice([5, 20, 150])
    files = [
        File(f"part{at // size}.pcap", whole[at : at + size + more]) for at in range(0, len(whole), size)
    ]
    return Case([files])


def merged(scene: Scene, files: list[File]) -> list[File]:
    every = [one for file in files for one in file.records]
    return [File("merged.pcap", sorted(every, key=lambda one: one[0]) if scene.rng.random() < 0.8 else every)]


def joined_to_merge(scene: Scene, files: list[File]) -> list[File]:
    """As `mergecap -a` of a file and of a merge that has it, with packets that are in no other file."""
    first = files[0].records
    more = File("", [(at + 1, one) for at, one in first])
    return [File("joined.pcap", first + merged(scene, [files[0], more])[0].records)]


def sliced(scene: Scene, files: list[File]) -> list[File]:
    rng, own = scene.rng, max(files, key=lambda file: len(file.records)).records
    size = rng.choice([20, len(own) // 2, len(own) // 2, len(own) * 3 // 4])
    first = rng.randrange(len(own) - size)
    return [File("slice.pcap", own[first : first + size])]


def filtered(scene: Scene, files: list[File]) -> list[File]:
    below = scene.rng.choice([8, 64, 128])
    return [File("hosts.pcap", [one for one in merged(scene, files)[0].records if one[1][29] < below])]


def snapped(_: Scene, files: list[File]) -> list[File]:
    return [File("short.pcap", [(at, one[:42]) for at, one in files[0].records])]


def elsewhere(scene: Scene, files: list[File]) -> list[File]:
    made = scene.rng.choice([lambda *_: files[:1], merged, sliced])(scene, files)
    return [file._replace(tap="backup") for file in made]


def copied(derive: Callable, source: Callable = rotations, first: bool = False) -> Callable[[Scene], Case]:
    def family(scene: Scene) -> Case:
        [files] = (case := source(scene)).batches
        made = [file for file in derive(scene, files) if file.records]
        batches = [made, files] if first else scene.rng.choice([[files, made], [files, made], [files + made]])
        return case._replace(batches=[batch for batch in batches if batch])

    return family


PLAIN = {"mirror": False, "flood": False, "coarse": False}
FAMILIES: dict[str, tuple[Callable[[Scene], Case], dict[str, bool]]] = {
    "rotations": (rotations, PLAIN),
    "rotations-mirror": (rotations, PLAIN | {"mirror": True}),
    "rotations-flood": (rotations, {"flood": True}),
    "rotations-coarse-mirror": (rotations, {"mirror": True, "coarse": True}),
    "rotations-strays": (strays, {}),
    "threads": (threads, {}),
    "interfaces": (interfaces, {}),
    "copy-merge": (copied(merged), {}),
    "copy-merge-of-threads": (copied(merged, threads), {}),
    "copy-joined-to-its-merge": (copied(joined_to_merge), {}),
    "copy-slice": (copied(sliced), {}),
    "copy-filter": (copied(filtered), {}),
    "copy-other-tap": (copied(elsewhere), {}),
    "copy-slice-first": (copied(sliced, first=True), {}),
    "copy-snapped": (copied(snapped), {}),
    "overlap-slices": (overlapping_slices, {}),
    "overlap-restart": (restart, {}),
    "overlap-left-running": (lambda scene: restart(scene, (1,)), {}),
}


def case(family: str, seed: int) -> Case:
    make, traits = FAMILIES[family]
    return make(Scene(f"{family} {seed}", **traits))
