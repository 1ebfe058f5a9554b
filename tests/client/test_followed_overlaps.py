"""A followed file that goes on with a run of another of its tap."""

from collections import Counter
from contextlib import suppress

import pytest

from hypersum.errors import CopiedAppend, Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import follow, link
from tests.support.client.live import Capture, tap  # noqa: F401


async def require_each_once(days, earlier, appends):
    parent, taken = await days.send(wire.pcap(appends[0])), {*earlier, *appends[0]}
    with suppress(Refused):
        for own in appends[1:]:
            parent = await days.send(wire.pcap(own), parent)
            taken.update(own)
    assert days.total == len(taken)
    assert await days.packets() == Counter(packet.frame for packet in taken)


@pytest.mark.parametrize("size", [48_000, 16_000], ids=["whole", "in long appends"])
@pytest.mark.parametrize("own", [150, 1000, 2500])
def test_an_append_that_is_a_run_of_another_file_counts_nothing_twice(own, size):
    async def scenario(days):
        await follow(days, link(48_000), size)
        beginning = link(4000, seed=1)[:own]
        copied = [packet for packet in link(48_000) if packet.time_us > beginning[-1].time_us]
        await require_each_once(days, link(48_000), [beginning, copied[:50]])

    with_days(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("own", [1000, 1090])
def test_a_followed_file_that_goes_back_to_repeat_another_is_a_copy_once_it_crosses_it(own):
    """Appends that end within the other file's first second don't cross it, so their records count."""

    async def scenario(days):
        await days.send(wire.pcap(other := link(48_000)))
        packets = link(4000, seed=1)[:own] + other[10:]
        parent, second_us = None, other[0].time_us + 10**6
        for first in range(0, len(packets), 100):
            append = packets[first : first + 100]
            if first >= own and append[-1].time_us > second_us:
                break
            parent = await days.send(wire.pcap(append), parent)
        with pytest.raises(CopiedAppend):
            await days.send(wire.pcap(append), parent)
        assert days.total == len(other) + first
        assert await days.packets() == Counter(packet.frame for packet in other + packets[:first])

    with_days(scenario)


@pytest.mark.parametrize("files", [1, 2], ids=["alone", "bundled"])
@pytest.mark.parametrize("counts", [[400, 800], [150, 400, 800]], ids=["at once", "in an append"])
def test_a_watcher_counts_nothing_twice_of_a_merge_that_is_being_written(tap, counts, files):  # noqa: F811
    source, other = Capture(tap.noon_s + 20, 400), Capture(tap.noon_s, 700, seed=1)
    beside = Capture(tap.noon_s + 600, 800, seed=2)
    tap.link.upload("east", "source.pcap", source.data())
    merge = sorted(other.packets + source.packets, key=lambda packet: packet[0])
    tap.open("merge.pcap")
    with (tap.folder / "beside.pcap").open("wb", buffering=0) as file:
        for count in counts:
            tap.grow(other.form(merge[:count]))
            file.write(beside.data(count)[file.tell() :] * (files - 1))
            tap.wait()
    tap.grow(other.form(merge))
    tap.close()
    tap.wait(60)
    assert "merge.pcap" in tap.names() and any("it has every packet of" in str(one) for one in tap.lines)
    beginning = other.cells(150 * (150 in counts))
    assert tap.cells() == source.cells() + beginning + beside.cells(800 * (files - 1))
