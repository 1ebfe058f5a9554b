"""What analysts do: the readers beside a close, and the real commands with their right answers."""

import csv
import json
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from ipaddress import IPv4Address
from operator import itemgetter
from typing import Any

import numpy as np
from msgspec.structs import astuple, replace

from bench.day import reports
from bench.day.job import Machine
from hypersum.analysis.query.host import host
from hypersum.analysis.query.stats import reports as reports_on
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError
from hypersum.generate import check
from hypersum.generate.flows import SCANNER, Flows, Network
from hypersum.generate.laws import Words
from hypersum.generate.traffic import Kind, Traffic
from hypersum.generate.truth import Truth, sampled_hosts

READER_PAUSE_S = 0.25
READER_ERRORS = 5  # One is enough to fail the run.
LONG_TOP = 1000  # The longest list that is stored. One more entry needs every cell of the day.
LISTED_RANKS = range(1_000_000, 1_250_000, 100)  # 2,500 ordinary hosts, as sources and as destinations.
FILTER_BITS = 20
WIRE_LENGTH_AT = 12  # In a record of a pcap file.
Commands = dict[str, tuple[list[str], Callable[[Any], Any]]]  # The words, and what to keep of the output.


def ask(cluster: Cluster, traffic: Traffic) -> tuple[View, check.Answers]:
    view = View.open(cluster, Selection((traffic.day,)))
    return view, check.ask(view, traffic, samples=1)


def _unused(reader: int, turn: int = 0) -> str:
    """Return an address of no packet. Leaving it out changes no answer, but makes a question new."""
    return str(IPv4Address("240.0.0.0") + (reader << 12) + turn % 4096)


def _ask_something_else(view: View, answers: check.Answers, traffic: Traffic, reader: int, turn: int) -> None:
    """Scan the day, read a list of addresses, or profile the scanner."""
    by = Filter(exclude=Addresses.parse([_unused(reader, turn)]))
    kind, own = (reader + turn) % 3, view.where(filter=by)
    if kind == 0 and (first := astuple(check.top(own, "fan-out", 1)[0])) != answers.top_fan_out:
        raise HypersumError(f"a scan ranks {first} first, and the summaries {answers.top_fan_out}")
    if kind == 1:
        listed = Addresses.covering([(_listed(traffic)[:, None],) * 2])
        reports_on([view.where(filter=replace(by, either=listed))], {}, degrees=False)
    if kind == 2:
        host(own, str(SCANNER))


@contextmanager
def reading(machine: Machine, *, is_heavy: bool) -> Iterator[reports.Queried]:
    """Ask for a close's answers again and again. A heavy reader has questions of its own between them."""
    report, stop, traffic = reports.Queried([], [], {}), threading.Event(), machine.job.traffic

    def read_once(cluster: Cluster) -> None:
        started_s = time.time()
        view, answers = ask(cluster, traffic)
        report.latencies_ms.append(round((time.time() - started_s) * 1000))
        report.seen.setdefault(view.manifests[traffic.day].version, set()).add(reports.in_brief(answers))
        if is_heavy:
            _ask_something_else(view, answers, traffic, machine.index, len(report.latencies_ms))

    def read() -> None:
        with Cluster(machine.client_file) as cluster:
            while not stop.wait(0 if is_heavy else READER_PAUSE_S):
                try:
                    read_once(cluster)
                except HypersumError as error:
                    report.errors = [*report.errors, str(error)][:READER_ERRORS]

    (thread := threading.Thread(target=read)).start()
    try:
        yield report
    finally:
        stop.set()
        thread.join()


@cache
def _listed(traffic: Traffic) -> Words:
    network, ranks = Network(traffic), np.array(LISTED_RANKS, np.uint64)
    return np.unique([network.hosts(ranks, side, ipv6=False) for side in (0, 1)])


class ListTally:
    """Counts the packets that have a listed address at either end, and those ends."""

    def __init__(self, traffic: Traffic) -> None:
        self.packets = self.ends = 0
        self._listed, self._filter = _listed(traffic), np.zeros(2**FILTER_BITS, np.bool_)
        self._filter[self._listed % 2**FILTER_BITS] = True

    def _is_listed(self, addresses: Words) -> np.ndarray:
        found = self._filter[(addresses & 2**FILTER_BITS - 1).view(np.int64)]
        places = np.searchsorted(self._listed, addresses[found]) % len(self._listed)
        found[found] = self._listed[places] == addresses[found]
        return found

    def count(self, drawn: list[Flows]) -> None:
        for _, keys, packets in drawn:
            if keys.shape[1] == 1:
                ends = keys[:, 0] >> 32, keys[:, 0] & 2**32 - 1
                src, dst = map(self._is_listed, ends)
                self.packets += int(packets[src | dst].sum())
                self.ends += int(packets[src].sum() + packets[dst & (ends[0] != ends[1])].sum())


class ByteTally:
    """Adds up the wire lengths that the generated records state."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()

    def count(self, drawn: list[Flows], groups: list[np.ndarray]) -> None:
        for flows, records in zip(drawn, groups, strict=True):
            field = {"wire": ("<u4", WIRE_LENGTH_AT), "last": ("u1", records.itemsize - 1)}
            size = int(records.view(np.dtype(field))["wire"].sum())
            self.totals["bytes"] += size * (flows.kind != Kind.ARP)
            self.totals["a service's bytes"] += size * (flows.kind == Kind.UDP)


def byte_commands(day: str) -> Commands:
    return {
        "bytes": (["stats", day, "--bytes"], itemgetter("n_bytes")),
        "a service's bytes": (["stats", day, "--bytes", "--service", "udp/443"], itemgetter("n_bytes")),
    }


def _sizes(cells: list[dict[str, Any]]) -> list[int]:
    return [len(cells), sum(cell["packets"] for cell in cells)]


def _first_row(rows: list[dict[str, Any]]) -> list[Any]:
    """Each close sends further files of the last hour, so the day has a note on their overlap."""
    row = dict(rows[0])
    others = [caveat for caveat in row.pop("caveats", ()) if caveat["kind"] != "overlap"]
    return [*row.values(), *others]


def packet_commands(machine: Machine) -> Commands:
    """Write the list of addresses that some of the commands name, and return them all."""
    traffic, list_file = machine.job.traffic, machine.folder / "listed.txt"
    list_file.write_text("".join(f"{IPv4Address(int(one))}\n" for one in _listed(traffic)))
    listed = f"@{list_file}"
    day, ((source, *_), (destination, *_)) = traffic.day, sampled_hosts(traffic)

    own = [] if machine.is_client else ["--exclude", _unused(machine.index)]  # A crowd's questions differ.

    def totals(found: dict[str, Any]) -> list[int]:
        return [found["total"]["destinations"], found["total"]["sent"]]

    return {
        "row": (["query", day, "--src", source], _sizes),
        "column": (["query", day, "--dst", destination], _sizes),
        "top": (["top", day], _first_row),
        "long top": (["top", day, "-n", str(LONG_TOP)], _first_row),
        "host": (["host", source, day], totals),
        "scanner's host": (["host", str(SCANNER), day, *own], totals),
        "hunt": (
            ["hunt", day, *own],
            lambda found: sorted({f["address"] for f in found if f["kind"] == "scan"}),
        ),
        "list": (["stats", day, "--either", listed, *own], lambda found: found["n_packets"]),
        "seen": (["seen", day, "--either", listed, *own], lambda found: sum(row["packets"] for row in found)),
        "export": (
            ["export", day, "--either", listed, *own],
            lambda rows: sum(int(r["packets"]) for r in rows),
        ),
    }


def run_commands(
    machine: Machine, commands: Commands, timeout_s: float
) -> Iterator[reports.Asked | reports.Failed]:
    for name, (words, brief) in commands.items():
        command = [sys.executable, "-m", "hypersum", *words, "--store", machine.client_file]
        started_s = time.time()
        try:
            output = subprocess.check_output(command + ["--json"] * (name != "export"), timeout=timeout_s)
        except subprocess.SubprocessError as error:
            yield reports.Failed(machine.index, f"{name}: {error}")
            continue
        seconds = time.time() - started_s
        found = csv.DictReader(output.decode().splitlines()) if name == "export" else json.loads(output)
        yield reports.Asked(name, seconds, brief(found))


def right_answers(truth: Truth, listed: tuple[int, int]) -> dict[str, Any]:
    row, column = (
        [len(peers), sum(peers.values())]
        for peers in (next(iter(lines.values())) for lines in (truth.rows, truth.columns))
    )
    first = list(check.expected(truth).top_fan_out)
    return {
        "row": row,
        "column": column,
        "top": first,
        "long top": first,
        "host": row,
        "scanner's host": [truth.fan_out[str(SCANNER)]] * 2,
        "hunt": sorted(truth.fan_out),
        "list": listed[0],
        "seen": listed[1],
        "export": listed[0],
    }
