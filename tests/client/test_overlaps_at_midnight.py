"""Two overlapping writers stamp some packets on different sides of midnight. Each counts once."""

import random
from itertools import permutations

import pytest

from tests.capture import wire
from tests.client.copies import DAYS, with_days
from tests.support.client.overlaps import HOUR_US, US, count_as, later, numbered, require

MIDNIGHT = 1500  # The first packet after it.
PACKETS = later(numbered(3000, 10), 12 * HOUR_US - 10 * MIDNIGHT)
skews = pytest.mark.parametrize("skew_us", [20, -20])


def files_of(skew_us, rotation=MIDNIGHT):
    """The old writer rotates once."""
    return PACKETS[:rotation], PACKETS[rotation:2000], later(PACKETS[1000:], skew_us)


@skews
@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_one_writer_rotates_at_midnight(order, skew_us):
    count_as([files_of(skew_us)[at] for at in order], PACKETS)


@skews
@pytest.mark.parametrize("day", DAYS)
@pytest.mark.parametrize("rotation", [MIDNIGHT, MIDNIGHT + 1, MIDNIGHT + 200])
@pytest.mark.parametrize("seed", range(3))
def test_a_deleted_day_is_filled_again_in_another_order(seed, rotation, day, skew_us):
    async def scenario(days):
        rng, files = random.Random(seed), files_of(skew_us, rotation)
        for deleted in day, rng.choice(DAYS), None:
            for own in rng.sample(files, len(files)):
                await days.send(wire.pcap(own))
            await require(days, PACKETS)
            if deleted:
                await days.forget(deleted)

    with_days(scenario)


@skews
@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_a_third_writer_may_have_them_too(order, skew_us):
    files = PACKETS[:2000], later(PACKETS[500:2500], skew_us), later(PACKETS[1000:], skew_us // 2)
    count_as([files[at] for at in order], PACKETS)


@skews
@pytest.mark.parametrize("day", DAYS)
@pytest.mark.parametrize("seed", range(6))
def test_an_early_copy_may_help_to_fill_a_deleted_day(seed, day, skew_us):
    async def scenario(days):
        rng, files = random.Random(seed), files_of(skew_us)
        for own in rng.sample(files, len(files)):
            await days.send(wire.pcap(own))
        await days.forget(day)
        for own in *rng.sample([*files[:2], files[2][:1500]], len(files)), files[2]:
            await days.send(wire.pcap(own))
        await require(days, PACKETS)

    with_days(scenario)


@pytest.mark.xfail(strict=True, reason="H601: files that have no day in common aren't compared")
def test_both_writers_rotate_at_midnight():
    new = later(PACKETS[1000:], 20)
    count_as([*files_of(20)[:2], new[:498], new[498:]], PACKETS)


@pytest.mark.parametrize("early", [21, 24, 60])
def test_a_file_may_grow_after_a_restart_that_follows_a_silence(early):
    """The old file's packets around midnight pass for strays."""
    packets = later(numbered(1300, US), 12 * HOUR_US - 620 * US)
    before, after = later(packets[:600], -4 * HOUR_US), packets[600:]
    count_as([before + after[:24], after[11:early], after[11:]], before + after)
