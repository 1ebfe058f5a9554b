"""Carries out `keep_hours_days` and `keep_archived_days` in the home archive. Nothing else deletes there.

It touches only this cluster's own entries, and no blob that another entry needs. A run that is killed leaves
the cluster's note unwritten, and the next finishes its work. See journal/reading-through.md.
"""

import time
from collections.abc import Collection
from concurrent.futures import Executor
from operator import attrgetter

from msgspec.structs import replace

from hypersum.archive.deleting import deleting
from hypersum.archive.entries import Entry, Word, cluster_of
from hypersum.archive.reading import BLOBS, COMING, ENTRIES, MENDED, VERDICTS, Archive, roots_of
from hypersum.archive.thinning import Thinner, can_thin, is_thinned
from hypersum.errors import NotFound
from hypersum.plan import pages, records
from hypersum.plan.manifest import Part
from hypersum.protocol import api


def thin(archive: Archive, day: api.HeldDay, entry: Entry, pool: Executor) -> bool:
    """Replace an expired day's entry with one that has no hours. Return False if it must keep them."""
    entries = archive.all_entries(fresh=True).get(day.day, [])
    # A life that has gone on from it shares its blobs, so thinning would only add some. If it has been set
    # aside, one of its earlier lives may be the right one.
    if archive.lives_after(entry, entries) or archive.is_set_aside(entry):
        return False
    if not can_thin((version := archive.version(entry)).snapshot):
        return False
    if not is_thinned(version.snapshot):
        if len(archive.standing(entries)) > 1:  # Readers would get the thinned life in place of the other.
            return False
        new = replace(version, snapshot=Thinner(archive, day.day).thinned(version.snapshot))
        archive.sync(day.day)
        # It is dated now, so that it also follows what a run has amended meanwhile.
        entry = archive.put_entry(new, entry.life, [entry], max(day.at_ms, time.time_ns() // 10**6))
    archive.read_back(entry, pool.map)
    archive.sync(day.day)
    with deleting(archive, day.day, cluster_of(entry.life)) as listed:
        entries = sorted({*listed, entry})  # A listing may be stale.
        earlier = _forebears(archive, entry, entries)
        old = {one for one in earlier if not is_thinned(archive.version(one).snapshot)}
        _delete(archive, old, [one for one in entries if one not in old], pool)
    # The name of the one that expired stays, since that is how the cluster knows the day.
    gone = Entry.parse(day.off_site)
    _delete_names(archive, [one for one in old if not (gone and one.digest == gone.digest)])
    return True


def _forebears(archive: Archive, entry: Entry, entries: list[Entry]) -> set[Entry]:
    """Return the earlier entries of its life, and those of its cluster that it has gone on from."""
    found, latest = set[Entry](), entry
    while more := {one for one in entries if latest.covers(one)} - found:
        found |= more
        if not (origin := archive.origin(max(more))) or cluster_of(origin.life) != cluster_of(entry.life):
            break
        latest = origin
    return found


def remove(archive: Archive, day: str, cluster: str, pool: Executor) -> None:
    """Delete all that a cluster has written of a day."""
    with deleting(archive, day, cluster) as entries:
        own = [one for one in entries if cluster_of(one.life) == cluster]
        if others := [one for one in entries if one not in own]:
            _delete(archive, own, others, pool)
        else:  # With what killed runs have left.
            _delete_blobs(archive, archive.present(day), pool)
        _delete_names(archive, own)
    for folder in COMING, ENTRIES, VERDICTS:  # What is left of the entries is their fences.
        names = (name for name in archive.objects.names(folder) if name.startswith(f"{day}_{cluster}-"))
        list(pool.map(archive.objects.delete, [f"{folder}/{name}" for name in names]))
    archive.sync(day)


def _delete(archive: Archive, entries: Collection[Entry], others: Collection[Entry], pool: Executor) -> None:
    """Delete the blobs that only these entries name. Each goes before the record that lists it."""
    _set_aside_hidden(archive, entries, others)
    kept = _needed(archive, others, pool)
    own = [_tiers(archive, one) for one in entries]
    tiles, lists, roots = ({blob for tiers in own for blob in tiers[at]} - kept for at in range(3))
    for blobs in tiles - lists - roots, lists - roots, roots:
        _delete_blobs(archive, blobs, pool)


def _needed(archive: Archive, entries: Collection[Entry], pool: Executor) -> set[str]:
    """Return the blobs of entries that stay, or raise. A thinned one is a day's last, and must be whole."""
    found = set[str]()
    for entry in entries:
        if is_thinned(archive.version(entry).snapshot):
            found |= archive.blobs_of(entry, pool.map)
        else:
            found.update(*_tiers(archive, entry))
    return found


def _set_aside_hidden(archive: Archive, going: Collection[Entry], others: Collection[Entry]) -> None:
    """A life hides the one that it was taken back from. If that has been replaced, it must stay hidden."""
    lives, every = {one.life for one in going} - {one.life for one in others}, sorted([*going, *others])
    newest = {one.life: one for one in sorted(others)}.values()
    hidden = (one for one in newest if lives & archive.lives_after(one, every))
    replaced = [one for one in hidden if not archive.is_set_aside(one) and archive.is_replaced(one)]
    for entry in sorted(replaced, key=attrgetter("written_ms")):  # One that is set aside hides no other.
        archive.put_verdict(entry, Word.PASSED)
        archive.sync(entry.day)


def _delete_names(archive: Archive, entries: Collection[Entry]) -> None:
    """The oldest goes first, so that a run which is killed uncovers none."""
    for entry in sorted(entries, key=attrgetter("written_ms")):
        archive.objects.delete(f"{ENTRIES}/{entry.name}")


def _tiers(archive: Archive, entry: Entry) -> tuple[set[str], set[str], set[str]]:
    """Return the blobs of an entry's tiles, records and manifests, as far as they can still be listed."""

    def read(part: Part) -> bytes | None:
        """One failed reading doesn't show that a record is gone."""
        try:
            return archive.part(part)
        except NotFound:
            if part.ref.blob in archive.present(entry.day):
                raise
            return None

    tiles, lists, roots = set[str](), set[str](), set[str]()
    for root in roots_of(archive.version(entry).snapshot):
        roots.add(root.ref.blob)
        if data := read(root):
            manifest = records.decode_manifest(data, root.ref)
            lists.update(part.ref.blob for part in manifest.parts())
            for page in filter(None, map(read, manifest.tile_lists())):
                tiles.update(ref.blob for one in pages.tiles_of(page) for ref in one.refs)
    return tiles, lists, roots


def _delete_blobs(archive: Archive, blobs: Collection[str], pool: Executor) -> None:
    flat = {blob.replace("/", "_") for blob in blobs}
    mended = [f"{MENDED}/{name}" for name in archive.objects.names(MENDED) if name.rpartition("_")[0] in flat]
    list(pool.map(archive.objects.delete, [*mended, *(f"{BLOBS}/{blob}" for blob in blobs)]))
