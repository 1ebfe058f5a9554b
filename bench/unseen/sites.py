"""A campus and a hosting site: their ordinary days, their taps and the incidents planted in them.

The seeds and sizes were fixed before `hunt` first ran on them (journal/hunt-blind.md). Don't change them.
Day 0 is a Monday. Days 0 to 6 are history, and of the rest those without an incident are quiet.
"""

from dataclasses import dataclass
from typing import Any, ClassVar

import numpy as np

from bench.unseen.wire import ACK, DAY, PACKET, RST, SYN, TCP, UDP, Tap, Wire, ip, within

DAYS, HOUR = 17, 3600
OFFICE = np.array([1, 1, 1, 1, 1, 1, 2, 8, 30, 60, 70, 70, 50, 65, 70, 65, 50, 25, 10, 6, 4, 3, 2, 1])
EVENING = np.array(
    [40, 25, 12, 6, 4, 4, 6, 12, 20, 25, 28, 30, 35, 32, 30, 32, 38, 45, 55, 65, 72, 75, 70, 55]
)
FLAT = np.ones(24)


@dataclass
class Incident:
    """A finding is this one if it names `host`, has one of `kinds` and touches its hours."""

    name: str
    kinds: tuple[str, ...]
    host: int
    direction: str | None
    service: str | None
    start: float
    seconds: float


def at(clock: str) -> float:
    return int(clock[:2]) * HOUR + int(clock[3:]) * 60.0


class Site:
    home: str
    seed: int
    taps: ClassVar[dict[str, Tap]]

    def __init__(self) -> None:
        self.rng = np.random.default_rng(self.seed)
        self.world = self.strangers(60_000)  # by popularity
        self.scanners = self.strangers(3000)
        self.late = np.zeros(0, PACKET)  # what yesterday's conversations sent after midnight

    def ordinary(self, day: int) -> None:
        raise NotImplementedError

    def plant(self, day: int) -> None:
        raise NotImplementedError

    def day(self, day: int) -> tuple[np.ndarray, list[Incident]]:
        """The day's packets in order of time, and its incidents. Call it for each day in turn."""
        self.rng = np.random.default_rng([self.seed, day])
        self.wire = Wire(self.rng)
        self.incidents: list[Incident] = []
        self.mood = self.rng.lognormal(0, 0.12)
        self.ordinary(day)
        self.plant(day)
        packets = np.concatenate([self.late, *self.wire.parts])
        for down in (i for i in self.incidents if i.name == "silence"):
            during = (packets["t"] >= down.start) & (packets["t"] < down.start + down.seconds)
            needs_answer = (packets["proto"] == TCP) & (packets["flags"] != SYN)
            lost = (packets["src"] == down.host) | (packets["dst"] == down.host) & needs_answer
            packets = packets[~(during & lost)]
        packets = packets[np.argsort(packets["t"])]
        today, self.late = np.split(packets, [int(np.searchsorted(packets["t"], DAY))])
        self.late["t"] -= DAY
        self.late["incident"] = 0
        return today, self.incidents

    def strangers(self, n: int) -> np.ndarray:
        return self.rng.integers(ip("11.0.0.0"), ip("100.0.0.0"), n)

    def times(self, n: float, rhythm: np.ndarray = FLAT) -> np.ndarray:
        weights = rhythm * self.rng.lognormal(0, 0.15, 24)
        hours = self.rng.choice(24, self.rng.poisson(n * self.mood), p=weights / weights.sum())
        return (hours + self.rng.random(len(hours))) * HOUR

    def popular(self, hosts: np.ndarray, t: np.ndarray, skew: float = 1.0) -> np.ndarray:
        weights = np.arange(1.0, len(hosts) + 1) ** -skew
        return self.rng.choice(hosts, len(t), p=weights / weights.sum())

    def sizes(self, t: np.ndarray, median: float, spread: float = 1.3) -> np.ndarray:
        return np.minimum(self.rng.lognormal(np.log(median), spread, len(t)), 4e7)

    def polls(self, hosts: Any, period: float) -> tuple[np.ndarray, np.ndarray]:
        """The times at which each of `hosts` polls, and the host of each."""
        hosts = np.atleast_1d(hosts)
        t = self.rng.random((len(hosts), 1)) * period + np.arange(0, DAY, period)
        return t.ravel(), np.repeat(hosts, t.shape[1])

    def radiation(self, first: int, size: int, live: np.ndarray, ssh: np.ndarray, guessers: int) -> None:
        """What the internet sends to any addresses: knocks, sweeps, backscatter and a few passwords."""
        rng, wire = self.rng, self.wire
        ports = np.array([23, 22, 80, 443, 445, 3389, 8080, 5900, 1433, 6379, 25, 8443])
        t = self.times(40_000)
        who = np.where(rng.random(len(t)) < 0.6, self.popular(self.scanners, t), self.strangers(len(t)))
        whom = first + rng.integers(0, size, len(t))
        wire.knock(t, who, whom, self.popular(ports, t), refused=np.isin(whom, live))
        for scanner in self.strangers(rng.poisson(14)):
            whom = first + rng.permutation(size)[: int(rng.lognormal(6.3, 1))]
            t = rng.random() * DAY + rng.random(len(whom)) * rng.lognormal(6, 1.5)
            wire.knock(t, scanner, whom, rng.choice(ports), refused=np.isin(whom, live))
        for victim in self.strangers(rng.poisson(5)):
            t = rng.random() * DAY + rng.random(int(rng.lognormal(6, 1))) * 1200
            flags = rng.choice([SYN | ACK, RST | ACK])
            wire.send(t, victim, first + rng.integers(0, size, len(t)), TCP, 443, wire.ports(t), flags, 60)
        for guesser in self.strangers(rng.poisson(guessers)):
            t = rng.random() * DAY + rng.random(int(rng.lognormal(2.5, 1)) + 1) * 1800
            wire.tcp(t, guesser, rng.choice(ssh), 22, 1400, 2200, 4)

    def begin(
        self, name: str, host: int, way: str | None, service: str | None, clock: str, minutes: float
    ) -> None:
        """Starts an incident, to which all that is sent from now on belongs."""
        kinds = {
            "sweep": "scan",
            "ports": "scan",
            "upload": "transfer",
            "silence": "change",
            "amplification": "flood",
        }
        kind = name.split()[-1]
        self.incidents.append(
            Incident(name, (kinds.get(kind, kind),), host, way, service, at(clock), minutes * 60)
        )
        self.wire.incident = len(self.incidents)

    def spread(self, n: int) -> np.ndarray:
        """`n` times within the present incident."""
        return self.incidents[-1].start + self.rng.random(n) * self.incidents[-1].seconds

    def jittered(self, period: float, jitter: float) -> np.ndarray:
        now = self.incidents[-1]
        t = np.cumsum([0, *period * self.rng.uniform(1 - jitter, 1 + jitter, int(now.seconds / period))])
        return now.start + t[t < now.seconds - 5]

    def syn_flood(self, victim: int, port: int, n: int, answered: float) -> None:
        self.wire.knock(
            self.spread(n), self.strangers(n), victim, port, accepted=self.rng.random(n) < answered
        )

    def amplify(self, victim: int, port: int, n: int, reflectors: int, size: int) -> None:
        t = self.spread(n)
        self.wire.send(
            t, self.rng.choice(self.strangers(reflectors), n), victim, UDP, port, self.wire.ports(t), 0, size
        )


class Campus(Site):
    """Offices, dormitories and a server room, with public addresses. Most traffic is called from inside."""

    home, seed = "198.18.0.0/16", 7411
    taps: ClassVar[dict[str, Tap]] = {
        "border": lambda p: within(p["src"], Campus.home) != within(p["dst"], Campus.home),
        "servers": lambda p: within(p["src"], "198.18.1.0/24") != within(p["dst"], "198.18.1.0/24"),
        "dorms": lambda p: within(p["src"], "198.18.8.0/21") != within(p["dst"], "198.18.8.0/21"),
    }
    servers = ip("198.18.1.10") + np.arange(30)
    dns, web, mail, files, login, backup, monitor, auditor, clock, library, wiki = servers[:11].tolist()
    staff, dorms = ip("198.18.4.1") + np.arange(350), ip("198.18.8.1") + np.arange(1200)

    def ordinary(self, day: int) -> None:
        rng, wire, world = self.rng, self.wire, self.world
        work = 1 if day % 7 < 5 else 0.12
        staff = self.staff[rng.random(len(self.staff)) < 0.85 * work + 0.05]
        dorms = self.dorms[rng.random(len(self.dorms)) < 0.5]
        for hosts, n, rhythm in ((staff, 22_000 * work, OFFICE), (dorms, 18_000, EVENING)):
            t = self.times(n, rhythm)
            who = self.popular(hosts, t, 0.4)
            wire.udp(t, who, self.dns, 53)
            wire.udp(t[::3], self.dns, self.popular(world[500:4000], t[::3]), 53)
            wire.tcp(
                t + 0.1, who, self.popular(world, t), 443, self.sizes(t, 900, 1), self.sizes(t, 5000, 1.5), 8
            )
            t = self.times(n / 8, rhythm)  # QUIC
            n_down = self.sizes(t, 12) + 1
            wire.udp(
                t,
                rng.choice(hosts, len(t)),
                self.popular(world[:60], t),
                443,
                n_down / 4 + 1,
                n_down,
                20,
                (120, 1290),
            )
            t = self.times(12, rhythm)  # large downloads, and files saved to a cloud
            wire.tcp(
                t,
                rng.choice(hosts, len(t)),
                self.popular(world[:300], t),
                443,
                2000,
                self.sizes(t, 4e6, 1),
                120,
            )
            wire.tcp(
                t + 500,
                rng.choice(hosts, len(t)),
                self.popular(world[20:24], t),
                443,
                self.sizes(t, 1e6, 1),
                5000,
                60,
            )
        t = self.times(10 * work, OFFICE)  # calls
        n_each = self.sizes(t, 4000, 0.5)
        wire.udp(
            t,
            rng.choice(staff, len(t)),
            ip("170.114.9.1") + rng.integers(0, 200, len(t)),
            8801,
            n_each,
            n_each,
            1500,
            (700, 700),
        )
        t = self.times(3000 * work, OFFICE)
        wire.tcp(t, rng.choice(staff, len(t)), self.files, 445, self.sizes(t, 3000), self.sizes(t, 9000), 20)
        for server, port, n in (
            (self.web, 443, 16_000),
            (self.mail, 25, 2500),
            (self.library, 443, 900),
            (self.login, 22, 80),
        ):
            t = self.times(n * (0.5 + work / 2), OFFICE + 15)
            wire.tcp(
                t,
                self.popular(world[10_000:], t, 0.6),
                server,
                port,
                self.sizes(t, 900),
                self.sizes(t, 4000),
                3,
            )
        t = self.times(1500 * work, OFFICE)
        wire.tcp(t, rng.choice(staff, len(t)), self.popular(self.servers[10:], t), 443)
        t = self.times(1200 * work, OFFICE)
        wire.tcp(t, self.mail, self.popular(world[4000:6000], t), 25, self.sizes(t, 8000), 500)
        for host in self.dorms[[17, 230, 611]][rng.random(3) < 0.6]:  # file sharing
            t = rng.uniform(17, 22) * HOUR + rng.random(int(rng.lognormal(6, 0.5))) * 2 * HOUR
            wire.udp(
                t,
                host,
                self.strangers(len(t)),
                rng.integers(1025, 65_000, len(t)),
                2,
                rng.integers(0, 3, len(t)),
            )
        wire.udp(*self.polls(self.staff[:150], 1024), self.clock, 123, sizes=(90, 90))
        wire.tcp(*self.polls(staff, HOUR), world[7], 443)  # update checks
        wire.tcp(*self.polls(self.servers, 1800), world[333], 80)
        for thing in range(12):  # printers and cameras, each with its maker
            wire.tcp(
                *self.polls(ip("198.18.6.10") + thing, 300 + 60 * thing),
                world[50_000 + thing],
                8883,
                200,
                200,
            )
        for server in (self.web, self.mail, self.library):  # monitors outside
            wire.tcp(*self.polls(world[59_000:59_003], 120), server, 25 if server == self.mail else 443)
        t, whom = self.polls(self.servers, 60)
        wire.ping(t, ip("198.18.6.2"), whom)
        t = self.times(1)[:1].sum() / 100 + at("01:30")
        wire.tcp(
            t,
            self.backup,
            world[58_000],
            22,
            rng.lognormal(np.log(9e7 if day % 7 == 6 else 3e7), 0.3),
            9000,
            2400,
        )
        if day % 7 == 1:  # patches
            t = at("10:00") + rng.random(len(staff)) * 3 * HOUR
            wire.tcp(t, staff, world[8], 443, 1000, 500_000, 30)
        if day % 7 == 3:  # the weekly audit
            whom = np.repeat(self.staff, 8)
            t = at("05:00") + rng.random(len(whom)) * 1800
            wire.knock(
                t,
                self.auditor,
                whom,
                np.tile([22, 80, 135, 139, 443, 445, 3389, 5900], 350),
                np.isin(whom, staff),
            )
        self.radiation(ip("198.18.0.0"), 4096, self.servers, np.array([self.login]), 25)

    def plant(self, day: int) -> None:
        rng, wire, other = self.rng, self.wire, self.strangers(4).tolist()
        if day == 7:
            self.begin("one-minute flood", self.library, "inbound", "tcp/443", "03:17", 1)
            self.syn_flood(self.library, 443, 12_000, 0.5)
            self.begin("inside sweep", host := int(self.dorms[402]), "internal", "tcp/445", "14:05", 15)
            whom = ip("198.18.0.0") + np.arange(2048)
            wire.knock(self.spread(2048), host, whom, 445, refused=np.isin(whom, self.staff[::2]))
            self.begin("one-minute beacon", host := int(self.staff[77]), "outbound", "tcp/443", "09:40", 850)
            wire.tcp(self.jittered(60, 0.3), host, other[0], 443, 400, 250)
        if day == 9:
            self.begin("busy ten-minute flood", self.web, "inbound", "tcp/443", "11:22", 10)
            wire.tcp(
                self.spread(12_000), rng.choice(self.strangers(300), 12_000), self.web, 443, 400, 1200, 0.3
            )
            self.begin("upload", host := int(self.staff[140]), "outbound", "tcp/443", "19:48", 25)
            wire.tcp(at("19:48"), host, other[0], 443, 2.5e8, 6000, 1500)
            self.begin("inbound guessing", self.login, "inbound", "tcp/22", "02:10", 110)
            wire.tcp(self.spread(1800), other[1], self.login, 22, 1400, 2200, 4)
        if day == 11:
            self.begin("amplification", host := int(self.dorms[88]), "inbound", "udp/123", "21:33", 5)
            self.amplify(host, 123, 45_000, 700, 482)
            self.begin("inside ports", host := int(self.staff[201]), "internal", None, "13:02", 2)
            ports = np.arange(1, 1001)
            wire.knock(self.spread(1000), host, self.files, ports, ports != 445, ports == 445)
            self.begin("silence", self.mail, None, None, "09:00", 300)
        if day == 14:
            self.begin("busy one-minute flood", self.web, "inbound", "tcp/443", "10:41", 1)
            self.syn_flood(self.web, 443, 15_000, 1)
            self.begin("service", self.wiki, "inbound", "tcp/4444", "16:20", 120)
            wire.tcp(np.append(self.spread(5), at("16:20")), other[0], self.wiki, 4444, 3000, 40_000, 300)
            self.begin("outbound sweep", host := ip("198.18.6.14"), "outbound", "tcp/23", "04:30", 120)
            wire.knock(self.spread(6000), host, self.strangers(6000), 23, refused=rng.random(6000) < 0.05)
        if day == 15:
            self.begin("ten-minute flood", self.login, "inbound", "udp/80", "17:55", 10)
            wire.udp(
                self.spread(60_000),
                rng.choice(self.strangers(400), 60_000),
                self.login,
                80,
                1,
                0,
                sizes=(1066, 0),
            )
            self.begin(
                "ten-minute beacon", host := int(self.dorms[31]), "outbound", "tcp/8080", "06:12", 1060
            )
            wire.tcp(self.jittered(600, 0.5), host, other[0], 8080, 500, 300)
            self.begin("inside guessing", host := int(self.dorms[555]), "internal", "tcp/445", "22:15", 20)
            wire.tcp(self.spread(600), host, self.files, 445, 900, 700, 0.2)


def outside(p: np.ndarray) -> np.ndarray:
    return within(p["src"], Hosting.home) != within(p["dst"], Hosting.home)


def by_first_carrier(p: np.ndarray) -> np.ndarray:
    """Each way of a conversation picks its carrier by itself, so half of them are split between the two."""
    return np.where(within(p["src"], Hosting.home), p["dst"] >> 9, p["src"] >> 12) % 2 == 0


class Hosting(Site):
    """Rented servers behind two carriers, with a private back end. Most traffic is called from outside."""

    home, seed = "198.19.0.0/22,10.9.0.0/16", 90_217
    taps: ClassVar[dict[str, Tap]] = {
        "carrier-a": lambda p: outside(p) & by_first_carrier(p),
        "carrier-b": lambda p: outside(p) & ~by_first_carrier(p),
        "racks": lambda p: (
            ~outside(p) | within(p["src"], "198.19.1.0/24") | within(p["dst"], "198.19.1.0/24")
        ),
    }
    webs = ip("198.19.0.10") + np.arange(120)
    rented = ip("198.19.1.10") + np.arange(200)
    dns, mail, game, vpn = (ip("198.19.2.10") + np.arange(4)).tolist()
    bases = ip("10.9.0.10") + np.arange(8)
    store, metrics = ip("10.9.1.5"), ip("10.9.1.6")

    def ordinary(self, day: int) -> None:
        rng, wire, world = self.rng, self.wire, self.world
        everyone = np.concatenate([self.webs, self.rented])
        t = self.times(75_000 * (1.25 if day % 7 > 4 else 1), EVENING + 10)
        web = self.popular(self.webs, t, 1.2)
        who = np.where(rng.random(len(t)) < 0.5, self.popular(world, t, 0.7), self.strangers(len(t)))
        wire.tcp(
            t,
            who,
            web,
            np.where(rng.random(len(t)) < 0.9, 443, 80),
            self.sizes(t, 700, 0.8),
            self.sizes(t, 4000, 1.5),
            2,
        )
        wire.tcp(t[::8], web[::8], self.bases[web[::8] % 8], 5432, 400, self.sizes(t[::8], 1500), 0.1)
        t = self.times(8000)
        whom = self.popular(self.rented, t)
        wire.tcp(t, self.popular(world, t, 0.5), whom, np.array([443, 8080, 3000, 25_565, 50_051])[whom % 5])
        t = self.times(5000)  # the customers' programs call others' too
        wire.tcp(t, self.popular(self.rented, t, 0.7), self.popular(world[:800], t), 443, self.sizes(t, 1200))
        for crawler in world[100:106]:
            for site in self.popular(self.webs, np.zeros(3), 0.5):
                t = rng.random() * DAY + rng.random(int(rng.lognormal(4.5, 0.8))) * HOUR
                wire.tcp(t, crawler, site, 443, 400, self.sizes(t, 8000))
        t = self.times(50_000, EVENING + 30)
        wire.udp(t, self.popular(world[20_000:28_000], t), self.dns, 53)
        t = self.times(3000, OFFICE + 20)
        wire.tcp(t, self.popular(world[30_000:33_000], t), self.mail, 25, self.sizes(t, 6000), 500)
        wire.tcp(
            t[::2] + 9,
            self.mail,
            self.popular(world[30_000:33_000], t[::2]),
            25,
            self.sizes(t[::2], 6000),
            500,
        )
        for server, port, n, rhythm in ((self.game, 27_015, 60, EVENING), (self.vpn, 51_820, 25, OFFICE)):
            t = self.times(n, rhythm)
            n_each = self.sizes(t, 900, 0.8)
            wire.udp(
                t, self.popular(world[40_000:40_400], t), server, port, n_each, n_each * 1.4, 1500, (140, 420)
            )
        t = self.times(50 if day % 7 < 5 else 10, OFFICE)  # customers log in and deploy
        whose = rng.integers(0, 200, len(t))
        wire.tcp(t, world[45_000 + whose], self.rented[whose], 22, self.sizes(t, 60_000, 1.8), 20_000, 300)
        t, whom = self.polls(self.webs[:25], 300)
        for monitor in world[59_000:59_002]:
            wire.tcp(t + rng.random() * 60, monitor, whom, 443)
        t, whom = self.polls(everyone[::2], 600)
        wire.tcp(t, self.metrics, whom, 9100, 200, 2500, 0.1)
        t, who = self.polls(everyone, 2048)
        wire.udp(t, who, world[57_000 + who % 30], 123, sizes=(90, 90))
        t, who = self.polls(everyone, DAY / 2)
        wire.tcp(
            t,
            who,
            world[56_000 + who % 3],
            80,
            800,
            self.sizes(t, 200_000 if day % 7 == 2 else 20_000, 0.6),
            10,
        )
        t = at("02:00") + rng.random(8) * HOUR
        wire.tcp(t, self.bases, self.store, 873, self.sizes(t, 6e6, 0.3), 4000, 600)
        wire.tcp(
            at("04:00"),
            self.store,
            ip("52.216.0.0") + rng.integers(0, 65_536),
            443,
            rng.lognormal(np.log(5e7), 0.2),
            9000,
            1800,
        )
        self.radiation(ip("198.19.0.0"), 1024, everyone, self.rented, 300)

    def plant(self, day: int) -> None:
        rng, wire, other = self.rng, self.wire, self.strangers(4).tolist()
        busiest = int(self.webs[0])
        if day == 8:
            self.begin("busy one-minute flood", busiest, "inbound", "tcp/443", "20:14", 1)
            self.syn_flood(busiest, 443, 24_000, 0.8)
            self.begin("outbound guessing", host := int(self.rented[150]), "outbound", "tcp/22", "07:25", 180)
            wire.tcp(self.spread(2500), host, other[0], 22, 1400, 2200, 4)
            self.begin("service", host := int(self.webs[44]), "inbound", "tcp/31337", "13:07", 200)
            wire.tcp(
                np.append(self.spread(11), at("13:07")),
                rng.choice(other[1:3], 12),
                host,
                31_337,
                2000,
                15_000,
                100,
            )
        if day == 10:
            self.begin("amplification", host := int(self.rented[3]), "inbound", "udp/53", "15:36", 10)
            self.amplify(host, 53, 90_000, 2500, 1400)
            self.begin("upload", host := int(self.bases[2]), "outbound", "tcp/22", "23:05", 40)
            wire.tcp(at("23:05"), host, other[0], 22, 1.5e8, 6000, 2400)
            self.begin("inbound ports", host := self.vpn, "inbound", None, "06:44", 8)
            wire.knock(self.spread(10_000), other[1], host, np.arange(1, 10_001), refused=1)
        if day == 12:
            self.begin("busy ten-minute flood", self.dns, "inbound", "udp/53", "19:03", 10)
            wire.udp(self.spread(60_000), self.strangers(60_000), self.dns, 53, 1, rng.random(60_000) < 0.7)
            self.begin("five-minute beacon", host := int(self.webs[9]), "outbound", "tcp/443", "08:31", 920)
            wire.tcp(self.jittered(300, 0.25), host, other[0], 443, 500, 300)
            self.begin("silence", int(self.webs[5]), None, None, "13:20", 220)
        if day == 13:
            self.begin(
                "outbound one-minute flood", host := int(self.rented[61]), "outbound", "udp/7777", "01:52", 1
            )
            wire.udp(at("01:52"), host, other[0], 7777, 40_000, 0, 60, (1200, 0))
            self.begin("inside sweep", host := int(self.webs[70]), "internal", "tcp/6379", "10:10", 5)
            whom = ip("10.9.0.0") + np.arange(512)
            wire.knock(self.spread(512), host, whom, 6379, refused=np.isin(whom, self.bases))
            self.begin("inbound guessing", host := int(self.rented[20]), "inbound", "tcp/22", "16:00", 240)
            wire.tcp(self.spread(3000), other[1], host, 22, 1400, 2200, 4)
        if day == 15:
            self.begin("ten-minute flood", host := int(self.webs[90]), "inbound", "tcp/80", "12:57", 10)
            self.syn_flood(host, 80, 30_000, 0.3)
            self.begin("outbound sweep", host := int(self.rented[111]), "outbound", "tcp/3389", "18:20", 30)
            wire.knock(
                self.spread(8192),
                host,
                ip("151.80.0.0") + np.arange(8192),
                3389,
                refused=rng.random(8192) < 0.2,
            )
            self.begin("fetched upload", host := int(self.rented[33]), "outbound", "tcp/22", "03:35", 20)
            wire.tcp(at("03:35"), other[0], host, 22, 8000, 2e8, 1200)
