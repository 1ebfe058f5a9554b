"""Draw journal/machines.svg from "Three releases against machines" in journal/earlier-figures.md.

uv run --no-project --with matplotlib python bench/plot.py
"""

from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

JOURNAL = Path(__file__).parent.parent / "journal"
CLOSE_TARGET, PACKETS_TARGET = 1.3 + 1.5 / 2.1, 0.6  # The first is for a floor of 2.1 s.


def rows() -> list[tuple[str, list[float]]]:
    page = (JOURNAL / "earlier-figures.md").read_text()
    section = page.split("### Three releases against machines")[1].split("\n#")[0]
    lines = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("|")]
    return [(where, list(map(float, numbers))) for where, *numbers in lines[2:]]


def main() -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, (close, rate) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    for where, group in groupby(rows(), lambda row: row[0]):
        machines, floor_s, median_s, worst_s, packets = np.array([numbers for _, numbers in group]).T
        above = (worst_s - median_s) / floor_s
        close.errorbar(machines, median_s / floor_s, [0 * above, above], marker="o", capsize=3)
        rate.plot(machines, packets, marker="o", label=where.replace("`", ""))
    for axes, title, target in (
        (close, "Close time over the floor: median and worst", CLOSE_TARGET),
        (rate, "Million packets a second for each node", PACKETS_TARGET),
    ):
        axes.axhline(target, color="gray", linestyle=":", label="Target")
        axes.margins(y=0.4)
        axes.set(title=title, xlabel="Nodes", xscale="log", xlim=(90, 1300), ylim=(0, None))
        axes.set_xticks(ticks := [120, 219, 459, 1000], map(str, ticks))
        axes.minorticks_off()
    rate.legend()
    figure.savefig(JOURNAL / "machines.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
