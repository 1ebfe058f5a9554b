"""The senders: new files, re-sends, growing files, late files, bad files and sign-offs."""

import hashlib
import io
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import date, timedelta

import msgspec

from hypersum.capture.pieces import count_piece
from tests.faults import captures
from tests.faults.history import Failed
from tests.faults.wire import as_failure

HOURS = (0, 9, 10, 23)  # Few, so that each has several tiles.
STRAY_DAYS = 7000  # How far back a wrong clock is.
UPLOAD_S = 40
SHARED_START = 100


def named(files, truth):
    """Give each file the receipt id that it must get, in whatever form and pieces it is sent.

    That id is all that the product's code supplies. The judge checks that ids and packets pair off.
    """
    for index, file in enumerate(files):
        census = count_piece(io.BytesIO(file.data), None, last=True, on_leaf=id, sample_stride=2**20)
        files[index], truth[index]["id"] = replace(file, id=census.identity.hex()), census.identity.hex()
    return files, truth


class Calendar:
    """The days under way. A day is closed, and its users waited for, before it is deleted."""

    def __init__(self, first: date):
        self.today = first
        self.open = {str(first), str(first + timedelta(1))}
        self._users = []
        self._changed = threading.Condition()

    def day(self, offset=0):
        return str(self.today + timedelta(offset))

    def advance(self):
        self.open.add(self.day(2))
        self.today += timedelta(1)

    @contextmanager
    def using(self, days):
        """Yield whether all the days are open. If so they stay open."""
        with self._changed:
            held = list(days) if self.open.issuperset(days) else []
            self._users += held
        try:
            yield bool(held)
        finally:
            with self._changed:
                for day in held:
                    self._users.remove(day)
                self._changed.notify_all()

    def close(self, day):
        with self._changed:
            self.open.discard(day)
            self._changed.wait_for(lambda: day not in self._users)


class Tap:
    WAYS = (30, 9, 1)  # The weights of a plain PUT, the Python client and the command.

    def __init__(self, name, load):
        self.name, self.load, self.record = name, load, load.record
        self.rng = random.Random(f"{load.seed} {name}")
        self.sent = []
        self.unsigned = load.calendar.today

    def step(self):
        while self.unsigned < self.load.calendar.today:
            self.sign_off(str(self.unsigned))
            self.unsigned += timedelta(1)
        steps = {
            self.new: 45,
            self.resend: 15,
            self.relayed: 2,
            self.grow: 12,
            self.late: 6,
            self.midnight: 5,
            self.twins: 3,
            self.spoiled: 5,
            self.abandon: 3,
            self.large: 2 * self.load.shape.large_files,
        }
        self.rng.choices(list(steps), list(steps.values()))[0]()

    def sign_off(self, day):
        # On odd days one tap stays silent, and the operator has to ask for the publication.
        if self is self.load.taps[0] and date.fromisoformat(day).toordinal() % 2:
            return

        def attempt():
            with self.record.request("sign-off", tap=self.name, day=day) as event:
                event["reply"] = self.load.wire.call("sign-off", tap=self.name, day=day)

        with self.load.calendar.using([day]) as is_open:
            if is_open:
                self.load.insist(attempt)

    def runs(self, day, *, start_s=None, runs=None, repeat=8):
        if start_s is None:
            start_s = self.rng.choice(HOURS) * 3600 + self.rng.choice((0, 1500))
        first = (date.fromisoformat(day) - date(1970, 1, 1)).days * 86400 + start_s
        count = runs or self.rng.randint(20, 300)
        return captures.draw_runs(self.rng, first, 1800, runs=count, repeat=repeat, spread=self.load.spread)

    def write(self, *segments, family=None, **style):
        files, truth = named(*captures.write_stream(self.rng, self.name, segments, **style))
        self.record.note("stream", tap=self.name, family=family or files[-1].id, segments=truth)
        return files

    def new(self, offset=0, **shape):
        self.deliver(*self.write(self.runs(self.load.calendar.day(offset), **shape)))

    def late(self):
        self.new(self.rng.choice((-1, -1, -2)))

    def midnight(self):
        self.new(start_s=86400 - 900)

    def large(self):
        """Several windows, one of which crosses an hour."""
        self.new(start_s=10 * 3600 - 900, runs=250, repeat=2000)

    def stray(self):
        self.load.calendar.open.add(day := self.load.calendar.day(-STRAY_DAYS))
        self.deliver(*self.write(self.runs(day)))
        return day

    def resend(self):
        self.sent = [capture for capture in self.sent if self.load.calendar.open.issuperset(capture.days)]
        if self.sent:
            self.deliver(self.rng.choice(self.sent))

    def relayed(self):
        """An acknowledged file is sent again by another tap."""
        (capture,) = self.write(self.runs(self.load.calendar.day()))
        self.deliver(capture)
        with self.load.calendar.using(capture.days) as is_open:
            if is_open:
                self.rng.choice(self.load.taps).insist(capture)

    def grow(self):
        """Send a file at two or three lengths: in any order, or all at once."""
        day, start_s = self.load.calendar.day(), self.rng.choice((9 * 3600, 9 * 3600, 86400 - 2700))
        repeat = self.rng.choice([8] * 9 + [1000] * self.load.shape.large_files)
        count = self.rng.randint(2, 3)
        files = self.write(*(self.runs(day, start_s=start_s + 1800 * n, repeat=repeat) for n in range(count)))
        files.append(self.rng.choice(files))
        self.rng.shuffle(files)
        with ThreadPoolExecutor(self.rng.choice((1, len(files)))) as pool:
            list(pool.map(self.deliver, files))

    def twins(self):
        """Two captures that start alike. A beginning of 100 packets or more is added once.

        A part of the first races with it, and one of those two is turned away.
        """
        day = self.load.calendar.day()
        start, *ends = (self.runs(day, start_s=9 * 3600) for _ in range(3))
        first, second = self.branches(start, ends)
        [part] = self.write(ends[0][3:-3], family=first.id)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(self.deliver, (first, part)))
        self.deliver(second)

    def branches(self, start, ends, **style):
        shared, files = sum(run[3] for run in start) >= SHARED_START, []
        for end in ends:
            segments = (start, end) if shared else (start + end,)
            files.append(self.write(*segments, family=files and files[0].id, cuts=False, **style)[-1])
        return files

    def spoiled(self):
        self.abandon(self.rng.choice(("corrupt", "cut")))

    def abandon(self, spoiled=None):
        """Try a file once. Unless it is acknowledged, a sound one may count or not."""
        (capture,) = self.write(self.runs(self.load.calendar.day()))
        with self.load.calendar.using(capture.days) as is_open, suppress(Failed):
            if is_open:
                self.attempt(capture, spoiled)

    def deliver(self, capture):
        with self.load.calendar.using(capture.days) as is_open:
            if is_open:
                if capture not in self.sent:
                    self.sent.append(capture)
                self.insist(capture)

    def insist(self, capture):
        """Send a file until it is acknowledged or refused."""

        def attempt():
            try:
                self.attempt(capture)
            except Failed as error:
                if error.status != 422:
                    raise

        self.load.insist(attempt)

    def encode(self, capture):
        forms = list(captures.WRAPPERS) if len(capture.data) < 1 << 20 else ["", ".gz", ".zst", ".lz4"]
        return (form := self.rng.choice(forms)), captures.WRAPPERS[form](capture.data)

    def attempt(self, capture, spoiled=None):
        form, data = ("", capture.data) if spoiled else self.encode(capture)
        data = captures.spoil(capture) if spoiled == "corrupt" else data
        name = f"{self.rng.choice(('trace', 'trace', capture.id[:6]))}.pcap{form}"
        way = self.put if spoiled else self.rng.choices((self.put, self.client, self.command), self.WAYS)[0]
        with self.sending(capture, name, data, way.__name__, spoiled) as event:
            event["reply"] = self.put(name, data, cut=True) if spoiled == "cut" else way(name, data)

    @contextmanager
    def sending(self, capture, name, data, way, spoiled=None):
        if not spoiled and not self.load.shape.deletes:
            self.load.offered[capture.id] = capture
        fields = {"id": capture.id, "tap": self.name, "name": name, "spoiled": spoiled, "way": way}
        fields["bytes"] = len(data)
        with self.record.request("send", sha1=hashlib.sha1(data).hexdigest(), **fields) as event:
            yield event
        self.load.acknowledged.update(capture.days)
        self.load.acknowledged_s = max(self.load.acknowledged_s, event["start"])

    def put(self, name, data, cut=False):
        """Upload as curl would. Some uploads trickle, so that faults land inside them."""
        gap_s = self.rng.choice((0, 0, 0.02, 0.1))

        def pieces():
            step = -(-len(data) // 8)
            for index, offset in enumerate(range(0, len(data), step)):
                if cut and index == 5:
                    raise ConnectionAbortedError("cut on purpose")
                yield data[offset : offset + step]
                time.sleep(gap_s)

        wire = self.load.wire
        address = wire.call("reserve") if self.rng.random() < 0.7 else None
        path, size = f"/v1/captures/{self.name}/{name}", self.rng.choice((len(data), None))
        return json.loads(wire.request("PUT", path, pieces(), address=address, size=size, timeout_s=UPLOAD_S))

    def client(self, name, data):
        with as_failure():
            return msgspec.to_builtins(self.load.client.upload(self.name, name, data, timeout_s=UPLOAD_S))

    def command(self, name, data):
        path = self.load.scratch / f"{self.name}-{threading.get_ident()}" / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)
        try:
            return json.loads(self.load.wire.command("send", path, "--tap", self.name, "--json"))
        finally:
            path.unlink()
