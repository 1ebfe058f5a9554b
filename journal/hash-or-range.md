# Range cuts against hashing the pair

A matrix must be spread over machines so that a scanner or a busy server overloads none. Hashing the (source, destination) pair does that with no
planning at all. Ranges need samples, and new cuts in every round. Are they worth it?

`python -m experiments.hash_or_range PARTS` builds both on the real core. 24 files are in the day's tiles, and 8 late ones arrive, the last with a scanner that holds a
quarter of the 21 million cells. Both layouts keep both orientations, and their answers are checked against each other. *Stale* ranges were cut before the late files came.
Times are CPU milliseconds, the least of three, on a busy machine. Each part is timed alone, with no network, so the slowest task only stands for the close time.

| 64 parts / 256 parts | Ranges | Stale ranges | Hash |
| --- | --- | --- | --- |
| Largest tile over the mean | 1.18 / 1.24 | 8.8 / 32.8 | **1.00 / 1.01** |
| Mean task, ms | 30 / 8.0 | 34 / 8.4 | **19 / 4.8** |
| Slowest task, ms | 46 / 12 | 123 / 148 | **22 / 7** |
| Writing a leaf, ms | **42 / 29** | the same | 173 / 152 |
| Exact top lists after the tasks, ms | **2 / 12** | the same | 1,345 / 2,405 |
| Bytes a cell | **2.93 / 2.93** | the same | 3.91 / 4.27 |
| MB read by the tasks | 171 / 222 | the same | 206 / 226 |
| One row: tiles read | **1 / 1** | the same | 64 / 256 |
| One row: kB read | **30 / 30** | the same | 2,358 / 9,348 |
| A /8: kB read | **228 / 196** | the same | 2,393 / 9,348 |

Hashing balances better and its slowest task is about twice as fast. Part of that is work that it can't do: its tasks make no summaries, because every row is spread over
all the parts. The close of a day includes the top fan-out and fan-in, so it would need a second shuffle of every cell. The table's figure for that is one core's time.
A cluster would share it, but would have to move the cells again.

Hashing also costs more at each other step. A leaf must be partitioned before it is written, which is on the path of the last file. Keys in a part lie further apart, so
cells take a third to a half more space. And a question about one address asks every machine, which gets worse as the cluster grows.

We keep ranges. The middle column shows what they depend on: without new cuts before any cell moves, a late scanner makes one tile 33 times the mean.

Ranges have one cost that we hadn't expected to see this early. A task reads whole blocks, so the bytes read grew by 30% from 64 to 256 parts, as each task's share of a leaf shrank to about one
block. That is a reason for the reduction tree to narrow its ranges a level at a time.
