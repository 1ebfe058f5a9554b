"""A file that passes midnight goes on after its first day has expired, if that day surely had it."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from hypersum.errors import ChainEnded, Refused
from hypersum.periods import start_s
from hypersum.plan.retracted import Retracted
from hypersum.tap.disk.facts import IDLE_S
from tests.client.copies import DAYS, with_days
from tests.support.client.live import Capture
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import TUESDAY, WEDNESDAY, Tap

CAPTURE = Capture(start_s(DAYS[1]) - 20)


def part(first, end):
    return CAPTURE.form(CAPTURE.packets[first:end])


@pytest.mark.parametrize(
    ("past", "goes_on"),
    [
        ("plain", True),
        ("deleted before", True),
        ("deleted since", False),
        ("doubtful", False),
        ("only", False),
        ("retracted and undone", False),
        ("another retracted", True),
    ],
)
def test_an_append_needs_proof_that_the_expired_day_had_its_beginning(past, goes_on):
    async def delete(days):
        await days.index.ledger(DAYS[0])
        days.index.delete(DAYS[0], 0)
        await days.index.commits.flush()

    async def scenario(days):
        if past == "deleted before":
            await days.send(capture_at(DAYS[0], 0))
            await delete(days)
        parent = await days.send(part(0, sent := 150 if past == "only" else 300))
        if past == "deleted since":
            await delete(days)
            await days.send(capture_at(DAYS[0], 0))
        if "retracted" in past:
            head = parent.head if "undone" in past else bytes(16)
            days.index.retractions.take(
                DAYS[0], [Retracted("id", "a", "name", head, b"", (b"",), 200, turn=2)]
            )
        days.index.put(replace(days.index.day(DAYS[0]), doubtful=past == "doubtful"))
        days.index.expire(DAYS[0], "entry", b"")
        await days.index.commits.flush()
        with nullcontext() if goes_on else pytest.raises(ChainEnded):
            parent = await days.send(part(sent, 450), parent)
            await days.send(part(450, 600), parent)
        assert days.index.day(DAYS[1]).packets == (400 if goes_on else max(0, sent - 200))

    with_days(scenario)


@pytest.mark.parametrize("passes_midnight", [False, True])
def test_a_sent_file_that_is_refused_later_holds_only_its_own_days_and_is_named(tmp_path, passes_midnight):
    def upload(own, name, *others, **options):
        if name == "a.pcap":
            raise Refused("its day has expired")
        return usual(own, name, *others, **options)

    tap = Tap(tmp_path / "east")
    tap.restart(remove_sent=True)
    tap.now_s += 100
    tap.add("a.pcap", CAPTURE.data(600 if passes_midnight else 150))
    tap.wait(2 * IDLE_S)
    usual, tap.upload, tap.now_s = tap.upload, upload, start_s(WEDNESDAY) + 100
    tap.add("b.pcap", capture_at(TUESDAY, 3600))
    tap.wait()
    tap.wait(4 * IDLE_S)
    assert (("east", TUESDAY) in tap.signed) != passes_midnight and "a.pcap" in tap.names()
    assert any("a.pcap has been refused" in note for note in tap.notes) == passes_midnight
