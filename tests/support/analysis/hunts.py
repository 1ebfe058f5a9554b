"""Stores made of given cells, and the news that a hunt finds in them."""

from ipaddress import IPv4Address

import numpy as np

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.periods import HOURS
from tests.analysis import lifelike
from tests.analysis.stores import Memory, ipv4_cells

DAYS = lifelike.days_from("2027-01-02", 8)  # From Saturday to Saturday.
HOME = Site(Addresses.parse(["10.0.0.0/8"]))


def ip(text):
    return int(IPv4Address(text))


def cells(src, dst, packets):
    return ipv4_cells(
        *(np.atleast_1d(ip(end) if isinstance(end, str) else end) for end in (src, dst)), packets
    )


def store_of(traffic, days=DAYS, busy=3000):
    """`traffic(day, hour)` gives the cells beside an uneven link that is always there."""
    store = Memory(tile_cells=2000)
    for day in days:
        sizes = np.random.default_rng(DAYS.index(day)).integers(busy, 2 * busy, len(HOURS))
        store.publish(day, {h: [cells("10.9.0.1", "10.8.0.1", sizes[h]), *traffic(day, h)] for h in HOURS})
    return store


def news(store, days=DAYS[-1], **options):
    return hunt(View.open(store, Selection.parse(days)), **{"recurring": False} | options)


def named(found):
    return sorted((f.kind, f.address, *[f.peer] * bool(f.peer)) for f in found)


def on_the_last_day(talks, days=DAYS):
    return store_of(lambda day, hour: talks.get(hour, []) * (day == days[-1]), days)
