"""What judging an offer costs the coordinator at a site of many taps, and how many readings it asks for.

    python -m bench.admission

The samples are those of generated captures with `--shrink` times fewer packets. Their ranks are divided by
as much, so they agree by chance as often as at full size. Nothing is read: each reading finds nothing.
"""

import argparse
import io
import json
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from hypersum.capture.pieces import count_piece
from hypersum.capture.sample import US, packed_marks, read_marks
from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import File, Late, Traffic, late_files
from hypersum.plan.admission import Offer, judge
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Parent, Segment
from hypersum.plan.stored import Piece, pack

DAY = "2026-01-05"
HOUR_US, APPEND_US = 3600 * US, 3 * US
Shape = tuple[str, int, int, int]  # A capture's tap, its packets, and its start and length in the last hour.


def segments(shapes: Sequence[Shape], shrink: int) -> Iterator[Segment]:
    network = Network(traffic := Traffic(DAY, 60 * 10**9, 40))
    files = late_files(traffic, [Late(max(1, packets // shrink), 60) for _, packets, _, _ in shapes])
    for file, (tap, _, start_us, length_us) in zip(files, shapes, strict=True):
        first_us = 23 * HOUR_US + start_us
        stretch = file.stretches[0]._replace(start_us=first_us, end_us=first_us + length_us)
        data = b"".join(stream(network, File(tap, file.stem, (stretch,)), Compression.NONE))
        census = count_piece(io.BytesIO(data), None, last=True, on_leaf=lambda _: None, sample_stride=2**20)
        assert census.sample and census.sample.marks
        marks = [mark._replace(rank=mark.rank // shrink) for mark in read_marks(census.sample.marks)]
        sample = replace(
            census.sample, marks=packed_marks(sorted(marks, key=lambda mark: (mark.rank, mark.time_us)))
        )
        piece = Piece(0, len(data), replace(census, sample=sample), ())
        yield Segment(file.stem, tap, file.stem, 0, pack([piece]), path=file.stem.encode())


def appends(writers: Sequence[tuple[str, float]], each: int) -> list[Shape]:
    """Return so many of each writer, given its tap and its packets a second, in the order of their times."""
    starts_us = np.random.default_rng(0).integers(APPEND_US, size=len(writers)).tolist()
    shapes = [
        (tap, round(rate * APPEND_US / US), HOUR_US // 2 + start_us + turn * APPEND_US, APPEND_US)
        for (tap, rate), start_us in zip(writers, starts_us, strict=True)
        for turn in range(each)
    ]
    return sorted(shapes, key=lambda shape: shape[2])


def as_append(segment: Segment) -> Segment:
    """Return it as the next part of a file that has had no other packets in this day."""
    return replace(segment, parent=Parent(segment.head, segment.start, 0, b"", 0, ()))


def admit(segment: Segment, ledger: Ledger, listed_taps: Collection[str]) -> Counter[str]:
    """Offer it until the day takes it, and return what that cost."""
    offer, cost = Offer(segment), Counter(readings=0)
    while True:
        began_ns = time.process_time_ns()
        decision = judge(offer, {DAY: (Day(DAY), ledger, segment)}, 1, listed_taps)
        cost.update(cpu_us=(time.process_time_ns() - began_ns) // 1000, offers=1)
        if not (asked := decision.verdict.suspicion):
            ledger.append(decision.receipts[DAY])
            return cost
        scouting, known = asked.scouting, offer.findings
        absent = (
            {(scouting.scout.number, one.segment.upload) for one in scouting.unread} if scouting else set()
        )
        cost["readings"] += bool(asked.suspects) + len(absent) + len(asked.copy.holders if asked.copy else ())
        offer = replace(offer, findings=replace(known, progress=asked.progress, absent=known.absent | absent))


def measure(name: str, live: Sequence[Segment], files: Sequence[Segment], listed: Sequence[Segment]) -> None:
    """Print the means for an append of the second half, by when each has all its neighbours."""
    ledger, taps = Ledger(), {segment.tap for segment in listed}
    live = live if "whole" in name else list(map(as_append, live))
    costs = [admit(segment, ledger, taps) for segment in (*files, *live)][-len(live) // 2 :]
    means = {key: round(sum(cost[key] for cost in costs) / len(costs), 2) for key in costs[0]}
    print(json.dumps({"case": name} | means), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.admission", description=__doc__)
    parser.add_argument("--taps", type=int, default=300)
    parser.add_argument("--files", type=int, default=200, help="of an hour, each from a further tap")
    parser.add_argument("--shrink", type=int, default=100)
    args = parser.parse_args()
    hours = [(f"other{number}", 5 * 10**6, 0, HOUR_US) for number in range(args.files)]
    even = appends([(f"live{tap}", 38_000) for tap in range(args.taps)], 4)
    made = list(segments(hours + even, args.shrink))
    files, live = made[: args.files], made[args.files :]
    measure("listed", live, [], live)
    measure("unlisted", live, [], [])
    measure("listed, beside files of listed taps", live, files, made)
    measure("listed, beside files of unlisted taps", live, files, live)
    measure("unlisted, beside files", live, files, [])
    measure("listed, as whole files", live, files, made)
    measure("unlisted, as whole files", live, files, [])
    live = list(segments(appends([(f"tap{at // 16}", 38_000) for at in range(40 * 16)], 2), args.shrink))
    measure("40 listed taps of 16 threads", live, [], live)
    measure("40 unlisted taps of 16 threads", live, [], [])
    rates = np.geomspace(400, 160_000, 16)
    uneven = appends([(f"tap{tap}", rate) for tap in range(10) for rate in rates], 4)
    live = list(segments(uneven, args.shrink))
    measure("10 listed taps of 16 threads, of sizes 400 to 1", live, [], live)


if __name__ == "__main__":
    main()
