"""A checkpoint that the journal is owed, as after a new node's join, outlasts the term."""

import pytest

from tests.client.copies import with_days


@pytest.mark.parametrize("is_owed", [False, True])
def test_the_next_coordinator_writes_it_first_and_only_once(is_owed):
    async def scenario(world):
        await world.journal.secure()
        world.commits.stage({"member/new": 1})
        if is_owed:
            world.journal.mend()
        for is_checkpoint in is_owed, False:
            world.commits.stage({"state/beat": 1})
            await world.commits.flush()
            await world.take_over()
            await world.journal.secure()
            assert (world.journalled[-1].after == 0) == is_checkpoint

    with_days(scenario)
