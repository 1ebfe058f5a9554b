"""Who exists: the site's offices and their hosts, the outside world, and habits that last across days."""

from datetime import date
from itertools import chain
from zlib import crc32

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.generate.laws import Floats, scramble
from hypersum.generate.traffic import FILE_PACKETS, Traffic
from hypersum.periods import DAY_S, start_s

Ints = npt.NDArray[np.int64]

SLOT_S = 300  # Traffic is drawn five minutes at a time, and no conversation crosses a slot's end.
SLOTS = DAY_S // SLOT_S
OFFICE_PACKETS = 1_000_000  # About what one office makes on a working day.
MAX_OFFICES = 65_000
MAX_TAP_OFFICES = 5_000  # One slot of a tap is held in memory.

HOME = ("10.0.0.0/8", "2001:db8::/32")
_FIRST_OFFICE = 10 << 24
# An office is a /24. These are the last octets of its hosts.
RESOLVER, FILE_SERVER, MONITOR, PRINTER, WEB_SERVER = 2, 3, 4, 5, 6
SERVERS = range(2, 7)
WORKSTATIONS = range(20, 120)
DEVICES = range(130, 160)  # Telephones, cameras and the like, which are always on.
BACKUP_SERVER = 0x0AFFFF0A  # 10.255.255.10, which all offices share.


class Site(Struct, frozen=True):
    """The options of a lifelike day."""

    day: str
    packets: int
    taps: int = 40  # At most one for each office.
    seed: int = 0
    incidents: tuple[str, ...] = ()
    file_packets: int = FILE_PACKETS

    def __post_init__(self) -> None:
        Traffic(self.day, self.packets, self.taps, self.seed, file_packets=self.file_packets)  # Its limits.
        if self.offices > (most := min(MAX_OFFICES, self.taps * MAX_TAP_OFFICES)):
            raise HypersumError(
                f"a lifelike day of {self.taps} taps has at most {most * OFFICE_PACKETS:,} packets"
            )

    @property
    def offices(self) -> int:
        return max(1, round(self.packets / OFFICE_PACKETS))

    @property
    def weekday(self) -> int:
        """Return 0 for Monday, to 6 for Sunday."""
        return date.fromisoformat(self.day).weekday()

    def offices_by_tap(self) -> list[Ints]:
        """Return the first addresses of the offices that each tap sees. The first taps see the most."""
        taps = min(self.taps, self.offices)
        shares = np.cumsum(1 / (np.arange(taps) + 8))
        ends = np.arange(1, taps + 1) + np.rint(shares / shares[-1] * (self.offices - taps)).astype(np.int64)
        return np.split(_FIRST_OFFICE + 256 * np.arange(self.offices), ends[:-1])

    def habit(self, name: str, *whose: Ints | int) -> Floats:
        """Return a number in [0, 1) for each of `whose`, which is the same on every day of this seed."""
        words = scramble(np.array([self.seed], np.uint64)) + np.uint64(crc32(name.encode()))
        for numbers in whose:
            words = scramble(scramble(words) + np.asarray(numbers, np.int64).view(np.uint64))
        return np.asarray((words >> 11) / 2**53)

    def whim(self, name: str, *whose: Ints | int) -> Floats:
        """Return the same as `habit`, but afresh for each day."""
        return self.habit(name, start_s(self.day), *whose)

    def random(self, name: str, *place: int) -> np.random.Generator:
        """Return numbers that depend on nothing but the day and `place`, so slots can come in any order."""
        return np.random.default_rng([self.seed, start_s(self.day), crc32(name.encode()), *place])

    def outside(self, name: str, *whose: Ints | int) -> Ints:
        """Return lasting addresses outside the site, from 11.0.0.0 to 126.255.255.255."""
        return np.asarray((11 << 24) + self.habit(name, *whose) * (116 << 24), np.int64)


def hosts_of(offices: Ints, *octets: range) -> Ints:
    return (offices[:, None] + np.array([*chain(*octets)], np.int64)).ravel()


def office_of(hosts: Ints) -> Ints:
    return hosts & ~255


def is_inside(addresses: Ints) -> npt.NDArray[np.bool_]:
    return np.asarray(addresses >> 24 == _FIRST_OFFICE >> 24)


def is_always_on(hosts: Ints) -> npt.NDArray[np.bool_]:
    return np.isin(hosts & 255, [*SERVERS, *DEVICES])
