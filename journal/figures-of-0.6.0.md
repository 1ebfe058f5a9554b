# The benchmarks as release 0.6.0 gave them

These were measured on 0.5.0, unless a line names 0.6.0 or one of its commits. The targets are those of the time. [The runs behind them](figures-of-0.5.0.md) include the closes on separate machines.
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures, and says what the busy and the separate machines are.

## `build` against peers

`python -m bench.build DIR --files 8 --cores 1 --repeats 5` counts eight zstd files of 5 million packets on one core of a busy machine. The programs take turns.
The peers are timed without start-up, a real parser, the second orientation, checks or fsync, and `build` has all of those.

| | Median of five, s | Worst, s |
| --- | --- | --- |
| Decompression alone | 4.10 | 4.55 |
| `hypersum build` | 7.36 | 8.08 |
| Release 0.4.0 | 7.10 | 7.56 |
| GraphBLAS by windows, which is the Graph Challenge's method | 16.39 | 16.53 |
| GraphBLAS, fed cells that NumPy has counted | 7.19 | 9.38 |
| Polars | 8.38 | 9.30 |
| DuckDB | 10.06 | 11.48 |

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Packets a second on one core | 5 million | 5.4 million | Met |
| Speed against the Graph Challenge's method | 3x | 2.2x | Missed |
| Time beyond decompression, against the best peer's | Half | 1.06 | Missed |

A series under heavier load gave 3.4 million, 1.45x and 1.18. [The journal](build-speed.md#after-the-identity-by-packets) has it.

## Tiles

`python -m bench.matrix`, on one core of a busy machine. The shapes are plain skewed traffic, a generated day, pure IPv6, and a flood with almost no repeats.

| For each cell | Plain | Generated | IPv6 | Flood |
| --- | --- | --- | --- | --- |
| Bytes, ordered by source | 3.50 | 3.92 | 17.31 | 1.10 |
| The best sorted zstd Parquet | 4.38 | 4.78 | 17.42 | 1.20 |
| Bytes, ordered by destination | 3.59 | 3.86 | 17.42 | 1.10 |
| The best sorted zstd Parquet | 4.66 | 4.51 | 17.45 | 1.20 |
| Encoding, ns | 12 | 10 | 76 | 12 |
| Decoding, ns | 7 | 6 | 41 | 9 |
| Adding 32 tiles of like size, ns for an input cell | 29 | 28 | 125 | 37 |

## Reading and sending captures

`python bench/formats.py --packets 2e6 --threads 1`, on one core of a busy machine: the median of three runs, in CPU nanoseconds for each packet, beyond reading and decompressing.

| Capture | Measured | Target, against the first row |
| --- | --- | --- |
| pcap, Ethernet and IPv4 | 32 | |
| Seventeen other formats, link types and tags | 33 to 62. The slowest is an MPLS pseudowire, at 2.0x | 2x |
| Pure IPv6 | 80, or 2.5x | 3x |
| A flood with no repeats | 65 | |

Decompression adds about 40 ns a packet for zstd, 90 for lz4, 175 for gzip, and 2,900 to 3,600 for bzip2 and xz.

`python bench/capture_limits.py` ran once. Counting a capture of 20 GB takes at most 138 MiB of memory, an IPv4 flood 171 MiB, and an IPv6 flood 168 MiB.

`python -m bench.sending DIR MODE`, with 18 one-core nodes on one busy machine and its disks in memory.

| `MODE` | Measure | Measured |
| --- | --- | --- |
| `costs` | Disk for a zstd capture, with its carries and leaves; the sender's memory | 1.64 times the file; 70 MB |
| `faults` | A file of 232 MB, three runs each: no fault; a holder killed; a holder paused | 1.7 to 2.9 s; 1.8 to 2.7 s; 2.3 to 2.9 s |
| `drops` | A file of 10 GB, through a link that loses everything for 5 s in every 20 | 55 s, sent 1.09 times. The largest node used 259 MiB |
| `crowd` | 16 tiny files on six nodes: alone; beside 16 uploads of 144 kB/s | 0.8 s; 0.7 s |
| `tiny` | 2,500 files of 20 packets | 11.8 s, and 7.2 ms of the nodes' CPU for each, in the worst of three runs. On disk it was 9.8 ms. The target is 10 ms, which a file that is sent alone misses |

`python -m bench.day` on separate machines, once each. The far tap is alone with 18 nodes, and the 10 GB file is sent to 27 nodes beside eight smaller ones. No `send` used over 82 MiB.

| Seconds until the acknowledgement | Floor | Target, 1.3 × floor + 0.5 | Measured |
| --- | --- | --- | --- |
| 1.6 GB of zstd, from 80 ms away at 500 Mbit/s. The file alone fills that link for 25.5 s | 27.7 | 36.5 | 30.9 |
| 245 MB, over the same link | 5.4 | 7.5 | 6.7 |
| 1.6 GB, from 80 ms away with no cap | 14.3 | 19.1 | 17.0 |
| 10.1 GB in one gzip stream | 64.9 | 84.9 | 85.3 |

## Live taps

`python -m bench.live tap` runs on each tap machine, and `observe` on a client. A writer adds generated packets to a plain pcap file ten times a second, under a real `send --watch --remove-sent`.
A packet's **age** runs from when it was due in its file until a client that polls has a `--so-far` manifest with it. The **close** runs from the files' closing until that client has the published manifest.
Afterwards every period's checksum is compared with the generator's, and all were right. The nodes are separate one-core machines in four zones, three of them control nodes. Each row is one run.

### Half an hour on eight nodes

`--seconds 1800 --rotate 3600 --cells 1.6e7`, at `2d6f80a`: 40 tap machines write 700,000 packets a second in all. The day starts with the eight nodes' share of a full day's cells, which is 16 million.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Age: median, 99th percentile, worst | 10 s at the 99th | 5.3, 16.2 and 22.1 s | Missed. The worst was 9.3 s in the first 13 minutes, and 11.2 s in the first 19 |
| Close | 3 s | 7.2 s | Missed |
| A watcher's share of a core: median, worst | 3% | 2.2%, 3.3% | Met on 38 of the 40 taps |
| A watcher's memory | 128 MiB | 72 MiB at most | Met |
| Nodes that keep up | 8 | They never fell further behind than that worst age, and compaction ended about six minutes behind | They take the rate, but not within 10 s for the whole run |

By its end the day had 1.28 billion packets in 92 million cells, which is 5.8 times the nodes' share, and the fastest machines' disks were nearly full.

[The journal](live-on-eight-nodes.md) says where the time goes, and has two runs of earlier commits that were stopped.

### Other closes

| Nodes | Taps | The last files | The day's cells | Close (target 3 s) |
| --- | --- | --- | --- | --- |
| 8 | 40, on 10 machines | A minute long | 20 million | 2.3 s |
| 64 | 40, which had only just caught up after the overload below | An hour's packets each, 64 million | 136 million | 3.6 s |
| 6, on one busy machine | 2 | The same size | 12 million | 0.9 s |

On one machine, 16 taps closed in 0.43 to 0.72 s in four runs, with a watcher that notices the day's last rotation sooner than the one in that table.

### The most that nodes keep up with

`--rate` with several values steps through them in one run. These are ages at the 99th percentile.

| 8 nodes, 72 s a step, files of a minute, 40 taps on 10 machines | 0.7 million a second | 0.85 | 1.0 | 1.15 | 1.3 |
| --- | --- | --- | --- | --- | --- |
| Age, s | 6.1 | 6.7 | 7.9 | 9.3 | 12.0 |

| 64 nodes, 80 s a step, one file a tap, 40 tap machines | 3.5 million a second | 5 | 6.5 | 7.5 | 9 |
| --- | --- | --- | --- | --- | --- |
| Age, s | 15, as the writers began 10 s late | 8.0 | 14 | 39 | 69 |

So eight nodes stay within 10 s up to 1.15 million packets a second, and 64 up to 5 million. Steps this short leave some compaction unpaid, so the rates that they could hold all day are lower.
Past 5 million, rounds still took under 3 s. What fell behind was the slowest taps.

### What appends leave behind

`python -m bench.live_day DIR`, on a busy machine, sends the same files once whole and once through real watchers whose clocks run as fast as the cluster answers. It measures each at rest, and checks both against the truth.
Each pair is whole files, and then appends. The target is to stay within twice. The catalog includes the receipts that snapshots list.

| What is sent | Appends | Receipts | Catalog | Blobs of captures | All blobs | Disk, GB |
| --- | --- | --- | --- | --- | --- | --- |
| A day of 40 taps: 30 million packets, an append for every 15 s | 210,372 | 11,520; 11,520 | 12.5; 11.5 MB | 46,080; 46,240 | 47,688; 48,376 | 5.12; 5.22 |
| A day of 8 taps: 10 million packets, an append for every 3 s | 222,144 | 2,304; 2,304 | 2.29; 2.36 MB | 9,216; 9,248 | 9,480; 11,648 | 1.70; 1.83 |
| An hour of one tap at its full rate, in five-minute files | 1,884 | 12; 25 | 97; 102 kB | 492; 511 | 900; 2,089 | 5.05; 5.08 |
| The same in one file | 1,888 | 1; 15 | 58; 85 kB | 321; 409 | 540; 1,882 | 5.01; 5.06 |

The days took 30 and 36 minutes. A full day's 1.15 million appends have not been sent.
All blobs include up to 1,500 of the journal, however many taps and hours there are. That is why one tap's hour has more than twice as many.

## Queries

`python -m bench.queries DIR --cells 4e7 --nodes 4 --clients 4 --seconds 6` ran once, with the nodes and the clients together on four cores of a busy machine. The day has 44 million cells, and the clients don't pause.
DuckDB reads Parquet that is sorted both ways, in the clients' own process, and has only one client for `top` and `stats`.

| Median / 99th percentile, ms | hypersum | DuckDB |
| --- | --- | --- |
| A row | 30 / 50 | 16 / 42 |
| A column | 25 / 44 | 17 / 38 |
| `host` | 71 / 139 | 67 / 131 |
| `top` | 15 / 29 | 420 / 589 |
| `stats` | 14 / 51 | 2,173 / 2,286 |

The target is 200 ms at the 99th percentile, for 30 clients on 200 million cells. No release since 0.4.0 has been run at that size. `hunt` has no figure on this day.

## Drilling and windows

`python -m bench.drill CLIENT.toml DAY`, on 120 separate machines. The targets are for their share of a day, which is 7.2 billion packets, and all are missed.
Each time is for the real command with its start-up, in the last run that had it. Short commands ran two or three times and the worst is given, and long ones ran once. Every answer was right.

| Command | Billion packets in the day | Target, s | Measured, s |
| --- | --- | --- | --- |
| `drill` of the median source | 9.49 | 2 | 2.5 |
| `packets` of it | 7.41 | 2 | 2.9 |
| `drill` of a source with about 200 packets | 7.41 | | 3.7 |
| `packets` of such a source | 9.97 | | 19.1 |
| `drill --by proto,dport` of the day | 9.49 | 25 | 43.0, with 254 ns of a node's CPU for each packet |
| The same while data was moving between the disks | 7.41 | 25 | 107.6, with 325 ns |
| `stats --window 2^17..2^27` | 9.97 | 60 | 89.1, with 455 ns |
| `drill` of the scanner by destination, printing 1.6 million of 94 million rows | 9.97 | | 22.4, with 6.7 of the client's CPU |
| `manifest --tap`, which adds up the busiest tap | 9.97 | | 17.3 |
| `seen`, 5,000 addresses over this one day | 9.97 | | 5.2 |

A question about the whole day ends when the slowest node has read its own pieces. Decompression alone takes 121 ns of each packet's time.
A node's memory peaked at 1,492 MiB on the day of 9.97 billion packets, which is over its limit, and at 896 MiB on that of 7.41 billion.
[The journal](figures-of-0.5.0.md#drilling-and-windows) has each run, and where the CPU goes.

`python -m bench.drill_windows` counts a tap's windows again with NumPy alone. In a folder, all windows of up to 2^26 packets agree.

## Long address lists

`python -m bench.lists STORE DAY..DAY`: a folder of seven generated days, each of 30 million packets and about 4 million cells. The slowest of three runs, on a busy
machine of 32 cores. Memory is that of the largest process, and a folder also starts up to 16 workers of about 70 MiB.

| | Target | Seconds | MiB |
| --- | --- | --- | --- |
| `seen`, 5,000 addresses over the week | 5 s | 3.2 | 98 |
| `stats` of one day, `--either` a million addresses | 4.8 s and 120 MB, which is 114 MiB | 3.6 | 113 |
| The same, from a CSV feed | The same | 4.3 | 109 |
| `seen`, a million addresses over the week | | 7.0 | 192 |
| `A[fan_out == 1, :].nnz`, a million keys | 2 s | 0.6 | |

Reading a million rows by itself takes 1.4 s as bare addresses, 1.8 s as a CSV of four columns, and 3.4 s as one of six quoted columns with ports
(the slowest of three runs, on three cores of a busy machine). The last misses the target of twice the time of bare addresses.
A week at a cluster's full share has not been run.

## Scale

These run the real planner and tasks in one process, once each, beside a naive variant. `skew` adds the last five minutes to a day of a billion packets, planned for 64 machines.
`band_balance` plans such a day for 1,000 machines in 33 bands.

| `python -m experiments.` | Measure | hypersum | Naive variant |
| --- | --- | --- | --- |
| `skew` | Input over the mean with a late scanner: the busiest machine; the largest task | 1.9; 2.3, and 0.17 s of CPU | 53 and 1.8 s, partitioned by source |
| `skew` | The same with a late flood, which has half of all cells in one column | 1.7; 2.3, and 0.28 s | 1.4 and 0.25 s by source. 60 and 3.8 s with columns kept whole |
| `band_balance` | The busiest band's CPU over the mean, in three closes | 1.4 to 1.5 | 1.6 to 1.8, weighing all cells alike |
| `band_balance` | The same for bytes written | 1.7 in each, and no tile changes team | 4.8 |
| `retries` | Wrong cells of 29 million, with 30% of attempts duplicated and 10% paused | None | 12 million, adding in place |

The target for `skew` is 2. It is met for machines, and missed for tasks, whose input includes the old tile that they only read.

### Overload

`taskset -c 24-31 python -m bench.overload DIR --nodes N --senders N --packets N --seconds N` runs real nodes, etcd and senders on eight cores of a busy AMD EPYC. Each sender offers files without rest, and a third of them send as `curl` does.
These runs are of 0.6.0. In each the coordinator stayed, and the published day had every acknowledged file. One machine can't show how 1,000 would fare.

| Nodes | Senders | Packets in a file | Seconds | Files acknowledged | Then a new file, s | The publication, s | Most MiB of a node, without etcd |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 of one core | 3,200 | 10,000 | 90 | 4,825 | 1.0 | 1.8 | 637 |
| 3 of two cores | 900 | 100,000 | 40 | 1,172 | 1.4 | 2.2 | 2,085, as the sum of its three processes' peaks |

In the first run some senders heard nothing for 30 s, and gave their files up. In the second, 746 whole files got status 503.

## Placement

`python -m bench.placement_year --nodes N` moves slots by the product's own planning for a year, in which a machine dies each day and
every machine is replaced once. No byte is moved: a disk is the sum of its slots. Disks are evened out every day, as they are when nodes have been added or room is short. One run each, busy:

| Measure | 1,000 machines | 2,000 |
| --- | --- | --- |
| The furthest that any disk is from its share, on any day | 7.0% | 7.0% |
| Data moved in the year, and stored at its end | 54 TB, 48 TB | 90 TB, 97 TB |
| From giving a machine up to full redundancy, median and worst. Calculated at the default rate | 178 s, 244 s | 180 s, 229 s |
| Ten machines lost at once include three of one group, on the first day and the last | 0.9%, 2.3% | 0.2%, 0.7% |
| The coordinator's index of 2.9 million tiles, and of a week's stripes. It leaves out the receipts of open days | | 180 MB, 155 MB |
| The audit after one machine comes back empty, without the network | | 0.2 s of CPU |

`python -m bench.upkeep idle|moving DIR` runs real nodes on one busy machine:

| Measure | Result |
| --- | --- |
| Six idle nodes that hold 1,000 tiny files | 0.10 cores on one core each, and 0.20 to 0.32 on five. Release 0.4.0 takes 0.85 to 1.0 |
| Six nodes grow to nine: the furthest disk from the mean afterwards, in three runs | 5.4% to 7.5% |
| The worst of five small closes while that data moves, in each run | 0.96, 1.42 and 1.19 s |
| The same at rest | 1.02, 1.25 and 1.33 s |

## Many readers

`python -m bench.node_memory DIR --replies tile` ran once on a busy machine. With 500 readers of one tile of 9.2 MB, a one-core node peaks at 268 MiB if they are fast, 306 MiB if they are slow, and 324 MiB if they stall.

## Faults

Real processes on etcd, nine nodes to a cluster, with 40 senders and with readers throughout. Each read is compared, cell for cell, with the packets that were sent.
After each episode the cluster must return to full redundancy by itself, which is then confirmed on its disks. [The journal](fault-checks.md) has the method.

| Run | Faults | Uploads | Reads | Promises broken |
| --- | --- | --- | --- | --- |
| `python -m tests.faults local --out DIR --seed 300 --clusters 8 --parallel 4 --count 125` at `57bde9b`, which lacks the last fixes of 0.6.0, on 22 cores with the disks in memory. Recovery took 10 s at the median, and 89 s at worst | 1,003 kills, pauses, partitions, wrong clocks and bad disks | 75,982 | 15,356 | None |
| The same with `--seed 310 --clusters 4` at `ad74c13`, which has all but five small fixes. Recovery took 12 s at the median, and 74 s at worst | 504 | 42,325 | 7,762 | None |
| On 0.5.0, `python -m tests.faults peak` and `clients`, on 111 separate machines for 255 s | Power cuts, a zone cut off, an old disk and an empty one | 1,406 | 278 | None |
| The same for 175 s | An old control disk, an empty disk, and the whole catalog lost and restored | 1,069 | 294 | **Service:** small days got no new version for 73 s, and one read took 201 s |

Every answer was right. On the separate machines nobody read the disks, and four nodes logged a traceback. The likely causes of those and of the slow service are mended, but that load has not been run again.
Power loss on one machine is an ext4 image that is shut down without flushing. The scenario `tearing` also tears writes, but a real disk's cache is untested.
The journal has [the other scenarios of 0.5.0](figures-of-0.5.0.md#faults), and [every other run](fault-runs.md). Earlier tries at 1,000 faults on 0.6.0 failed on saturated cores, by missing their limits for repairs.

## Not measured since 0.4.0

These last ran on 0.4.0 or earlier, and [the journal](earlier-figures.md) has those figures.

| `python -m` | Measures |
| --- | --- |
| `bench.build` on 8 and 16 cores, `bench.one_capture` | `build`, and one capture, on several cores |
| `bench.rebuild` | A rebuild against Dask and Spark |
| `bench.node_cores` | Nodes of several cores against nodes of one |
| `bench.queries` at its full size, `bench.exports` | Queries and `hunt` from 30 clients; the speed of exports |
| `bench.cold_start` | 2,000 workers that start together |
| `experiments.merge_growth` | The largest task as a day grows tenfold |
