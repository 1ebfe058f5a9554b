"""Files that watchers follow side by side, in any forms, count once."""

import random
import shutil
import struct
from contextlib import suppress
from functools import cache
from itertools import pairwise

import pytest

from hypersum.errors import ChainEnded, Refused
from hypersum.periods import start_s
from tests.capture import forms
from tests.client.copies import DAYS, UNTIMED_DAY, with_days
from tests.support.build.rewritten import NG
from tests.support.client.copy_histories import COUNT, File, Tap, check_once, data_of, refusal_of

pytestmark = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")

SEEDS = 20  # For each kind of tap.
ENDS = 110, 130, 150, 151, 181, 182, 190, 250, COUNT  # Midnight is after about 181.


@cache
def offsets(file):
    """Where each packet's record begins, and where the last one ends."""
    data, found = data_of(file), []
    at = 24 if (is_pcap := file.forms[-1:] == ("pcap",)) else 0
    while at < len(data):
        kind, size, captured = struct.unpack_from("<III", data, at)
        found += [at] * (is_pcap or kind in (3, 6))
        at += 16 + captured if is_pcap else size
    return [*found, at]


class Watcher:
    def __init__(self, days, file):
        self.days, self.file, self.parent = days, file, None
        self.restarts, self.refusals = [], []  # The packets of each append that ended a chain; the messages.
        self.spoiled = set()  # Frames that may count twice.

    async def follow(self, *ends):
        for end in ends:
            data, at = data_of(self.file), offsets(self.file)
            first = self.parent.packets if self.parent else 0
            parent, self.parent = self.parent, None
            try:
                self.parent = await self.days.send(data[: at[0]] + data[at[first] : at[end]], parent)
            except ChainEnded:
                self.restarts.append(range(first, end))
                await self.follow(end)
            except Refused as refusal:
                self.refusals.append(str(refusal))
            else:
                assert await self.days.packets() >= self.file.frames(end), "it lacks acknowledged packets"
            await check_once(self.days, 1, self.file.tap, self.spoiled)


def story(*steps):
    """A step is a day to delete, or a file with the ends of its parts."""

    async def scenario(days):
        for step in steps:
            await (days.forget(step) if isinstance(step, str) else Watcher(days, step[0]).follow(*step[1:]))

    with_days(scenario)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("parts", [(110, 170), (130, 170), (110, 130, 170)])
def test_binary_times_and_their_copy_count_once(parts, order):
    first, second = (File(Tap(20)), File(Tap(20), forms=("pcapng",)))[::order]
    story((first, 130, 170), (second, *parts))


@pytest.mark.parametrize("order", [1, -1])
def test_an_untimed_packet_does_not_hide_appends_whose_first_day_has_been_deleted(order):
    tap = Tap(untimed=range(135, 136))
    first, second = (File(tap), File(tap, forms=("pcap",)))[::order]
    story((first, 150, COUNT), DAYS[0], UNTIMED_DAY, (second, 110, COUNT))


class LateBinary(File):
    """From its 136th packet on, every fifth is of a second interface, which has binary times."""

    def block(self, n):
        if n < 135 or n % 5:
            return NG.interface(resolution=0x80 | 20) * (n == 0) + super().block(n)
        ticks = (start_s(DAYS[1]) - 1) * 2**20 + n * (2**20 // 181)
        return NG.packet(ticks, self.frame(n), interface=1)


@pytest.mark.parametrize("order", [1, -1])
def test_late_binary_times_do_not_hide_appends_whose_first_day_has_been_deleted(order):
    tap = Tap(first_tick=1)  # A file is cached by its fields alone.
    first, second = (LateBinary(tap), LateBinary(tap, forms=("pcapng",)))[::order]
    story((first, 150, COUNT), DAYS[0], (second, 110, COUNT))


def test_a_cooked_capture_goes_on_past_midnight_after_its_first_day_has_been_deleted():
    def part(first, end):
        data = forms.pcap([])[:20] + struct.pack("<I", 113)
        for n in range(first, end):
            frame = forms.sll(forms.typed(forms.ip(*forms.V4, n.to_bytes(2))))
            data += struct.pack("<4I", start_s(DAYS[1]) - 181 + n, 0, len(frame), len(frame)) + frame
        return data

    async def scenario(days):
        await days.send(part(150, 300), await days.send(part(0, 150)))
        await days.forget(DAYS[0])
        await days.send(part(110, COUNT), await days.send(part(0, 110)))
        assert days.total == COUNT

    with_days(scenario)


class LaggingBinary(File):
    """Ten packets after midnight are of a second interface, whose binary times are still before it."""

    def block(self, n):
        if n not in range(200, 210):
            return NG.interface(resolution=0x80 | 20) * (n == 0) + super().block(n)
        return NG.packet(start_s(DAYS[1]) * 2**20 - 999 * n, self.frame(n), interface=1)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("parts", [(110, 200), (200,)])
def test_a_copy_counts_once_though_it_parts_in_an_append_that_has_gone_with_its_day(parts, order):
    async def scenario(days):
        await Watcher(days, first).follow(150, 200, 210, COUNT)
        await days.forget(DAYS[0])
        data, at, parent = data_of(second), offsets(second), None
        with suppress(Refused):
            for begin, end in pairwise((0, *parts, COUNT)):
                parent = await days.send(data[: at[0]] + data[at[begin] : at[end]], parent)
        await check_once(days, 1, tap)

    tap = Tap(first_tick=2)  # A file is cached by its fields alone.
    first, second = (LaggingBinary(tap), LaggingBinary(tap, forms=("pcapng",)))[::order]
    with_days(scenario)


@pytest.mark.parametrize("parts", [(151,), (150, 151)])
@pytest.mark.parametrize("tap", [Tap(untimed=range(150, 151)), Tap(impossible=range(150, 151))])
def test_an_append_that_has_only_a_dated_packet_counts_once(tap, parts):
    story((File(tap), *parts), (File(tap, forms=("pcap",)), 150, 151))


@pytest.mark.parametrize("parts", [(110, 170), (110, 151, 170)])
def test_a_dated_copys_appends_are_met_though_the_one_in_1970_has_been_deleted(parts):
    tap = Tap(untimed=range(150, 151))
    story((File(tap, forms=("pcap",)), 150, 151, 170), UNTIMED_DAY, (File(tap), *parts))


def test_an_original_is_told_from_an_append_that_has_only_its_wrapped_packet():
    tap = Tap(impossible=range(150, 151))
    story((File(tap, forms=("pcap",)), 150, 151), (File(tap), 170))


@pytest.mark.parametrize("parts", [(110, COUNT), (250, COUNT), (110, 300, COUNT)])
def test_a_followed_file_is_a_duplicate_though_one_that_parts_from_it_has_gone(parts):
    async def scenario(days):
        await days.send(data_of(File(Tap(), fork=250)))
        await Watcher(days, File(Tap())).follow(*parts)
        days.gone |= set(days.files)
        assert not await refusal_of(days, File(Tap()))
        await check_once(days, 1, Tap())
        assert days.total == 2 * COUNT - 250

    with_days(scenario)


TAPS = [Tap(), Tap(20), Tap(unset=range(30)), Tap(20, untimed=range(135, 136))]
TAPS += [Tap(untimed=range(n, n + 1)) for n in (55, 135, 150, 181, 189)]
TAPS += [Tap(unset=range(30), untimed=range(150, COUNT, 100)), Tap(impossible=range(140, 141))]


@pytest.mark.parametrize("tap", TAPS, ids=lambda tap: "-".join(map(str, tap)))
def test_any_two_watchers_count_each_packet_once(tap):
    async def scenario(days):
        rng, is_whole = random.Random(f"{seed} {tap}"), True
        forms = rng.choices([(), (), ("pcap",), ("pcapng",), ("pcapng", "pcapng")], k=2)
        watchers = [Watcher(days, File(tap, forms=one)) for one in forms]
        ends = [sorted(rng.sample(ENDS, rng.randint(1, 4))) for _ in watchers]
        turns = [at for at in (0, 1) for _ in ends[at]]
        if rng.random() < 0.5:
            rng.shuffle(turns)
        steps.append(forms)
        for at in turns:
            steps.append((at, end := ends[at].pop(0)))
            # A stated limit: an upload ends with the first packet that the other form has changed.
            if end - 1 in tap.untimed[:1] and bool(forms[0]) != bool(forms[1]):
                for watcher in watchers:
                    watcher.spoiled.add(File(tap).frame(end - 1))
            await watchers[at].follow(end)
            if rng.random() < 0.25:
                steps.append(day := rng.choice([UNTIMED_DAY, *DAYS]))
                await days.forget(day)
                is_whole = False
        if forms[0] == forms[1]:
            assert not any(one.refusals for one in watchers), "a sound file is refused"
        # A copy dates some packets days away. An append with none near the one before it ends the chain.
        far = {*tap.untimed, *tap.impossible} if forms[0] else set()
        for part in (part for one in watchers for part in one.restarts if is_whole and forms[0] == forms[1]):
            assert all((n in far) != (part.start - 1 in far) for n in part), "a sound chain ends"

    for seed in range(SEEDS):
        steps = []
        try:
            with_days(scenario)
        except AssertionError as error:
            error.add_note(f"seed {seed}: {steps}")
            raise
