"""Checks each of a run's answers against the truth, and works out its figures."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any, TypeVar

from msgspec.structs import replace

from bench.day import analysts, faults, reports, steps
from bench.day.reports import Began, Published, Sent, Used
from hypersum.errors import InvariantError
from hypersum.generate import check
from hypersum.generate.flows import VICTIM
from hypersum.generate.truth import Truth

T = TypeVar("T")
Row = dict[str, Any]
FLOOR_FACTOR, ALLOWANCE_S = 1.3, 1.5  # The target for a close.
FAULT_ALLOWANCE_S, BACKLOG_FACTOR, READERS_FACTOR = 4, 2, 1.2
LIVE_TARGET_S = 2
CALLED_DOWN = "node N is down"
CLOSE_TIMES = "seconds", "median_s", "acknowledged_s", "after_ack_s", "round_s", "read_s", "timeline"


class Step:
    def __init__(self, began: Began) -> None:
        self.job, self.text, self.at_s = began.job, began.step, began.at_s
        self.coordinator, self._lost_before = began.coordinator, began.lost
        self.name, self.mix, self.condition = steps.parse(began.step)
        self.reports: list[reports.Report] = []

    @property
    def lost(self) -> set[int]:
        return {*self._lost_before, *(found.machine for found in self.all(reports.Lost))}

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
        elif found:  # A machine that is lost before the first step is in its `Began`.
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


def _machines(step: Step, seconds: float) -> Row:
    """Return the median and the highest of the nodes' shares of a core, and of their peaks of memory."""
    job, found = step.job, {}
    for name, machines in ("workers", job.nodes[job.controls :]), ("control", job.nodes[: job.controls]):
        if used := step.used(machines):
            cpu, memory = [u.node_cpu_s / seconds for u in used], [u.memory_bytes >> 20 for u in used]
            found[name] = (
                f"{median(cpu):.2f} to {max(cpu):.2f} cores, {median(memory):.0f} to {max(memory)} MiB"
            )
    return found


class Judge:
    """`problems` gathers every reason why the run's figures don't count."""

    def __init__(self, run: list[Step]) -> None:
        self.problems: list[str] = []
        self._truth = Truth(run[0].job.traffic)
        self._sent_bytes = 0
        self._listed = 0, 0
        self._wire_bytes: Counter[str] = Counter()
        self._counts: Counter[str] = Counter()
        self._before = ""  # The name of the last step.
        self._has_backlog = False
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
            self._wire_bytes.update(offered.wire_bytes)
            self._listed = self._listed[0] + offered.listed[0], self._listed[1] + offered.listed[1]
        self._has_backlog |= step.text in ("backlog", "steady")
        row: Row = {
            "step": step.text,
            "at_s": step.at_s,
            "seconds": step.all(reports.Ended)[0].at_s - step.at_s,
        }
        seconds = max(row["seconds"] + steps.AHEAD_S.get(step.condition or step.name, 0), 0.1)
        row["busy"] = sum(used.cpu_s for used in nodes) / len(nodes) / seconds
        row["stolen"] = sum(used.stolen_s for used in nodes) / len(nodes) / seconds
        row["lost"] = sorted(step.lost)
        row["nodes"] = _machines(step, seconds)
        row["called_down"] = sum(used.warnings.get(CALLED_DOWN, 0) for used in nodes)
        row["new_terms"] = sum(used.terms for used in nodes)
        row["coordinator"] = next((f"machine {used.machine}" for used in nodes if used.terms), "")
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
        if "round_s" in row and "acknowledged_s" in row:
            row["after_ack_s"] = row["seconds"] - row["acknowledged_s"]
        if not self._has_met_fault(step):
            row = {name: value for name, value in row.items() if name not in CLOSE_TIMES}
        if step.name in ("ask", "bytes"):
            row["commands"] = self._commands(step)
        steps.advance(self._counts, step.text)
        self._before = step.name
        return row | (self._verified(step) if step.name == "verify" else {})

    def _sent(self, step: Step, packets: int) -> Row:
        sent = sorted(step.all(Sent), key=lambda found: found.acknowledged_s)
        times = [found.acknowledged_s - step.at_s for found in sent]
        self._sent_bytes += sum(found.size for found in sent)
        row = {"packets": packets, "median_s": median(times), "acknowledged_s": times[-1]}
        if step.name == "backlog":
            row |= {"seconds": times[-1], "Mpps_a_node": packets / times[-1] / len(step.job.nodes) / 1e6}
        if step.name == "steady" or step.mix == "late":
            written, size = sum(used.written_bytes for used in step.all(Used)), sum(s.size for s in sent)
            row["written"] = {"MB": written / 1e6, "over_sent": written / size}
        if step.name in ("backlog", "tiny"):
            count, nodes = sum(found.files for found in sent), step.used(step.job.nodes)
            node_ms = sum(used.node_cpu_s for used in nodes) * 1000 / count
            row["files"] = {"count": count, "a_second": count / times[-1], "node_ms_each": node_ms}
            row["files"]["sender_threads"] = max(found.threads for found in sent)
        slowest = f"machine {sent[-1].machine}, {sent[-1].file}, {sent[-1].size / 1e6:.0f} MB"
        costs = {} if step.name == "live" else _costs(step, packets)  # Most of those came before the step.
        return row | {"slowest": slowest, "slowest_file": sent[-1].file, "costs": costs}

    def _published(self, step: Step, published: Published) -> Row:
        truth, got = self._truth, published.answers
        if not self._has_backlog:  # Then only a scanner or a flood in the last files makes a top list known.
            fan_in = truth.fan_in if str(VICTIM) in truth.fan_in else dict([got.top_fan_in])
            truth = replace(truth, fan_out=truth.fan_out or dict([got.top_fan_out]), fan_in=fan_in)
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
        close, lost = self._counts.total() + 1, self._counts["lost"]
        wanted = faults.failing(step.job, step.condition, step.coordinator, close, lost)
        self._expect(step, "failed machines", set(failed) - step.lost, set(wanted) - step.lost)
        row: Row = {"failed": failed[:12]} if failed else {}
        if step.name == "live":
            row["target_s"] = LIVE_TARGET_S
        elif floor_s := self._floors.get(step.mix):
            row |= {"floor_s": floor_s} | self._target(step, floor_s)
        if step.condition in ("readers", "heavy"):
            row["readers"] = self._readers(step)
        if step.condition == "cut":
            row["cut"] = self._cut(step)
        for repaired in step.all(reports.Repaired):
            row["repair"] = {"seconds": repaired.seconds, "missing_copies": repaired.missing_copies}
        for first in step.all(reports.Recovered):
            got = reports.in_brief(first.answers)
            self._expect(step, "first answers", got, self._answers.setdefault(first.version, got))
            row["first_answers_s"] = first.answered_s - step.at_s
        return row

    def _has_met_fault(self, step: Step) -> bool:
        """Whether all of a close's faults came before its publication. Otherwise its times mean nothing."""
        fault_s = max((found.at_s for found in step.all(reports.Faulted)), default=0)
        if missed := [one.published_s for one in step.all(Published) if one.published_s <= fault_s]:
            late = f"its fault came {fault_s - missed[0]:.2f} s after the publication"
            self.problems.append(f"{step.text}: {late}: lower --fault-after")
        return not missed

    def _target(self, step: Step, floor_s: float) -> Row:
        target_s = FLOOR_FACTOR * floor_s + ALLOWANCE_S
        if step.condition == "restart" or step.mix == "late":
            return {}
        if step.condition in ("readers", "heavy"):
            return {"target_s": target_s * READERS_FACTOR}
        if step.condition:
            return {"target_s": target_s + FAULT_ALLOWANCE_S}
        return {"target_s": target_s * (BACKLOG_FACTOR if self._before == "backlog" else 1)}

    def _cut(self, step: Step) -> Row:
        """A partition counts if it began during the uploads, and lasted until the answers were in."""
        cuts = [found.cut_s for found in step.all(reports.Faulted) if found.cut_s] or [(0, 0)]
        from_s, until_s = max(cut[0] for cut in cuts), min(cut[1] for cut in cuts)
        for published in step.all(Published):
            in_order = step.at_s < from_s < published.requested_s < published.answered_s < until_s
            self._expect(step, "the partition covers the close", in_order, True)
        return {"from_s": from_s - step.at_s, "until_s": until_s - step.at_s}

    def _commands(self, step: Step) -> Row:
        right = analysts.right_answers(self._truth, self._listed) | dict(self._wire_bytes)
        for asked in step.all(reports.Asked):
            got = asked.answer
            if asked.command == "hunt":  # Only of the planted scanners is it known that they must be found.
                got = [address for address in got if address in right["hunt"]]
            self._expect(step, asked.command, got, right[asked.command])
        times = {
            name: [one.seconds for one in step.all(reports.Asked) if one.command == name] for name in right
        }
        return {name: max(seconds) for name, seconds in times.items() if seconds}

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
        self._expect(step, "machines", len(shares), step.job.client + 1 - len(step.lost))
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
        held = sorted(filter(None, (share.stored_bytes.get("captures", 0) >> 20 for share in shares))) or [0]
        return {
            "verified": {"packets": sum(truth.packets), "cells": cells},
            "disk_over_sent": disk,
            "captures_MiB": {"least": held[0], "median": held[len(held) // 2], "most": held[-1]},
        }
