"""Files that are sent while they grow, to a real cluster, by a watcher whose clock the test turns."""

import os
import random
import re
import struct
import threading
import time
from collections import Counter
from contextlib import suppress

import pytest
import zstandard
from msgspec.structs import replace

from hypersum.client.cluster import Cluster
from hypersum.client.progress import progress
from hypersum.console.filling import filling
from hypersum.errors import ChainEnded, Refused, Unavailable
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import api
from hypersum.tap import appends
from hypersum.tap.book import MARKS
from tests.capture import forms
from tests.client.commands import cells_of, health, json_lines, run, write
from tests.client.spools import pretend_nfs
from tests.cluster.plain import coordinators_metrics
from tests.support.client.live import Capture, Killed, Tap, tap  # noqa: F401


@pytest.mark.parametrize("form", ["pcap", "pcap-nano-big-endian", "pcapng", "pcapng-big-endian", "erf"])
@pytest.mark.usefixtures("as_if_rotated")
def test_each_whole_record_is_sent_once_while_the_file_is_open(tap, form):  # noqa: F811
    capture = Capture(tap.noon_s, form=form)
    tap.open("a.pcap")
    for count, more in (0, -5), (40, 9), (40, 11), (150, 0), (151, 30), (599, 1):
        tap.grow(capture.data()[: max(0, len(capture.data(count)) + more)])
        tap.wait()
    assert [sent[1:] for sent in tap.link.sent] == [(0, 40), (0, 150), (150, 151), (151, 599)]
    assert (tap.cells(), tap.names(), tap.lines) == (capture.cells(599), ["a.pcap"], [])
    tap.grow(capture.data())
    tap.close()
    tap.wait()
    assert (tap.link.sent[4:], tap.names(), tap.cells()) == ([("a.pcap", 599, 600)], [], capture.cells())
    [line] = tap.lines
    assert (line.packets, line.new_packets, line.cut_short) == (600, 560, False)


@pytest.mark.usefixtures("as_if_rotated")
def test_interfaces_and_sections_that_come_later_in_a_pcapng_file_hold_for_later_appends(tap):  # noqa: F811
    capture, little, big = Capture(tap.noon_s, 400), forms.Ng(), forms.Ng(">")
    parts = [forms.pcapng(capture.packets[:100]), little.interface(resolution=9)]
    parts += [b"".join(little.packet(s * 10**9, frame, 1) for s, frame in capture.packets[100:200])]
    parts += [big.section() + big.interface(resolution=3)]
    parts += [b"".join(big.packet(s * 1000, frame) for s, frame in capture.packets[200:399])]
    parts += [big.simple(capture.packets[399][1]), big.block(5, bytes(12))]
    tap.open("a.pcapng")
    for part in parts:
        tap.file.write(part)
        tap.wait()
    tap.close()
    tap.wait()
    assert [sent[1:] for sent in tap.link.sent] == [(0, 100), (100, 200), (200, 399), (399, 400)]
    assert (tap.names(), tap.cells()) == ([], capture.cells())
    assert tap.link.upload("west", "copy", b"".join(parts)).duplicate


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
@pytest.mark.parametrize("remove_sent", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_that_is_compressed_at_once_is_finished_and_not_sent_again(tap, codec, remove_sent):  # noqa: F811
    tap.remove_sent, capture = remove_sent, Capture(tap.noon_s)
    tap.restart()
    tap.follow(capture, [200])
    tap.grow(capture.data())
    tap.close()
    names = [write(tap.folder / f"a.pcap.{codec[:2].replace('zs', 'zst')}", b"").name]
    write(tap.folder / names[0], forms.COMPRESSORS[codec](capture.data()))
    (tap.folder / "a.pcap").unlink() if codec == "gzip" else names.insert(0, "a.pcap")
    tap.wait()
    tap.restart()
    tap.wait()
    assert (tap.link.sent, tap.cells()) == ([("a.pcap", 0, 200), ("a.pcap", 200, 600)], capture.cells())
    assert tap.names() == ([] if remove_sent else names)


@pytest.mark.usefixtures("as_if_rotated")
def test_a_restart_goes_on_from_its_notes_and_removes_nothing_on_their_word(tap):  # noqa: F811
    capture = Capture(tap.noon_s)
    tap.follow(capture, [200])
    tap.restart()
    tap.grow(capture.data(400))
    tap.wait()
    tap.close()
    tap.restart()
    tap.link.before = Unavailable("down")
    tap.wait(3600)
    assert (tap.link.sent, tap.names()) == ([("a.pcap", 0, 200), ("a.pcap", 200, 400)], ["a.pcap"])
    tap.link.before = None
    tap.wait()
    assert (tap.names(), tap.cells()) == ([], capture.cells(400))


def test_hours_of_backlog_in_an_open_file_go_in_bounded_appends(tap, monkeypatch):  # noqa: F811
    monkeypatch.setattr(appends, "READ_BYTES", 1000)
    monkeypatch.setattr(appends, "APPEND_CONTENT_BYTES", 15_000)
    capture = Capture(tap.noon_s, 1200)
    tap.follow(capture, [100])
    tap.link.before = Unavailable("down")
    tap.grow(capture.data())
    tap.wait(5 * 3600)
    tap.link.before = None
    tap.wait(steps=10)
    assert len(tap.link.sent) > 4 and all(end - first < 300 for _, first, end in tap.link.sent)
    assert tap.cells() == capture.cells()


@pytest.mark.parametrize("change", ["none", "grows", "another end"])
def test_the_next_append_is_cut_while_one_is_sent(tap, monkeypatch, change):  # noqa: F811
    monkeypatch.setattr(appends, "READ_BYTES", 1000)
    monkeypatch.setattr(appends, "APPEND_CONTENT_BYTES", 15_000)
    old, new = Capture(tap.noon_s, 1200), Capture(tap.noon_s + (change == "another end"), 1200)
    upload, fill, cuts, has_cut_ahead = tap.link.upload, appends._Cut.fill, set(), threading.Event()

    def noted_fill(cut, chunks):
        fill(cut, chunks)
        cuts.add(cut)
        if cut.start:
            has_cut_ahead.set()

    def slow_upload(*arguments, **options):
        assert has_cut_ahead.wait(60)
        ack = upload(*arguments, **options)
        if len(tap.link.sent) == 1 and change != "none":
            new.packets[: ack.packets], new.keys[: ack.packets] = (
                old.packets[: ack.packets],
                old.keys[: ack.packets],
            )
            tap.file.seek(0)
            tap.file.write(new.data())
        return ack

    monkeypatch.setattr(appends._Cut, "fill", noted_fill)
    monkeypatch.setattr(tap.link, "upload", slow_upload)
    tap.follow(old, [250 if change == "grows" else 1200])
    tap.wait(steps=12)
    assert tap.cells() == new.cells()
    starts = [cut.start for cut in cuts if cut.fed > cut.start]
    assert len(starts) - len(set(starts)) == (change == "another end")  # No other bytes were read twice.


@pytest.mark.parametrize("ending", [b"", b"\0\1\2", b"\xff" * 16], ids=["sound", "cut", "damaged"])
def test_a_closed_plain_file_is_sent_compressed(tap, ending):  # noqa: F811
    capture = Capture(tap.noon_s, 3000)
    write(tap.folder / "a.pcap", data := capture.data() + ending + capture.data()[24:] * (len(ending) > 3))
    tap.wait()
    if len(ending) > 3:  # Damage refuses all of it, as it does for a file that is sent as it is.
        assert not tap.link.receipts(tap.day) and tap.names() == ["a.pcap"]
        return
    (receipt,) = tap.link.receipts(tap.day)
    kept = tap.link.capture(receipt).read()
    assert len(kept) < len(data) / 2 and zstandard.decompress(kept) == data
    assert tap.cells() == capture.cells() and tap.link.upload("east", "a.pcap", data).duplicate


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("shared", [0, 150])
@pytest.mark.parametrize("size", [180, 600])
def test_a_truncated_name_never_splices_two_captures(tap, restart, shared, size):  # noqa: F811
    old, new = Capture(tap.noon_s), Capture(tap.noon_s + 1, size)  # Their records have the same offsets.
    new.packets[:shared], new.keys[:shared] = old.packets[:shared], old.keys[:shared]
    tap.follow(old, [200, 300])
    tap.open("a.pcap")
    tap.grow(new.data())
    if restart:
        tap.restart()
    tap.wait()
    assert tap.link.sent[2:] == [("a.pcap", 0, size)]
    assert tap.cells() == old.cells(300) + Counter(new.keys[shared:])


@pytest.mark.parametrize("zeros", [0, 5000])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_power_cut_that_shortens_the_file_loses_nothing_acknowledged(tap, zeros):  # noqa: F811
    capture = Capture(tap.noon_s)
    tap.follow(capture, [200, 400, 600])
    tap.close()
    write(tap.folder / "a.pcap", capture.data(301)[:-20] + bytes(zeros))
    tap.restart()
    tap.wait()
    assert (tap.names(), tap.cells()) == ([], capture.cells())


@pytest.mark.parametrize("counts", [[200, 400, 600], [400, 500, 600]])
def test_a_file_counts_once_in_each_of_its_days_wherever_its_appends_end(tap, counts):  # noqa: F811
    midnight_s = start_s(tap.day) + DAY_S
    tap.now_s = midnight_s - 10
    tap.follow(Capture(midnight_s - 30), counts)
    for day in tap.day, day_of(midnight_s // 3600):
        tap.link.publish(day)
        assert tap.link.manifest(day).files == filling(tap.link, day)["totals"]["included"]["files"] == 1
        run("verify", day, "--store", tap.store)


def test_a_day_is_signed_off_while_the_file_that_crosses_midnight_is_open(tap):  # noqa: F811
    midnight_s = start_s(tap.day) + DAY_S
    capture, tap.now_s = Capture(midnight_s - 30), midnight_s - 10
    tap.follow(capture, [200, 300])
    tap.wait(3600)
    assert tap.link.signed == []  # Its writer may have more of the day in a buffer.
    tap.grow(capture.data(301))
    tap.wait(steps=9)
    assert tap.link.signed == [tap.day]
    tap.grow(capture.data())
    tap.wait()
    assert tap.cells() == capture.cells()


def test_a_day_is_signed_off_while_its_last_file_is_still_being_compressed(tap):  # noqa: F811
    midnight_s = start_s(tap.day) + DAY_S
    last, tap.now_s = Capture(midnight_s - 60), midnight_s
    tap.follow(last, [200])
    tap.grow(last.data())
    tap.open("b.pcap")
    tap.grow(Capture(midnight_s).data(3))
    with (tap.folder / "a.pcap").open("rb") as plain, (tap.folder / "a.pcap.gz").open("wb", 0) as packed:
        packed.write(forms.COMPRESSORS["gzip"](plain.read())[:-2000])
        tap.wait(0.2)
        assert (tap.link.signed, tap.link.sent[1:]) == ([tap.day], [("a.pcap", 200, 600)])
        tap.wait()
        assert "a.pcap" in tap.names()


def test_deleting_a_day_ends_its_chains_so_that_no_beginning_is_left_out(tap):  # noqa: F811
    midnight_s = start_s(tap.day) + DAY_S
    capture, tap.now_s = Capture(midnight_s - 20), midnight_s + 60
    tap.follow(capture, [150, 300, 400])
    tap.link.publish(tap.day)
    tap.link.call(api.Delete(tap.day), busy_s=30)
    tap.grow(capture.data())
    tap.wait(10)
    assert (tap.link.sent[3:], tap.cells()) == ([("a.pcap", 0, 600)], capture.cells())


def test_a_chain_that_keeps_ending_at_one_place_starts_ever_more_rarely(tap, monkeypatch):  # noqa: F811
    def refusing(*arguments, parent=None, **options):
        if parent:
            raise ChainEnded("it may be a copy")
        return upload(*arguments, **options)

    upload, capture = tap.link.upload, Capture(tap.noon_s)
    monkeypatch.setattr(tap.link, "upload", refusing)
    monkeypatch.setattr(appends, "READ_BYTES", 1000)
    monkeypatch.setattr(appends, "APPEND_CONTENT_BYTES", 1)
    tap.follow(capture, [600])
    tap.wait(200, steps=100)
    assert 2 <= len(tap.link.sent) <= 9
    tap.close()
    tap.wait()
    assert tap.cells() == capture.cells()


def test_a_chain_that_was_ended_for_hours_goes_on_within_minutes_once_it_may(tap, monkeypatch):  # noqa: F811
    def refusing(*arguments, parent=None, **options):
        if parent:
            raise ChainEnded("it may be a copy")
        return upload(*arguments, **options)

    upload, capture = tap.link.upload, Capture(tap.noon_s)
    monkeypatch.setattr(tap.link, "upload", refusing)
    monkeypatch.setattr(appends, "READ_BYTES", 1000)
    monkeypatch.setattr(appends, "APPEND_CONTENT_BYTES", 1)
    tap.follow(capture, [600])
    tap.wait(4500, steps=100)
    monkeypatch.setattr(tap.link, "upload", upload)
    tap.wait(600, steps=200)
    assert tap.cells() == capture.cells()


def test_an_append_to_nothing_is_refused_with_its_own_error(tap):  # noqa: F811
    data = Capture(tap.noon_s).data()
    parent = Parent(b"h" * 16, b"s" * 16, 100, b"i" * 16, tap.noon_s, ((tap.day, b"i" * 16),))
    with pytest.raises(ChainEnded, match="from its beginning"):
        tap.link.upload("east", "a.pcap", data, parent=parent)
    with pytest.raises(Refused, match="framing is malformed"):
        tap.link.upload("east", "a.pcap", data, parent=Parent(b"", b"", 100, b"i" * 16, 0, (), b"\xc1"))
    assert tap.link.call(api.GetDay(tap.day)).receipts == 0


def test_damage_in_an_open_file_stops_its_appends_and_its_days_sign_off(tap):  # noqa: F811
    capture, tap.now_s = Capture(tap.noon_s), start_s(tap.day) + DAY_S + 10
    tap.follow(capture, [200])
    tap.file.write(b"\xff" * 16 + capture.data()[24:])
    tap.wait()
    os.utime(tap.folder / "a.pcap", (tap.now_s, tap.now_s))
    tap.follow(Capture(tap.now_s), [200], "b.pcap")
    tap.wait(1000)
    [error] = tap.lines
    assert isinstance(error, Refused) and f"offset {len(capture.data(200))}" in str(error)
    assert (tap.link.signed, tap.names()) == ([], ["a.pcap", "b.pcap"])


def test_an_open_file_on_a_network_file_system_is_not_followed(tap, monkeypatch):  # noqa: F811
    pretend_nfs(monkeypatch, tap.folder)
    tap.follow(Capture(tap.noon_s), [200, 400])
    assert tap.link.sent == []


def test_appends_are_evidence_and_can_be_counted_again(tap, tmp_path):  # noqa: F811
    capture = Capture(tap.noon_s, form="pcapng")
    tap.follow(capture, [200, 400, 600])
    tap.link.rebuild(tap.day)
    assert cells_of(tap.store, tap.day) == capture.cells()
    [report] = json_lines(run("verify", tap.day, "--deep", "--json", "--store", tap.store))
    assert (report["ok"], report["recounted"]) == (True, 3)
    run("packets", tap.day, "--src", "10.0.0.0/8", "--out", tmp_path / "x.pcapng", "--store", tap.store)
    run("build", tmp_path / "x.pcapng", "--out", tmp_path / "folder")
    wanted = {key: packets for key, packets in capture.cells().items() if key[1].startswith("10.")}
    assert cells_of(tmp_path / "folder", tap.day) == wanted


def test_each_window_of_a_chain_is_reported_once(tap):  # noqa: F811
    seconds = [tap.noon_s] * 250_000
    data = forms.bulk(seconds, range(250_000))
    tap.open("a.pcap")
    for packets in 40_000, 100_000, 170_000, 180_000, 250_000:
        tap.grow(data[: 24 + 36 * packets])
        tap.wait()
    tap.link.publish(tap.day)
    report = progress(tap.link, tap.day)
    assert (report.included_windows, report.included_packets, report.pending_windows) == (3, 250_000, 0)
    assert [(receipt.packet_range, receipt.windows) for receipt in report.receipts] == [
        ((0, 40_000), ()),
        ((40_000, 100_000), ((0, 1),)),
        ((100_000, 170_000), ()),
        ((170_000, 180_000), ()),
        ((180_000, 250_000), ((1, 3),)),
    ]


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.usefixtures("as_if_rotated")
def test_any_mix_of_mishaps_counts_each_packet_once(tap, seed):  # noqa: F811
    draw, truth = random.Random(seed), Counter()
    tap.remove_sent, tap.now_s = draw.random() < 0.6, start_s(tap.day) + DAY_S + 7200
    tap.restart()

    def step():
        mishap = draw.choice(
            ["down", "ack lost", "killed", "killed later", "no notes", "up", "up", *[""] * 8]
        )
        tap.link.before = {"down": Unavailable("down"), "up": None}.get(mishap, tap.link.before)
        tap.link.after = {"ack lost": Unavailable("no reply"), "killed later": Killed()}.get(mishap)
        try:
            tap.wait(draw.choice([0.1, 4, 4, 4]), steps=draw.choice([2, 3]))
        except Killed:
            tap.restart()
        {"killed": tap.restart, "no notes": tap.lose_notes}.get(mishap, tap.names)()

    for number in range(4):
        first_s = start_s(tap.day) + DAY_S - 150 + 60 * number
        capture = Capture(first_s, seed=number, form=draw.choice(["pcap", "pcapng"]))
        data, truth = capture.data(), truth + capture.cells()
        tap.open(name := f"{number}.pcap")
        for size in sorted(draw.sample(range(len(data)), 6)):
            tap.grow(data[:size])
            step()
        tap.grow(data)
        tap.close()
        if draw.random() < 0.3:
            Cluster(tap.store).upload("west", "copy", forms.COMPRESSORS["xz"](data))
        if draw.random() < 0.5:
            write(tap.folder / f"{name}.gz", forms.COMPRESSORS["gzip"](data))
            with suppress(FileNotFoundError):
                (tap.folder / name).unlink()
    tap.link.before = tap.link.after = None
    tap.wait(20, steps=20)
    assert all(isinstance(line, Ack) for line in tap.lines)
    assert tap.cells() == truth
    assert tap.day in tap.link.signed and (not tap.remove_sent or tap.names() == [])


def test_health_shows_each_taps_lag_and_warns_of_a_live_one_that_has_stopped(start_cluster, tmp_path, day):
    tap = Tap(tmp_path / "east", cluster := start_cluster(1), day)  # noqa: F811
    tap.link.call(api.SetTap("east", listed=True))
    tap.link.upload("west", "a.pcap", Capture(time.time() - 3000, seed=1).data())
    tap.link.upload("west", "wrong-clock.pcap", Capture(time.time() + 10 * DAY_S).data())
    tap.follow(Capture((now_s := int(time.time())) - 1260), [200, 600])
    tap.close()
    tap.watcher.close()
    [report] = json_lines(health("--json", "--store", tap.store, code=1))
    assert 1201 <= report["lag_s"]["east"] <= time.time() - now_s + 1202
    assert round(report["lag_s"]["west"] - report["lag_s"]["east"], -2) == 1700
    assert [r["message"].split(" (")[0] for r in report["reasons"] if r["kind"] == "lagging-tap"] == [
        "no recent packet from east"
    ]
    page = coordinators_metrics(cluster)
    lags_s = dict(re.findall(r'^hypersum_tap_lag_seconds{tap="(\w+)"} (.+)$', page, re.MULTILINE))
    assert 1201 <= float(lags_s["east"]) <= time.time() - now_s + 1202 and lags_s.keys() == {"east", "west"}


def test_a_tap_stays_live_over_a_rotation_but_not_once_it_sends_whole_files(tap):  # noqa: F811
    def is_live():
        return next(known.live for known in tap.link.call(api.ListTaps()) if known.name == name)

    name = f"rotating-{tap.day}"  # The cluster is shared, and remembers other tests' taps.
    tap.watcher.close()
    tap.folder = tap.folder.rename(tap.folder.with_name(name))
    tap.restart()
    tap.follow(Capture(tap.noon_s), [200, 600])
    tap.follow(Capture(tap.noon_s + 60, seed=1), [200], "b.pcap")
    assert tap.link.sent[-1] == ("b.pcap", 0, 200) and is_live()
    tap.link.upload(name, "c.pcap", Capture(tap.noon_s + 3600, seed=2).data())
    assert not is_live()


def test_publish_counts_a_file_once_however_many_appends_it_came_in(tap):  # noqa: F811
    tap.follow(Capture(tap.noon_s), [200, 400, 600])
    assert [sent[1:] for sent in tap.link.sent] == [(0, 200), (200, 400), (400, 600)]
    done = run("publish", tap.day, "--store", tap.store)
    assert re.fullmatch(rf"{tap.day} is published as version \d+, from 1 file\n", done.out)
    assert "a snapshot of 1 file, taken" in run("top", tap.day, "--so-far", "--store", tap.store).err


def with_another_link_type(mark):
    link = struct.pack("qq", 1, 262144)
    assert link in mark.parent.framing
    return replace(
        mark, parent=replace(mark.parent, framing=mark.parent.framing.replace(link, b"\0" + link[1:]))
    )


@pytest.mark.parametrize(
    "damage",
    [with_another_link_type, lambda mark: replace(mark, ack=replace(mark.ack, days=("2020-01-0v",)))],
    ids=["link type", "day"],
)
@pytest.mark.usefixtures("as_if_rotated")
def test_a_damaged_mark_is_reported_and_its_file_sent_from_the_beginning(tap, damage):  # noqa: F811
    capture = Capture(tap.noon_s)
    tap.follow(capture, [200])
    [(start, mark)] = (book := tap.watcher.book("east")).tables[MARKS].items()
    book.put(MARKS, start, damage(mark))
    tap.grow(capture.data())
    tap.restart()
    tap.wait()
    tap.close()
    tap.wait()
    assert (tap.link.sent[1:], tap.names(), tap.cells()) == ([("a.pcap", 0, 600)], [], capture.cells())
    assert sum("notes" in note for note in tap.notes) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T72: each sending would cost a receipt")
def test_the_packets_of_a_short_file_are_sent_within_seconds(tap):  # noqa: F811
    tap.follow(Capture(tap.noon_s, step_s=4), range(1, 21))
    assert [packets for *_, packets in tap.link.sent] == [*range(1, 21)]
