"""Generated days of ordinary traffic, events to plant in them, and the finding that each should give."""

from ipaddress import IPv4Address
from typing import NamedTuple

import numpy as np

from hypersum.generate.flows import Network
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.generate.truth import every_cell
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY
from tests.analysis.stores import ipv4_cells

CONTROLLER = int(IPv4Address("192.0.2.99"))  # What every beacon calls.


class Event(NamedTuple):
    kind: str
    address: str
    cells: dict[int, Cells]  # By hour.


def quiet_day(day, packets, seed=0):
    """Each hour's cells, with the busy server but no scanner. Days of one seed have the same hosts."""
    traffic = Traffic(day, packets, taps=1, seed=seed, scanner=None)
    sections = {1: Section.SRC4, 4: Section.SRC6}
    return {
        hour: [count_keys(sections[words], *matrix) for words, matrix in matrices.items()]
        for hour, matrices in every_cell(Network(traffic), plan_files(traffic))
        if hour != WHOLE_DAY
    }


def with_events(hours, events):
    return {h: [*cells, *(e.cells[h] for e in events if h in e.cells)] for h, cells in hours.items()}


def _strangers(address, hour, count):
    return np.random.default_rng([_number(address), hour]).choice(190 << 24, count, replace=False) + (1 << 24)


def _number(address):
    return int(IPv4Address(address))


def scan(address, peers, hours=(14,), tries=1):
    """It reaches `peers` new destinations in each hour."""
    cells = {h: ipv4_cells(_number(address), _strangers(address, h, peers), tries) for h in hours}
    return Event("scan", address, cells)


def flood(address, sources, hours=(3,), each=1):
    cells = {h: ipv4_cells(_strangers(address, h, sources), _number(address), each) for h in hours}
    return Event("flood", address, cells)


def beacon(address, packets, jitter=0, absent=()):
    counts = packets + np.random.default_rng(_number(address)).integers(-jitter, jitter + 1, len(HOURS))
    hours = (hour for hour in HOURS if hour not in absent)
    return Event("beacon", address, {h: ipv4_cells([_number(address)], CONTROLLER, counts[h]) for h in hours})


def subnet(first, packets, hours):
    """A /24 sends about `packets` in each hour, a little from each host to ten peers."""
    cells = {}
    for hour in hours:
        counts = np.random.default_rng([_number(first), hour]).geometric(1000 / packets, 1000)
        cells[hour] = ipv4_cells(
            _number(first) + np.arange(1000) // 10, _strangers(first, hour, 1000), counts
        )
    return Event("change", f"{first}/24", cells)
