"""What the catalog remembers for archives: the versions that were replaced, and runs that failed."""

from collections.abc import Iterable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from hypersum.control.state.term import Term
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol import api

PREFIX = "archive-"
HOME, VERSIONS, RUNS = f"{PREFIX}home", f"{PREFIX}versions/", f"{PREFIX}runs"
KEPT_VERSIONS = 64  # Of a day. An archive that ends with an older one needs `archive --choose`.
KEPT_PLACES = 16
SHOWN_S = 26 * 3600  # So that a daily job's failure is always shown, and a mistyped address isn't for long.
UNENDED = "it was killed, or was still running when the next began"


class _Versions(Struct, frozen=True, omit_defaults=True):
    """A day's versions that an archive may have, by the digests of their manifests, oldest first."""

    given: tuple[bytes, ...] = ()  # Runs have been told of them, or the day has come back from them.
    since: int = 0  # The `Day.last_deletion` that those have followed.
    discarded: tuple[bytes, ...] = ()  # The operator has deleted them while they were whole.
    is_vouched: bool = False  # Since that deletion, the operator has published the day or chosen its life.
    replaced: tuple[bytes, ...] = ()  # They were discarded, and their replacement has left the cluster too.


def _joined(*groups: Iterable[bytes]) -> tuple[bytes, ...]:
    return tuple(dict.fromkeys(digest for group in groups for digest in group))[-KEPT_VERSIONS:]


class Versions:
    """Knows exactly which archived matrices a deletion meant, whatever an archive calls their lives."""

    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term = term
        own = {key.removeprefix(VERSIONS): data for key, data in entries.items() if key.startswith(VERSIONS)}
        self._days = {day: records.decode(data, _Versions) for day, data in own.items()}

    def _of(self, day: Day) -> _Versions:
        own = self._days.get(day.day, _Versions())
        if own.since == day.last_deletion:
            return own
        return replace(own, given=(), since=day.last_deletion, is_vouched=False)

    def _put(self, day: Day, new: _Versions) -> None:
        if new != self._of(day):
            self._days[day.day] = new
            self._term.commits.stage({VERSIONS + day.day: new})

    def give(self, day: Day) -> None:
        """Note that a run is told of the day's publication."""
        if day.publication:
            own = self._of(day)
            self._put(day, replace(own, given=_joined(own.given, [day.publication.manifest.digest])))

    def discard(self, day: Day) -> None:
        """Note the operator's word that none of the day's versions so far is to outlast a replacement."""
        own, kept = self._of(day), (one.manifest.digest for one in day.snapshots if one.version)
        discarded = _joined(own.discarded, day.mended, kept, own.given)
        replaced = self.replaced_by(day) if own.given else own.replaced  # Else no archive has it.
        self._put(day, replace(own, discarded=discarded, replaced=replaced))

    def vouch(self, day: Day) -> None:
        """Note the operator's word that the day as it is now is whole."""
        if (own := self._of(day)).discarded:
            self._put(day, replace(own, is_vouched=True))

    def take_back(self, day: Day, source: bytes, *, is_chosen: bool) -> None:
        """Taking a deleted day back undoes its deletion, unless the operator has chosen that life instead."""
        own = self._of(day)
        discarded = tuple(one for one in own.discarded if one != source and is_chosen)
        replaced = tuple(one for one in own.replaced if one != source)
        self._put(day, _Versions(_joined(own.given, [source]), own.since, discarded, is_chosen, replaced))

    def replaced_by(self, day: Day) -> tuple[bytes, ...]:
        """Return those that were discarded, once the operator or all the listed taps have called it whole.

        A late file that merely fell due is no replacement for a day that was deleted to make room.
        """
        own, listed = self._of(day), self._term.state.listed_taps
        is_whole = own.discarded and (
            own.is_vouched or (listed and day.expected_taps(listed) <= {*day.signed_off})
        )
        return _joined(own.replaced, own.discarded) if is_whole and day.publication else own.replaced

    def expire(self, day: Day) -> None:
        """An expired day forgets how it was published, so that is settled now."""
        self._put(day, replace(self._of(day), discarded=(), replaced=self.replaced_by(day)))


class _Run(Struct, frozen=True, omit_defaults=True):
    at_s: float = 0  # Of the last failure.
    failures: int = 0  # In a row.
    trouble: str = ""
    is_running: bool = False


class Runs:
    """By place, the runs that are under way or have failed."""

    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term = term
        self._runs = records.decode(entries[RUNS], dict[str, _Run]) if RUNS in entries else {}

    def note(self, call: api.NoteRun, home: str) -> None:
        old = self._runs.pop(call.place, _Run())
        if trouble := call.trouble if call.ended else UNENDED * old.is_running:
            old = replace(old, at_s=self._term.now_s(), failures=old.failures + 1, trouble=trouble)
        if call.trouble != "":
            self._runs[call.place] = replace(old, is_running=not call.ended)
        for place in [place for place in self._runs if place != home][:-KEPT_PLACES]:
            del self._runs[place]
        self._term.commits.stage({RUNS: self._runs})

    def troubles(self, home: str) -> dict[str, str]:
        """Return the home's until a run succeeds, and another's for a while after two failures in a row."""
        now_s = self._term.now_s()
        return {
            place: run.trouble
            for place, run in self._runs.items()
            if (run.failures if place == home else run.failures > 1 and now_s - run.at_s < SHOWN_S)
        }
