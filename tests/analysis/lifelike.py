"""Stores of lifelike days, made from cells without writing packets, and the ranks of their incidents."""

from collections import defaultdict
from datetime import date, timedelta

import numpy as np

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.site import Site as Told
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.generate.lifelike import day as generated
from hypersum.generate.lifelike.incidents import KINDS, plant
from hypersum.generate.lifelike.site import HOME, SLOT_S, Site
from hypersum.matrix.cells import add, count_keys
from hypersum.matrix.keys import Section
from hypersum.plan.manifest import TapHours
from tests.analysis import campus


def days_from(first, count):
    return [str(date.fromisoformat(first) + timedelta(n)) for n in range(count)]


def offices(day, seed, size, *, planted):
    """Return a day of `generate --profile lifelike` with so many offices: cells, taps and incidents."""
    site = Site(day=day, packets=size * 10**6, seed=seed, incidents=tuple(KINDS) if planted else ())
    hours, taps = defaultdict(lambda: defaultdict(list)), defaultdict(lambda: [0] * 24)
    for file in generated.plan_files(site):
        for slot, flows in generated.flows_in(site, file):
            taps[file.tap][hour := slot * SLOT_S // 3600] += int(flows.packets.sum())
            for ipv6, section in (False, Section.SRC4), (True, Section.SRC6):
                if len((own := flows.take(flows.ipv6 == ipv6)).packets):
                    hours[hour][section].append(count_keys(section, own.keys(ipv6=ipv6), own.packets))
    return (
        {hour: [add(parts) for parts in own.values()] for hour, own in hours.items()},
        {tap: TapHours(tuple(packets), 1) for tap, packets in taps.items()},
        {incident.truth.kind: set(incident.truth.addresses) for incident in plant(site)},
    )


def erratic(day, seed, size, *, planted):
    """Return the same for the campus, with so many hundreds of people."""
    made = campus.Campus(day, seed, 100 * size)
    hours = (made.plant() if planted else made).hours()
    packets = tuple(int(np.sum(hours[hour][0].counts)) for hour in range(24))
    return hours, {"campus": TapHours(packets, 1)}, made.incidents


NETWORKS = {"offices": (offices, HOME), "campus": (erratic, [campus.HOME])}


def news(store, day, home):
    site = Told(Addresses.parse(home) if home else None)
    return hunt(View.open(store, Selection((day,))), site=site, recurring=False)
