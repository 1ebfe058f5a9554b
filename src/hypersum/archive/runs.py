"""What a run that copies days has in common with one that takes them back."""

import traceback
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress

from msgspec import Struct

from hypersum.archive.entries import Entry
from hypersum.archive.lives import own_lives
from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import Archive
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.periods import parse_day
from hypersum.protocol import api

BLOBS_AT_ONCE, DAYS_AT_ONCE = 16, 4


class NoSuchDay(NotFound):
    """The run was asked for no day that there is, which says nothing of the archive."""


class Outcome(Struct):
    """What was done with one day."""

    day: str
    version: int = 0
    copied_bytes: int = 0
    checked_bytes: int = 0  # Of what the archive had already.
    expired: bool = False  # The cluster has let it go.
    stays: str = ""  # Why the cluster keeps it, though it is older than `keep_days`.
    error: str = ""
    elsewhere: bool = False  # It has expired into another archive, and this one has nothing of it.
    took_caveats: bool = False  # The cluster had the day, but had forgotten a withdrawal or a doubt.
    set_aside: list[str] = []  # The archive's lives that the operator had deleted as wrong.
    undecided: str = ""  # Why the archive's readers are refused the day.
    outdated: str = ""  # Set if the cluster serves a version that the archive has set aside.
    passed_over: str = ""  # Or one in whose place the archive's readers get other files.
    taps_wait: str = ""  # Set if taps keep its files for a home archive, and there is none.
    aged_out: bool = False  # It has expired, and is older than the archive keeps objects.
    thinned: bool = False  # This run has taken its hours and minutes out of the archive.
    removed: bool = False  # This run has deleted it from the archive.

    @property
    def warning(self) -> str:
        """What the operator must settle, though the day didn't fail."""
        return self.undecided or self.outdated or self.passed_over or self.taps_wait


def parse_range(days: str) -> tuple[str, str]:
    """Return the first and the last day of `DAY`, `DAY..DAY` or `all`."""
    first, dots, last = days.partition("..")
    return ("0", "A") if days == "all" else (parse_day(first), parse_day(last if dots else first))


def for_each_day(days: Iterable[str], work: Callable[[Outcome, Executor], None]) -> Iterator[Outcome]:
    """Yield each day's outcome in turn. One that fails holds up no other, unless the archive itself fails."""

    def attempt(day: str) -> Outcome:
        try:
            work(outcome := Outcome(day), blobs)
        except ArchiveFailure:
            raise
        except HypersumError as error:
            outcome.error = str(error)
        except Exception as error:  # A fault of this program, which would stop each run at the same day.
            outcome.error = f"{error!r}, in {traceback.extract_tb(error.__traceback__)[-1].name}"
        return outcome

    blobs, pool = ThreadPoolExecutor(BLOBS_AT_ONCE), ThreadPoolExecutor(DAYS_AT_ONCE)
    try:
        yield from pool.map(attempt, days)
    finally:
        for one in pool, blobs:
            one.shutdown(wait=False, cancel_futures=True)


def with_archived_caveats(archive: Archive, day: api.HeldDay, entries: list[Entry]) -> api.Version:
    """Return a day's version with what its life's entries say, even if the site has gone back since."""
    assert day.version
    version, digest = day.version, Entry.of(day.version).digest
    lives = own_lives(archive, version.life, entries)
    newest = {entry.life: entry for entry in entries if entry.life in lives}
    for entry in (entry for entry in newest.values() if entry.digest != digest):
        with suppress(Corrupt, NotFound):
            version = version.after(archive.version(entry), entry.written_ms, day.marks)
    return version
