"""A copy is counted if its day is deleted, and filled again without what it was a copy of."""

# ruff: noqa: F811 (the fixtures are imported)

import pytest

from hypersum.errors import Copy
from hypersum.periods import DAY_S
from hypersum.protocol import api
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.capture import forms
from tests.client.commands import write
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.removal import delete_day
from tests.support.client.sign_off import signs_off


@pytest.mark.parametrize("source", ["lab", "east"])
def test_a_copy_is_judged_again_after_its_day_was_deleted(tap, tmp_path, source):
    whole = Capture(tap.noon_s)
    path = write(tmp_path / source / "a.pcap", whole.data())
    tap.wait(10, steps=10) if source == "east" else send(Sender(tap.link), [path])
    write(tap.folder / "slice.pcap", forms.pcap(whole.packets[100:500]))
    tap.wait(10, steps=10)
    assert sum(isinstance(line, Copy) for line in tap.lines) == 1
    path.unlink()
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "b.pcap", Capture(tap.noon_s + 100, seed=1).data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    if source == "east":  # The tap's own source has to come back, and must not find its slice counted.
        assert not signs_off(tap)
        write(path, whole.data())
    assert signs_off(tap)
    assert tap.link.call(api.GetDay(tap.day)).packets == 600 + (400 if source == "lab" else 600)
