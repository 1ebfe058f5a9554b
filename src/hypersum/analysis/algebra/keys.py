"""What may stand in an associative array's brackets."""

from collections.abc import Iterable
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from itertools import islice
from pathlib import Path

from hypersum.analysis.algebra.terms import Term, check_size
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.shared.addresses import Addresses, Ends, ends_of
from hypersum.analysis.shared.notation import V4, V6
from hypersum.analysis.shared.rows import host_bits, prefix_ends, row_of
from hypersum.analysis.shared.selection import Lengths
from hypersum.errors import HypersumError

MAX_KEYS = 10_000_000

Key = str | IPv4Address | IPv6Address | IPv4Network | IPv6Network | Path
Keys = Key | slice | Addresses | Iterable[Key]  # A vector is an iterable of its addresses.


def written(keys: Keys) -> Addresses | None:
    """Return the addresses meant, or None for everything."""
    if isinstance(keys, slice) and keys == slice(None):
        return None
    return keys if isinstance(keys, Addresses) else Addresses.covering(listed(keys))


def listed(keys: Keys) -> list[Ends]:
    """Return each family's entries as they are written."""
    if isinstance(keys, Addresses):
        return [keys.ends(V4), keys.ends(V6)]
    if isinstance(keys, slice):
        if keys.start is None or keys.stop is None or keys.step is not None:
            raise HypersumError('a range of keys names both ends, as in A["192.0.2.1":"192.0.2.9", :]')
        keys = f"{keys.start}-{keys.stop}"
    if isinstance(keys, Key) or not isinstance(keys, Iterable):
        keys = [keys]
    keys = list(islice(keys, MAX_KEYS + 1))
    if len(keys) > MAX_KEYS:
        raise HypersumError(f"an index may list {MAX_KEYS:,} keys: use prefixes, or a vector")
    words = (f"@{key}" if isinstance(key, Path) else str(key) for key in keys)
    try:  # A table has that word among its sources.
        return ends_of(entries((word for word in words if word != "unaddressed"), files=True))
    except OSError as error:
        raise HypersumError(f"{error.filename}: {error.strerror}") from None


def rows_of(vector: Term, max_cells: int) -> Addresses:
    """Return a vector's keys. Neighbours take no more room than one."""
    parts, count = [], 0
    for cells in vector.links():
        parts.append(Addresses.covering([prefix_ends(row_of(cells.keys), vector.rollup.src)]))
        check_size(count := count + parts[-1].count(), max_cells)
    return Addresses.covering(part.ends(width) for part in parts for width in (V4, V6))


def cuts_a_prefix(chosen: Addresses, lengths: Lengths) -> bool:
    for firsts, lasts in map(chosen.ends, (V4, V6)):
        if ((firsts | ~lasts) & host_bits(firsts, lengths)).any():
            return True
    return False
