"""Packets at given times, and the gaps that they leave in a day."""

from hypersum.periods import day_of
from hypersum.plan.coverage import Coverage
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import NOON_US, link

US, HOUR_US = 10**6, 3600 * 10**6
DAY, MIDNIGHT_US = day_of(NOON_US // HOUR_US), NOON_US - 12 * HOUR_US


def minute(number, count=600):
    return link(count, number, NOON_US + number * 60 * US, 60)


async def gaps_in(days):
    gaps = Coverage().adding(DAY, (await days.index.ledger(DAY)).receipts).gaps
    return [(round(gap.start_s / 3600), round(gap.end_s / 3600)) for gap in gaps.get("a", ())]


def gaps_of(files):
    async def scenario(days):
        for packets in files:
            await days.send(wire.pcap(packets))
        found.extend(await gaps_in(days))

    found = []
    with_days(scenario)
    return found


def at(hour, count=1, span_s=1):
    return list(link(count, abs(int(100 * hour)), MIDNIGHT_US + int(hour * HOUR_US), span_s))
