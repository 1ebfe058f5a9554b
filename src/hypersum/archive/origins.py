"""Which of an archive's entries a day was taken back from, though it may have come from another archive.

Each archive numbers its own branches, and a site that goes back uses a version's number again. So an entry's
name means something only in its own archive. Elsewhere its digest, or else the day's receipts, must show it.
"""

from contextlib import suppress

from msgspec.structs import replace

from hypersum.archive.columns import begin_with
from hypersum.archive.entries import Entry, cluster_of, trunk_of
from hypersum.archive.reading import Archive, goes_on_from, receipts_of
from hypersum.client.cluster import Cluster
from hypersum.errors import Corrupt, NotFound
from hypersum.protocol import api

NO_BRANCH = ".0"  # No life in any archive ends so.


def with_latest_origin(
    cluster: Cluster, archive: Archive, day: api.HeldDay, entries: list[Entry]
) -> api.HeldDay:
    """Return a day as if it had come back from this archive's latest entry of the same matrix.

    Another archive may have missed the bytes or a sign-off. A caveat that the cluster lacks keeps them apart.
    """
    assert day.version
    if not (origin := Entry.parse(day.version.taken_from)):
        return day
    if origin not in entries:
        origin = max((entry for entry in entries if entry.digest == origin.digest), default=origin)
    with suppress(Corrupt, NotFound):
        last = _last_alike(cluster, archive, day, origin, entries)
        origin = last if last and _has_caveats_of(archive, day, last) else origin
    with suppress(Corrupt, NotFound):
        if origin not in entries and _would_hide_files(cluster, archive, day.version, origin, entries):
            origin = origin._replace(life=origin.life + NO_BRANCH)
    version = replace(day.version, taken_from=origin.name)
    return replace(day, version=version, same_as=day.same_as and origin.name)


def _last_alike(
    cluster: Cluster, archive: Archive, day: api.HeldDay, origin: Entry, entries: list[Entry]
) -> Entry | None:
    assert day.version
    if origin in entries:
        return max(
            (entry for entry in entries if entry.has_matrix_of(origin) and entry > origin), default=None
        )
    own, kin = day.version.snapshot, (one for one in entries if trunk_of(one.life) == trunk_of(origin.life))
    newest = {one.life: one for one in kin if one.has_matrix_of(origin._replace(life=one.life))}
    for entry in newest.values():
        old = archive.version(entry).snapshot
        if day.same_as and old.cutoff != own.cutoff:
            continue
        if begin_with(list(receipts_of(own, cluster.part)), list(receipts_of(old, archive.part))):
            return entry
    return None


def _has_caveats_of(archive: Archive, day: api.HeldDay, entry: Entry) -> bool:
    """Another cluster may also have shortened a silence or declared fewer writers, as this one can't tell."""
    assert day.version
    own, old = day.version, archive.version(entry)
    hides_gaps = any(seconds > old.silences.get(tap, 0) for tap, seconds in own.silences.items())
    hides_overlaps = any(writers > old.writers.get(tap, 1) for tap, writers in own.writers.items())
    is_foreign = cluster_of(entry.life) != cluster_of(own.life)
    return own.after(old, entry.written_ms, day.marks) == own and not (
        is_foreign and (hides_gaps or hides_overlaps)
    )


def _would_hide_files(
    cluster: Cluster, archive: Archive, own: api.Version, origin: Entry, entries: list[Entry]
) -> bool:
    last = max((entry for entry in entries if entry.life == origin.life), default=None)
    if not (last and origin.covers(last)):
        return False
    old = replace(archive.version(last).snapshot, version=0)
    return not goes_on_from(own.snapshot, cluster.part, old, archive.part)
