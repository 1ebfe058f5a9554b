"""The timeline of one upload, from the nodes' logs: LOG... [--upload ID]. By default, the last one.

Times are seconds from its first shard's first byte. They are only as good as the nodes' clocks agree.
"""

import argparse
import json
from datetime import datetime
from pathlib import Path


def events(paths):
    for path in paths:
        for line in path.read_text(errors="replace").splitlines():
            if line.startswith("{") and ('"began"' in line or '"acknowledged"' in line):
                yield json.loads(line) | {"log": path.stem if path.stem != "node" else path.parent.name}


def show(paths, upload):
    found = list(events(paths))
    acks = [
        event for event in found if event["message"] == "acknowledged" and upload in (None, event["upload"])
    ]
    ack = max(acks, key=lambda event: event["time"])
    steps = sorted(
        (event for event in found if f"/{ack['upload']}." in event.get("blob", "")), key=lambda e: e["began"]
    )
    zero = steps[0]["began"]
    for step in steps:
        began = step["began"] - zero
        stages = sorted((began + value, name[:-2]) for name, value in step.items() if name.endswith("_s"))
        times = "  ".join(f"{name} {at:.2f}" for at, name in stages)
        print(f"{began:5.2f} {step['message']:9} {step['blob'].partition('.')[2]:12} {step['log']:8} {times}")
    ended = datetime.fromisoformat(ack["time"]).timestamp() - zero
    print(f"{ended:5.2f} acknowledged, after {ack['check_s']} s of checks and {ack['commit_s']} s to commit")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--upload")
    options = parser.parse_args()
    show(options.logs, options.upload)
