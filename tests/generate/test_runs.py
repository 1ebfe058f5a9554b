"""The demo and the benchmark, as they are run, on small days."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from bench.day import judge

ROOT = Path(__file__).parents[2]


def run(*arguments, **options):
    result = subprocess.run([sys.executable, "-m", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_the_demo_finds_the_scanner_and_leaves_nothing(tmp_path):
    output = run("hypersum", "demo", "--packets", "1e5", env=os.environ | {"TMPDIR": str(tmp_path)})
    assert "cells are right" in output
    assert "203.0.113.9 is the scanner. It was active in hour 14." in output
    assert not list(tmp_path.glob("hypersum-demo-*"))


@pytest.fixture(scope="module")
def benchmark(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bench")
    sizes = "--packets-each=5e4", "--file-packets=2e4", "--largest-mixed=3e4"
    steps = "--steps=start floor:equal backlog close:equal close:mixed close:flood ask rebuild verify bytes"
    machines = "--nodes=2", "--controls=1", "--taps=2"
    output = run(
        "bench.day", "local", *machines, *sizes, steps, "--keep", "--json", "--dir", folder, cwd=ROOT
    )
    (reports,) = (path.read_text() for path in folder.glob("*/*/reports.jsonl"))
    shutil.rmtree(folder)
    return json.loads(output), reports


def test_the_benchmark_times_and_checks_each_step(benchmark):
    found, _ = benchmark
    rows = {row["step"]: row for row in found["steps"]}
    assert [rows[step]["packets"] for step in ("backlog", "close:equal")] == [100_000, 40_000]
    assert rows["close:equal"]["floor_s"] == min(r["seconds"] for r in found["steps"] if r["step"][0] == "f")
    assert rows["verify"]["verified"]["packets"] == 180_000 + rows["close:mixed"]["packets"]
    assert found["problems"] == []


@pytest.mark.parametrize(
    ("kind", "spoil"),
    [
        ("Published", lambda report: report["answers"].update(packets=139_999)),
        ("Published", lambda report: report["answers"]["top_fan_in"].__setitem__(1, 7)),
        ("Verified", lambda report: report.update(sums=report["sums"][1:])),
        ("Asked", lambda report: report.update(answer=[])),
        ("Offered", lambda report: report["listed"].__setitem__(0, report["listed"][0] + 1)),
        ("Offered", lambda report: report["wire_bytes"].update(bytes=report["wire_bytes"]["bytes"] + 1)),
        ("Verified", lambda report: report.update(manifest_cells=1)),
        ("Sent", lambda report: report.update(type="Faulted")),
    ],
)
def test_the_judge_notices_a_wrong_report(benchmark, tmp_path, kind, spoil):
    found = [report for line in benchmark[1].splitlines() for report in json.loads(line)]
    for report in found:
        if report["type"] == kind:
            spoil(report)
    (path := tmp_path / "reports.jsonl").write_text(json.dumps(found))
    assert judge.Judge(judge.read_steps(path)).problems


@pytest.mark.parametrize("is_late", [False, True])
def test_a_close_that_is_over_before_its_fault_fails_and_has_no_time(benchmark, tmp_path, is_late):
    found = [report for line in benchmark[1].splitlines() for report in json.loads(line)]
    began = next(at for at, report in enumerate(found) if report.get("step") == "close:equal")
    published = next(report for report in found[began:] if report["type"] == "Published")
    found[began].update(step="close:equal:kill", coordinator=0)
    at_s = published["published_s"] + (0.1 if is_late else -0.1)
    found[began + 1 : began + 1] = [{"type": "Faulted", "machine": node, "at_s": at_s} for node in (0, 1)]
    (path := tmp_path / "reports.jsonl").write_text(json.dumps(found))
    verdict = judge.Judge(judge.read_steps(path))
    (row,) = (row for row in verdict.rows if row["step"] == "close:equal:kill")
    assert len(verdict.problems) == is_late and ("seconds" in row) == ("after_ack_s" in row) != is_late
