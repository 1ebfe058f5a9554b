"""A file that goes before it is sent holds its days, and what one tap waits for holds up nothing else."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import gzip
import os
import random
import time
from pathlib import Path

import pytest

from hypersum.client import gaps, unfinished, watch
from hypersum.client.owed import Sight
from hypersum.client.sending import Sender, send
from hypersum.client.tapfiles import IDLE_S, RETRY_S, Stamp
from hypersum.client.upload import lack_of_room
from hypersum.client.watch import Watcher
from hypersum.errors import Busy
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from tests.client import test_watch
from tests.client.commands import write
from tests.client.fakes import fail
from tests.client.spools import pretend_hidden_writers, pretend_nfs
from tests.client.test_live import Capture, tap  # noqa: F401
from tests.client.test_removal import append_after_removal
from tests.client.test_sign_off import signs_off
from tests.client.test_watch import MONDAY, TUESDAY

LIKE_A_GAP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="T203: a gap has the same names")
FAR_BACK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="T250: it passes for another run")


def capture_at(day, second):
    return Capture(start_s(day) + second, seed=second).data()


@pytest.fixture
def spool(tmp_path):
    spool = test_watch.Tap(tmp_path / "spool")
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


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_file_that_goes_unsent_is_named_and_holds_its_day_until_it_is_back(spool, is_overwritten, restarts):
    spool.up = False
    spool.add("east/b.pcap", lost := capture_at(MONDAY, 300))
    spool.wait()
    if not is_overwritten:
        (spool.folder / "east/b.pcap").unlink()
    spool.add("east/b.pcap" if is_overwritten else "east/c.pcap", capture_at(TUESDAY, 0))
    spool.up = True
    if restarts:
        spool.restart()
    spool.wait(3 * IDLE_S)
    assert spool.signed == [] and sum("b.pcap was removed" in note for note in spool.notes) == 1
    spool.add("east/found.pcap.gz", gzip.compress(lost))
    spool.wait()
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def test_a_copy_of_a_sent_file_that_goes_unsent_holds_nothing(spool):
    with spool.open("east/a.pcap.gz", gzip.compress(capture_at(MONDAY, 0))):
        spool.wait()
    (spool.folder / "east/a.pcap.gz").unlink()
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def signs_monday_off(spool):
    spool.add("east/z.pcap", capture_at(TUESDAY, 0))
    spool.wait(10)
    spool.wait(2 * IDLE_S)
    return spool.signed == [("east", MONDAY)]


@pytest.mark.parametrize(("packets", "is_blind"), [(0, True), (300, True), (300, False)])
def test_a_ring_that_turns_while_the_watcher_is_held_up_holds_its_day(spool, packets, is_blind):
    data = capture_at(MONDAY, 300)
    with spool.open("east/b.pcap", Capture(start_s(MONDAY) + 300, seed=300).data(packets)) as file:
        os.utime(file.fileno(), (start_s(TUESDAY) - 1,) * 2)
        spool.wait()
        file.write(data[file.tell() :])
    (spool.folder / "east/b.pcap").unlink()
    spool.now_s += 12 * is_blind  # Later files have come and gone.
    with spool.open("east/y.pcap", b""):
        spool.wait()
    assert signs_monday_off(spool) != is_blind
    assert sum("wasn't looking" in note for note in spool.notes) == is_blind


def test_a_file_that_gets_the_inode_of_a_missed_one_does_not_stand_for_it(spool, tmp_path):
    with spool.open("east/b.pcap", b"") as file:
        os.utime(file.fileno(), (start_s(TUESDAY) - 1,) * 2)
        spool.wait()
    (spool.folder / "east/b.pcap").rename(inode := tmp_path / "inode")
    spool.restart()
    spool.wait()
    write(inode, capture_at(TUESDAY, 1)).rename(spool.folder / "east/other.pcap")
    assert not signs_monday_off(spool) and "wasn't looking" in spool.notes[-1]


def test_a_file_that_goes_while_its_upload_waits_holds_its_day(spool, monkeypatch):
    upload = spool.upload

    def wait_out_an_outage(tap, name, *others, **options):
        if name == "b.pcap":
            (spool.folder / "east/b.pcap").unlink()
            spool.now_s += 12
        return upload(tap, name, *others, **options)

    monkeypatch.setattr(spool, "upload", wait_out_an_outage)
    spool.add("east/b.pcap", capture_at(MONDAY, 300))
    assert not signs_monday_off(spool) and ("b.pcap", 600) in spool.sent


@pytest.mark.parametrize(("before", "missing", "after"), [(1, 2, 3), (900, 1, 2)])
def test_a_number_that_dumpcaps_names_lack_holds_its_day_until_it_comes(spool, before, missing, after):
    def add(number, second):
        spool.add(f"east/ring_{number:05}_202701040000{second}.pcap", capture_at(MONDAY, second))

    add(before, 10)
    spool.wait()
    spool.restart()
    add(after, 30)
    assert not signs_monday_off(spool) and f"file number {missing:05}," in spool.notes[-1]
    add(missing, 20)
    assert signs_monday_off(spool)


@pytest.fixture(params=[1, gaps.LOOSE_FILES])
def loose_files(request, monkeypatch):
    """With one, files are joined into stretches at once, as a long-running watcher's earlier files are."""
    monkeypatch.setattr(gaps, "LOOSE_FILES", request.param)


def add_numbered(spool, number, local_time, second=None):
    data = capture_at(MONDAY, second or 0)
    spool.add(f"east/ring_{number:05}_20270104{local_time}.pcap", data if second else data[:24])


@pytest.mark.parametrize("second", [30, None])
@pytest.mark.usefixtures("loose_files")
def test_dumpcaps_numbers_have_no_gap_when_summer_time_ends(spool, second):
    add_numbered(spool, 7, "025000", 10)
    add_numbered(spool, 8, "025500")
    spool.wait()
    add_numbered(spool, 8, "025500", 20)
    add_numbered(spool, 9, "020000", second)
    spool.wait()
    add_numbered(spool, 10, "020500", 40)
    spool.wait()
    add_numbered(spool, 11, "030000", 50)
    assert signs_monday_off(spool), spool.notes


def test_a_number_that_is_missing_in_the_repeated_hour_holds_its_day_until_it_comes(spool):
    add_numbered(spool, 7, "025500", 10)
    spool.wait()
    add_numbered(spool, 9, "020500", 30)
    assert not signs_monday_off(spool)
    add_numbered(spool, 8, "020000", 20)
    assert signs_monday_off(spool)


def test_a_stray_first_packet_hides_no_later_gap(spool):
    for number, second in (1, 10), (2, 9000), (4, 40):
        add_numbered(spool, number, f"00000{number}", second)
        spool.wait()
    assert not signs_monday_off(spool) and "file number 00003," in spool.notes[-1]


@pytest.mark.parametrize("second", [50, None])
@pytest.mark.usefixtures("loose_files")
def test_a_later_run_of_dumpcap_fills_no_gap_of_an_earlier_one(spool, second):
    for file in (1, "000010", 10), (3, "000030", 30), (1, "000040", 40), (2, "000050", second):
        add_numbered(spool, *file)
        spool.wait()
    assert not signs_monday_off(spool) and "file number 00002," in spool.notes[-1]


@pytest.mark.parametrize(
    "files",
    [
        "A3 A4 B1 B2 B3 B5 B6",  # The gap ends where the first run does, whose file 1 was never seen.
        "A2 A3 B1 B2 B4 C3 C4",  # And a third run seems to continue the second.
        "A4 B1 B5 C2 C3",
    ],
)
@pytest.mark.usefixtures("loose_files")
def test_another_run_with_the_number_before_it_hides_no_gap(spool, files):
    for second, file in enumerate(files.split(), 11):
        add_numbered(spool, int(file[1]), f"0000{second}", second)
        spool.wait()
    assert not signs_monday_off(spool) and "was never seen" in spool.notes[-1]


@pytest.mark.usefixtures("loose_files")
def test_a_gap_is_found_though_dumpcap_is_started_again_in_the_second_of_a_rotation(spool):
    for second, file in enumerate([(2, "000010"), (3, "000020"), (1, "000020"), (4, "000050")], 11):
        add_numbered(spool, *file, second)
        spool.wait()
    assert not signs_monday_off(spool) and "file number 00003," in spool.notes[-1]


@pytest.mark.parametrize("missing", [None, 5])
def test_numbers_count_from_the_newest_file_even_if_an_earlier_release_sent_it(tmp_path, missing):
    spool = test_watch.Tap(tmp_path / "east")
    name = "ring_{0:05}_2027010400001{0}.pcap".format
    for number in 2, 3, 4:
        spool.add(name(number), capture_at(MONDAY, 10 + number))
        path = spool.folder / name(number)
        spool.watcher._log.record(path, Stamp.of(path.stat()))  # That release noted no numbers.
    spool.add(
        "ring_00007_20270101000000.pcap", (old := capture_at("2027-01-01", 0)) + b"\xff" * 100 + old[24:]
    )
    os.utime(spool.folder / "ring_00007_20270101000000.pcap", (start_s("2027-01-02") - 1,) * 2)
    spool.wait()
    for number in {5, 6, 7} - {missing}:
        spool.add(name(number), capture_at(MONDAY, 10 + number))
    spool.wait(10)
    spool.wait(2 * IDLE_S)
    assert len(spool.errors) == 1 and spool.signed == ([] if missing else [("east", MONDAY)])


def test_folders_that_get_no_more_files_keep_only_their_gaps_in_the_notes(spool, monkeypatch):
    def note(day, numbers):
        now_s = start_s(MONDAY) + day * DAY_S
        for number in numbers:
            path = spool.folder / f"{day}/ring_{number:05}_2027{day:04}0000{number:02}.pcap"
            sight = Sight(("east", (now_s + number) * 10**6), path, Stamp(number, 1, now_s * 10**9, 0), "")
            found.note([sight], now_s, is_elsewhere=lambda _: False)

    found = gaps.Gaps(log := spool.watcher._log)
    note(0, [1, 2, 4, 5])
    for day in range(1, 40):
        note(day, range(1, 11))
    assert sum(kind == "numbered" for kind, _ in log.entries) == 10 * (gaps.LOOSE_DAYS + 1)
    assert ["file number 00003," in gap for gap in found.lost("east", MONDAY)] == [True]
    note(0, [3])
    assert not any(found.lost("east", MONDAY))
    monkeypatch.setattr(gaps, "_Series", None)  # No folder is worked through for a day after its last file.
    assert not any(found.lost("east", "2027-03-01"))


@pytest.mark.usefixtures("loose_files")
def test_two_runs_of_dumpcap_that_come_in_the_order_of_their_names_have_no_gap(spool):
    for number in 1, 2, 3:
        for second in 10 + number, 20 + number:
            add_numbered(spool, number, f"0000{second}", second)
            spool.wait()
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("has_packets", [False, True])
@pytest.mark.parametrize("restart", [3, 6, 7, 9])  # The clock is set back before the file at 7.
@pytest.mark.usefixtures("loose_files")
def test_a_dumpcap_that_is_started_again_in_the_repeated_hour_has_no_gap(spool, has_packets, restart):
    spool.now_s -= 3600  # An empty file's day is that of its last change.
    times = [f"02{minute}000" for minute in range(6)] * 2 + ["030000", "031000"]
    for index, local_time in enumerate(["015000", *times]):
        number = index + 1 - restart * (index >= restart)
        add_numbered(spool, number, local_time, (10 + index) * has_packets)
        spool.wait()
    spool.now_s += 3600
    assert signs_monday_off(spool), spool.notes


@pytest.mark.usefixtures("loose_files")
@pytest.mark.parametrize("missing", [pytest.param(None, marks=LIKE_A_GAP), 3])
@pytest.mark.parametrize("numbers", [(1, 2, 3, 1, 4, 2), (1, 2, 3, 1, 4, 2, 5, 3, 4, 5, 6)])
def test_a_run_that_overlaps_the_next_has_a_gap_only_if_it_lacks_a_file(spool, numbers, missing):
    for second, number in enumerate(numbers, 11):
        if (number, second) != (missing, 13):
            add_numbered(spool, number, f"0000{second}", second)
            spool.wait()
    assert signs_monday_off(spool) == (not missing), spool.notes


@pytest.mark.parametrize("back_s", [5, 15, pytest.param(25, marks=FAR_BACK)])
def test_a_clock_that_is_set_back_over_several_rotations_makes_no_gap(spool, back_s):
    for number in range(1, 11):
        second = 3600 + 10 * number - back_s * (number > 5)
        add_numbered(spool, number, time.strftime("%H%M%S", time.gmtime(second)), second)
        spool.wait()
    assert signs_monday_off(spool), spool.notes


def test_two_runs_of_empty_files_that_come_in_the_order_of_their_names_have_no_gap(spool):
    spool.now_s -= 3600  # An empty file's day is that of its last change.
    for number in 1, 2, 3:
        for second in 10 + number, 20 + number:
            add_numbered(spool, number, f"0000{second}")
            spool.wait()
    spool.now_s += 3600
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("old", [(3, 4), (4, 5)])
@pytest.mark.usefixtures("loose_files")
def test_a_gap_is_found_though_the_next_runs_files_come_first(spool, old):
    for number, second in (1, 11), (1, 21), (2, 22), *((number, 10 + number) for number in old):
        add_numbered(spool, number, f"0000{second}", second)
        spool.wait()
    spool.restart()
    assert not signs_monday_off(spool) and f"file number {old[0] - 1:05}," in spool.notes[-1]
    for number in range(2, old[0]):
        add_numbered(spool, number, f"0000{10 + number}", 10 + number)
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("missing", [None, 4, 5])
@pytest.mark.parametrize(
    "hours",
    [(14, 15, 14, 15, 16, 17), (10, 23, 11, 12, 13, 14), (22, 23, 11, 12, 13, 14), (13, 14, 11, 12, 14, 15)],
)
@pytest.mark.usefixtures("loose_files")
def test_dumpcaps_numbers_count_on_after_its_clock_is_set_back(spool, hours, missing):
    for number, hour in enumerate(hours, 1):
        if number != missing:
            add_numbered(spool, number, f"{hour}000{number}", hour * 3600 + number)
            spool.wait()
    assert signs_monday_off(spool) == (not missing), spool.notes
    assert not missing or f"file number {missing:05}," in spool.notes[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T201: they pass for an earlier run's files")
def test_a_gap_is_found_just_where_the_clock_is_set_back_to_before_the_first_file(spool):
    for number, hour in (1, 22), (3, 11), (4, 12):
        add_numbered(spool, number, f"{hour}0000", hour * 3600)
        spool.wait()
    assert not signs_monday_off(spool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T172: the two runs' names are interleaved")
def test_a_gap_is_found_in_the_repeated_hour_though_dumpcap_is_started_again_in_it(spool):
    files = (1, "015000"), (3, "024000"), (1, "025000"), (2, "020000")
    for second, file in enumerate(files, 10):
        add_numbered(spool, *file, second)
        spool.wait()
    assert not signs_monday_off(spool)


@pytest.mark.parametrize("seed", range(20))
def test_whole_runs_have_no_gap_in_any_order_and_one_that_lacks_a_file_has(spool, seed):
    rng, runs = random.Random(seed), [range(1, 6), range(1, 4), range(1, 7)]
    files = [(number, 10 * run + number) for run, numbers in enumerate(runs, 1) for number in numbers]
    first, *rest = files
    missing = rng.choice([file for file in rest if (file[0] + 1, file[1] + 1) in files])
    rest.remove(missing)
    # Some come twice, and some are from before the first.
    rest += [*rng.sample(rest, 4), (700, 3), (702, 5)]
    for number, second in first, *rng.sample(rest, len(rest)):
        add_numbered(spool, number, f"0000{second:02}", second)
        spool.wait()
    spool.restart()  # It has named each gap once, even those that have since been filled.
    assert not signs_monday_off(spool) and f"file number {missing[0]:05}," in spool.notes[-1]
    add_numbered(spool, missing[0], f"0000{missing[1]}", missing[1])
    assert signs_monday_off(spool), spool.notes


def step_with_a_pause_after_the_listing(spool, monkeypatch, meanwhile):
    def survey(*arguments):
        found = unfinished.survey(*arguments)
        meanwhile()
        return found

    with monkeypatch.context() as patch:
        patch.setattr(watch, "survey", survey)
        spool.watcher.step()


@pytest.mark.parametrize("packets", [0, 300])
def test_a_ring_that_turns_inside_a_scan_holds_its_day(spool, monkeypatch, packets):
    def turn():
        file.close()
        (spool.folder / "east/b.pcap").unlink()
        spool.now_s += 12  # Later files have come and gone.

    with spool.open("east/b.pcap", Capture(start_s(MONDAY) + 300, seed=300).data(packets)) as file:
        os.utime(file.fileno(), (start_s(TUESDAY) - 1,) * 2)
        spool.wait()
        step_with_a_pause_after_the_listing(spool, monkeypatch, turn)
    assert not signs_monday_off(spool) and "wasn't looking" in spool.notes[-1]


def test_a_file_that_is_filled_inside_a_scan_and_then_compressed_holds_nothing(spool, monkeypatch):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)
    spool.add("east/b.pcap", b"")
    spool.up = False
    step_with_a_pause_after_the_listing(spool, monkeypatch, lambda: path.write_bytes(data))
    spool.add("east/b.pcap.gz", gzip.compress(data))
    path.unlink()
    spool.up = True
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_longer", [False, True])
def test_a_compressed_copy_that_goes_unsent_holds_its_day_only_if_it_has_more(spool, is_longer, restarts):
    capture = Capture(start_s(MONDAY) + 300, seed=300)
    spool.add("east/b.pcap", capture.data(590))
    spool.wait()
    if restarts:
        spool.restart()
    spool.up = False
    spool.add("east/b.pcap.gz", gzip.compress(capture.data(600 if is_longer else 590)))
    spool.wait()
    (spool.folder / "east/b.pcap.gz").unlink()
    spool.up = True
    spool.restart()
    assert signs_monday_off(spool) != is_longer


@pytest.mark.parametrize("is_compressed", [False, True])
def test_a_short_copy_does_not_stand_for_a_file_that_has_gone_unsent(spool, is_compressed):
    spool.up = False
    spool.add("east/b.pcap", data := capture_at(MONDAY, 300))
    copy = gzip.compress(data) if is_compressed else data
    spool.add("east/b.pcap.gz" if is_compressed else "east/c.pcap", copy[: len(copy) // 2])
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool)


@pytest.mark.parametrize("begun", [0, 2000])
def test_a_sent_file_that_is_compressed_and_archived_holds_nothing(tmp_path, begun):
    spool = test_watch.Tap(tmp_path / "east")
    spool.add("a.pcap", data := capture_at(MONDAY, 0))
    spool.wait()
    spool.restart()
    with spool.open("a.pcap.gz", gzip.compress(data)[:begun]):
        spool.wait()
    for path in list(spool.folder.iterdir()):
        path.unlink()
    spool.now_s += 12
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def test_a_refused_file_that_goes_holds_its_day_until_it_is_corrected(spool):
    spool.add("east/b.pcap", (data := capture_at(MONDAY, 300)) + b"\xff" * 100 + data[24:])
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    assert not signs_monday_off(spool)
    spool.add("east/corrected.pcap", data)
    assert signs_monday_off(spool)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_refused_file_without_a_first_packet_holds_its_day_until_it_is_corrected(
    spool, is_overwritten, restarts
):
    spool.add("east/b.pcap", b"\x94" + (data := capture_at(MONDAY, 300))[1:])
    spool.wait()
    if restarts:
        spool.up = False
        spool.restart()
        spool.wait()
    if is_overwritten:
        spool.add("east/b.pcap", capture_at(TUESDAY, 600))
    else:
        (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap was removed or overwritten" in spool.notes[-1]
    spool.add("east/b.pcap.gz", gzip.compress(data))
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("grows", [False, True])
def test_an_unreadable_file_that_is_refused_while_open_holds_its_day_until_it_is_corrected(spool, grows):
    data = capture_at(MONDAY, 300)
    with spool.open("east/b.pcap", b"\x94" + data[1 : 20_000 if grows else None]) as file:
        spool.wait(2 * IDLE_S)
        file.write(data[file.tell() :])
        spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    spool.add("east/b.pcap", data)
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize(("written", "reserved"), [(0, 0), (10, 0), (24, 0), (30, 0), (0, 4096), (24, 4096)])
@pytest.mark.parametrize("pretend", [None, pretend_hidden_writers, pretend_nfs])
@pytest.mark.usefixtures("as_if_rotated")
def test_an_open_file_that_is_long_without_a_packet_holds_nothing_once_it_is_sent(
    spool, monkeypatch, written, reserved, pretend
):
    data = capture_at(TUESDAY, 1200)
    if pretend:
        pretend(monkeypatch, spool.folder)
    spool.add("east/b.pcap", data[:written] + bytes(reserved))
    with (spool.folder / "east/b.pcap").open("r+b", buffering=0) as file:
        file.seek(written)
        spool.wait(4 * IDLE_S)
        file.write(data[written:])
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("is_readable", [False, True])
@pytest.mark.parametrize("changes", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_refused_file_that_was_renamed_and_corrected_holds_nothing_once_it_goes(
    spool, is_readable, changes
):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)
    spool.add(
        "east/b.pcap", spoiled := data + b"\xff" * 100 + data[24:] if is_readable else b"\x94" + data[1:]
    )
    spool.wait()
    path = path.rename(f"{path}.bad")
    spool.wait()
    spool.add("east/b.pcap", data)
    spool.wait()
    spool.restart()
    if changes:
        spool.add("east/b.pcap.bad", spoiled + data[24:])
    spool.wait()
    path.unlink()
    assert signs_monday_off(spool) != changes, spool.notes


def test_a_rings_next_file_that_send_removes_does_not_stand_for_an_unreadable_one(spool):
    spool.add("east/b.pcap", b"\x94" + capture_at(MONDAY, 300)[1:])
    spool.wait()
    spool.add("east/b.pcap", capture_at(TUESDAY, 600))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    assert not signs_monday_off(spool)


def test_a_rings_earlier_file_that_send_removed_does_not_stand_for_an_unreadable_one(spool):
    spool.add("east/b.pcap", capture_at(MONDAY, 200))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    spool.add("east/b.pcap", b"\x94" + capture_at(MONDAY, 300)[1:])
    os.utime(path := spool.folder / "east/b.pcap", (max(time.time() + 1, spool.now_s),) * 2)
    spool.wait()
    path.unlink()
    spool.restart()  # It reads the list of removed files again.
    assert not signs_monday_off(spool)


@pytest.mark.parametrize("is_readable", [False, True])
@pytest.mark.parametrize("goes_first", [False, True])
def test_only_a_later_copy_that_send_removes_stands_for_a_longer_refused_one(spool, is_readable, goes_first):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)

    def send_by_hand(after_ns=0):
        spool.add("east/b.pcap", data)
        while path.stat().st_ctime_ns <= after_ns:
            path.touch()
        assert not send(Sender(spool), [path], remove_sent=True).failures

    send_by_hand()
    spool.add("east/b.pcap", (data if is_readable else b"\x94" + data[1:]) + b"\xff" * 100 + data[24:])
    os.utime(path, (start_s(MONDAY) + 3600,) * 2)  # As rsync does.
    refused_ns = path.stat().st_ctime_ns
    spool.wait()
    if not goes_first:
        spool.restart()  # It reads the list of removed files again.
        spool.wait()
    path.unlink()
    if goes_first:
        spool.wait()
        spool.restart()
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    send_by_hand(refused_ns)
    assert signs_monday_off(spool), spool.notes


def add_holed(spool, name, data, modified_s):
    append_after_removal(path := spool.folder / "east" / name, data, 20_000)
    os.utime(path, (modified_s,) * 2)
    spool.wait()
    assert path.with_name(f"holed-1-{name}").exists()


@pytest.mark.parametrize("remover", ["watcher", "send", "another"])
def test_a_holed_file_holds_nothing_once_its_whole_copy_is_sent_whatever_its_time(spool, remover):
    add_holed(spool, "b.pcap", data := capture_at(MONDAY, 300), start_s(MONDAY) + 290)
    if remover == "another":
        (spool.folder / "east/holed-1-b.pcap").unlink()
    else:
        spool.add("east/b.pcap", data)
    if remover == "send":
        send(Sender(spool), [spool.folder / "east/b.pcap"], remove_sent=True)
    assert signs_monday_off(spool) == (remover != "another"), spool.notes


@pytest.mark.usefixtures("as_if_rotated")
def test_holed_files_are_no_series_of_dumpcaps_names(spool):
    for number in 1, 2, 3:
        name, data = f"ring_0000{number}_2027010400000{number}.pcap", capture_at(MONDAY, 300 + number)
        if number != 2:
            add_holed(spool, name, data, start_s(MONDAY) + 3600)
        spool.add(f"east/{name}", data)
        spool.wait()
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("is_compressed", [False, True])
def test_files_that_send_removes_while_the_watcher_is_stopped_hold_nothing(spool, is_compressed):
    name, data = "east/ring_0000{0}_2027010400000{0}.pcap".format, capture_at(MONDAY, 300)
    with spool.open(name(1), data[:20_000]):
        spool.wait()
    spool.watcher.close()
    (spool.folder / name(1)).write_bytes(data)
    if is_compressed:
        spool.add(name(1) + ".gz", gzip.compress(data))
        (spool.folder / name(1)).unlink()
    spool.add(name(2), capture_at(MONDAY, 400))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    spool.add(name(3), capture_at(MONDAY, 500))
    spool.restart()
    assert signs_monday_off(spool)


@pytest.mark.usefixtures("as_if_rotated")
def test_the_notes_are_on_the_disk_before_a_sent_file_is_removed(spool, monkeypatch):
    path, synced = spool.folder / "east/b.pcap", []

    def note_sync(descriptor):
        is_notes = Path(f"/proc/self/fd/{descriptor}").readlink().name.endswith(".sqlite-wal")
        synced.extend([(is_notes, spool.sent[-1][0], path.exists())] * is_notes)

    monkeypatch.setattr(os, "fsync", note_sync)
    spool.add("east/b.pcap", capture_at(MONDAY, 300))
    spool.wait()
    assert synced == [(True, "a.pcap", True), (True, "b.pcap", True)] and not path.exists()


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("before", [0, 300])
@pytest.mark.usefixtures("as_if_rotated")
def test_an_open_file_that_leaves_the_folder_is_followed_to_its_end(tap, tmp_path, before, restarts):
    tap.follow(capture := Capture(tap.noon_s), [before])
    (tap.folder / "a.pcap").rename(tmp_path / "a.pcap")
    write(tap.folder / "a.pcap", Capture(tap.noon_s + 100, seed=1).data())
    tap.wait()
    tap.grow(capture.data(400))
    tap.wait()
    tap.now_s += DAY_S
    assert not signs_off(tap) and not tap.names()
    if restarts:
        tap.restart()
    tap.grow(capture.data())
    tap.close()
    assert signs_off(tap) != restarts
    assert tap.link.call(api.GetDay(tap.day)).packets == (1000 if restarts else 1200)


def test_a_sign_off_that_must_wait_holds_up_no_file(spool, monkeypatch):
    def refuse(_, timeout_s):
        spool.now_s += timeout_s
        raise Busy("an upload from east is still under way")

    with monkeypatch.context() as patch:
        patch.setattr(spool, "sign_off", refuse)
        spool.add("east/b.pcap", capture_at(TUESDAY, 0))
        spool.wait(10)
        spool.add("east/c.pcap", capture_at(TUESDAY, 1))
        spool.wait(10)
        assert spool.sent[-1] == ("c.pcap", 600) and spool.now_s < start_s(TUESDAY) + 60
        assert sum("still under way" in note for note in spool.notes) == 1
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


def test_a_sign_off_with_no_time_to_wait_is_asked_for_once(fakes):
    node = fakes.node(sign_off=fail(429, "an upload from east is still under way"))
    with fakes.client(node) as client, pytest.raises(Busy):
        client.sign_off(api.SignOff("east", MONDAY), 0)
    assert node.asked.count("sign-off") == 1


@pytest.mark.usefixtures("as_if_rotated")
def test_an_append_for_which_no_room_is_made_holds_up_no_other_tap(spool, monkeypatch):
    upload, tries, refusal = spool.upload, [], "no room is made for it"

    def refuse_west(tap, *others, on_retry, **options):
        if tap == "west" and refusal:
            tries.append(tap)
            on_retry(error := lack_of_room("its request", refusal))
            raise error
        return upload(tap, *others, **options)

    monkeypatch.setattr(spool, "upload", refuse_west)
    monkeypatch.setattr(spool, "call", lambda _: refusal)
    with spool.open("west/b.pcap", capture_at(TUESDAY, 0)):
        spool.wait()
        spool.add("east/c.pcap", capture_at(TUESDAY, 1))
        spool.wait()
        assert (spool.sent[-1], spool.signed) == (("c.pcap", 600), [("east", MONDAY)])
        spool.wait(3 * RETRY_S)
        refusal = ""
        spool.wait(2 * RETRY_S)
        assert (tries, spool.sent[-1]) == (["west"], ("b.pcap", 600))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T220: the numbers that are left join up")
def test_a_gap_is_found_where_one_run_s_last_file_and_the_next_one_s_first_are_lost(spool):
    """The runs had files 1 to 3 and 1 to 4. Only the long pause in the names shows it."""
    for number, second in (1, 10), (2, 11), (3, 45), (4, 46):
        add_numbered(spool, number, f"0000{second}", second)
        spool.wait()
    assert not signs_monday_off(spool)
