"""A second two-way network, written apart from `generate`, with far more erratic people.

It has public addresses, downloads and uploads with heavy tails, calls, pages left open, days off,
jobs that drift, and scanners of every size that live for hours or days. It is made of cells, by hour.
"""

from collections import defaultdict
from datetime import date
from ipaddress import IPv4Address

import numpy as np

from hypersum.matrix.cells import add
from hypersum.periods import HOURS
from tests.analysis.stores import ipv4_cells

HOME = "141.20.0.0/16"
BASE = int(IPv4Address("141.20.0.0"))
DNS, TIME, FILES, WEB, MAIL, APP, DATABASE, BACKUP, MONITOR, CAMERA = BASE + 256 + np.arange(1, 11)


class Campus:
    """One day. Its hosts and their habits depend only on the seed."""

    def __init__(self, day, seed, people=600):
        self.number, self.seed = date.fromisoformat(day).toordinal(), seed
        self.is_weekend = date.fromisoformat(day).weekday() >= 5
        self.random, fixed = np.random.default_rng([seed, self.number]), np.random.default_rng(seed)
        self.cells, self.incidents = defaultdict(list), {}
        self.people = BASE + (10 + np.arange(people) // 100 << 8) + 10 + np.arange(people) % 100
        self.sites = fixed.integers(20 << 24, 100 << 24, 200_000)
        self._work(fixed)
        self._jobs(fixed)
        self._internet()

    def talk(self, hour, src, dst, sent, replied=0):
        hour, src, dst, sent, replied = map(np.ravel, np.broadcast_arrays(hour, src, dst, sent, replied))
        for h in np.unique(hour[(hour >= 0) & (hour < 24)]).tolist():
            for a, b, count in (src, dst, sent), (dst, src, replied):
                if (kept := (hour == h) & (count >= 1)).any():
                    self.cells[h].append(ipv4_cells(a[kept], b[kept], count[kept].astype(int)))

    def hours(self):
        return {hour: [add(parts)] for hour, parts in self.cells.items()}

    def strangers(self, count):
        return self.random.integers(150 << 24, 220 << 24, count)

    def _site(self, count):
        return self.sites[(self.random.zipf(1.25, count) - 1) % len(self.sites)]

    def _work(self, fixed):
        random, n = self.random, len(self.people)
        starts, zeal = fixed.integers(6, 11, n) + random.integers(-1, 2, n), fixed.lognormal(0, 0.7, n)
        is_in = random.random(n) < (0.04 if self.is_weekend else 0.9)
        ends, mood = starts + random.integers(6, 12, n), zeal * random.lognormal(0, 0.4, n)
        for hour in HOURS:
            at = np.flatnonzero(is_in & (starts <= hour) & (hour < ends) | (random.random(n) < 0.003))
            here, who = self.people[at], np.repeat(self.people[at], random.poisson(25 * mood[at]))
            size = random.lognormal(2.5, 1.3, len(who)) + 1
            self.talk(hour, who, self._site(len(who)), size, 1.6 * size)
            for server, mean in (DNS, 4), (FILES, 4.5), (MAIL, 3):
                size = random.lognormal(mean, 0.2 if server == DNS else 1.2, len(here))
                self.talk(hour, here, server, size, size * (1 if server == DNS else 1.5))
            for chance, mean, up, down in (0.02, 8.5, 0.4, 1), (0.003, 8, 1, 0.5):  # Downloads, and uploads.
                who = here[random.random(len(here)) < chance]
                size = random.lognormal(mean, 1.2, len(who))
                self.talk(hour, who, self._site(len(who)), up * size, down * size)
            who = here[random.random(len(here)) < 0.02]  # Calls.
            size = random.uniform(10_000, 90_000, len(who))
            self.talk(hour, who, self.sites[-40:][random.integers(40, size=len(who))], size, 1.1 * size)
            who = here[random.random(len(here)) < 0.02]
            self.talk(hour, who, random.choice(self.people, len(who)), 30, 30)
        for at in np.flatnonzero(is_in & (random.random(n) < 0.05)):  # A page that is left open.
            hours = np.arange(random.integers(starts[at], ends[at]), ends[at])
            size = random.poisson(random.choice([12, 60, 240]), len(hours))
            self.talk(hours, self.people[at], self._site(1), size, size)

    def _jobs(self, fixed):
        random, hours = self.random, np.array(HOURS)[:, None]
        self.talk(hours, self.people[::2], TIME, 4, 4)
        self.talk(hours, MONITOR, self.people[::3], 12, 12)
        self.talk(hours, self.people[::7], fixed.choice(self.sites, len(self.people[::7])), 60, 55)
        size = random.normal(6000, 300, (24, 1))
        self.talk(hours, APP, DATABASE, size, size)
        self.talk(hours, CAMERA, BACKUP, random.normal(900, 40, (24, 1)), 300)
        for n, server in enumerate([FILES, WEB, MAIL]):
            size = 200_000 * random.lognormal(0, 0.4) * (5 if self.number % 7 == 0 else 1)
            self.talk(1 + n + random.integers(2), server, BACKUP, size, size / 2)
        if self.number % 7 == 3:
            self.talk(random.integers(9, 16), MONITOR, BASE + np.arange(8192), 2)

    def _internet(self):
        random = self.random
        for hour in HOURS:
            count = random.poisson((150 if self.is_weekend else 300) * (1.2 + np.sin(hour / 4 - 2)))
            size = random.lognormal(2.5, 1, count) + 1
            self.talk(hour, self.strangers(count), WEB, size, 2 * size)
        for age in range(3):  # Some of the last days' scanners are still at it.
            born = np.random.default_rng([self.seed, self.number - age, 1])
            scanners, lives = born.integers(1 << 24, 9 << 24, 3000), born.geometric(0.85, 3000)
            sizes = np.minimum(3 * (1 + born.pareto(0.9, 3000)), 20_000).astype(int) * (lives > age)
            spans, which = born.choice([1, 1, 1, 2, 4, 24], 3000), np.repeat(np.arange(3000), sizes)
            when = random.integers(25 - spans)[which] + random.integers(spans[which])
            targets = BASE + random.integers(2**16, size=len(which))
            self.talk(when, scanners[which], targets, 1, np.isin(targets, self.people[::2]))

    def plant(self):
        """Add an incident of each kind. `incidents` then has the addresses that may name each."""
        random, talk, hours = self.random, self.talk, np.array(HOURS)
        hosts, far = iter(random.permutation(self.people)), iter(self.strangers(9))

        def at(kind, *addresses):
            self.incidents[kind] = {
                str(IPv4Address(int(a))) if not isinstance(a, str) else a for a in addresses
            }
            return int(random.integers(24)), *addresses

        hour, host = at("sweep", next(hosts))
        talk(hour, host, targets := BASE + 2560 + np.arange(254), 1, np.isin(targets, self.people))
        _, host = at("slow scan", next(hosts))
        talk(np.arange(96) // 4, host, BASE + random.permutation(2**14)[:96], 1)
        hour, host = at("spread", next(hosts))
        talk(hour, host, random.choice(self.people, 12, replace=False), 50, 40)
        _, host, peer = at("beacon", next(hosts), next(far))
        size = random.integers(10, 15, 20) * random.uniform(5, 7, 20)
        talk(hours[4:], host, peer, size, 0.8 * size)
        hour, _ = at("flood", WEB)
        talk(hour, self.strangers(8000), WEB, 1, 1)
        hour, host, peer = at("upload", next(hosts), next(far))
        talk(hour, host, peer, 700_000, 350_000)
        hour, scanner, _ = at("port scan", next(far), MAIL)
        talk(hour, scanner, MAIL, 65_535, 65_535)
        hour, _, _ = at("burst", APP, DATABASE)
        talk(hour, APP, DATABASE, 10_000, 10_000)
        hour, _ = at("shared scan", "198.18.125.0/24")
        talk(hour, 0xC6127D00 + np.arange(5000) % 256, BASE + random.permutation(2**16)[:5000], 1)
        hour, _ = at("carpet", "141.20.64.0/22")
        talk(
            hour,
            random.choice(self.strangers(3000), 40_000),
            BASE + 2**14 + random.integers(1024, size=40_000),
            1,
        )
        hour, _ = at("silence", CAMERA)
        for hour in range(min(hour, 20), 24):  # noqa: B020
            whole = add(self.cells[hour])
            self.cells[hour] = [
                whole[(whole.keys[:, 0] >> 32 != CAMERA) & (whole.keys[:, 0] % 2**32 != CAMERA)]
            ]
        return self
