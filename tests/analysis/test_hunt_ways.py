"""The loop that describes a suspect, against sums worked out row by row."""

from collections import Counter, defaultdict
from ipaddress import ip_address
from random import Random

import numpy as np
import pytest
from msgspec.structs import astuple

from hypersum.analysis.hunt.traffic import Describe, Suspect, Way
from hypersum.analysis.shared.addresses import Addresses
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.matrix.table import last_words

SERVICES = [(6, 50000, 443), (6, 443, 50000), (6, 40000, 50000), (17, 53, 53), (17, 53, -1), (47, -1, -1)]
SERVICES += [(1, -1, -1), (-1, -1, -1), *((6, 50000, port) for port in range(100))]


def way_of(rows):
    """The peers 0 and 1 are inside."""
    way, links, seen = Way(), Counter(), defaultdict(list)
    for (host, peer, (protocol, source, target), tap, hour), (packets, size, opens, accepts) in rows:
        is_request = opens > 0 or (0 <= target < 32768 and (target <= source or source < 0))
        is_blind = source == target == -1 and protocol not in (1, 6, 17, 58)
        service = protocol + 1 << 17 | min((port for port in (source, target) if port >= 0), default=-1) + 1
        shares = (packets * bool(own) for own in (protocol == 6, is_request, is_blind, peer < 2))
        uses = {"requests" if is_request else "replies": np.array([[service, packets]], np.uint64)}
        way.add(Way(packets, size, opens, accepts, *shares, **uses, taps={tap: (packets, size)}))
        links[host, peer] += packets
        seen[host, peer, protocol, source, target, hour].append((packets, size, tap))
    way.links, way.heaviest = len(links), max(links.values())
    for *others, (most, _, first) in map(sorted, seen.values()):
        for packets, size, tap in (other for other in others if other[0] >= 0.98 * most):
            way.add(Way(repeats=(packets, size), repeating=frozenset({tap, first})))
    return way


def plain(ways):
    return {
        at: [own.tolist() if isinstance(own, np.ndarray) else own for own in astuple(way)]
        for at, way in ways.items()
    }


@pytest.mark.parametrize("base", ["10.0.0.0", "2001:db8::"])
def test_a_way_has_the_sums_of_the_rows_that_were_asked_for(base):
    random, addresses = Random(0), [ip_address(base) + n for n in range(4)]
    choices = range(2), range(4), SERVICES, (1, 2, 700), (0, 5, 23)
    rows = sorted(
        {
            tuple(map(random.choice, choices)): tuple(
                map(random.choice, [(1, 97, 99, 100), range(9000), (0, 0, 1), (0, 1)])
            )
            for _ in range(2000)
        }.items()
    )
    section = (Section.SRC4 if "." in base else Section.SRC6).rows
    links = b"".join(addresses[key[0]].packed + addresses[key[1]].packed for key, _ in rows)
    fields = np.array([(*service, tap, hour) for (_, _, service, tap, hour), _ in rows]).T
    names = "protocol", "source_port", "destination_port", "tap", "time"
    words = last_words(section, **dict(zip(names, fields, strict=True)))
    keys = np.column_stack([np.frombuffer(links, ">u8").reshape(len(rows), -1).astype(np.uint64), words])
    values = np.array([own for _, own in rows], np.uint64)
    cells = Cells(section, keys, values[:, 0].copy(), values[:, 1:].copy())

    first, second, day = addresses[0].packed, addresses[1].packed, tuple(range(24))
    wanted = {
        Suspect(first, second, day): lambda *_: True,
        Suspect(first, first, (5, 23)): lambda host, *rest: host == 0 and rest[-1] > 0,
        Suspect(second, second, day, first): lambda *key: key[:2] == (1, 0),
        Suspect(first, second, day, port=443): lambda *key: 443 in key[2],
        Suspect(first, second, day, side=True): lambda *key: key[1] < 2,
        Suspect(first, second, day, side=False): lambda *key: key[1] >= 2,
    }
    idle = Suspect(first, second, (1,))
    found = Describe((*wanted, idle), Addresses.of([(first, second)])).apply([cells])
    expected = [way_of(row for row in rows if holds(*row[0])) for holds in wanted.values()]
    assert plain(found) == plain(dict(enumerate(expected)))
