"""A file that watchers follow side by side counts once for each of its forms at most, and loses nothing."""

import random
import shutil
import struct
from functools import cache

import pytest

from hypersum.errors import ChainEnded, Refused
from hypersum.periods import start_s
from tests.capture import forms
from tests.client.copies import DAYS, UNTIMED_DAY, with_days
from tests.support.client.copy_histories import COUNT, File, Tap, check_once, data_of, refusal_of

pytestmark = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")

SEEDS = 10  # For each kind of tap.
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
    def __init__(self, days, file, forms=1):
        self.days, self.file, self.forms, self.parent = days, file, forms, None
        self.restarts, self.refusals = [], []  # The packets of each append that ended a chain; the messages.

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
            await check_once(self.days, 1, self.file.tap, self.forms)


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
def test_any_two_watchers_count_each_form_once(tap):
    async def scenario(days):
        rng, is_whole = random.Random(f"{seed} {tap}"), True
        forms = rng.choices([(), (), ("pcap",), ("pcapng",), ("pcapng", "pcapng")], k=2)
        watchers = [Watcher(days, File(tap, forms=one), len({*forms})) for one in forms]
        ends = [sorted(rng.sample(ENDS, rng.randint(1, 4))) for _ in watchers]
        turns = [at for at in (0, 1) for _ in ends[at]]
        if rng.random() < 0.5:
            rng.shuffle(turns)
        steps.append(forms)
        for at in turns:
            steps.append((at, end := ends[at].pop(0)))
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
