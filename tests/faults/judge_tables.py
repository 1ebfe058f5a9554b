"""Judges the days that `tables.py` recorded. Every read must be the sum of a beginning of each file.

A read shows by itself how much it has of each file, since each has a service of its own. The few files that
borrow another's packets are whole or absent, and come after all of that other. Every choice of them is tried.
"""

import json
import math
from collections import Counter, defaultdict
from itertools import combinations
from typing import NamedTuple

KINDS = (
    *("table-file", "table-held", "table-retracting", "table-retracted", "table-publish", "table-read"),
    *("table-minutes", "table-archiving", "tap-lost", "tap-found", "tap-signed"),
)
SUMS = 4  # Packets, bytes, opens and accepts. They end each row.


class File(NamedTuple):
    tap: str
    packets: list  # Each has its minute, source, destination, service, bytes, opens and accepts.
    borrows: bool
    series: bool


def violations(history):
    """Yield each broken promise, with its event and a text."""
    for day in days(history):
        yield from day.violations()


def days(history):
    events = defaultdict(lambda: defaultdict(list))
    for event in history.of(*KINDS):
        if "error" not in event:
            events[event["of"]][event["kind"]].append(event)
    return [Day(name, own, history) for name, own in events.items()]


def added(rows):
    """Return the four sums by the rest of each row."""
    found = {}
    for row in rows:
        key = tuple(row[:-SUMS])
        found[key] = [a + b for a, b in zip(found.get(key, [0] * SUMS), row[-SUMS:], strict=True)]
    return found


class Day:
    def __init__(self, name, events, history):
        self.name, self.events, self.history = name, events, history
        self.files = {
            e["file"]: File(e["file"].partition("/")[0], self.rows(e["packets"]), e["borrows"], e["series"])
            for e in events["table-file"]
        }
        self.reads = []  # Each read that is true of some beginnings, with their lengths.
        self._explained = {}

    def rows(self, body):
        return json.loads(self.history.body(body))

    def table(self, shown):
        return added(
            (minute // 60, src, dst, service, file.tap, 1, *sums)
            for name, file in self.files.items()
            for minute, src, dst, service, *sums in file.packets[: shown[name]]
        )

    def minutes(self, shown):
        return added(
            (minute, file.tap, 1, *sums)
            for name, file in self.files.items()
            for minute, _, _, _, *sums in file.packets[: shown[name]]
        )

    def explain(self, body):
        """Return how many packets of each file a read has, or None if no such numbers give its table."""
        if body not in self._explained:
            got, counts = added(self.rows(body)), Counter()
            for (*_, service, tap), (packets, *_) in got.items():
                counts[tap, service] += packets
            self._explained[body] = next(
                (one for one in self._choices(counts) if self.table(one) == got), None
            )
        return self._explained[body]

    def _choices(self, counts):
        borrowers = [name for name, file in self.files.items() if file.borrows]
        for chosen in (c for size in range(len(borrowers) + 1) for c in combinations(borrowers, size)):
            left, shown = counts.copy(), dict.fromkeys(borrowers, 0)
            for name in chosen:
                shown[name] = len((file := self.files[name]).packets)
                left.subtract((file.tap, packet[3]) for packet in file.packets)
            own = {name: file for name, file in self.files.items() if not file.borrows}
            shown |= {name: left[file.tap, file.packets[0][3]] for name, file in own.items()}
            lent = {(self.files[name].tap, one[3]) for name in chosen for one in self.files[name].packets}
            least = {name: len(f.packets) * ((f.tap, f.packets[0][3]) in lent) for name, f in own.items()}
            if all(least[name] <= shown[name] <= len(file.packets) for name, file in own.items()):
                yield shown

    def named(self, kind, before_s):
        return {name for event in self.events[kind] if event["end"] < before_s for name in event["files"]}

    def owed(self, event):
        """Return what was held before a publication that had ended when this read began, and who said so."""
        done = (e["start"] for e in self.events["table-publish"] if e["end"] < event["start"])
        asked_s, owed = max(done, default=-math.inf), {}
        for held in self.events["table-held"]:
            if held["end"] < asked_s and held["packets"] > owed.get(held["file"], (0,))[0]:
                owed[held["file"]] = held["packets"], held["why"]
        return owed

    def violations(self):
        for event in sorted(self.events["table-read"], key=lambda event: event["start"]):
            if (shown := self.explain(event["reply"])) is None:
                yield "table", event, f"{self.name} is not the sum of any beginnings of its files"
                continue
            yield from self.bounds(event, shown)
            if "caveats" in event and not event["so_far"]:
                yield from self.caveats(event, shown)
            self.reads.append((event, shown))
        whole = {name: len(file.packets) for name, file in self.files.items()}
        for event in self.events["table-minutes"]:  # These are read only while the day stands still.
            shown = whole | dict.fromkeys(self.named("table-retracted", event["start"]), 0)
            if added(self.rows(event["reply"])) != self.minutes(shown):
                yield "table", event, f"the minutes of {self.name} are wrong"
        end = whole | dict.fromkeys(self.named("table-retracted", math.inf), 0)
        if not any(shown == end and not event["so_far"] for event, shown in self.reads):
            yield "P1", {"start": 0}, f"{self.name} was never read back whole from a publication"
        yield from self.ledgers()

    def bounds(self, event, shown):
        doubted = self.named("table-retracting", event["end"])
        if back := [name for name in self.named("table-retracted", event["start"]) if shown[name]]:
            yield "retract", event, f"{self.name} still has {back}"
        for name, (packets, why) in self.owed(event).items():
            if shown[name] < packets and name not in doubted:
                promise = "P5" if why == "acknowledged" else "ledger"
                yield promise, event, f"{self.name} has {shown[name]} of {name}'s {packets} packets, {why}"
        for earlier, had in self.reads:
            is_bound = earlier["end"] < event["start"] and (event["so_far"] or not earlier["so_far"])
            if is_bound and (less := [n for n in shown if shown[n] < had[n] and n not in doubted]):
                yield "P4" if event["so_far"] else "P3", event, f"{self.name} has less of {less} than it had"
                return

    def caveats(self, event, shown):
        said, gone = set(map(tuple, event["caveats"])), self.named("table-retracted", event["start"])
        doubted = self.named("table-retracting", event["end"])
        is_told = any(kind == "retracted" for kind, _ in said)
        if (gone and not is_told) or (is_told and not doubted):
            yield "caveats", event, f"{self.name} says {said}, and {gone} had been retracted"
        for tap in {file.tap for name, file in self.files.items() if file.series and shown[name]}:
            own = {name: file for name, file in self.files.items() if file.tap == tap}
            series = [(shown[name], len(file.packets)) for name, file in own.items() if file.series]
            if ("gaps", tap) not in said and not all(has for has, _ in series):
                yield "caveats", event, f"{self.name} lacks a file of {tap}, and tells of no gap"
            if ("gaps", tap) in said and all(has == whole for has, whole in series):
                yield "caveats", event, f"{self.name} has all files of {tap}, and tells of a gap"
            if (("overlap", tap) in said) != any(file.borrows and shown[name] for name, file in own.items()):
                yield "caveats", event, f"{self.name} is wrong about whether files of {tap} overlap: {said}"

    def ledgers(self):
        for signed in self.events["tap-signed"]:
            lost, found = (
                [e for e in self.events[kind] if e["tap"] == signed["tap"] and e["end"] < signed["end"]]
                for kind in ("tap-lost", "tap-found")
            )
            if len(lost) > len(found):
                yield "ledger", signed, f"{signed['tap']} signed {self.name} off while a file was lost"
        archived_s = min((event["start"] for event in self.events["table-archiving"]), default=math.inf)
        for held in self.events["table-held"]:
            if held["why"] == "removed as archived" and held["end"] < archived_s:
                yield "ledger", held, f"{held['file']} was removed before {self.name} was archived"
