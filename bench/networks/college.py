"""Write packet captures of an imaginary college, with a few planted incidents and a list of them.

    python -m bench.networks.college DIR --seed 1 [--days 21]

This writes DIR/<tap>/<day>.pcap.zst and DIR/truth.json. The first ten days have no incidents.
Conversations have fewer packets than real ones, to keep the files small. All addresses are made up:
they look public, but say nothing about whoever really holds them.
"""

import argparse
import ipaddress
import json
import struct
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import zstandard

MINUTE, HOUR, DAY = 60, 3600, 86400
START = datetime(2026, 11, 2, tzinfo=UTC)  # A Monday. Times below are seconds since then.
LOCAL_MIDNIGHT = 6 * HOUR  # The college keeps UTC-6.
HISTORY_DAYS = 10
HOME_V4, HOME_V6 = ipaddress.ip_network("147.203.64.0/19"), ipaddress.ip_network("2620:1f7:c000::/48")
HOME, HOME_SIZE = int(HOME_V4[0]), HOME_V4.num_addresses
V6 = 1 << 32  # An address is an IPv4 number. With this bit set, it stands for that host's IPv6 address.
ICMP, TCP, UDP = 1, 6, 17
TAPS = ["border-a", "border-b", "core"]
FIELDS = ["time", "src", "dst", "proto", "sport", "dport", "length", "flags"]
PACKET = np.dtype([(name, "f8" if name == "time" else "i8") for name in FIELDS])
# How busy the public servers are in each local hour.
BUSY = np.array([3, 2, 1, 1, 1, 1, 2, 4, 7, 9, 10, 10, 9, 10, 10, 9, 8, 7, 6, 6, 7, 7, 6, 4]) / 10


def subnet(number):
    """The first address of one of the college's 32 /24s."""
    return HOME + 256 * number


def is_home(address):
    return ((address % V6) >= HOME) & ((address % V6) < HOME + HOME_SIZE)


def dotted(address):
    return str(ipaddress.IPv4Address(int(address)))


class Campus:
    """The hosts and their habits. Each kind of traffic is a method that adds to `self.packets`."""

    def __init__(self, seed):
        rng = self.rng = np.random.default_rng(seed)
        self.packets = []
        self.routers = subnet(0) + np.array([1, 2])
        self.public = subnet(1) + rng.choice(np.arange(5, 120), 8, replace=False)
        self.web, self.portal, self.mail, self.nameserver, self.vpn, self.login = self.public[:6]
        self.servers = subnet(2) + rng.choice(np.arange(5, 200), 30, replace=False)
        self.resolvers, self.apps = self.servers[:2], self.servers[10:]
        self.clock, self.directory, self.files, self.backup = self.servers[2:6]
        self.monitor, self.auditor, self.logs, self.database = self.servers[6:10]
        self.devices = subnet(3) + np.arange(10, 55)  # Switches, printers and cameras.
        desks = np.concatenate([subnet(n) + np.arange(20, 130) for n in (8, 9, 10, 12)])
        self.desktops = rng.choice(desks, 260, replace=False)
        self.always_on = self.desktops[:110]
        wifi = np.concatenate([subnet(n) + np.arange(10, 250) for n in (16, 17, 18, 19)])
        leases = rng.permutation(wifi)
        self.free_leases = list(leases[420:])
        self.address = np.concatenate([self.desktops, leases[:420]])  # One for each person.
        people = len(self.address)
        self.laptop = np.arange(people) >= len(self.desktops)
        self.attendance = np.where(self.laptop, rng.beta(2, 1.6, people), rng.beta(12, 1.5, people))
        self.weekly_habit = np.where(rng.random((people, 7)) < 0.1, 0.1, 1) * ([1] * 5 + [0.12, 0.09])
        self.away_until = np.full(people, -9)
        self.arrival = rng.normal(np.where(self.laptop, 10, 8.4), np.where(self.laptop, 1.8, 0.7))
        self.appetite = rng.lognormal(0, 0.7, people)
        self.has_v6 = rng.random(people) < 0.3

        # Outside. Popular sites mostly sit behind a few content delivery networks (CDNs).
        self.upstream, self.time_sources, self.uptime_checkers = (self.outside(n) for n in (2, 4, 5))
        self.cloud, self.offsite, self.meetings, self.updates = self.outside(4) & ~255
        self.partners, self.mail_peers, self.authorities = (self.outside(n) for n in (5, 900, 1500))
        self.visitors, self.homes, self.their_resolvers = (self.outside(n) for n in (20000, people, 2500))
        self.crawlers = np.repeat(self.outside(3) & ~255, 12) + rng.integers(1, 255, 36)
        self.old_scanners = self.outside(6000)
        self.surveys = np.repeat(self.outside(5) & ~255, 40) + rng.integers(1, 255, 200)
        cdns = self.outside(7) & ~0xFFFF
        self.on_cdn = rng.random(6000) < np.linspace(0.8, 0.3, 6000)
        edges = rng.choice(cdns, 6000) + rng.integers(0, 24, 6000) * 256 + rng.integers(1, 200, 6000)
        self.sites = np.where(self.on_cdn, edges, self.outside(6000))
        self.favourites = self.popular(6000, (people, 12), 0.8)
        # Programs that call their makers: a few are on most machines, and many are on very few.
        self.makers = self.outside(30)
        self.periods = rng.choice([600, 900, 1800, 3600, 3600, 7200, 14400], 30)
        self.jitters = rng.choice([0.01, 0.1, 0.3, 0.5], 30)
        self.share = 0.8 / np.arange(1, 31) ** 1.3
        self.installed = rng.random((people, 30)) < self.share

    def outside(self, count):
        """Random public addresses that aren't ours."""
        firsts = np.r_[23:48, 49:100, 101:127, 128:147, 148:169, 173:192, 193:198, 199:203, 204:224]
        middle = self.rng.choice(firsts, count) * 65536 + self.rng.integers(0, 65536, count)
        return middle * 256 + self.rng.integers(1, 255, count)

    def popular(self, choices, shape, skew=1.0):
        """Indexes below `choices`, with the low ones far more likely."""
        weights = np.arange(1, choices + 1) ** -skew
        return self.rng.choice(choices, shape, p=weights / weights.sum())

    def sizes(self, median, spread, count):
        """Packet counts with a long tail."""
        return np.ceil(median * np.exp(spread * self.rng.normal(size=count).clip(-3, 3))).astype(int)

    def every(self, period, start, end, jitter=0.0):
        """The times at which a timer fires."""
        gaps = period * self.rng.uniform(1 - jitter, 1 + jitter, int(2 * (end - start) / period) + 2)
        times = start + np.cumsum(gaps) - self.rng.uniform(0, gaps[0])
        return times[times < end]

    def daytime(self, midnight, count):
        hours = self.rng.choice(24, int(count), p=BUSY / BUSY.sum())
        return midnight + (hours + self.rng.random(len(hours))) * HOUR

    def talk(self, when, client, server, port, sent=1, back=1, seconds=1.0, proto=TCP, size=(120, 700)):
        """Add conversations. Any argument from `when` to `seconds` may be an array, with one for each."""
        columns = np.broadcast_arrays(np.atleast_1d(when), client, server, port, sent, back, seconds)
        when, client, server, port, sent, back, seconds = columns
        own_port = self.rng.integers(32768, 61000, len(when))
        sides = [(client, server, own_port, port, sent), (server, client, port, own_port, back)]
        for reply, (src, dst, sport, dport, counts) in enumerate(sides):
            counts = counts.astype(int)
            row = np.repeat(np.arange(len(when)), counts)
            first = np.diff(row, prepend=-1) > 0
            new = np.zeros(len(row), PACKET)
            later = 0.02 + self.rng.random(len(row)) * seconds[row]
            new["time"] = when[row] + np.where(first, 0.01 * reply, later)
            new["src"], new["dst"], new["sport"], new["dport"] = src[row], dst[row], sport[row], dport[row]
            new["proto"], new["length"] = proto, size[reply] * self.rng.uniform(0.8, 1.2, len(row))
            if proto == TCP:  # SYN or SYN-ACK, and then ACKs.
                new["flags"] = np.where(first, 0x12 if reply else 0x02, 0x10)
                new["length"][first] = 0  # As short as the headers allow.
            elif proto == ICMP:  # Echo request or reply.
                new["flags"] = 0 if reply else 8
            self.packets.append(new)

    def download(self, when, client, server, port, packets, seconds=5.0):
        self.talk(when, client, server, port, packets // 2 + 3, packets + 2, seconds, size=(80, 1300))

    def upload(self, when, client, server, port, packets, seconds):
        self.talk(when, client, server, port, packets + 3, packets // 2 + 2, seconds, size=(1450, 70))

    def ask(self, when, client, server, port, proto=UDP):
        """One question and, nearly always, one answer."""
        answered = self.rng.random(np.broadcast(when, client, server).shape) < 0.99
        self.talk(when, client, server, port, 1, answered, proto=proto, size=(90, 140))

    def take(self):
        """Remove and return the packets added so far."""
        packets, self.packets = np.concatenate(self.packets), []
        return packets

    def ordinary_day(self, day):
        """Add one local day's harmless traffic."""
        rng, midnight, weekday = self.rng, day * DAY + LOCAL_MIDNIGHT, day % 7
        moved = self.on_cdn & (rng.random(6000) < 0.15)
        self.sites[moved] = (self.sites[moved] & ~0xFFF) + rng.integers(0, 16, moved.sum()) * 256
        self.sites[moved] += rng.integers(1, 200, moved.sum())
        moved = rng.random(30) < 0.04
        self.makers[moved] = (self.makers[moved] & ~255) + rng.integers(1, 255, moved.sum())
        self.installed |= rng.random(self.installed.shape) < self.share * 0.003
        for person in range(len(self.address)):
            if self.laptop[person] and rng.random() < 0.07:
                self.free_leases.append(self.address[person])
                self.address[person] = self.free_leases.pop(0)
            if rng.random() < 0.01:
                self.away_until[person] = day + rng.integers(1, 10)
            self.person(person, day, midnight)
        self.machines(midnight, weekday)
        self.public_servers(midnight, (1, 1, 1, 1, 0.85, 0.45, 0.6)[weekday] * rng.lognormal(0, 0.12))
        self.internet_noise(midnight)

    def person(self, person, day, midnight):
        rng, host, always_on = self.rng, self.address[person], person < len(self.always_on)
        chance = self.attendance[person] * self.weekly_habit[person, day % 7]
        on_leave = day < self.away_until[person]
        present = not on_leave and rng.random() < chance
        start = midnight + HOUR * np.clip(self.arrival[person] + rng.normal(0, 0.7), 5, 18)
        stay = rng.uniform(1.5, 9) if self.laptop[person] or day % 7 > 4 else rng.normal(8.4, 0.8)
        end = start + HOUR * (stay + (rng.uniform(1, 6) if rng.random() < 0.05 else 0))
        if present:
            self.office_hours(person, start, end)
        elif not on_leave and rng.random() < (0.2 if day % 7 < 5 else 0.04):  # Working from home.
            count = self.sizes(150, 0.8, 1)
            self.talk(start, self.homes[person], self.vpn, 4500, count, count * 1.4, end - start, UDP)
        if not (present or always_on):
            return
        if always_on:
            start, end = midnight, midnight + DAY
        self.ask(self.every(2048, start, end), host, self.clock, 123)
        self.talk(self.every(5400, start, end, 0.3), host, self.directory, 389, 4, 3)
        for program in np.flatnonzero(self.installed[person]):
            times = self.every(self.periods[program], start, end, self.jitters[program])
            pool = rng.integers(0, 4, len(times)) if program % 3 == 0 else 0  # Some have several servers.
            count = rng.integers(3, 6, len(times))
            self.talk(times, host, self.makers[program] ^ pool, 443, count, count - 1)
            self.ask(times[::3] - 0.05, host, self.resolvers[person % 2], 53)
        if rng.random() < (0.4 if day % 28 in (8, 9) else 0.03):  # Patches come mostly once a month.
            mirror = self.updates + rng.integers(1, 9)
            self.download(rng.uniform(start, end), host, mirror, 443, self.sizes(300, 0.6, 1), 300)

    def office_hours(self, person, start, end):
        """What one person does between arriving and leaving."""
        rng, host, hours = self.rng, self.address[person], (end - start) / HOUR
        count = rng.poisson(hours * 3 * self.appetite[person] * rng.lognormal(0, 0.4)) + 1
        spells = rng.uniform(start, end, int(hours) + 1)
        times = rng.choice(spells, count) + rng.exponential(4 * MINUTE, count)
        habit = rng.choice(self.favourites[person], count)
        site = np.where(rng.random(count) < 0.35, habit, self.popular(6000, count))
        edge = self.sites[site] + self.on_cdn[site] * ((times // (3 * HOUR) + site) % 4).astype(int)
        v6 = V6 * (self.has_v6[person] & self.on_cdn[site])
        self.download(times, host + v6, edge + v6, 443, self.sizes(4, 1.2, count), rng.exponential(20, count))
        self.ask(times - 0.1, host, self.resolvers[person % 2], 53)
        self.ask(times[site > 60] - 0.095, self.resolvers[person % 2], self.authority(site[site > 60]), 53)
        self.talk(start, host, self.directory, 88, 6, 6)
        self.talk(self.every(1500, start, end, 0.5), host, self.cloud + 10 + person % 6, 443, 3, 3)
        local = [self.portal, self.web, self.mail, self.apps[person % 20], self.apps[person % 3]]
        local += [] if self.laptop[person] else [self.files] * 3
        where = rng.choice(local, rng.poisson(hours * 0.7))
        ports, times = np.where(where == self.files, 445, 443), rng.uniform(start, end, len(where))
        self.download(times, host, where, ports, self.sizes(6, 1.1, len(where)))
        when = rng.uniform(start, end)
        if rng.random() < 0.15:
            self.upload(when, host, self.devices[person % 12], 9100, self.sizes(25, 0.8, 1), 20)
        if rng.random() < 0.1:  # A video call, on the hour or half hour.
            count, bridge = self.sizes(450, 0.6, 1), self.meetings + rng.integers(1, 60)
            self.talk(when // 1800 * 1800, host, bridge, 8801, count, count * 1.2, 2700, UDP, (800, 900))
        if rng.random() < 0.04:  # Saving work to the college's cloud storage.
            self.upload(when, host, self.cloud + 40 + person % 4, 443, self.sizes(250, 0.8, 1), 600)
        if rng.random() < 0.012:  # A long video, or a big download.
            self.download(when, host, rng.choice(self.sites[:200]), 443, self.sizes(1800, 0.7, 1), 1800)
        if person % 130 == 7:  # An administrator.
            where = rng.choice(np.r_[self.servers, self.public], rng.integers(2, 12))
            count = self.sizes(30, 0.9, len(where))
            self.talk(rng.uniform(start, end, len(where)), host, where, 22, count, count, 900)

    def authority(self, site):
        return self.authorities[site % len(self.authorities)]

    def machines(self, midnight, weekday):
        """Pollers, backups and other scheduled jobs."""
        rng, end = self.rng, midnight + DAY
        servers = np.r_[self.servers, self.public]
        for router, peer in zip(self.routers, self.upstream, strict=True):
            self.talk(np.arange(midnight, end, 30) + 7, router, peer, 179)
        self.talk(np.arange(midnight, end, 30) + 11, self.portal, self.database, 5432, 2, 1)
        for host in np.setdiff1d(np.r_[servers, self.devices], [self.monitor]):
            self.ask(np.arange(midnight, end, 300) + host % 290, self.monitor, host, 161)
        for source in self.time_sources:
            self.ask(self.every(1024, midnight, end), self.clock, source, 123)
        for camera in self.devices[-6:]:  # These pick a public time server each day.
            source = self.authorities[rng.integers(1400, 1500)] + 1
            self.ask(self.every(1024, midnight, end), camera, source, 123)
        for host in np.setdiff1d(servers, [self.backup, self.logs, self.clock]):
            self.ask(self.every(1024, midnight, end), host, self.clock, 123)
            self.talk(
                self.daytime(midnight, rng.poisson(30 + host % 200)), host, self.logs, 514, 1, 0, 1, UDP
            )
            self.download(midnight + rng.uniform(6, 7) * HOUR, host, self.updates + 20, 443, 15)
            usual = (9000 if host == self.files else 200 + host % 7 * 250) * (4 if weekday == 5 else 1)
            when = midnight + HOUR + host % 12 * 900
            if rng.random() < 0.97:
                self.upload(when, host, self.backup, 9103, self.sizes(usual, 0.25, 1), usual / 6)
        count = self.sizes(45000 if weekday == 6 else 6000, 0.2, 1)
        self.upload(midnight + 4.5 * HOUR, self.backup, self.offsite + 9, 443, count, count / 4)
        for lab, partner in zip(self.apps[-5:], self.partners, strict=True):  # Research data.
            if rng.random() < 0.45:
                move = self.upload if lab % 2 else self.download
                move(self.daytime(midnight, 1), lab, partner, 22, self.sizes(2500, 0.5, 1), 1500)
        if weekday == 1:  # The security office's weekly check of the servers and devices.
            targets = np.setdiff1d(np.arange(subnet(1), subnet(4)), [self.auditor])
            live = np.isin(targets, np.r_[servers, self.devices])
            times = midnight + 21 * HOUR + np.arange(len(targets)) * 4
            self.talk(times, self.auditor, targets, 443, 2 + live * 25, live * 22, 60)

    def public_servers(self, midnight, load):
        rng = self.rng
        for server, visits in ((self.web, 2800), (self.portal, 1500), (self.public[6], 200)):
            times = self.daytime(midnight, visits * load)
            count = len(times)
            regulars = self.visitors[self.popular(20000, count, 0.7)]
            who = np.where(
                rng.random(count) < (0.5 if server == self.web else 0.1), self.outside(count), regulars
            )
            v6 = V6 * (who % 7 == 0)
            self.download(times, who + v6, server + v6, 443, self.sizes(6, 1, count), 30)
        self.download(midnight + rng.random(700) * DAY, rng.choice(self.crawlers, 700), self.web, 443, 5)
        for checker in self.uptime_checkers:
            self.talk(np.arange(midnight, midnight + DAY, 300) + checker % 290, checker, self.web, 443, 4, 3)
        times = self.daytime(midnight, 5000 * load)
        self.ask(times, self.their_resolvers[self.popular(2500, len(times))], self.nameserver, 53)
        times = self.daytime(midnight, 1400 * load)
        peers, count = self.mail_peers[self.popular(900, len(times))], self.sizes(5, 0.9, len(times))
        inbound = rng.random(len(times)) < 0.7
        self.upload(
            times, np.where(inbound, peers, self.mail), np.where(inbound, self.mail, peers), 25, count, 4
        )
        times = self.daytime(midnight, 40 * load)
        count = self.sizes(50, 1, len(times))
        self.talk(times, rng.choice(self.homes[:60], len(times)), self.login, 22, count, count, 1800)

    def internet_noise(self, midnight):
        """Scanners, password guessers, and replies to packets that forged our addresses."""
        rng, count = self.rng, int(self.rng.uniform(2200, 3200))
        returning = self.old_scanners[rng.random(6000) < np.linspace(0.6, 0.02, 6000)]
        sources = np.r_[self.surveys, returning, self.outside(count)]
        probes = np.minimum(1 + 2 * rng.pareto(0.85, len(sources)), 2500).astype(int)
        probes[:200] = rng.poisson(90, 200)
        span = np.minimum(rng.lognormal(9, 1.8, len(sources)), DAY)
        start = midnight + rng.random(len(sources)) * DAY
        start[:200], span[:200] = midnight, DAY
        row = np.repeat(np.arange(len(sources)), probes)
        times = start[row] + rng.random(len(row)) * span[row]
        targets = HOME + rng.integers(0, HOME_SIZE, len(row))
        ports = rng.choice([22, 23, 23, 80, 443, 445, 1433, 3389, 5555, 8080], len(sources))
        self.talk(times, sources[row], targets, ports[row], 1, np.isin(targets, self.public))
        everyone = HOME + np.arange(HOME_SIZE)
        for _ in range(rng.poisson(3)):  # Scans of the whole internet try each of our addresses once.
            source = rng.choice(self.old_scanners[:30]) if rng.random() < 0.6 else self.outside(1)
            times = midnight + rng.random() * DAY + rng.random(HOME_SIZE) * rng.uniform(0.1, 10) * HOUR
            proto = ICMP if rng.random() < 0.2 else TCP
            self.talk(times, source, everyone, 443, 1, np.isin(everyone, self.public), 1, proto, (60, 60))
        for guesser in self.outside(rng.poisson(35)):  # Each is banned after a few tries.
            times = midnight + rng.random() * DAY + np.arange(rng.integers(2, 7)) * 20
            self.talk(times, guesser, self.login, 22, 9, 8, 5)
        for victim in self.outside(rng.poisson(25)):
            count = self.sizes(35, 1.2, 1)[0]
            times = midnight + rng.random() * DAY + rng.random(count) * rng.uniform(300, 7200)
            self.talk(times, rng.choice(everyone, count), victim, 443, 0, 1)

    # Each incident fits between `start` and `end`, and returns its addresses and its story.

    def inside_sweep(self, host, start, end):
        first, width = self.rng.choice([0, 4, 8]), self.rng.choice([4, 8, 16])
        targets = np.setdiff1d(np.arange(subnet(first), subnet(first + width)), [host])
        live = np.isin(targets, np.r_[self.servers, self.public, self.devices, self.always_on])
        self.talk(np.linspace(start, end, len(targets)), host, targets, 445, 2 - live, live)
        return [host], f"A desktop probes {len(targets)} inside addresses for file sharing."

    def slow_scan(self, host, start, end):
        targets = self.rng.permutation(np.setdiff1d(np.arange(subnet(0), subnet(13)), [host]))
        targets = targets[: self.rng.integers(250, 800)]
        live = np.isin(targets, np.r_[self.servers, self.public, self.devices, self.always_on])
        self.talk(self.rng.uniform(start, end, len(targets)), host, targets, 3389, 1, live)
        return [host], f"A desktop slowly tries remote login on {len(targets)} inside addresses."

    def beacon(self, host, start, end):
        controller, period = self.outside(1)[0], self.rng.choice([60, 120, 300, 600])
        times = self.every(period, start, end, self.rng.uniform(0.1, 0.4))
        count = self.rng.integers(4, 8, len(times))
        self.talk(times, host, controller, 443, count, count - 1)
        return [host, controller], f"A desktop calls a new outside address about every {period} seconds."

    def flood(self, _host, start, end):
        rng, victim = self.rng, self.rng.choice([self.web, self.portal, self.vpn])
        bots, count = self.outside(rng.choice([1, 40, 600, 5000])), rng.integers(80_000, 350_000)
        answered = rng.random(count) < rng.uniform(0.4, 0.95)
        self.talk(rng.uniform(start, end, count), rng.choice(bots, count), victim, 443, 1, answered)
        known = [victim, *bots] if len(bots) == 1 else [victim]
        return known, f"A public server answers what it can of a SYN flood from {len(bots)} source(s)."

    def large_upload(self, host, start, end):
        drop = self.outside(1)[0]
        self.upload(start, host, drop, 443, self.rng.integers(25_000, 140_000), end - start)
        return [host, drop], "A desktop sends a great deal to an outside address that nobody has used."

    def password_guessing(self, _host, start, end):
        guesser = self.outside(1)[0]
        self.talk(
            self.rng.uniform(start, end, self.rng.integers(1200, 4000)), guesser, self.login, 22, 11, 10
        )
        return [guesser, self.login], "An outsider escapes the ban and tries password after password."

    def outbound_scan(self, host, start, end):
        count = self.rng.integers(1500, 20_000)
        answered = self.rng.random(count) < 0.03
        self.talk(self.rng.uniform(start, end, count), host, self.outside(count), 23, 1, answered)
        return [host], f"An infected desktop probes {count} random internet addresses."

    def spam_run(self, host, start, end):
        count = self.rng.integers(900, 3000)
        peers = self.rng.choice(np.r_[self.mail_peers[:300], self.outside(600)], count)
        self.upload(self.rng.uniform(start, end, count), host, peers, 25, 6, 4)
        return [host], "A desktop delivers mail straight to hundreds of outside mail servers."

    def dns_tunnel(self, host, start, end):
        far_end, times = self.outside(1)[0], self.rng.uniform(start, end, self.rng.integers(10_000, 35_000))
        self.ask(times, host, self.resolvers[0], 53)
        self.ask(times + 0.002, self.resolvers[0], far_end, 53)
        return [host, far_end], "A desktop smuggles data through the resolver to a new name server."

    def file_hoarding(self, host, start, end):
        self.download(start, host, self.files, 445, self.rng.integers(40_000, 120_000), end - start)
        return [host, self.files], "A desktop copies most of the file server."


# The fewest and most hours that each kind lasts. Every run has the first five kinds.
KINDS = {
    "inside_sweep": (0.1, 1),
    "slow_scan": (10, 20),
    "beacon": (10, 20),
    "flood": (0.2, 2),
    "large_upload": (0.5, 4),
    "password_guessing": (1, 6),
    "outbound_scan": (0.5, 5),
    "spam_run": (1, 4),
    "dns_tunnel": (2, 8),
    "file_hoarding": (0.5, 3),
}


def date(day):
    return f"{START + timedelta(days=int(day)):%Y-%m-%d}"


def plant(campus, days):
    """Return the incidents' packets, and their entries for truth.json."""
    rng, later = campus.rng, np.arange(HISTORY_DAYS, days)
    weekend = later[later % 7 > 4]
    while True:  # Find troubled days that include two in a row and leave half the weekend days quiet.
        troubled = np.sort(rng.choice(later, (len(later) + 1) // 2, replace=False))
        eves = troubled[:-1][np.diff(troubled) == 1]
        if len(eves) and np.isin(weekend, troubled).sum() <= len(weekend) // 2:
            break
    eve = rng.choice(eves)
    spare = rng.choice(np.repeat(troubled, 2), len(troubled), replace=False)
    slots = [eve, *troubled, *spare]  # The first one crosses midnight.
    names = list(KINDS)
    kinds = [*rng.permutation(names[:5]), *rng.permutation(names[5:]), *rng.choice(names, len(slots))]
    hosts = np.resize(rng.permutation(campus.always_on), len(slots))
    packets, entries = [], []
    for number, (day, kind, host) in enumerate(zip(slots, kinds, hosts, strict=False)):
        length = rng.uniform(*KINDS[kind]) * HOUR
        offset = DAY - length * rng.uniform(0.4, 0.6) if number == 0 else rng.uniform(0, DAY - length - 60)
        addresses, story = getattr(campus, kind)(host, day * DAY + offset, day * DAY + offset + length)
        packets.append(campus.take())
        hours = (packets[-1]["time"] // HOUR).astype(int)
        for touched in np.unique(hours // 24):
            those = hours[hours // 24 == touched] % 24
            entry = {"day": date(touched), "kind": kind, "addresses": [dotted(a) for a in addresses]}
            span = [int(those.min()), int(those.max())]
            entries.append(entry | {"hours": span, "packets": len(those), "story": story})
    return np.concatenate(packets), sorted(entries, key=lambda entry: (entry["day"], entry["hours"]))


def put(rows, at, values, layout):
    """Write one number into each row of bytes."""
    width = np.dtype(layout).itemsize
    rows[:, at : at + width] = np.asarray(values).astype(layout).reshape(-1, 1).view(np.uint8)


def put_ipv6(rows, at, address, day):
    """Write IPv6 addresses. Personal machines take a new private one each UTC day."""
    host, home = address % V6, is_home(address)
    ours = (int(HOME_V6[0]) >> 64) + (host - HOME) // 256
    put(rows, at, np.where(home, ours, (0x2A00 << 48) + (host >> 8 << 24)), ">u8")
    private = (host + day * 7919).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    put(rows, at + 8, np.where(home & (host >= subnet(8)), private, (host % 256).astype(np.uint64)), ">u8")


def write_pcap(path, packets, day):
    """Write each packet's record header and its Ethernet, IP and transport headers."""
    proto, six = packets["proto"], packets["src"] >= V6
    kept = np.where(six, 54, 34) + np.where(proto == TCP, 20, 8)
    length = np.clip(packets["length"], np.maximum(kept, 60), 1514)
    micros = (packets["time"] * 1e6).astype(np.int64)
    rows = np.zeros((len(packets), 16 + 74), np.uint8)
    for at, values in enumerate([micros // 10**6 + int(START.timestamp()), micros % 10**6, kept, length]):
        put(rows, 4 * at, values, "<u4")
    rows[:, 16:28] = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2]
    put(rows, 28, np.where(six, 0x86DD, 0x0800), ">u2")

    transport = np.zeros((len(packets), 20), np.uint8)
    put(transport, 0, np.where(proto == ICMP, packets["flags"] << 8, packets["sport"]), ">u2")
    put(transport, 2, np.where(proto == ICMP, 0, packets["dport"]), ">u2")
    put(transport, 4, np.where(proto == UDP, length - kept + 8, 0), ">u2")
    put(transport, 12, 0x5000FFFF + (packets["flags"] << 16), ">u4")

    src, dst = packets["src"] % V6, packets["dst"] % V6
    words = [0x45000000 + length - 14, 0x4000, (60 << 24) + (proto << 16), src, dst]
    words[2] = words[2] + (-sum(words)) % 0xFFFF  # The IPv4 header's checksum.
    for at, values in enumerate(words):
        put(rows, 30 + 4 * at, values, ">u4")
    rows[:, 50:70] = transport

    header = np.zeros((six.sum(), 40), np.uint8)
    header[:, 0], header[:, 6], header[:, 7] = 0x60, proto[six], 60
    put(header, 4, length[six] - 54, ">u2")
    put_ipv6(header, 8, packets["src"][six], day)
    put_ipv6(header, 24, packets["dst"][six], day)
    rows[six, 30:] = np.hstack([header, transport[six]])

    body = rows[np.arange(rows.shape[1]) < 16 + kept[:, None]].tobytes()
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(zstandard.compress(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 74, 1) + body, 3))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--days", type=int, default=21)
    args = parser.parse_args()
    if args.days < HISTORY_DAYS + 4:
        parser.error(f"--days must be at least {HISTORY_DAYS + 4}, to leave room for the incidents")

    campus = Campus(args.seed)
    planted, incidents = plant(campus, args.days)
    campus.ordinary_day(-1)  # The first UTC day begins on the local evening before.
    for day in range(args.days):
        campus.ordinary_day(day)
        campus.packets.append(planted[planted["time"] // DAY == day])
        packets = campus.take()
        campus.packets.append(packets[packets["time"] // DAY > day])
        packets = packets[packets["time"] // DAY == day]
        packets = packets[np.argsort(packets["time"], kind="stable")]
        # Inside traffic crosses the core. The rest takes one of two uplinks, by its outside /16.
        src, dst = packets["src"], packets["dst"]
        tap = (np.where(is_home(src), dst, src) >> 16) % 2
        for uplink, peer in enumerate(campus.upstream):
            tap[(src == peer) | (dst == peer)] = uplink
        tap[is_home(src) & is_home(dst)] = 2
        for number, name in enumerate(TAPS):
            write_pcap(args.dir / name / f"{date(day)}.pcap.zst", packets[tap == number], day)
        print(date(day), len(packets), "packets")

    dates, troubled = [date(day) for day in range(args.days)], {entry["day"] for entry in incidents}
    truth = {
        "home": [str(HOME_V4), str(HOME_V6)],
        "history_days": dates[:HISTORY_DAYS],
        "quiet_days": [day for day in dates[HISTORY_DAYS:] if day not in troubled],
        "incidents": incidents,
    }
    (args.dir / "truth.json").write_text(json.dumps(truth, indent=2) + "\n")


if __name__ == "__main__":
    main()
