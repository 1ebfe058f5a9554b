"""The analysts: every way of reading a day, each recorded with its whole answer."""

import hashlib
import json
import random
import time

import msgspec

import hypersum
from tests.faults.captures import SCANNER, SERVER
from tests.faults.history import Failed
from tests.faults.judge import spread
from tests.faults.taps import HOURS
from tests.faults.wire import as_failure

CAVEAT = ".* may (be incomplete|count some packets twice)"  # The library warns. The judge reads manifests.
RANKINGS = ("fan-out", "fan-in", "src-packets", "dst-packets", "links")
EVERYTHING = {"hour": None, "src": None, "dst": None}
# A selection by destination alone reads the other orientation's tiles.
PLACES = (
    *[{}] * 4,
    {"src": SCANNER},
    {"dst": SERVER},
    {"src": "10.0.0.0/28"},
    {"dst": "0.0.0.0/0"},
    {"dst": "2001:db8::/32"},
    {"src": "10.0.0.0/8", "dst": "192.0.2.2/31"},
)


def options(**chosen):
    words = []
    for name, value in chosen.items():
        if value is not None and value is not False:
            words += [f"--{name.replace('_', '-')}", *([] if value is True else [value])]
    return words


class Reader:
    """Its methods raise Failed, after recording the failure."""

    def __init__(self, name, load):
        self.load, self.record, self.wire = load, load.record, load.wire
        self.rng = random.Random(f"{load.seed} {name}")
        self.store = hypersum.open(self.wire.client_file)

    def step(self):
        days = sorted(self.load.acknowledged - self.load.deleted)
        steps = {
            self.status: 20,
            self.manifest: 15,
            self.snapshot: 15,
            self.older_version: 3,
            self.python: 20,
            self.receipts: 8,
            self.capture: 4,
            self.export: 6,
            self.top: 1,
            self.stats: 1,
            self.host: 1,
            self.diff: 1,
            self.windows: 2,
            self.verify: 1,
        }
        if days:
            day = self.rng.choice(self.rng.choice((days, days[-3:])))
            self.rng.choices(list(steps), list(steps.values()))[0](day)

    def selection(self):
        return EVERYTHING | self.rng.choice(PLACES) | {"hour": self.rng.choice((None, None, None, *HOURS))}

    def status(self, day):
        with self.record.request("day", day=day) as event:
            event["reply"] = self.wire.call("get-day", day=day)
        return event["reply"]

    def manifest(self, day, version=None, so_far=False):
        with self.record.request("manifest", day=day, version=version, so_far=so_far) as event, as_failure():
            opened = self.store.day(day, version=version, so_far=so_far)
            manifest = opened.manifest
            event["reply"] = {
                "version": manifest.version,
                "cutoff": manifest.cutoff,
                "periods": {n: [p.packets, p.cells, p.unaddressed] for n, p in manifest.periods.items()},
                "taps": {tap: hours.packets for tap, hours in manifest.taps.items()},
                "unsigned_taps": manifest.unsigned_taps,
                "doubtful": manifest.doubtful,
            }
        return opened

    def snapshot(self, day):
        self.status(day)
        self.manifest(day, so_far=True)

    def older_version(self, day):
        self.cells(day, self.manifest(day, max(1, self.status(day)["version"] - 2)), **self.selection())

    def python(self, day):
        """Read twice from one opening, which must stay on its version."""
        opened = self.manifest(day, so_far=self.rng.random() < 0.5)
        self.cells(day, opened, **self.selection())
        time.sleep(self.rng.choice((0, 0, 0, 0.5, 3)))
        self.cells(day, opened, **self.selection())

    def cells(self, day, opened, hour, src, dst):
        pinned = {"cutoff": opened.manifest.cutoff, "so_far": not opened.version}
        with (
            self.record.request("cells", day=day, hour=hour, src=src, dst=dst, **pinned) as event,
            as_failure(),
        ):
            part = (opened if hour is None else opened.hour(hour))[src or slice(None), dst or slice(None)]
            event["reply"] = self.keep_cells(part)

    def keep_cells(self, matrix):
        return self.record.keep(self.cells_text(matrix))

    @staticmethod
    def cells_text(matrix):
        lines = [f"{row},{column},{count}\n" for row, column, count in matrix]
        lines += [f"unaddressed,{reason},{count}\n" for reason, count in matrix.unaddressed.items()]
        return "src,dst,packets\n" + "".join(lines)

    def export(self, day, **chosen):
        chosen = chosen or self.selection() | {"so_far": self.rng.random() < 0.4}
        with self.record.request("cells", day=day, **chosen) as event:
            text = self.wire.command("export", day, "--format", "csv", "--out", "-", *options(**chosen))
            event["reply"] = self.record.keep(text)

    def top(self, day):
        by, n = self.rng.choice(RANKINGS), self.rng.choice((5, 150))
        self.summary("top", day, ("--by", by, "-n", n), by=by, n=n)

    def stats(self, day):
        self.summary("stats", day, ())

    def summary(self, kind, day, words, **fields):
        chosen = {"hour": self.selection()["hour"], "so_far": self.rng.random() < 0.5}
        with self.record.request(kind, day=day, **chosen, **fields) as event:
            event["reply"] = json.loads(self.wire.command(kind, day, "--json", *words, *options(**chosen)))

    def host(self, day):
        address, so_far = self.rng.choice((SCANNER, SERVER, "10.0.0.1")), self.rng.random() < 0.5
        with self.record.request("host", day=day, address=address, so_far=so_far) as event:
            found = json.loads(self.wire.command("host", address, day, "--json", *options(so_far=so_far)))
            event["reply"] = [
                [row[key] for key in ("sent", "destinations", "received", "sources")]
                for row in (found["total"], *found["hours"])
            ]

    def diff(self, day):
        hour, against_hour = self.rng.sample(HOURS, 2)
        chosen = {"hour": hour, "against_hour": against_hour, "so_far": self.rng.random() < 0.5}
        with self.record.request("diff", day=day, **chosen) as event:
            event["reply"] = self.record.keep(self.wire.command("diff", day, "--json", *options(**chosen)))

    def verify(self, day):
        deep = self.rng.random() < 0.3
        with self.record.request("verify", day=day, deep=deep) as event:
            event["reply"] = self.wire.command("verify", day, *options(deep=deep))

    def windows(self, day):
        with self.record.request("windows", day=day) as event:
            rows = json.loads(self.wire.command("status", day, "--windows", "--json"))["receipts"]
            event["reply"] = self.record.keep(json.dumps(rows))

    def receipts(self, day):
        """Record a line a receipt: its id, whether it is kept, its tap, and what it claims of each hour."""
        with self.record.request("receipts", day=day) as event, as_failure():
            receipts, lines = self.load.client.receipts(day), []
            for receipt in receipts:
                claims = " ".join(
                    f"{hour.epoch_hour % 24}:{hour.packets}:{sorted(spread(hour.windows))}"
                    for hour in receipt.hours
                )
                lines.append(
                    f"{receipt.id} {'kept' if receipt.stored else 'expired'} {receipt.tap} {claims}\n"
                )
            event["reply"] = self.record.keep("".join(lines))
        return receipts

    def capture(self, day):
        if kept := [receipt for receipt in self.receipts(day) if receipt.stored]:
            receipt = self.rng.choice(kept)
            with self.record.request("capture", id=receipt.id) as event:
                data = self.wire.request("POST", "/v1/captures", msgspec.json.encode(receipt.stored))
                event["reply"] = hashlib.sha1(data).hexdigest()
            with self.record.request("capture", id=receipt.id) as event, as_failure():
                event["reply"] = hashlib.sha1(self.load.client.capture(receipt).read()).hexdigest()

    def everything(self, day):
        """Read all of a publication: the day and each hour, in both orientations."""
        receipts = self.receipts(day)
        opened = self.manifest(day)
        if opened.manifest.cutoff < len(receipts):
            raise Failed(f"{day}: a late receipt isn't published yet")
        self.export(day, so_far=False, **EVERYTHING)
        for hour in (None, *HOURS):
            for dst in (None, "0.0.0.0/0", "::/0"):
                self.cells(day, opened, hour, None, dst)
        self.verify(day)
