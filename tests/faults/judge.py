"""Judges a history against promises.md. It imports nothing from the product, and does no I/O.

A request that failed may or may not have taken effect. One that was answered took effect between
its start and its end, so whatever ended before another started must be visible to it.
"""

import json
import math
from collections import Counter, defaultdict
from itertools import pairwise
from typing import NamedTuple

from tests.faults import (
    judge_copies,
    judge_live,
    judge_losses,
    judge_peak,
    judge_tables,
    judge_upkeep,
    model,
    service,
)

WINDOW = 100_000
READS = ("manifest", "cells", "top", "stats", "host", "diff", "verify", "windows")


class Violation(NamedTuple):
    promise: str
    at_s: float
    text: str


def judge(history):
    if history.of("peak"):
        return [Violation(*violation) for violation in judge_peak.violations(history)]
    violations = set()
    for era, is_last in history.eras():
        checker = Judge(era)
        checker.receipts()
        checker.credits()
        checker.manifests()
        checker.cells()
        checker.summaries()
        checker.comparisons()
        checker.progress()
        checker.windows()
        checker.captures()
        checker.deletions()
        checker.doubts()
        checker.errors()
        checker.expectations()
        if is_last:
            checker.identities()
            checker.acknowledgements()
            checker.refusals()
            checker.completeness()
            checker.gaps()
            checker.other_days()
            checker.upkeep()
        violations.update(checker.violations)
    return sorted(violations, key=lambda violation: violation.at_s)


def differences(got, want):
    wrong = sorted(cell for cell in got.keys() | want.keys() if got.get(cell) != want.get(cell))
    shown = "; ".join(f"{cell}: {got.get(cell, 0)}, not {want.get(cell, 0)}" for cell in wrong[:3])
    return f"{len(wrong)} cells differ ({shown})"


def spread(runs):
    return {index for lo, hi in runs for index in range(lo, hi)}


class Judge:
    def __init__(self, history):
        self.history = history
        self.violations = []
        self.files = model.files_of(history)
        self.acks = [event for event in history.answered("send") if not event["spoiled"]]
        self.deleted = {}  # When the first deletion of each day that may have worked began.
        for event in history.of("delete"):
            if not event["early"] and not event["captures_only"]:
                self.deleted.setdefault(event["day"], event["start"])
        self.days = self._number_receipts()
        self.versions = {}  # (day, version) -> cutoff.
        self.floors = defaultdict(list)  # For each day: (when, the cutoff published by then).
        self._find_floors()

    def report(self, promise, event, text):
        where = " ".join(str(event[key]) for key in ("kind", "day", "id") if key in event)
        self.violations.append(Violation(promise, event["start"], f"{where}: {text}"))

    def live(self, *kinds):
        """Return the answered requests, less those that raced the deletion of their day."""
        events = self.history.answered(*kinds)
        return [event for event in events if event["end"] < self.deleted.get(event["day"], math.inf)]

    def listing(self, event):
        return [line.split(" ", 3) for line in self.history.body(event["reply"]).splitlines()]

    def _number_receipts(self):
        orders = defaultdict(list)
        for event in self.live("receipts"):
            seen, known = [(row[0], row[2]) for row in self.listing(event)], orders[event["day"]]
            if seen[: len(known)] != known[: len(seen)]:
                self.report("P4", event, "the day's receipts were renumbered")
            known += seen[len(known) :]
        names = {day for file in self.files.values() for day in file.days}
        names |= {event["day"] for event in self.history.events if "day" in event}
        return {
            name: model.Day(name, *([row[at] for row in orders[name]] for at in (0, 1)), self.files)
            for name in names
        }

    def _find_floors(self):
        for event in self.live("manifest"):
            if (manifest := event["reply"])["version"]:
                self.versions.setdefault((event["day"], manifest["version"]), manifest["cutoff"])
                self.floors[event["day"]].append((event["end"], manifest["cutoff"]))
        for event in self.live("day"):
            self.floors[event["day"]].append((event["end"], event["reply"]["published"]))
        for event in self.live("publish"):
            day = self.days[event["day"]]
            before = (self.files[ack["id"]] for ack in self.acks if ack["end"] < event["start"])
            self.floors[day.name].append((event["end"], max((day.needs(f) or 0 for f in before), default=0)))

    def floor(self, event):
        return max((cutoff for when, cutoff in self.floors[event["day"]] if when < event["start"]), default=0)

    def allowed(self, event):
        """Return the cutoffs that a read may show."""
        if (pinned := event.get("cutoff")) is not None:
            return range(pinned, pinned + 1)
        day = self.days[event["day"]]
        if known := self.versions.get((day.name, event.get("version"))):
            return range(known, known + 1)
        return range(0 if event.get("version") else self.floor(event), len(day.order) + 1)

    def identities(self):
        """Files have the same id exactly if they have the same packets."""
        pairs = {(s["id"], s["key"]) for event in self.history.of("stream") for s in event["segments"]}
        if not len(pairs) == len(dict(pairs)) == len({key for _, key in pairs}):
            self.report("identity", {"start": 0}, "receipt ids and contents don't pair off")

    def acknowledgements(self):
        for event in self.history.answered("send"):
            if event["spoiled"]:
                self.report("refusal", event, f"a {event['spoiled']} upload was acknowledged")
        first, added, written = {}, Counter(), defaultdict(dict)
        for file in self.files.values():
            written[file.family] |= file.sizes
        for event in sorted(self.acks, key=lambda event: event["end"]):
            file, ack = self.files[event["id"]], event["reply"]
            packets = file.last["packets"]
            want = {"packets": packets, "windows": -(-packets // WINDOW), "cut_short": file.last["cut_short"]}
            if wrong := {key: ack[key] for key in want if ack[key] != want[key]}:
                self.report("ack", event, f"says {wrong}, not {want}")
            if ack["receipt"] != event["id"]:
                self.report("identity", event, f"got the receipt {ack['receipt']} of another capture")
            era = self.history.era_of(event)
            earlier = first.setdefault((era, event["id"]), event)
            if earlier["end"] < event["start"] and (not ack["duplicate"] or ack.get("new_packets")):
                self.report("identity", event, f"a re-send was taken for new: {ack}")
            added[era, file.family] += ack.get("new_packets", 0)
            if added[era, file.family] > sum(written[file.family].values()):
                self.report("P2", event, "its stream's new packets exceed what the tap wrote")
            for day in file.days:
                if event["id"] not in self.days[day].order:
                    self.report("P1", event, f"acknowledged, but {day} has no receipt for it")

    def expired(self):
        """Return when each day was first seen to keep a capture no longer."""
        seen = {}
        for event in self.live("receipts"):
            for receipt, state, *_ in self.listing(event):
                if state == "expired":
                    seen.setdefault((event["day"], receipt), event["end"])
        return seen

    def refusals(self):
        for promise, event, text in judge_copies.violations(self):
            self.report(promise, event, text)

    def credits(self):
        """A receipt names a tap that had begun to send the file before anyone was acknowledged for it."""
        sends, checked = defaultdict(list), set()
        for event in self.history.of("send"):
            sends[event["id"]].append(event)
        for event in self.live("receipts"):
            for receipt, _, tap, _ in self.listing(event):
                if (receipt, tap) not in checked:
                    checked.add((receipt, tap))
                    # An overridden restore may have lost the receipts that were given before it.
                    since = (e for e in sends[receipt] if e["start"] >= self.history.begin_s)
                    acks = (e["end"] for e in since if "reply" in e)
                    by_s = min([event["end"], *acks])
                    if not any(e["tap"] == tap and e["start"] < by_s for e in sends[receipt]):
                        self.report("credit", event, f"receipt {receipt} is credited to {tap}")

    def receipts(self):
        offered = {}
        for event in self.history.of("send"):
            if not event["spoiled"]:
                offered[event["id"]] = min(event["start"], offered.get(event["id"], math.inf))
        checked = set()
        for event in self.live("receipts"):
            day, rows = self.days[event["day"]], self.listing(event)
            if len({row[0] for row in rows}) < len(rows):
                self.report("P2", event, "one capture has two receipts")
            for index, (receipt, _, _, claim) in enumerate(rows):
                if (day.name, index, receipt, claim) in checked:
                    continue
                checked.add((day.name, index, receipt, claim))
                if offered.get(receipt, math.inf) > event["end"]:
                    self.report("P2", event, f"receipt {receipt} is of nothing that was sent whole")
                    continue
                want = " ".join(
                    f"{hour}:{cells.total()}:{sorted(day.windows[index][hour])}"
                    for hour, cells in sorted(day.added[index].items())
                )
                if claim != want:
                    self.report("P4", event, f"receipt {receipt} claims {claim!r}, not {want!r}")

    def manifests(self):
        checked = set()
        for event in self.live("manifest"):
            day, manifest = self.days[event["day"]], event["reply"]
            version, cutoff = manifest["version"], manifest["cutoff"]
            if event["version"] not in (None, version) or not (version or event["so_far"]):
                self.report("P3", event, f"asked for {event['version'] or 'a publication'}, got {version}")
            if version and self.versions[day.name, version] != cutoff:
                self.report("P3", event, f"version {version} has had two cutoffs")
            if cutoff not in self.allowed(event):
                self.report("P5", event, f"covers {cutoff} receipts, outside {self.allowed(event)}")
            if cutoff > len(day.order) or (key := repr(manifest)) in checked:
                continue
            checked.add(key)
            for period in range(25):
                want = model.sizes(day.matrix(cutoff, period if period < 24 else None))
                if (got := manifest["periods"].get(str(period), [0, 0, 0])) != want:
                    self.report("P2", event, f"period {period} at cutoff {cutoff} is {got}, not {want}")
            if {tap: hours for tap, hours in manifest["taps"].items() if any(hours)} != day.taps(cutoff):
                self.report("P2", event, "its packets by tap and hour are wrong")
            if version:
                self.sign_offs(event)
        ordered = sorted(self.versions.items())
        for ((day, version), cutoff), ((next_day, _), next_cutoff) in pairwise(ordered):
            if day == next_day and next_cutoff < cutoff:
                self.report("P3", {"start": 0, "day": day}, f"the version after {version} covers less")

    def sign_offs(self, event):
        listed = {tap for e in self.history.of("listed") for tap in e["taps"]}
        begun = (e for e in self.history.of("sign-off") if e["start"] < event["end"])
        silent = listed - {e["tap"] for e in begun if e["day"] == event["day"]}
        if unnamed := silent - set(event["reply"]["unsigned_taps"]):
            self.report("sign-off", event, f"doesn't name the unsigned taps {sorted(unnamed)}")

    def cells(self):
        checked = set()
        for event in self.live("cells"):
            day, allowed = self.days[event["day"]], self.allowed(event)
            selection = event["hour"], event["src"], event["dst"]
            if (key := (day.name, event["reply"], allowed, selection)) in checked:
                continue
            checked.add(key)
            try:
                got = model.parse_csv(self.history.body(event["reply"]))
            except ValueError as error:
                self.report("P2", event, f"not a matrix: {error}")
                continue
            total = got.total()
            shown = [c for c, packets, cells in day.growing(*selection) if packets == total and cells == got]
            if not any(cutoff in allowed for cutoff in shown):
                self.report(*self.diagnose(event, got, shown))

    def diagnose(self, event, got, shown):
        day, allowed = self.days[event["day"]], self.allowed(event)
        selection = event["hour"], event["src"], event["dst"]
        if shown:
            promise = "P5" if shown[-1] < allowed.start else "P3"
            return promise, event, f"shows the first {shown[-1]} receipts, outside {allowed}"
        # A mix has only values that some snapshot really had; a miscount has others.
        unexplained = set(got)
        for _, _, cells in day.growing(*selection):
            unexplained -= {cell for cell in unexplained if cells.get(cell) == got[cell]}
        nearest = day.matrix(min(allowed.start, len(day.order)), *selection)
        what = "a miscount" if unexplained else "a mix of snapshots"
        text = f"{what} in {selection}: against cutoff {allowed.start}, {differences(got, nearest)}"
        return "P2" if unexplained else "P3", event, text

    def summaries(self):
        def agrees(event, matrix):
            if event["kind"] == "stats":
                return model.statistics(matrix).items() <= event["reply"].items()
            ranks = model.rankings(matrix)[event["by"]]
            got = {row.get("address") or f"{row['src']},{row['dst']}": row["value"] for row in event["reply"]}
            best = [value for _, value in ranks.most_common(event["n"])]
            return list(got.values()) == best and got.items() <= ranks.items()

        for event in self.live("top", "stats"):
            allowed, matrices = self.allowed(event), self.days[event["day"]].growing(event["hour"])
            if not any(cutoff in allowed and agrees(event, cells) for cutoff, _, cells in matrices):
                self.report("P2", event, f"{event['reply']} is true of no cutoff in {allowed}")

    def comparisons(self):
        """Answers that span several periods must take them all from one snapshot."""
        for event in self.live("host"):
            allowed, profiles = self.allowed(event), self.days[event["day"]].profiles(event["address"])
            if not any(cutoff in allowed and rows == event["reply"] for cutoff, rows in profiles):
                self.report("P2", event, f"{event['reply']} is true of no cutoff in {allowed}")
        for event in self.live("diff"):
            day, allowed = self.days[event["day"]], self.allowed(event)
            rows = json.loads(self.history.body(event["reply"]))
            got = {f"{row['src']},{row['dst']}": (row["packets"], row["against"]) for row in rows}
            sides = zip(day.growing(event["hour"]), day.growing(event["against_hour"]), strict=True)
            if not any(
                cutoff in allowed and got == model.changes(a, b) for (cutoff, _, a), (_, _, b) in sides
            ):
                self.report("P2", event, f"its {len(got)} links are true of no cutoff in {allowed}")

    def progress(self):
        snapshots = [event for event in self.live("manifest") if event["so_far"]]
        for event in self.live("day"):
            day, status = self.days[event["day"]], event["reply"]
            if not status["published"] <= status["included"] <= status["receipts"] <= len(day.order):
                self.report("P4", event, f"{status} is out of order, or past the {len(day.order)} receipts")
            for count, packets in (("receipts", "packets"), ("included", "included_packets")):
                if status[packets] != (want := day.packets(status[count])):
                    self.report("P4", event, f"{status[count]} {count} have {want}, not {status[packets]}")
            if self.versions.get((day.name, status["version"]), status["published"]) != status["published"]:
                self.report("P4", event, f"version {status['version']} doesn't cover {status['published']}")
            self.backed(event, status["included"], snapshots)
        self.monotony()

    def monotony(self):
        """What a day was told or seen to have is never taken back, not even by a restore."""
        told = defaultdict(list)
        for event in self.live("day", "publish", "rebuild"):
            if event["start"] >= self.history.begin_s:
                told[event["day"]].append(event)
        for name, events in told.items():
            signed = [
                e for e in self.live("sign-off") if e["day"] == name and e["start"] >= self.history.begin_s
            ]
            ended, most = sorted(events, key=lambda event: -event["end"]), Counter()
            for event in sorted(events, key=lambda event: event["start"]):
                status = event["reply"]
                while ended[-1]["end"] < event["start"]:
                    before = ended.pop()["reply"]
                    most |= Counter({key: before[key] for key in ("receipts", "published", "version")})
                if fallen := {key: status[key] for key in most if status[key] < most[key]}:
                    self.report("P3", event, f"went back from {dict(most)} to {fallen}")
                owed = {e["tap"] for e in signed if e["end"] < event["start"]}
                if owed - set(status["signed_off"]):
                    self.report("sign-off", event, f"forgot {sorted(owed - set(status['signed_off']))}")

    def doubts(self):
        """Only an overridden restore puts days in doubt, and then readers are told of each earlier one."""
        doubted = {day for event in self.history.of("era-begins") for day in event["days"]}
        for event in self.live("day", "manifest"):
            said = event["reply"]["doubtful"]
            if said and not self.history.restored:
                self.report("P5", event, "is called doubtful, though no restore was overridden")
            if not said and self.history.restored and event["day"] in doubted:
                self.report("P5", event, "isn't called doubtful after an overridden restore")

    def backed(self, event, included, snapshots):
        """What progress calls included must be in every snapshot that is opened afterwards."""
        for later in snapshots:
            if later["day"] == event["day"] and later["start"] > event["end"]:
                if later["reply"]["cutoff"] < included and not self.beyond(event["start"], later["end"]):
                    self.report(
                        "P4", event, f"claims {included}; a later snapshot has {later['reply']['cutoff']}"
                    )
                return

    def windows(self):
        snapshots = [event for event in self.live("manifest") if event["so_far"]]
        for event in self.live("windows"):
            day, rows = self.days[event["day"]], json.loads(self.history.body(event["reply"]))
            included = sum(row["included"] for row in rows)
            for index, row in enumerate(rows):
                known = index < len(day.order) and day.order[index] == row["receipt"]
                want = set().union(*day.windows[index].values()) if known else None
                if spread(row["windows"]) != want or row["included"] != (index < included):
                    self.report("P4", event, f"{row} should have the windows {want}")
                elif row["packets"] != sum(cells.total() for cells in day.added[index].values()):
                    self.report("P4", event, f"{row} has the wrong number of packets")
            self.backed(event, included, snapshots)

    def captures(self):
        """A capture comes back as it was sent, and a day lets it go only once it has published it."""
        for event in self.history.answered("capture"):
            if event["reply"] not in {e["sha1"] for e in self.history.of("send") if e["id"] == event["id"]}:
                self.report("P1", event, "the stored capture is not what was sent")
        manifests = [e for e in self.history.of("manifest") if not e["so_far"] and not e["version"]]
        for (name, receipt), when in self.expired().items():
            later = (e for e in manifests if e["day"] == name and e["start"] > when)
            event = next((e for e in later if "reply" in e or e["status"] == 404), None)
            if event and event["end"] < self.deleted.get(name, math.inf):
                cutoff = event["reply"]["cutoff"] if "reply" in event else 0
                if receipt not in self.days[name].order[:cutoff]:
                    self.report("P1", event, f"capture {receipt} expired before its publication")

    def deletions(self):
        for event in self.history.answered("delete"):
            if event["early"]:
                self.report("P1", event, "a day was deleted with captures that weren't published")
        for event in self.history.answered("delete"):
            for later in self.history.answered("manifest"):
                if (
                    not event["captures_only"]
                    and later["day"] == event["day"]
                    and later["start"] > event["end"]
                ):
                    self.report("deletion", later, "the day came back after its deletion")

    def during(self, kind, start, end):
        """Say whether some of that time lies between an event of `kind` and the next calm."""
        calms = [event["start"] for event in self.history.of("calm")]
        return any(
            event["start"] < end and min((t for t in calms if t > event["start"]), default=math.inf) > start
            for event in self.history.of(kind)
        )

    def beyond(self, start, end):
        return self.during("beyond", start, end)

    def errors(self):
        for event in self.history.events:
            if "error" not in event:
                continue
            if event["status"] == 500 or "Traceback" in event["error"]:
                self.report("errors", event, event["error"][-600:])
            elif event["kind"] in READS and event["end"] < self.deleted.get(event["day"], math.inf):
                outlived = model.is_outlived(event["error"])
                if outlived and event["kind"] != "manifest":
                    continue
                if not self.floor(event) or (outlived and event.get("version")):
                    continue
                if event["status"] == 404 and not self.beyond(event["start"], event["end"]):
                    self.report("P3", event, f"a published day wasn't found: {event['error']}")
                elif not self.during("fault", event["start"], event["end"]):
                    self.report("service", event, f"failed with no fault in force: {event['error']}")

    def expectations(self):
        """What only the harness can see, such as disks and deadlines."""
        for event in self.history.of("expect"):
            if not event["met"]:
                self.report(event["promise"], event, event["text"])

    def gaps(self):
        """Where the faults are someone else's, no kind of service may stop for longer than was allowed."""
        for from_s, text in service.stoppages(self.history):
            self.report("service", {"start": from_s}, text)

    def other_days(self):
        for module in judge_losses, judge_live, judge_tables:
            for violation in module.violations(self.history):
                self.report(*violation)

    def upkeep(self):
        tokens = judge_upkeep.tokens(self.history, self.during)
        for violation in (*tokens, *judge_upkeep.captures(self.history, self.deleted)):
            self.report(*violation)

    def completeness(self):
        """Every acknowledged packet was read back. So an idle or broken-off run can't pass."""
        read = defaultdict(int)
        for event in self.live("cells"):
            if not (event["hour"] is not None or event["src"] or event["dst"] or event["so_far"]):
                read[event["day"]] = max(read[event["day"]], self.allowed(event).start)
        for day in self.days.values():
            needed = max((day.needs(self.files[ack["id"]]) or 0 for ack in self.acks), default=0)
            if read[day.name] < needed:
                self.report("P1", {"start": 0, "day": day.name}, "never read back whole from a publication")
        if not self.acks or not self.history.of("finished"):
            self.report("harness", {"start": 0}, "the run didn't finish, or acknowledged nothing")
