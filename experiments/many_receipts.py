"""What a round of 20 appends costs the coordinator, besides its tiles, as the day's receipts grow.

python -m experiments.many_receipts
"""

import asyncio
import dataclasses
import time

from hypersum.plan.bands import Shape, Worker
from hypersum.plan.coverage import Coverage
from hypersum.plan.receipt import Receipt
from hypersum.work.gathering import Gathered
from hypersum.work.round import Contents, Round, write_lists
from tests.records.model import DAYS, MemoryPieces
from tests.rounds.memory import Site

NEW = [Receipt(MemoryPieces().segment(((0, "a"),), []), 0, 0, (), ())] * 20  # They add no packets.


async def main() -> None:
    receipts, base = list[Receipt](), Contents(coverage=Coverage())
    for count in 1000, 11_520, 100_000, 860_000:
        lists, took_s = base.lists, []
        while len(receipts) < count:
            prefix = f"{DAYS[0]}/{len(receipts)}-{hash(str(len(receipts))) % 2**64:x}"
            lists = await write_lists(Site({}, "a"), prefix, lists, receipts, NEW)
            receipts += NEW
        base = dataclasses.replace(base, cutoff=len(receipts), lists=lists)
        for _ in range(5):
            started_s, round_ = (
                time.process_time(),
                Round(Site({}, "a"), day=DAYS[0], round_id="1", shape=Shape()),
            )
            contents = await round_.add(base, receipts, Gathered(NEW, [], ()), [Worker("a", 1)], None)
            pointer, _ = await round_.write(contents, version=0)
            took_s.append(time.process_time() - started_s)
        size = pointer.manifest.ref.size
        print(
            f"{count:,}: {len(lists)} lists, a manifest of {size / 1e3:.0f} kB, {1000 * min(took_s):.1f} ms"
        )


if __name__ == "__main__":
    asyncio.run(main())
