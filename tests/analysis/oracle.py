"""Selections and reports worked out from plain dictionaries, and random traffic to try them on."""

import random
from collections import Counter
from functools import cache
from ipaddress import ip_address, ip_network

from hypersum.matrix.keys import Section, reason_text
from tests.analysis.stores import ARP

DAYS = ("2027-01-03", "2027-01-04")
HOURS = (0, 1, 9, 10, 23)
SCANNER, SERVER = "10.0.1.7", "2001:db8:1::53"
V4 = [f"10.{a}.{b}.{c}" for a in (0, 1) for b in (0, 1, 255) for c in (0, 7, 129, 255)]
V4 += ["0.0.0.0", "255.255.255.255", "192.0.2.1"]
V6 = [f"2001:db8:{a}::{b}" for a in ("1", "1:8000", "ff00") for b in ("53", "100", "ff00:0")]
V6 += ["::", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"]
V6 = [str(ip_address(address)) for address in V6]
PLACES = [*V4[::3], *V6[::2], SCANNER, SERVER, "10.0.0.0/16", "10.1.1.128/25", "0.0.0.0/0", "::/0", "::/1"]
PLACES += ["2001:db8:1::/48", "172.16.0.0/28", "255.255.255.255", V6[-1], "198.51.100.1"]

address = cache(ip_address)
network = cache(lambda text: ip_network(text, strict=False))


def traffic(seed=0):
    """A scanner's row and a server's column each span several tiles of 40 cells."""
    rng, days = random.Random(seed), {}
    for day in DAYS:
        for hour in HOURS:
            cells = days[day, hour] = Counter({ARP: rng.randint(1, 9)})
            for family in (V4,) * 60 + (V6,) * 25:
                cells[rng.choice(family), rng.choice(family)] += int(rng.paretovariate(1.5))
            for _ in range(100 if hour == 9 else 3):
                cells[SCANNER, f"172.16.{rng.randrange(2)}.{rng.randrange(256)}"] += 1
                cells[f"2001:db8:2::{rng.randrange(1, 300):x}", SERVER] += 2
    return days


def selections(count, seed=0):
    rng = random.Random(seed)
    for _ in range(count):
        options = {"days": rng.choice([*DAYS, "..".join(DAYS)])}
        for name in ("src", "dst", "either", "exclude"):
            if rng.random() < 0.3:
                options[name] = rng.sample(PLACES, rng.choice([1, 1, 2, 6]))
        choices = {
            "hour": ["9", "5", "0-10", "1,23", "0-23"],
            "rollup": ["24,48", "16,32", "0,0", "25,65", "31,127", "32,64", "8"],
            rng.choice(["rollup_src", "rollup_dst"]): ["24,48", "32,128", "9,120"],
            "min_packets": [2, 5],
        }
        yield options | {name: rng.choice(values) for name, values in choices.items() if rng.random() < 0.35}


def order(text):
    """Unaddressed first, then IPv4, then IPv6."""
    return (0, 0) if text in ARP else (network(text).version, int(network(text).network_address))


def select(traffic, days, hour="0-23", src=(), dst=(), either=(), exclude=(), min_packets=1, **rollups):
    spans = [[int(end) for end in part.split("-")] for part in hour.split(",")]

    def within(end, places):
        return end not in ARP and any(address(end) in network(place) for place in places)

    def rolled(end, option):
        given = rollups.get(option) or rollups.get("rollup") or "32"
        lengths = dict(zip((4, 6), [*map(int, given.split(",")), 128], strict=False))
        if end in ARP or lengths[address(end).version] == address(end).max_prefixlen:
            return end
        return str(network(f"{end}/{lengths[address(end).version]}"))

    chosen = Counter()
    for (day, at), cells in traffic.items():
        if days[:10] <= day <= days[-10:] and any(span[0] <= at <= span[-1] for span in spans):
            for (a, b), packets in cells.items():
                if (src and not within(a, src)) or (dst and not within(b, dst)):
                    continue
                if either and not (within(a, either) or within(b, either)):
                    continue
                if not (within(a, exclude) or within(b, exclude)):
                    chosen[rolled(a, "rollup_src"), rolled(b, "rollup_dst")] += packets
    kept = [(ends, packets) for ends, packets in chosen.items() if packets >= min_packets]
    return dict(sorted(kept, key=lambda item: (order(item[0][0]), order(item[0][1]))))


def addressed(cells):
    return {ends: packets for ends, packets in cells.items() if ends != ARP}


def ranking(cells, by):
    values = Counter()
    for (src, dst), packets in addressed(cells).items():
        key = (src, dst) if by == "links" else (src,) if by in ("fan-out", "src-packets") else (dst,)
        values[key] += 1 if by.startswith("fan") else packets
    ranked = sorted(values.items(), key=lambda item: (-item[1], *map(order, item[0])))
    return [(*key, value) for key, value in ranked]


def binned(cells, by):
    sizes = Counter(entry[-1].bit_length() for entry in ranking(cells, by))
    return [sizes[bits + 1] for bits in range(max(sizes, default=0))]


def sighting(traffic, place, ends, **options):
    """What `seen` says of an address, a prefix or a range."""
    first, last = map(address, place.split("-")) if "-" in place else (network(place)[0], network(place)[-1])
    hours, packets, peers = [], 0, set()
    for day, hour in sorted(traffic):
        for pair, count in addressed(select({(day, hour): traffic[day, hour]}, **options)).items():
            sides = [("src", "dst").index(end) for end in ends if address(pair[0]).version == first.version]
            if others := {pair[1 - side] for side in sides if first <= address(pair[side]) <= last}:
                hours.append(f"{day}T{hour:02}:00:00Z")
                packets, peers = packets + count, peers | others
    return place, min(hours, default=None), max(hours, default=None), packets, len(peers)


def quantities(cells):
    def most(by):
        return next((entry[-1] for entry in ranking(cells, by)), 0)

    return {
        "n_packets": sum(addressed(cells).values()),
        "n_links": len(addressed(cells)),
        "max_packets": most("links"),
        "n_sources": len(ranking(cells, "fan-out")),
        "max_source_packets": most("src-packets"),
        "max_fan_out": most("fan-out"),
        "n_destinations": len(ranking(cells, "fan-in")),
        "max_destination_packets": most("dst-packets"),
        "max_fan_in": most("fan-in"),
    }


def listed(view, by_destination=False):
    """A view's cells as ((row, column), packets), in the order that it gives them."""
    found, rollup = [], view.selection.rollup.transposed if by_destination else view.selection.rollup
    for cells in view.cells(by_destination):
        assert len(cells)
        for at, packets in enumerate(cells.counts.tolist()):
            if cells.section is Section.UNADDRESSED:
                found.append((("unaddressed", reason_text(int(cells.keys[at, 0]))), packets))
            else:
                found.append((rollup.ends(cells.key(at)[1:]), packets))
    return found
