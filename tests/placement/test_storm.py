"""Years of an operator's troubles, drawn at random.

For more: STORM_SEEDS=0-200 pytest -n 4 <this file>.
"""

import asyncio
import os
import random

import pytest

from hypersum.protocol import api
from tests.placement.disks import at_risk, kept_captures, promised, until, until_exact, until_safe
from tests.placement.site import day_after, run

STEPS = 6
FIRST, LAST = map(int, os.environ.get("STORM_SEEDS", "0-3").split("-"))


class Storm:
    """Each trouble strikes one worker, while another machine may be off or cut off."""

    def __init__(self, site, zones):
        self.site, self.zones = site, zones

    @property
    def sound(self):
        return [machine for machine in self.site.running if not machine.read_only]

    async def turn_over(self, machine):
        await self.site.add(random.choice(self.zones))
        await self.site.drain(machine, patience_s=600)
        self.site.destroy(machine)

    async def replace_dead(self, machine):
        self.site.destroy(machine)
        await asyncio.sleep(random.choice([0, 5, 40]))
        await self.site.add(
            machine.zone, **random.choice([{}, {"address": machine.address}, {"id": machine.id}])
        )

    async def restart_changed(self, machine):
        self.site.stop(machine)
        await asyncio.sleep(random.choice([0, 5, 40]))
        machine.zone = random.choice(self.zones)
        machine.address = random.choice([machine.address, f"m{random.getrandbits(32)}:1"])
        await self.site.start(machine)

    async def fill_disk(self, machine):
        machine.foreign_bytes = int(random.uniform(0.86, 1) * machine.capacity)
        await self.site.add(machine.zone)

    async def turn_read_only(self, machine):
        machine.read_only = True
        await self.site.add(machine.zone)

    async def set_clock(self, _):
        for machine in self.site.running:
            machine.host.process.skew_s = 0
        (await self.site.coordinator()).host.process.skew_s = random.choice([-1, 1]) * 400 * 86400

    async def interrupt(self):
        await asyncio.sleep(random.uniform(0, 10))
        machine, lasting_s = await self.site.coordinator(), random.uniform(1, 30)
        if random.random() < 0.5:
            machine.host.process.paused = True
            await asyncio.sleep(lasting_s)
            machine.host.process.resume()
        else:
            self.site.stop(machine)
            await asyncio.sleep(lasting_s)
            await self.site.start(machine)

    async def step(self, day):
        troubles = (
            self.turn_over,
            self.replace_dead,
            self.restart_changed,
            self.fill_disk,
            self.turn_read_only,
        )
        trouble = random.choice([*troubles, self.set_clock])
        work = [trouble(random.choice([m for m in self.sound if not m.control])), self.site.fill([day])]
        await asyncio.gather(*work, *([self.interrupt()] if random.random() < 0.5 else []))
        assert at_risk(await promised(self.site), self.site.running, spare=0) == []
        await until_safe(self.site, 180, self.sound)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_the_tolerated_losses_lose_nothing_after_any_troubles(tmp_path, seed):
    async def scenario(site):
        storm = Storm(site, zones := random.choice(["a", "ab", "abc", "abcd"]))
        await site.found((zones * 12)[: random.choice([7, 9, 12])])
        await site.fill([-30, -29])
        first = kept_captures(site)
        site.network.late, site.network.doubled = random.choice([0, 0.002]), random.choice([0, 0.01])
        for day in range(-STEPS, 0):
            await storm.step(day)
        site.network.late = site.network.doubled = 0
        for machine in [machine for machine in site.running if machine.read_only]:
            await site.drain(machine)
            site.destroy(machine)
        await until_exact(site, counts=None)

        async def absent():
            # Where data shards have full copies, a stripe is safe before its parity is made again.
            return first - kept_captures(site)

        await until(absent, 10)
        site.destroy(*random.sample([machine for machine in site.running if not machine.control], 2))
        for day in -30, -1:
            await site.publish(day_after(day), api.Rebuild)

    run(scenario, tmp_path, seed)
