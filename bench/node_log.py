"""Where a node's time goes: lines about its machine for its log, and that log as one line for each minute."""

import json
import os
import shutil
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from bench.live import cpu_s

EVERY_S = 10
Line = dict[str, Any]


def own_mib(pid: int) -> int:
    """Return its memory without mapped files."""
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10


def _used_s(node: int) -> Counter[str]:
    """Return the CPU time so far of a node's first process, of its children by name, and of its machine."""
    ticks = [int(word) / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split()[1:9]]
    used = Counter({"first": cpu_s(node), "idle": ticks[3], "disk_wait": ticks[4], "stolen": ticks[7]})
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, _, fields = stat.read_text().rpartition(") ")
            if int(fields.split()[1]) == node and (pid := int(stat.parent.name)) != os.getpid():
                used["etcd" if name.endswith("etcd") else "children"] += cpu_s(pid)
    return used


def note_usage(folder: Path) -> None:
    """Write lines as a node does, for as long as this process's parent lives. That one is to be the node."""
    node = os.getppid()
    before, before_s = _used_s(node), time.time()
    with suppress(OSError, IndexError):  # It has ended.
        while os.getppid() == node:
            time.sleep(EVERY_S)
            used, now_s = _used_s(node), time.time()
            line: Line = {"time": datetime.now(UTC).isoformat(), "message": "usage"}
            line |= {name: round((used[name] - before[name]) / (now_s - before_s), 2) for name in used}
            line |= {"first_mib": own_mib(node), "free_gib": round(shutil.disk_usage(folder).free / 2**30, 1)}
            os.write(sys.stderr.fileno(), f"{json.dumps(line)}\n".encode())
            before, before_s = used, now_s


def _medians(lines: Iterable[Line]) -> str:
    values = defaultdict[str, list[float]](list)
    for name, value in (pair for line in lines for pair in line.items()):
        values[name] += [value] * isinstance(value, int | float)
    return " ".join(f"{name}={statistics.median(own):.4g}" for name, own in values.items() if own)


def by_minute(log: Iterable[str], since_s: float) -> Iterator[str]:
    """Yield what it did in each minute: medians, unless they are called otherwise. CPU is in cores."""
    minutes = defaultdict[int, defaultdict[str, list[Line]]](lambda: defaultdict(list))
    for text in log:
        with suppress(ValueError, KeyError, TypeError):  # Such as a traceback's line.
            line = json.loads(text)
            minute = (datetime.fromisoformat(line["time"]).timestamp() - since_s) // 60
            minutes[int(minute)][line["message"] if line.get("level", "info") == "info" else ""].append(line)
    for minute, lines in sorted(minutes.items()):
        parts = [_medians(lines["usage"])]
        if bundles := lines["appended"]:
            appends, taken = (sum(line[name] for line in bundles) for name in ("appends", "taken"))
            parts.append(f"{len(bundles)} bundles of {appends} appends, {taken} the short way")
        if alone := lines["acknowledged"]:
            parts.append(f"{len(alone)} offered alone: {_medians(alone)}")
        for name in (name for name in ("snapshot", "table") if lines[name]):
            seconds, slow = [line["seconds"] for line in lines[name]], max(lines[name], key=_seconds)
            times = f"{statistics.median(seconds):.2f} s, at most {max(seconds):.2f}"
            parts.append(f"{len(seconds)} {name}s: {times} {json.dumps(slow.get('timeline', {}))}")
        if warnings := lines[""]:
            parts.append(f"{len(warnings)} warnings, the first: {warnings[0]['message'][:120]}")
        yield f"{minute}: " + " | ".join(filter(None, parts))


def _seconds(line: Line) -> float:
    return float(line["seconds"])
