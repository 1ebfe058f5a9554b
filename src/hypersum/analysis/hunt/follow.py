"""Hunts each new snapshot, and reports each finding once, across restarts too.

If a whole hunt is slow, it runs only now and then, in the background, and each snapshot gets a glance.
A finding is recorded only after it is printed, and waits in the outbox until each channel has it. So a crash
in between repeats it, under the same id, and never loses it.
"""

import math
import sqlite3
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from contextlib import ExitStack, closing
from functools import cache, partial
from itertools import count
from pathlib import Path
from typing import Any, NoReturn

import msgspec
from msgspec.structs import replace

from hypersum.analysis.hunt.alerts import Channel
from hypersum.analysis.hunt.episodes import PAUSE_HOURS, is_early
from hypersum.analysis.hunt.findings import first_id_of, numbered
from hypersum.analysis.hunt.outbox import Outbox
from hypersum.analysis.reader.caveats import with_taps
from hypersum.analysis.reader.measured import with_table
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import helpers
from hypersum.client.cluster import Cluster
from hypersum.client.status import read_status
from hypersum.errors import Denied, HypersumError
from hypersum.paths import for_sqlite
from hypersum.periods import HOURS, parse_day
from hypersum.plan.table import may_come
from hypersum.protocol import api
from hypersum.store.folder import Folder
from hypersum.store.source import Source
from hypersum.tap.watch import DENIED_S

TURN_S, LEAST_PAUSE_S = 3.0, 0.5
TABLE_S = 10.0  # That a turn waits for tables. A snapshot without its own is hunted by its links alone.
PATIENCE_S = 5.0  # A whole hunt is waited for so long, unless its day's last was slow.
SLOW_S, REST_TIMES, MAX_REST_S = 2.0, 9, 900.0  # After a slow one, the next waits so many times as long.
EPISODIC = ("scan", "flood", "transfer", "change", "quiet-tap")  # An address may have several in a day.
SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
BEGIN EXCLUSIVE;
CREATE TABLE IF NOT EXISTS findings (id TEXT PRIMARY KEY, unposted BLOB);
CREATE TABLE IF NOT EXISTS hunted (day TEXT PRIMARY KEY, version INTEGER, created_s REAL);
CREATE TABLE IF NOT EXISTS lives (day TEXT PRIMARY KEY, began_s REAL);
CREATE TABLE IF NOT EXISTS hours (first_id TEXT, id TEXT, hour INTEGER, PRIMARY KEY (first_id, id, hour));
COMMIT;
"""

Findings = Sequence[dict[str, Any]]  # As they are to be printed.
Search = Callable[[View, bool], Findings]  # It is told whether only to glance.
Stamp = tuple[str, int, float]  # Names a snapshot.
Edition = tuple[int, bool]  # Of the lists that a hunt went by, and whether its table was still to come.


def _first_hours(finding: dict[str, Any]) -> set[int]:
    """Return the hours of its first day that set it apart from others with its addresses, if any do."""
    if finding.get("kind") not in EPISODIC:
        return set()
    if finding["since"]:
        return set(HOURS[-PAUSE_HOURS:] if is_early(finding["hours"]) else ())
    return set(finding["hours"])


def _match(reported: set[int], hours: set[int]) -> tuple[int, int]:
    return len(hours & reported), -len(hours)


class Follower:
    """With no days in the selection, it follows yesterday, today, and any day that gets new packets."""

    def __init__(
        self,
        source: Source,
        selection: Selection,
        search: Search,
        state: Path,
        *,
        webhook: Channel | None,
        services: Sequence[Channel] = (),
        on_finding: Callable[[dict[str, Any]], None],
        on_note: Callable[[str], None],
        edition: Callable[[], int] = int,
    ) -> None:
        """When `edition` changes, `search` goes by other lists, so the days are hunted again."""
        self._edition, self._editions = (
            edition,
            dict[str, Edition](),
        )  # With which each day's last hunt began.
        self._source, self._selection, self._search, self._state = source, selection, search, state
        self._on_finding, self._on_note = on_finding, on_note
        self._note_once = cache(on_note)
        self._troubles: list[str] = []
        self._denied_s: float | None = -math.inf  # Since when. A token that has never worked gets no time.
        self._running: Future[tuple[Stamp, Edition, Findings]] | None = None  # A whole hunt.
        self._due_s: dict[str, float] = {}  # Of each day that has had one: when its next may begin.
        self._glanced: dict[str, tuple[Stamp, Edition]] = {}
        try:
            state.parent.mkdir(parents=True, exist_ok=True)
            state.touch(0o600)
            self._db = sqlite3.connect(for_sqlite(state), timeout=0, check_same_thread=False)
            self._db.executescript(SCHEMA)
            self._outbox = Outbox(self._db, [*filter(None, [webhook]), *services])
        except sqlite3.Error as error:
            raise HypersumError(f"{state}: {error}: stop the other `hunt --follow`, or use --state") from None
        self._stack = ExitStack()
        self._background = self._stack.enter_context(helpers(1))

    def close(self) -> None:
        self._stack.close()
        self._outbox.close()
        self._db.close()

    def run(self) -> NoReturn:
        with closing(self):
            while True:
                began_s = time.monotonic()
                self.turn(patience_s=0)
                time.sleep(max(began_s + TURN_S - time.monotonic(), LEAST_PAUSE_S))

    def turn(self, patience_s: float | None = None) -> None:
        """Hunt what has changed, and wait so long for the channels. What fails is tried again later."""
        troubles: list[str] = []
        denied_s, self._denied_s = self._denied_s, None

        def tolerating(action: Callable[..., Any], *arguments: object) -> Any:
            try:
                return action(*arguments)
            except Denied as error:
                self._denied_s = time.monotonic() if denied_s is None else denied_s
                if time.monotonic() - self._denied_s >= DENIED_S:
                    raise
                troubles.append(str(error))
            except HypersumError as error:
                troubles.append(str(error))

        try:
            self._outbox.send(retries=True)
            tolerating(self._collect, 0)
            until_s = time.monotonic() + TABLE_S
            for day in tolerating(self._days) or ():
                tolerating(self._hunt, day, until_s)
            troubles += self._outbox.troubles(patience_s)
        except sqlite3.Error as error:
            raise HypersumError(
                f"{self._state}: {error}: findings would repeat, so this has stopped"
            ) from None
        for trouble in dict.fromkeys(troubles):
            if trouble not in self._troubles:
                self._on_note(f"{trouble}; trying again")
        self._troubles = troubles

    def _days(self) -> Sequence[str]:
        if self._selection.days:
            return self._selection.days[::-1]
        versions = {info.day: info.version for info in self._source.days()}
        recent = {parse_day("today"), parse_day("yesterday")}
        if not self._db.execute("PRAGMA user_version").fetchone()[
            0
        ]:  # On a first start, the past isn't news.
            with self._outbox.lock, self._db:
                past = [(day, version) for day, version in versions.items() if day not in recent]
                self._db.executemany("REPLACE INTO hunted VALUES (?, ?, NULL)", past)
                self._db.execute("PRAGMA user_version = 1")
        if isinstance(self._source, Folder):
            self._forget_other_lives(self._source.beginnings())
        hunted = dict(self._db.execute("SELECT day, version FROM hunted"))
        recent |= {day for day, version in versions.items() if hunted.get(day) != version}
        if isinstance(self._source, Cluster):
            recent |= {
                day.day
                for day in read_status(self._source, api.TROUBLES).days
                if day.included > day.published
            }
        return sorted(recent, reverse=True)

    def _forget_other_lives(self, lives: dict[str, float]) -> None:
        """A folder that is built anew numbers its versions from 1 again."""
        known = dict(self._db.execute("SELECT * FROM lives"))
        with self._outbox.lock, self._db:
            for day, began_s in lives.items() - known.items():
                self._db.execute("REPLACE INTO lives VALUES (?, ?)", [day, began_s])
                if day in known:
                    self._db.execute("DELETE FROM hunted WHERE day = ?", [day])

    def _has_snapshot(self, day: str) -> bool:
        if isinstance(self._source, Cluster):
            return self._source.call(api.GetDay(day)).included > 0
        return any(info.day == day for info in self._source.days())

    def _hunt(self, day: str, until_s: float) -> None:
        if not self._has_snapshot(day):
            return
        newest = with_table(self._source, self._source.manifest(day, so_far=True), until_s)
        chosen = replace(self._selection, days=(day,), so_far=True, taps=())
        view = View.open(self._source, chosen, {day: newest})
        manifest, wanted = view.manifests[day], set(self._selection.taps)
        for tap in sorted(wanted - manifest.taps.keys()):
            self._note_once(f"{day} has nothing from the tap {tap!r} so far")
        own = {day: with_taps(manifest, wanted) if wanted else manifest}  # No capture is read for this.
        for caveat in view.with_sums(tuple(wanted), self._source, own).surprises():
            self._note_once(caveat.text)
        stamp = day, manifest.version, manifest.created_s
        hunted = self._db.execute("SELECT * FROM hunted WHERE day = ?", [day]).fetchone()
        edition = self._edition(), may_come(manifest)
        # After a restart it is hunted again too, since glances must learn what is common.
        if stamp == hunted and self._editions.get(day) == edition:
            return
        view = view.of_taps(wanted, expected=wanted) if wanted else view
        if not self._running and time.monotonic() >= self._due_s.get(day, 0):
            self._running = self._background.submit(self._hunt_whole, stamp, edition, view)
            if self._collect(0 if self._due_s.get(day) else PATIENCE_S):
                return
        if self._glanced.get(day) != (stamp, edition):
            self._report(self._search(view, True))
            self._glanced[day] = stamp, edition

    def _hunt_whole(self, stamp: Stamp, edition: Edition, view: View) -> tuple[Stamp, Edition, Findings]:
        began_s = time.monotonic()
        try:
            return stamp, edition, self._search(view, False)
        finally:  # One that keeps failing rests too, or no other day would get its turn.
            took_s = (now_s := time.monotonic()) - began_s
            self._due_s[stamp[0]] = now_s + min(REST_TIMES * took_s, MAX_REST_S) if took_s > SLOW_S else 0

    def _collect(self, patience_s: float) -> bool:
        """Report the whole hunt's findings if it has ended, and say whether it has."""
        if not (running := self._running) or not wait([running], patience_s).done:
            return False
        self._running = None
        stamp, edition, findings = running.result()
        self._report(findings)
        self._editions[stamp[0]] = edition
        with self._outbox.lock, self._db:
            self._db.execute("REPLACE INTO hunted VALUES (?, ?, ?)", stamp)
        return True

    def _report(self, findings: Findings) -> None:
        alike = defaultdict[str, list[set[int]]](list)
        for found in findings:
            alike[first_id_of(found["id"])].append(_first_hours(found))
        for found in findings:
            if name := self._new_id(found, alike[first_id_of(found["id"])]):
                self._on_finding(finding := found | {"id": name})
                with self._outbox.lock, self._db:
                    self._outbox.put(msgspec.json.encode(finding))
                    self._db.execute("INSERT INTO findings VALUES (?, NULL)", [name])
                    hours = [(first_id_of(name), name, hour) for hour in _first_hours(finding)]
                    self._db.executemany("INSERT INTO hours VALUES (?, ?, ?)", hours)
                self._outbox.send()

    def _new_id(self, finding: dict[str, Any], rivals: list[set[int]]) -> str | None:
        """Return the id to report it under, unless it has been reported.

        Incidents are numbered in order of time, which a late file can change. So their hours tell them apart.
        A report stands only for the best match among `rivals`, the hours of this hunt's findings of that id.
        """

        def is_taken(name: str) -> bool:
            return bool(self._db.execute("SELECT 1 FROM findings WHERE id = ?", [name]).fetchone())

        own: str = finding["id"]
        told = self._db.execute(
            "SELECT id, hour FROM hours WHERE first_id = ?", [first_id_of(own)]
        ).fetchall()
        hours = _first_hours(finding)
        for name in dict(told):
            then = {hour for other, hour in told if other == name}
            if hours & then and hours == max(rivals, key=partial(_match, then)):
                return None
        if not is_taken(own):
            return own
        if not hours or finding["since"] or own not in dict(told):  # An earlier release kept no hours.
            return None
        return next(name for n in count(2) if not is_taken(name := numbered(first_id_of(own), n)))
