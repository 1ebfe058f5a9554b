"""A cluster's readers are told of the drops that a followed file states, also in its very last bytes."""

import re

import pytest

from hypersum.console.filling import filling
from hypersum.deploy.pauses import Moment, write_pause
from hypersum.errors import Copy
from hypersum.periods import DAY_S, start_s
from hypersum.plan.stopped_taps import day_before
from hypersum.protocol import api
from tests.support.analysis.commands import run
from tests.support.capture.drops import Writer, caveat, dropped
from tests.support.client.live import next_day, tap  # noqa: F401


def told(tap, day):  # noqa: F811
    tap.link.publish(day)
    return dropped(tap.store, day)


@pytest.mark.parametrize("packets", [20, 200])
def test_closing_statistics_arrive_without_a_further_packet(tap, packets):  # noqa: F811
    tap.open("a.pcapng")
    writer = Writer()
    for part in range(3):
        tap.grow(writer.packets(tap.noon_s - 900 + packets * part, packets, dropped=1).data)
        tap.wait(20)
    assert told(tap, tap.day) == {"east": (3 * packets, 0)}
    tap.grow(writer.stating(1000, tap.noon_s - 900, tap.noon_s).data)
    tap.close()
    tap.wait(20, steps=20)
    sent = len(tap.link.sent)
    tap.wait(120, steps=20)
    assert (told(tap, tap.day), len(tap.link.sent)) == ({"east": (1000, 0)}, sent)
    assert re.search(r"\nincluded +1 ", run(tap.store, f"status {tap.day}").output)  # It is still one file.
    page = filling(tap.link, tap.day)
    assert (page["totals"]["included"]["files"], len(page["files"])) == (1, 1)
    tap.link.upload("east", "whole.pcapng", writer.data)
    before = tap.link.call(api.GetDay(tap.day))
    tap.link.upload("east", "again.pcapng", writer.data)
    assert told(tap, tap.day) == {"east": (1000, 0)} and before.packets == 3 * packets
    assert tap.link.call(api.GetDay(tap.day)).receipts == before.receipts
    for line in "verify {} --deep", "taps {}", "stats {} --tap east", "status {}", "rebuild {}":
        assert run(tap.store, line.format(tap.day)).exit_code == 0, line
    assert told(tap, tap.day) == {"east": (1000, 0)}


def test_a_recorders_pause_reaches_readers_once(tap):  # noqa: F811
    tap.link.upload("east", "a.pcapng", Writer().packets(tap.noon_s - 900).data)
    write_pause(tap.folder / "pause.pcapng", Moment(tap.noon_s - 700, 0), Moment(tap.noon_s - 699, 80))
    data = (tap.folder / "pause.pcapng").read_bytes()
    tap.wait(20, steps=20)
    assert told(tap, tap.day) == {"east": (0, 80)}
    before = tap.link.call(api.GetDay(tap.day)).receipts
    tap.link.upload("east", "again.pcapng", data)
    assert tap.link.call(api.GetDay(tap.day)).receipts == before


def test_a_day_that_has_only_a_pause_is_published_and_takes_packets_later(tap):  # noqa: F811
    write_pause(
        path := tap.folder / "pause.pcapng", Moment(tap.noon_s - 700, 0), Moment(tap.noon_s - 699, 80)
    )
    tap.link.upload("east", path.name, path.read_bytes())
    assert told(tap, tap.day) == {"east": (0, 80)}
    for line in "verify {} --deep", "taps {}", "status {}", "rebuild {}":
        assert run(tap.store, line.format(tap.day)).exit_code == 0, line
    tap.link.upload("east", "a.pcapng", Writer().packets(tap.noon_s - 900).data)
    assert told(tap, tap.day) == {"east": (0, 80)} and tap.link.call(api.GetDay(tap.day)).packets == 200


def test_a_pause_hides_no_gap_of_a_tap_that_has_sent_nothing_else(tap):  # noqa: F811
    day, noon_s = next_day(tap.day), tap.noon_s + DAY_S
    tap.link.upload("east", "a.pcapng", Writer().packets(tap.noon_s).data)
    tap.link.publish(tap.day)
    write_pause(path := tap.folder / "pause.pcapng", Moment(noon_s, 0), Moment(noon_s + 1, 80))
    tap.link.upload("east", path.name, path.read_bytes())
    tap.link.upload("west", "b.pcapng", Writer().packets(start_s(day), 600, step_s=144).data)
    assert told(tap, day) == {"east": (0, 80)} and caveat(tap.store, day, "gaps").taps == ("east",)
    for line in "verify {} --deep", "taps {}", "drill {} --by tap", "stats {} --tap west", "rebuild {}":
        assert run(tap.store, line.format(day)).exit_code == 0, line


def test_a_copy_that_is_turned_away_tells_its_drops(tap):  # noqa: F811
    first_s = tap.noon_s - 900
    tap.link.upload("east", "all.pcapng", Writer().packets(first_s, 600).data)
    with pytest.raises(Copy):
        tap.link.upload(
            "east", "part.pcapng", Writer().packets(first_s + 200).stating(7, first_s, first_s + 400).data
        )
    assert told(tap, tap.day) == {"east": (7, 0)}


def test_a_followed_files_earlier_day_hears_of_its_drops_once(tap):  # noqa: F811
    since_s, receipts = start_s(tap.day) + DAY_S - 300, []
    tap.open("a.pcapng")
    tap.grow((writer := Writer().packets(since_s)).data)
    tap.wait()
    for part in range(1, 6):
        writer.packets(since_s + 200 * part)
        tap.grow(
            writer.stating(10 * part, since_s, since_s + 200 * part + 199).data if part > 2 else writer.data
        )
        tap.wait()
        receipts.append(tap.link.call(api.GetDay(tap.day)).receipts)
    assert receipts[2] == receipts[-1]
    assert (told(tap, tap.day), told(tap, next_day(tap.day))) == ({"east": (0, 30)}, {"east": (20, 30)})


def test_a_day_keeps_its_counters_reading_at_midnight_when_the_file_that_passes_it_goes(tap):  # noqa: F811
    start, midnight = tap.noon_s - 2 * DAY_S, start_s(tap.day) - DAY_S
    first = Writer().packets(midnight - 300).stating(1000, start, midnight - 60)
    tap.link.upload("east", "a.pcapng", first.packets(midnight + 9).stating(1003, start, midnight + 300).data)
    tap.link.upload(
        "east", "b.pcapng", Writer().packets(midnight + 900).stating(1010, start, midnight + 1200).data
    )
    assert told(tap, day := day_before(tap.day)) == {"east": (7, 3)}
    assert run(tap.store, f"retract {day} --file east/a.pcapng").exit_code == 0
    assert dropped(tap.store, day) == {"east": (0, 10)}
