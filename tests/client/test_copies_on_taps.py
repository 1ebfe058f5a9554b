"""A file that the cluster calls a copy stays, is reported once, and holds no sign-off."""

from collections import Counter
from contextlib import closing

import pytest

from hypersum.errors import CopiedAppend, Copy, Refused
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.capture import forms
from tests.client.commands import run, write
from tests.support.client import live
from tests.support.client.live import Capture
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import MONDAY, TUESDAY, Tap


@pytest.fixture
def tap(tmp_path):
    """Its cluster answers the uploads of b.pcap with `verdict(parent)`, if that is an error."""

    def judging(own, name, body, parent=None, **options):
        if name.startswith("b") and (error := tap.verdict(parent)):
            tap.judged += 1
            raise error
        return upload(own, name, body, parent, **options)

    tap = Tap(tmp_path / "east")
    upload, tap.upload, tap.judged = tap.upload, judging, 0
    tap.restart(remove_sent=True)
    tap.add("a.pcap", capture_at(MONDAY, 0))
    return tap


@pytest.mark.parametrize("kind", [Copy, Refused])
def test_a_copy_is_judged_once_and_a_refused_file_at_each_start_and_only_that_holds(tap, kind):
    tap.verdict = lambda _: kind("it is a copy")
    tap.add("b.pcap", capture_at(MONDAY, 100))
    tap.add("c.pcap", capture_at(TUESDAY, 0))
    tap.wait(3 * IDLE_S)
    tap.restart(remove_sent=True)
    tap.wait(3 * IDLE_S)
    assert tap.judged == len(tap.errors) == (1 if kind is Copy else 2) and tap.names() == ["b.pcap", "c.pcap"]
    assert tap.signed == [("east", MONDAY)] * (kind is Copy)
    tap.verdict = lambda _: None
    tap.restart(remove_sent=True)
    tap.wait(3 * IDLE_S)
    assert tap.signed == [("east", MONDAY)] and ("b.pcap" in tap.names()) == (kind is Copy)


def test_a_copy_is_not_sent_again_for_being_renamed_but_is_for_growing(tap):
    capture, tap.verdict = Capture(start_s(MONDAY) + 100, seed=1), lambda _: Copy("it is a copy")
    tap.add("b.pcap", capture.data(300))
    tap.wait()
    tap.verdict = lambda _: None
    (tap.folder / "b.pcap").rename(tap.folder / "b2.pcap")
    tap.wait()
    assert len(tap.sent) == 1
    tap.add("b2.pcap", capture.data())
    tap.wait()
    assert tap.sent[1:] == [("b2.pcap", 600)]


def test_send_keeps_a_copy_and_signs_off_without_failing(tap):
    tap.verdict, said = lambda _: Copy("it is a copy"), []
    tap.add("b.pcap", capture_at(MONDAY, 100))
    result = send(Sender(tap, on_file=said.append), [tap.folder], done=[MONDAY], remove_sent=True)
    assert (result.failures, tap.names(), tap.signed) == ([], ["b.pcap"], [("east", MONDAY)])
    assert sum(isinstance(one, Copy) for one in said) == 1


@pytest.mark.parametrize("ends_so", [False, True])
def test_an_append_that_is_a_copy_goes_again_with_what_follows_it(tap, ends_so):
    capture, parents = Capture(start_s(MONDAY) + 100, seed=1), []
    tap.verdict = lambda parent: parent and CopiedAppend("its records are counted")
    with tap.open("b.pcap", capture.data(200)) as file:
        tap.wait()
        file.write(capture.data(400)[file.tell() :])
        tap.wait(30)
        assert tap.judged and tap.sent[-1] == ("b.pcap", 200)
        tap.verdict = (
            (lambda parent: (CopiedAppend if parent else Copy)("copy")) if ends_so else parents.append
        )
        file.write(capture.data()[file.tell() :])
    tap.wait()
    tap.add("c.pcap", capture_at(TUESDAY, 0))
    tap.wait(3 * IDLE_S)
    assert tap.signed == [("east", MONDAY)] and ("b.pcap" in tap.names()) == ends_so == len(tap.errors)
    assert ends_so or (parents[0].packets, tap.sent[2]) == (200, ("b.pcap", 600))


@pytest.mark.parametrize(
    "retracted",
    [
        "another file, once the captures have gone",
        pytest.param(
            "its source",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="T1403: it needs `send`"),
        ),
    ],
)
def test_a_watchers_copy_counts_after_a_retraction_only_of_its_source(tmp_path, cluster, past_day, retracted):
    def report():
        tap.watcher.check_in(tap.watcher.book("east"), api.Watcher("a", "host", "", 0))()
        tap.wait(10, steps=10)
        while tap.watcher.book("east").unsent():
            tap.wait()

    tap = live.Tap(tmp_path / "east", cluster, past_day)
    source, other, store = Capture(tap.noon_s), Capture(tap.noon_s + 3600, seed=1), ("--store", tap.store)
    paths = write(tmp_path / "west/a.pcap", source.data()), write(tmp_path / "north/b.pcap", other.data())
    run("send", *paths, *store)
    write(tap.folder / "part.pcap", forms.pcap(source.packets[100:400]))
    with closing(tap.watcher):
        report()
        if not (is_source := retracted == "its source"):
            tap.link.publish(past_day)
            run("delete", past_day, "--captures", *store)
        run("retract", past_day, "--tap", "west" if is_source else "north", "--yes", *store)
        report()
        assert tap.cells() == (other.cells() + Counter(source.keys[100:400]) if is_source else source.cells())
