"""What some runs did, counted from their histories."""

import statistics
from collections import Counter

from tests.faults.service import timeline

ANSWERS = ("send", "publish", "rebuild", "manifest", "cells", "top", "stats", "day", "windows", "receipts")


def listed(counts):
    return ", ".join(f"{name} {count}" for name, count in counts.most_common())


def summary(histories):
    faults, answered, failed, recoveries = [], Counter(), Counter(), []
    versions = packets = blobs = dropped = joined = 0
    timelines, paths = [], Counter()
    for history in histories:
        timelines += [timeline(history, load) for load in history.of("load")]
        faults += [event for event in history.of("fault") if "nodes" in event]
        for event in history.of(
            *ANSWERS,
            "verify",
            "capture",
            "delete",
            "host",
            "diff",
            "analysis",
            "command",
            "salvage",
            "give-up",
            "lost-read",
            "live-append",
            "live-read",
            "table-read",
            "table-minutes",
            "errand",
            "late-call",
            "token-use",
            "named",
            "peak-send",
            "peak-publish",
            "peak-read",
        ):
            (answered if "reply" in event else failed)[event["kind"]] += 1
        for event in history.of("paths"):
            paths.update(event["taken"])
        paths["files in bundles"] += sum(event["way"] == "bundle" for event in history.answered("send"))
        paths["appends in bundles"] += sum(e.get("way") == "bundle" for e in history.answered("live-append"))
        packets += sum(event["packets"] for event in history.answered("peak-read"))
        dropped += sum(event["files"] for event in history.of("dropped"))
        joined += sum(len(event["nodes"]) for event in history.of("joined"))
        calms = history.of("calm")
        recoveries += [event["after_s"] for event in calms[1:-1]]
        blobs += calms[-1]["blobs_checked"] if calms else 0
        days = {event["day"]: event["reply"] for event in history.answered("day")}
        versions += sum(status["version"] for status in days.values())
        packets += sum(status["packets"] for status in days.values())
    lines = [
        *timelines,
        f"{versions} versions published, of days with {packets} packets",
        f"answered: {listed(answered)}",
        f"failed, as faults and bad files allow: {listed(failed)}",
        f"among them: {listed(paths)}",
    ]
    if faults:
        lines += [
            f"{len(faults)} faults: {listed(Counter(event['fault'] for event in faults))}",
            f"steps: {listed(Counter(event['step'] for event in faults))}",
            f"machines at once: {listed(Counter(str(len(event['nodes'])) + ':' for event in faults))}",
            ", ".join(
                f"{key} {sum(key in e and e[key] for e in faults)}"
                for key in ("control", "recovering", "long", "migrating", "flapping")
            ),
        ]
    if dropped:
        lines.append(f"{dropped} files vanished or shrank in power losses")
    if joined:
        lines.append(f"{joined} nodes joined during faults")
    if recoveries:
        median, worst = statistics.median(recoveries), max(recoveries)
        lines.append(f"{len(recoveries)} recoveries: median {median:.1f} s, worst {worst:.1f} s")
        lines.append(f"{blobs} captures and tiles found at full redundancy on the disks")
    return "\n".join(lines)
