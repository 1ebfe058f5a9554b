# Keeping a round's additions beside the tiles

**Problem.** In release 0.4.0 a round rewrote every tile that it touched, and a file of any size touches nearly all of them. So a round cost what the day
held: 2,000 late packets wrote 119 MB, and a steady stream wrote more for each byte as the day went on.

**Choice.** A round stores its new cells beside each tile, on the tile's cuts. Readers add the layers. Background rounds merge them.

All times here are from a shared 32-core machine under heavy load, so compare only figures of one table.

## What it gains

`experiments/steady_day.py`: six nodes take 30 million packets in 239 files over 200 s. One run each, at the same time, and both days were right cell for cell.

| | 0.4.0 | With additions |
| --- | --- | --- |
| Bytes that reach the disk for each byte of capture, by quarter | 3.39, 4.24, 5.77, 6.20 | 2.17, 2.45, 2.68, 2.54 |
| The same, with what is deleted before it is flushed | 3.39, 4.29, 5.80, 6.24 | 2.98, 3.29, 3.50, 3.38 |
| Tiles written for a late file of 2,000 packets and 103 kB | 119 MB | 88 kB |

With rounds every two seconds, and blocks that the hour and the day share, a later run gave 2.38, 2.67, 2.95 and 2.72, and 69 kB for the late file.

About 1.6 of the first run's figure is the capture with its parity and leaves, and 0.85 is tiles. The third quarter has the scanner. The 0.8 that never reaches
the disk is written during uploads, whose carries are large beside files of 6 MB.

## Summaries

Degrees, top lists and the count of cells don't add over layers. A task therefore reads its tiles once, and this is the one cost that still follows the day.

| For each cell of a 1.2-million-cell IPv4 tile | ns |
| --- | --- |
| Decode the base alone | 5 to 7 |
| Summarize it with one addition of 2%, or five that make 35% | 12; 14 to 18 |
| Write it again, which is then also sent to two holders | 21 to 29 |

Summarizing in the native loop, while the sum is in cache, then saved about 3 of those ns. I considered three ways to read less, and built none:

| Way | Why not |
| --- | --- |
| Keep each tile's summary, and update it from the blocks that new rows touch | It is exact, since values only grow. But a block has 8,192 cells, and a close brings a new cell for every 100 to 1,000 old ones, so it touches every block. Only a tiny file on a huge day would gain. Stored summaries would add 3.5 kB to each addition |
| Smaller blocks | At one new cell in 100, blocks of 64 would still be half touched |
| Hold the day decoded in memory, and look each new cell up | 16 bytes a cell: 640 MB a node at ten times a full share |

**So ten times the cells is not free.** With `experiments.close_hops --nodes 6`, a round took about 0.5 s of CPU a node at 2 million cells each, and 1.4 to 1.7 s at 20 million.
The first version needed 2.4 to 3.0 s. A worker's one long task looked like a straggler beside short ones, and its second attempt fetched every tile. Slowness is now judged by size too.

## Merging

`experiments.merge_policies` models one tile over a full day, with rounds every 5 s. The figures are projections: bytes of tiles for each byte of capture, in the day's first and last quarter.

| Policy | Written | Additions | Their share of the base |
| --- | --- | --- | --- |
| Rewrite in every round | 71, 309 | 0 | 0 |
| At 4 additions, merge until each is larger than all later ones | 1.15, 1.91 | 3.7 | 13% |
| At 2, merge from the one that later ones have most caught up with | 1.76, 2.75 | 1.9 | 13% |
| **The same at 4, and rewrite at a quarter of the base** | **1.11, 1.27** | 3.4 | 13% |
| The same, and rewrite at an eighth | 1.58, 1.66 | 3.3 | 7% |
| The same at 6, and a quarter | 1.00, 1.04 | 4.8 | 13% |

A fixed ratio can't suit both five-second and five-minute rounds. Starting at the layer that is most caught up with needs no ratio and no state.
On the steady day's real leaves, rewriting at a third, a half or the whole of the base wrote 0.75, 0.63 and 0.54 against 0.85. It left 13%, 20% and 41% in additions against 10%, which readers pay for.

Tiles grow alike and fall due together, so a round merges at most about 12 bytes for each new one. A close merges only at 12 additions or three times the base.
Those hard limits began as 8 and one. A close that is large beside its hour then rewrote that hour's tiles. They are now 16 and 32, since several closes in a row did the same.

A merge is an ordinary task whose result counts only when the round commits, so killing it loses nothing. In a short backlog the day grows by a quarter in almost every round,
so merging there is a real part of the bytes sent. I left that, since a day that is published straight afterwards would keep its additions for good.

**A bug that only the steady test found.** Cuts come from samples of the new cells. A small round has none inside a full tile, so it rewrote the tile without splitting it, in every round.
Such a tile is now split by its task.

## Readers

`experiments.layered_reads`: a folder of 40 million cells, whose day tiles have two additions that make 10% of the bases. Its hours happened to have none. Medians of seven alternate runs, in one process:

| | One layer, s | With additions, s | |
| --- | --- | --- | --- |
| 30 rows | 0.036 | 0.047 | +30% |
| 30 columns | 0.048 | 0.067 | +41% |
| 30 hosts | 0.731 | 0.809 | +11% |
| `hunt` | 0.756 | 0.761 | +1% |
| `top`, from the page | 0.001 | 0.001 | +10% |
| `top` with a filter, which scans the day | 0.210 | 0.242 | +15% |
| CSV export; Parquet export | 4.73; 2.02 | 4.80; 2.01 | +1%; -1% |

Rows and columns miss the aim of a fifth, by about 0.5 ms each: every layer costs a file and a block. A command or a cluster's request adds more than that to both sides, but I didn't measure those.
Exports don't notice, since a node passes the layers on as they are and the reader adds them.

Those figures are of a folder, read inside one process. A later run also compared two clusters of four local nodes, of which one had just had three closes, with additions that make 16% of the bases.
At a load average of 70, where a difference of a fifth is noise:

| With additions, over one layer | A folder, two runs | A cluster |
| --- | --- | --- |
| 30 rows; 30 columns | +66% and +58%; +23% and +55% | +6%; +8% |
| 30 hosts | +12%, +27% | +1% |
| `hunt`; `top` with a filter | 0%, -10%; +9%, +20% | -18%; -16% |
| CSV export | -6%, +8% | -7% |

So a cluster meets the aim. In a folder, a row costs about 1 ms more than the 2 ms that it took.
