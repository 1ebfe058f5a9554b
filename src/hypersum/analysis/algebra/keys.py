"""What may stand in an associative array's brackets."""

from collections.abc import Iterable
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from itertools import islice
from pathlib import Path

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.selection import Rollup
from hypersum.errors import HypersumError

MAX_KEYS = 1_000_000

Key = str | IPv4Address | IPv6Address | IPv4Network | IPv6Network | Path
Keys = Key | slice | Iterable[Key]  # A vector is an iterable of its addresses.


def pair(keys: tuple[Keys, Keys], rollup: Rollup) -> tuple[Addresses | None, Addresses | None]:
    if not isinstance(keys, tuple) or len(keys) != 2:
        raise HypersumError('give rows and columns, as in A["192.0.2.7", :] or A[:, "192.0.2.0/24"]')
    return addresses(keys[0], rollup), addresses(keys[1], rollup)


def addresses(keys: Keys, rollup: Rollup) -> Addresses | None:
    """Return the addresses meant, or None for everything."""
    if isinstance(keys, slice):
        if keys == slice(None):
            return None
        if keys.start is None or keys.stop is None or keys.step is not None:
            raise HypersumError('a range of keys names both ends, as in A["192.0.2.1":"192.0.2.9", :]')
        keys = f"{keys.start}-{keys.stop}"
    if isinstance(keys, Key) or not isinstance(keys, Iterable):
        keys = [keys]
    else:
        keys = [key for key in islice(keys, MAX_KEYS + 2) if key != "unaddressed"]  # As a vector has.
        if len(keys) > MAX_KEYS:
            raise HypersumError(f"an index may have {MAX_KEYS:,} keys: use prefixes, or a threshold")
    chosen = Addresses.parse((f"@{key}" if isinstance(key, Path) else str(key) for key in keys), files=True)
    for first, last in chosen.ranges():
        size = 1 << 8 * len(first) - rollup.bits(len(first))
        if int.from_bytes(first) % size or (int.from_bytes(last) + 1) % size:
            raise HypersumError("these keys cut through a rolled-up prefix: select first, and then roll up")
    return chosen
