# Skew: sampled ranges against partitioning by source

The target is that the busiest task of a round has at most twice the mean input, even when a scanner or a spoofed flood first appears in the day's last five minutes.
`python -m experiments.skew` makes a day of a billion packets, adds all the earlier files, and then measures the round that adds the late ones.
It runs the real counting, planner and tasks, planned for 64 one-core machines. Inputs are cells decoded, in both orientations. Times are CPU seconds on a busy machine.

| Day | Partition | Tasks | Mean input | Largest | Ratio | Slowest task |
| --- | --- | --- | --- | --- | --- | --- |
| Late scanner, 79 M cells | Ranges, level 1 | 42 | 1.32 M | 1.45 M | 1.10 | 0.15 |
| | Ranges, level 2 | 230 | 0.97 M | 1.66 M | 1.70 | 0.26 |
| | Hash of the source | 182 | 0.91 M | 38.8 M | 42.9 | 2.5 |
| | Hash of the row in each orientation | 182 | 0.91 M | 19.9 M | 22.0 | 0.9 |
| Late flood and no scanner, 113 M cells | Ranges, level 1 | 100 | 1.37 M | 1.59 M | 1.16 | 0.17 |
| | Ranges, level 2 | 325 | 1.13 M | 1.83 M | 1.62 | 0.30 |
| | Hash of the source | 215 | 1.08 M | 1.49 M | 1.38 | 0.20 |
| | Hash of the row in each orientation | 215 | 1.08 M | 56.2 M | 52.2 | 3.6 |

The hashed variants get only the day's inputs, in as many tasks as the planner gave the day tiles. Their largest task is the scanner's row or the victim's column, so it grows with the day.

Hashing the source balances a flood well, since its sources are random. But every column is then spread over all the parts, and no part knows a fan-in.
Once the transposed matrix is partitioned by its own rows, which is what makes columns readable, the flood is the worse of the two cases.

## The planner first missed the target

The first run gave 2.08 at level 2 with the scanner, and 2.03 with another seed. It was one task, of 2.03 million cells where the next had 1.7.

My guess was the rounding: a range is split only past one and a half shares. It was wrong. Splitting at 1.3, 1.2 and 1.0 shares gave 2.09 each time.

Only new cells are sampled, so the planner took an old tile's cells to be spread evenly over the parts that it was cut into. A scanner is one row. All the cuts fall
inside that row, and the old cells all lie before it or after it: one part got a full share of new cells and most of an old tile.
The planner now counts half of the old cells at each end. Keeping samples of each old tile would place them better, but would enlarge every page.

| Largest over mean, at the day's level, after two earlier rounds | Spread evenly | Half at each end |
| --- | --- | --- |
| Late scanner, two seeds | 2.08, 2.03 | 1.66, 1.59 |
| Late flood | 1.79 | 1.64 |
| Six times the files in one round, no sudden skew, three days | 1.35, 1.36, 1.27 | 1.39, 1.37, 1.37 |

## It missed again

Weighing IPv6 cells as four (band-weights.md) made their tasks smaller in cells, which lowered the mean. In words the ratio was 1.90, but in cells 2.19, and we would rather meet the target both ways than pick the kinder one.
This time it was the rounding:

| A range is split past | Late scanner, three seeds: in cells | In words | Late flood: in cells | The day's tiles that it leaves uncut, of 200 |
| --- | --- | --- | --- | --- |
| 1.5 shares | 2.18 to 2.20 | 1.89 to 1.91 | 1.84 | 176 |
| 1.35 | 2.18 to 2.20 | 1.90 to 1.91 | 1.73 | 160 |
| **1.25** | 1.63 to 1.65 | 1.51 to 1.57 | 1.65 | 147 |

A tile that is split is shipped whole. In ordinary closes that share didn't change: 6 to 7% in `experiments.band_balance`.

## A limit

The ratio is a poor measure on a small day. At 100 million packets, before that change, level 1 gave 2.25 with no task above 0.92 million cells: files there span
several hours, and the small hours pull the mean down.

## With additions

At `546a8e5` a task adds to a whole run of tiles, and only reads their old cells. One run each, for 64 machines, at the last level:

| Day | Packets | Tasks | Mean input | Largest | Ratio | Slowest task |
| --- | --- | --- | --- | --- | --- | --- |
| Late scanner | 300 million | 109 | 0.99 M | 3.66 M | 3.68 | 0.10 |
| | A billion | 100 | 2.21 M | 8.63 M | 3.90 | 0.19 |
| Late flood | 300 million | 115 | 1.34 M | 5.34 M | 3.99 | 0.21 |
| | A billion | 191 | 1.90 M | 16.9 M | 8.93 | 0.38 |

**So the target of 2 was missed,** for two reasons. The experiment kept all tiles on one nameless holder, so the planner cut its tasks by cost alone, in which a cell that is only read counts a sixth.
With tiles on named machines the ratios were 4.0 and 4.3, since one task added to a worker's whole run of tiles.

A task now reads no more than one that writes, and a worker's tasks still go in one call. One run each, at a billion packets:

| Largest over mean | Late scanner | Late flood |
| --- | --- | --- |
| Tasks that add, with a worker's tiles in one task | 3.95 | 4.34 |
| With that bound | 2.65 | 2.31 |
| And an hour's tile is cut at the same gain as the day's | 2.33, or 1.7 million cells | 2.34, or 2.1 million |
| Tasks that gather, cut at 1.2 million cells | 2.43 | 1.60 |
| Cut at a core's share of the round | 1.93 | 1.60 |
| All the cells that a machine reads, in both levels | 1.86 | 1.72 |

**The bound holds for machines, and is still missed by a sixth for tasks that add.** The largest is one kept tile with its new cells, and to cut it would be to write it again in a close.
The mean is held down by the hour's tasks, which are a third of the size, and by those of IPv6. A round lasts as long as its busiest machine, so I left it there.
