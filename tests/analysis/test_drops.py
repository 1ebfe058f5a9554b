"""A folder's readers are told of each drop that its captures state, once, and of merged packets."""

import itertools

import pytest

import hypersum
from hypersum import build
from hypersum.capture.statements import MOST_STATEMENTS
from hypersum.periods import start_s
from tests.support.analysis.commands import read, run
from tests.support.capture.drops import Writer, caveat, dropped

DAY, NEXT = "2026-12-01", "2026-12-02"
NOON, MIDNIGHT = start_s(DAY) + 12 * 3600, start_s(NEXT)


@pytest.fixture
def add(tmp_path):
    numbers = itertools.count()

    def add(*writers, tap="east", name=""):
        for writer in writers:
            (path := tmp_path / f"{name or next(numbers)}.pcapng").write_bytes(writer.data)
            assert not build.build([path], tmp_path / "store", jobs=1, tap=tap, packets_only=True).refused
        return tmp_path / "store"

    return add


def test_a_whole_day_that_states_drops_may_be_incomplete(add):
    store = add(Writer().packets(start_s(DAY), 600, step_s=144).stating(0, start_s(DAY), MIDNIGHT - 1))
    assert not read(store, f"manifest {DAY}")["may_be_incomplete"]
    add(
        Writer().packets(start_s(DAY) + 1, 600, step_s=144).stating(5400, start_s(DAY) + 1, MIDNIGHT - 1),
        tap="west",
    )
    found = read(store, f"manifest {DAY}")
    assert (found["packets"], found["may_be_incomplete"]) == (1200, True)
    assert [(one["kind"], one["dropped"]) for one in found["caveats"]] == [("drops", {"west": [5400, 0]})]
    text = "west's captures say that they dropped at least 5,400 packets between 00:00:01 and 24:00:00 UTC"
    assert text in run(store, f"stats {DAY}").stderr
    assert "dropped" not in run(store, f"stats {DAY} --tap east").stderr
    assert "up to 5,400 packets between 03:00:00 and 04:00:00" in run(store, f"stats {DAY} --hour 3").stderr


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 0, 1)])
@pytest.mark.parametrize(
    ("starts", "counts", "day", "last_hour"),
    [
        ((0, 0, 0), (10, 10, 25), (25, 0), (0, 15)),  # One writer's count goes on through its rotations.
        ((0, 1, 2), (10, 10, 25), (45, 0), (25, 0)),
        ((None,) * 3, (10, 10, 25), (0, 45), (0, 25)),  # It may be either.
    ],
)
def test_rotated_files_count_each_drop_once(add, order, starts, counts, day, last_hour):
    def file(at):
        first_s, since_s = NOON + 3600 * at, None if starts[at] is None else NOON + 3600 * starts[at]
        return Writer().packets(first_s).stating(counts[at], since_s, first_s + 3599)

    store = add(*map(file, order))
    assert (dropped(store, DAY), dropped(store, DAY, hours=(14,))) == ({"east": day}, {"east": last_hour})
    assert dropped(store, DAY, hours=(11, 15)) == {}


def test_a_file_that_grows_and_comes_again_counts_each_drop_once(add):
    writer = Writer().packets(NOON, dropped=1)
    store = add(writer, writer)
    assert dropped(store, DAY) == {"east": (200, 0)}
    add(writer.stating(230, NOON, NOON + 200).packets(NOON + 3600, dropped=1))
    assert dropped(store, DAY) == {"east": (430, 0)}
    add(writer.stating(450, NOON, NOON + 3800), writer)  # Only its statistics are new.
    add(writer, tap="west")
    found = read(store, f"manifest {DAY}")
    assert (found["packets"], found["files"], found["version"]) == (400, 1, 3)
    assert dropped(store, DAY) == {"east": (450, 0)}
    build.rebuild(store, DAY)
    assert dropped(store, DAY) == {"east": (450, 0)}
    for line in "verify {} --deep", "taps {}", "stats {} --tap east", "drill {} --by tap", "status {}":
        assert run(store, line.format(DAY)).exit_code == 0, line


def test_a_count_across_midnight_is_a_bound_on_each_side_and_packets_own_are_exact(add):
    store = add(Writer().packets(MIDNIGHT - 100).stating(70, MIDNIGHT - 100, MIDNIGHT + 100))
    add(Writer().packets(MIDNIGHT + 101).stating(75, MIDNIGHT - 100, MIDNIGHT + 301))
    add(Writer().packets(MIDNIGHT - 50, dropped=1), tap="west")
    assert dropped(store, DAY) == {"east": (0, 70), "west": (50, 0)}
    assert dropped(store, NEXT) == {"east": (5, 70), "west": (150, 0)}
    assert "at least 5 packets, and up to 70 more, between 00:00:00 and" in caveat(store, NEXT).text


def test_a_file_that_is_a_copy_still_tells_its_drops(add, tmp_path):
    store = add(Writer().packets(NOON, 600))
    (path := tmp_path / "part.pcapng").write_bytes(
        Writer().packets(NOON + 200).stating(70, NOON + 200, NOON + 400).data
    )
    for _ in range(2):
        build.build([path], store, jobs=1, tap="east", packets_only=True)
        found = read(store, f"manifest {DAY}")
        assert (found["packets"], found["version"], dropped(store, DAY)) == (600, 2, {"east": (70, 0)})


@pytest.mark.parametrize("is_told", [False, True])
def test_a_copy_s_drops_are_those_of_the_tap_that_has_its_packets(add, tmp_path, is_told):
    whole = Writer().packets(NOON, 600)
    store = add(whole.stating(70, NOON, NOON + 600) if is_told else whole)
    (path := tmp_path / "part.pcapng").write_bytes(
        Writer().packets(NOON + 400).stating(70, NOON, NOON + 600).data
    )
    assert build.build([path], store, jobs=1, tap="slices", packets_only=True).copies
    assert dropped(store, DAY) == {"east": (70, 0)}
    assert read(store, f"verify {DAY} --deep").items() >= {"ok": True, "recounted": 1, "expired": 0}.items()


def test_a_copy_of_two_taps_tells_the_drops_of_neither_again(add, tmp_path):
    add(Writer().packets(NOON, 600).stating(70, NOON, NOON + 600))
    store = add(Writer().packets(NOON + 900, 600).stating(5, NOON + 900, NOON + 1500), tap="west")
    joined = Writer().packets(NOON + 400).stating(70, NOON, NOON + 600).data
    joined += Writer().packets(NOON + 1300).stating(5, NOON + 900, NOON + 1500).data
    (path := tmp_path / "joined.pcapng").write_bytes(joined)
    assert build.build([path], store, jobs=1, tap="slices", packets_only=True).copies
    assert dropped(store, DAY) == {"east": (70, 0), "west": (5, 0)}


@pytest.mark.parametrize("sender", ["slices", "east"])
def test_drops_that_only_a_copy_of_two_taps_states_are_certain_for_neither(add, tmp_path, sender):
    add(Writer().packets(NOON, 600).stating(70, NOON, NOON + 600))
    store = add(Writer().packets(NOON + 900, 600), tap="west")
    joined = Writer().packets(NOON + 400).stating(70, NOON, NOON + 600).data
    joined += Writer().packets(NOON + 1300).stating(5, NOON + 900, NOON + 1500).data
    (path := tmp_path / "joined.pcapng").write_bytes(joined)
    for _ in range(2):
        assert build.build([path], store, jobs=1, tap=sender, packets_only=True).copies
        assert dropped(store, DAY) == {"east": (70, 5), "west": (0, 5)}
        assert read(store, f"verify {DAY} --deep").items() >= {"ok": True, "version": 3}.items()


@pytest.mark.parametrize(
    ("counts", "day", "last_hour"),
    [
        ((2**32 - 30, 2**32 - 10, 10, 30), (2**32 - 10, 40), (0, 20)),  # It wraps.
        ((1000, 5, 1000, 5), (1000, 1005), (0, 5)),  # Two writers began at once.
    ],
)
def test_a_count_that_falls_goes_on_as_a_bound(add, counts, day, last_hour):
    times_s = range(NOON, NOON + 4 * 3600, 3600)
    store = add(
        *(Writer().packets(s).stating(n, NOON, s + 200) for s, n in zip(times_s, counts, strict=True))
    )
    assert (dropped(store, DAY), dropped(store, DAY, hours=(15,))) == ({"east": day}, {"east": last_hour})


@pytest.mark.parametrize("sections", [96, 300])
def test_no_section_of_a_joined_file_is_left_out(add, sections):
    joined, step_s = Writer(), 86400 // sections
    firsts_s = range(start_s(DAY), MIDNIGHT, step_s)
    joined.data = b"".join(Writer().packets(s, 2).stating(10, s, s + 2).data for s in firsts_s)
    certain = 10 * min(sections, MOST_STATEMENTS)
    assert dropped(store := add(joined), DAY) == {"east": (certain, 10 * sections - certain)}
    assert dropped(store, DAY, hours=(23,))


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_a_running_count_is_told_only_on_the_day_of_its_rise(add, order):
    def file(at):
        return Writer().packets(NOON + 86400 * at).stating(10, NOON, NOON + 86400 * at + 200)

    store = add(*map(file, order))
    assert [dropped(store, f"2026-12-0{day}") for day in (1, 2, 3)] == [{"east": (10, 0)}, {}, {}]


@pytest.mark.parametrize("is_late", [False, True])
def test_a_days_first_file_is_retracted_without_the_last_reading_of_the_day_before(add, is_late):
    def file(first_s, count):
        writer = Writer().packets(first_s)
        return writer if count is None else writer.stating(count, NOON, first_s + 200)

    add(file(NOON, 1000))
    add(*[file(MIDNIGHT + 100, None)] * is_late, file(MIDNIGHT + 100, 1003), name="first")
    assert dropped(store := add(file(MIDNIGHT + 7200, 1010)), NEXT) == {"east": (7, 3)}
    assert run(store, f"retract {NEXT} --file east/first.pcapng").exit_code == 0
    assert (read(store, f"manifest {NEXT}")["packets"], dropped(store, NEXT)) == (200, {"east": (0, 10)})
    add(Writer().packets(MIDNIGHT + 9000), tap="west")
    assert run(store, f"retract {NEXT} --tap east").exit_code == 0
    assert not dropped(store, NEXT) and read(store, f"verify {NEXT} --deep")["ok"]


@pytest.mark.parametrize(
    ("days", "bound", "has_earlier"),
    [(NEXT, 10, False), (NEXT, 10, True), (f"{DAY}..{NEXT} --yes", 110, True)],
)
def test_nor_does_that_reading_go_if_the_retracted_file_passes_midnight_and_states_it(
    add, days, bound, has_earlier
):
    if has_earlier:
        add(Writer().packets(NOON).stating(900, NOON, NOON + 200))
    first = Writer().packets(MIDNIGHT - 300).stating(1000, NOON, MIDNIGHT - 60)
    add(first.packets(MIDNIGHT + 100).stating(1003, NOON, MIDNIGHT + 300), name="first")
    store = add(Writer().packets(MIDNIGHT + 7200).stating(1010, NOON, MIDNIGHT + 7400))
    assert run(store, f"retract {days} --file east/first.pcapng").exit_code == 0
    assert dropped(store, NEXT) == {"east": (0, bound)} and read(store, f"verify {NEXT} --deep")["ok"]


def test_a_count_without_a_start_is_never_certain(add):
    store = add(*(Writer().packets(s).stating(10, None, s + 200) for s in (NOON, NOON + 86400)))
    assert dropped(store, DAY) == dropped(store, NEXT) == {"east": (0, 10)}


def test_a_files_hourly_statistics_place_its_drops(add):
    writer = Writer()
    for hour in range(24):
        first_s = NOON + 3600 * hour
        writer.packets(first_s, 10).stating(700 * (hour >= 18), NOON, first_s + 3000)
    store = add(writer)
    assert (dropped(store, DAY), dropped(store, NEXT)) == ({}, {"east": (700, 0)})
    assert dropped(store, NEXT, hours=(5, 6)) == {"east": (700, 0)} and not dropped(store, NEXT, hours=(4, 7))


def test_merged_packets_get_a_note_and_nothing_is_missing(add):
    writer = (
        Writer().packets(start_s(DAY), 300, step_s=144, size=8900).packets(NOON, 3, step_s=144, size=17_000)
    )
    store = add(writer.packets(NOON + 432, 297, step_s=144))
    note = caveat(store, DAY, "offloading")
    assert "3 at east" in note.text and "ethtool -K" in note.text and "docs/tap-setup.md" in note.text
    assert not caveat(store, DAY, "offloading", hours=(11,))
    found = read(store, f"manifest {DAY}")
    assert (found["packets"], found["may_be_incomplete"]) == (600, False)


def test_drops_that_add_up_to_over_64_bits_stop_no_publication(tmp_path):
    for number in range(520):
        writer = Writer().packets(NOON + 2 * number, 1)
        for at in range(64):
            start_s = NOON - 1 - 64 * number - at
            writer.stating(2**48 - 1, start_s, NOON + 2 * number, by_system=2**48 - 1)
        (tmp_path / "east").mkdir(exist_ok=True)
        (tmp_path / f"east/{number}.pcapng").write_bytes(writer.data)
    assert not build.build([tmp_path / "east"], tmp_path / "store", jobs=1, packets_only=True).refused
    assert hypersum.open(tmp_path / "store").days()[0].packets == 520
    assert dropped(tmp_path / "store", DAY)["east"][0] >= 2**53
