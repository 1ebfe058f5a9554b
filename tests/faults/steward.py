"""An admin whose calls come late, on days and tokens of its own.

A late call is stamped, held back while later calls change the same thing, and then delivered to any node.
Its other calls go through the product's client, whose first tries the faults hold up in the same way.
"""

import json
import secrets
from collections import Counter
from contextlib import suppress
from datetime import date, timedelta

import hypersum
from hypersum.errors import NotFound
from hypersum.protocol import api
from tests.faults import captures, model
from tests.faults.history import Failed
from tests.faults.taps import UPLOAD_S, Tap
from tests.faults.wire import as_failure

DAYS_BACK = 5000
ONE_TRY_S = 1  # A slower upload may have left a try in some node's buffer, which is as good as a re-send.
PROBES = 4


class Steward(Tap):
    def __init__(self, name, load):
        super().__init__(name, load)
        self.day, self.wire = str(date.fromisoformat(load.first) - timedelta(DAYS_BACK)), load.wire
        self.store = hypersum.open(self.wire.client_file)
        self.days, self.gone, self.revoked, self.kept_token = set(), [], [], ""

    def step(self):
        self.day = str(date.fromisoformat(self.day) + timedelta(1))
        self.days.add(self.day)
        for errand in self.replace_a_token, self.replace_a_day, self.look_back:
            if not self.load.stopping.is_set():
                errand()

    def insist(self, what, attempt, done_if=None):
        """`done_if` is the status which says that an earlier try has worked."""

        def recorded():
            try:
                with self.record.request("errand", what=what) as event, as_failure():
                    result, event["reply"] = attempt(), None
                    return result
            except Failed as error:
                if error.status != done_if:
                    raise

        return self.load.insist(recorded)

    def call(self, call, done_if=None):
        return self.insist(call.route(), lambda: self.load.client.call(call), done_if)

    def hold(self, route, **fields):
        """Stamp a call, and return the function that delivers it."""
        stamp = self.load.insist(lambda: self.wire.call("get-stamp"))

        def deliver():
            with suppress(Failed), self.record.request("late-call", what=route) as event:
                event["reply"] = self.wire.call(route, stamp=stamp, **fields)

        return deliver

    def send(self, file):
        """Return whether no try of it can still be on its way."""
        start_s = self.record.now()
        self.insist("send", lambda: self.load.client.upload(self.name, "f", file.data, timeout_s=UPLOAD_S))
        return self.record.now() - start_s < ONE_TRY_S

    def publish(self, day):
        self.insist("publish", lambda: self.load.client.publish(day))

    def require_cells(self, want):
        def read():
            with suppress(NotFound):
                return self.load.reader.cells_text(self.store.day(self.day))

        text = self.insist("read", read)
        got = model.parse_csv(text) if text else Counter()
        self.load.expect("late", got == want, f"{self.day} has {got.total()} packets, not {want.total()}")
        return got == want

    def draw_file(self):
        (file,), (truth,) = captures.write_stream(self.rng, self.name, [self.runs(self.day)])
        return file, sum(map(Counter, truth["cells"].values()), Counter())

    def replace_a_day(self):
        """A day is deleted and sent again. No call that meant its first life may touch the second."""
        day, expect = self.day, self.load.expect
        (first, first_cells), (second, cells) = self.draw_file(), self.draw_file()
        if not self.send(first):
            return
        self.publish(day)
        self.require_cells(first_cells)
        publish = self.hold(self.rng.choice(("publish", "rebuild")), day=day)
        delete = self.hold("delete", day=day, unarchived=True)
        self.call(api.Delete(day, unarchived=True), done_if=404)
        self.require_cells(Counter())
        start_s, is_sure = self.record.now(), self.send(second)
        if self.rng.random() < 0.5:
            is_sure, cells = self.send(first) and is_sure, cells + first_cells
        publish()
        status = self.call(api.GetDay(day))
        if self.record.now() - start_s < self.load.publish_after_s:
            expect("late", not status.version and not status.requested, f"nobody asked for this: {status}")
        self.change_a_sign_off()
        self.publish(day)
        delete()
        if self.require_cells(cells) and is_sure:
            self.call(api.Delete(day, unarchived=True), done_if=404)
            self.gone.append(day)

    def change_a_sign_off(self):
        calls = [api.SignOff(self.name, self.day), api.WithdrawSignOff(self.name, self.day)]
        earlier, later = self.rng.sample(calls, 2)
        deliver = self.hold(earlier.route().removeprefix("/v1/"), tap=self.name, day=self.day)
        self.call(earlier)
        self.call(later)
        deliver()
        signed = self.name in self.call(api.GetDay(self.day)).signed_off
        self.load.expect("late", signed == (later is calls[0]), f"{later} was undone")

    def replace_a_token(self):
        """A token is revoked while a call of it is under way, and another gets its name."""
        name, (old, new) = f"token-{self.day}", (secrets.token_hex(20) for _ in range(2))
        create = self.hold("create-token", name=name, secret=old, grants="admin")
        self.call(api.CreateToken(name, old, "admin"))
        self.probe(old)
        revoke = self.hold("revoke-token", name=name)
        self.revoke_during_a_call(name, old)
        create()
        self.probe(*self.revoked[-1])
        self.call(api.CreateToken(name, new, "read"), done_if=400)  # If the old one is back, probes show it.
        revoke()
        self.probe(new)
        self.kept_token = new

    def revoke_during_a_call(self, name, secret):
        body, times = json.dumps({"tap": "intruder", "day": self.day}).encode(), []

        def revoke():
            start_s = self.record.now()
            self.call(api.RevokeToken(name), done_if=404)
            times[:] = start_s, self.record.now()

        def pieces():
            yield body[:-1]
            revoke()
            yield body[-1:]

        with suppress(Failed):
            self.wire.request("POST", "/v1/withdraw-sign-off", pieces(), size=len(body), token=secret)
            self.load.expect("tokens", False, f"a call of {name} was carried out after its revocation")
        if not times:
            revoke()
        self.revoked.append((secret, times))

    def probe(self, secret, revocation=None):
        for address in self.rng.choices(self.wire.addresses, k=PROBES):
            route = self.rng.choice(("get-roster", "get-status", "list-days"))
            fields = {"what": route, "address": address, "revocation": revocation}
            with suppress(Failed), self.record.request("token-use", **fields) as event:
                self.wire.call(route, address=address, token=secret)
                event["reply"] = None

    def watch(self):
        """Runs beside `step`, which waits out every halt and outage."""
        if self.revoked:
            self.probe(*self.rng.choice(self.revoked))
        if self.kept_token:
            self.probe(self.kept_token)

    def look_back(self):
        for day in self.rng.sample(self.gone, min(3, len(self.gone))):
            status = self.call(api.GetDay(day))
            self.load.expect("deletion", not status.receipts, f"the deleted {day} is back: {status}")

    def tidy(self):
        for status in self.call(api.GetStatus()).days:
            if status.day in self.days and status.receipts:
                self.publish(status.day)
                self.call(api.Delete(status.day, unarchived=True), done_if=404)
