"""Draw docs/machines.svg from the table under "Against machines" in docs/benchmarks.md.

uv run --no-project --with matplotlib python bench/plot.py
"""

from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt

DOCS = Path(__file__).parent.parent / "docs"
CLOSE_TARGET_S, PACKETS_TARGET = 10, 0.5  # The second is 60 million packets in 120 s.


def rows() -> list[tuple[str, list[float]]]:
    section = (DOCS / "benchmarks.md").read_text().split("## Against machines")[1].split("\n## ")[0]
    lines = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("|")]
    return [(where, list(map(float, numbers))) for where, *numbers in lines[2:]]


def main() -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, (close, rate) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    for where, group in groupby(rows(), lambda row: row[0]):
        machines, median_s, worst_s, packets = zip(*(numbers for _, numbers in group), strict=True)
        above_s = [worst - median for worst, median in zip(worst_s, median_s, strict=True)]
        close.errorbar(machines, median_s, [[0] * len(above_s), above_s], marker="o", capsize=3)
        rate.plot(machines, packets, marker="o", label=where.replace("`", ""))
    for axes, title, target in (
        (close, "Close time, s: median and worst", CLOSE_TARGET_S),
        (rate, "Million packets a second for each machine", PACKETS_TARGET),
    ):
        axes.axhline(target, color="gray", linestyle=":", label="Target")
        axes.margins(y=0.4)
        axes.set(title=title, xlabel="Machines", xscale="log", xlim=(4, 1100), ylim=(0, None))
        axes.set_xticks(ticks := [4, 16, 64, 300, 1000], map(str, ticks))
    rate.legend()
    figure.savefig(DOCS / "machines.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
