"""Combines the machines' reports: checks each answer against the truth, and prints the times."""

import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from bench.day import faults, reports
from bench.day.reports import BACKLOG, Failed, Faulted, Load, Prepared, Published, Queried, Sent, Verified
from hypersum.cli.common import print_table
from hypersum.errors import HypersumError, InvariantError
from hypersum.generate import check
from hypersum.generate.truth import Truth

T = TypeVar("T")
Row = dict[str, Any]
NAMED_FAILURES = 4


class Run:
    """`problems` gathers every reason why the run's figures don't count."""

    def __init__(self, folder: Path) -> None:
        self._reports = reports.read(folder)
        self.prepared = list({found.machine: found for found in self.all(Prepared)}.values())
        if not self.prepared or len(self.prepared) != self.prepared[0].job.machines:
            raise HypersumError(f"{folder}: only {len(self.prepared)} of the machines have reports there")
        self.job = self.prepared[0].job
        self.published = sorted(self.all(Published), key=lambda found: found.answered_s)
        self.problems = [f"machine {f.machine}, {f.step}: {f.error}" for f in self.all(Failed)]
        self._parts: dict[int, Truth] = {}
        for prepared in self.prepared:
            for close, truth in prepared.truths.items():
                self._parts.setdefault(close, Truth(self.job.traffic)).add(truth)

    def all(self, kind: type[T]) -> list[T]:
        return [found for found in self._reports if isinstance(found, kind)]

    def sent(self, close: int) -> list[Sent]:
        return [found for found in self.all(Sent) if found.close == close]

    def truth(self, at_s: float = float("inf")) -> Truth:
        """Return the truth about everything that had been offered by then."""
        truth = Truth(self.job.traffic)
        for close in {BACKLOG} | {found.close for found in self.all(Sent) if found.first_byte_s < at_s}:
            truth.add(self._parts[close])
        return truth

    def expect(self, what: str, got: object, right: object) -> bool:
        if got != right:
            self.problems.append(f"{what}: got {got}, expected {right}")
        return got == right


def _timed(run: Run, what: str, published: Published, sent: Sequence[Sent], end_s: float) -> Row:
    start_s = min((found.first_byte_s for found in sent), default=published.started_s)
    last_byte_s = max((found.last_byte_s for found in sent), default=None)
    acknowledged_s = max((found.acknowledged_s for found in sent), default=None)
    right = check.expected(run.truth(published.requested_s), samples=1)
    return {
        "what": what,
        "seconds": end_s - start_s,
        "after_last_byte": last_byte_s and end_s - last_byte_s,
        "start_spread": max((found.first_byte_s for found in sent), default=start_s) - start_s,
        "acknowledged": acknowledged_s and acknowledged_s - start_s,
        "published": published.published_s - start_s,
        "version": published.version,
        "right": run.expect(f"version {published.version}", published.answers, right),
        "timeline": published.timeline,
    }


def _close(run: Run, published: Published) -> Row:
    number, sent = published.close, run.sent(published.close)
    kind = "close after backlog" if published.step == "offer" else "close"
    kind += ", gzip hours" * (number >= run.job.closes) + f", {published.fault}" * (published.fault != "none")
    run.expect(f"senders in close {number}", len(sent), run.job.senders)
    failed = [found for found in run.all(Faulted) if found.close == number]
    if published.fault in faults.OF_COORDINATOR:
        run.expect(f"coordinators failed in close {number}", sum(f.why == "coordinator" for f in failed), 1)
    if published.fault != "none":
        chosen = len(faults.bystanders(run.job, number, published.fault))
        run.expect(f"others failed in close {number}", sum(f.why == "bystander" for f in failed), chosen)
        if any(found.restored_s < published.answered_s for found in failed):
            run.problems.append(f"close {number} ended only after a failed node had come back")
    row = _timed(run, kind, published, sent, published.answered_s)
    return row | {"close": number, "failed": [f"{found.why} {found.node}" for found in failed]}


def _times(run: Run) -> list[Row]:
    rows = []
    for published in run.published:
        if published.step == "offer":
            sent = run.sent(BACKLOG) + (run.sent(0) if published.close == 0 else [])
            row = _timed(run, "day offered", published, sent, published.published_s)
            rows.append(row | {"start_spread": None, "bytes": sum(found.size for found in sent)})
        if published.step == "rebuild":
            rows.append(_timed(run, "rebuild", published, [], published.published_s))
        if published.close != BACKLOG:
            rows.append(_close(run, published))
    return rows


def _readers(run: Run) -> Row:
    """Every reader of a version must get the same answers, and a later version never fewer packets."""
    readers = run.all(Queried)
    latencies = sorted(latency for reader in readers for latency in reader.latencies_ms)
    if not readers:
        return {}
    answers = {found.version: reports.in_brief(found.answers) for found in run.published}
    for reader in readers:
        run.problems += [f"a reader failed: {error}" for error in sorted(set(reader.errors))]
        for version, seen in reader.seen.items():
            run.expect(f"a reader of version {version}", seen, {answers.setdefault(version, min(seen))})
    totals = [answers[version][0] for version in sorted(answers)]
    run.expect("totals by version", totals, sorted(totals))
    shares = {"median_ms": 0.5, "p99_ms": 0.99, "worst_ms": 1}
    spread = {name: latencies[int(at * (len(latencies) - 1))] for name, at in shares.items() if latencies}
    return {"readers": len(readers), "sets_of_answers": len(latencies), **spread}


def _verified(run: Run, version: int) -> Row:
    shares = list({found.machine: found for found in run.all(Verified) if found.version == version}.values())
    truth = run.truth(next((found.requested_s for found in run.published if found.version >= version), 1e99))
    run.expect("machines that verified", len(shares), run.job.machines)
    run.expect("sampled rows and columns", [s.answers for s in shares if s.answers], [check.expected(truth)])
    try:
        cells = check.compare_sums(truth, (sums for share in shares for sums in share.sums))
    except InvariantError as error:
        run.problems.append(str(error))
        return {}
    run.expect("cells in the manifest", shares[0].manifest_cells, cells)
    slowest_s = max(share.seconds for share in shares)
    found = {"version": version, "packets": sum(truth.packets), "cells": cells, "seconds": slowest_s}
    return found | {"fan_out": truth.fan_out, "fan_in": truth.fan_in}


def results(folder: Path) -> Row:
    run = Run(folder)
    times = _times(run)
    kinds = {row["what"]: [other for other in times if other["what"] == row["what"]] for row in times}
    return {
        "job": msgspec.to_builtins(run.job),
        "generating": {
            "slowest_s": max(found.seconds for found in run.prepared),
            "cpu_s": sum(found.cpu_s for found in run.prepared),
            "packets": sum(sum(truth.packets) for found in run.prepared for truth in found.truths.values()),
        },
        "times": times,
        "summary": [
            {
                "what": what,
                "runs": len(rows),
                "median_s": statistics.median(row["seconds"] for row in rows),
                "worst_s": max(row["seconds"] for row in rows),
                "worst_after_last_byte_s": max(row["after_last_byte"] or 0 for row in rows) or None,
            }
            for what, rows in kinds.items()
        ],
        "readers": _readers(run),
        "verified": [_verified(run, version) for version in sorted({v.version for v in run.all(Verified)})],
        "load": [msgspec.to_builtins(load) for load in sorted(run.all(Load), key=lambda load: load.at_s)],
        "problems": run.problems,
    }


def _line(values: Row) -> str:
    shown = {name: round(value, 2) if isinstance(value, float) else value for name, value in values.items()}
    return ", ".join(
        f"{name} {value:,}" if type(value) is int else f"{name} {value}" for name, value in shown.items()
    )


def show(found: Row) -> None:
    for rows in found["times"], found["summary"]:
        if rows:
            columns = [name for name in rows[0] if name not in ("timeline", "failed", "close", "bytes")]
            print_table(columns, [[row[name] for name in columns] for row in rows])
            print()
    for row in found["times"]:
        print(
            f"{row['what']}, version {row['version']}: {_line(row['timeline'])}",
            *row.get("failed", ())[:NAMED_FAILURES],
            sep="; ",
        )
    for verified in found["verified"]:
        print(f"verified: {_line(verified)}")
    for name in "generating", "readers", "moved_gb", "every_cell", "build":
        if found.get(name):
            print(f"{name}: {_line(found[name])}")
    if found["load"]:
        most = {
            name: max(load[name] for load in found["load"]) for name in found["load"][0] if name[:4] == "most"
        }
        print(f"nodes: {_line(most)}")
    print(*(f"PROBLEM: {problem}" for problem in found["problems"][:50]), sep="\n")
    print("FAILED" if found["problems"] else "Every answer is right.")
