"""One suite for both backends."""

import asyncio
import contextlib
import os
import random
import signal
import sqlite3
import subprocess
import sys
import uuid

import pytest

from hypersum.errors import Corrupt, InvariantError, Unavailable
from hypersum.store import etcd
from hypersum.store.catalog import HEAD, MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from hypersum.store.sqlite import SqliteCatalog
from tests.ops.etcd_rig import Rig, needs_etcd


@pytest.fixture(params=["sqlite", "sqlite in process", pytest.param("etcd", marks=needs_etcd)])
def run(request, tmp_path):
    """Run a coroutine function, giving it a function that opens the same new catalog again."""

    async def main(test, make):
        async with contextlib.AsyncExitStack() as stack:

            def opener():
                catalog = make()
                stack.push_async_callback(catalog.close)
                return catalog

            await test(opener)

    if request.param != "etcd":
        shared = request.param == "sqlite"
        yield lambda test: asyncio.run(main(test, lambda: SqliteCatalog(tmp_path / "catalog", shared=shared)))
    else:
        with Rig(tmp_path, members=1) as rig:
            rig.start(0)
            asyncio.run(rig.all_serving())
            yield lambda test: asyncio.run(main(test, rig.catalog))


async def commit(catalog, puts, deletes=()):
    old = (await catalog.read(HEAD)).get(HEAD)
    assert await catalog.commit(old_head=old, new_head=uuid.uuid4().bytes, puts=puts, deletes=deletes)


def test_pages_from_any_key_on_give_every_record_once_and_end_when_they_have_enough(run):
    async def test(opener):
        catalog, entries = opener(), {f"k/{at:04}": os.urandom(94) for at in range(1000)}
        await commit(catalog, entries)
        found, start, sizes = {}, "i", []
        while page := await catalog.read_from(start, 100 * 100):
            assert not found.keys() & page.keys()
            found, start = found | page, max(page) + "\0"
            sizes.append(len(page))
        assert found == entries and len(sizes) > 5 and min(sizes[:-1]) >= 100

    run(test)


@needs_etcd
def test_paging_through_etcd_does_not_count_all_the_keys_for_each_page(tmp_path, monkeypatch):
    days = [f"20{year}-{month:02}-{day:02}" for year in (20, 21) for month in range(1, 11) for day in (1, 2)]
    entries, counted = {f"r/{day}/{at:03}": bytes(83) for day in days for at in range(100)}, []

    def parse(data, usual=etcd._parse_range):
        counted.append((page := usual(data)).remaining)
        return page

    async def read(catalog):
        await commit(catalog, entries)
        found, start = {}, ""
        while page := await catalog.read_from(start, 1):
            found, start = found | page, max(page) + "\0"
        await catalog.close()
        return found

    monkeypatch.setattr(etcd, "_parse_range", parse)
    monkeypatch.setattr(etcd, "FIRST_PAGE_KEYS", 20)
    monkeypatch.setattr(etcd, "HEDGE_S", etcd.LONGEST_HEDGE_S)
    with Rig(tmp_path, members=1) as rig:
        rig.start(0)
        asyncio.run(rig.all_serving())
        assert asyncio.run(read(rig.catalog())).keys() == {*entries, HEAD}
    assert sum(counted) < 15 * len(entries)  # With one range it is 100 times.


def test_a_commit_needs_the_current_head_and_may_be_repeated(run):
    async def test(opener):
        catalog = opener()
        assert await catalog.read("") == {}
        for old, new, won in [
            (b"0", b"1", False),
            (b"", b"1", False),
            (None, b"1", True),
            (None, b"1", True),
            (None, b"2", False),
            (b"1", b"3", True),
            (b"1", b"4", False),
        ]:
            while True:
                with contextlib.suppress(Unavailable):
                    puts = {f"by/{new.decode()}": b""}
                    assert await catalog.commit(old_head=old, new_head=new, puts=puts, deletes=()) == won
                    break
        assert await opener().read("") == {"by/1": b"", "by/3": b"", HEAD: b"3"}

    run(test)


def test_random_changes_match_a_dictionary(run):
    async def test(opener):
        catalog, model, rng = opener(), {}, random.Random(1)

        def word():
            return "".join(rng.choices("ab/%_\0é\U0010ffff", k=rng.randint(1, 3)))

        for _ in range(60):
            deletes = tuple(word() for _ in range(rng.randint(0, 2)))
            puts = {
                k: rng.randbytes(rng.randint(0, 9)) for _ in range(9) if not (k := word()).startswith(deletes)
            }
            await commit(catalog, puts, deletes)
            model = {key: value for key, value in model.items() if not key.startswith(deletes)} | puts
            prefix = word()[:1]
            expected = sorted(item for item in model.items() if item[0].startswith(prefix))
            assert list((await catalog.read(prefix)).items()) == expected

    run(test)


def test_racing_writers_lose_no_increment(run):
    async def increment(catalog):
        mine = []
        while len(mine) < 10:
            state, head = await catalog.read(""), uuid.uuid4().bytes
            count = int(state.get("count", 0))
            with contextlib.suppress(Unavailable):
                puts = {"count": b"%d" % (count + 1), f"by/{count}": head}
                if await catalog.commit(old_head=state.get(HEAD), new_head=head, puts=puts, deletes=()):
                    mine.append((f"by/{count}", head))
        return mine

    async def test(opener):
        won = await asyncio.gather(*(increment(opener()) for _ in range(3)))
        assert (await opener().read("by/")).items() >= {item for mine in won for item in mine}

    run(test)


def test_the_largest_commit_fits_and_a_large_read_is_one_moment(run):
    async def test(opener):
        catalog, other = opener(), opener()
        value = os.urandom(MAX_COMMIT_BYTES // MAX_COMMIT_KEYS - 6)
        puts = {f"k/{n:04}": value for n in range(MAX_COMMIT_KEYS)}
        await commit(catalog, puts)
        assert await catalog.read("k/") == puts
        await commit(catalog, {"k/": b"", "k/z": b""})
        reading = asyncio.create_task(catalog.read("k/"))
        while not reading.done():
            await commit(other, dict.fromkeys(("k/", "k/z"), uuid.uuid4().bytes))
        assert reading.result()["k/"] == reading.result()["k/z"]
        for bad, deletes in [(puts | {"x": b""}, ()), ({"ab": b""}, ("a",)), ({}, ("",)), ({HEAD: b""}, ())]:
            with pytest.raises(InvariantError):
                await commit(catalog, bad, deletes)

    run(test)


def test_records_of_very_different_sizes_are_read_whole(run):
    async def test(opener):
        catalog, expected = opener(), {}
        for group, (count, size) in enumerate([(300, 10), (1000, 15_000), (4, 3 * 2**20), (2000, 0)]):
            puts = {f"k/{group}/{n:04}": os.urandom(size) for n in range(count)}
            for half in 0, 1:
                await commit(catalog, dict(list(puts.items())[half::2]))
            expected |= puts
        assert await catalog.read("k/") == expected
        assert await catalog.read("k/2/") == {
            key: expected[key] for key in expected if key.startswith("k/2/")
        }

    run(test)


BUSY_WRITER = """
import asyncio, os, pathlib, sys
from hypersum.store.sqlite import SqliteCatalog
assert "aiohttp" not in sys.modules
async def main():
    catalog = SqliteCatalog(pathlib.Path(sys.argv[1]))
    while True:
        old = (await catalog.read("head")).get("head")
        await catalog.commit(old_head=old, new_head=os.urandom(8), puts={"x": os.urandom(2**20)}, deletes=())
        print(flush=True)
asyncio.run(main())
"""


def test_a_paused_process_never_holds_the_sqlite_file(tmp_path):
    path = tmp_path / "catalog"
    command = [sys.executable, "-c", BUSY_WRITER, path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as writer:

        async def test():
            catalog = SqliteCatalog(path)
            for _ in range(20):
                writer.stdout.readline()
                await asyncio.sleep(random.uniform(0, 0.02))
                os.killpg(writer.pid, signal.SIGSTOP)
                # Raises Unavailable if the file stays locked, whether or not the head matches.
                assert not await catalog.commit(old_head=b"none", new_head=b"mine", puts={}, deletes=())
                os.killpg(writer.pid, signal.SIGCONT)
            await catalog.close()

        try:
            asyncio.run(test())
        finally:
            writer.kill()


def test_a_changed_record_is_refused(tmp_path):
    async def test():
        catalog = SqliteCatalog(tmp_path / "catalog")
        await commit(catalog, {"a": b"1"})
        with contextlib.closing(sqlite3.connect(tmp_path / "catalog")) as database, database:
            database.execute("UPDATE catalog SET key = ? WHERE key = ?", (b"b", b"a"))
        with pytest.raises(Corrupt, match="'b' fails its checksum"):
            await catalog.read("")
        await catalog.close()

    asyncio.run(test())
    assert (tmp_path / "catalog").stat().st_mode & 0o077 == 0
