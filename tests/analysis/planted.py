"""Generated days of ordinary traffic, events to plant in them, and the finding that each should give."""

from datetime import date
from ipaddress import IPv4Address, IPv4Network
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


def reflection(address, sources, hours=(3,)):
    """Half of the sources send one packet and half two, each in one of the hours at random."""
    senders = _strangers(address, 0, sources)
    senders = np.concatenate([senders, senders[::2]])
    when = np.random.default_rng(sources).choice(hours, len(senders))
    return Event("flood", address, {h: ipv4_cells(senders[when == h], _number(address), 1) for h in hours})


def carpet(prefix, packets, hours=(16,), sources=5000):
    """Each host of a prefix gets about `packets` in each hour, from some of `sources` reflectors."""
    network, cells = IPv4Network(prefix), {}
    for hour in hours:
        random, size = np.random.default_rng([int(network[0]), hour]), packets * network.num_addresses
        senders = random.choice(_strangers(str(network[0]), 0, sources), size)
        cells[hour] = ipv4_cells(
            senders, int(network[0]) + random.integers(network.num_addresses, size=size), 1
        )
    return Event("flood", prefix, cells)


def slow_scan(address, peers, day):
    """It reaches `peers` destinations over the day, and others on each day."""
    targets = _strangers(address, date.fromisoformat(day).toordinal(), peers)
    hours = range(min(peers, len(HOURS)))
    return Event(
        "scan", address, {h: ipv4_cells(_number(address), targets[h :: len(HOURS)], 1) for h in hours}
    )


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
