"""One traced node's part in each publication, as a line. Run it on every machine after `bench.day`.

    python -m experiments.round_trace TRACE [LAST]

For each of the LAST rounds that wrote tiles here, it prints when the node's levels began and ended, and what
it fetched, computed and copied meanwhile. Times are milliseconds, from the whole second that the line names.
"""

import json
import sys
from collections import Counter
from operator import sub
from pathlib import Path

GAP_S = 1.5  # Between rounds.


def rounds_in(spans: list[list]) -> list[tuple[float, float]]:
    found: list[tuple[float, float]] = []
    for _, start_s, end_s, *_ in sorted((span for span in spans if span[0] == "perform"), key=lambda s: s[1]):
        if found and start_s < found[-1][1] + GAP_S:
            start_s, before_s = found.pop()
            end_s = max(end_s, before_s)
        found.append((start_s, end_s))
    return found


def describe(spans: list[list], start_s: float, end_s: float) -> str:
    zero_s, own = int(start_s), [span for span in spans if start_s <= span[1] <= end_s]

    def stretch(name: str, chosen: list[list], more: str = "") -> str:
        if not chosen:
            return ""
        first, last = min(span[1] for span in chosen), max(span[2] for span in chosen)
        return f" {name}x{len(chosen)} {1000 * (first - zero_s):.0f}-{1000 * (last - zero_s):.0f}{more}"

    def of(kind: str, *details: str) -> list[list]:
        return [span for span in own if span[0] == kind and (not details or span[4] in details)]

    gathering = [span for span in of("compute") if span[3].startswith("leaves")]
    adding, copies = [span for span in of("compute") if span not in gathering], of("copy")
    reads = of("call", "Read for append", "Read for write")
    used = Counter[str]()
    for span in adding:
        used[span[6]] += round(1000 * span[5])
    samples = [span[4:12] for span in spans if span[0] == "cpu" and start_s - 0.25 < span[1] < end_s + 0.25]
    user, nice, system, idle, waiting, irq, soft, stolen = map(sub, samples[-1], samples[0])
    return "".join(
        [
            f"{zero_s % 1000}:",
            stretch("gather", of("perform", "leaves"), f" cpu{1000 * sum(s[5] for s in gathering):.0f}"),
            stretch("missed", of("call", "Read for leaves")),
            stretch("add", of("perform", "append", "write")),
            stretch("read", reads, f" {sum(s[-1] for s in reads if s[-1] != 'failed') / 1e6:.1f}MB"),
            *(f" {name}={ms}" for name, ms in used.items()),
            stretch("write", of("_write"), f" of {[sum(span[4]) // 1000 for span in of('_write')]}k"),
            stretch("copy", copies, f" {sum(span[5] for span in copies) / 1e6:.1f}MB"),
            stretch("connect", of("connect")),
            f" user{user}0 system{nice + system + irq + soft}0 idle{idle + waiting}0 stolen{stolen}0",
        ]
    )


if __name__ == "__main__":
    traced = [json.loads(line) for line in Path(sys.argv[1]).read_text().replace("\0", "").splitlines()]
    for bounds in rounds_in(traced)[-int([*sys.argv, 1][2]) :]:
        print(describe(traced, *bounds))
