"""One tap's part in a peak: it sends days of its own flat out, in files of a real size.

While one day is sent, the one before is published, read back whole and deleted, to be sent again. So the
load never lets up, and each acknowledged packet is looked for in every hour and in both orientations.
"""

import subprocess
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from hypersum.client.cluster import Cluster
from hypersum.errors import InvariantError
from hypersum.generate.check import compare_sums, sum_tiles
from hypersum.generate.truth import Truth
from tests.faults.history import Failed
from tests.faults.load import SETTLE_S, GaveUp
from tests.faults.wire import HYPERSUM, Wire, as_failure


class Peak:
    def __init__(self, client_file, record, folders, seconds):
        """Each folder was written by `hypersum generate`, for a day that nobody else uses."""
        self.record, self.wire, self.client = record, Wire(client_file), Cluster(client_file)
        self.truths = {f: msgspec.json.decode((f / "truth.json").read_bytes(), type=Truth) for f in folders}
        self.end_s = time.monotonic() + seconds

    def run(self):
        checks = {}
        with ThreadPoolExecutor(1) as checker:
            while time.monotonic() < self.end_s:
                for folder, truth in self.truths.items():
                    if folder in checks:
                        checks.pop(folder).result()
                    if time.monotonic() < self.end_s:
                        self.insist(self.send, truth, folder)
                        checks[folder] = checker.submit(self.check, truth)
            for check in checks.values():
                check.result()

    def insist(self, step, truth, *arguments):
        fields = {"of": truth.traffic.day, "packets": truth.traffic.packets}
        while time.monotonic() < self.end_s + SETTLE_S:
            with suppress(Failed), self.record.request(f"peak-{step.__name__}", **fields) as event:
                event["reply"] = step(truth, *arguments)
                return
            time.sleep(1)
        raise GaveUp(f"{step.__name__} of {truth.traffic.day} still fails after the faults")

    def check(self, truth):
        for step in self.publish, self.read, self.delete:
            self.insist(step, truth)

    def send(self, truth, folder):
        """`send` tries again by itself, and ends well only if every file is acknowledged."""
        taps = [path for path in folder.iterdir() if path.is_dir()]
        line = [*HYPERSUM, "send", *taps, "--jobs", "24", "--json", "--store", self.wire.client_file]
        done = subprocess.run(line, capture_output=True, text=True)
        if done.returncode:
            raise Failed(done.stderr[-3000:])
        acknowledged = sum(msgspec.json.decode(ack)["packets"] for ack in done.stdout.splitlines())
        self.expect("ack", acknowledged == truth.traffic.packets, f"{acknowledged} packets were acknowledged")

    def publish(self, truth):
        with as_failure():
            return self.client.publish(truth.traffic.day, SETTLE_S).version

    def read(self, truth):
        with as_failure():
            manifest = self.client.manifest(truth.traffic.day)
            try:
                return compare_sums(truth, sum_tiles(self.client, manifest))
            except InvariantError:
                return self.expect("P2", False, traceback.format_exc())

    def delete(self, truth):
        try:
            self.wire.call("delete", day=truth.traffic.day)
        except Failed as error:
            if error.status != 404:  # Otherwise an earlier attempt worked.
                raise

    def expect(self, promise, met, text):
        self.record.note("expect", promise=promise, met=met, text=text)
