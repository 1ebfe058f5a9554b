"""No published capture goes to make room for a file that would then be refused."""

import asyncio
import struct

import pytest
from msgspec.structs import replace

from hypersum.client.upload.room_request import request_for
from hypersum.errors import Refused
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.faults.captures import FILE_HEADER, record
from tests.placement.site import day_after, run
from tests.placement.test_room import expired, leave_spare

OLDEST, NEWER, AWAY = day_after(-3), day_after(-2), day_after(-9)


def records(day, count, *, net=1, every_s=10):
    pairs = ((f"10.{net}.0.{n % 9}", "10.9.0.1") for n in range(count))
    return [record(start_s(day) + 600 + int(n * every_s), n, pair) for n, pair in enumerate(pairs)]


async def with_little_room(site):
    machines = await site.found("aaa")
    for day in OLDEST, NEWER:
        await site.send(FILE_HEADER + b"".join(records(day, 6000)))
        site.sent[day] = 6000
        await site.ask(api.Publish(day))
    await asyncio.sleep(20)
    leave_spare(150_000, machines)
    await asyncio.sleep(3)
    return machines


async def wait_for_room(site, packets, **fields):
    file = replace(request_for("other", "file", iter([FILE_HEADER + b"".join(packets)])), **fields)
    for _ in range(15):
        if not (answer := await site.ask(file)):
            break
        await asyncio.sleep(2)
    return answer


@pytest.mark.parametrize("separate", [False, True])
def test_a_part_of_a_counted_file_gets_room_only_as_a_separate_observation(tmp_path, separate):
    async def scenario(site):
        await with_little_room(site)
        answer = await wait_for_room(
            site, records(OLDEST, 6000)[2000:], **{"separate": True} if separate else {}
        )
        assert await expired(site) == [OLDEST] * separate
        assert answer == "" if separate else "--separate" in answer

    run(scenario, tmp_path)


def test_a_file_of_a_day_that_is_in_an_archive_gets_none(tmp_path):
    async def scenario(site):
        elections = (machine.host.node.election for machine in await with_little_room(site))
        index = next(one.coordinator.index for one in elections if one and one.coordinator)
        index.put(replace(index.day(AWAY), off_site="an entry"))
        answer = await wait_for_room(site, records(AWAY, 4000))
        assert not await expired(site) and "archive" in answer

    run(scenario, tmp_path)


def test_the_captures_that_a_file_must_be_read_against_stay(tmp_path):
    async def scenario(site):
        await with_little_room(site)
        late = records(OLDEST, 4000, net=2, every_s=0.003)
        assert await wait_for_room(site, late) == ""
        assert await expired(site) == [NEWER]
        await site.send(FILE_HEADER + b"".join(late))
        site.sent[OLDEST] = 10_000
        assert (await site.ask(api.GetDay(OLDEST))).packets == 10_000

    run(scenario, tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C304: room is made before a file is read")
def test_a_merge_that_only_a_reading_shows_gets_none(tmp_path):
    async def scenario(site):
        machines = await with_little_room(site)
        merge = records(OLDEST, 4000, net=2, every_s=0.01) + records(OLDEST, 4)
        merge.sort(key=lambda packet: struct.unpack_from("<II", packet))
        await wait_for_room(site, merge)
        leave_spare(10**7, machines)
        with pytest.raises(Refused, match="shares packets"):
            await site.send(FILE_HEADER + b"".join(merge))
        assert not await expired(site)

    run(scenario, tmp_path)
