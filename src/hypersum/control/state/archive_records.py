"""What the catalog remembers for archives: the versions that were wrong, and how its runs have gone."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.archive.entries import Entry
from hypersum.control.state.term import Term
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol import api

PREFIX = "archive-"
HOME, VERSIONS, RUNS = f"{PREFIX}home", f"{PREFIX}versions/", f"{PREFIX}runs"
KEPT_VERSIONS = 64  # Of a day. An archive that ends with an older one needs `archive --choose`.
KEPT_WRONG = 4 * KEPT_VERSIONS
KEPT_PLACES = 16
SHOWN_S = 26 * 3600  # So that a daily job's failure is always shown, and a mistyped address isn't for long.
# A day stays so long after a tap has last asked about it, so that a daily `send` finds it too.
KEPT_FOR_TAPS_S, ASKED_EVERY_S = 26 * 3600, 3600
FOR_TAPS = "taps have kept its files for the archive, and get a day to have them confirmed and remove them"
UNENDED = "it was killed, or was still running when the next began"


class _Versions(Struct, frozen=True, omit_defaults=True):
    """A day's versions that an archive may have, by the digests of their manifests, oldest first."""

    given: tuple[bytes, ...] = ()  # Runs have been told of them, or the day has come back from them.
    since: int = 0  # The `Day.last_deletion` that those have followed.
    wrong: tuple[api.Wrong, ...] = ()
    # Only release 0.10.0 wrote these three: those that were deleted while whole, whether the operator has
    # published the day since, and those whose replacement has left the cluster too.
    discarded: tuple[bytes, ...] = ()
    is_vouched: bool = False
    replaced: tuple[bytes, ...] = ()
    archived: bytes = b""  # The last that the home is known to have whole.
    home: str = ""  # The id of that home.
    asked_s: float = 0  # About when a tap last asked if it is archived, or when it was, if that is later.
    aged: tuple[str, api.Aging] = ("", "")  # A `Day.off_site`, and the last that the home has done with it.


def _joined(*groups: Iterable[bytes]) -> tuple[bytes, ...]:
    return tuple(dict.fromkeys(digest for group in groups for digest in group))[-KEPT_VERSIONS:]


def _upgraded(own: _Versions, day: Day) -> _Versions:
    """What an operator had replaced under release 0.10.0 stays so. The taps' sign-offs are no such word."""
    is_replaced = own.is_vouched and own.since == day.last_deletion and day.publication
    wrong = (
        api.Wrong(digest, 0, is_replaced=True)
        for digest in _joined(own.replaced, own.discarded if is_replaced else ())
    )
    return replace(own, wrong=(*wrong, *own.wrong), discarded=(), is_vouched=False, replaced=())


def _current(own: _Versions, day: Day) -> _Versions:
    own = _upgraded(own, day) if own.discarded or own.replaced else own
    return own if own.since == day.last_deletion else replace(own, given=(), since=day.last_deletion)


def _digests(own: _Versions, day: Day) -> dict[bytes, None]:
    """Return all by which an archive may know the day's present life."""
    # Runs of earlier releases, and those that a restore has forgotten, are not among the `given`.
    kept = _joined(day.mended, (one.manifest.digest for one in day.snapshots if one.version))
    entries = filter(None, map(Entry.parse, (day.taken_from, day.off_site)))
    return dict.fromkeys((*kept, *own.given, *(bytes.fromhex(one.digest) for one in entries)))


def _with_wrong(own: _Versions, day: Day, said_ms: int) -> _Versions:
    digests = _digests(own, day)
    earlier = (one for one in own.wrong if one.digest not in digests)
    wrong = *earlier, *(api.Wrong(digest, said_ms, life=day.last_deletion) for digest in digests)
    return replace(own, wrong=wrong[-KEPT_WRONG:])


def calls_wrong(entries: Mapping[str, bytes], day: Day) -> bool:
    """Whether a catalog has deleted as wrong the life that this record, perhaps another history's, is of."""
    data = entries.get(VERSIONS + day.day)
    return bool(data and any(one.life == day.last_deletion for one in records.decode(data, _Versions).wrong))


def joined_versions(
    histories: Sequence[tuple[bytes | None, Day]], common: tuple[bytes | None, Day], merged: Day
) -> bytes:
    """Return a day's record after a restore, from each history's record and day, and their past's."""
    past, *owns = (
        _current(records.decode(data, _Versions) if data else _Versions(), day)
        for data, day in (common, *histories)
    )
    said = [word for own in owns for word in own.wrong if word not in past.wrong]
    undone = {word.digest for word in said if word.is_undone}  # The other may have taken one of them back.
    words, given = list[api.Wrong](), list[bytes]()
    for own, (_, day) in zip(owns, histories, strict=True):
        is_gone, digests = own.since != merged.last_deletion, _digests(own, day)
        meant = (one for one in said if one.life == own.since or one.digest in digests)
        # The versions that it has made meanwhile have the files that another history has called wrong.
        if is_gone and (
            times := [one.said_ms for one in meant if not one.is_undone and one not in own.wrong]
        ):
            words += (one for one in _with_wrong(own, day, max(times)).wrong if one.digest not in undone)
        else:
            words += own.wrong
            given += own.given if not is_gone or own.since != past.since else ()
    # A word from after they parted comes last, and so stands. Of two such, to call it wrong is the safer.
    words.sort(key=lambda one: (one not in past.wrong, not one.is_undone, one.said_ms, one.is_replaced))
    wrong = tuple({one.digest: one for one in words}.values())[-KEPT_WRONG:]
    return records.encode(replace(owns[0], given=_joined(given), since=merged.last_deletion, wrong=wrong))


class Versions:
    """Knows exactly which archived matrices a deletion meant, whatever an archive calls their lives."""

    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term = term
        own = {key.removeprefix(VERSIONS): data for key, data in entries.items() if key.startswith(VERSIONS)}
        self._days = {day: records.decode(data, _Versions) for day, data in own.items()}
        # Whether some archive may have a day, so that an operator may be relying on it.
        self.has_archives = any(one.given or one.archived for one in self._days.values())

    def _of(self, day: Day) -> _Versions:
        return _current(self._days.get(day.day, _Versions()), day)

    def _put(self, day: Day, new: _Versions) -> None:
        if new != self._days.get(day.day, _Versions(since=new.since)):
            self._days[day.day] = new
            self.has_archives |= bool(new.given)
            self._term.commits.stage({VERSIONS + day.day: new})

    def give(self, day: Day) -> None:
        """Note that a run is told of the day's publication."""
        if day.publication:
            own = self._of(day)
            self._put(day, replace(own, given=_joined(own.given, [day.publication.manifest.digest])))

    def note_archived(self, day: Day, digest: bytes, home: str) -> None:
        """Note a run's word that the home has a version. An older one says nothing."""
        if day.publication and day.publication.manifest.digest == digest:
            own = self._of(day)
            asked_s = own.asked_s and self._term.now_s()
            self._put(day, replace(own, archived=digest, home=home, asked_s=asked_s))

    def is_archived(self, day: Day, home: str) -> bool:
        """Return whether that home has all that the day has."""
        own = self._of(day)
        is_noted = day.publication and (day.publication.manifest.digest, home) == (own.archived, own.home)
        return bool(day.off_site or (is_noted and day.published == day.receipts))

    def note_aged(self, day: Day, call: api.NoteAged) -> None:
        if call.off_site == day.off_site and self.aged(day) != "remove":
            self._put(day, replace(self._of(day), aged=(call.off_site, call.done)))

    def aged(self, day: Day) -> api.Aging:
        off_site, done = self._of(day).aged
        return done if off_site == day.off_site else ""

    def note_asked(self, day: Day) -> None:
        """Note that a tap keeps files of the day for the archive."""
        own, now_s = self._of(day), self._term.now_s()
        if day.receipts and now_s >= own.asked_s + ASKED_EVERY_S:
            self._put(day, replace(own, asked_s=now_s))

    def why_kept(self, day: Day) -> str:
        """Return a reason if taps may still need the day: once expired, it confirms none of their files."""
        asked_s = self._of(day).asked_s
        return FOR_TAPS if asked_s and self._term.now_s() < asked_s + KEPT_FOR_TAPS_S else ""

    def wrong(self, day: Day) -> tuple[api.Wrong, ...]:
        return self._of(day).wrong

    def note_deleted(self, day: Day, *, is_wrong: bool) -> None:
        """Note that a day, as it was, has been deleted. Only if it was wrong does that concern an archive."""
        own = self._of(day)
        if is_wrong:
            said_ms = max([int(self._term.now_s() * 1000), *(one.said_ms + 1000 for one in own.wrong)])
            own = _with_wrong(own, day, said_ms)
        elif own.given:
            own = replace(own, wrong=tuple(replace(one, is_replaced=True) for one in own.wrong))
        self._put(day, own)

    def take_back(self, day: Day, source: bytes, *, is_named: bool) -> None:
        """Note that the day has come back as a copy of this manifest, which is then not wrong."""
        own = self._of(day)
        wrong = [one for one in own.wrong if one.digest != source]
        wrong += [api.Wrong(source, 0, is_undone=True)] * bool(is_named or own.wrong)
        self._put(day, _Versions(_joined(own.given, [source]), own.since, tuple(wrong[-KEPT_WRONG:])))


class _Run(Struct, frozen=True, omit_defaults=True):
    at_s: float = 0  # Of the last failure.
    failures: int = 0  # In a row.
    trouble: str = ""
    is_running: bool = False
    was_opened: bool = False


def joined_runs(histories: Sequence[bytes]) -> bytes:
    """Return the places of all histories, each as the first knows it."""
    each = (records.decode(data, dict[str, _Run]) for data in reversed(histories))
    return records.encode({place: run for runs in each for place, run in runs.items()})


class Runs:
    """By place, whether a run is under way, has failed, or has ever found an archive there."""

    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term = term
        self._runs = records.decode(entries[RUNS], dict[str, _Run]) if RUNS in entries else {}

    def note(self, call: api.NoteRun, home: str) -> None:
        old = self._runs.pop(call.place, _Run())
        if trouble := call.trouble if call.ended else UNENDED * old.is_running:
            old = replace(old, at_s=self._term.now_s(), failures=old.failures + 1, trouble=trouble)
        new = _Run() if call.trouble == "" else replace(old, is_running=not call.ended)
        if (new := replace(new, was_opened=old.was_opened or call.was_opened)) != _Run():
            self._runs[call.place] = new
        for place in [place for place in self._runs if place != home][:-KEPT_PLACES]:
            del self._runs[place]
        self._term.commits.stage({RUNS: self._runs})

    def archives(self, home: str) -> list[str]:
        """Return the other places that may have days."""
        return [one for one, run in self._runs.items() if one != home and (run.was_opened or run.is_running)]

    def troubles(self, home: str) -> dict[str, str]:
        """Return the home's until a run succeeds, and another's for a while after two failures in a row."""
        now_s = self._term.now_s()
        return {
            place: run.trouble
            for place, run in self._runs.items()
            if (run.failures if place == home else run.failures > 1 and now_s - run.at_s < SHOWN_S)
        }
