"""The whole run on one machine: a local cluster, and a process in place of each machine."""

import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from bench.day import judge
from bench.day.faults import OwnNode
from bench.day.job import Job, Machine
from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from hypersum.analysis.view import View
from hypersum.errors import HypersumError, InvariantError
from hypersum.generate import check
from hypersum.generate.traffic import plan_files
from hypersum.generate.truth import Truth
from hypersum.store.source import Source


class Machines:
    def __init__(self, folder: Path, job: Job) -> None:
        self.folder, self.job, self.reports = folder, job, folder / "reports"
        self.folders = [folder / "machines" / str(index) for index in range(job.machines)]
        self.prefixes: list[Sequence[str]] = [()] * job.machines  # Of each one's commands.
        self.link_bytes: Callable[[], int] = lambda: 0  # Sent between them so far, where that is known.
        self.moved_gb: Counter[str] = Counter()
        self.lead_s = 3 + job.machines / 12  # For the processes to start.

    def run(
        self, step: str, *arguments: object, own: Callable[[int], Sequence[object]] = lambda _: ()
    ) -> None:
        """Run a step on every machine, by the command line that separate machines use."""
        commands = (
            [
                *self.prefixes[index],
                sys.executable,
                "-m",
                "bench.day",
                step,
                "--dir",
                folder,
                *arguments,
                *own(index),
            ]
            for index, folder in enumerate(self.folders)
        )
        before = self.link_bytes()
        processes = [subprocess.Popen(list(map(str, command)), stdout=sys.stderr) for command in commands]
        if any([process.wait() for process in processes]):  # noqa: C419
            raise HypersumError(f"{step} failed on a machine")
        if self.link_bytes() > before and step not in ("node", "prepare"):
            self.moved_gb[step] += (self.link_bytes() - before) / 1e9

    def adopt(self, nodes: Sequence[OwnNode]) -> None:
        for folder, node in zip(self.folders, nodes, strict=True):
            node.save(folder)

    def soon(self) -> float:
        return time.time() + self.lead_s


def compare_every_cell(source: Source, run: judge.Run) -> int:
    job = run.job
    last = [job.last_files(machine) for machine in range(job.machines)]
    files = plan_files(job.traffic) + [file for own in last for file in own.values()]
    return check.compare_cells(source, source.manifest(job.traffic.day), run.truth(), files)


def time_build(machines: Machines, truth: Truth) -> dict[str, float]:
    """Time `hypersum build` on the backlog, start-up included, and check what it wrote."""
    out = machines.folder / "built"
    captures = [path for folder in machines.folders if (path := Machine.load(folder).captures).exists()]
    started_s = time.monotonic()
    subprocess.run([sys.executable, "-m", "hypersum", "build", *captures, "--out", out], check=True, stdout=2)
    seconds = time.monotonic() - started_s
    source = open_source(out)
    view = View.open(source, Selection((truth.traffic.day,)))
    cells = check.compare_sums(truth, check.sum_tiles(source, view.manifests[truth.traffic.day]))
    if check.ask(view, truth.traffic) != check.expected(truth):
        raise InvariantError(f"{out}: the sampled rows and columns differ from the truth")
    return {"seconds": seconds, "packets": sum(truth.packets), "cells": cells}
