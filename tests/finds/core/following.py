"""A cluster, and a watcher that follows the files of a tap with one packet a second."""

import os
import subprocess

from lib import CLEANUP, HYPERSUM, Cluster, need, until
from streams import write

DAY = "2026-03-02"


class Followed:
    def __init__(self, folder):
        self.folder, self.cluster, self.log = folder, Cluster(folder, 3, zones=""), folder / "watcher.log"
        (folder / "east").mkdir()
        words = HYPERSUM, "send", "--watch", folder / "east", "--store", self.cluster.dir / "client.toml"
        with self.log.open("w") as out:
            environment = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
            CLEANUP.callback(subprocess.Popen(words, stdout=out, stderr=out, env=environment).kill)

    def open(self, name):
        return CLEANUP.enter_context((self.folder / "east" / name).open("wb", buffering=0))

    def add(self, file, first, end, late_us=0):
        data = write(self.folder / "part.pcap", DAY, range(first, end), 10**6, late_us=late_us).read_bytes()
        file.write(data[24:] if file.tell() else data)

    def wait_for(self, field, value):
        need(until(lambda: self.cluster.day(DAY).get(field) == value, 30), f"{value} {field} didn't come")

    def verdict(self, due):
        def counted():
            return self.cluster.day(DAY)["packets"]

        need(until(lambda: counted() >= due or "shares packets" in self.log.read_text(), 30), "no answer")
        until(lambda: counted() >= due, 5)
        refusal = ", and a refusal" * ("shares packets" in self.log.read_text())
        return counted() != due, f"{due:,} packets", f"{counted():,}{refusal}"
