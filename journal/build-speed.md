# The speed of `build`

The targets: three times as fast as the Graph Challenge's method, half the fastest tuned peer's time beyond decompression, 12 times as fast on
16 cores as on one, and a small file in under half a second. The last is met. The first two are missed on one core. On more cores nothing is shown either way yet.

These figures come from a 32-core AMD EPYC virtual machine whose load average was between 30 and 150, where identical runs differed by up to twofold.
[docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

## One core

`python -m bench.build DIR --files 8 --cores 1`: 40 million packets, three alternated runs, at a load of about 35.

| | Median s | Worst s | Beyond decompression |
| --- | --- | --- | --- |
| Decompression alone | 3.33 | 3.39 | |
| `build` | 6.40 | 6.48 | 3.08 |
| GraphBLAS by windows: the Graph Challenge's method | 11.35 | 12.91 | 8.02 |
| GraphBLAS, fed cells that NumPy has counted | 5.39 | 7.74 | 2.06 |
| Polars | 5.87 | 6.52 | 2.54 |
| DuckDB | 6.54 | 6.68 | 3.21 |

That is 1.8 times the Graph Challenge's method, and 1.5 times the fastest peer's time beyond decompression. A single earlier run gave 2.5 and 0.9, because the peers were slower in it.

The peers are timed without start-up, a real parser, a digest, the second orientation, summaries, stored leaves or fsync. `build` has all of them.

## The profile, and the limit

`perf`, on the same eight files. All processes together took 5.8 s of CPU.

| Share | What |
| --- | --- |
| 48% | zstd decompression |
| 10% | Reading files and copying memory, much of which decompression alone does too |
| 13% | The interpreter, of which start-up is 5 points |
| 7.5% | Encoding and decoding blocks |
| 5% | Sorting and counting packets |
| 5% | The rest of the kernel, with writing 140 MB |
| 3.4% | Adding and transposing |
| 2.4% | Walking records |
| 5.5% | Digests, summaries and the rest |

Either target allows about 1 s beyond decompression, or less. By phase we spend about 0.35 s on start-up, 1.3 s on turning packets into stored leaves of both orientations, and 1.0 s on the
round that makes and checks the hours and the day. The leaves alone are over the allowance, and no entry but the interpreter is above 8%. So the limit is the amount of
work and not one slow loop. Dropping the second orientation would halve the work on cells, but a column's query would then read the whole day.

## Attempts

`python -m experiments.build_variants 1 3 FILES` undoes one choice at a time. Median seconds for four files on one core:

| | s | |
| --- | --- | --- |
| As it is | 3.22 | |
| glibc's default thresholds and arenas | 3.65 | Freed buffers go back to the kernel, and are faulted in again |
| A sort for each window, and not for eight | 3.58 | |
| A sort for 32 windows | 3.35 | Fewer merges, more new pages |
| Encoding every block again | 3.36 | An hour with one leaf needn't be encoded twice |

The last two are within the noise. Others:

| Attempt | Result |
| --- | --- |
| A faster codec, merge and transpose | Kept: see [tile-codec.md](tile-codec.md) and [addition.md](addition.md) |
| Keeping frequent keys out of the sort | 0.6 ns a packet faster on the benchmark's data, and slower on both other shapes. Dropped. |
| 32-bit counts in a leaf | A sixth of the merge, which is 2.4% of the whole. Dropped. |
| Chunks of 2 MiB in place of 512 KiB, to call into Python less | No change beyond the noise |
| Other builds of zstd (`backports.zstd`, PyArrow's) | The same speed, within the noise |

## A second pass

It looked for work to avoid, and found the profile flat. `python -m bench.build` with `--baseline`, four alternated runs on one core, at a load of about 5.
The virtual machine's own speed still moved by a third between runs.

| | Median s | Worst s | Beyond decompression |
| --- | --- | --- | --- |
| Decompression alone | 3.16 | 4.32 | |
| `build` | 5.68 | 7.36 | 2.53 |
| `build` before | 6.19 | 6.66 | 3.04 |
| GraphBLAS by windows | 12.07 | 13.98 | 8.91 |
| GraphBLAS, fed by NumPy | 5.99 | 7.54 | 2.83 |
| Polars | 5.84 | 6.02 | 2.69 |

That is 2.1 times and 0.94, so both targets are still missed. The gain may be smaller than those medians say. Run at the same time on one core, so that both meet the same noise,
the two versions differed by 0.13 to 0.21 s of CPU, which is 5 to 7% of the time beyond decompression. A flood's build took 8 to 10% less CPU, and IPv6's the same.

What is left, in nanoseconds a packet from one profile: sorting and counting 12, start-up and the parent 11, writing to the page cache 5 to 9, the interpreter in workers 10,
the codec 9, the walk 5, adding 4, the digest 2, and transposing and summaries about 2 each.

| Attempt | Result |
| --- | --- |
| Fewer and larger native calls, a faster merge, summary and transpose | Kept: see [addition.md](addition.md) |
| Sorting a batch where it was joined, without another copy | Kept |
| A zstd with the assembly Huffman loop (`backports.zstd`), alternated every 16 MB | 117 ns a packet against 115. The C loop is a fifth of the profile, but no slower. |
| Chunks from 128 KiB to 1 MiB, and reads up to 1 MiB | 128 to 133 ns a packet to decompress, digest and walk: no choice stands out |
| Chunks of 2 MiB, for four threads that count in one process | Up to a quarter faster there, but one thread took 159 ns against 137 on zstd, in noisy runs. Left alone. |
| A sort for 2, 4, 8 or 16 windows, with the faster merge | 45, 42, 42 and 42 ns a packet, and 60, 59, 54 and 56 on a flood. Eight stays. |
| No garbage collection during imports | No change beyond the noise |
| Looking for idle time during fsync | Syncs take about 10 ms each, and the schedule already gives a worker its next task meanwhile |

Two ideas were not built. Mapping a capture would save up to 10 ns of copying, but a tap that truncates its file would then kill the worker. And an hour with one
leaf could name that leaf as its tile, which saves 54 MB of the 140 written here. It would still be decoded to be checked, and an hour of several files gains nothing.

## Many cores

The first version ran its jobs in threads, since every heavy call releases the GIL. That was a wrong guess. On 32 files and 8 cores it took 25 s, and worker processes took 6.6 s.
A call on one block lasts some tens of microseconds, about as long as waking a thread that waits for the lock. In the variants' comparison, on 16 files, threads took 14.7 s and processes 4.0 s.

Workers are forked, so they import nothing. They don't fsync: the parent does that while they start on the next job, and before any record names their blobs. They hold the folder's lock
and end when the parent does. A few small files into a new folder are counted in one thread, with no workers.

The comparison on 8 cores ran at a load of 70 to 150, and is not evidence: decompression alone came out slower than `build`. For the record, its medians were 5.6 s for `build`, 22.2 s for
the Graph Challenge's method and 7.9 s for DuckDB. Under the same load, 32 files took 25.1 s on one core and 4.3 to 7.0 s on 16 that other programs were using too, with 27 to 29 s of CPU.
With idle cores that CPU time projects to about 11 times, of which start-up is the main loss. It has not been measured.

## Other shapes

One core, uncompressed pcap, under load:

| Input | Time |
| --- | --- |
| One file of 10,000 packets, with start-up | 0.26 to 0.41 s, and up to 0.56 s before the catalog moved into the process |
| A flood of 20 million packets, almost each a new cell | 6.4 s |
| 20 million IPv6 packets | 7.9 s |
| 2,000 and 10,000 files of 100 packets | 9.2 and 52 s: linear, and mostly creating and syncing a file and a commit for each |
