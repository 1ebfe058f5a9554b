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

## The whole task, at first

The aim for decoding, adding, summarizing and encoding together was 10 to 15 ns a cell. It takes 23 to 28 for IPv4 on this machine,
and 38 in the worst run under load (`python -m bench.matrix`): about 9 to encode, 6.5 to decode, 4.5 to summarize and about 2 to add. So rewriting 4 million cells takes about 0.1 s. The first
version took 37 on a nearly idle machine, and [tile-codec.md](tile-codec.md) has what was tried on the largest part.

- A block that overlaps no other input's blocks is copied into the result, and decoded only to be checked and summarized.
- `np.partition` took 1.3 ms to find the threshold of a top list among 65,536 counts that are mostly 1. `np.sort` takes 0.05 ms. That was paid once for each tile.
- Merging 150 summaries takes 5 ms, and decoding them 7 ms. Their top lists come in key order, so one stable sort by value settles the ties too.

## Threads, and fewer calls

A node adds in threads, and four of them took 3 to 5 times as long as four processes. Each block gave up the GIL six times, and each merge and each NumPy
pass of a summary once more. The threads went to sleep about 220,000 times in one comparison. So a step now makes six calls that give it up, whatever its size: expand the frames,
unpack, add, pack, compress, summarize.

Wall nanoseconds a cell for each of four workers, at a load of 5 to 13 on 32 cores. The first two rows come from a separate run, each with its own processes beside it.
`python -m experiments.adding_threads` makes the same comparison on today's code.

| | Old tile + 4 small: threads | Processes | 32 alike: threads | Processes |
| --- | --- | --- | --- | --- |
| A native call for each block and merge | 214 | 43 | 133 | 45 |
| A native call for each step of 8 blocks or more, but a zstd call for each frame | 125 | 37 | 74 | 40 |
| The same, with steps of 32 | 86 | 42 | 64 | 41 |
| One zstd call for a step's frames, with steps of 8 | 86 | 41 | 49 | 41 |
| **One zstd call, and steps of 32** | **52** | 42 | **47** | 39 |

zstandard's calls for many frames are marked experimental, and are missing where it is built on the system's zstd, as in conda. We first left them out for that
reason, on timings from an overloaded machine that hid most of their gain. Now they are used where they exist, and a test checks that both ways give the same bytes and refusals.

We expected the larger calls to speed up one thread too. They hardly did: the interpreter was not the cost there. Least CPU time, with both versions taking turns on one core:

| ns a cell, before and after | Plain | Flood | IPv6 |
| --- | --- | --- | --- |
| Encode | 9.5, 9.7 | 10.1, 11.4 | 71, 67 |
| Decode | 6.6, 6.2 | 7.9, 7.7 | 35, 31 |
| Summarize | 4.0, 3.3 | 6.6, 5.7 | 10.0, 8.6 |
| Old tile + 4 small | 25.2, 23.5 | 39.5, 33.4 | 135, 114 |
| 32 alike | 35.3, 30.5 | 54.2, 44.3 | 142, 118 |

So the aim of 10 to 15 ns is still missed. Decoding and encoding alone take 16, over a third of it in zstd, and a small input touches every block of the old tile.

| Try | Result |
| --- | --- |
| The tree of merges in C, depth first, in two reused buffers | Kept |
| Working out how many steps can't reach the end of a run, and not testing at each | Kept: 32 runs went from 11.8 to 9.2 ns a cell |
| Three or four chains in a merge, in place of two | 2.8 and 3.1 ns a step, against 2.3 to 2.6. It is bound by instructions now, and runs out of registers. |
| Prefetching the rows and counts that a transpose fetches | Kept: 12.2 to 6.2 ns for that loop, and no change on a flood |
| A summary's top lists and histogram in one native pass | Kept. Two thirds of what is left is finding the rows' ends. |
| Finding those ends from a bit mask | 1.1 ns against 1.3 on cached data. Dropped. |
| Galloping a small input into a large one | Not built: that merge is about 5% of its task |

On a cluster of two four-core nodes, `python -m bench.rebuild DIR --files 16 --nodes 2 --peers` went from 5.8 s to 3.8 s: medians of four, one series after the other.
Counting in threads is now the larger part, and still gives up the GIL several times for each chunk.

## One call for the whole task

A close on separate machines spent most of its round in this task, so we aimed to make it several times cheaper. **It became about 1.4 times cheaper.**
The profile of a close was flat: packing 23%, zstd 22%, unpacking 19%, merging 12%, summarizing 12%, and the rest in the interpreter and copies.

Now zstd expands the frames of up to 512 blocks, one native call unpacks, adds, summarizes and packs them a block at a time, and zstd compresses the result.
Python still chooses the ranges and the blocks' sizes. A summary is carried in the native loop's record and becomes Python objects once for each tile, not once for each step.

Median CPU nanoseconds of 15 runs, with the versions taking turns in one process on a busy machine with AVX-512. A close adds 5% to a tile of 1.2 million cells.

| Before, after | Generated | Flood | IPv6 |
| --- | --- | --- | --- |
| A close, for each old cell | 20.1, 14.6 | 17.6, 12.0 | 82, 53 |
| The same on another holder, without the summary | 15.7, 12.7 | 13.1, 10.4 | 73, 49 |
| Two like inputs, for each input cell | 17.9, 12.8 | 17.1, 11.2 | 74, 49 |
| 32 like inputs | 19.4, 15.2 | 25.4, 18.6 | 77, 67 |
| 32 slivers of a block or two, for each cell in range | 33.9, 26.5 | 46.9, 33.4 | 285, 211 |
| A leaf: transpose, and encode both ways | 28.5, 24.7 | 25.4, 22.3 | 183, 98 |
| Three tiles of 20 cells, in microseconds | 151, 124 | 184, 144 | 162, 136 |

Most of the IPv6 leaf's gain is the sort in [capture-walk.md](capture-walk.md). Four threads now take 33 to 35 wall ns a cell where they took 53 to 54, and four processes 26 to 29 where they took 42
(`python -m experiments.adding_threads`, one series after the other).

| Try | Result |
| --- | --- |
| Vector loops, with the old calls for each stage | 1.2 times for the task, though the loops alone gained 1.2 to 2.7 times on cached data. Every stage passed 16 bytes a cell through a shared cache. |
| Steps of 4, 8, 32 and 128 blocks, to stay in cache | 37.6, 34.9, 34.7 and 35.5 ns. What the cache gave, the interpreter took back. |
| **One call for all four stages** | 1.5 times, with those loops |
| A bitonic merge of 8 cells from each run | Kept: 7.8 to 5.3 ns a cell for 32 runs, and 1.8 to 1.3 for a lopsided pair |
| Two such merges stepped in turn | 4.9 and 1.2 ns on cached data, and no gain that showed in a task. Dropped. |
| Rows' ends by vector compression, and a histogram in the bytes of one word | Kept: a summary's loop went from 2.7 to 1.0 ns, or 1.9 without vectors |
| A row and its count in one word, so that a transpose misses the cache once | Kept: 20.8 to 18.8 ns. NumPy's sort is over half of the rest. |

We wrote for AVX-512 first, because the development machine has it. The first idle run then came from a machine that gained a sixth in a close and nothing in encoding, just as ours does with those loops off.
A round waits for its slowest machine, so three loops got AVX2 twins as well. [tile-codec.md](tile-codec.md) has both.

### Removing the AVX-512 twins

They were 262 dense lines that every change of the codec had to repeat, and they helped only where every machine of a round had AVX-512.
Two more series of `python -m experiments.core.rewriting`, on a much busier machine, confirmed the ratio in the table below: a worker took 22.4 against 25.1 ns a cell
with and without them, and then 29.1 against 33.1. A reader took 7.3 against 9.1, and 10.9 against 11.8. We gave up those 12 to 14% of a worker's time, and removed the file.
The vector merge and the rows' ends went with it, since they had no AVX2 twins. "As it is" in that table is the code before this.

We later brought the file back. The codec had stopped changing, and without these loops [`build` was slower than in 0.4.0](build-speed.md#a-second-try-against-040).

### What is left

A close is now 50% native loops, 32% zstd, and 18% interpreter, copies, page faults and checksums. No function has more than 13%.
By their instruction counts, the loops run at about three a cycle, where our estimates had assumed five or six. `python -m experiments.core.rewriting` bounds the rest:

| ns for each old cell | Bytes a cell | Worker | Each other holder | A reader |
| --- | --- | --- | --- | --- |
| **As it is** | 3.93 | 14.0 | 12.9 | 4.7 |
| With only AVX2's twins | 3.93 | 15.9 | 14.0 | 5.3 |
| With none | 3.93 | 19.3 | 17.5 | 5.7 |
| No Huffman coding | 4.58 | 10.0 | 8.9 | 3.4 |
| Additions kept as a layer | 4.07 | 7.5 | 0 | 5.7 |

All five rows let the compiler use AVX-512 in its own loops. Dropping Huffman coding would cost 17% more bytes, more than Parquet takes by destination, and a byte sent costs
several times what this saves. Our own Huffman coder, writing zstd's frames, might save 2 to 3 ns. We didn't build it, since it would duplicate a library.
Only layers are several times cheaper: 7.5 against 39.8 ns over a tile's three holders. [tile-copies.md](tile-copies.md) says why they aren't built.
