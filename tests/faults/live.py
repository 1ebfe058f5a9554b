"""A tap that sends a file while it grows, as `send --watch` does, on days of its own.

Rounds may join its appends into one receipt, so its reads are judged as prefixes, by `judge_live`.
"""

import json
import random
import time
from contextlib import closing, suppress
from datetime import date, timedelta

import hypersum
from hypersum.protocol.uploads import Bundled
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.faults import captures
from tests.faults.bundles import BUNDLE_S
from tests.faults.history import Failed
from tests.faults.taps import UPLOAD_S, Tap
from tests.faults.wire import as_failure

DAYS_BACK = 3500
FEW, MANY = 6, 200  # Appends of one file. Many are enough to be compacted while it grows.


class Live(Tap):
    def __init__(self, name, load):
        super().__init__(name, load)
        self.day = date.fromisoformat(load.first) - timedelta(DAYS_BACK)
        self.bundling, self.last = random.Random(f"{load.seed} {name} bundles"), None
        self.store = hypersum.open(load.wire.client_file)

    def step(self):
        """One file from its first packet to its deletion. Another tap may send copies of it meanwhile."""
        self.day += timedelta(2)
        start_s = self.rng.choice((9 * 3600, 86400 - 4500))
        appends = self.rng.choice((FEW, FEW, MANY))
        shape = {} if appends == FEW else {"runs": 10}
        starts_s = (start_s + 10800 * n // appends for n in range(appends))
        segments = [self.runs(str(self.day), start_s=at_s, **shape) for at_s in starts_s]
        files, truth = captures.write_stream(self.rng, self.name, segments)
        self.record.note("live-file", days=files[-1].days, cells=[segment["cells"] for segment in truth])
        (path := self.load.scratch / self.name).touch()
        with closing(Chain(path, Past.GROWING)) as chain, path.open("ab", buffering=0) as file:
            for count, capture in enumerate(files, 1):
                file.write(capture.data[file.tell() :])
                copied = self.rng.choices(("", "before", "after"), (appends, 1, 1))[0]
                if copied == "before":
                    self.copy(capture)
                while append := chain.cut(closed=False):
                    chain.advance(append, self.load.insist(lambda append=append: self.append(append)))
                if copied == "after":
                    self.copy(capture)
                if self.load.stopping.is_set():
                    break
                if appends == MANY and self.rng.random() > 2 * FEW / MANY:
                    continue
                time.sleep(self.rng.uniform(0, 3))
                with suppress(Failed):
                    self.read(self.rng.choice(capture.days), count, publish=self.rng.random() < 0.3)
        path.unlink()
        for day in capture.days:
            self.load.insist(lambda day=day: self.read(day, count, publish=True))
            with suppress(Failed):  # Its first appends may have expired.
                self.load.publish(day, "live-publish", route="rebuild")
                self.read(day, count, publish=True)
        for day in capture.days:
            self.load.insist(lambda day=day: self.delete(day))

    def append(self, append):
        with self.record.request("live-append") as event, as_failure():
            client, ack, new = self.load.client, None, Bundled("live.pcap", append.body, append.parent)
            if append.parent and self.bundling.random() < 0.7:  # The one before goes again beside it.
                ack = client.upload_appends(self.name, [self.last, new], BUNDLE_S)[1]
            event["way"] = "bundle" if ack else "alone"
            ack = ack or client.upload(self.name, new.name, new.data, parent=new.parent, timeout_s=UPLOAD_S)
            event["reply"], self.last = ack.packets, new
        return ack

    def copy(self, capture):
        def attempt():
            with self.record.request("live-append") as event:
                reply = self.load.wire.request("PUT", "/v1/captures/relay0/copy", self.encode(capture)[1])
                event["reply"] = json.loads(reply)["packets"]

        self.load.insist(attempt)

    def read(self, day, written, publish):
        if publish:
            self.load.publish(day, "live-publish", route="publish")
        fields = {"of": day, "written": written, "published": publish}
        with self.record.request("live-read", **fields) as event, as_failure():
            event["reply"] = self.load.reader.keep_cells(self.store.day(day, so_far=not publish))

    def delete(self, day):
        try:
            self.load.wire.call("delete", day=day, unarchived=True)
        except Failed as error:
            if error.status != 404:  # Otherwise an earlier attempt worked.
                raise
