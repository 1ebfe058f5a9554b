"""Questions about the table and selections, put to a published day of `flows.py` and the day before.

As in `analysts.py`, each question returns its answer and the truth.
"""

import csv
import ipaddress
import json
from collections import Counter
from functools import cache

from tests.faults import model
from tests.faults.captures import SCANNER, SERVER
from tests.faults.flows import PROBED, SERVICES, SHARED, VALUES, sums
from tests.faults.history import Failed

EVERY_COLUMN = "--by-service", "--by-tap", "--opens", "--json"
SHARERS = "fast", "mirror", "copies"  # The taps that send the growing files.
INSIDE = "10.0.0.0/8"
BUSY_PACKETS = 10_000
GROUPS = {"10.0.0.0/28": "core", INSIDE: "inside", "192.0.2.0/24": "farm"}  # The longest prefix is first.


@cache
def prefix(address):
    return str(ipaddress.ip_network((address, 48 if ":" in address else 24), strict=False))


def group(address):
    return next((name for network, name in GROUPS.items() if model.inside(address, network)), "other")


def by_service(rows):
    packets, sizes = (sums(rows, value, "src", "dst", "service") for value in ("packets", "bytes"))
    return sorted((*key.split(","), packets[key], sizes[key]) for key in packets)


def parse_services(text):
    """Return an export with `--by-service`, as `by_service` would."""
    rows = csv.DictReader(text.splitlines())
    return sorted((r["src"], r["dst"], r["service"], int(r["packets"]), int(r["bytes"])) for r in rows)


def tap_of(name):
    return SHARED if name in SHARERS else name


def by_every_column(rows):
    """Return each of the VALUES that isn't 0, by link, service and tap."""
    each = (sums(rows, value, "src", "dst", "service", "tap") for value in VALUES)
    return {
        (*key.split(","), name): n
        for name, own in zip(VALUES, each, strict=True)
        for key, n in (+own).items()
    }


def parse_every_column(text):
    """Return a query with EVERY_COLUMN, as `by_every_column` would."""
    found = Counter()
    for row in json.loads(text):
        found.update(
            {(row["src"], row["dst"], row["service"], tap_of(row["tap"]), n): row[n] for n in VALUES}
        )
    return dict(+found)


class Questions:
    def __init__(self, command, rng, folder, traffic, before=None):
        self._command, self._rng, self._folder = command, rng, folder
        self._day, self._rows, self._minutes = traffic.day, traffic.rows(), traffic.minutes
        self.all = [self.services, self.hourly_bytes, self.top_bytes, self.one_service, self.host_bytes]
        self.all += [self.drill_services, self.outbound, self.one_end, self.groups, self.long_list]
        self.all += [self.every_column, self.handshakes, self.tap_minutes, self.server_minutes]
        self.all += [self.rates]
        if before:
            self._before, self._days = before.rows(), f"{before.day}..{traffic.day}"
            self.all += [self.new_links, self.two_days, self.across_midnight, self.seen_in_two_days]

    def _json(self, *words):
        return json.loads(self._command(*words, "--json"))

    def _cells(self, *words, value="packets"):
        return sorted((f"{row['src']},{row['dst']}", row[value]) for row in self._json("query", *words))

    def _stats(self, rows, *words):
        want, got = model.statistics(sums(rows, "packets", "src", "dst")), self._json("stats", *words)
        return {name: got[name] for name in want}, want

    def services(self):
        got = self._command("export", self._day, "--by-service", "--out", "-")
        return parse_services(got), by_service(self._rows)

    def every_column(self):
        return parse_every_column(self._command("query", self._day, *EVERY_COLUMN)), by_every_column(
            self._rows
        )

    def handshakes(self):
        """Those of one tap, service and hour."""
        value = self._rng.choice(("opens", "accepts"))
        one = self._rng.choice([row for row in self._rows if getattr(row, value) and row.tap != SHARED])
        rows = (r for r in self._rows if (r.tap, r.service, r.hour) == (one.tap, one.service, one.hour))
        words = "--count", value, "--tap", one.tap, "--service", one.service, "--hour", one.hour
        return self._cells(self._day, *words, value=value), sorted((+sums(rows, value, "src", "dst")).items())

    def rates(self, by_a_node=False):
        """Those of one service, which a node can be asked for too."""
        service = self._rng.choice(self._rows).service
        if by_a_node:
            question = {"question": "rates", "days": self._day, "service": service}
            got = json.loads(self._command("ask", json.dumps(question)))["answer"]
        else:
            got = self._json("rates", self._day, "--service", service)
        sizes = sums((row for row in self._rows if row.service == service), "bytes", "hour")
        return [row["bits_per_s"] for row in got], [8 * sizes[str(hour)] / 3600 for hour in range(24)]

    def tap_minutes(self, dst=None):
        got = Counter()
        for row in self._json("minutes", self._day, "--by", "tap", *(("--dst", dst) if dst else ())):
            minute = 60 * int(row["time"][11:13]) + int(row["time"][14:16])
            got.update({(tap_of(row["tap"]), minute, name): row[name] for name in VALUES})
        return dict(+got), dict(self._minutes(dst))

    def server_minutes(self):
        """A destination's minutes go with the captures, unless it is busy."""
        try:
            return self.tap_minutes(SERVER)
        except Failed as error:
            if "busy destinations" not in str(error):
                raise
        return sums(self._rows, "packets", "dst")[SERVER] < BUSY_PACKETS, True

    def hourly_bytes(self):
        first = self._rng.choice(self._rows).hour
        last = min(23, first + self._rng.choice((0, 3)))
        want = sums((row for row in self._rows if first <= row.hour <= last), "bytes", "src", "dst")
        got = self._cells(self._day, "--bytes", "--hour", f"{first}-{last}", value="bytes")
        return got, sorted(want.items())

    def top_bytes(self):
        end, count = self._rng.choice(("src", "dst")), self._rng.choice((5, 2000))
        got = self._json("top", self._day, "--by", f"{end}-bytes", "-n", count)
        want = sums(self._rows, "bytes", end)
        best = [(value, value) for _, value in want.most_common(count)]
        return [(row["value"], want[row["address"]]) for row in got], best

    def one_service(self):
        service = self._rng.choice(SERVICES)
        return self._stats((r for r in self._rows if r.service == service), self._day, "--service", service)

    def host_bytes(self):
        address = self._rng.choice((SCANNER, SERVER, "10.0.0.1"))
        got = self._json("host", address, self._day, "--bytes")["total"]
        want = [sums(self._rows, "bytes", end)[address] for end in ("src", "dst")]
        return [got["sent_bytes"], got["received_bytes"]], want

    def drill_services(self):
        got = self._json("drill", self._day, "--by", "service")
        return {row["service"]: row["bytes"] for row in got}, dict(sums(self._rows, "bytes", "service"))

    def outbound(self):
        rows = (row for row in self._rows if model.inside(row.src, INSIDE) and row.dst != SERVER)
        return self._stats(rows, self._day, "--src", INSIDE, "--not-dst", SERVER)

    def one_end(self):
        end, least = self._rng.choice(("src", "dst")), self._rng.choice((1, 40))
        rows = (row._replace(**{end: prefix(getattr(row, end))}) for row in self._rows)
        want = sorted(cell for cell in sums(rows, "packets", "src", "dst").items() if cell[1] >= least)
        return self._cells(self._day, f"--rollup-{end}", "24,48", "--min-packets", least), want

    def groups(self):
        lines = (f"{network},{name}\n" for network, name in GROUPS.items())
        (path := self._folder / "groups.csv").write_text("prefix,name\n" + "".join(lines))
        rows = (row._replace(src=group(row.src), dst=group(row.dst)) for row in self._rows)
        return self._cells(self._day, "--group", path), sorted(sums(rows, "packets", "src", "dst").items())

    def long_list(self):
        listed = set(self._rng.sample(sorted({end for row in self._rows for end in row[1:3]}), 700))
        (path := self._folder / "list.txt").write_text("\n".join(listed))
        rows = (row for row in self._rows if row.src in listed or row.dst in listed)
        return self._stats(rows, self._day, "--either", f"@{path}")

    def new_links(self):
        old = sums(self._before, "packets", "src", "dst")
        want = sorted(c for c in sums(self._rows, "packets", "src", "dst").items() if c[0] not in old)
        return self._cells(self._day, "--new-since", "1d"), want

    def two_days(self):
        want = sums(self._before + self._rows, "bytes", "src", "dst")
        return self._cells(self._days, "--bytes", value="bytes"), sorted(want.items())

    def across_midnight(self):
        rows = [row for row in self._before if row.hour >= 11] + [row for row in self._rows if row.hour <= 9]
        return self._stats(rows, self._days.replace("..", "T11..") + "T09")

    def seen_in_two_days(self):
        (got,) = self._json("seen", self._days, "--dst", SERVER)
        sources = sums((row for row in self._before + self._rows if row.dst == SERVER), "packets", "src")
        return (got["packets"], got["peers"]), (sources.total(), len(sources))

    def planted_scan(self, scanner, hour):
        found = (each for each in self._json("hunt", self._day) if each["address"] == scanner)
        return [(each["kind"], each["hours"], each["value"]) for each in found], [("scan", [hour], PROBED)]
