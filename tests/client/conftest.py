import time
from contextlib import closing
from itertools import count

import pytest

from hypersum.periods import day_of
from hypersum.tap import keeping
from tests.client.fakes import Fakes


@pytest.fixture
def fakes(tmp_path_factory):
    with closing(Fakes(tmp_path_factory.mktemp("fakes"))) as fakes:
        yield fakes


@pytest.fixture
def day(days=count()):  # noqa: B008
    """A day that no other test uses. It has not ended, so nothing publishes it unasked."""
    return day_of(24 * (int(time.time()) // 86400 + 2 + 3 * next(days)))


@pytest.fixture
def past_day(days=count()):  # noqa: B008
    """The same, for a test that signs its day off. The next three are its own too."""
    return day_of(24 * (18000 + 4 * next(days)))


@pytest.fixture(autouse=True)
def _own_cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
    monkeypatch.delenv("HYPERSUM_STORE", raising=False)


@pytest.fixture
def as_if_rotated(monkeypatch):
    """Have watchers take each file's writer to have begun another, for tests of what follows a removal."""
    monkeypatch.setattr(keeping, "latest_files", lambda *_: set())
