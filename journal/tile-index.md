# An index beside each open tile

## The problem

Degrees and top lists are exact only over a tile's whole sum, so a round decoded every tile that gained a cell. That cost about 10 ns for each old stored cell, whatever the round added.
At 50 million cells a core, a file of 2,000 packets cost as much as a close. A *stored cell* is a cell in one orientation.

All figures are from one shared AMD EPYC at a load of 30 to 60, on loopback. Timings of the same code differed by up to a half between runs, so trust the ratios.
The traffic is drawn by the generator's laws, with a twentieth of IPv6 and at most three packets for a cell in one file (`bench/drawn.py`).

## The design

Values only grow. So a new top list lies within the old one and the entries that changed, and the degree histogram changes only by the rows that did.
A round needs only each new cell's old count, and its row's old packets and degree. The index has those in groups of 32 entries with fields of one width, which are searched without decoding.

| Choice | Why | What lost |
| --- | --- | --- |
| A round adds one file, named after the tile's layers, which names the file before it | Files are the only state, so any of a node's processes can take any tile, and a restart loses nothing. A merge of additions changes only the next name | Runs in one process's memory need a home process for each tile. Not built |
| Files are merged between rounds, but never the newest | Its round may not commit, and the next one then starts from the file before | |
| A checksum in each group, which also covers its first key and the next group's | A search that finds nothing is then checked too, and nothing else has to be read | Checksums of pages would hash 4 KiB for each probe. Not built |
| Files are mapped for one call | Nothing holds a deleted file's room, and the kernel bounds the memory. `SIGBUS` from a cut file or a bad disk ends only that call | |
| Their bytes count as free, and go when a claim needs them | No upload is refused, and no capture expires early, for a cache | |
| A tile that is written again gets a new index | Making one takes 22 to 38 ns a stored cell, and merging the old one's files would take 12 to 26 | |
| A tile that has just gained over a sixteenth waits for a pause | In a backlog it is soon written again | |

## One worker

`experiments.large_share` has 99 million stored cells in 83 tiles. CPU milliseconds for a whole task, with its adding and writing, as medians of five:

| Way | Bytes a stored cell | A close of 2.6 million stored cells | A late file of 1,400 |
| --- | --- | --- | --- |
| Reading the tiles | 0 | 1,033 | 1,030 |
| Holding them all decoded, as 0.6.0 did with 96 MiB | 16, and 40 for IPv6 | 727 | 547 |
| **The index** | **8.0** | **559**, and 151 afterwards | **140**, and 71 afterwards |
| The index, with none of it in the page cache | 8.0, on disk | 875, in 1.4 s | 370, in 0.9 s |

That close is four times a full day's share. So without memory, a round costs about what reading did with its tiles in memory.

**Roofline.** A probe moves about 300 bytes, which is 9 ns at one core's 32 GB/s, and a new stored cell needs three or four. With 10 ns of packing that makes about 40 ns.
The loop takes 95 to 160 ns, and IPv6 cells about 500. It is not near the limit. Most of it seems to be the wait for memory.

## Real nodes

`bench.dense`, with one node of one core and its files in memory. Seconds from the last acknowledgement to the count of cells and both top 1,000, in three closes, and the median CPU.
For 0.6.0 that includes the two scans which those lists needed.

| | 0.6.0, 5 million cells | 0.6.0, 52 million | Now, 5 million | Now, 52 million |
| --- | --- | --- | --- | --- |
| Close | 0.60 to 0.67 (0.31) | 3.2 to 3.7 (3.3) | 0.15 to 0.18 (0.13) | 0.75 to 0.97 (0.77) |
| 2,000 late packets | 0.64 to 0.73 (0.38) | 3.5 to 3.8 (3.4) | 0.14 to 0.16 (0.11) | 0.24 to 0.33 (0.28) |
| Close with a scanner or a flood | 0.74 to 0.87 (0.47) | 3.8 to 4.2 (3.7) | 0.19 to 0.31 (0.20) | 0.87 to 1.14 (0.95) |
| The backlog's CPU | 2 | 46 | 5 | 48 |
| Most MiB, without mapped files | 294 | 474 | 163 | 297 |

A late file's CPU grows 2.5 times as the day grows tenfold, where the target is 2. It touches nearly every tile, and each costs about 1 ms of Python and system calls.

One node of four cores, with 82 million IPv4 cells, closed in 0.35 to 0.38 s (0.94). On the same cores and with equal answers, DuckDB took 3.5 to 4.1 s (14), and ClickHouse 26.12 took 8.0 to 10.8 s (31).

## Top lists of 1,000

With whole lists for every tile, the late file at 52 million cells took 0.71 CPU s. So an order carries *floors*, the last values of its band's old lists, and an index keeps only the entries that reach them.
With the floors, and with one call for each owner, it took 0.28. The two were not timed apart.

A first round has no floors, and a lead would hold 3,000 entries for each tile. It raises floors from the results as they come instead, which keeps a few thousand in all.
Scans rank only as many entries as they are asked for. The long lists are about 8% of a `build` of 10 million packets, by a profile.

## No top lists in an index

An index first kept its tile's top lists. So each round decoded, changed and encoded them twice, and the lead merged them all again. But the lead has its band's last lists, and needs only the entries that changed.
Now a worker reports just those. When bands are cut again the lead has no such lists, so that one round reads the tiles. That also removed the indexes' own floors.

CPU milliseconds of a whole round of 2,000 packets, with one worker and its lead in one process, on ext4. Each is the median of eight, with old and new in turn:

| The day's cells | Lists in the index | Only changes |
| --- | --- | --- |
| 5 million | 48 | 41 |
| 50 million | 178 | 135 |

The cost still grows over threefold there, without the fixed costs of a real node. **The target of twofold is missed.** About 145 tiles gain a cell, and each costs 0.65 ms, of which making its index's file is the largest part.

## What late files write

`bench.dense`, with four one-core nodes and 8 million cells on ext4, and forty files of 2,000 packets. In megabytes with all copies, for three such sets in a row:

| The uploads | The round | Afterwards: bytes, services and indexes |
| --- | --- | --- |
| 2.1, 2.2, 3.3 | 4.8, 6.1, 6.0 | 189, 11.6, 15.0 |

The 189 were mostly whole indexes, made because their tiles had gained a few cells. For a full day that has gone cold, one late file would so write tens of gigabytes that nothing uses.
So an old tile now gets an index only when it gains cells a second time within two hours. The table is from before that change.

These files have bare headers. A tap's forty have 4 MB, and three copies of those would bring the steady sum to about nine times (projected).
On 1,000 machines each owner writes at least a 4 KiB block for each copy and each index, so **ten times can't be met there**.

## Live taps on a dense day

One node of one core had nearly 80 million drawn cells, with its blobs in memory and its indexes on ext4. Then two real watchers of `bench.live` sent 135,000 packets a second, in files of 100 s, with compaction and the passes for bytes running.

| Run | Seconds | The oldest packet that `--so-far` lacked, s | Close, s | The node's share of its core |
| --- | --- | --- | --- | --- |
| With top lists in the indexes. A run of 176 nodes disturbed its last third | 300 | 10.5, and 8.8 at the 99th percentile | 3.1 | About 0.5 |
| Without them | 348 | 7.7 | Not reached: it was stopped at 9.6 GB of files | 0.53, and 0.89 in the worst 15 s |

Usually the oldest packet was 6 s old, of which 3 are the watcher's. Neither run checked its cells, and an hour has not been run.

## What failed

- Unpacking a group once where several keys share it, and comparing each with all 32 entries (`experiments/unpacked_groups.patch`). The search's share of a close's lookups fell from 40 and 41% to 37 and 39%, by `perf`. A third of the search is spent opening groups, which seems to be the wait for memory.
- Tiles of 8 million cells gained nothing that showed: 0.84 CPU s for the close and 0.26 for the late file, while the backlog took 63 against 48.
- Opening each group once for a batch, prefetching more, and decoding values only for hits changed nothing: 147 ns against 140.
- Indexes first kept their lists down to half the floors, in case a band's floors fell. Ties made those lists hundreds long. Without that, and with insertion in place of sorting, the late file's task fell from 146 ms to 88 under a profiler.
- The first version no longer checked a merged addition, which the summary used to decode. A merge now compares fingerprints itself.

## Checks

`tests/matrix/test_index.py` compares every round with a recount, and damages maps. It ran 300 seeds with lists of 100, and 200 with lists of 1,000, under AddressSanitizer and UBSan with no finding. `tests/rounds/test_indexes.py` damages the files between rounds.
