"""Records what a day of `flows.py` was sent, and what its table then showed, for `judge_tables`."""

import csv
import json

from tests.faults.flows import VALUES

KEYS = "hour", "src", "dst", "service", "tap"


class Table:
    """A file has a name and a stream. Its packets are of that stream's own service, unless it *borrows*."""

    def __init__(self, record, wire, traffic):
        self.record, self.wire, self.traffic, self._names = record, wire, traffic, {}

    def note(self, kind, **fields):
        self.record.note(kind, of=self.traffic.day, **fields)

    def request(self, kind, **fields):
        return self.record.request(kind, of=self.traffic.day, **fields)

    def offers(self, stream, name, *, borrows=False, in_series=False):
        """A file `in_series` is one of those that cover its tap's day between them."""
        self._names[stream] = f"{stream.tap}/{name}"
        packets = self.record.keep(json.dumps(self.traffic.packets(stream)))
        self.note("table-file", file=self._names[stream], packets=packets, borrows=borrows, series=in_series)

    def held(self, stream, why, packets=None):
        """Some client has been told that the cluster has so many of a file's packets, or all."""
        self.note("table-held", file=self._names[stream], packets=packets or len(stream), why=why)

    def retracting(self, streams):
        self.note("table-retracting", files=[self._names[stream] for stream in streams])

    def retracted(self, streams):
        self.note("table-retracted", files=[self._names[stream] for stream in streams])

    def publish(self):
        with self.request("table-publish") as event:
            event["reply"] = self.wire.command("publish", self.traffic.day, "--timeout", 60)

    def read(self, so_far=False, store=None, way="drill"):
        """Read every column. Only `drill` gives the caveats with its rows."""
        day, more = self.traffic.day, ["--so-far"] * so_far
        with self.request("table-read", so_far=so_far, way=way, archive=bool(store)) as event:
            if way == "drill":
                words = "drill", day, "--by", ",".join(KEYS), "--json", *more
                rows = json.loads(self.wire.command(*words, store=store))
                caveats = [caveat for row in rows[:1] for caveat in row.get("caveats", ())]
                event["caveats"] = [[one["kind"], tap] for one in caveats for tap in one.get("taps") or [""]]
            else:
                rows = self._export("--table", *more, store=store)
            event["reply"] = self._keep(
                [int(r["hour"][11:13]), *map(r.get, KEYS[1:]), *_sums(r)] for r in rows
            )

    def read_minutes(self, store=None):
        with self.request("table-minutes") as event:
            rows = self._export("--minutes", "tap", store=store)
            minutes = (60 * int(row["minute"][11:13]) + int(row["minute"][14:16]) for row in rows)
            event["reply"] = self._keep(
                [at, r["tap"], *_sums(r)] for at, r in zip(minutes, rows, strict=True)
            )

    def _export(self, *words, store):
        text = self.wire.command("export", self.traffic.day, *words, "--out", "-", store=store)
        return list(csv.DictReader(text.splitlines()))

    def _keep(self, rows):
        return self.record.keep(json.dumps(sorted(rows)))


def _sums(row):
    return [int(row[name]) for name in VALUES]
