"""Everything that clients do during a run, and the operator who publishes and retires the days."""

import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta

from hypersum.client.cluster import Cluster
from tests.faults.bundles import Bundler
from tests.faults.history import Failed
from tests.faults.live import Live
from tests.faults.readers import Reader
from tests.faults.relays import Bulk, Relay
from tests.faults.steward import Steward
from tests.faults.taps import Calendar, Tap
from tests.faults.wire import Wire

SETTLE_S = 180  # For anything owed once no fault is in force. It usually takes a few seconds.
OPEN_DAYS = 3  # Today, and the two that late files go to.
KEPT_DAYS = 2  # Closed days that stay readable. So does the run's first, to the end.


@dataclass(frozen=True)
class Shape:
    taps: int = 40
    readers: int = 3
    files_per_s: float = 5
    reads_per_s: float = 5
    day_s: float = 12
    spread: int = 5000  # About how many distinct cells of each kind a day has.
    deletes: bool = True
    large_files: bool = True
    live: bool = True
    relay_s: float = 6  # Between the steps of each of three relays.
    bulk_s: float = 15  # Between files of whole stripes.
    bundle_s: float = 10  # Between bundles of tiny files.
    bundle_streams: int = 5  # The most in a bundle. Each is one file or two.
    watched: bool = False  # Whether a `Steward` and a `Keeper` are at work.


class GaveUp(Exception):
    pass


class Load:
    def __init__(self, client_file, record, scratch, seed, shape, publish_after_s=0):
        self.record, self.scratch, self.seed, self.shape, self.spread = (
            record,
            scratch,
            seed,
            shape,
            shape.spread,
        )
        self.wire, self.client = Wire(client_file, seed), Cluster(client_file)
        self.acknowledged, self.deleted, self.closed = set(), set(), []
        self.publish_after_s, self.inherited = publish_after_s, set()  # Days that an earlier release took.
        self.offered = {}  # Every capture, if no day is deleted, so that all can be sent again.
        self.publishing = threading.Event()  # Set just before each request to publish.
        self.published_s = self.acknowledged_s = 0  # When the newest that succeeded was asked for.
        self.stopping = threading.Event()
        self._deadline = time.monotonic() + SETTLE_S
        self._threads, self._rng = [], random.Random(f"{seed} publications")
        self._pauses = random.Random(f"{seed} pauses")  # The faults decide who draws them.
        scratch.mkdir()
        self.calendar = Calendar(self._first_day())
        self.first = self.calendar.day()
        self.taps = [Tap(f"tap{number:02}", self) for number in range(shape.taps)]
        self.relays = [Relay(f"relay{number}", self) for number in range(3)]
        self.reader = Reader("operator", self)
        self.steward = Steward("steward", self)

    def _first_day(self):
        """Start after the days of any earlier run, and learn every node's address."""
        status = self.insist(lambda: self.wire.call("get-status"))
        self.wire.addresses = [member["address"] for member in status["roster"]["members"]]
        today = datetime.now(UTC).date()
        used = [date.fromisoformat(day["day"]) for day in status["days"]]
        return max(
            [today - timedelta(3000), *(day for day in used if day < today - timedelta(500))]
        ) + timedelta(9)

    def insist(self, attempt):
        """Repeat an attempt until it works. There is a deadline only before and after the faults."""
        cause = None
        while not cause or time.monotonic() <= self._deadline:
            try:
                result = attempt()
            except Failed as error:
                cause = error
                time.sleep(self._pauses.uniform(0.2, 1))
            else:
                if not cause or time.monotonic() <= self._deadline:
                    return result
        raise GaveUp(str(cause)) from cause

    def expect(self, promise, met, text):
        self.record.note("expect", promise=promise, met=bool(met), text=text)
        return met

    def list_taps(self):
        for tap in self.taps:
            self.insist(lambda tap=tap: self.wire.call("set-tap", tap=tap.name, listed=True))
        self.record.note("listed", taps=[tap.name for tap in self.taps])

    def start(self):
        self._deadline = float("inf")
        shape = self.shape
        for tap in self.taps:
            self._repeat(tap.step, shape.taps / shape.files_per_s)
        for relay in self.relays:
            self._repeat(relay.step, shape.relay_s)
        self._repeat(Bundler("relay1", self).step, shape.bundle_s)
        if shape.large_files:
            self._repeat(Bulk("relay0", self).step, shape.bulk_s)
        if shape.deletes and shape.live:
            self._repeat(Live("live", self).step, 1)
        if shape.watched:
            self._repeat(self.steward.step, 1)
            self._repeat(self.steward.watch, 1)
        for number in range(shape.readers):
            self._repeat(Reader(number, self).step, shape.readers / shape.reads_per_s)
        self._repeat(self._publish_something, 1.5)
        self._repeat(self._end_day, shape.day_s)

    @contextmanager
    def noting_crashes(self, step):
        try:
            yield
        except GaveUp as error:
            self.expect("service", False, f"{step.__name__} still failed after the faults: {error}")
        except Exception:
            self.expect("harness", False, traceback.format_exc())

    def _repeat(self, step, mean_gap_s):
        rng = random.Random(f"{self.seed} gaps {len(self._threads)}")

        def loop():
            while not self.stopping.wait(mean_gap_s * rng.uniform(0.2, 1.8)):
                with self.noting_crashes(step), suppress(Failed):
                    step()

        self._threads.append(thread := threading.Thread(target=loop, daemon=True))
        thread.start()

    def publish(self, day, kind="publish", timeout_s=10, route=None):
        """Ask once, then only watch: the request must outlive its coordinator."""
        self.publishing.set()
        with self.record.request(kind, day=day) as event:
            goal, give_up_s = self.wire.call(route or kind, day=day), time.monotonic() + timeout_s
            cause = "no status"
            while "reply" not in event:
                try:
                    status = self.wire.call("get-day", day=day, goal=goal)
                    cause = status["waiting_for"] or str(status)
                    if status["published"] >= goal["cutoff"] and status["version"] >= goal["version"]:
                        event["reply"] = status
                        break
                except Failed:
                    time.sleep(0.2)
                if time.monotonic() > give_up_s:
                    raise Failed(f"{day} isn't published after {timeout_s} s: {cause}")
        if not route:  # The tap of a live file can't vouch for the others' service.
            self.published_s = max(self.published_s, event["start"])

    def _publish_something(self):
        """Even days are left to their taps' sign-offs."""
        day = self.calendar.day(self._rng.choice((0, 0, -1, -2)))
        with self.calendar.using([day]) as is_open:
            odd = date.fromisoformat(day).toordinal() % 2
            if is_open and day in self.acknowledged and (odd or self.reader.status(day)["version"]):
                self.publish(day, self._rng.choices(("publish", "rebuild"), (12, 1))[0])
                self.reader.manifest(day)

    def _end_day(self):
        self.calendar.advance()
        if (day := self.calendar.day(-OPEN_DAYS)) >= self.first:
            self.close(day)
        while self.shape.deletes and len(self.closed) > 1 + KEPT_DAYS:
            self.delete(self.closed.pop(1))

    def close(self, day):
        """Read a finished day back whole. If it was signed off or published, nobody has to ask again."""
        self.calendar.close(day)

        def publishes_itself():
            status = self.reader.status(day)
            due = status["version"] or not status["unsigned_taps"]
            if due and status["published"] < status["receipts"]:
                raise Failed(f"{day} should have been published unasked: {status}")

        if self.insist(lambda: self.reader.receipts(day)):
            self.insist(publishes_itself)
            self.insist(lambda: self.read_back(day))
            self.closed.append(day)

    def read_back(self, day):
        self.publish(day)
        self.reader.everything(day)

    def delete(self, day, early=False):
        def attempt():
            with self.record.request("delete", day=day, early=early, captures_only=False) as event:
                try:
                    event["reply"] = self.wire.call("delete", day=day, unarchived=True)
                except Failed as error:
                    if error.status != 404 or early:
                        raise
                    event["reply"] = None  # An earlier attempt worked.

        if early:
            return attempt()
        self.insist(lambda: self.read_back(day))
        self.deleted.add(day)
        self.insist(attempt)
        with suppress(Failed):
            self.reader.manifest(day)

    def send_all_again(self):
        taps = {tap.name: tap for tap in (*self.taps, *self.relays)}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda capture: taps[capture.tap].insist(capture), list(self.offered.values())))

    def stop(self):
        """Let every client finish what it began."""
        self.stopping.set()
        self._deadline = time.monotonic() + SETTLE_S
        for thread in self._threads:
            thread.join(max(0, self._deadline + 60 - time.monotonic()))
        # The checker needs every receipt's number, even if the run ends here.
        for day in sorted((self.calendar.open | self.acknowledged) - self.deleted):
            with suppress(Failed):
                self.reader.receipts(day)
        self.expect("service", not any(thread.is_alive() for thread in self._threads), "a client hangs")

    def read_all_back(self):
        self._deadline = time.monotonic() + SETTLE_S
        for day in list(self.closed):
            self.insist(lambda day=day: self.read_back(day))
        for day in sorted(self.calendar.open):
            self.close(day)

    def unsettled(self, owed):
        """Say what the cluster still has to do, by its own account.

        `owed` remembers the receipts that each day was due to publish when it was first asked.
        """
        try:
            status = self.wire.call("get-status")
        except Failed as error:
            return str(error)
        for day in status["days"]:
            due = day["version"] or day["requested"]
            if (
                day["published"] < owed.setdefault(day["day"], day["receipts"] if due else 0)
                and day["receipts"]
            ):
                return f"its publication is overdue: {day}"
        away = [m["id"] for m in status["roster"]["members"] if m["state"] != "in"] + status["roster"]["down"]
        short = [u for u in status["usage"] if u["missing_copies"] or u["lost"] or not u["audited"]]
        if alarms := [day for day in status["days"] if day["alarm"]]:
            return f"a count didn't add up: {alarms}"
        return status["halted"] or (f"nodes away: {away}" if away else f"{short}"[:1500] if short else "")


def wait_until_clear(problem, limit_s=SETTLE_S):
    """Return nothing if `problem` does so within the limit, or else what was wrong."""
    give_up_s = time.monotonic() + limit_s
    while (text := problem()) and time.monotonic() < give_up_s:
        time.sleep(0.3)
    late_s = time.monotonic() - give_up_s
    return text or (
        f"it was seen to be clear only {late_s:.1f} s after its {limit_s} s" if late_s > 0 else text
    )
