"""A node whose rounds add the table beside the links, and publish both in one commit.

    python -m bench.day local --module experiments.table_in_round --steps "start backlog close:equal bytes"

The product adds the table straight after the publication. journal/table-rounds.md compares the two.
This way lacks the product's care for lost leaves, compaction and rebuilds.
"""

import asyncio
from dataclasses import replace

from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.tabler import Tabler
from hypersum.node.own_sums import OwnSums
from hypersum.node.storage import Storage
from hypersum.work.round import Round
from hypersum.work.table import Step


def add_in_the_round():
    run, add, running = Runner.run, Round.add, {}

    async def run_both(runner, own, new_id):
        running[own.day.day] = found = [runner, new_id]
        await run(runner, own, new_id)
        # Nothing has been awaited since the pointer was swapped, so this is in the same commit.
        runner._index.put(runner._index.day(own.day.day).with_only(found[2]))

    async def add_both(round_, base, earlier, new, workers, lead, **named):
        runner, new_id = (found := running[round_.day])[:2]
        step = Step(
            Round(round_.site, day=round_.day, round_id=new_id(), shape=round_.shape),
            runner._pieces,
            runner._index.day(round_.day).next_table,
            [*earlier[: base.cutoff], *new.receipts],
            lambda: workers,
            lead,
            trusts=lambda _: True,
            fewer=OwnSums(runner._term.follower, round_.day, round_.shape).fewer,
        )
        table = asyncio.ensure_future(replace(step, merge=named["merge"]).run())
        try:
            contents = await add(round_, base, earlier, new, workers, lead, **named)
            found[2:] = [await table]
        finally:
            table.cancel()
        return contents

    Runner.run, Round.add = run_both, add_both
    Tabler.run = Storage.give_way = lambda _: asyncio.sleep(0)


if __name__ == "__main__":
    from hypersum.cli.main import main

    add_in_the_round()
    main()
