import pytest

from hypersum.analysis.hunt import follow


@pytest.fixture(autouse=True)
def no_slow_hunts():
    """A follower leaves a slow hunt to a later turn. Here its turn waits, however slow the machine is."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(follow, "PATIENCE_S", 600)
        patch.setattr(follow, "SLOW_S", 600)
        yield
