"""An early copy may have too few packets to show that a time in it is wrong."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import pytest

from hypersum.errors import Refused
from hypersum.periods import DAY_S
from hypersum.tap.disk.facts import IDLE_S
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.stray_times import US, at, gaps_of, minute

FILLER = minute(9)[0]._replace(time_us=946684800 * US)


@pytest.mark.parametrize("early", [0, 2])
def test_an_early_copys_filler_refuses_no_later_file(early):
    async def scenario(days):
        for packets in minute(0)[:early], minute(0), minute(1), minute(2):
            await days.send(wire.pcap([FILLER, *packets]))
        assert days.total == 3 * 601
        with pytest.raises(Refused):
            await days.send(wire.pcap([FILLER, *minute(0)[::2]]))

    with_days(scenario)


@pytest.mark.parametrize("grows", [False, True])
@pytest.mark.parametrize("place, early, off_s", [(1, 5, -7200), (0, 3, -9 * DAY_S)])
def test_a_watcher_waits_a_while_for_the_packets_that_show_a_stray(tap, place, early, off_s, grows):
    capture = Capture(tap.noon_s)
    capture.packets[place] = tap.noon_s + off_s, capture.packets[place][1]
    tap.follow(capture, [early])
    tap.wait(IDLE_S / 2)
    assert not tap.link.sent
    if grows:
        tap.grow(capture.data(30))
    tap.wait(4 if grows else IDLE_S / 2 + 10)
    assert tap.link.sent == [("a.pcap", 0, 30 if grows else early)]


@pytest.mark.parametrize("early", [2, 5, 9])
@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize("stray", [19.99, 3, -5, 30])
def test_a_stray_in_an_early_copy_that_was_sent_hides_no_gap(early, place, stray):
    packets = at(10, 2000, 3600)
    packets[place:place] = at(stray)
    assert gaps_of([packets[:early], packets]) == gaps_of([packets]) == [(0, 10), (11, 24)]
