# The benchmarks of releases up to 0.4.0, and of 0.7.0

[Those of 0.7.0](#the-figures-of-070) are at the end. The rest are the figures as they stood at release 0.4.0, commit `ded6683`, with the runs that failed. "This release" and "now" mean 0.4.0, and the commands ran at that commit.
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

| Hardware | What it is |
| --- | --- |
| Idle | A virtual machine with 32 AMD EPYC cores, running nothing else. It was a fresh one for each series, so compare only within a table |
| Busy | The same kind, shared with other work. Its times are pessimistic, and vary up to twofold |
| Separate | One-core virtual machines with 4 GiB, whose network runs through tunnels on that core. They differ in speed by up to twofold |

## Targets

A full day is 60 billion packets on 1,000 separate machines. It has run once, on 0.3.0, and every answer was right. This release has run on 240, with their share of a day.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Close time | 10 s | At 1,000: 13.5 to 14.2 s, but 86 s right after the whole day was offered at once. At 240: 9.6 to 14.0 s, and 17.8 s | Missed |
| Of which after the last byte | 3 s | At 1,000: 5.9 to 7.0 s, and 79 s. At 240: 3.5 to 5.0 s, and 8.5 s | Missed |
| Close with machines killed or paused | 20 s | At most 18.5 s at 1,000, 14.5 s at 240, and 22.4 s at 64 | Met from 240 up |
| Close with hour-long gzip files | 90 s | 164 s on 64 machines. Not run on more | Missed |
| A day offered at once | 120 s | 232 s at 1,000, and 171 s at 240 | Missed |
| A day rebuilt | 30 s | 37 and 47 s at 240. Not run at 1,000 | Missed |
| `build` against the Graph Challenge's method | 3x | 1.9x on 1 core and on 8 | Missed |
| `build` beyond decompression, against the best peer | Half | 0.85 on 1 core, 0.77 on 8 | Missed |
| `rebuild` against the faster of Dask and Spark | 2x | 1.4 to 2.1x, by machine | Missed |
| A node's memory | 1 GiB a core | At 1,000: 982 MiB through the day and its closes, and up to 1,161 MiB on three nodes when every tile was then read at once. At 240: 535 MiB throughout | Missed at 1,000 |
| From 64 to 1,000 machines | Within 2x | Closes 0.9x, and throughput 1.7x slower. The close right after a backlog was 4.5x slower | Met, but for that close |

## A day on separate machines

`python -m bench.day`, 60 million packets a machine, one run at each size. A close is one last file of 5.2 million packets from each of 40 machines, which also run nodes.
Times are in seconds, as median (worst) where there are several.

| Machines | 64 | 240 | 275 | 1,000 |
| --- | --- | --- | --- | --- |
| Commit | `e24ad06` | `a1c4fd2`, this release | `845ca91` | `ca5684f` |
| Packets and cells checked at the end | 8.4 billion, 397 million | 19.6 billion, 822 million | 18.4 billion, 805 million | 61.2 billion, 2.10 billion |
| Generating the files: slowest machine, and all CPU | 165, and 1.4 hours | 115, and 3.7 hours | 86, and 3.4 hours | 68, and 10.9 hours |
| Day offered | 148 | 171 | 146 | 232 |
| The close right after it | 19.0 | 17.8 | 15.5 | 86.1 |
| Later closes | 16.3 (20.2), of 9 | 11.8 (14.0), of 14 | 12.4 (15.8), of 4 | 14.0 (14.2), of 3 |
| The coordinator, a holder and 1% killed | 16.9 (21.7), of 3 | 12.6 (12.9), of 2 | 13.3 | 13.8 |
| The same paused | 17.3 (22.4), of 3 | 13.1 (14.5), of 2 | 17.8 | 18.5 |
| A zone paused | 32.4 (57.3), of 3 | 21.2 | 22.5 | |
| Three machines ten times slower | 22.6 (29.5), of 3 | 12.2 | 14.2 | |
| Rebuild | | 42 (47), of 2 | 54.8 | |
| 30 readers' sets of answers, ms: median, 99th percentile, worst | 57, 479, 5,431 | 55, 505, 5,917 | 52, 296, 4,520 | They ran, but their reports weren't gathered |
| A node's most memory, MiB | 1,278 | 535 | 556 | 1,161 |

The machines differ from run to run, so the columns don't compare versions.

- **At 240** all nodes were twice killed and started together, and were up within 11 s. In between they ran 0.3.0, whose four closes took 11.5 s (12.1) and whose rebuild took 45 s. So this release's closes are no faster there,
  though their tiles take half a second less. Measured from outside, the median machine used 99% of its core in the backlog and 27% during the closes, when the busiest, a control machine, used 90%.
- **At 64** the day doubled over the 22 closes, and disks were full by the last two. Two zone closes and one slow close outlasted their fault, so the benchmark marks that run as failed, and those times are too low.
  That commit also kept idle connections' buffers. With them freed, another 64 machines stayed under 630 MiB, and took 182 s for the day.
- **At 64 and 275** a sender began the backlog 27 and 22 s late, which is in the time.
- **At 1,000** the senders began over 9 s, and the control machines sent nothing. The day was 2.9 TB, its scanner touched 499 million destinations, and the cluster stored 7.1 TB.
  Measured from outside during the backlog, the median machine used 97% of its core, and all of its memory, page cache included.

Where the seconds go. The first column adds up medians of the 14 closes:

| Seconds from the first byte | A later close at 240 | At 1,000 | The day offered at 1,000 |
| --- | --- | --- | --- |
| Half of the files, or of the senders, are acknowledged | 5.1 | 4.9 | 108 |
| The last is | 8.4 | 8.4 | 154 |
| The round is planned | 8.5 | 8.7 | 180, after one attempt failed |
| The leaves are gathered | 8.9 | 9.2 | 200 |
| The tiles are written | 11.3 | 13.1 | 231 |
| It is published | 11.7 | 13.8 | 232 |
| A new client has its answers | 11.8 | 14.0 | 233 |

The gzip close was 40 files of 62 million packets, after a backlog of a third of the size (`f6c0934`). Half were acknowledged by 90 s, and the last at 155 s.
The journal compares [ways to keep captures](capture-copies.md) and [to copy tiles](tile-copies.md) on 16 machines.

## Against machines

These rows restate the later closes and the day offered. The 16 machines' days had 21 million packets a machine, in three runs with three closes of 16 files.

| Where | Machines | Median close, s | Worst, s | Million packets a second for each machine, in the day offered |
| --- | --- | --- | --- | --- |
| Separate | 16 | 15.9 | 18.4 | 0.36 |
| Separate | 64 | 16.3 | 20.2 | 0.43 |
| Separate | 240 | 11.8 | 14.0 | 0.36 |
| Separate | 275 | 12.4 | 15.8 | 0.42 |
| Separate | 1000 | 14.0 | 14.2 | 0.26 |

**Projection, not measured.** On 2,000 such machines the uploads of a close would take the same 8.4 s, since each file has one core. With even bands the round should take 2 to 3 s, so a close should take about 11 s, and still miss the target.
With ten times the data on 1,000, a close's round would take 25 to 50 s if it grows with the cells, since it rewrites the whole day. A backlog would take ten times as long, and need ten times the disk.

## A day on one machine

`python -m bench.day local --machines 6 --packets-each 5e6 --closes 4 --gap 4 --seed 11`, idle, alternately. Median (worst) of four runs in memory (`--dir /dev/shm`) and three on a disk, in seconds:

| | In memory: 0.3.0 | Now | On a disk: 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| Day offered | 4.8 (7.2) | 4.7 (5.4) | 8.8 (10.4) | 9.1 (9.8) |
| Close right after it | 2.8 (4.1) | 2.8 (3.1) | 6.6 (8.2) | 6.7 (7.5) |
| A later close | 2.6 (3.9) | 2.5 (2.7) | 3.2 (10.3) | 3.2 (10.6) |
| Rebuild | 2.8 (3.1) | 2.7 (2.9) | 3.0 (3.1) | 3.3 (5.8) |

The disk stalls by itself: plain synced writes of a close's 3.4 GB usually took 1 to 2 s, and five times in 36 took 7 to 8. In that series, whose host withheld more CPU during this release's runs,
its later closes took 6.2 s (10.7) against 3.3 s (11.6). In another, [the baseline](baseline.md) took 14.3 s (14.5) for the day and 7.1 s (9.5) for a later close, and hung once in three runs. This release took 9.0 s (10.0) and 4.6 s (11.0).

`python -m bench.node_cores DIR --shapes 1x8 3x4`: 16 files of 5 million packets, idle, alternately, with one process a node and with [one for each core](node-cores.md). Median (worst) of three, in seconds:

| Nodes × cores | Uploads | Rebuild | A close of one file |
| --- | --- | --- | --- |
| 1 × 8 | 11.1 (15.5) → 4.5 (5.4) | 4.66 (5.18) → 2.29 (2.61) | 1.26 (1.44) → 1.37 (1.44) |
| 3 × 4 | 12.6 (17.1) → 8.5 (9.5) | 2.89 (3.67) → 2.62 (3.43) | 2.45 (2.54) → 2.87 (3.07) |

A day of 500 million packets from 40 taps, through 16 local nodes, equalled its truth in all 227 million cells of the day and its hours (`--every-cell`).

## `build` and `rebuild` against peers

`python -m bench.build DIR --files 8 --cores 1`, and `--files 32 --cores 8`. Idle, alternately, median (worst) of three, in seconds. A file has 5 million packets.
The peers are timed without start-up, a real parser, the second orientation, checks or fsync. `build` has all of them.

| | 8 files, 1 core | 32 files, 8 cores |
| --- | --- | --- |
| Decompression alone | 3.74 (3.79) | 2.52 (2.78) |
| `hypersum build` | 5.81 (5.88) | 3.86 (4.03) |
| The same at `baseline` | 6.98 (7.00) | 4.36 (4.75) |
| GraphBLAS by windows: the Graph Challenge's method | 11.30 (11.90) | 7.51 (7.86) |
| GraphBLAS, fed cells that NumPy has counted | 6.17 (6.18) | 4.58 (4.88) |
| Polars | 6.48 (6.62) | 4.26 (4.73) |
| DuckDB | 7.04 (7.19) | 4.57 (4.67) |

| Measure | Target | Measured |
| --- | --- | --- |
| One core | 5 million packets a second | 6.9 million |
| 16 cores against 1 (idle, `--cores 1 16`) | 12x | 32 files: 8.8x, 2.76 s (2.79) against 24.3 s (25.3), at `073c8db`. Decompression alone: 10.7x. With 96 files, 0.2.0 reached 11.0x |
| A small file, with start-up (busy) | 0.5 s | 0.26 to 0.41 s |
| Bytes a cell in one orientation, against the best sorted zstd Parquet (`python -m bench.matrix`) | Smaller | 3.9 against 4.5 to 4.8. A flood: 1.10 against 1.20. Pure IPv6: 17.31 and 17.42 against 17.42 and 17.45 |
| `rebuild` of 16 files on 8 one-core nodes (`python -m bench.rebuild DIR --files 16 --repeats 3`, idle, at `5e2f6a3`) | 2x | 2.35 s (worst 2.57), against 3.31 s (3.68) for Dask and 8.11 s (8.23) for Spark. Three more series gave 1.48x, 1.66x and 2.11x Dask, whose own time varied |

## Adding tiles

`python -m experiments.core.rewriting`, busy, median of 31 alternated runs. A close adds 5% to a tile of 1.2 million generated cells. CPU nanoseconds for each old cell:

| Hand-written vector loops | The tile's worker | Each other holder | Reading the tile |
| --- | --- | --- | --- |
| AVX-512 | 14.0 | 12.9 | 4.7 |
| AVX2 | 15.9 | 14.0 | 5.3 |
| None | 19.3 | 17.5 | 5.7 |

All three ran on one processor with AVX-512. `python -m bench.matrix` times other tasks and shapes, and [the journal](addition.md) compares them with the earlier code.

## Reading captures

`python -m bench.one_capture DIR`: one capture of 20 million packets. Idle, median (worst) of three, in ns a packet.

| | Read and decompress | 1 thread | 8 threads | Target | Measured |
| --- | --- | --- | --- | --- | --- |
| One zstd stream | 101 (138) | 135 (164) | 107 (117) | 1.2x decompression | 1.05x |
| One gzip stream | 195 (198) | 203 (211) | 208 (229) | 1.2x decompression | 1.06x |
| zstd frames of 4 MiB | 102 (133) | 136 (144) | 36 (38) | All cores | 3.8x one thread; 4.5x with 80 million packets |
| Uncompressed | 6 (7) | 30 (33) | 15 (16) | All cores | 2.0x; 3.0x |

`python bench/formats.py --packets 5e6` (median of three) and `python bench/capture_limits.py` (once), idle.

| Measure | Target | Measured |
| --- | --- | --- |
| Other formats, link types and tags, beyond reading, against Ethernet and IPv4 | 2x | At most 1.5x in six forms, PPPoE and an MPLS pseudowire among them. The rest were at most 1.6x in 0.2.0 |
| Pure IPv6 | 3x | 2.7x |
| Peak memory: a 20 GB capture; an IPv4 flood; an IPv6 flood | | 141 MiB; 183 MiB; 170 MiB |
| `send` of one 20 GB capture to six local nodes on tmpfs, once, busy | Bounded | 61 s; the largest node peaked at 326 MB |
| `send` of 2,500 and 10,000 tiny files (`python -m bench.sending DIR tiny`), busy | Linear | 33 s and 128 s |

## Queries and exports

`python -m bench.queries DIR --seconds 6`, idle: 204 million cells on 16 local nodes, and 30 clients that don't pause. DuckDB reads Parquet sorted both ways, with one client for `top` and `stats`.
The target is 200 ms at the 99th percentile.

| Median / 99th percentile, ms | hypersum | DuckDB |
| --- | --- | --- |
| A row | 18 / 31 | 357 / 598 |
| A column | 18 / 29 | 338 / 574 |
| `top` | 13 / 22 | 321 / 398 |
| `stats` | 14 / 26 | 1,618 / 1,670 |

`host` and `hunt` (`--queries host hunt`), alternately with 0.1.0. The first machine is busy and has AVX-512: two runs each. The second has none, and its host withheld
more CPU with each of six runs, so the table has only its first pair. In its last pair both versions were up to four times slower.

| | Target | Busy: 0.1.0 | Now | Second machine: 0.1.0 | Now |
| --- | --- | --- | --- | --- | --- |
| `host`, median, ms | | 158 to 171 | 71 to 80 | 222 | 135 |
| `host`, 99th percentile, ms | 200 | 351 to 402 | 121 to 160 | 611 | 310 |
| DuckDB's `host`, median, ms | | 913 to 918 | 904 to 983 | 1,364 | 1,480 |
| A first `hunt`, s | 5 | 4.8 to 6.0 | 2.6 to 2.9 | 8.4 | 6.0 |
| 30 first hunts at once, s | | 7.8 to 9.2 | 3.6 to 3.8 | 11.2 | 10.4 |
| A `hunt` that the nodes remember, s | | 0.5 to 0.7 | 0.2 | 0.9 | 0.6 |

Both targets are met on the first machine and missed on the second.

`python bench/exports.py STORE DAY --cases parquet`, busy, on 8 cores, in million cells a second. The target is 20.

| Store | Parquet |
| --- | --- |
| That day, all IPv4, in a folder | 34 to 40 |
| That day on 16 local nodes | 33 |
| A generated day of 21 million cells with IPv6, which takes 1.1 s with start-up | 17 to 19 |

With the same export code, on a far busier machine and a folder of 190 million cells: Parquet 18.8, D4M 12.9, CSV 11.5, GraphBLAS 11.3, Matrix Market 7.1, and anonymised Parquet 3.7.

## What `hunt` finds

`python -m bench.hunt`: five generated networks, days of 20 million packets. The smallest event that was found in all five:

| Event | Sizes tried | Without earlier days | With two |
| --- | --- | --- | --- |
| A scan or flood in one hour, peers | 30 to 10,000 | 100 | 100 |
| A scan all day, destinations an hour | 30 to 10,000 | 100 | 30 |
| A flood from ten sources, packets | 1,000 to 100,000 | 3,000 | 3,000 |
| An exact beacon; a jittery one, packets an hour | 1 to 600 | 1; 12 | 1; 12 |
| A subnet that wakes; stops, packets an hour | 1,000 to 100,000 | 3,000; 3,000 | 3,000; 1,000 |
| A subnet that is new all day | 1,000 to 100,000 | Never | 1,000 |

Quiet days gave no finding. With earlier days, each planted day gave one finding more: the subnet that the beacons call.

## Scale

| Experiment | hypersum | Naive variant |
| --- | --- | --- |
| Busiest task over the mean, with a late scanner (`python -m experiments.skew`, a billion packets) | 1.65 | 50.7, by source |
| The same, with half of all cells in one column | 1.64 | 1.48 by source; 67.0 with columns kept whole |
| Largest task as the day grows tenfold (`python -m experiments.merge_growth`) | 36 MB and 0.06 s, then 40 MB and 0.09 s | 880 MB and 1.8 s, then 4.3 GB and 8.7 s |
| Wrong cells of 29 million, with 30% of attempts duplicated and 10% paused in mid-merge (`python -m experiments.retries`) | None | 12 million, adding in place |
| Busiest of 32 bands over the mean, in bytes written by a close (`python -m experiments.band_balance`) | 1.4 | 4.2, weighing all cells alike |

`python -m bench.control_plane` runs the real coordinator against simulated nodes, with 60,000 receipts and without TLS or HTTP. Busy, single runs:

| Nodes | The longest pause of its loop (2 s would depose it) | All traffic in the second that a node joins | All traffic from a failover to its first close |
| --- | --- | --- | --- |
| 2,000 | 0.14 s | 2.5 MB | 403 MB |
| 20,000 | 0.23 s | 25 MB | 38 GB |

At 1,000 nodes the busiest worker has 67 peers in a close, and 199 when a whole day is added at once.

## Starting and reading in crowds

`python -m bench.cold_start`: real control nodes with a share of one core each, and workers that hold no data. Seconds until all are up:

| Where | Workers | Share of a core | Founding: 0.3.0 | Now | Restart: 0.3.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Busy, three runs | 1,000 | A sixth | 20 to 26 | 47 to 50 | 13 to 46 | 7 |
| Busy, three runs | 2,000 | A sixth | 88, and twice not in 120 | 87 to 92 | 94, once | 9 to 11 |
| 21 separate, one run | 2,016 | A third | 20 | 83 | | |
| 21 separate, one run | 2,016 | A tenth | Not in 100, with no worker in | Not in 150, with about 1,900 in | | |

On 1,000 real machines 0.3.0 didn't form in four minutes, and that has not been repeated.

`python -m bench.node_memory DIR`, busy: with 500 readers of a 9.2 MB tile, fast, slow or stalled, a one-core node peaks at 362 MiB. 0.3.0 reached 15 GiB.

## Faults

Real processes on etcd, nine nodes to a cluster, with 40 senders and with readers throughout. Each read is compared, cell for cell, with the packets that were sent.
After each episode the cluster must return to full redundancy by itself, which is then confirmed on its disks. [The journal](fault-checks.md) has the method.

| `python -m tests.faults local --out DIR` with | Faults | Uploads | Reads | Versions | Recovery: median, worst | Promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--clusters 8 --parallel 8 --count 125` | 1,009 kills, pauses, partitions, bad disks and wrong clocks. 453 hit a control node, and 317 came during a recovery | 78,596 | 23,582 | 5,421 | 19 s, 195 s | None |
| `--scenario power --count 30` | 31, of which 22 were power losses that drop unsynced writes | 3,290 | 1,024 | 256 | 21 s, 78 s | None |
| `--scenario flaky --count 35` | 36, of which 20 were stutters, lossy links, or one process paused or killed | 3,183 | 1,070 | 251 | 19 s, 50 s | None |
| `--scenario growth --count 50` | 52, while 29 nodes grew to 44 | 7,411 | 1,698 | 541 | 42 s, 103 s | None |
| `--scenario catalog --count 5` | 5 losses of the whole catalog, each restored, and 3 kills | 609 | 671 | 53 | 2.5 s, 2.6 s | None |
| `--scenario beyond --count 4` | 4 losses of six disks at once, healed by re-sending | 957 | 405 | 45 | 4.1 s, 7.1 s | None |
| `--scenario losses --count 14` | 23, while 14 days each lost a capture | 3,238 | 1,691 | 354 | 13 s, 64 s | None |
| `--scenario rounds --count 300` | None | 1,954 | 436 | 360 | | None |

Disk use stays small over those 300 rounds. Less 6 kB for each receipt, which is kept for good, blobs took 5.2 MB in the middle third and 5.9 MB in the last.
etcd's three members took 22 MB by then. [They level off later](../docs/operations.md#room-for-the-catalog).

`python -m tests.simulation TIER 0 500` broke no promise in any of `rounds`, `nodes`, `losses`, `restores` and `drains`, which is 2,500 schedules.

All of that ran at `6867d2f` on 30 cores of one machine, over loopback and with disks in memory. The runs shared it at a load average of up to 185, so the recoveries are long, but for `catalog` and `beyond`, which ran last.
The slowest passed the harness's limit of 180 s only because that is looked at after a probe that fails.
Power loss is an ext4 image shut down without flushing, so a real disk's cache and torn writes are untested.

`python -m tests.faults clients` loaded 24 separate machines in three zones from another, for five minutes a run.
Their disks were not read, so redundancy at the end is the cluster's own account.

| Commit | Faults | Uploads | Reads | Versions | Longest gap in uploads, versions, reads | Promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `b880ea0`, one fix before this release | Power losses of up to every machine, each control node and a zone cut off, a zone paused for 65 s, and a full and an emptied disk | 1,202 | 798 | 90 | 7.0 s, 20 s, 7.8 s | None |
| `ca5684f` | Slow and lossy links, old disks, flipped bits, power losses, and two control nodes away | 1,675 | 1,017 | 79 | 13 s, 23 s, 11 s | None |
| `ca5684f` | Wrong clocks, one-way partitions, a zone cut off for 66 s, bad disks and power losses, while 24 nodes grew to 38 | 1,567 | 897 | 116 | 8.1 s, 23 s, 9.4 s | None |

## 0.5.0 against 0.4.0 on one machine

`bench/release.py DIR build cluster`, with each release's Python in turn, on an idle virtual machine of 32 AMD EPYC cores with `DIR` in memory. The day is 40 million generated packets in eight files, or in one.
Times are in seconds with start-up, as median (worst) of three. Both releases gave the same totals, and the same checksums of all cells.

| `build` | Commit | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| zstd, one core. Decompression alone takes 4.4 | `9d2b5c2`; `42e6865` | 8.69 (8.74); 8.54 (9.16) | 9.29 (9.34); 8.45 (8.88) |
| Uncompressed, one core, of ten runs | `4fde3da` | 3.79 (4.01) | 4.31 (4.89) |
| One zstd file, all cores, of five runs | `4fde3da` | 5.27 (5.43) | 5.23 (5.38) |

The target is to be no slower than 0.4.0. Over all six runs, zstd on one core is level, at 8.67 s against 8.62, or 4.6 million packets a second. One zstd file is level too.
Uncompressed files miss the target by 13%, which [goes on each packet's identity and on checks for damage](build-speed.md#a-second-try-against-040).
The last two rows ran the same `build` commands directly, on processors without AVX-512, and compared only the numbers of packets and cells.

| Six local nodes, at `b435011`, in this order | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `cluster up` | 1.73 (1.85) | 2.30 (2.39) |
| `send --done` of the day | 3.73 (3.75) | 3.09 (3.19) |
| `publish` | 0.76 (0.80) | 1.18 (1.22) |
| `send` of a late file of 2,000 packets | 0.35 (0.37) | 0.27 (0.30) |
| `publish` | 0.57 (0.60) | 0.64 (0.66) |
| `rebuild` | 1.87 (1.98) | 1.66 (1.67) |
| `host` | 0.36 (0.45) | 0.45 (0.45) |
| `top` | 0.29 (0.37) | 0.49 (0.50) |
| `hunt` | 1.14 (1.16) | 1.24 (1.34) |
| The scanner's row, as CSV | 0.50 (0.51) | 0.54 (0.63) |
| The day, as Parquet | 0.74 (0.93) | 0.92 (0.92) |
| `send` of 200 files of 20 packets, each from another tap | 1.70 (1.73) | 3.25 (3.30) |
| `publish` | 0.93 (0.98) | 0.64 (0.67) |

On one machine, sending and publishing the day takes about as long as in 0.4.0. Reading commands take 0.04 to 0.2 s longer, and sending a file each from 200 taps takes 1.9 times as long. The outputs of `host`, `hunt` and the Parquet export were not compared.

## The figures of 0.7.0

These were last measured on release 0.7.0, and the targets are those of the time. "This release" and "now" mean 0.7.0, and a miss is in **bold**.

### The large site

`python -m bench.large_site` ran once (`b551a197`) on 256 separate nodes, which had 913 small days. It filled a day with 20 billion cells from 25 billion packets, and 300 listed taps then sent 11.6 million packets a second for four minutes.
That is the rate of a trillion a day, so the rest of such a day is a *projection*. Every tile of the large day was right. [The journal](large-site.md) has the conditions, and a first try with unlisted taps, which stalled.

| | Target | Measured |
| --- | --- | --- |
| From the backlog's first file until all were added up | | 13 minutes |
| The oldest packet that `--so-far` lacked, near the end | 10 s | **56 to 78 s** |
| Close under `send --watch` | 5 s | **42 s** |
| Share of a core under the live taps: the median worker; the coordinator | | 0.30; 0.57 |
| A worker's peak memory, in MiB: in the backlog; under the live taps | 1,024 | 985; **1,105** |
| `stats`, `top -n 1000`, a column, `host` and a row | | 0.45 to 1.06 s |
| `stats` of a /3 | | 31 s |
| `seen` of one address over that day and 89 small ones | 10 s | 3.2 s |
| `top` over that day and 29 small ones | 10 s | **Stopped after 37 s** |

Of the commands, only `stats`, the row and the column had their answers checked.

### Three releases against machines

![Close time over the floor, and throughput, against nodes](machines.svg)

These rows give the closes of equal files, and the backlogs that the nodes sent themselves, each with 40 taps. The runs had different machines. The rows of 445 and 459 nodes had a full day, and the others their share. `bench/plot.py` draws the table.

| Release | Nodes | Floor, s | Median close, s | Worst, s | Million packets a second for each node |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 219 | 1.9 | 4.7 | 5.0 | 0.39 |
| 0.7.0 | 459 | 2.1 | 6.9 | 8.3 | 0.28 |
| 0.6.0 | 445 | 2.5 | 9.0 | 12.2 | 0.36 |
| 0.5.0 | 120 | 2.8 | 7.8 | 8.5 | 0.32 |

### Against 0.6.0 on one machine

Commits `596a757` and `d49e5a2` ran in turn, three times each, on a 32-core machine of their own. Times are in seconds with start-up, as median (worst). Every answer was right.

`python -m bench.day local --nodes 9 --taps 3 --seed 5 --packets-each 8e6 --backlog-from nodes --steps "start backlog publish wait:10 close:equal close:equal close:late wait:3 ask"`:

| | 0.6.0 | Now |
| --- | --- | --- |
| The backlog | 5.20 (7.77) | 4.59 (4.78) |
| Its publication | 1.22 (2.29) | 1.53 (1.55) |
| A close, of six | 2.57 (4.85) | 2.40 (4.59) |
| Of that, after the last acknowledgement | 0.48 (0.59) | 0.56 (0.62) |
| A close of 2,000 packets a tap, straight after those | 0.59 (0.72) | 0.92 (1.03) |
| A row | 0.29 (0.35) | 0.39 (0.55) |
| `top -n 1000` | 0.43 (0.57) | 0.47 (0.53) |
| `host` | 0.33 (0.39) | 0.39 (0.43) |
| `hunt`, with no earlier day | 12.6 (14.8) | 2.68 (2.88) |
| `build` of 20 million packets on four cores, now with bytes and services | 1.97 (1.98) | 3.46 (3.51) |

This day is small, so the index saves little. This release's nodes were also counting bytes during the later steps.

### Many cells for each core

A full day on 40 cores is 50 million cells for each. `python -m bench.dense` times such a share, in single runs of three closes on a busy machine, with the data in memory ([method](tile-index.md#real-nodes)).

| Nodes × cores | Million cells | Seconds from the last acknowledgement to answers (target 1) | With a scanner or a flood |
| --- | --- | --- | --- |
| 1 × 1, on 0.6.0, which scans for the top 1,000 | 52 | 3.2 to 3.7 | 3.8 to 4.2 |
| 1 × 1 | 52 | 0.75 to 0.97 | 0.87 to 1.14 |
| 1 × 4, IPv4 only | 82 | 0.35 to 0.38 | 0.39 to 0.64 |
| 3 × 1, with three copies | 32 | 0.50 | 0.57 to 0.71 |

For the 82 million cells, DuckDB took 3.5 to 4.1 s on the same cores, and ClickHouse 8.0 to 10.8. The target is a tenth of the better one's time.
A late file's CPU grows **2.5 times** as the day grows tenfold, against a target of 2.

### Live taps

Two real watchers sent 135,000 packets a second to a one-core node whose day had nearly 80 million cells, on a busy machine ([method](tile-index.md#live-taps-on-a-dense-day)).
A packet's *age* runs until `--so-far` has it. Neither run checked its cells, and the target is for an hour.

| Seconds run | Age, s (target 10 at the 99th percentile) | Close, s (target 5) | The node's share of its core |
| --- | --- | --- | --- |
| 300 | 8.8, and 10.5 at worst | 3.1 | About 0.5 |
| 348, on a later commit | 7.7 at worst | Not reached | 0.53 |

`python -m bench.following` gives the most that one `send --watch` follows, on a busy machine ([every run](fast-taps.md)).

| Files, and the watcher's cores | Sent to | Target, million packets a second | Measured |
| --- | --- | --- | --- |
| 1 on 4 | Six nodes on the same cores | 2 | 2.7 |
| 16 on 16 | Stand-ins for nodes | 10 | **6.1 to 7.3** |

### One upload

`python -m bench.chain` sends one file to six one-core nodes on a busy machine ([method](recipes.md#results)). Every run is given, in seconds until the acknowledgement.

| File | Target, 1.3 × floor + 0.3 | Measured | 0.6.0 | The nodes' CPU seconds |
| --- | --- | --- | --- | --- |
| 250 MB of zstd | 0.70, 0.77 | **0.94, 0.81** | 1.23, 1.23 | 1.63, 1.76 |
| 250 MB of gzip | 0.70, 0.83 | **0.92, 0.93** | 1.59, 1.64 | 2.24, 2.30 |
| 1.6 GB of zstd | 2.94 | 2.83 | 5.21 | 8.8 |
| The same packets in gzip | 3.46 | 3.43 | 7.72 | 15.2 |

`python -m experiments.far_link` puts the tap 80 ms away, on 200 Mbit/s with 0.5% lost each way. About 245 MB took 13.8 to 15.3 s in three runs, beside floors of 11.7 to 13.2 s ([method](far-taps.md)).

### Questions against peers

`python -m bench.questions` asks a folder of 30 million cells from a running process, on four cores of a busy machine. DuckDB reads sorted Parquet. These are the median (worst) milliseconds of nine ([method](question-tree.md)).

| | hypersum | DuckDB | ClickHouse |
| --- | --- | --- | --- |
| A row | 4.8 (6) | 7.6 (38) | 4.5 (6) |
| A column | 3.8 (5) | 5.7 (8) | 4.3 (89) |
| `host` | 18.7 (27) | 54 (88) | 17.6 (33) |
| The scanner's `host` | 56 (78) | 75 (120) | 50 (65) |
| `top -n 1000` | 7.8 (115) | 217 (226) | 138 (162) |
| `stats` of a /3 | 143 (154) | 325 (413) | 237 (292) |
| `stats` of 5,000 addresses | 388 (457) | 991 (1,141) | 832 (1,137) |
| `seen` of 5,000 addresses | 379 (507) | 400 (509) | 497 (727) |
| `top` of six hours | 64 (79) | 561 (616) | 387 (485) |
| `top` of new links | 206 (248) | 741 (869) | 490 (694) |

`python -m experiments.many_days` asks one core's share of many full days. `top` of 30 days takes 1.0 CPU-seconds, `stats` 2.1, and `seen` of 90 days 0.2. On a full cluster that *projects* to 3 to 9 s, against a target of 10.

### The control plane

`python -m bench.control_plane --nodes 2000 --files 2880 --taps 400 --days 1825` runs the real coordinator against simulated nodes, without TLS or HTTP, and with only 500 blobs in each old day.
These are single runs on a busy machine ([method](coordinator-work.md)).

| The coordinator | Target | Measured |
| --- | --- | --- |
| Its share of a core: idle; in a backlog | 0.10; 0.30 | 0.06 to 0.09; **0.90** |
| From a takeover to the first acknowledgement | 5 s | 2.6 s |
| Its CPU from a takeover to the first repair | | 7.5 s |

## 0.11.0, before the work on its close

These single runs had five control nodes and 40 taps. [full-size-close](full-size-close.md) has the later ones.

| | Target, for 219; for 459 | 219 nodes | 459 nodes |
| --- | --- | --- | --- |
| Commit | | `3dceb273` | `9309925d`, which is earlier |
| Billion packets in the backlog; billion cells | | 24; 1.2 | 60; 2.2 |
| Floor | | 2.2 | 3.0 |
| Close: median (worst) of ten and of three | 4.4; 5.4 | **6.1 (6.9)** | **8.0 (9.8)** |
| Of that, after the last acknowledgement | 1 | **1.2 (1.4)** | **3.5 (3.8)** |
| The same, if a scanner is in the last files | 2 | **2.9** | **6.3** |
| The same, for files of 2,000 packets | 0.7 | **0.9** | **2.0** |
| Close under `send --watch` | 2 | 1.8 | **7.0** |
| Close with the coordinator and 1% of the nodes killed | 8.4; 9.4 | 8.0 | **11.8** |
| The same, paused | 8.4; 9.4 | **11.3** | **16.2** |
| Close while 30 analysts ask wide questions, of which only the scans are checked | 5.2; 6.5 | **11.2** | **42,** and three gave up |
| Close straight after the backlog | 8.7; 10.8 | **18.0** | 9.3, after a long tail of uploads |
| From a publication until bytes can be read: after the backlog; after other closes | 10 | **47;** 3.4 to 6.0 | **153;** 2.3 to 7.8 |
| Backlog until its bytes can be read, in million packets a second for each node | 0.45 | **0.26** | **0.17** |
| A worker's peak memory in MiB, without mapped files: median (most) | 1,024 | **932 (1,061)** | **1,000 (1,278)** |
| Sound nodes taken for down: in the backlog; beside the analysts | None | None | **One; two** |

`python -m bench.day --nodes 2000 --worker-hosts 63 --backlog-files 11520` runs four real workers on each core of 63 eight-core hosts. They send a full day's number of files, shrunk to 600 million packets. This is one run, at `a1c484f2`.

| | Target | Measured |
| --- | --- | --- |
| The backlog | | 54 |
| Close straight after it | 15 | **57** |
| Close with the coordinator and 1% killed; then until bytes can be read | None; 10 | 10.8; **13** |
| Sound nodes taken for down | None | **Three** |

[The main cause](two-thousand-nodes.md) of the 57 s has been changed since, but not run again. It *projects* to 20 to 25 s, which still misses.
