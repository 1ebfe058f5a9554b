"""Writes the operator's word on a day's lives into an archive. See journal/archive-lives.md."""

from collections.abc import Collection
from contextlib import suppress

from hypersum.archive.entries import Entry, Word, entry_of, trunk_of
from hypersum.archive.reading import Archive
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.protocol import api


def set_aside_replaced(archive: Archive, day: api.HeldDay, entries: Collection[Entry]) -> list[str]:
    """Set aside each life that ends with a version which the operator has replaced, and return those.

    That is done once for a matrix, so a later `choose` stands.
    """
    if not day.replaces:
        return []
    found, own = [], entry_of(day)
    origin = Entry.parse(day.version.taken_from) if day.version else own and archive.origin(own)
    for entry in {entry.life: entry for entry in entries}.values():
        is_own = own and entry._replace(life=trunk_of(entry.life)).has_matrix_of(
            own._replace(life=trunk_of(own.life))
        )
        # To take a life back is no word against its later versions, which that archive may have missed.
        is_chosen = origin and origin.life == entry.life
        if not (is_own or is_chosen or Word.DELETED in archive.words_on(entry)):
            with suppress(Corrupt, NotFound):  # It goes on standing, so its readers are refused.
                found += [entry] * (archive.version(entry).snapshot.manifest.digest in day.replaces)
    for entry in found:
        archive.put_verdict(entry, Word.DELETED)
    return [entry.life for entry in found]


def choose(archive: Archive, day: str) -> Entry:
    """Make the life that the archive's address names the one that readers get, and return its entry."""
    newest = {entry.life: entry for entry in archive.all_entries().get(day, ())}
    if not (chosen := newest.pop(archive.life, None)):
        lives = " or ".join(map(archive.life_text, newest.values()))
        raise HypersumError(f"choose {lives}" if lives else f"{archive.address} has no version of {day}")
    archive.version(chosen)
    # If this is cut short, none stands, or the old answer does.
    for entry in newest.values():
        archive.put_verdict(entry, Word.PASSED)
    archive.put_verdict(chosen, Word.CHOSEN)
    archive.sync(day)
    return chosen


def withdraw(archive: Archive, day: str) -> list[Entry]:
    """Have readers refused a day, until it has a later version or a life is chosen. Return its lives."""
    if archive.life:
        raise HypersumError(f"a day is withdrawn with all its lives: leave out #{archive.life}")
    if not (newest := list({entry.life: entry for entry in archive.all_entries().get(day, ())}.values())):
        raise NotFound(f"{archive.address} has no version of {day}")
    standing = archive.standing(newest)
    # Those that stand go last, so that a run which is cut short uncovers no other.
    for entry in sorted(newest, key=standing.__contains__):
        archive.put_verdict(entry, Word.WITHDRAWN)
    archive.sync(day)
    return newest
