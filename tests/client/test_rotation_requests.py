"""The files of one rotation are asked about together before they are removed, and as safely as one by one."""

from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from hypersum.protocol import api
from hypersum.tap import confirming, watch
from hypersum.tap.decide import CONFIRMED_S
from tests.support.client.live import Capture, tap  # noqa: F401

WRITERS = 4


def begin(tap, stack, name, after_s):  # noqa: F811
    captures = {f"{name}{at}.pcap": Capture(tap.noon_s + after_s, seed=after_s + at) for at in range(WRITERS)}
    for file, capture in captures.items():
        stack.enter_context((tap.folder / file).open("wb", 0)).write(capture.data())
    return captures


@pytest.fixture
def old(tap):  # noqa: F811
    """Files that were confirmed a while ago, and may go now that their writers have begun others."""
    with ExitStack() as stack:
        captures = begin(tap, stack, "old", 0)
        tap.wait()
    tap.wait(2 * CONFIRMED_S)
    assert tap.names() == sorted(captures)
    with ExitStack() as stack:
        begin(tap, stack, "new", 60)
        yield captures


def wait_until_gone(tap, old):  # noqa: F811
    while old.keys() & tap.names():
        tap.wait(1, steps=2)


def delete_day(tap):  # noqa: F811
    tap.link.publish(tap.day)
    tap.link.call(api.Delete(tap.day))


def lacking(tap, captures):  # noqa: F811
    return sum((capture.cells() for capture in captures), Counter()) - tap.cells()


@pytest.mark.parametrize(("most", "expected"), [(48, [WRITERS]), (2, [2, 2])])
def test_their_removal_costs_one_request_for_a_bundle_however_slow_the_answer(tap, old, most, expected):  # noqa: F811
    sizes, alone, together = [], tap.link.upload, tap.link.upload_appends

    def note(bodies):
        if set(bodies) == {confirming.NO_RECORDS}:
            sizes.append(len(bodies))
            tap.now_s += CONFIRMED_S + 1

    def upload(name, file, body, **options):
        ack = alone(name, file, body, **options)
        note([body])
        return ack

    def upload_appends(name, appends, *others, **options):
        while not all(acks := together(name, appends, *others, **options)):  # A slow node may refuse one.
            pass
        note([one.data for one in appends])
        return acks

    with (
        patch.multiple(tap.link, upload=upload, upload_appends=upload_appends),
        patch.object(watch, "BUNDLE_FILES", most),
    ):
        wait_until_gone(tap, old)
    assert sizes == expected


def test_those_of_a_deleted_day_are_sent_again_before_they_go(tap, old):  # noqa: F811
    delete_day(tap)
    wait_until_gone(tap, old)
    assert not lacking(tap, old.values())


def test_an_answer_about_them_all_allows_no_removal_once_it_is_old(tap, old):  # noqa: F811
    """The disk stalls in the first removal, and the day is deleted meanwhile."""
    remove = tap.watcher.remove

    def stall(effect):
        is_gone = remove(effect)
        if len(old) == WRITERS:
            del old[effect.file.path.name]
            delete_day(tap)
            tap.now_s += CONFIRMED_S + 1
        return is_gone

    with patch.object(tap.watcher, "remove", stall):
        wait_until_gone(tap, old)
    assert not lacking(tap, old.values())
