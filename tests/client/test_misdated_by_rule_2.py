"""A packet that 0.5.0 dated before midnight, and that is now dated after it, stays in one day."""

import pytest

from hypersum.capture.census import TRUSTING_RULE
from hypersum.errors import Refused
from tests.client.copies import Pieces, with_days
from tests.releases import alike
from tests.releases.misdated import DAYS, capture


def test_a_grown_file_does_not_bring_it_into_the_second_day():
    async def scenario(days):
        await days.send(capture("a", 121), rule=TRUSTING_RULE)
        with pytest.raises(Refused, match="OUT 1-121`"):
            await days.send(grown := capture("a", 200))
        await days.send(capture("a", 0) + grown[len(capture("a", 121)) :])
        assert days.total == 200

    with_days(scenario)


@pytest.mark.parametrize("length", [121, 200])
@pytest.mark.parametrize("is_sound", [False, True])
def test_a_resend_replaces_lost_bytes_only_if_no_packet_changes_its_day(monkeypatch, is_sound, length):
    async def is_whole(_, segment):
        return segment.census.rule != TRUSTING_RULE

    async def scenario(days):
        await days.send(
            data := alike.capture(length) if is_sound else capture("a", length), rule=TRUSTING_RULE
        )
        await days.send(data)
        [receipt] = (await days.index.ledger(DAYS[0])).receipts
        assert receipt.resent == is_sound
        assert sum(hour.packets for hour in receipt.segment.census.hours) == receipt.packets

    monkeypatch.setattr(Pieces, "is_whole", is_whole)
    with_days(scenario)


@pytest.mark.parametrize("deleted", [0, 1])
@pytest.mark.parametrize("length", [200, 300, 150])
def test_its_file_fills_both_its_days_again_but_not_just_one(length, deleted):
    async def scenario(days):
        await days.send(capture("a", 200), rule=TRUSTING_RULE)
        await days.forget(DAYS[deleted])
        with pytest.raises(Refused, match=f"first delete {DAYS[1 - deleted]} too"):
            await days.send(capture("a", length))
        await days.forget(DAYS[1 - deleted])
        await days.send(capture("a", length))
        assert days.total == length

    with_days(scenario)


@pytest.mark.parametrize("deleted", [0, 1])
@pytest.mark.parametrize("length", [150, 200, 250, 300])
@pytest.mark.parametrize("is_sound", [False, True])
def test_a_file_that_has_grown_since_fills_just_one_day_only_if_it_is_known_to_be_sound(
    is_sound, length, deleted
):
    def data(length):
        return alike.capture(length) if is_sound else capture("a", length)

    async def scenario(days):
        await days.send(data(200), rule=TRUSTING_RULE)
        for grown in 220, 250:
            await days.send(data(grown))
        await days.forget(DAYS[deleted])
        if not (is_known := is_sound and length == 200):  # Only then do the sums show how it was dated.
            with pytest.raises(Refused, match=f"first delete {DAYS[1 - deleted]} too"):
                await days.send(data(length))
            await days.forget(DAYS[1 - deleted])
        await days.send(data(length))
        assert days.total == (max(length, 250) if is_known and not deleted else length)

    with_days(scenario)


@pytest.mark.parametrize("deleted", [(), DAYS[:1], DAYS[1:]])
@pytest.mark.parametrize("lengths", [(110, 200), (120, 200), (121, 200), (150, 150), (110, 150, 200)])
def test_a_sound_file_with_a_packet_at_midnight_is_taken(lengths, deleted):
    async def scenario(days):
        for length in lengths[:-1]:
            await days.send(alike.capture(length), rule=TRUSTING_RULE)
        for day in deleted:
            await days.forget(day)
        if deleted and 120 < lengths[-2] < lengths[-1]:  # No sum shows on which side that packet was put.
            with pytest.raises(Refused, match="first delete"):
                await days.send(alike.capture(lengths[-1]))
            for day in DAYS:
                await days.forget(day)
        await days.send(alike.capture(lengths[-1]))
        assert days.total == lengths[-1]

    with_days(scenario)
