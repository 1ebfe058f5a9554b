"""Whatever is sent, appended, compacted, lost, expired, deleted or restored, a day is the rule's sum."""

import asyncio
from contextlib import suppress

import pytest

from hypersum.errors import ChainEnded
from hypersum.plan.compaction import runs
from tests.records.model import DAYS
from tests.support.records.world import World


class LiveWorld(World):
    """The same among long chains, which are compacted."""

    taps = "a" * 30 + "b"

    def steps(self):
        return [*super().steps(), *[self.append, self.lose, self.follow] * 2, *[self.compact] * 8]

    async def follow(self):
        """A few appends in a row, mostly within one day."""
        if not self.acknowledged or self.random.random() < 0.3:
            await self.upload(((self.random.randrange(2), "a"),) * 100 + self.draw())
        for _ in range(self.random.randint(1, 4)) if self.acknowledged else ():
            packets, parent, _ = self.acknowledged[-1]
            with suppress(ChainEnded):
                await self.upload(packets + packets[-1:] * self.random.randint(1, 60), parent)

    async def compact(self):
        """Store runs again. Anything may happen before a round lists them, and the coordinator may die."""
        for number, name in enumerate(DAYS):
            await self.round(number)
            ledger = await self.index.ledger(name)
            for head in sorted(ledger.chains):
                for run, _ in runs(ledger, head, self.index.day(name), ()):
                    run = run[: self.random.choice([2, 99])]
                    members = [ledger.receipts[index].segment for index in run]
                    if self.pieces.lost.isdisjoint(member.upload for member in members):
                        packets = self.pieces.contents[members[-1].upload]
                        cuts = [self.random.randint(0, len(packets))]
                        self.stored[number][head] = (
                            run,
                            self.pieces.segment(packets, cuts, parent=members[0].parent),
                        )

    async def take_over(self):
        await super().take_over()
        await self.follow()


def run_each(world, seeds):
    for seed in seeds:
        try:
            asyncio.run((one := world(seed)).run())
        except Exception as error:
            raise AssertionError(f"seed {seed}") from error
        yield one


@pytest.mark.parametrize("first_seed", range(0, 2000, 250))
def test_any_history_gives_the_rules_matrix_or_a_refusal(first_seed):
    worlds = run_each(World, range(first_seed, first_seed + 250))
    assert sum(bool(world.acknowledged) for world in worlds) > 200


@pytest.mark.parametrize("first_seed", range(0, 240, 60))
def test_compaction_changes_no_matrix(first_seed):
    worlds = run_each(LiveWorld, range(first_seed, first_seed + 60))
    assert sum(bool(world.pieces.deleted) for world in worlds) > 25
