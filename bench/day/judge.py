"""Checks each of a run's answers against the truth, and works out its figures."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any, TypeVar

from msgspec.structs import replace

from bench.day import reports, steps
from bench.day.reports import Began, Published, Sent, Used
from hypersum.errors import InvariantError
from hypersum.generate import check
from hypersum.generate.truth import Truth

T = TypeVar("T")
Row = dict[str, Any]
FLOOR_FACTOR, ALLOWANCE_S = 1.3, 1.5  # The target for a close.


class Step:
    def __init__(self, began: Began) -> None:
        self.job, self.text, self.at_s = began.job, began.step, began.at_s
        self.name, self.mix, self.condition = steps.parse(began.step)
        self.reports: list[reports.Report] = []

    def all(self, kind: type[T]) -> list[T]:
        return [found for found in self.reports if isinstance(found, kind)]

    def used(self, machines: Iterable[int]) -> list[Used]:
        return [used for used in self.all(Used) if used.machine in machines]


def read_steps(path: Path) -> list[Step]:
    """Return the steps that ended."""
    found: list[Step] = []
    for report in reports.read(path):
        if isinstance(report, Began):
            found.append(Step(report))
        else:
            found[-1].reports.append(report)
    return [step for step in found if step.all(reports.Ended)]


def _costs(step: Step, packets: int) -> Row:
    """Return what a packet cost: nanoseconds of the process and of the whole machine, and bytes."""
    sent, taps, nodes = step.all(Sent), step.used(step.job.taps), step.used(step.job.nodes)
    return {
        "send_ns": sum(found.cpu_s for found in sent) / packets * 1e9,
        "tap_ns": sum(used.cpu_s for used in taps) / packets * 1e9,
        "node_ns": sum(used.node_cpu_s for used in nodes) / packets * 1e9,
        "node_machine_ns": sum(used.cpu_s for used in nodes) / packets * 1e9,
        "file_B": sum(found.size for found in sent) / packets,
        "tap_sent_B": sum(used.sent_bytes for used in taps) / packets,
        "node_sent_B": sum(used.sent_bytes for used in nodes) / packets,
        "written_B": sum(used.written_bytes for used in nodes) / packets,
        "send_MiB": max((found.memory_bytes >> 20 for found in sent), default=0),
    }


class Judge:
    """`problems` gathers every reason why the run's figures don't count."""

    def __init__(self, run: list[Step]) -> None:
        self.problems: list[str] = []
        self._truth = Truth(run[0].job.traffic)
        self._sent_bytes = 0
        self._answers: dict[int, tuple[int, int]] = {}  # By version.
        self._floors: dict[str, float] = {}
        for step in run:
            if len(times := [found.seconds for found in step.all(reports.Probed)]) == len(step.job.taps):
                self._floors[step.mix] = min(max(times), self._floors.get(step.mix, max(times)))
        self.rows = [self._row(step) for step in run]

    def _expect(self, step: Step, what: str, got: object, right: object) -> None:
        if got != right:
            self.problems.append(f"{step.text}, {what}: got {got}, expected {right}")

    def _row(self, step: Step) -> Row:
        self.problems += [f"{step.text}, machine {f.machine}: {f.error}" for f in step.all(reports.Failed)]
        nodes, before = step.used(step.job.nodes), sum(self._truth.packets)
        for offered in step.all(reports.Offered):
            self._truth.add(offered.truth)
        row: Row = {
            "step": step.text,
            "at_s": step.at_s,
            "seconds": step.all(reports.Ended)[0].at_s - step.at_s,
        }
        row["busy"] = sum(used.cpu_s for used in nodes) / len(nodes) / max(row["seconds"], 0.1)
        row["node_MiB"] = max(used.memory_bytes for used in nodes) >> 20
        row["warnings"] = dict(sum((Counter(used.warnings) for used in nodes), Counter()).most_common(5))
        if times := [found.seconds for found in step.all(reports.Probed)]:
            row |= {"seconds": max(times), "median_s": median(times)}
        if step.all(Sent) and (packets := sum(self._truth.packets) - before):
            row |= self._sent(step, packets)
        if step.name in ("close", "live", "publish", "rebuild"):
            self._expect(step, "publications", len(step.all(Published)), 1)
        for published in step.all(Published):
            row |= self._published(step, published)
        if step.name in ("close", "live"):
            row |= self._close(step)
        return row | (self._verified(step) if step.name == "verify" else {})

    def _sent(self, step: Step, packets: int) -> Row:
        sent = sorted(step.all(Sent), key=lambda found: found.acknowledged_s)
        times = [found.acknowledged_s - step.at_s for found in sent]
        self._sent_bytes += sum(found.size for found in sent)
        row = {"packets": packets, "median_s": median(times), "acknowledged_s": times[-1]}
        if step.name == "backlog":
            row |= {"seconds": times[-1], "Mpps_a_node": packets / times[-1] / len(step.job.nodes) / 1e6}
        slowest = f"machine {sent[-1].machine}, {sent[-1].file}, {sent[-1].size / 1e6:.0f} MB"
        costs = {} if step.name == "live" else _costs(step, packets)  # Most of those came before the step.
        return row | {"slowest": slowest, "slowest_file": sent[-1].file, "costs": costs}

    def _published(self, step: Step, published: Published) -> Row:
        truth, got = self._truth, published.answers
        if not truth.fan_out:  # Without the backlog there is no scanner, and the top lists aren't known.
            truth = replace(truth, fan_out=dict([got.top_fan_out]), fan_in=dict([got.top_fan_in]))
        self._expect(step, "answers", got, check.expected(truth, samples=1))
        self._answers[published.version] = reports.in_brief(published.answers)
        return {
            "seconds": published.answered_s - step.at_s,
            "requested_s": published.requested_s - step.at_s,
            "round_s": published.published_s - published.requested_s,
            "read_s": published.answered_s - published.published_s,
            "timeline": published.timeline,
        }

    def _close(self, step: Step) -> Row:
        self._expect(step, "senders", len(step.all(Sent)), len(step.job.taps))
        failed = sorted(found.machine for found in step.all(reports.Faulted))
        self._expect(step, "failed machines", len(failed), len(steps.failing(step.job, step.condition, 0, 0)))
        row: Row = {"failed": failed[:12]} if failed else {}
        if floor_s := self._floors.get(step.mix):
            row |= {"floor_s": floor_s, "target_s": FLOOR_FACTOR * floor_s + ALLOWANCE_S}
        return row | ({"readers": self._readers(step)} if step.condition == "readers" else {})

    def _readers(self, step: Step) -> Row:
        """Every reader of a version must get the same answers, and a later version never fewer packets."""
        readers = step.all(reports.Queried)
        for reader in readers:
            self.problems += [f"{step.text}, a reader: {error}" for error in sorted(set(reader.errors))]
            for version, seen in reader.seen.items():
                self._expect(step, f"version {version}", seen, {self._answers.setdefault(version, min(seen))})
        totals = [self._answers[version][0] for version in sorted(self._answers)]
        self._expect(step, "totals by version", totals, sorted(totals))
        times = [latency for reader in readers for latency in reader.latencies_ms] or [0]
        return {
            "readers": len(readers),
            "sets": len(times),
            "median_ms": median(times),
            "worst_ms": max(times),
        }

    def _verified(self, step: Step) -> Row:
        shares, truth = step.all(reports.Verified), self._truth
        self._expect(step, "machines", len(shares), step.job.client + 1)
        self._expect(
            step, "rows and columns", [s.answers for s in shares if s.answers], [check.expected(truth)]
        )
        try:
            cells = check.compare_sums(truth, (sums for share in shares for sums in share.sums))
        except InvariantError as error:
            self.problems.append(str(error))
            return {}
        self._expect(step, "cells in the manifest", {share.manifest_cells for share in shares}, {cells})
        stored = sum((Counter(share.stored_bytes) for share in shares), Counter())
        disk = {name: size / max(1, self._sent_bytes) for name, size in stored.items()}
        return {"verified": {"packets": sum(truth.packets), "cells": cells}, "disk_over_sent": disk}
