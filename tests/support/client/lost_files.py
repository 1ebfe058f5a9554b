"""A spool and captures for files that go before they are sent."""

import pytest

from hypersum.periods import start_s
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY, TUESDAY, Tap


def capture_at(day, second):
    return Capture(start_s(day) + second, seed=second).data()


@pytest.fixture
def spool(tmp_path):
    spool = Tap(tmp_path / "spool")
    spool.notes = []

    def restart():
        spool.watcher.close()
        sender = Sender(spool, on_note=spool.notes.append, skips_unfit=True)
        spool.watcher = Watcher(sender, [spool.folder], remove_sent=True, clock=lambda: spool.now_s)

    spool.restart = restart
    restart()
    spool.add("east/a.pcap", capture_at(MONDAY, 0))
    spool.wait()
    yield spool
    spool.watcher.close()


def signs_monday_off(spool):
    spool.add("east/z.pcap", capture_at(TUESDAY, 0))
    spool.wait(10)
    spool.wait(2 * IDLE_S)
    return spool.signed == [("east", MONDAY)]
