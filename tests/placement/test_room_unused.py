"""No published capture goes to make room for a file that would then be refused."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.errors import Busy, DiskFull, Refused
from hypersum.node.ingest import TRIALS
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.protocol.messages import WantRoom
from hypersum.protocol.uploads import PutTrial
from hypersum.store import index
from tests.faults.captures import FILE_HEADER, record
from tests.placement.site import day_after, run
from tests.support.placement.room import expired, leave_spare, offer

OLDEST, NEWER, AWAY = day_after(-3), day_after(-2), day_after(-9)


def records(day, count, *, net=1, every_s=10):
    pairs = ((f"10.{net}.0.{n % 9}", "10.9.0.1") for n in range(count))
    return [record(start_s(day) + 600 + int(n * every_s), n, pair) for n, pair in enumerate(pairs)]


def quiet_thread(size):
    """So few packets amid those of `OLDEST` that only a reading shows them to be others."""
    pair, second = ("10.2.0.1", "10.9.0.1"), start_s(OLDEST) + 605
    return [record(second + n, n, pair, bytes(size // 8)) for n in range(8)]


async def with_little_room(site, *, small=0):
    """A `small` file has so few packets that a busy one of its time must itself be read for them."""
    machines = await site.found("aaa")
    if small:
        await site.send(FILE_HEADER + b"".join(records(OLDEST, small, net=3, every_s=3)))
    for day in OLDEST, NEWER:
        await site.send(FILE_HEADER + b"".join(records(day, 6000)))
        site.sent[day] = 6000 + small * (day == OLDEST)
        await site.ask(api.Publish(day))
    await asyncio.sleep(20)
    leave_spare(150_000, machines)
    await asyncio.sleep(3)
    return machines


async def tried(site, packets, rounds=9, *, tap="other", separate=False):
    """Return the request that a node seals when it has been sent the file so many times."""
    data, parent = FILE_HEADER + b"".join(packets), msgspec.msgpack.encode((None,))
    chunks, ingest = [*[data] * rounds, parent], site.running[0].host.node.ingest

    async def read():
        return chunks.pop() if chunks else b""

    head = PutTrial(tap, "file", len(parent), len(data), rounds, separate)
    return ingest.seals.open((await site.on(site.running[0], ingest.try_file(head, read))).sealed, WantRoom)


async def wait_for_room(site, packets, **details):
    try:
        file = await tried(site, packets, **details)
    except Refused as error:
        await asyncio.sleep(30)
        return str(error)
    return await keep_asking(site, file)


async def keep_asking(site, file):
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


def test_a_file_that_keeps_asking_is_judged_again_only_when_its_day_has_changed(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        file = await tried(site, (packets := records(OLDEST, 600))[200:])
        with patch.object(index, "judge_by_day", wraps=index.judge_by_day) as judged:
            for _ in range(3):
                await site.ask(file)
            assert judged.call_count == 1
            await site.send(FILE_HEADER + b"".join(packets))
            judged.reset_mock()
            await site.ask(file)
            assert judged.call_count == 1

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
        late = quiet_thread(200_000)
        assert await wait_for_room(site, late, tap="tap") == ""
        assert await expired(site) == [NEWER]
        await site.send(FILE_HEADER + b"".join(late))
        site.sent[OLDEST] = 6008
        assert (await site.ask(api.GetDay(OLDEST))).packets == 6008

    run(scenario, tmp_path)


def test_a_merge_that_only_a_reading_shows_gets_none(tmp_path):
    async def scenario(site):
        machines = await with_little_room(site)
        merge = records(OLDEST, 1, net=2) + records(OLDEST, 6000)
        await wait_for_room(site, merge)
        leave_spare(10**7, machines)
        with pytest.raises(Refused, match="every packet of"):
            await site.send(FILE_HEADER + b"".join(merge))
        assert not await expired(site)

    run(scenario, tmp_path)


def test_a_file_gets_none_until_it_has_been_read_as_often_as_that_takes(tmp_path):
    async def scenario(site):
        await with_little_room(site, small=3)
        late = records(OLDEST, 4000, net=2, every_s=0.003)
        assert await wait_for_room(site, late, tap="tap", rounds=1) == api.UNCOMPARED
        assert not await expired(site)

    run(scenario, tmp_path)


def test_health_calls_for_no_room_once_a_second_trial_has_refused_the_file(tmp_path):
    async def scenario(site):
        await with_little_room(site)
        merge = records(OLDEST, 1, net=2) + records(OLDEST, 6000)
        assert await site.ask(await tried(site, merge, rounds=1)) == api.UNCOMPARED
        assert "unfit-file" in await site.health()
        with pytest.raises(Refused, match="every packet of"):
            await tried(site, merge)
        assert "unfit-file" not in await site.health()

    run(scenario, tmp_path)


def test_a_file_gets_none_once_a_part_of_it_has_come_after_its_trial(tmp_path):
    async def scenario(site):
        await with_little_room(site)
        file = await tried(site, packets := records(day_after(0), 4000))
        assert await site.ask(file) == api.MAKING_ROOM
        await site.send(FILE_HEADER + b"".join(packets[2000:2100]))
        assert (await keep_asking(site, file)).startswith("no room is made")
        assert not await expired(site)

    run(scenario, tmp_path)


def test_a_restarted_writers_file_gets_room_and_counts_whole(tmp_path):
    async def scenario(site):
        await with_little_room(site)
        restarted = records(OLDEST, 8500)[5000:]
        assert await wait_for_room(site, restarted, tap="tap") == ""
        assert await expired(site) == [OLDEST]
        assert (await site.send(FILE_HEADER + b"".join(restarted))).new_packets == 3500

    run(scenario, tmp_path)


def test_a_trial_does_not_wait_for_long_behind_slow_senders(tmp_path):
    async def scenario(site):
        first, *_ = await site.found("aaa")
        for _ in range(TRIALS):
            await first.host.node.ingest._trials.acquire()
        with pytest.raises(Busy):
            await tried(site, records(NEWER, 1))

    run(scenario, tmp_path)


def put_overlapping_file(folder, packets):
    async def scenario(site):
        await with_little_room(site, small=3)
        late = FILE_HEADER + b"".join(records(OLDEST, packets, net=2, every_s=12 / packets))
        if not any([await offer(site, late) for _ in range(3)]):
            assert not await expired(site)
            raise DiskFull((await site.health())["unfit-file"])
        assert await expired(site) == [NEWER]

    run(scenario, folder)


def test_a_node_that_holds_a_whole_file_compares_it_and_gets_it_room(tmp_path):
    put_overlapping_file(tmp_path, 4000)


@pytest.mark.xfail(strict=True, raises=DiskFull, reason="J450: a PUT that isn't held is read only once")
@patch("hypersum.node.spooling.SPOOL_MEMORY_BYTES", 1000)
def test_room_is_made_for_a_put_that_must_be_compared_though_its_node_cannot_hold_it_yet(tmp_path):
    put_overlapping_file(tmp_path, 4900)
