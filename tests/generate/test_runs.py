"""The demo and the benchmark, as they are run, on small days."""

import json
import os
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
    small = "--machines", "2", "--packets-each", "5e4", "--file-packets", "2e4", "--closes", "1"
    output = run("bench.day", "local", *small, "--every-cell", "--keep", "--json", "--dir", folder, cwd=ROOT)
    return json.loads(output), [path.read_text() for path in folder.glob("*/reports/*")]


def test_the_benchmark_times_and_checks_each_step(benchmark):
    found, _ = benchmark
    assert [row["what"] for row in found["times"]] == ["day offered", "close after backlog", "rebuild"]
    assert [verified["packets"] for verified in found["verified"]] == [140_000, 140_000]
    assert found["build"]["packets"] == 100_000 and found["problems"] == []


@pytest.mark.parametrize(
    ("kind", "spoil"),
    [
        ("Published", lambda report: report["answers"].update(packets=139_999)),
        ("Published", lambda report: report["answers"]["top_fan_in"].__setitem__(1, 7)),
        ("Verified", lambda report: report["sums"].pop()),
        ("Verified", lambda report: report.update(manifest_cells=1)),
        ("Sent", lambda report: report.update(close=-1)),
    ],
)
def test_the_judge_notices_a_wrong_report(benchmark, tmp_path, kind, spoil):
    found = [json.loads(line) for text in benchmark[1] for line in text.splitlines()]
    for report in found:
        if report["type"] == kind:
            spoil(report)
    (tmp_path / "machine-0.jsonl").write_text("\n".join(map(json.dumps, found)))
    assert judge.results(tmp_path)["problems"]
