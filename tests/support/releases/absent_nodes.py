"""A released store whose nodes come back one by one."""

import pytest

from hypersum.protocol import api
from tests.releases.history import MISCOUNTED, UNPUBLISHED

HISTORY = "0.4.0-history"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


async def is_whole(cluster):
    assert not any(usage.lost for usage in (await cluster.migrated()).usage)
    assert (await cluster.reach(api.Rebuild(UNPUBLISHED))).included_packets == 20_900
    assert (await cluster.reach(api.Rebuild(MISCOUNTED))).included_packets == 1000
