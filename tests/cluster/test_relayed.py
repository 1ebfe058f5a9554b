"""Another tap's re-send waits for an archive, which nothing may put off for ever."""

import asyncio
import random
from dataclasses import replace
from unittest.mock import patch

import pytest

from hypersum.control import archive
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("tap", ["tap0", "other"])
def test_a_re_send_is_acknowledged_while_other_files_of_its_day_are_sent_again(tap, seed):
    async def scenario():
        files = [file_of(stream, start_s=0, packets=3) for stream in range(20)]
        cluster, write = Restored(files, "abcabc", Settings()), archive.write_archive
        await cluster.start_all()
        for file in files:
            await cluster.send(file)

        async def slowly(*arguments):
            await asyncio.sleep(1)
            return await write(*arguments)

        async def resend():
            while True:
                await cluster.send(random.choice(files[1:]), random.random())

        with patch.object(archive, "write_archive", slowly):
            others = [asyncio.ensure_future(resend()) for _ in range(4)]
            await asyncio.sleep(2)
            ack = await cluster.send_once(replace(files[0], tap=tap))
            for task in others:
                task.cancel()
        assert ack

    simulate(scenario(), seed)


@pytest.mark.parametrize("tap", ["tap1", "other"])
def test_a_re_send_is_acknowledged_though_the_day_before_has_lost_its_receipts(tap):
    async def scenario():
        crossing, file = file_of(3, start_s=86397, packets=6), file_of(4, start_s=86500, packets=4)
        cluster = Restored([crossing, file], "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        for sent in crossing, replace(crossing, tap="other"), file:
            await cluster.send(sent)

        def lose():
            for disk in cluster.disks.values():
                disk.blobs = {
                    n: b for n, b in disk.blobs.items() if not (n.startswith(DAY) and ".archive" in n)
                }

        await cluster.crash(await cluster.coordinator(), 0, lose)
        await asyncio.sleep(10)
        async with asyncio.timeout(60):
            await cluster.send(replace(file, tap=tap))

    simulate(scenario(), 0)
