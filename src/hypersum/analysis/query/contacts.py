"""`seen --links`: each peer of a listed entry, with the packets each way and the first and last hour."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import product

import numpy as np
from msgspec import Struct

from hypersum.analysis.export import text
from hypersum.analysis.query.seen import End, Search
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Ends, Words
from hypersum.analysis.shared.rows import sightings_added
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError
from hypersum.forks import Lock

MAX_PEERS = 1000  # Of one entry, unless the reader asks for more.
MAX_LINKS = 5_000_000  # Of all entries. They take about 150 bytes each while they are added up.
_BATCH = 1 << 13
_HELD_ROWS = 1 << 20


class Contact(Struct, frozen=True, gc=False):
    address: str  # The entry.
    peer: str | None  # None stands for all peers of an entry that has too many to list, as a scanner does.
    peers: int
    sent: int  # Packets from the entry,
    received: int  # and to it.
    first: str
    last: str


def contacts(
    view: View, entries: Iterable[Ends], ends: Sequence[End], most_peers: int = MAX_PEERS
) -> Iterator[list[Contact]]:
    """Yield batches in order of entry, and then of peer."""
    searches = [Search(view, firsts, lasts, ends) for firsts, lasts in entries if len(firsts)]
    each(Search.read_days, searches)
    if (count := sum(int(own.peers[own.peers <= most_peers].sum()) for own in searches)) > MAX_LINKS:
        raise HypersumError(
            f"the list has {count:,} links, and {MAX_LINKS:,} can be listed: lower -n, or export"
        )
    for search in searches:
        table = _table(search, ends, most_peers)
        for rows in (table[at : at + _BATCH] for at in range(0, len(table), _BATCH)):
            at, (sent, received, first, last) = rows[:, 0].astype(np.intp), rows[:, -4:].T.tolist()
            counts = np.where(search.peers[at] > most_peers, search.peers[at], 0).tolist()
            peers = text.to_list(text.prefix_text(np.ascontiguousarray(rows[:, 1:-4]), 128))
            named = (None if count else peer for peer, count in zip(peers, counts, strict=True))
            times = (map(search.hour_names.__getitem__, own) for own in (first, last))
            yield list(
                map(Contact, search.names(at), named, (n or 1 for n in counts), sent, received, *times)
            )


def _table(search: Search, ends: Sequence[End], most_peers: int) -> Words:
    """Return sorted rows of an entry's number, the peer's words, sent, received, first and last."""
    is_crowd, lock, held = search.peers > most_peers, Lock(), list[Words]()

    def read(day: int, end: End) -> None:
        due = (search.first_day <= day) & (day <= search.last_day)
        for crowds in False, True:
            for time, at, peers, packets in search.by_hour(
                day, end, due & (is_crowd == crowds), with_peers=not crowds
            ):
                part = np.zeros((len(at), peers.shape[1] + 5), np.uint64)
                part[:, 0], part[:, 1:-4], part[:, -2:] = at, peers, time
                part[:, -4 if end == "src" else -3] = packets
                with lock:
                    held.append(part)
                    if len(held) > 1000 or sum(map(len, held[1:])) > _HELD_ROWS:
                        held[:] = [sightings_added(held)]

    each(lambda pair: read(*pair), list(product(range(int(search.last_day.max()) + 1), ends)))
    return sightings_added(held) if held else np.empty((0, 0), np.uint64)
