"""Promises that are tried once, on the quiet cluster, and checked again after the faults."""

import json
import secrets
import time
from contextlib import suppress

from tests.faults.history import Failed
from tests.faults.load import wait_until_clear


class Guards:
    def __init__(self, load):
        self.load, self.wire = load, load.wire
        self.tokens = {name: secrets.token_hex(20) for name in ("tap", "read", "revoked")}
        for name, secret in self.tokens.items():
            self.wire.call("create-token", name=name, secret=secret, grants=name.replace("revoked", "admin"))
        self.wire.call("revoke-token", name="revoked")
        self.stray = load.taps[1].stray()
        with suppress(Failed):
            load.delete(self.stray, early=True)
        self.sign_off_during_upload(load.taps[0])

    def sign_off_during_upload(self, tap):
        day = self.load.calendar.day()
        (capture,) = tap.write(tap.runs(day, runs=300, repeat=50))

        def pieces():
            yield capture.data[:-10]
            time.sleep(1)
            try:
                with self.load.record.request("sign-off", tap=tap.name, day=day) as event:
                    event["reply"] = self.wire.call("sign-off", tap=tap.name, day=day)
            except Failed:
                pass
            self.load.expect("sign-off", "reply" not in event, f"it overtook an upload of {day}")
            yield capture.data[-10:]

        with tap.sending(capture, "slow.pcap", capture.data, "put") as event:
            event["reply"] = json.loads(
                self.wire.request("PUT", f"/v1/captures/{tap.name}/slow.pcap", pieces())
            )

    def check(self, publish_after_s):
        def unpublished():
            with suppress(Failed):
                if self.load.reader.status(self.stray)["version"]:
                    return ""
            return f"the stray day {self.stray} wasn't published at its time"

        problem = wait_until_clear(unpublished, publish_after_s + 30)
        self.load.expect("sign-off", not problem, problem)
        day = {"day": self.stray}
        for address in self.wire.addresses:
            for token, route, fields, allowed in (
                ("unknown" * 6, "get-status", {}, False),
                (self.tokens["revoked"], "get-status", {}, False),
                (self.tokens["tap"], "get-day", day, False),
                (self.tokens["read"], "publish", day, False),
                (self.tokens["read"], "get-day", day, True),
            ):
                admitted = self.load.insist(
                    lambda asked=(address, token, route, fields): self._admits(*asked)
                )
                self.load.expect("roles", admitted == allowed, f"{address} {route}: admitted is {admitted}")

    def _admits(self, address, token, route, fields):
        try:
            self.wire.call(route, address=address, token=token, **fields)
        except Failed as error:
            if error.status not in (401, 403):
                raise
            return False
        return True
