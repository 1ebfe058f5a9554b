"""Each data route of one console, which runs through all the faults, asked about the analysts' day.

As in `analysts.py`, each question returns its answer and the truth.
"""

import ipaddress
from collections import Counter
from datetime import datetime
from itertools import count

from hypersum.console.calls import PARAMETERS
from tests.faults import model
from tests.faults.captures import SERVER, frame
from tests.faults.history import Failed

ALL = 10_000  # The longest list.


class Panels:
    def __init__(self, analysts, running):
        self._analysts, self._running, self._numbers = analysts, running, count()
        self._written, self._day = analysts.written, analysts.day
        self._cells = analysts.whole(self._written)
        self.questions = [getattr(self, name) for name in vars(Panels) if name.startswith("console_")]

    def get(self, route, **query):
        """No two queries are equal, so that the cluster answers, and not the console's cache."""
        blank = f"{next(self._numbers):b}".replace("0", " ").replace("1", "\t")  # It selects every hour.
        query |= {
            name: text for name, text in [("day", self._day), ("hour", blank)] if name in PARAMETERS[route]
        }
        try:
            status, answer = self._running.get(route, **query)
        except TimeoutError as error:
            raise Failed(f"{route}: no answer in time") from error
        if status != 200:
            raise Failed(answer["error"], status)
        return answer

    def console_days(self):
        own = (day for day in self.get("days") if day["day"] == self._day)
        listed = [(day["version"] > 0, day["unpublished"]) for day in own]
        files = len({(packet.tap, packet.hour) for packet in self._written})
        return (listed, self.get("pin")["files"]), ([(True, 0)], files)

    def console_filling(self):
        got = self.get("filling")
        taps = {tap["name"]: tap["packets"] for tap in got["taps"] if any(tap["packets"])}
        totals = [got["totals"][state]["packets"] for state in ("included", "pending")]
        return (taps, totals), (self._analysts.hours_of_taps(), [len(self._written), 0])

    def console_overview(self):
        got, want = self.get("overview"), model.statistics(self._cells)
        stats = {name: got["stats"][name] for name in want}
        return (got["totals"]["packets"], stats), (len(self._written), want)

    def console_hourly(self):
        want = Counter(packet.hour for packet in self._written)
        return [hour["packets"] for hour in self.get("hourly")], [want[hour] for hour in range(24)]

    def console_series(self):
        want = Counter(packet.hour for packet in self._written if packet.pair[1] == SERVER)
        return [hour["packets"] for hour in self.get("series", dst=SERVER)], [want[n] for n in range(24)]

    def console_seen(self):
        rows = self.get("seen", either=SERVER, dst=SERVER, links=1, n=ALL)["entries"]
        sources = [packet.pair[0] for packet in self._written if packet.pair[1] == SERVER]
        return [sum(row[name] for row in rows) for name in ("received", "peers")], [
            len(sources),
            len(set(sources)),
        ]

    def console_heat(self):
        want = Counter()
        for cell, packets in self._cells.items():
            if "." in cell:
                want[tuple(int(ipaddress.IPv4Address(end)) >> 26 for end in cell.split(","))] += packets
        return {(row, column): packets for row, column, packets in self.get("heat")["cells"]}, dict(want)

    def console_top(self):
        got = {entry["address"]: entry["value"] for entry in self.get("top", by="fan-in", n=ALL)["entries"]}
        return got, dict(model.rankings(self._cells)["fan-in"])

    def console_bytes(self):
        """Every addressed frame is of protocol 253, so that service must give the same bytes."""
        want = Counter()
        for pair, packets in Counter(
            packet.pair for packet in self._written if packet.pair[1] == SERVER
        ).items():
            want[pair[0]] += packets * len(frame(pair))
        lists = (
            self.get("bytes", by="src-bytes", dst=SERVER, n=ALL, **only)["entries"]
            for only in ({}, {"service": "253"})
        )
        got = [{entry["address"]: entry["value"] for entry in entries} for entries in lists]
        return (got, self.get("bytes", dst=SERVER)["bytes"]), ([dict(want)] * 2, want.total())

    def console_minutes(self):
        got = {
            (row["tap"], datetime.fromisoformat(row["time"]).timestamp()): row["packets"]
            for row in self.get("minutes", by="tap")["entries"]
        }
        return got, dict(Counter((packet.tap, packet.second // 60 * 60) for packet in self._written))

    def console_findings(self):
        return self._analysts.planted(self.get("findings")["found"])

    def console_host(self):
        got = {
            peer["address"]: peer["value"] for peer in self.get("host", address=SERVER, n=ALL)["top_sources"]
        }
        return got, dict(Counter(packet.pair[0] for packet in self._written if packet.pair[1] == SERVER))

    def console_drill(self):
        got = {row["tap"]: row["packets"] for row in self.get("drill", fields="tap", dst=SERVER)["entries"]}
        return got, dict(Counter(packet.tap for packet in self._written if packet.pair[1] == SERVER))

    def console_changes(self):
        """There is only one day, so any change is a cell that one of two reads got wrong."""
        got = self.get("changes", against_day=self._day)
        scaled = [one for one in got.pop("caveats", []) if one["kind"] == "scaled"]
        return (got, scaled), ({"entries": [], "matched": 0}, [])
