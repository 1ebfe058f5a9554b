"""Members over their quota shrink their files one at a time, since each answers no read meanwhile."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from hypersum.etcd import upkeep
from hypersum.etcd.gate import Advert
from hypersum.etcd.members import Status
from hypersum.store.etcd import Header
from tests.simulation.loop import simulate

QUOTA = 1000


class FullMember:
    """Stands in for `Members`. Its calls take uneven times, so an advert may be out of date on arrival."""

    config, own_address = SimpleNamespace(etcd_quota_bytes=QUOTA), "here"

    def __init__(self, me, everyone):
        self.me, self.everyone = me, everyone
        self.advert, self.size, self.is_blocked = Advert(), QUOTA, False

    def announce(self, rewriting):
        self.advert = Advert(rewriting=rewriting)

    def status(self):
        return Status(Header(), db_size=self.size)

    async def adverts(self, mine):
        await asyncio.sleep(random.random())
        found = [mine if other is self else other and other.advert for other in self.everyone]
        await asyncio.sleep(random.random())
        return found

    async def post(self, _address, path, *_):
        if path == "maintenance/defragment":
            assert not any(other and other.is_blocked for other in self.everyone)
            self.is_blocked = True
            await asyncio.sleep(5)
            self.is_blocked, self.size = False, 0
        return self.status() if path == "maintenance/status" else upkeep.Alarms()

    async def make_room(self):
        await asyncio.sleep(random.random())
        await upkeep.make_room(self, self.status(), self.announce)


@pytest.mark.parametrize("dead", [None, 0, 3])
def test_every_live_member_makes_room_and_no_two_at_once(dead):
    async def scenario():
        everyone = []
        everyone += [None if me == dead else FullMember(me, everyone) for me in range(5)]
        live = list(filter(None, everyone))
        await asyncio.gather(*(member.make_room() for member in live))
        assert not any(member.size or member.advert.rewriting for member in live)

    for seed in range(30):
        simulate(scenario(), seed)
