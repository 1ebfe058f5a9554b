# Adding sorted cells

Every cell is added several times: windows into a leaf, leaves into an hour, hours into the day. So the addition's cost is in both
`build` and the close of a day.

All times here are the least CPU time of 20 alternated runs, on one core of a busy 32-core AMD EPYC virtual machine. Compare figures only
within a table. `python -m experiments.core.adding` repeats the first three, and checks that all the ways agree. *Plain* is the data of
`bench/plain_captures.py`, *generated* that of `hypersum generate`, and *flood* has random sources and almost no repeats.

## 32 sorted runs

Nanoseconds an input cell, for one step of the streaming addition, which has about 16,000 cells of each input:

| Way | Plain | Generated | Flood |
| --- | --- | --- | --- |
| NumPy: concatenate, stable `argsort`, `reduceat` | 38.0 | 37.5 | 41.6 |
| C: a hash table, then NumPy's sort | 32.0 | 30.7 | 45.0 |
| C: one many-way pass, with a tree of losers | 16.3 | 22.5 | 21.3 |
| C: a running sum of two-way merges | 15.9 | 18.0 | 21.7 |
| C: a tree of two-way merges | 12.9 | 13.1 | 17.8 |
| The same with 32-bit counts | 10.6 | 10.9 | 14.9 |
| **C: a tree of two-way merges, each stepping two halves in turn** | **8.2** | **8.3** | **12.6** |

The native loop is 3.3 to 4.6 times as fast as NumPy, which is why it exists. It is also the only one of these that checks for overflow.

We expected the single many-way pass to win, since it touches each cell once. But it makes five dependent comparisons for every input
cell, while a tree of merges drops repeats at each level and has less to do at the next. A hash table's result must still be sorted, and
that costs more than the whole merge.

A branch-free merge waits on itself: the next load depends on this comparison. Cutting both runs at one key gives two independent chains.
32-bit counts save a sixth of one chain's time, and would need a second count type everywhere, so we left them.

Two more choices serve the close of a day, where one large old tile meets a few small inputs. The two smallest runs are always merged first,
so the large one is passed over once. And when one run is over six times the other, the merge copies with an ordinary branch, which then predicts well.

## Counting packets

Nanoseconds a packet, for a million IPv4 packets:

| Way | Plain | Generated | Flood |
| --- | --- | --- | --- |
| Sort each window of 100,000, then add them | 7.4 | 7.8 | 15.3 |
| Hold back repeats of frequent keys in a small table, and sort the rest | 4.9 | 7.3 | 12.8 |
| **One NumPy vector sort, then run lengths** | 5.5 | **6.7** | **7.1** |

The table wins only on the data that the peers are compared on, so it stays out.

## Transposing

The vector sort can't carry a count along. But rows are already in order, so a cell's position can take its row's place in the low half of
the word, and fetch the row and the count afterwards. That takes 14.3 and 13.2 ns a cell on plain and generated data, against 30.3 and 27.9 for `argsort`.
On a flood, whose one column is sorted already, `argsort` wins by 5.9 to 10.2.

## Wide keys

There is no vector sort for four words. The first version was a merge sort on the same two-way loop, at 80 ns a packet or more, against 6 for IPv4.

| Change | Effect |
| --- | --- |
| Add most repeats through a hash table first, and presort on the first word with the vector sort | Counting took about half the time or less, and so did transposing |
| Presort on the bits that vary, by column and then by row | Packets to leaf, in ns a packet: one /64 from 130 to 74, one /32 from about 95 to 70, many prefixes from 82 to 76 |
| 128-bit comparisons | No gain. That build also took twice as long to count IPv4, so it was dropped. |

IPv4 takes 14 ns on the second measure, so IPv6 is still five times as dear. One stray address in a batch, far from the rest, undoes the second change but not the result.

## The whole task

The aim for decoding, adding, summarizing and encoding together was 10 to 15 ns a cell. It takes 23 to 28 for IPv4 on this machine,
and 38 in the worst run under load (`python -m bench.matrix`): about 9 to encode, 6.5 to decode, 4.5 to summarize and about 2 to add. So rewriting 4 million cells takes about 0.1 s. The first
version took 37 on a nearly idle machine, and [tile-codec.md](tile-codec.md) has what was tried on the largest part.

- A block that overlaps no other input's blocks is copied into the result, and decoded only to be checked and summarized.
- `np.partition` took 1.3 ms to find the threshold of a top list among 65,536 counts that are mostly 1. `np.sort` takes 0.05 ms. That was paid once for each tile.
- Merging 150 summaries takes 5 ms, and decoding them 7 ms. Their top lists come in key order, so one stable sort by value settles the ties too.
