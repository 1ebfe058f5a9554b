"""A spool into which writers rotate their files."""

import pytest

from hypersum.periods import start_s
from tests.capture import forms
from tests.support.client.live import Capture
from tests.support.client.watcher import TUESDAY, Tap

MIDNIGHT_S = start_s(TUESDAY)


def covering(first_s, last_s, seed=None):
    """Return a capture of 120 packets. The times count from Monday's end."""
    capture = Capture(0, 120, seed=seed or abs(first_s))
    times = (MIDNIGHT_S + first_s + (last_s - first_s) * at // 119 for at in range(120))
    return forms.pcap([(second, frame) for second, (_, frame) in zip(times, capture.packets, strict=True)])


@pytest.fixture
def spool(tmp_path):
    spool = Tap(tmp_path / "east")
    spool.restart(remove_sent=True)
    yield spool
    spool.watcher.close()


def bring(spool, name, first_s, last_s):
    spool.now_s = max(spool.now_s, MIDNIGHT_S + last_s + 1)
    spool.add(name, covering(first_s, last_s))
    spool.wait()
