"""Prints a run's figures, and where the seconds of its closes went."""

import json
from pathlib import Path
from statistics import median

from bench import timeline
from bench.day.judge import Judge, Row, Step
from bench.day.reports import Used

TIMES = (
    "seconds",
    "floor_s",
    "target_s",
    "median_s",
    "acknowledged_s",
    "after_ack_s",
    "round_s",
    "read_s",
    "busy",
    "stolen",
    "node_MiB",
)
DETAILS = (
    "lost",
    "Mpps_a_node",
    "files",
    "written",
    "first_answers_s",
    "repair",
    "cut",
    "commands",
    "verified",
    "disk_over_sent",
    "captures_MiB",
    "called_down",
    "new_terms",
    "coordinator",
    "nodes",
    "costs",
    "slowest",
    "timeline",
    "failed",
    "readers",
    "warnings",
)


def _text(value: object) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {_text(inner)}" for name, inner in value.items())
    if isinstance(value, float):
        return f"{value:.2f}" if value < 100 else f"{value:.0f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def _summarize(rows: list[Row]) -> None:
    """Print the median and the worst of each kind of close that was repeated."""
    for step in dict.fromkeys(row["step"] for row in rows):
        if len(same := [row for row in rows if row["step"] == step and "after_ack_s" in row]) > 1:
            times = {
                name: [row[name] for row in same] for name in ("seconds", "acknowledged_s", "after_ack_s")
            }
            texts = (f"{name} {median(found):.2f} ({max(found):.2f})" for name, found in times.items())
            print(f"{step}, median (worst) of {len(same)}:", ", ".join(texts))


def show(judge: Judge, first: int, *, is_brief: bool) -> None:
    rows = list(enumerate(judge.rows))[first:]
    print(f"{'':26}", *(f"{name.removesuffix('_s')[:8]:>8}" for name in TIMES))
    for number, row in rows:
        print(f"{number:3} {row['step']:22}", *(f"{_text(row.get(name, '')):>8}" for name in TIMES))
    for number, row in rows:
        names = DETAILS[: DETAILS.index("nodes")] if is_brief else DETAILS
        if details := [f"{name}: {_text(row[name])}" for name in names if row.get(name)]:
            print(f"{number:3} {row['step']}", *details, sep="\n      ")
    _summarize([row for _, row in rows])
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
