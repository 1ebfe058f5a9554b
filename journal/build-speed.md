# The speed of `build`

The targets: three times as fast as the Graph Challenge's method, half the fastest tuned peer's time beyond decompression, 12 times as fast on
16 cores as on one, and a small file in under half a second. The last is met, and the others are missed. [A third pass](#a-third-pass) has the profile and the limits, and [a fourth](#a-fourth-pass) the latest attempts.

Up to there, the figures come from a 32-core AMD EPYC virtual machine whose load average was between 30 and 150, where identical runs differed by up to twofold.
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
| Keeping frequent keys out of the sort | 0.6 ns a packet faster on the benchmark's data, and slower on both other shapes. Dropped, until the third pass. |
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
That CPU time projected to about 11 times on idle cores, which proved too hopeful.

## Other shapes

One core, uncompressed pcap, under load:

| Input | Time |
| --- | --- |
| One file of 10,000 packets, with start-up | 0.26 to 0.41 s, and up to 0.56 s before the catalog moved into the process |
| A flood of 20 million packets, almost each a new cell | 6.4 s |
| 20 million IPv6 packets | 7.9 s |
| 2,000 and 10,000 files of 100 packets | 9.2 and 52 s: linear, and mostly creating and syncing a file and a commit for each |

## A third pass

On an idle machine, alternately, median (worst) of three, in seconds:

| | 8 files, 1 core | 32 files, 8 cores |
| --- | --- | --- |
| Decompression alone | 3.82 (3.98) | 2.16 (2.68) |
| `build` | 6.48 (6.99) | 4.14 (4.64) |
| `build` at `baseline` | 7.02 (7.07) | 4.59 (4.84) |
| The Graph Challenge's method | 11.88 (12.03) | 7.81 (7.83) |
| GraphBLAS, fed by NumPy: the fastest peer | 6.55 (6.62) | 4.37 (4.62) |

That is 1.8 and 1.9 times, and 0.97 and 0.90 of the fastest peer's time beyond decompression. Against `baseline`, a sixth of that time has gone. The profiles had promised more, and
`python -m experiments.build_timeline` ended at 5.63 s on the same machine some minutes later: 0.21 of start-up, 4.76 of counting and 0.63 for the round. It leaves out the interpreter's exit,
and no peer runs before it. The rest of the gap is not explained, so the table stands.

The benchmark had two faults of its own. It timed decompression in threads, which queue for the GIL: 16 took 3.3 to 4.0 s where processes took 1.3 to 1.7. And OpenBLAS's idle threads spun on the timed cores.

### The profile

`perf`, eight files on one core of the busy machine, in ns a packet:

| ns | What |
| ---: | --- |
| 92 | zstd: Huffman literals 43, sequences 39, their tables 4, and the tiles' own frames |
| 21 | The kernel: clearing new pages 7, reading the captures about 7 |
| 15 | The interpreter, of which start-up is about 5 |
| 10 | Coding, adding, transposing and summarising cells |
| 5 | Copies, mostly out of zstd's window |
| 5 | The table of repeats |
| 4 | NumPy's sorts |
| 3 | The walk |
| 2 | Digests |

### Three times the Graph Challenge's method

A third of 11.88 s is 3.96, and decompression alone takes 3.82. So this needs a faster zstd, and none was found. `python experiments/zstd_builds.py FILE`, median (best) of 100:

| Way | ns a packet |
| --- | ---: |
| **zstandard, streamed** | 66 (56) |
| The same, when the frame has a checksum | 72 (59) |
| zstandard, a block at a time in its own window, so with no copy | 70 (58) |
| zstandard in one call, which no stream can use | 65 (54) |
| `backports.zstd`, which has the assembly Huffman loop | 72 (60) |
| The system's libzstd, PyArrow's and cramjam's, in one call | 67 (56), 68 (56), 78 (65) |

The copy that looked like 4 ns of waste came back as the cost of two calls from Python for each block. So there is no gain that the peers would share, either.
Four streams of Huffman codes each wait on their own table look-up, and decoding two blocks at once might hide that. It would take a decoder of our own for untrusted input, in place of a library, and was not built.

### Half the fastest peer's time

That allows 1.4 s, and start-up and the round, which the peers' times lack in part, take 0.85. Counting would have to fit in 14 ns a packet. Stages added one at a time, all run at once on one core:

| | Bare zstd | Following its frames | Digest | Walk | Fingerprint | Table | Leaf |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Plain captures | 94 | +4 | +4 | +8 | +1 | +5 | +10 |
| Generated | 113 | +5 | +3 | +9 | +3 | +7 | +14 |

No stage is large any more. The limit is still the amount of work.

| Attempt | Result |
| --- | --- |
| A table of repeats before the sort, and a short walk for plain records | Kept. A count's time beyond decompression fell by a quarter, and by a sixth on generated traffic: see [capture-walk.md](capture-walk.md) |
| Chunks of 128 KiB to 1 MiB, reads of 128 KiB to 1 MiB | 185 to 190 ns against 185 |
| Chunks of 8 MiB and reads of 4 | The interpreter fell from 7.7 ns to 4.2, and the kernel and the digest rose by as much |
| One chunk for each read (`readinto1`), so that the interpreter is entered cold once and not twice | 117 ns against 116 |
| One sort for the whole leaf, with no table | 153 ns against 138 |

### Twelve times on 16 cores

Idle, median (worst) of three, in seconds:

| | 1 core | 16 cores | Ratio |
| --- | --- | --- | --- |
| Decompression alone, 32 files | 15.6 (15.6) | 1.50 (1.52) | 10.4 |
| `build`, 32 files | 24.6 (26.6) | 2.95 (2.98) | 8.4 |
| `build`, 96 files | 76.2 (78.6) | 6.92 (7.35) | 11.0 |

Decompression alone, in processes that share nothing, does not reach 12 on this machine. Its cores slow each other down: the 96 files took 76 s of CPU on one, and 95 on 16. With 32 files,
start-up and forking take 0.3 s, counting 2.0 s with the workers 91% busy, and the round 0.45 s at 75%, since each of its two levels waits for its last task and fsync. The parent's own profile is flat.

`python -m experiments.build_variants 16 3 FILES`, idle, 32 files:

| Attempt | Median (worst), s | CPU, s |
| --- | --- | --- |
| As it is | 2.55 (2.62) | 27.3 |
| Twice the workers, so that the kernel evens out the last files | 2.61 (2.66) | 29.7 |
| Each worker pinned to a core | 2.52 (2.55) | 27.2 |
| Two threads for each file, to use cores that finish early | 2.52 (2.72) | 30.0 |
| No table of repeats, in case 16 of them crowd the shared cache | 2.65 (2.66) | 28.1 |

None is worth keeping. The largest files now start first, which can't show on files of one size, and was not timed.

## A fourth pass

### Sixteen cores

One build of 32 files on an idle machine, before the change, in seconds:

| Imports | Forking | Counting | The hours | Between the levels | The day | Pages, commit and exit |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.18 to 0.25 | 0.03 | 1.75 to 1.9 | about 0.15 | 0.06 to 0.15 | about 0.18 | 0.06 |

Between the levels the workers mostly waited for the hours' last fsyncs. The day needs only to read those tiles, so now only the pages that name them wait for the disk.
The round fell from 0.42 s to 0.37, and in a second series from 0.43 to 0.40. The whole build, `python -m bench.build DIR --files 32 --cores 16 --repeats 7` with `--baseline`, took 2.48 s (worst 2.58)
against 2.61 (2.70). An earlier series of three went the other way, 2.76 against 2.66, while one thread still counted 1.4% slower than before ([capture-threads.md](capture-threads.md#taking-turns)).
That series gave 8.8 times one core, and decompression alone 10.7.

So 12 times stays missed. Most of what is lost is in counting: equal files take up to 1.0 s where the mean is 0.75, and for the last fifth of that phase half the workers or more have nothing
to do. A single zstd stream can't be shared out. Adding the hours meanwhile could save their 0.15 s at most, and would be a guess, since any file may hold any hour. It was not built.

### A cheaper zstd, again

zstandard 0.26 already carries libzstd 1.6.0, which is newer than conda-forge's. Median of 100 alternated runs, in ns a packet:

| Way | Idle, without AVX-512 | Busy, with it |
| --- | ---: | ---: |
| **zstandard, streamed** | 88.2 | 61.3 |
| zstandard in one call, which is the most that a stable output buffer could give | 84.3 | 59.3 |
| zstandard in its own window, with no copy | 91.2 | |
| The system's libzstd in one call; PyArrow's | 82.6; 86.1 | |
| conda-forge's libzstd 1.5.7 in one call; the same without its assembly loop | | 60.7; 60.3 |

The best is 6% less, needs the whole file's content in memory, and any peer could do the same. Three times the Graph Challenge's method would leave `build` 4% of decompression's time for everything else, so it stays
out of reach. Nothing in this pass changed one core's time.

## After the identity by packets

Two series of `python -m bench.build DIR --files 8 --cores 1` at `546a8e5`, in turn with 0.4.0, on a machine with a load average of 26 to 71. Median (worst) in seconds:

| | First, three runs | Second, five runs |
| --- | --- | --- |
| Decompression alone | 6.18 (7.06) | 4.10 (4.55) |
| `build` | 11.92 (12.83) | 7.36 (8.08) |
| 0.4.0 | 9.79 (21.42) | 7.10 (7.56) |
| The Graph Challenge's method | 17.30 (20.06) | 16.39 (16.53) |
| GraphBLAS, fed cells that NumPy has counted | 11.03 (11.44) | 7.19 (9.38) |
| Polars | 13.74 (13.75) | 8.38 (9.30) |
| DuckDB | 17.06 (25.75) | 10.06 (11.48) |

By mistake, a demo and an upgrade ran on the same core during part of the first series, which is why there is a second. In that one `build` takes 6.5 ns a packet more than 0.4.0.
That is within the noise, and also about what [the identity](identity.md) costs.

## Against 0.4.0 on an idle machine

The 20% of the first series above did not appear on an idle machine ([the figures](earlier-figures.md#050-against-040-on-one-machine)). Two series of zstd files gave 7% slower and 1% faster. Uncompressed files were 10% slower, or 10 ns a packet.

`perf record -e cpu-clock` of the uncompressed build, once, on one core of a busy machine, in ns a packet:

| | 0.4.0 | Now |
| --- | ---: | ---: |
| The walk | 4.0 | 7.3 |
| The hash: `XXH3_update_avx512`, then `hash_512` | 2.5 | 5.7 |
| All of the project's native loops | 30 | 44 |
| Python's interpreter | 30 | 34 |
| NumPy | 13 | 10 |

So the walk and the identity explain about 6.5 ns. The rest seems to be in adding and unpacking tiles, where 0.4.0's profile shows AVX-512 loops that are gone. No fix was tried.

The first idle series also had one large uncompressed file. A time limit cut its generation short, so every run failed that last check and it has no figure. The earlier rows' checks had passed.
The benchmark now renames an input only when it is whole. In the second series `baseline` ran too, but passed its limit of 45 s each time, and its figures were lost.

## A second try against 0.4.0

The two releases ran at once on one core of a busy machine with AVX-512, so that both met the same noise. The figure is the CPU of `build` on 40 million uncompressed packets, over that of 0.4.0, in three pairs.

| Step | Ratio |
| --- | --- |
| At first | 1.06 to 1.09 |
| With the new search for a capture hidden in a cut record, which on a quiet tap looked at each byte of most records. This was one profile | About 1.25 |
| That search takes 2 KiB at a time with vectors, and a port under 256 no longer costs a missed branch. `build` doesn't read its own pages again | 1.08 to 1.11 |
| The AVX-512 loops for tiles are back | 1.03 to 1.05 |

On an idle machine without AVX-512, [the gap is 13%](earlier-figures.md#050-against-040-on-one-machine), and **the target is missed**. `perf` there shows all of it in three places, in ns a packet:

| | 0.4.0 | Now |
| --- | ---: | ---: |
| The hash: of the file's bytes then, and of each packet now | 2.2 | 8.5 |
| The walk, with its new checks | 3.9 | 7.4 |
| The search for a hidden capture | | 2.7 |

All three pay for something that 0.4.0 got wrong. Six attempts to win it back elsewhere each changed the time by less than the noise of 5%: chunks of 256 KiB and of 2 MiB, tables of repeats of 512 KiB and of 1 MiB,
no table, and a table from the first window. Mapping the file would save much of the 7 ns that reading it costs, but a file that shrank would then kill the worker, so it was not built.

One zstd file on all cores is now level. The decoding thread used to copy all its input, to join each read to the end of the last. Now it copies only the block that lies across them.

## Where the gap to the peers is now

`python -m bench.build DIR --files 4 --cores 1 4` on a busy machine, as the median (worst) seconds of three. The peers count only packets, and are timed without their start-up.

| Cores | `build` | `--packets-only` | GraphBLAS | Polars | DuckDB | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5.67 (6.16) | 2.84 (3.03) | 2.25 (2.46) | 2.61 (2.69) | 3.00 (3.75) | 2.79 (3.02) |
| 4 | 1.61 (2.07) | 1.00 (1.02) | 0.83 (0.84) | 0.69 (0.90) | 0.73 (0.98) | 1.10 (1.20) |

On four cores, counting runs from 0.25 s to 0.85, and the round takes 0.12 more. So the gap there is about the start-up. Of 0.17 s of imports, NumPy has 0.04, and no other package over 0.015.
Counting needs most of them, so beginning it sooner would gain 0.1 s at most, by projection. That wasn't built, and the target is still missed.
