"""Days that lose a capture, beside the usual load. An operator salvages or gives them up, under ambush.

Their receipts are renumbered and deleted, so their requests have kinds of their own, for `judge_losses`.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import date, timedelta

import msgspec

from hypersum.plan.stored import Stripe
from tests.faults import captures
from tests.faults.episodes import Episodes, Unrecovered
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear
from tests.faults.taps import named

FIRST_DAY = date(2001, 1, 1)
SENT_FIRST = 4  # Two more files come during the ambush.
CALL_S = 0.02  # About how long one takes.
AMBUSHES = {"kill": 4, "pause": 3, "partition": 1, "kill_in_call": 1, "return": 3, "resend": 3, "new": 2}


class LostDays(Episodes):
    def lost_day(self):
        day = _Day(self, str(FIRST_DAY + timedelta(self.count)))
        day.lose_a_capture()
        for call in self.rng.choice((["salvage"], ["give-up"], ["salvage", "give-up"], ["salvage"] * 2)):
            day.operate(call)
        day.mend()


class _Day:
    def __init__(self, episodes, name):
        self.episodes, self.name, self.rng = episodes, name, episodes.rng
        self.load, self.record, self.wire = episodes.load, episodes.record, episodes.load.wire
        self.holder, self.bring_back = self.rng.choice(episodes.workers), lambda: None
        self.files, cells = [], []
        for number in range(SENT_FIRST + 2):
            runs = self.load.taps[0].runs(name)
            runs.append((*runs[0][:2], (f"172.16.0.{number}", captures.SERVER), 1))  # Only this file has it.
            (file,), (truth,) = named(*captures.write_stream(self.rng, "unlisted", [runs]))
            self.files.append(file)
            cells.append(list(truth["cells"].values()))
        self.lost = self.rng.randrange(SENT_FIRST)
        self.record.note("lost-day", day=name, cells=cells, lost=self.lost, ids=[f.id for f in self.files])

    def send(self, number, address=None):
        def attempt():
            with self.record.request("lost-send", day=self.name, file=number) as event:
                path, data = f"/v1/captures/unlisted/{number}", self.files[number].data
                event["reply"] = json.loads(self.wire.request("PUT", path, data, address=address))

        self.load.insist(attempt)

    def call(self, kind, route, **fields):
        with self.record.request(kind, day=self.name) as event:
            event["reply"] = self.wire.call(route, day=self.name, **fields)
        return event["reply"]

    def read(self, so_far):
        with self.record.request("lost-read", day=self.name, so_far=so_far) as event:
            words = ["--format", "csv", "--out", "-", *["--so-far"] * so_far]
            event["reply"] = self.record.keep(self.wire.command("export", self.name, *words))

    def lose_a_capture(self):
        """Its only copy is left on a machine that is off."""
        for number in range(SENT_FIRST):
            self.send(number, self.holder.address if number == self.lost else None)
        time.sleep(self.rng.choice((0, 5)))  # So that a snapshot may include it.
        receipts = self.load.insist(lambda: self.wire.call("list-receipts", day=self.name))
        (stripe,) = next(r for r in receipts if r["name"] == str(self.lost))["stored"]["stripes"]
        blob = msgspec.convert(stripe, Stripe).shard(0)
        holders = [
            machine for machine in (self.holder, *self.episodes.machines[::-1]) if blob in machine.blobs()
        ]
        self.holder, upload = holders[0], blob[: blob.index(".")]
        self.bring_back = self.episodes.inject("kill", [self.holder])

        def unreported():
            for machine in set(self.episodes.machines) - {self.holder}:
                for name in machine.blobs():
                    if name.startswith(upload) or (name.startswith(self.name) and ".tile" in name):
                        (machine.disk / "blobs" / name).unlink(missing_ok=True)
            with suppress(Failed):
                if self.files[self.lost].id in str(self.wire.call("get-status")["usage"]):
                    return ""
            return f"the lost capture of {self.name} isn't reported"

        if text := wait_until_clear(unreported):
            raise Unrecovered(text)
        self.load.insist(lambda: self.call("lost-publish", "publish"))

    def operate(self, kind):
        """Repeat the call until it has a definite answer. One of the tries is ambushed."""
        route, fields = ("delete", {"give_up": True}) if kind == "give-up" else (kind, {})
        calling = threading.Barrier(2)

        def unanswered(**options):
            try:
                self.call("dry-run" if options else kind, route, **fields, **options)
            except Failed as error:
                return "" if error.status in (400, 404) else f"{kind} of {self.name} has no answer: {error}"
            return ""

        if kind == "give-up":  # Otherwise most ambushes would meet only "not now".
            wait_until_clear(lambda: unanswered(dry_run=True), 30)
        with ThreadPoolExecutor(1) as pool:
            ambush = pool.submit(self.ambush, kind, self.episodes.coordinator(), calling)
            calling.wait()
            problem = wait_until_clear(unanswered)
            self.load.expect("salvage", not problem, problem)
            for so_far in True, False:
                with suppress(Failed):
                    self.read(so_far)
            ambush.result()

    def ambush(self, kind, coordinator, calling):
        (way,) = self.rng.choices(list(AMBUSHES), list(AMBUSHES.values()))
        step = self.rng.choice(("", ".receipts", ".tile", ".manifest")) if kind == "salvage" else ""

        def written():
            folders = (machine.disk / "blobs" / self.name for machine in self.episodes.machines)
            return {path.name for folder in folders for path in folder.glob(f"*{step}*")}

        before, give_up_s = written(), time.monotonic() + 8
        calling.wait()
        while step and written() <= before and time.monotonic() < give_up_s:
            time.sleep(0.002)
        time.sleep(self.rng.uniform(0, CALL_S))
        self.record.note("ambush", day=self.name, call=kind, way=way, step=step)
        if way == "return":
            self.bring_back()
        elif way in ("resend", "new"):
            self.send(self.lost if way == "resend" else SENT_FIRST + self.rng.randrange(2))
        else:
            end = self.episodes.inject(way, [coordinator])
            time.sleep(self.rng.choice((0.5, 3, 6)))
            end()

    def mend(self):
        """The machine's return heals the day, or else the re-send does. Then the day is read and deleted."""
        if self.rng.random() < 0.5:
            self.send(self.lost)
        else:
            self.bring_back()
        self.send(SENT_FIRST)

        def unpublished():
            try:
                goal = self.call("lost-publish", "publish")
                if (status := self.wire.call("get-day", day=self.name, goal=goal))["published"] < goal[
                    "cutoff"
                ]:
                    return f"{self.name} isn't healed: {status}"
                self.record.note("lost-healed", day=self.name)
                self.read(so_far=False)
            except Failed as error:
                return str(error)
            return ""

        if text := wait_until_clear(unpublished):
            raise Unrecovered(text)
        self.bring_back()
        self.episodes.recover()
        self.load.insist(lambda: self.wire.call("delete", day=self.name, unarchived=True))
        self.load.deleted.add(self.name)
