"""A tap's overlap counts once, even if another tap has sent a copy of one of the two files."""

from contextlib import nullcontext, suppress

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import DAYS, with_days
from tests.support.client.links import link
from tests.support.client.overlaps import REPEATED, require

h604 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="H604: a hole can't be added later")
listed = pytest.mark.parametrize("listed_taps", [(), ("east",)])


async def send(days, order, old=None, new=None):
    """Each upload meets a new coordinator."""
    old, new = wire.pcap(old or link()[:6000]), wire.pcap(new or link()[5980:])
    uploads = {"old": ("east", old), "new": ("east", new), "copy": ("backup", old), "copy2": ("backup", new)}
    for tap, data in map(uploads.get, order.split()):
        await days.send(data, tap=tap)
        await days.commits.flush()
        await days.take_over()


@listed
@pytest.mark.parametrize(
    "order",
    [
        "old new copy",
        "old copy new",
        "copy old new old copy2",
        "copy copy2 new old",
        "copy2 new old",
        pytest.param("copy new old", marks=h604),
    ],
)
def test_another_taps_copy_hides_no_overlap(order, listed_taps):
    async def scenario(days):
        days.listed_taps = listed_taps
        with suppress(Refused) if order == "copy new old" else nullcontext():
            await send(days, order)
        await require(days, link())

    with_days(scenario)


@listed
def test_a_duplicate_that_shows_a_double_count_is_refused_with_the_remedy(listed_taps):
    async def scenario(days):
        days.listed_taps = listed_taps
        await send(days, "copy new")
        with pytest.raises(Refused, match=f"overlap with east/2-0 has counted twice: delete {DAYS[0]}"):
            await send(days, "old")
        await days.forget(DAYS[0])
        await send(days, "new old copy")
        await require(days, link())

    with_days(scenario)


@pytest.mark.parametrize("order", ["copy old new", "copy new old"])
@pytest.mark.parametrize("name", [name for name in REPEATED if "rotation" in name])
def test_a_copy_costs_a_rotation_nothing(name, order):
    async def scenario(days):
        await send(days, order, old, new)
        await require(days, old + new)

    old, new = REPEATED[name]()
    with_days(scenario)


def test_a_file_that_the_tap_never_sent_is_another_observation():
    async def scenario(days):
        await days.send(wire.pcap(link(seed=1)[:200]), tap="backup")
        await days.send(wire.pcap(link(seed=1)[:200]), tap="east")
        await send(days, "copy new")
        await require(days, link(seed=1)[:200] + link()[:6000] + link()[5980:])

    with_days(scenario)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_duplicate_is_not_refused_for_its_taps_early_copy(is_lost):
    """That copy's packets count with a fork as well, as those of any beginning under 100 do."""

    async def scenario(days):
        days.listed_taps = "east", "west", "backup"
        await days.send(wire.pcap(link()[:50]), tap="east")
        await days.send(wire.pcap(fork), tap="west")
        await days.send(wire.pcap(link()[:600]), tap="backup")
        days.listed_taps = "east", "west"
        days.gone |= {"1-0"} if is_lost else set()
        await days.send(wire.pcap(link()[:600]), tap="east")
        await require(days, link()[:600] + fork)

    fork = link()[:50] + link(seed=1)[700:1300]
    with_days(scenario)


def test_a_duplicate_is_not_refused_for_a_file_that_has_gone():
    async def scenario(days):
        days.listed_taps = "east", "backup"
        await send(days, "copy new", new=link()[5000:])
        days.gone.add("2-0")
        days.listed_taps = ()
        await send(days, "old")
        assert days.total == len(link()) + 1000

    with_days(scenario)


def test_a_duplicate_does_not_join_two_listed_taps():
    async def scenario(days):
        days.listed_taps = "east", "west"
        for tap, own in ("east", east), ("west", east), ("west", west), ("backup", east), ("backup", west):
            await days.send(wire.pcap(own), tap=tap)
        await require(days, east + west)

    east, west = link()[:6000], link()[3000:9000]
    with_days(scenario)


def test_two_taps_files_may_be_sent_again_from_one_backup():
    async def scenario(days):
        for tap, own in ("east", east), ("west", west), ("backup", east), ("backup", west):
            await days.send(wire.pcap(own), tap=tap)
        await require(days, east + west)

    east, west = link()[:6000], link()[5980:]
    with_days(scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H604: two listed taps are two observers")
def test_a_copy_under_a_listed_name_hides_no_overlap():
    async def scenario(days):
        days.listed_taps = "east", "backup"
        await send(days, "copy old new")
        await require(days, link())

    with_days(scenario)
