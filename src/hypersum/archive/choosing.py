"""Writes the operator's word on a day's lives into an archive. See journal/archive-lives.md."""

from collections.abc import Collection, Mapping
from contextlib import suppress

from hypersum.archive.entries import Entry, Word, entry_of, trunk_of
from hypersum.archive.reading import Archive
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.protocol import api


def _manifest_of(archive: Archive, entry: Entry) -> bytes:
    for read in archive.version, archive.announced_version:
        with suppress(Corrupt, NotFound):  # It goes on standing, and its readers are refused.
            return read(entry).snapshot.manifest.digest
    return b""


def _unheard(archive: Archive, day: api.HeldDay, entries: Collection[Entry]) -> dict[Entry, int]:
    """Return each life's last entry if its version was deleted as wrong, and the archive has yet to hear so.

    Each comes with the time of that word. An archive hears a word once, so a later `choose` stands.
    """
    if not (said := {one.digest: one.said_ms for one in day.wrong if not one.is_undone}):
        return {}
    undone = {one.digest for one in day.wrong if one.is_undone}
    named = {one: said[digest] for one in entries if (digest := bytes.fromhex(one.digest)) in said}
    for one, said_ms in named.items():  # A day that was taken back is archived with its origin's manifest.
        if digest := _manifest_of(archive, one):
            said[digest] = max(said_ms, said.get(digest, 0))
    found = {}
    for entry in {entry.life: entry for entry in entries}.values():
        times = [said_ms for one, said_ms in named.items() if one.has_matrix_of(entry)]  # It may be thinned.
        times += [said[digest]] if (digest := _manifest_of(archive, entry)) in said else []
        if (
            times
            and digest not in undone
            and not any(one.number >= max(times) for one in archive.verdicts_on(entry))
        ):
            found[entry] = max(times)
    return found


def _is_spared(archive: Archive, entry: Entry, unheard: Collection[Entry]) -> bool:
    """Whether the operator had chosen it in place of the deleted life, which had only come back from it."""
    passed = (one for one in unheard if archive.words_on(one)[-1:] == [Word.PASSED])
    is_chosen = archive.words_on(entry)[-1:] == [Word.CHOSEN]
    return is_chosen and any(_manifest_of(archive, one) != _manifest_of(archive, entry) for one in passed)


def is_wrong(archive: Archive, day: api.HeldDay, entry: Entry) -> bool:
    """Whether the archive's next run will set an entry aside."""
    unheard = _unheard(archive, day, archive.all_entries()[day.day])
    return entry in unheard and not _is_spared(archive, entry, unheard)


def set_aside_wrong(
    archive: Archive, day: api.HeldDay, entries: Collection[Entry], coming: Entry | None = None
) -> list[str]:
    """Tell an archive which of a day's lives the operator has deleted as wrong, and return those.

    An entry that is `coming` may never be written, so the others are judged without it.
    """
    found = _unheard(archive, day, entries)
    for entry in [one for one in found if _is_spared(archive, one, found)]:
        archive.put_verdict(entry, Word.CHOSEN, found.pop(entry))
    lives = _set_aside(archive, day, entries, found)
    if coming and coming in (found := _unheard(archive, day, sorted([*entries, coming]))):
        lives += _set_aside(archive, day, entries, {coming: found[coming]})
    return list(dict.fromkeys(lives))


def _set_aside(
    archive: Archive, day: api.HeldDay, entries: Collection[Entry], found: Mapping[Entry, int]
) -> list[str]:
    has_later = bool(found and entry_of(day))
    replaced = {one.said_ms for one in day.wrong if one.is_replaced or has_later}
    for entry, said_ms in found.items():
        last = (
            verdict for one in entries for verdict in archive.verdicts_on(one)[-1:] if one.life != entry.life
        )
        # Only a life that is passed over doesn't hide the one that it came from.
        if any(one.word == Word.CHOSEN and one.number >= said_ms > 0 for one in last):
            archive.put_verdict(entry, Word.PASSED, said_ms)
        else:
            archive.put_verdict(entry, Word.DELETED if said_ms in replaced else Word.WITHDRAWN, said_ms)
    return [entry.life for entry in found]


def require_right_origin(archive: Archive, day: api.HeldDay, entries: Collection[Entry]) -> None:
    """Keep a life out that has come back, by way of another archive, from what this one knows to be wrong."""
    assert day.version
    origin, life = Entry.parse(day.version.taken_from), day.version.life
    if not origin or origin not in entries or any(trunk_of(one.life) == life for one in entries):
        return
    is_named = any(one.is_undone and one.digest == _manifest_of(archive, origin) for one in day.wrong)
    if archive.words_on(origin)[-1:] in ([Word.DELETED], [Word.WITHDRAWN]) and not is_named:
        raise HypersumError(
            "it was taken back from a version that this archive has set aside as wrong: `delete --wrong` it. "
            f"If it is right after all, first `--choose` {archive.life_text(origin)}"
        )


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
