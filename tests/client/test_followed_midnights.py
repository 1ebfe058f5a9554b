"""A real watcher follows a file that pauses across midnight, and a real cluster's readers judge it whole."""

# ruff: noqa: F811 (the fixture `tap` is imported)

from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from tests.client.commands import run
from tests.site.archives import view
from tests.support.client.live import Capture, next_day, tap  # noqa: F401


def gaps(store, day):
    return [gap for note in view(store, day).notes() for gap in note.gaps.get("east", ())]


def test_a_published_day_is_told_that_its_file_went_on(tap, tmp_path):
    day, after, at = tap.day, next_day(tap.day), ("--store", tap.store)
    capture, late = Capture(start_s(day) + DAY_S - 1200, step_s=1), Capture(start_s(after) + 600, seed=1)
    capture.packets, capture.keys = capture.packets + late.packets, capture.keys + late.keys
    tap.follow(capture, [300, 600])
    tap.link.publish(day)
    morning, _evening = gaps(tap.store, day)
    for count in 900, 1200:
        tap.grow(capture.data(count))
        tap.wait()
    assert tap.cells() == capture.cells() and gaps(tap.store, day) == [morning]
    assert gaps(tap.store, after)[0][0] > 600

    for command in ("verify", "--deep"), ("status", "--windows"), ("taps",), ("drill", "--by", "proto"):
        run(command[0], day, *command[1:], *at)
    assert "only a note" in run("status", day, "--windows", *at).out
    assert tap.link.upload("east", "again", capture.data()).duplicate
    tap.link.rebuild(day)
    run("archive", day, "--to", tmp_path / "archive", *at)
    assert gaps(tap.store, day) == gaps(tmp_path / "archive", day) == [morning]
    for one in after, day:
        tap.link.publish(one)
        tap.link.call(api.Delete(one, unarchived=True))
        assert tap.link.upload("east", "again", capture.data()).new_packets == 600
        assert tap.cells() == capture.cells() and gaps(tap.store, day) == [morning]
