"""Judges the days of `lost_days`. Each file has a cell of its own, so a read shows which files it holds."""

import math
from collections import Counter

from tests.faults import model
from tests.faults.captures import SERVER


def violations(history):
    """Yield each broken promise, with its event and a text."""
    for day in history.of("lost-day"):
        yield from _Day(history, day).violations()


class _Day:
    def __init__(self, history, event):
        self.history, self.name, self.lost, self.ids = history, event["day"], event["lost"], event["ids"]
        self.cells = [sum(map(Counter, hours), Counter()) for hours in event["cells"]]
        self.acks, self.asked = self.answered("lost-send"), self.of("lost-publish")[:1]
        self.given_up = self.answered("give-up")
        # A node may repeat a call whose answer it lost, so "no such day" can follow the deletion too.
        self.maybe_given_up = [e for e in self.of("give-up") if e.get("status") not in (400, 429)]

    def of(self, kind):
        return [event for event in self.history.of(kind) if event["day"] == self.name]

    def answered(self, kind):
        return [event for event in self.of(kind) if "reply" in event]

    def owed(self, by_s, read):
        """Return the files acknowledged by then, less those that a give-up may have taken before the read."""
        ends = (event["end"] for event in self.maybe_given_up if event["start"] < read["end"])
        since_s = max(ends, default=-math.inf)
        return {ack["file"] for ack in self.acks if since_s < ack["start"] and ack["end"] < by_s}

    def violations(self):
        resent = [ack for ack in self.acks if ack["file"] == self.lost][1:]
        for event in self.given_up:
            if any(ack["end"] < event["start"] for ack in resent):
                yield "P1", event, "a day was given up after a re-send had healed it"
        for event in self.answered("salvage"):
            named = [capture["receipt"] for capture in event["reply"]["left_out"]]
            healed = any(ack["end"] < event["start"] for ack in resent)
            if named not in ([], [] if healed else [self.ids[self.lost]]):
                yield "salvage", event, f"it leaves out {named}, which can be counted"
        for read in self.answered("lost-read"):
            yield from self.read(read)

    def read(self, read):
        got = model.parse_csv(self.history.body(read["reply"]))
        shown = {number for number in range(len(self.cells)) if f"172.16.0.{number},{SERVER}" in got}
        if got != sum((self.cells[number] for number in shown), Counter()):
            yield "P2", read, f"its cells are not those of files {shown}"
        for event in self.given_up:
            again = {e["file"] for e in self.of("lost-send") if e["end"] > event["start"]}
            if event["end"] < read["start"] and shown - again:
                yield "deletion", read, f"files {shown - again} outlive the give-up"
        if not read["so_far"]:
            healed = any(event["end"] < read["start"] for event in self.of("lost-healed"))
            owed = self.owed(read["start"] if healed else self.asked[0]["start"], read)
            if owed - shown:
                yield "P5", read, f"it is published without files {owed - shown}"
            # All or nothing of what came before the loss, whether or not a give-up was answered.
            first = {ack["file"] for ack in self.acks if ack["end"] < self.asked[0]["start"]}
            if (first - {self.lost}) & shown and first - shown:
                yield "P5", read, f"it is published with only {first & shown} of files {first}"
        for event in self.answered("salvage"):
            lacks = self.owed(event["start"], read) - shown - {self.lost}
            if lacks and read["so_far"] and event["end"] < read["start"] and event["reply"]["left_out"]:
                yield "salvage", read, f"the salvaged day lacks files {lacks}"
