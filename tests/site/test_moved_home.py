"""A node follows the home archive to its new place."""

import asyncio
from types import SimpleNamespace

import pytest

from hypersum.archive.objects import ArchiveFailure
from hypersum.errors import Unavailable
from hypersum.protocol import api
from hypersum.server.archived import Archived


def test_a_node_whose_home_fails_asks_whether_that_has_moved(tmp_path):
    old, new = (api.Home("id", str(tmp_path / name)) for name in ("old", "new"))
    for name in "old", "new":
        (tmp_path / name / "id").mkdir(parents=True)
        (tmp_path / name / "id" / "id").touch()
    homes, tried = [old], []

    async def ask(*_):
        return homes[-1]

    def work(archive):
        tried.append(archive.address)
        if archive.address == old.place and len(tried) > 1:
            raise ArchiveFailure("it refuses the keys")
        return archive.address

    async def read():
        archived = Archived(SimpleNamespace(ask=ask, me=SimpleNamespace(id="0")))
        assert await archived._use(work, 60) == old.place
        with pytest.raises(Unavailable, match="refuses"):
            await archived._use(work, 60)
        homes.append(new)
        assert [await archived._use(work, 60) for _ in range(2)] == [new.place] * 2

    asyncio.run(read())
    assert tried == [old.place] * 3 + [new.place] * 2
