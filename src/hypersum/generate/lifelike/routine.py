"""What a site does on any day. None of it is an incident, though much of it resembles one.

A monitor sweeps its office, backups are large uploads, devices beacon, and thousands of scanners knock.
"""

from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from hypersum.generate.laws import Floats, PowerLaw
from hypersum.generate.lifelike.site import (
    BACKUP_SERVER,
    DEVICES,
    FILE_SERVER,
    MONITOR,
    PRINTER,
    RESOLVER,
    SERVERS,
    SLOT_S,
    WEB_SERVER,
    WORKSTATIONS,
    Ints,
    Site,
    hosts_of,
    is_always_on,
    office_of,
)
from hypersum.generate.lifelike.talks import FULL, SMALL, TCP, UDP, Talks, joined, talks

HTTPS, SMB, SSH, IMAP, PRINTING = (TCP, 443), (TCP, 445), (TCP, 22), (TCP, 993), (TCP, 9100)
DNS, NTP, SNMP, CALL = (UDP, 53), (UDP, 123), (UDP, 161), (UDP, 3478)
TUESDAY, WEDNESDAY, SATURDAY = 1, 2, 5
WEB_SITES = PowerLaw(size=1e7, slope=1.2, offset=10)
VISITORS = PowerLaw(size=1e8, slope=1.05, offset=50)
FAVOURITES = 30  # The web sites that each person keeps going back to.
DEVICE_PERIODS_S = np.array([120, 300, 600, 900, 3600])
SCANNERS, LASTING_SCANNERS = 4000, 1000  # The others have new addresses each day.
SCANNED_PORTS = np.array([23, 22, 80, 443, 445, 3389, 8080, 5555, 1433, 2323, 6379, 8443])
PROBES = 40_000  # That an office gets in a day.


class Routine:
    """One tap's day. What lasts for the day is drawn here, and the rest by `slot`."""

    def __init__(self, site: Site, offices: Ints) -> None:
        self.site, self.offices = site, offices
        self.people = people = hosts_of(offices, WORKSTATIONS)
        self.machines = hosts_of(offices, SERVERS, DEVICES)
        comes = site.whim("comes", people) < (0.85 if site.weekday < SATURDAY else 0.04)
        hour = 6.5 + 3 * site.habit("arrives", people) + site.whim("arrives", people)
        stays_h = 6 + 3 * site.whim("stays", people) + 4 * (site.whim("works late", people) < 0.03)
        self.arrives_s, self.leaves_s = 3600 * hour, 3600 * (hour + stays_h * comes)
        self.appetite = 0.6 / (1.02 - site.habit("appetite", people)) ** 0.7

        ranks = np.arange(SCANNERS)
        lasting = ranks < LASTING_SCANNERS
        fresh = site.outside("scanner", (site.whim("scanner", ranks) * 2**52).astype(np.int64))
        self.scanners = np.where(lasting, site.outside("scanner", ranks), fresh)
        self.scans_s = np.where(lasting, 86400, SLOT_S * 288 ** site.whim("scans for", ranks))
        self.scans_from_s = (86400 - self.scans_s) * site.whim("scans from", ranks)
        zeal = 1 / (1.002 - site.habit("zeal", self.scanners))
        self.probes_per_s = PROBES * len(offices) * zeal / zeal.sum() / self.scans_s

    def slot(self, number: int, random: np.random.Generator) -> Talks:
        slot = _Slot(self, number * SLOT_S, random)
        parts = slot.work, slot.calls, slot.polls, slot.backups, slot.weekly_jobs, slot.visits, slot.scans
        return joined(table for part in parts for table in part())


class _Slot:
    def __init__(self, day: Routine, start_s: int, random: np.random.Generator) -> None:
        self.day, self.site, self.start_s, self.random = day, day.site, start_s, random
        self.is_in = (day.arrives_s <= start_s) & (start_s < day.leaves_s)
        self.present, self.appetite = day.people[self.is_in], day.appetite[self.is_in]

    def _some(self, hosts: Ints, per_slot: npt.ArrayLike) -> tuple[Ints, Floats]:
        """Return each host as often as it acts in this slot by chance, and the times."""
        acting = np.repeat(hosts, self.random.poisson(per_slot, len(hosts)))  # type: ignore[arg-type]
        return acting, self.start_s + SLOT_S * self.random.random(len(acting))

    def _due(self, name: str, hosts: Ints, period_s: Ints | int) -> tuple[Ints, Floats]:
        """Return each host as often as its timer fires in this slot, and the times."""
        period_s = np.broadcast_to(period_s, len(hosts))
        first_s = (self.site.habit(name, hosts) * period_s - self.start_s) % period_s
        times_s = first_s[:, None] + period_s[:, None] * np.arange(SLOT_S // DEVICE_PERIODS_S.min() + 1)
        rows, columns = np.nonzero(times_s < SLOT_S)
        return hosts[rows], self.start_s + times_s[rows, columns]

    def _sizes(self, like: Ints, least: int) -> Ints:
        """Return numbers of packets. Most are near `least`, and a few are up to 200 times that."""
        return np.asarray(least * np.minimum(1 + self.random.pareto(1.4, len(like)), 200), np.int64)

    def _during(self, from_s: Floats, lasts_s: Floats | float) -> npt.NDArray[np.bool_]:
        return np.asarray((from_s <= self.start_s) & (self.start_s < from_s + lasts_s))

    def _fetches(
        self,
        clients: Ints,
        servers: Ints,
        service: tuple[int, int],
        at_s: npt.ArrayLike,
        packets: Ints,
        ipv6: npt.ArrayLike = False,
    ) -> Talks:
        sizes = self.random.integers(90, 300, len(clients)), self.random.integers(700, FULL, len(clients))
        sent, lasts_s = 2 + packets // 2, 1 + packets / 20
        return talks(
            clients,
            servers,
            service,
            at_s,
            sent=sent,
            replied=packets,
            sizes=sizes,
            lasts_s=lasts_s,
            ipv6=ipv6,
        )

    def work(self) -> Iterator[Talks]:
        site, random = self.site, self.random
        people, at_s = self._some(self.present, self.appetite)
        favourite = site.habit("favourite", people, random.integers(FAVOURITES, size=len(people)))
        chosen = np.where(random.random(len(people)) < 0.6, favourite, random.random(len(people)))
        ranks = WEB_SITES.ranks(chosen).view(np.int64)
        ipv6 = site.habit("has IPv6", ranks) < 0.15
        yield self._fetches(people, site.outside("web", ranks), HTTPS, at_s, self._sizes(people, 9), ipv6)
        resolvers, missed = office_of(people) + RESOLVER, ranks > 100
        yield talks(people, resolvers, DNS, at_s, sizes=(85, 140))
        authorities = site.outside("authority", ranks[missed] // 8)
        yield talks(resolvers[missed], authorities, DNS, at_s[missed], sizes=(95, 220))

        people, at_s = self._some(self.present, 0.15 * self.appetite)
        yield self._fetches(people, office_of(people) + FILE_SERVER, SMB, at_s, self._sizes(people, 15))
        people, at_s = self._some(self.present, 0.005)
        pages, printers = self._sizes(people, 30), office_of(people) + PRINTER
        yield talks(people, printers, PRINTING, at_s, sent=pages, replied=pages // 3, sizes=(FULL, SMALL))
        people, at_s = self._some(self.present, 0.002)  # Somebody shares a document, or fetches a program.
        clouds, pages = site.outside("web", random.integers(5, size=len(people))), self._sizes(people, 20)
        yield talks(people, clouds, HTTPS, at_s, sent=pages, replied=pages // 2, sizes=(FULL, SMALL))
        people, at_s = self._some(self.present, 0.0003)
        mirrors = site.outside("mirror", random.integers(20, size=len(people)))
        yield self._fetches(people, mirrors, HTTPS, at_s, random.integers(1000, 4000, len(people)))

    def calls(self) -> Iterator[Talks]:
        half_hour = self.start_s // 1800
        people = self.present[self.site.whim("calls", self.present, half_hour) < 0.02]
        relays = self.site.outside(
            "relay", (40 * self.site.whim("relay", people, half_hour)).astype(np.int64)
        )
        sent, replied = self.random.integers(200, 400, (2, len(people)))
        yield talks(
            people, relays, CALL, self.start_s, sent=sent, replied=replied, sizes=(900, 1000), lasts_s=SLOT_S
        )

    def polls(self) -> Iterator[Talks]:
        site, machines = self.site, self.day.machines
        hosts, at_s = self._due("time", np.concatenate([machines, self.present]), 1024)
        yield talks(hosts, site.outside("time", hosts % 4), NTP, at_s, sizes=(90, 90))
        people, at_s = self._due("mail", self.present, 600)
        yield talks(
            people, site.outside("mail", 0), IMAP, at_s, sent=4, replied=4, sizes=(130, 300), lasts_s=1
        )
        devices = hosts_of(self.day.offices, DEVICES)
        periods_s = DEVICE_PERIODS_S[devices % len(DEVICE_PERIODS_S)]
        devices, at_s = self._due("vendor", devices, periods_s)
        vendors, sent = site.outside("vendor", devices & 15), 3 + (self.random.random(len(devices)) < 0.1)
        yield talks(devices, vendors, HTTPS, at_s, sent=sent, replied=3, sizes=(200, 160), lasts_s=1)
        hosts, at_s = self._due("monitor", np.concatenate([machines, self.day.people]), 600)
        other = hosts & 255 != MONITOR
        hosts, at_s = hosts[other], at_s[other]
        yield talks(
            office_of(hosts) + MONITOR, hosts, SNMP, at_s, replied=self._is_on(hosts), sizes=(90, 130)
        )

    def _is_on(self, hosts: Ints) -> npt.NDArray[np.bool_]:
        return is_always_on(hosts) | np.isin(hosts, self.present)

    def backups(self) -> Iterator[Talks]:
        """Each night, and four times as long on Saturday. A quarter of the offices back up to a cloud."""
        site, offices = self.site, self.day.offices
        from_s = 3 * 3600 * site.habit("backup", offices)
        lasts_s = 1800 * (0.7 + 0.6 * site.whim("backup", offices)) * (4 if site.weekday == SATURDAY else 1)
        offices = offices[self._during(from_s, lasts_s)]
        to = np.where(site.habit("cloud", offices) < 0.25, site.outside("cloud", 0), BACKUP_SERVER)
        sent = self.random.integers(5000, 7000, len(offices))
        yield bulk(offices + FILE_SERVER, to, SSH, self.start_s, sent)

    def weekly_jobs(self) -> Iterator[Talks]:
        """Workstations fetch updates on Tuesday, and each monitor sweeps its office on Wednesday."""
        site, offices = self.site, self.day.offices
        if site.weekday == TUESDAY:
            people = self.day.people[self.is_in & self._during(self.day.arrives_s + 1800, SLOT_S)]
            packets = self.random.integers(300, 900, len(people))
            yield self._fetches(people, site.outside("mirror", people % 3), HTTPS, self.start_s, packets)
        if site.weekday == WEDNESDAY:
            sweeping = offices[self._during(3600 * (10 + 5 * site.habit("sweep", offices)), SLOT_S)]
            hosts = hosts_of(sweeping, range(1, MONITOR), range(MONITOR + 1, 255))
            at_s = self.start_s + (hosts & 255)
            yield talks(
                office_of(hosts) + MONITOR,
                hosts,
                SSH,
                at_s,
                replied=self._is_on(hosts),
                refused=~listens(hosts, SSH[1]),
            )

    def visits(self) -> Iterator[Talks]:
        site, offices = self.site, self.day.offices
        daylight = 1 + 0.6 * np.cos((self.start_s / 3600 - 15) * np.pi / 12)
        fame = (0.5 + site.habit("fame", offices)) * (0.8 + 0.4 * site.whim("fame", offices))
        rate = 9 * daylight * fame * (1 if site.weekday < SATURDAY else 0.6)
        servers, at_s = self._some(offices + WEB_SERVER, rate)
        ranks = VISITORS.ranks(self.random.random(len(servers))).view(np.int64)
        visitors, ipv6 = site.outside("visitor", ranks), site.habit("has IPv6", ranks) < 0.15
        yield self._fetches(visitors, servers, HTTPS, at_s, self._sizes(servers, 7), ipv6)

    def scans(self) -> Iterator[Talks]:
        day, random = self.day, self.random
        active = self._during(day.scans_from_s, day.scans_s)
        scanners, at_s = self._some(day.scanners[active], SLOT_S * day.probes_per_s[active])
        hosts = random.choice(day.offices, len(scanners)) + random.integers(256, size=len(scanners))
        ports = SCANNED_PORTS[scanners % len(SCANNED_PORTS)]
        yield talks(
            scanners, hosts, (TCP, ports), at_s, replied=is_always_on(hosts), refused=~listens(hosts, ports)
        )


def listens(hosts: npt.ArrayLike, ports: npt.ArrayLike) -> npt.NDArray[np.bool_]:
    """Say which inside hosts accept a call to a port. The others reset it."""
    own = np.asarray(hosts) & 255
    serves = np.isin(own, SERVERS) & np.equal(ports, SSH[1])
    for host, (_, port) in (WEB_SERVER, HTTPS), (FILE_SERVER, SMB), (PRINTER, PRINTING):
        serves |= (own == host) & np.equal(ports, port)
    return np.asarray(serves)


def bulk(
    clients: npt.ArrayLike, servers: npt.ArrayLike, service: tuple[int, int], at_s: npt.ArrayLike, sent: Ints
) -> Talks:
    """Return uploads that each fill a slot with full frames, which the server acknowledges in pairs."""
    return talks(
        clients, servers, service, at_s, sent=sent, replied=sent // 2, sizes=(FULL, SMALL), lasts_s=SLOT_S
    )
