"""A catalog that went backwards and served for a while."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.messages import FoundCatalog
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import publish, started
from tests.support.simulation.witnesses import lose_catalog, start

LONG = file_of(30, start_s=0, packets=300, cells=5)


def secret(name):
    return name.ljust(32, "-")


async def create(cluster, name, role="read"):
    await cluster.ask(api.CreateToken(name, secret(name), role))


async def names(cluster):
    return [token.name for token in await cluster.ask(api.ListTokens())]


class Fork:
    """Five of nine nodes go back to this moment, after the other four have kept the true history."""

    def __init__(self, cluster):
        self.cluster, self.old, self.new = cluster, cluster.members[:5], cluster.members[5:]
        self.go_back = None  # Until the histories have parted.

    async def true_history(self, shared=(), *calls):
        """The `shared` files are first published without the four, so that both histories can read them."""
        if shared:
            spare = self.old[3:]  # Without them the first, which is in both histories, gets a copy.
            await stop(self.cluster, [*spare, *self.new], 15)
            await publish(self.cluster, shared, DAY)
            await asyncio.sleep(6)
            await start(self.cluster, spare)
        for call in calls:
            await self.cluster.ask(call)
        await asyncio.sleep(6)
        self.go_back = image_of(self.cluster, *self.old)
        if shared:
            await start(self.cluster, self.new)
        await stop(self.cluster, self.old[1:], 10)
        self.cluster.host(self.old[0]).node.election.coordinator.journal.mend()  # Onto the four.
        await asyncio.sleep(6)

    async def side_history(self, *, founded=False):
        await asyncio.sleep(2)  # The labels then know of later commits than the journal does.
        await stop(self.cluster, [self.old[0], *self.new], 5)
        lose_catalog(self.cluster, self.old) if founded else self.go_back()
        await start(self.cluster, self.old)
        await self.cluster.ask(FoundCatalog())

    async def halt(self):
        await start(self.cluster, self.new)
        assert "gone backwards" in (await self.cluster.ask(api.GetStatus())).halted

    async def restore(self, **options):
        await self.halt()
        await self.cluster.ask(api.Restore(without=5, **options))


async def forked(files=()):
    cluster = await started("abc" * 3, files, give_up_node_s=10**6)
    cluster.judge.require = lambda *_: None  # It knows of only one history.
    return cluster, Fork(cluster)


async def packets(cluster):
    async with asyncio.timeout(120):
        goal = await cluster.ask(api.Publish(DAY))
        while not goal.is_reached(status := await cluster.ask(api.GetDay(DAY, goal))):
            pass
    return status.included_packets


@contextmanager
def as_release_0_5():
    withdrawn = Day.withdrawn
    with (
        patch.multiple("hypersum.control.restore.first_token", FIRST_TOKEN="nothing", UPGRADED="none"),
        patch.object(Day, "withdrawn", lambda *given: replace(withdrawn(*given), withdrawal_ids=())),
    ):
        yield
