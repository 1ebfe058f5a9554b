"""A tap's files and their copies, and the check that each packet counts once."""

import shutil
from collections import Counter
from functools import cache
from typing import NamedTuple

import pytest

from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import Refused
from hypersum.periods import start_s
from tests.capture import wire
from tests.client.copies import DAYS, edited
from tests.support.build.rewritten import NG

pytestmark = pytest.mark.skipif(not shutil.which("editcap"), reason="needs editcap")

COUNT, GREETINGS, FORK = 400, 5, 250
FRAMES = [p.frame for p in wire.traffic(4 * COUNT) if p.pair[0] != "unaddressed"]


class Tap(NamedTuple):
    bits: int = 0  # Of its binary times.
    unset: range = range(0)  # The packets that have a time in 1970.
    untimed: range = range(0)
    impossible: range = range(0)  # The packets whose time is after the year 9999.
    is_steady: bool = False  # All its packets have one cell.
    first_tick: int = 0


class File(NamedTuple):
    """The beginning of one boot's capture, after `editcap` has saved it in each of `forms`."""

    tap: Tap
    end: int = COUNT
    forms: tuple[str, ...] = ()
    boot: int = 0
    fork: int = COUNT  # From here on it has other packets.

    def frame(self, n):
        """Every boot greets alike. No other frame comes twice."""
        variant = 0 if n < GREETINGS else self.boot or 2 * (n >= self.fork)
        mark = bytes([variant, variant and self.fork == GREETINGS]) + n.to_bytes(2)
        return FRAMES[0 if self.tap.is_steady else variant * COUNT + n] + mark

    def block(self, n):
        if n in self.tap.untimed:
            return NG.simple(self.frame(n))
        if n in self.tap.impossible:
            return NG.packet(2**64 - 1, self.frame(n))
        per_s = 2**self.tap.bits if self.tap.bits else 10**6
        # The first boot crosses midnight, and the second follows it.
        second = 0 if n in self.tap.unset else start_s(DAYS[1]) - 1 + 7200 * self.boot
        ticks = self.tap.first_tick + n * (per_s // 181 + 37 * self.boot)
        return NG.packet(second * per_s + ticks, self.frame(n))

    def may_repeat(self, other):
        """Whether it is another form of the other's packets, some of which may have stayed as they were."""
        return self.boot == other.boot and self.forms != other.forms

    def is_in_1970(self):
        return any(n < self.end for n in (*self.tap.unset, *(self.tap.untimed if self.forms else ())))

    def frames(self, end=COUNT):
        return Counter(map(self.frame, range(min(end, self.end))))


@cache
def data_of(file, first=0):
    if file.forms:
        return edited(data_of(file._replace(forms=file.forms[:-1])), file.forms[-1])
    header = NG.section() + NG.interface(resolution=0x80 | file.tap.bits if file.tap.bits else 6)
    return header + b"".join(map(file.block, range(first, file.end)))


async def refusal_of(days, file, rule=COUNTING_RULE):
    """Send it, and hold the answer to both promises. Return the refusal, or nothing."""
    before = await days.packets()
    try:
        await days.send(data_of(file), rule=rule)
    except Refused as refusal:
        assert await days.packets() == before
        assert any(cause in str(refusal) for cause in ("is a copy", "every packet of", "no longer kept"))
        return str(refusal)
    assert await days.packets() >= file.frames(), "it is acknowledged without some packets"
    return ""


async def check_once(days, boots, tap, forms=1):
    """A frame may count once for each of so many `forms`."""
    held = await days.packets()
    assert held == await days.packets(backwards=True)
    greetings = File(tap).frames(GREETINGS)
    assert all(count <= forms * (boots if frame in greetings else 1) for frame, count in held.items()), (
        "repeated"
    )
