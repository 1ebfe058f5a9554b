"""The loop that makes a profile gives the records that plain counting does, in whatever parts it reads."""

from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np
import pytest

from hypersum.analysis.hunt import measures
from hypersum.analysis.hunt.measures import UNITS, Measure, Profile
from hypersum.analysis.hunt.survey import MOST, Survey
from hypersum.analysis.shared.addresses import Addresses, words_of
from hypersum.analysis.shared.rows import join
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS

INSIDE = range(3, 300)


def plain_count(hours, section):
    """Return each record's values by its measure, its sides, its host and its peer."""
    sums, sets, day = defaultdict(Counter), defaultdict(lambda: defaultdict(set)), sum(hours, Counter())
    for hour, (host, peer), packets in ((h, *item) for h in HOURS for item in hours[h].items()):
        own, both = 2 * (host in INSIDE), 2 * (host in INSIDE) + (peer in INSIDE)
        if section.by_destination:
            sums[Measure.PACKETS_RECEIVED, own, host, 0][hour] += packets
            sums[Measure.SUBNET_PACKETS, 0, 0, 0][hour] += packets
            sets[Measure.SOURCES, own, host, 0][hour].add(peer)
            continue
        for measure in Measure.PACKETS, Measure.DATAGRAMS:
            sums[measure, both, host, peer][hour] += packets
        for measure in (Measure.SENT, Measure.LOAD) if own else ():
            sums[measure, own, host, 0][hour] += packets
        sets[Measure.NEIGHBOURS if both == 3 else Measure.PEERS, both, host, 0][hour].add(peer)
        if both != 3 and day[host, peer] <= 5:
            sets[Measure.TOUCHED, both, host, 0][hour].add(peer)
    found = {key: [*(own[h] for h in HOURS), own.total()] for key, own in sums.items()}
    found |= {
        key: [*(len(own[h]) for h in HOURS), len(set().union(*own.values()))] for key, own in sets.items()
    }
    return {
        key: own
        for key, own in found.items()
        if 0 < UNITS[key[0]].hour <= max(own[:-1]) or 0 < UNITS[key[0]].day <= own[-1]
    }


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6, Section.DST4, Section.DST6])
@pytest.mark.parametrize("cuts", [[], [(0, 400), (1, 0), (1, 20), (1, 700), (4, 100), (7, 0)]], ids=len)
def test_records_equal_a_plain_count(section, cuts):
    random, width = np.random.default_rng(0), section.address_size

    def hour(size):
        hosts, peers = (random.zipf(1.5, size) % 40).tolist(), random.integers(900, size=size).tolist()
        sizes = random.choice([1, 2, 3, 6, 700], size, p=[0.4, 0.2, 0.2, 0.18, 0.02]).tolist()
        return Counter(dict(zip(zip(hosts, peers, strict=True), sizes, strict=True)))

    def layer(links, first, end):
        links = {link: packets for link, packets in links.items() if first <= link < end}
        ends = (words_of(b"".join(link[at].to_bytes(width) for link in links), width) for at in (0, 1))
        return count_keys(section, join(*ends), np.array([*links.values()], np.uint64))

    hours = [hour(size) for size in [2000, 0, 900, *[9] * 21]]
    survey = Survey(Addresses.of([(INSIDE[0].to_bytes(width), INSIDE[-1].to_bytes(width))]))
    parts = (
        survey.apply([layer(own, *ends) for own in hours]) for ends in pairwise([(0, 0), *cuts, (40, 0)])
    )
    records = Profile.joined(map(Profile.expanded, parts), MOST, is_whole=True).records.tolist()
    found = {
        (own[0] >> measures.MEASURE_SHIFT, own[0] % measures.IPV6, own[2], own[4]): own[5:] for own in records
    }
    assert found == plain_count(hours, section) and len(found) == len(records) > 15
