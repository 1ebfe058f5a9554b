"""Rebuilds that go in steps from the start, as if several coordinators had already failed to end them."""

import random
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.control.rounds.rebuild_steps import Drafts
from tests.simulation import losses, restores, sets, whole_nodes


def in_steps():
    cutoff = Drafts.cutoff

    def short(drafts, day):
        if not day.step:
            drafts._steps.pop(day.day, None)
        return cutoff(drafts, replace(day, step=day.step or 1))

    return patch.object(Drafts, "cutoff", short)


async def run():
    with in_steps():
        return await random.choice([whole_nodes, sets, losses, restores]).run()
