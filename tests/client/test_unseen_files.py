"""A file that a watcher never saw holds no sign-off, whatever the names. Readers are told of its time."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import pytest

from hypersum.periods import start_s
from hypersum.protocol import api
from tests.client.commands import run, write
from tests.client.spools import pretend_nfs
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.unseen_files import FILE_S, end_the_day, file_at

# The number and the time in the names of a day's six files, and the places of those that can't be seen.
RUNS = {
    "a number is missing": ("1:00 2:04 3:08 4:12 5:16 6:20", [2]),
    "two runs' numbers join up": ("1:00 2:04 3:08 1:12 2:16 3:20", [2, 3, 4]),
    "the clock is set back to before the first file": ("1:22 2:10 3:11 4:12 5:13 6:14", [1]),
    "the clock is set back by several rotations": ("1:10 2:11 3:12 4:13 5:10 6:11", [4]),
    "a restart in the repeated hour": ("1:01 2:02 3:03 1:04 2:03 3:04", [1]),
    "the old run rotates after the new one's start": ("1:00 2:01 3:02 1:03 4:04 2:05", [2]),
    "the copier stops early": ("1:00 2:04 3:08 4:12 5:16 6:20", [5]),
}


def covers(gaps, place):
    first_s = place * FILE_S
    return any(gap.start_s <= first_s + 1 and first_s + FILE_S - 60 <= gap.end_s for gap in gaps)


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("case", RUNS)
def test_a_day_is_signed_off_and_has_a_gap_just_where_files_were_lost(tap, case, is_whole):
    names, lost = RUNS[case][0].split(), [] if is_whole else RUNS[case][1]
    for place, name in enumerate(names):
        number, hour = name.split(":")
        tap.now_s = start_s(tap.day) + (place + 1) * FILE_S
        if place not in lost:
            write(tap.folder / f"ring_0000{number}_20270104{hour}0000.pcap", file_at(tap, place).data())
        tap.wait()
    gaps = end_the_day(tap)
    assert [place for place in range(6) if covers(gaps, place)] == lost and bool(gaps) != is_whole


@pytest.mark.parametrize("seen_packets", [0, 120])
def test_readers_are_told_of_a_ring_that_turns_while_the_watcher_is_held_up(tap, seen_packets):
    tap.follow(first := file_at(tap, 0), [seen_packets])
    tap.grow(first.data())
    tap.close()
    (tap.folder / "a.pcap").unlink()  # And the next two files have come and gone.
    if not seen_packets:  # Otherwise it would still have the file open, and know that it has packets.
        tap.restart()
    for place in 3, 4, 5:
        write(tap.folder / f"{place}.pcap", file_at(tap, place).data())
    gaps = end_the_day(tap)
    assert covers(gaps, 1) and covers(gaps, 2) and covers(gaps, 0) == (not seen_packets)
    assert "east has no file from" in run("top", tap.day, "--store", tap.store).err


def test_on_nfs_readers_are_told_of_a_buffer_that_another_writers_newer_file_hides(tap, monkeypatch):
    pretend_nfs(monkeypatch, tap.folder)
    capture = Capture(start_s(tap.day), 1440, step_s=60)
    write(path := tap.folder / "20270104-01.pcap", capture.data(1200))
    tap.wait()
    assert covers(end_the_day(tap), 5)
    write(path, capture.data())
    tap.wait(1000)
    assert tap.link.call(api.GetDay(tap.day)).packets == 1440
