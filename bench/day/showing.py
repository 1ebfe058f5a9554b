"""Prints a run's figures, and where the seconds of its closes went."""

import json
from pathlib import Path

from bench import timeline
from bench.day.judge import Judge, Row, Step
from bench.day.reports import Used

TIMES = (
    "seconds",
    "floor_s",
    "target_s",
    "median_s",
    "acknowledged_s",
    "round_s",
    "read_s",
    "busy",
    "node_MiB",
)
DETAILS = (
    "Mpps_a_node",
    "costs",
    "slowest",
    "timeline",
    "failed",
    "readers",
    "verified",
    "disk_over_sent",
    "warnings",
)


def _text(value: object) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {_text(inner)}" for name, inner in value.items())
    if isinstance(value, float):
        return f"{value:.2f}" if value < 100 else f"{value:.0f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def show(judge: Judge, first: int) -> None:
    rows = list(enumerate(judge.rows))[first:]
    print(f"{'':26}", *(f"{name.removesuffix('_s')[:8]:>8}" for name in TIMES))
    for number, row in rows:
        print(f"{number:3} {row['step']:22}", *(f"{_text(row.get(name, '')):>8}" for name in TIMES))
    for number, row in rows:
        if details := [f"{name}: {_text(row[name])}" for name in DETAILS if row.get(name)]:
            print(f"{number:3} {row['step']}", *details, sep="\n      ")
    print(*(f"PROBLEM: {problem[:600]}" for problem in judge.problems[:20]), sep="\n")
    print("FAILED" if judge.problems else "Every answer is right.")


def explain(step: Step, row: Row, folder: Path) -> None:
    """Write the nodes' logs of a close into a folder, and print the timeline of its slowest upload."""
    folder.mkdir(parents=True, exist_ok=True)
    logs = {folder / f"{used.machine}.log": used.log for used in step.all(Used) if used.log}
    for path, lines in logs.items():
        path.write_text("".join(lines))
    events = [json.loads(line) for lines in logs.values() for line in lines if row["slowest_file"] in line]
    for upload in {event["upload"] for event in events if event["message"] == "acknowledged"}:
        print(f"{row['step']}: {row['slowest']}, acknowledged after {row['acknowledged_s']:.2f} s")
        timeline.show(list(logs), upload)
