"""Write weeks of packet captures for an imaginary company, with a few planted incidents.

    python -m bench.networks.company DIR --seed 1 [--days 21]

DIR/<tap>/<day>.pcap.zst holds packet headers and DIR/truth.json lists the incidents. Packets are only
written to files, never sent. Outside addresses are random and say nothing about their real owners.
The captures are a scale model: conversations have fewer packets than real ones.
"""

import argparse
import json
import struct
from collections import defaultdict
from datetime import date, timedelta
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np
import zstandard

FIRST_DAY, HISTORY_DAYS = date(2026, 11, 2), 10
HOUR, DAY = 3600, 86400
ICMP, TCP, UDP = 1, 6, 17
HOME = ["10.20.0.0/16", "10.30.0.0/16", "198.51.100.0/24", "2001:db8:20::/48"]
OFFICE, BRANCH, PUBLIC = (int(IPv4Address(prefix.split("/")[0])) for prefix in HOME[:3])
V6 = 1 << 32  # An address is an integer. Adding V6 means "the same host's IPv6 address".
TAPS = ["edge", "core", "branch"]
USUAL_KINDS = ["inside sweep", "slow scan", "beacon", "flood", "large upload"]
OTHER_KINDS = ["password guessing", "lateral movement", "dns tunnel", "spam bot", "mass file read"]


def is_home(address):
    return ((address % V6) >> 24 == 10) | ((address % V6) >> 8 == PUBLIC >> 8)


class Company:
    """The hosts and their habits. Times are seconds since the first midnight UTC."""

    def __init__(self, seed):
        rng = self.rng = np.random.default_rng(seed)
        self.flows = []
        self.utc_offset = rng.choice([-6, -5, 0, 1]) * HOUR
        self.servers = OFFICE + 256 + rng.choice(np.arange(10, 400), 70, replace=False)
        self.dns, self.logins, self.files = self.servers[:2], self.servers[2:4], self.servers[4:7]
        self.monitor, self.backup, self.logs, self.updates, self.auditor, self.pbx = self.servers[7:13]
        self.apps, self.databases = self.servers[13:38], self.servers[38:44]
        self.public = PUBLIC + rng.choice(np.arange(2, 120), 6, replace=False)
        self.web, self.portal, self.mail, self.vpn, self.sftp, self.name_server = self.public
        self.devices = np.r_[self.hosts(OFFICE, 8, 2, 130), self.hosts(BRANCH, 8, 1, 30)]
        self.desks = np.r_[self.hosts(OFFICE, 16, 6, 440), self.hosts(BRANCH, 16, 2, 110)]
        n = len(self.desks)
        self.wifi = self.hosts(OFFICE, 64, 4, n)
        self.always_on, self.has_v6 = rng.random(n) < 0.3, rng.random(n) < 0.2
        self.arrives, self.appetite = rng.normal(8.5, 0.9, n), rng.lognormal(-0.2, 0.7, n)
        self.attends = rng.beta(8, 2, n)
        self.hired = np.where(rng.random(n) < 0.03, rng.integers(1, 21, n), -9)
        self.holiday = rng.integers(-10, 90, n)
        self.own_sites, self.own_apps = rng.integers(40, 4000, (n, 8)), self.popular(25, (n, 4))
        self.houses = self.outside(n)
        # Big sites share a few content networks; small ones have an address of their own.
        self.sites = np.where(rng.random(6000) < 0.5, rng.choice(self.blocks(50), 6000), self.blocks(6000))
        self.sites[:40] = rng.choice(self.blocks(12), 40)
        self.cloud, self.vendors, self.partners = self.blocks(8), self.outside(30), self.outside(12)
        self.customers, self.far_dns, self.far_mail = self.outside(9000), self.outside(500), self.outside(600)
        self.old_scanners = np.r_[self.outside(1500), np.repeat(self.blocks(10), 40) + np.tile(range(40), 10)]

    def hosts(self, site, first_subnet, subnets, count):
        slots = self.rng.choice(subnets * 220, count, replace=False)
        return site + (first_subnet + slots // 220) * 256 + 20 + slots % 220

    def blocks(self, count):
        first = self.rng.choice(np.r_[11:100, 101:127, 128:169, 173:192, 199:203, 204:224], count)
        return (first << 24) + (self.rng.integers(0, 65536, count) << 8)

    def outside(self, count):
        return self.blocks(count) + self.rng.integers(1, 255, count)

    def popular(self, choices, shape):
        """Pick numbers below `choices`, the low ones much more often."""
        weights = 1 / np.arange(2, choices + 2) ** 1.1
        return self.rng.choice(choices, shape, p=weights / weights.sum())

    def about(self, typical, count=None, spread=1.0):
        return np.ceil(typical * self.rng.lognormal(0, spread, count))

    def talk(self, start, client, server, port, sent, replies, seconds=1, protocol=TCP, sizes=(160, 900)):
        """Add conversations. Any argument may be one value or an array."""
        columns = np.broadcast_arrays(start, seconds, client, server, port, protocol, sent, replies, *sizes)
        self.flows.append(np.array([column.ravel() for column in columns], float))

    def download(self, start, client, server, port, packets, seconds):
        self.talk(start, client, server, port, 3 + packets // 2, 2 + packets, seconds, sizes=(110, 1250))

    def upload(self, start, client, server, port, packets, seconds):
        self.talk(start, client, server, port, 3 + packets, 2 + packets // 2, seconds, sizes=(1480, 66))

    def every(self, period, start, end, client, server, port, sent, replies, protocol=TCP):
        """Add a conversation that a timer repeats, for each client."""
        start, end, client, server, replies = map(
            np.ravel, np.broadcast_arrays(start, end, client, server, replies)
        )
        phase = (client * 7919 + server * 31 - start) % period
        ticks = (start + phase)[:, None] + np.arange(0, (end - start).max(initial=0), period)
        who, tick = np.nonzero(ticks < end[:, None])
        when = ticks[who, tick] + self.rng.uniform(0, 2, len(who))
        extra = self.rng.poisson(0.5, len(who)) * (protocol == TCP)
        answers = replies[who] + extra
        self.talk(when, client[who], server[who], port, sent + extra, answers, 0.3, protocol, (120, 160))

    def people(self, day, midnight):
        rng, n = self.rng, len(self.desks)
        hired = self.hired <= day
        available = hired & ~((self.holiday <= day) & (day < self.holiday + 8))
        keenness = [1, 1, 1, 1, 0.85, 0.06, 0.035][day % 7]
        present = available & (rng.random(n) < self.attends * keenness)
        remote = available & ~present & (rng.random(n) < 0.6 * keenness + 0.02)
        late = (rng.random(n) < 0.04) * rng.uniform(2, 7, n)
        come = midnight + (self.arrives + rng.normal(0, 0.5, n) + late) * HOUR
        stay = np.clip(rng.normal(8.4 if day % 7 < 5 else 4, 1.4, n), 1, 13) * HOUR
        roaming = ~self.always_on & (rng.random(n) < 0.2)
        moved = np.flatnonzero(rng.random(n) < 0.08)  # Wireless leases change hands.
        self.wifi[moved] = self.wifi[rng.permutation(moved)]
        address = np.where(roaming, self.wifi, self.desks)

        def moments(rate):
            who = np.repeat(np.arange(n), rng.poisson(rate * self.appetite * present * stay / (8 * HOUR)))
            return who, come[who] + stay[who] * rng.random(len(who)), len(who)

        who, when, k = moments(26)  # Browsing: shared favourites, personal ones and the long tail.
        site = np.where(rng.random(k) < 0.2, self.own_sites[who, self.popular(8, k)], self.popular(6000, k))
        server = self.sites[site] + 1 + (site * 13 + (site < 300) * (day // 2 + rng.integers(0, 4, k))) % 250
        v6 = V6 * (self.has_v6[who] & (site % 3 == 0))
        self.download(when, address[who] + v6, server + v6, 443, self.about(7, k, 1.2), self.about(8, k))
        self.talk(when - 0.1, address[who], self.dns[who % 2], 53, 1, 1, 0.02, UDP, (80, 150))
        uncached = rng.random(k) < 0.4
        far = self.far_dns[site[uncached] % 500]
        self.talk(when[uncached], self.dns[who[uncached] % 2], far, 53, 1, 1, 0.05, UDP, (90, 220))
        who, when, k = moments(9)
        app, size = self.own_apps[who, self.popular(4, k)], self.about(8, k)
        self.download(when, address[who], self.apps[app], 443, size, self.about(30, k))
        self.download(when, self.apps[app], self.databases[app % 6], 5432, size // 3, 2)
        who, when, k = moments(3)
        self.download(when, address[who], self.files[who % 3], 445, self.about(14, k, 1.3), 60)
        who, when, k = moments(0.5)  # Printing, then saving to the cloud drive, then video calls.
        self.upload(when, address[who], self.devices[who % 25], 9100, self.about(20, k), 10)
        who, when, k = moments(1)
        self.upload(when, address[who], self.cloud[0] + rng.integers(1, 7, k), 443, self.about(20, k), 60)
        who, when, k = moments(0.4)
        size, relay = self.about(150, k, 0.6), self.cloud[1] + rng.integers(1, 60, k)
        seconds, heard = rng.choice([1500, 3300], k), size * rng.uniform(0.8, 1.8, k)
        self.talk(when // 1800 * 1800, address[who], relay, 3478, size, heard, seconds, UDP, (700, 900))
        for admin in np.flatnonzero(present[:6]):
            k = rng.integers(2, 9)
            when, size = come[admin] + stay[admin] * rng.random(k), self.about(50, k)
            self.talk(when, address[admin], self.servers[self.popular(70, k)], 22, size, size, 900)
        self.houses = np.where(rng.random(n) < 0.07, self.outside(n), self.houses)
        size = self.about(250, n, 0.8)[remote]
        self.talk(come[remote], self.houses[remote], self.vpn, 4500, size, size * 1.5, stay[remote], UDP)
        for person in np.flatnonzero(remote):  # Inside the tunnel they have an address from a pool.
            when, pool = come[person] + stay[person] * rng.random(8), OFFICE + 80 * 256 + rng.integers(1, 500)
            self.download(when, pool, self.apps[rng.choice(self.own_apps[person], 8)], 443, 12, 30)

        on = np.flatnonzero(present | (self.always_on & hired))  # What computers do unattended.
        start = np.where(self.always_on, midnight, come)[on]
        end = np.where(self.always_on, midnight + DAY, come + stay)[on]
        self.every(1800, start, end, address[on], self.cloud[2] + 1 + (on + day // 3) % 4, 443, 3, 2)
        self.every(5400, start, end, address[on], self.logins[on % 2], 389, 4, 3)
        self.every(4096, start, end, address[on], self.logins[0], 123, 1, 1, UDP)
        self.every(900, come[present], (come + stay)[present], address[present], self.cloud[3] + 9, 443, 2, 1)
        own = on % 7 == 0  # Some people have a program of their own that checks for news.
        vendor = self.sites[self.own_sites[on[own], 0] % 60 + 300] + 77
        self.every(1200, start[own], end[own], address[on[own]], vendor, 443, 3, 3)
        patched = rng.random(len(on)) < {8: 0.3, 9: 0.45, 10: 0.15}.get(day % 28, 0.04)
        when, size = rng.uniform(start, end)[patched], self.about(250, patched.sum(), 0.5)
        self.download(when, address[on[patched]], self.updates, 8530, size, 300)
        self.running = np.r_[self.servers, self.devices, self.desks[self.always_on & hired]]

    def machines(self, day, midnight):
        rng, whole_day = self.rng, (midnight, midnight + DAY)
        watched = np.setdiff1d(np.r_[self.servers, self.public, self.devices[::3]], self.monitor)
        self.every(300, *whole_day, self.monitor, watched, 161, 1, rng.random(len(watched)) > 0.02, UDP)
        self.every(20, *whole_day, self.monitor, np.array([OFFICE + 1, BRANCH + 1]), 0, 1, 1, ICMP)
        self.every(25, *whole_day, self.vpn, self.partners[0], 4500, 1, 1, UDP)
        self.every(1024, *whole_day, self.logins[0], self.vendors[:4], 123, 1, 1, UDP)
        self.every(2048, *whole_day, self.servers[4:], self.logins[0], 123, 1, 1, UDP)
        self.every(900, *whole_day, self.logins[0], self.logins[1], 135, 12, 10)
        self.every(1800, *whole_day, self.devices[60:], self.pbx, 5060, 1, 1, UDP)
        self.every(3600, *whole_day, self.devices[:50], self.vendors[4 + np.arange(50) % 9], 443, 5, 4)
        self.every(600, *whole_day, self.apps[:12], self.vendors[13:25], 443, 4, 4)
        self.every(120, *whole_day, self.vendors[25:28], self.web, 443, 3, 3)  # Uptime checkers.
        senders = rng.choice(np.r_[self.apps, self.public, self.logins], 6000)
        when = midnight + DAY * rng.random(6000)
        self.talk(when, senders, self.logs, 514, self.about(2, 6000), 0, 5, UDP, (240, 0))
        saved = np.r_[self.files, self.databases, self.apps[:10]]
        size = np.linspace(50, 8, 19) ** 2 * rng.lognormal(0, 0.3, 19) * (5 if day % 7 == 5 else 1)
        when = midnight + HOUR + np.arange(19) * 420 + rng.uniform(0, 120, 19)
        self.upload(when, saved, self.backup, 9103, size, size / 2 + 60)
        offsite = size.sum() * 0.6
        self.upload(
            midnight + 4.5 * HOUR, self.backup, self.cloud[4] + 1 + day % 3, 443, offsite, offsite / 5
        )
        self.download(midnight + 3 * HOUR, self.updates, self.cloud[5] + 5, 443, self.about(1500), 900)
        if day % 7 < 5:  # Files exchanged with partners after business hours.
            when = midnight + (17 + np.arange(11) / 2) * HOUR
            self.upload(when[:8], self.partners[1:9], self.sftp, 22, self.about(300, 8, 0.5), 120)
            self.upload(when[8:], self.apps[3], self.partners[9:], 22, self.about(600, 3, 0.4), 200)
        if day % 7 == 1:  # The company's own weekly check for vulnerable servers.
            targets = np.setdiff1d(OFFICE + 256 + np.arange(1, 511), self.auditor)
            alive = np.isin(targets, self.servers)
            when = midnight + 20 * HOUR + np.arange(len(targets)) * 8
            self.talk(when, self.auditor, targets, 443, 2 + 30 * alive, 25 * alive, 20, sizes=(70, 90))

    def internet(self, day, midnight):
        rng, busy = self.rng, (1 if day % 7 < 5 else 0.45) * self.rng.lognormal(0, 0.15)

        def daytime(rate):
            k = rng.poisson(rate * busy)
            hours = np.where(rng.random(k) < 0.75, rng.normal(13.5, 3.8, k) % 24, rng.uniform(0, 24, k))
            return midnight + hours * HOUR, k

        when, k = daytime(2600)
        visitor = np.where(rng.random(k) < 0.5, self.outside(k), self.customers[self.popular(9000, k)])
        v6, server = V6 * (visitor % 8 == 0), np.where(visitor % 3 == 0, self.portal, self.web)
        self.download(when, visitor + v6, server + v6, 443, self.about(14, k), self.about(30, k))
        self.download(when[server == self.portal], self.portal, self.databases[0], 5432, 4, 1)
        when, crawler = midnight + DAY * rng.random(500), self.cloud[6] + rng.integers(1, 30, 500)
        self.download(when, crawler, self.web, 443, self.about(6, 500), 3)
        when, k = daytime(1300)
        self.upload(when, self.far_mail[self.popular(600, k)], self.mail, 25, self.about(7, k), 3)
        when, k = daytime(600)
        self.upload(when, self.mail, self.far_mail[self.popular(600, k)], 25, self.about(7, k), 3)
        when, k = daytime(3000)
        self.talk(when, self.far_dns[self.popular(500, k)], self.name_server, 53, 1, 1, 0.01, UDP, (85, 170))

        # Scanners: most send a probe or two, and a few try every public address.
        regulars = self.old_scanners[rng.random(len(self.old_scanners)) < 0.6]
        scanners = np.r_[regulars, self.outside(int(rng.uniform(2200, 3400)))]
        n = len(scanners)
        probes = np.minimum(1 + rng.pareto(1.0, n) * 1.5, 500).astype(int)
        probes[rng.random(n) < 0.008] = 256
        who = np.repeat(np.arange(n), probes)
        span = rng.choice([20, 900, 6 * HOUR, DAY], n)
        when = midnight + (rng.uniform(0, DAY, n)[who] + span[who] * rng.random(len(who))) % DAY
        target = PUBLIC + (rng.integers(0, 256, n)[who] + np.arange(len(who)) * 37) % 256
        port = rng.choice([22, 23, 80, 443, 445, 3389, 8080, 5900], n)[who]
        answered = np.isin(target, self.public) & np.isin(port, [22, 80, 443])
        self.talk(when, scanners[who], target, port, 1, answered, 0.01, sizes=(60, 60))
        size = self.about(25, 25, 0.8)  # Robots try a few passwords and give up.
        self.talk(midnight + DAY * rng.random(25), self.outside(25), self.sftp, 22, size, size * 0.9, 400)

    def plant(self, kind, day, culprit, overnight):
        """Add one incident; return the addresses that identify it and its story."""
        rng, stranger = self.rng, self.outside(1)[0]
        shortest, longest = {"slow scan": (10, 20), "beacon": (9, 20), "dns tunnel": (3, 8)}.get(
            kind, (1, 4) if kind in ("large upload", "password guessing", "spam bot") else (0.2, 1.2)
        )
        span = rng.uniform(shortest, longest) * HOUR
        start = day * DAY + (DAY - span * rng.uniform(0.4, 0.6) if overnight else rng.uniform(0, DAY - span))
        span -= 120  # Leave time for the last conversation to end.

        def between(low, high):
            return int(low * (high / low) ** rng.random())

        def times(count):
            return np.sort(start + span * rng.random(count))

        if kind in ("inside sweep", "slow scan"):
            count = between(500, 6000) if kind == "inside sweep" else between(200, 700)
            first = OFFICE + 256 * int(rng.choice([1, 8, 16] if count > 2000 else [1, 16, 18]))
            targets = np.setdiff1d(first + np.arange(count), culprit)
            targets = rng.permutation(targets) if kind == "slow scan" else targets
            alive, port = np.isin(targets, self.running), rng.choice([22, 445, 3389])
            tries = np.where(alive, 2, rng.integers(1, 3))
            self.talk(times(len(targets)), culprit, targets, port, tries, alive, sizes=(60, 60))
            return [culprit], f"A desktop probes {len(targets)} inside addresses on port {port}."
        if kind == "beacon":
            period, jitter = between(45, 600), rng.uniform(0.1, 0.4)
            when = start + np.cumsum(period * rng.uniform(1 - jitter, 1 + jitter, int(2 * span / period)))
            when = when[when < start + span]
            sent = rng.integers(4, 8, len(when))
            self.talk(when, culprit, stranger, 443, sent, sent - 1, sizes=(200, 180))
            return [culprit, stranger], f"A desktop calls a new address about every {period} s, with jitter."
        if kind == "flood":
            victim, count = rng.choice(self.public[:2]), rng.choice([1, 40, 600, 4000])
            sources, size = self.outside(count), between(60_000, 400_000) // count
            sent = self.about(size, count, 0.3)
            replies = sent * rng.uniform(0.4, 0.95)
            self.talk(start, sources, victim, 443, sent, replies, span, sizes=(60, 60))
            story = f"{count} outside source(s) flood a public server, which answers what it can."
            return [victim, *sources[: int(count == 1)]], story
        if kind == "large upload":
            source = culprit if rng.random() < 0.6 else rng.choice(np.r_[self.files, self.databases])
            self.upload(start, source, stranger, 443, between(25_000, 200_000), span)
            return [source, stranger], "An inside host sends a great deal of data to a new outside address."
        if kind == "password guessing":
            count = between(1000, 4000)
            self.talk(times(count), stranger, self.sftp, 22, 12, 11, 3, sizes=(130, 150))
            return [stranger, self.sftp], f"An outsider tries to log in to the file gateway {count} times."
        if kind == "lateral movement":
            count = between(30, 100)
            targets = rng.choice(
                np.setdiff1d(np.intersect1d(self.desks, self.running), culprit), count, False
            )
            self.upload(times(count), culprit, targets, 445, self.about(60, count, 0.4), 30)
            return [culprit], f"A desktop copies a program to {count} other desktops."
        if kind == "dns tunnel":
            count = between(10_000, 40_000)
            when = times(count)
            self.talk(when, culprit, self.dns[0], 53, 1, 1, 0.1, UDP, (250, 300))
            self.talk(when + 0.01, self.dns[0], stranger, 53, 1, 1, 0.08, UDP, (260, 300))
            return [
                culprit,
                stranger,
            ], f"A desktop hides data in {count} queries that the resolver passes on."
        if kind == "spam bot":
            count = between(400, 2500)
            self.upload(times(count), culprit, self.outside(count), 25, self.about(8, count, 0.4), 5)
            return [culprit], f"A desktop sends mail straight to {count} outside servers."
        self.download(start, culprit, self.files, 445, self.about(between(12_000, 50_000), 3, 0.3), span)
        return [culprit], "A desktop reads the contents of every file server."

    def take_packets(self):
        """Turn the conversations added so far into packets: one column each, times in microseconds."""
        flows, self.flows = np.concatenate(self.flows, axis=1), []
        start, seconds = flows[:2]
        client, server, port, protocol, sent, replies, sent_size, reply_size = flows[2:].astype(np.int64)
        own_port, total = self.rng.integers(32768, 61000, len(start)), sent + replies
        of = np.repeat(np.arange(len(start)), total)  # Each packet's conversation.
        place = np.arange(len(of)) - (np.cumsum(total) - total)[of]
        back = (place + 1) * replies[of] // total[of] > place * replies[of] // total[of]
        when = start[of] + seconds[of] * (place + self.rng.random(len(of))) / total[of]
        size = np.where(back, reply_size[of], sent_size[of])
        probe = (sent_size == 60)[of]
        opening = (protocol[of] == TCP) & (probe | (place == 0) | (back & (place <= 2) & ~np.roll(back, 1)))
        size = np.where(size > 70, size * self.rng.uniform(0.8, 1.2, len(of)), size).astype(np.int64)
        size = np.clip(np.where(opening, 60, size), np.where(client[of] >= V6, 74, 60), 1514)
        flags = np.where(opening, np.where(back, 0x12, 0x02), 0x10)  # SYN+ACK, SYN or ACK.
        flags = np.where(protocol[of] == ICMP, np.where(back, 0, 8), flags)  # Echo reply or request.
        ends = [np.where(back, b[of], a[of]) for a, b in [(client, server), (server, client)]]
        ports = [np.where(back, b[of], a[of]) for a, b in [(own_port, port), (port, own_port)]]
        return np.array([(when * 1e6).astype(np.int64), *ends, *ports, protocol[of], size, flags])


def as_bytes(*fields):
    """Lay (values, type) fields side by side, in one row of bytes for each packet."""
    columns = np.broadcast_arrays(*(np.asarray(values).astype(kind) for values, kind in fields))
    return np.hstack([column.copy()[:, None].view(np.uint8) for column in columns])


def write_pcap(path, packets):
    when, source, target, source_port, target_port, protocol, size, flags = packets
    six, tcp = source >= V6, protocol == TCP
    kept = np.where(six, 54, 34) + np.where(tcp, 20, 8)
    seconds = when // 10**6 + (FIRST_DAY - date(1970, 1, 1)).days * DAY
    rows = np.zeros((len(when), 90), np.uint8)
    rows[:, :16] = as_bytes((seconds, "<u4"), (when % 10**6, "<u4"), (kept, "<u4"), (size, "<u4"))
    rows[:, 16:28] = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2]
    first = np.where(protocol == ICMP, flags << 24, source_port << 16 | target_port)
    second = np.where(protocol == UDP, (size - kept + 8) << 16, 0)
    fourth = 0x5000FFFF | flags << 16
    transport = as_bytes((first, ">u4"), (second, ">u4"), (0, ">u4"), (fourth, ">u4"), (0, ">u4"))
    words = [0x45000000 | (size - 14), 0x4000, 0x40000000 | protocol << 16, source, target]
    checksum = sum((word >> 16) + (word & 0xFFFF) for word in words) % 0xFFFF
    words[2] |= (0xFFFF - checksum) % 0xFFFF
    rows[:, 28:50] = as_bytes((0x0800, ">u2"), *((word, ">u4") for word in words))
    rows[:, 50:70] = transport
    fields = [(0x86DD, ">u2"), (6 << 28, ">u4"), (size[six] - 54, ">u2"), (protocol[six] << 8 | 64, ">u2")]
    for host in (source[six] - V6, target[six] - V6):
        home = is_home(host)
        network = np.where(home, 0x20010DB800200000 | (host >> 8) & 0xFFFF, 0x2A << 56 | host >> 8 << 28)
        fields += [(network, ">u8"), (host, ">u8")]
    rows[six, 28:70], rows[six, 70:] = as_bytes(*fields), transport[six]
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 74, 1)
    body = rows[np.arange(90) < 16 + kept[:, None]].tobytes()
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(zstandard.ZstdCompressor(level=1).compress(header + body))


def write_day(folder, day, packets):
    packets = packets[:, np.argsort(packets[0], kind="stable")]
    ends = packets[1:3] % V6
    tap = np.where((ends >> 16 == BRANCH >> 16).any(axis=0), 2, is_home(ends).all(axis=0))
    for number, name in enumerate(TAPS):
        write_pcap(folder / name / f"{day_name(day)}.pcap.zst", packets[:, tap == number])


def day_name(day):
    return str(FIRST_DAY + timedelta(days=int(day)))


def plan_incidents(rng, days):
    """Map days to lists of (kind, whether it runs past midnight)."""
    later = range(HISTORY_DAYS, days)
    weekend = [day for day in later if day % 7 >= 5]
    kept_quiet = rng.choice(weekend) if weekend else None
    free = [day for day in later if day != kept_quiet]
    nights = [day for day in free if day + 1 in free]
    if not nights:
        return {day: [(kind, False) for kind in rng.permutation(USUAL_KINDS)[:4]] for day in free[:1]}
    night = int(rng.choice(nights))
    others = rng.permutation([day for day in free if day not in (night, night + 1)]).tolist()
    chosen = [night, night + 1, *others[: max(0, (len(later) + 1) // 2 - 2)]]
    overnight = str(rng.choice(["beacon", "slow scan", "large upload"]))
    kinds = [kind for kind in USUAL_KINDS if kind != overnight] + rng.permutation(OTHER_KINDS).tolist()
    slots = [day for day in chosen for _ in range(rng.integers(1, 4 if day in chosen[:2] else 5))]
    kinds = (kinds + rng.permutation(USUAL_KINDS).tolist()) * len(slots)
    plan = defaultdict(list, {night: [(overnight, True)]})
    for day, kind in zip(rng.permutation(slots).tolist(), kinds, strict=False):
        if all(kind != planned for planned, _ in plan[day]):
            plan[day].append((kind, False))
    return plan


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--days", type=int, default=21)
    args = parser.parse_args()
    company, waiting, incidents, total = Company(args.seed), defaultdict(list), [], 0
    plan = plan_incidents(company.rng, args.days)
    culprits = company.desks[6:][(company.always_on & (company.hired < 0))[6:]]

    def split_into_days():
        packets = company.take_packets()
        days = packets[0] // (DAY * 10**6)
        parts = {day: packets[:, days == day] for day in np.unique(days).tolist() if 0 <= day < args.days}
        for day, part in parts.items():
            waiting[day].append(part)
        return parts

    for day in range(-1, args.days + 1):  # Local days overlap the UTC days on either side.
        for activity in (company.people, company.machines, company.internet):
            activity(day, day * DAY - company.utc_offset)
        split_into_days()
        for kind, overnight in plan.get(day, []):
            addresses, story = company.plant(kind, day, company.rng.choice(culprits), overnight)
            for touched, part in split_into_days().items():
                hours = part[0] // (HOUR * 10**6) % 24
                entry = {"day": day_name(touched), "kind": str(kind)}
                entry["addresses"] = [str(IPv4Address(int(address))) for address in addresses]
                entry |= {
                    "hours": [int(hours.min()), int(hours.max())],
                    "packets": len(hours),
                    "story": story,
                }
                incidents.append(entry)
        if day >= 1:
            packets = np.concatenate(waiting.pop(day - 1), axis=1)
            write_day(args.folder, day - 1, packets)
            total += packets.shape[1]
            print(day_name(day - 1), packets.shape[1], "packets")
    names, eventful = [day_name(day) for day in range(args.days)], {entry["day"] for entry in incidents}
    truth = {
        "home": HOME,
        "history_days": names[:HISTORY_DAYS],
        "quiet_days": [name for name in names[HISTORY_DAYS:] if name not in eventful],
        "incidents": sorted(incidents, key=lambda entry: (entry["day"], entry["hours"])),
    }
    (args.folder / "truth.json").write_text(json.dumps(truth, indent=2) + "\n")
    print(total, "packets in all")


if __name__ == "__main__":
    main()
