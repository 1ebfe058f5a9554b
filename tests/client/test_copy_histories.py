"""Whatever has been sent, let go or deleted, an acknowledged file is held, and each of its forms once."""

import random
from itertools import pairwise

import pytest

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.errors import ChainEnded, Refused
from tests.client.copies import DAYS, UNTIMED_DAY, with_days
from tests.support.client.copy_histories import (  # noqa: F401
    COUNT,
    FORK,
    GREETINGS,
    File,
    Tap,
    check_once,
    data_of,
    pytestmark,
    refusal_of,
)

SEEDS = 15  # For each kind of tap.
LENGTHS = 60, 120, 200, 300, COUNT


async def history(days, tap, rng, story):
    boots, parent, is_whole, has_copy, sent = set(), None, True, False, []
    forms = [(), (), ("pcap",), ("pcapng",), ("pcapng", "pcapng")]
    kinds = rng.choices(["send"] * 6 + ["append", "append", "delete", "delete", "let go"], k=7)
    if rng.random() < 0.3:  # A watcher begins, perhaps beside a tap that sees the same first packets.
        kinds[:4] = "append", "append", "append", rng.choice(["append", "let go"])
        if rng.random() < 0.5:
            story.append("beside")
            assert not await refusal_of(days, File(tap, fork=GREETINGS))
            boots.add("beside")
            sent.append(File(tap, fork=GREETINGS))
    for step, kind in enumerate(kinds):
        if kind == "delete":
            story.append(day := rng.choice([UNTIMED_DAY, *DAYS]))
            await days.forget(day)
            is_whole = False
        elif kind == "let go":
            story.append(kind)
            days.gone |= set(days.files)
        elif kind == "append":
            parent = parent if parent and parent.packets < COUNT else None
            first = parent.packets if parent else 0
            story.append(("append", end := min(COUNT, max(first, 100) + rng.choice([10, 90]))))
            boots.add(0)
            try:
                parent = await days.send(data_of(File(tap, end), first), parent)
            except Refused as refusal:
                story.append(str(refusal))
                assert isinstance(refusal, ChainEnded) or has_copy or "no longer kept" in story[-1]
                assert not (isinstance(refusal, ChainEnded) and is_whole and not has_copy), (
                    "a sound chain ends"
                )
                parent = None
            else:
                assert await days.packets() >= File(tap, end).frames()
                sent.append(File(tap, end))
        else:
            boot = int(rng.random() < 0.2)
            file = File(tap, rng.choice(LENGTHS), rng.choice(forms), boot)
            file = file._replace(fork=FORK) if not boot and rng.random() < 0.15 else file
            # Release 0.5.0 took no sample, so a deletion leaves nothing of its packets in the deleted day.
            is_old = not (step or tap.impossible) and rng.random() < 0.3
            has_copy |= bool(file.forms) and not boot
            story.append((*file[1:], is_old))
            story.append(refusal := await refusal_of(days, file, TRUSTING_RULE if is_old else COUNTING_RULE))
            if "no longer kept" in refusal:
                # Two boots meet only in 1970.
                meets = any(one.boot == boot or (one.is_in_1970() and file.is_in_1970()) for one in sent)
                assert days.gone and meets, "a sound file is refused"
            elif refusal:
                assert any(map(file.may_repeat, sent)), "a sound file is refused"
            sent += [] if refusal else [file]
            boots.add(boot)
        await check_once(days, len(boots), tap, len({one.forms for one in sent}))


TAPS = [
    Tap(bits, unset, untimed)
    for bits in (0, 20)
    for unset in (range(0), range(30), range(150), range(300, 350))
    for untimed in (range(0), range(55, COUNT, 10), range(135, COUNT, 100))
]
# Each of these untimed packets is the last of a file or an append.
TAPS += [Tap(untimed=range(n, n + 1)) for n in (109, 119, 189, 199)]
TAPS += [Tap(impossible=range(n, COUNT, 200)) for n in (7, 119, 150)]
TAPS += [Tap(20, is_steady=True), Tap(0, untimed=range(55, COUNT, 10), is_steady=True)]


@pytest.mark.parametrize("tap", TAPS, ids=lambda tap: "-".join(map(str, tap)))
def test_any_history_keeps_both_promises(tap):
    async def scenario(days):
        try:
            await history(days, tap, random.Random(f"{seed} {tap}"), story := [])
        except AssertionError as error:
            error.add_note("\n".join(map(str, [f"seed {seed} {tap}", *story])))
            raise

    for seed in range(SEEDS):  # noqa: B007
        with_days(scenario)


def story(*steps):
    """Return the last file's refusal. A step is a file, a day to delete, or None to let all captures go."""
    refusals, files = [], [one for one in steps if isinstance(one, File)]

    async def scenario(days):
        for step in steps:
            if isinstance(step, File):
                refusals.append(await refusal_of(days, step))
            elif step:
                await days.forget(step)
            else:
                days.gone |= set(days.files)
            await check_once(days, len({one.boot for one in files}), files[0].tap)

    with_days(scenario)
    return refusals[-1]


UNTIMED = range(55, COUNT, 10)


@pytest.mark.parametrize("bits", [0, 20])
def test_the_next_boot_is_taken_even_if_the_one_that_it_greets_as_has_gone(bits):
    tap = Tap(bits, range(GREETINGS))
    assert not story(File(tap, 150), File(tap, boot=1))
    assert not story(File(tap, 150), None, File(tap, boot=1))
    assert not story(File(tap, 150), None, File(tap, 60, boot=1))
    assert "no longer kept" in story(File(tap, 150), None, File(tap, 60))


@pytest.mark.parametrize("as_appends", [False, True])
@pytest.mark.parametrize("tap", [Tap(20), Tap(0, range(1), UNTIMED)], ids=["binary", "untimed"])
def test_a_chain_goes_on_past_midnight_beside_a_capture_that_merely_starts_alike(tap, as_appends):
    async def scenario(days):
        other = File(tap, fork=GREETINGS)
        for file, ends in (other, (110, COUNT) if as_appends else (COUNT,)), (File(tap), (110, COUNT)):
            parent = None
            for end in ends:
                parent = await days.send(
                    data_of(file._replace(end=end), parent.packets if parent else 0), parent
                )
        assert days.total == 2 * COUNT

    with_days(scenario)


def test_the_next_boot_is_taken_though_it_greets_as_appends_that_have_gone():
    async def scenario(days):
        tap, parent = Tap(unset=range(30)), None
        for first, end in pairwise((0, 110, 150, COUNT)):
            parent = await days.send(data_of(File(tap, end), first), parent)
        days.gone |= set(days.files)
        assert not await refusal_of(days, File(tap, boot=1))
        await check_once(days, 2, tap)

    with_days(scenario)


def test_a_file_that_came_as_appends_is_a_duplicate_though_a_longer_one_has_gone():
    async def scenario(days):
        parent = await days.send(data_of(File(tap := Tap(), 120)))
        await days.send(data_of(File(tap, 150), 120), parent)
        await days.send(data_of(File(tap, 170)))
        days.gone |= set(days.files)
        assert not await refusal_of(days, File(tap, 150))
        assert days.total == 170
        await check_once(days, 1, tap)

    with_days(scenario)


def test_a_true_fork_at_the_last_packet_of_a_file_that_has_gone_is_taken():
    assert not story(File(Tap(), FORK + 1), None, File(Tap(), fork=FORK))


@pytest.mark.parametrize("order", [1, -1])
def test_a_copy_whose_last_packet_is_spoiled_is_taken_with_a_file_that_goes_on_past_midnight(order):
    assert not story(*[File(Tap(), 151, fork=150), File(Tap())][::order])
