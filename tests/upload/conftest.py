import pytest

from hypersum.client.cluster import Cluster
from hypersum.protocol import cutting
from tests.client.conftest import day  # noqa: F401


@pytest.fixture(scope="module")
def nine(start_module_cluster):
    """One placement group, with a spare in each zone."""
    return start_module_cluster(9)


@pytest.fixture
def client(nine):
    with Cluster(nine.client_file) as client:
        yield client


@pytest.fixture
def small_pieces(monkeypatch, tmp_path):
    monkeypatch.setattr(cutting, "PIECE_BYTES", 2**16)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
