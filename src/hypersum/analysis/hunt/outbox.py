"""Keeps a follower's findings until each channel has taken them.

Each channel has a thread, so one that is slow or down holds up neither the hunt nor another channel.
"""

import sqlite3
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, wait
from contextlib import ExitStack

from hypersum.analysis.hunt.alerts import WEBHOOK, Channel, Disliked, Undelivered
from hypersum.analysis.shared.threads import cancel_check, helpers

# Releases before 0.11.0 kept the webhook's findings in another table.
SCHEMA = f"""
BEGIN;
CREATE TABLE IF NOT EXISTS unsent (turn INTEGER PRIMARY KEY AUTOINCREMENT, channel TEXT, finding BLOB);
INSERT INTO unsent SELECT NULL, '{WEBHOOK}', unposted FROM findings WHERE unposted NOTNULL ORDER BY rowid;
UPDATE findings SET unposted = NULL WHERE unposted NOTNULL;
COMMIT;
"""


class Outbox:
    def __init__(self, db: sqlite3.Connection, channels: Sequence[Channel]) -> None:
        self._db, self._channels, self._stack = db, channels, ExitStack()
        db.executescript(SCHEMA)
        self.lock = threading.Lock()  # Whoever holds it has the database's transaction to themselves.
        self._couriers = self._stack.enter_context(helpers(len(channels) or 1))
        self._running = dict[str, Future[None]]()
        self._failures = dict[str, tuple[str, float]]()  # Of each channel's last try, with its time.

    def close(self) -> None:
        self._stack.close()

    def put(self, finding: bytes) -> None:
        """The caller holds the lock, and commits."""
        rows = [(channel.key, finding) for channel in self._channels]
        self._db.executemany("INSERT INTO unsent VALUES (NULL, ?, ?)", rows)

    def send(self, *, retries: bool = False) -> None:
        """Begin to deliver what is waiting. A channel that has failed gets it only with `retries`."""
        for channel in self._channels:
            if (last := self._running.get(channel.key)) and not last.done():
                continue
            if last:
                last.result()
            failure = self._failures.get(channel.key)
            if not failure or (retries and time.monotonic() >= failure[1] + channel.retry_s):
                self._running[channel.key] = self._couriers.submit(self._deliver, channel)

    def troubles(self, patience_s: float | None) -> list[str]:
        """Wait for the deliveries, and say why channels are failing."""
        wait(self._running.values(), patience_s)
        self.send()  # A finding may have come just as a delivery ended.
        wait(self._running.values(), patience_s)
        return [text for text, _ in [*self._failures.values()]]

    def _deliver(self, channel: Channel) -> None:
        """Findings that come meanwhile go too. One that it dislikes is offered again the next time."""
        require_follower, after, failure = cancel_check(), 0, None
        while row := self._next(channel, after):
            require_follower()
            after, finding = row
            try:
                channel.send(finding)
            except Undelivered as error:
                failure = str(error), time.monotonic()
                if not isinstance(error, Disliked):
                    break
            else:
                with self.lock, self._db:
                    self._db.execute("DELETE FROM unsent WHERE turn = ?", [after])
        if failure:
            self._failures[channel.key] = failure
        else:
            self._failures.pop(channel.key, None)

    def _next(self, channel: Channel, after: int) -> tuple[int, bytes] | None:
        query = "SELECT turn, finding FROM unsent WHERE channel = ? AND turn > ? ORDER BY turn LIMIT 1"
        with self.lock:
            return next(iter(self._db.execute(query, [channel.key, after]).fetchall()), None)
