"""Keeps the list of taps in an archive, so that a site which is seeded from there waits for the same taps.

Each tap carries the time of the operator's last word on it, and the latest word stands wherever it is found.
So neither a stale archive nor a site that has gone back lists a tap again that was retired.
"""

import re
import time
from collections import defaultdict
from contextlib import suppress

import msgspec

from hypersum.archive.entries import cluster_of
from hypersum.archive.reading import Archive
from hypersum.client.cluster import Cluster
from hypersum.errors import Corrupt, NotFound
from hypersum.periods import start_s
from hypersum.plan import records
from hypersum.protocol import api

TAPS = "taps"
_NAME = re.compile(r"([0-9a-f]+)_([0-9a-f]+)_[0-9]+")  # The cluster, the digest of the content, and the time.


def _lists(archive: Archive) -> dict[tuple[str, str], list[str]]:
    """Return the names of each list's copies, by its cluster and digest. A damaged one gets a second."""
    found = defaultdict(list)
    for name in filter(None, map(_NAME.fullmatch, archive.objects.names(TAPS))):
        found[name[1], name[2]].append(name[0])
    return found


def _read(archive: Archive, digest: str, copies: list[str]) -> list[api.Tap]:
    for name in copies:
        if records.digest(data := archive.objects.read(f"{TAPS}/{name}")).hex() == digest:
            return msgspec.json.decode(data, type=list[api.Tap])
    raise Corrupt(
        f"{archive.address}: {TAPS}/{name} fails its checksum, so a site that is seeded from here may miss "
        "a word on a tap: remove it, and check `hypersum tap list`"
    )


def check_taps(archive: Archive) -> None:
    """Raise if any list of taps has no sound copy."""
    for (_, digest), copies in sorted(_lists(archive).items()):
        _read(archive, digest, copies)


def copy_taps(cluster: Cluster, archive: Archive, cluster_id: str) -> None:
    """Write the taps that an operator has listed or retired, unless the archive has just that list."""
    data = msgspec.json.encode([tap.as_set() for tap in cluster.call(api.ListTaps()) if tap.is_set])
    digest = records.digest(data).hex()
    with suppress(Corrupt, NotFound):
        if copies := _lists(archive).get((cluster_id, digest)):
            _read(archive, digest, copies)
            return
    archive.objects.create(f"{TAPS}/{cluster_id}_{digest}_{time.time_ns()}", data)


def take_taps_back(cluster: Cluster, archive: Archive) -> list[api.Tap]:
    """Give a cluster each word on a tap that is later than its own. Return the taps that it has changed.

    A damaged list holds up no other, and is for `check_taps` to name.
    """
    lists, taps = _lists(archive), list[api.Tap]()
    for (_, digest), copies in sorted(lists.items()):
        with suppress(Corrupt):
            taps += _read(archive, digest, copies)
    taps = taps or _of_last_day(archive, {cluster_id for cluster_id, _ in lists})
    latest = dict[str, api.Tap]()
    for tap in sorted(taps, key=lambda tap: tap.set_s):
        latest[tap.name] = tap.over(latest.get(tap.name, tap))
    words = tuple(latest.values())
    pages = (words[at : at + api.TAPS_A_CALL] for at in range(0, len(words), api.TAPS_A_CALL))
    return [tap for page in pages for tap in cluster.call(api.TakeTaps(page), busy_s=120)]


def _of_last_day(archive: Archive, clusters_with_lists: set[str]) -> list[api.Tap]:
    """Releases before 0.10.0 archived no list. Return the taps that signed their last day off, or had to.

    A day that was archived before it began has only a wrong clock's stray times.
    """
    entries = [
        entry
        for own in archive.all_entries().values()
        for entry in own
        if cluster_of(entry.life) not in clusters_with_lists and start_s(entry.day) * 1000 <= entry.written_ms
    ]
    if not (last := max(entries, key=lambda entry: (entry.day, entry.written_ms), default=None)):
        return []
    version = archive.version(last)
    manifest = records.decode_manifest(archive.part(root := version.snapshot.manifest), root.ref)
    names = sorted({*manifest.signed_off, *manifest.unsigned_taps, *version.signed_off})
    return [api.Tap(name, True, 0, silence_s=version.silences.get(name, 0)) for name in names]
